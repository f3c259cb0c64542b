// Operator errors with a store's permanent records. The evidence of one is a history entry that a node remembers and
// the store lacks, or a receipt whose ledger record is gone.
#include "fleet/agent/fleet_agent.hpp"
#include "ground/ledger/rollback_detection/store_history.hpp"
#include "node/ground/ground_node.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {
namespace {

constexpr char kUnmountedVolume[] = "unmounted";
constexpr char kCoveredMountPoint[] = "covered";
constexpr double kAdoptionIntervalSeconds = 3;

/// Returns the store of another fleet, in which every file ID of `scenario` is cancelled.
FileTree make_foreign_store(const Scenario& scenario, StorePosition position, std::uint64_t seed) {
  const std::unique_ptr<FileSystem> file_system = SimulatedDisk(seed).mount_observer();
  GuardedStore store(make_directory_location(*file_system, "store"), position, {.seed = seed}, /*node=*/1);
  store.set_known_stores({}, /*is_urgent=*/true, kSimulatedWallClock.to_wall_time(to_virtual_time(-1000)));
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row)
    CROSSFLOW_CHECK(store.cancel_file({scenario.get_file_key(row)}));
  return read_tree(*file_system, "store");
}

class StoreOperatorError final : public OperatorError {
 public:
  using OperatorError::OperatorError;
  using enum OperatorErrorKind;

  void take_backup() override {
    if (setup_.kind == StoreWrong)
      backup_ = make_foreign_store(context_.scenario, {setup_.store_index, setup_.store_count}, random_());
    if (setup_.kind == StoreRestored || setup_.kind == GroundRestored) backup_ = read_tree(*file_system_, directory_);
    if (setup_.kind != GroundRestored) return;
    for (const Role role : {Role::Station, Role::Ground}) {
      for (const NodeIndex node : context_.scenario.list_nodes(role))
        disk_backups_.emplace(node, get_host(node).get_disk().take_snapshot());
    }
  }

  void apply_operator_error() override {
    for (auto& [node, disk] : disk_backups_) get_host(node).replace_disk(std::move(disk));
    for (const NodeIndex node : ground_nodes_) {
      if (setup_.restarts_nodes) get_host(node).kill_process();
    }
    sync_tree(*file_system_, directory_);
    const FileTree ledger = read_tree(*file_system_, ledger_directory_);
    if (setup_.kind >= LedgerPartlyDeleted) {
      delete_records(ledger);
    } else {
      auditor_.change_volume([this] {
        move_volume(*file_system_, directory_, kUnmountedVolume);
        write_tree(*file_system_, directory_, backup_);
      });
    }
    lost_paths_ = find_lost_paths(ledger);
    const std::set<RowIndex>& acknowledged_rows = context_.simulation.get_source_auditor().get_acknowledged_rows();
    for (const auto& [path, row] : lost_paths_) {
      // The history lists every file with a receipt, so only the loss of another file's record leaves no evidence.
      const bool is_in_history = setup_.kind == LedgerPartlyDeleted && acknowledged_rows.contains(row);
      // A lost proof costs neither a file nor a record, so it needs a report only once its file is submitted again.
      if (is_in_history && path.ends_with(".json")) provably_lost_paths_.push_back(path);
      auditor_.set_record_lost(context_.scenario.get_file_key(row), !is_in_history);
    }
    auditor_.set_release_listener(std::bind_front(&StoreOperatorError::check_release, this));
    if (random_.draw_event(0.5)) context_.simulation.get_source_auditor().repeat_submissions(setup_.start);
  }

  [[nodiscard]] bool explains_alarm(const Alarm& alarm) const override {
    return (alarm.subject == Alarm::Subject::Store || alarm.subject == Alarm::Subject::Publication) &&
           alarm.store_index == setup_.store_index;
  }

