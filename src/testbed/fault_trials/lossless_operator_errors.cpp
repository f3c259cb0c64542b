// Operator errors that destroy only what a source or a neighbor can replace. They excuse no loss.
#include "ground/store/attempt.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {
namespace {

std::vector<std::string> list_paths(FileSystem& file_system, const std::string& directory) {
  std::vector<std::string> paths = file_system.list_directory(directory).value_or(std::vector<std::string>());
  for (std::string& path : paths) path = fmt::format("{}/{}", directory, path);
  return paths;
}

/// A cleanup job or a faulty program that works on the unfinished files of a store until `end`.
class StagingOperatorError final : public OperatorError {
 public:
  using OperatorError::OperatorError;

  void apply_operator_error() override {
    for (const std::string_view area : {kStagingArea, kPublicationArea}) {
      const std::string directory =
          fmt::format("{}/{}/{}", get_simulated_store_directory(setup_.store_index), kStoreStateDirectory, area);
      if (setup_.kind == OperatorErrorKind::StagingDeleted) delete_entries(directory);
      // A complete upload in kPublicationArea can be a hard link to its release, which no node reads again.
      if (setup_.kind == OperatorErrorKind::StagingDamaged && area == kStagingArea) flip_bits(directory);
    }
  }

  void poll(TimePoint now) override {
    if (now < setup_.end) apply_operator_error();
  }

  /// A committed file that has vanished may have been deleted here, or taken by its tenant.
  [[nodiscard]] bool explains_alarm(const Alarm& alarm) const override {
    return setup_.kind == OperatorErrorKind::StagingDeleted && alarm.subject == Alarm::Subject::Publication &&
           alarm.store_index == setup_.store_index;
  }

 private:
  void flip_bits(const std::string& directory) {
    for (const std::string& path : list_paths(*file_system_, directory)) {
      if (random_.draw_event(probability_) && disk_.flip_bit(path)) count_change("flips a bit of " + path);
      flip_bits(path);
    }
  }

  void delete_entries(const std::string& path) {
    if (!*file_system_->has_path(path)) return;
    if (!random_.draw_event(probability_)) {
      for (const std::string& child : list_paths(*file_system_, path)) delete_entries(child);
      return;
    }
    remove_durably(*file_system_, path);
    count_change("deletes " + path);
  }

  void count_change(std::string_view event) {
    context_.log_event(event);
    ++context_.record.counts["mistaken_staging_changes"];
  }

  SimulatedDisk& disk_ = context_.simulation.get_store_disk();
  const std::unique_ptr<FileSystem> file_system_ = disk_.mount_observer();
  const double probability_ = random_.draw_log_uniform(0.02, 0.5);
};

class StateOperatorError final : public OperatorError {
 public:
  using OperatorError::OperatorError;

  void apply_operator_error() override {
    SimulatedHost& host = get_host(setup_.node);
    if (setup_.restarts_nodes) host.kill_process();
    const std::unique_ptr<FileSystem> file_system = host.get_disk().mount_observer();
    for (const auto& [relative_path, contents] : read_tree(*file_system, kSimulatedStateDirectory)) {
      if (relative_path.starts_with("/spool") || random_.draw_event(0.3)) continue;
      const std::string path = kSimulatedStateDirectory + relative_path;
      if (random_.draw_event(0.5)) {
        remove_durably(*file_system, path);
      } else {
        std::ignore = host.get_disk().flip_bit(path);
      }
    }
  }
};

/// Both processes reach the ground nodes once the faults have ended.
class ClonedKey final : public OperatorError {
 public:
  using OperatorError::OperatorError;

  void apply_operator_error() override { install_key(setup_.other_node); }
  [[nodiscard]] bool explains_alarm(const Alarm& alarm) const override { return alarm.subject == Alarm::Subject::Key; }
  [[nodiscard]] bool is_detectable() const override { return true; }
  void start_recovery() override { install_key(setup_.node); }

 private:
  void install_key(NodeIndex owner) {
    get_host(setup_.node).kill_process();
    get_host(setup_.node).set_identity(context_.scenario.get_identity(owner));
  }
};

}  // namespace

std::unique_ptr<OperatorError> make_lossless_operator_error(const OperatorErrorSetup& setup,
                                                            const OperatorErrorContext& context) {
  if (setup.kind == OperatorErrorKind::KeyCloned) return std::make_unique<ClonedKey>(setup, context);
  if (setup.kind == OperatorErrorKind::StateDamaged) return std::make_unique<StateOperatorError>(setup, context);
  return std::make_unique<StagingOperatorError>(setup, context);
}

}  // namespace crossflow
