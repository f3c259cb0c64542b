#include "testbed/fault_trials/command_trial.hpp"

#include "testbed/virtual_fleet/operated_fleet.hpp"

namespace crossflow {
namespace {

constexpr NodeId kSatellite = 0;
constexpr NodeId kStation = 1;
constexpr NodeId kGroundCount = 2;
constexpr int kActionCount = 60;
constexpr const char* kUploadDirectory = "state/uploads";

/// Each command uploads the next version of one file, and a consumer on the satellite takes each version that appears.
/// The checks use only what that consumer and the operator see.
class CommandTrial {
 public:
  CommandTrial(std::uint64_t seed, TrialResult& result) : random_(seed), result_(result) {
    fleet_.random = Random(random_());
    fleet_.restart_node(kSatellite, [&](SimulatedDisk& disk) { disk = SimulatedDisk(random_()); });
    set_contact(true);
    fleet_.run_for(3s);
  }

  void run_trial() {
    for (int index = 0; index < kActionCount; ++index) {
      fleet_.selected_ground_id = fleet_.ground_id + static_cast<NodeId>(random_.draw_below(kGroundCount));
      index % 3 == 0 ? submit_version() : inject_fault();
      run_consumer(10ms * random_.draw_below(60), /*may_crash=*/true);
    }
    for (NodeId id = fleet_.ground_id; id < fleet_.processes.size(); ++id) fleet_.processes[id]->reaches_store = true;
    set_contact(true);
    run_consumer(60s, /*may_crash=*/false);
    // The satellite cannot tell an upload that a restore has lost from one whose ground node is down. It blocks the
    // file's name until its timeout, and keeps its partial file for a further 15 minutes of probes.
    const bool has_lost_upload = std::ranges::any_of(
        versions_, [](const Version& version) { return version.may_be_lost_after_sending() && !version.is_taken; });
    for (int count = 0; has_lost_upload && count < 15 && has_unfinished_command(); ++count)
      run_consumer(60s, /*may_crash=*/false);
    for (NodeId id = fleet_.ground_id; id < fleet_.processes.size(); ++id) check_states(*fleet_.processes[id]->queue);
    for (int count = 0; has_lost_upload && count < 30 && has_partial_file(); ++count)
      run_consumer(60s, /*may_crash=*/false);
    if (has_partial_file()) add_violation("a partial file remains");
  }

 private:
  struct Version {
    std::optional<std::uint64_t> confirmed_id;
    std::uint64_t sequence = 0;
    bool may_be_withdrawn = false;
    bool may_have_been_sent = false;
    bool is_withdrawn = false;  // Before it could be sent.
    bool may_be_lost = false;   // A restored catalog lacks it.
    bool is_taken = false;

    [[nodiscard]] bool may_be_lost_after_sending() const { return may_be_lost && may_have_been_sent; }
  };

  FileSystem& get_satellite_files() { return *fleet_.mesh.nodes[kSatellite].file_system; }
  bool has_partial_file() { return !get_satellite_files().list_directory(kUploadDirectory).value().empty(); }
  bool has_unfinished_command() {
    return std::ranges::any_of(versions_, [&](const Version& version) {
      const Result<CommandRecord> record = fleet_.get_ground().queue->get_command(version.confirmed_id.value_or(0));
      return record && !is_final(record->state);
    });
  }
  void add_violation(const std::string& message) {
    result_.violations.push_back({.promise = Promise::Drain, .message = "commands: " + message});
  }

  void set_contact(bool has_contact) {
    has_contact_ = has_contact;
    for (Version& version : versions_) version.may_have_been_sent |= has_contact;
    fleet_.mesh.disconnect_nodes(kSatellite, kStation);
    if (has_contact) fleet_.mesh.connect_nodes(kSatellite, kStation, /*rate_mbps=*/100);
    fleet_.update_routes();
  }