  /// A node that is down may have the evidence on its disk.
  [[nodiscard]] bool is_detectable() const override {
    const auto is_missing = [this](const std::string& path) { return !*file_system_->has_path(path); };
    const bool lacks_description =
        is_missing(state_directory_ + "/format") || is_missing(state_directory_ + "/identity");
    return std::ranges::any_of(provably_lost_paths_, is_missing) ||
           std::ranges::any_of(context_.simulation.get_hosts(), [&](const SimulatedHost& host) {
             return host.get_node() == nullptr || knows_missing_entry(host) ||
                    (lacks_description && !list_known_entries(host).empty());
           });
  }

  void start_recovery() override {
    if (is_permanent()) return;
    if (setup_.kind >= LedgerPartlyDeleted) {
      // As `cp --no-clobber` for the ledger, which may have a newer record of a file without a receipt.
      for (const auto& [path, row] : lost_paths_) {
        if (*file_system_->has_path(path)) backup_.erase(path.substr(directory_.size()));
      }
      return write_tree(*file_system_, directory_, backup_);
    }
    if (const auto path = find_changed_path(*file_system_, directory_, backup_))
      context_.report_violation(Promise::NoLoss, fmt::format("{} of another fleet was deleted or changed", *path));
    const FileTree covered_ledger = read_tree(*file_system_, ledger_directory_);
    auditor_.change_volume([this] {
      move_volume(*file_system_, directory_, kCoveredMountPoint);
      move_volume(*file_system_, kUnmountedVolume, directory_);
    });
    set_records_lost(lost_paths_, /*is_lost=*/false);
    if (setup_.kind == StoreEmpty) set_records_lost(find_lost_paths(covered_ledger), /*is_lost=*/true);
  }

  /// After a repair, the nodes must resume by themselves, unless one without any memory has used the wrong store.
  void resolve_alarm(const Alarm& alarm) override {
    const double time_s = context_.simulation.get_time_s();
    const SimulatedHost& host = get_host(alarm.node);
    if (adoption_time_s_ > time_s - kAdoptionIntervalSeconds) return;
    if (!is_permanent() && !adoption_time_s_ && count_used_stores(host) < 2 && !knows_missing_entry(host)) return;
    if (!std::exchange(adoption_time_s_, time_s)) {
      ++context_.record.counts["mistakes_with_store_adoption"];
      if (is_permanent()) set_records_lost(lost_paths_, /*is_lost=*/true);
    }
    context_.log_event("adopts the store on " + context_.scenario.nodes[alarm.node].name);
    host.get_ground_node()->get_store_supervisor().adopt_stores(setup_.store_index, /*may_create=*/true,
                                                                [](const auto& /*locations*/) {});
  }

  void finish_checks() override { auditor_.set_release_listener(nullptr); }

 private:
  using LostPaths = std::map<std::string, RowIndex>;

  [[nodiscard]] bool is_permanent() const {
    if (setup_.kind == StoreWrong) return false;
    return setup_.is_permanent || setup_.kind == StoreRestored || setup_.kind == GroundRestored;
  }

  /// Keeps the deleted files in backup_.
  void delete_records(const FileTree& ledger) {
    backup_ = read_tree(*file_system_, directory_);
    if (setup_.kind == StoreRecordDeleted) {
      remove_durably(*file_system_,
                     state_directory_ + random_.draw_element<std::string>({"/format", "/identity", "/history"}));
    } else {
      // A pattern may match only the records, or only the hidden proofs.
      const auto suffix = random_.draw_element<std::string>({".json", ".json", ".published", ""});
      const auto probability = random_.draw_element<double>({0.2, 0.5, 1});
      for (const auto& [path, contents] : ledger) {
        if (contents && path.ends_with(suffix) && random_.draw_event(probability))
          remove_durably(*file_system_, ledger_directory_ + path);
      }
    }
    std::erase_if(backup_, [&](const auto& entry) { return *file_system_->has_path(directory_ + entry.first); });
  }

  /// Returns the records and proofs of `ledger` that the store's ledger now lacks.
  [[nodiscard]] LostPaths find_lost_paths(const FileTree& ledger) const {
    LostPaths paths;
    for (const auto& [path, contents] : ledger) {
      if (!path.ends_with(".json") && !path.ends_with(".published") && !path.ends_with(".replacement")) continue;
      if (read_whole_file(*file_system_, ledger_directory_ + path) == *contents) continue;
      const std::size_t separator = path.rfind('/');
      const std::size_t id_offset = path.find_first_not_of('.', separator + 1);
      const std::string file_id = path.substr(id_offset, path.find('.', id_offset) - id_offset);
      paths[ledger_directory_ + path] = context_.scenario.find_row(path.substr(1, separator - 1), file_id).value();
    }
    return paths;
  }

  void set_records_lost(const LostPaths& paths, bool is_lost) {
    for (const auto& [path, row] : paths) auditor_.set_record_lost(context_.scenario.get_file_key(row), is_lost);
  }

  [[nodiscard]] KnownStores get_known_stores(const SimulatedHost& host) const {
    if (host.get_node() == nullptr) return {};
    KnownStores stores = host.get_node()->get_fleet_agent().get_store_checkpoint_replica().get_stores();
    std::erase_if(stores, [this](const auto& entry) { return entry.first.index != setup_.store_index; });
    return stores;
  }

  [[nodiscard]] std::size_t count_used_stores(const SimulatedHost& host) const {
    return std::ranges::count_if(get_known_stores(host),
                                 [](const auto& entry) { return is_used(entry.first, entry.second); });
  }

  [[nodiscard]] std::vector<std::string> list_known_entries(const SimulatedHost& host) const {
    std::vector<std::string> paths;
    for (const auto& [identity, heads] : get_known_stores(host)) {
      for (const auto& [chain, number] : heads)
        paths.push_back(state_directory_ + "/" + HistoryDirectory{identity.id, chain}.get_entry_key(number));
    }
    return paths;
  }

  [[nodiscard]] bool knows_missing_entry(const SimulatedHost& host) const {
    return std::ranges::any_of(list_known_entries(host),
                               [this](const std::string& path) { return !*file_system_->has_path(path); });
  }

  /// The publishing node is one of those that run.
  void check_release(std::string_view store_directory, const FileKey& key) const {
    if (store_directory != directory_ || adoption_time_s_) return;
    for (const NodeIndex node : ground_nodes_) {
      if (get_host(node).get_node() != nullptr && !knows_missing_entry(get_host(node))) return;
    }
    context_.report_violation(
        Promise::IntactSingleRelease,
        fmt::format("{}/{} was released by a node that knows a history entry which the store lacks", key.tenant,
                    key.file_id));
  }

  StoreAuditor& auditor_ = context_.simulation.get_store_auditor();
  const std::unique_ptr<FileSystem> file_system_ = context_.simulation.get_store_disk().mount_observer();
  const std::vector<NodeIndex> ground_nodes_ = context_.scenario.list_nodes(Role::Ground);
  const std::string directory_ = get_simulated_store_directory(setup_.store_index);
  const std::string state_directory_ = fmt::format("{}/{}", directory_, kStoreStateDirectory);
  const std::string ledger_directory_ = fmt::format("{}/{}", state_directory_, kLedgerArea);
  FileTree backup_;
  std::map<NodeIndex, SimulatedDisk> disk_backups_;
  LostPaths lost_paths_;
  std::vector<std::string> provably_lost_paths_;
  std::optional<double> adoption_time_s_;  // Of the latest command.
};

}  // namespace

std::unique_ptr<OperatorError> make_store_operator_error(const OperatorErrorSetup& setup,
                                                         const OperatorErrorContext& context) {
  return std::make_unique<StoreOperatorError>(setup, context);
}

}  // namespace crossflow