  void submit_version() {
    commands::Command command =
        fleet_.make_upload(kSatellite, Bytes(20'000, static_cast<std::uint8_t>(versions_.size())));
    command.mutable_upload_file()->set_may_replace(true);
    command.set_issue_time_ms(command.issue_time_ms() - random_.draw_below(48h / 1ms));  // The operator's clock steps.
    command.set_expiry_time_ms(command.issue_time_ms() + 168h / 1ms);
    const Result<std::uint64_t> id = fleet_.submit_ordered_command(command);
    Version& version = versions_.emplace_back(Version{.may_have_been_sent = has_contact_});
    if (id) {
      const CommandRecord record = fleet_.get_ground().queue->get_command(*id).value();
      version.sequence = record.command.body.sequence();
      if (record.is_confirmed()) version.confirmed_id = *id;
    }
    result_.counts["confirmed_command"] += version.confirmed_id.has_value();
  }

  void inject_fault() {
    switch (random_.draw_below(may_restore_catalog_ ? 10 : 8)) {
      case 0:
        ++result_.counts["replaced_command_node"];
        return fleet_.restart_node(fleet_.selected_ground_id,
                                   [&](SimulatedDisk& disk) { disk = SimulatedDisk(random_()); });
      case 1:
        return fleet_.restart_node(static_cast<NodeId>(random_.draw_below(fleet_.processes.size())));
      case 2:
        fleet_.catalog.restart_server();
        return fleet_.recover_catalog();
      case 3:
        fleet_.get_ground().reaches_store = random_.draw_below(2) == 0;
        return;
      case 4:
        fleet_.get_ground().wall_clock =
            WallClock{1'800'000'000s + 1h * (static_cast<int>(random_.draw_below(48)) - 24)};
        return;
      case 5:
        return withdraw_version(versions_.back());
      case 8:
        backup_ = {fleet_.catalog.take_snapshot(), versions_.size()};
        return;
      case 9:
        return restore_catalog();
      default:
        return set_contact(random_.draw_below(3) > 0);
    }
  }

  /// Without a backup, the catalog is lost.
  void restore_catalog() {
    ++result_.counts[backup_.version_count == 0 ? "command_catalog_lost" : "command_catalog_restored"];
    fleet_.catalog.restore_snapshot(backup_.disk.take_snapshot());
    fleet_.recover_catalog();
    for (Version& version : std::span(versions_).subspan(backup_.version_count)) version.may_be_lost = true;
  }

  void withdraw_version(Version& version) {
    if (!version.confirmed_id || version.may_be_lost || !fleet_.synchronize_log()) return;
    version.may_be_withdrawn = true;
    const Result<> result =
        fleet_.await_request([&, id = *version.confirmed_id](CommandQueue& queue, const auto& finish) {
          queue.withdraw_command(id, finish, fleet_.mesh.now);
        });
    // As the API does.
    const FileKey event = get_event_key(get_event_name(kWithdrawalEvent, *version.confirmed_id));
    version.is_withdrawn |= result && fleet_.store->cancel_file({event}) && !version.may_have_been_sent;
    result_.counts["withdrawn_command"] += result.has_value();
    if (!ignore_error(ErrorCode::Conflict, result)) add_violation("a withdrawal failed: " + result.error().message);
  }

  /// A crash directly after a publication comes before the record of its outcome.
  void run_consumer(Duration duration, bool may_crash) {
    const std::string path = std::string(kUploadDirectory) + "/file";
    for (const TimePoint end = fleet_.mesh.now + duration; fleet_.mesh.now < end; fleet_.run_step()) {
      if (get_satellite_files().has_path(path) != true) continue;
      const std::size_t index = read_whole_file(get_satellite_files(), path).value().at(0);
      CROSSFLOW_CHECK(get_satellite_files().remove_path(path) &&
                      get_satellite_files().sync_directory(kUploadDirectory));
      if (std::exchange(versions_.at(index).is_taken, true))
        add_violation(fmt::format("version {} took effect twice", index));
      if (index < newest_index_ && versions_[index].confirmed_id)
        add_violation(fmt::format("version {} replaced version {}", index, newest_index_));
      newest_index_ = std::max(newest_index_, index);
      if (!may_crash || random_.draw_below(2) == 0) continue;
      ++result_.counts["crash_after_upload"];
      fleet_.restart_node(kSatellite);
    }
  }

  /// The failure tells the operator to issue the command again.
  [[nodiscard]] bool is_superseded_by_lost_version(const CommandRecord& record) const {
    return record.state == CommandState::Failed &&
           record.outcome.error_code() == static_cast<std::uint32_t>(ErrorCode::Conflict) &&
           std::ranges::any_of(versions_, [&](const Version& version) {
             return version.may_be_lost_after_sending() && version.sequence >= record.command.body.sequence();
           });
  }

  void check_states(const CommandQueue& queue) {
    for (const Version& version : versions_) {
      if (version.is_withdrawn && version.is_taken) add_violation("a withdrawn command has taken effect");
      if (!version.confirmed_id || version.may_be_lost) continue;
      const Result<CommandRecord> record = queue.get_command(*version.confirmed_id);
      const CommandState expected = version.is_taken ? CommandState::Succeeded : CommandState::Withdrawn;
      if (record && record->state == expected && (version.is_taken || version.may_be_withdrawn)) continue;
      if (record && !version.is_taken && is_superseded_by_lost_version(*record)) continue;
      add_violation(fmt::format("confirmed command {:016x} is {}, and has {}taken effect{}", *version.confirmed_id,
                                record ? to_string(record->state) : "lost", version.is_taken ? "" : "not ",
                                record ? ": " + record->outcome.text() : ""));
    }
  }

  struct Backup {
    SimulatedDisk disk{0};
    std::size_t version_count = 0;
  };

  Random random_;
  const bool may_restore_catalog_ = random_.draw_below(3) == 0;
  Backup backup_;
  TrialResult& result_;
  OperatedFleet fleet_{1, 1, kGroundCount};
  std::vector<Version> versions_;
  std::size_t newest_index_ = 0;
  bool has_contact_ = false;
};

}  // namespace

void run_command_trial(std::uint64_t seed, TrialResult& result) { CommandTrial(seed, result).run_trial(); }

}  // namespace crossflow
