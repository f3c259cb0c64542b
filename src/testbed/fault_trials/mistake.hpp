// An operator's mistake, what the nodes must make of it, and the recovery of docs/recovery.md.
#pragma once

#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulator/simulation.hpp"

namespace crossflow {

enum class MistakeKind : std::uint8_t {
  // These change the spool of `node`.
  SpoolEmpty,
  SpoolWrong,
  SpoolRestored,
  SpoolOverwritten,  ///< A backup is copied over it.
  SpoolPartlyDeleted,
  IndexDamaged,
  IndexRestored,
  StateEmpty,
  StateWrong,
  // These change the permanent records of the store at `store_index`.
  StoreEmpty,
  StoreWrong,
  StoreRestored,
  GroundRestored,  ///< The store, and the state of every station and ground node.
  LedgerPartlyDeleted,
  StoreRecordDeleted,  ///< The format, the identity or the history.
  // These destroy nothing that cannot be replaced.
  StagingDeleted,
  StagingDamaged,
  StateDamaged,  ///< Everything but the spool, on any node.
  KeyCloned
};
inline constexpr std::size_t kMistakeKindCount = static_cast<std::size_t>(MistakeKind::KeyCloned) + 1;

struct MistakeSetup {
  MistakeKind kind = MistakeKind::SpoolEmpty;
  NodeIndex node = 0;
  NodeIndex other_node = 0;  ///< The owner of a wrong volume or a cloned key.
  std::size_t store_index = 0;
  std::size_t store_count = 1;
  TimePoint backup_time;
  TimePoint start;
  TimePoint end;  ///< The recovery starts no earlier, and not before a detectable mistake has been reported.
  bool restarts_nodes = false;  ///< Otherwise the mistake happens under running processes, where that is possible.
  bool is_permanent = false;    ///< The operator adopts what is left, instead of bringing the original back.
  std::uint64_t seed = 0;
};

/// A node's fault that claims a wrong or incomplete volume, or a duplicate key.
struct Alarm {
  enum class Subject : std::uint8_t { Spool, Store, Publication, Key };

  Subject subject = Subject::Spool;
  NodeIndex node = 0;
  std::size_t store_index = 0;
  std::string message;
  FileKey file;  ///< Of an unresolved publication.
};

struct OperatorRecord {
  std::vector<Violation> violations;
  FaultCounts counts;
  std::string log;
};

struct MistakeContext {
  const Scenario& scenario;
  Simulation& simulation;
  OperatorRecord& record;

  void log_event(std::string_view event) const {
    record.log += fmt::format("operator at {:6.2f} s  {}\n", simulation.get_time_s(), event);
  }
  void report_violation(Promise promise, std::string_view problem) const {
    record.violations.push_back({promise, fmt::format("at {:.2f} s, {}", simulation.get_time_s(), problem)});
  }
};

/// The operator calls the members in the order of their declarations, between two steps of the simulation.
class Mistake {
 public:
  Mistake(const MistakeSetup& setup, const MistakeContext& context)
      : setup_(setup), context_(context), random_(setup.seed) {}
  virtual ~Mistake() = default;

  virtual void take_backup() {}
  /// Also tells the auditors which information it has destroyed.
  virtual void apply_mistake() = 0;
  /// Called at each of the operator's checks from then on, also after the recovery.
  virtual void poll(TimePoint /*now*/) {}
  [[nodiscard]] virtual bool explains_alarm(const Alarm& /*alarm*/) const { return false; }
  /// Returns whether information that proves the mistake still exists, so that some node must raise an alarm.
  [[nodiscard]] virtual bool is_detectable() const { return false; }
  virtual void start_recovery() {}
  /// Receives each alarm that the mistake explains and that exists after start_recovery().
  virtual void resolve_alarm(const Alarm& /*alarm*/) {}
  /// Called at the end of the run.
  virtual void finish_checks() {}

 protected:
  [[nodiscard]] SimulatedHost& get_host(NodeIndex node) const { return context_.simulation.get_hosts()[node]; }

  const MistakeSetup setup_;
  const MistakeContext context_;
  RandomChoices random_;
};

// One for each group of kinds.
std::unique_ptr<Mistake> make_spool_mistake(const MistakeSetup& setup, const MistakeContext& context);
std::unique_ptr<Mistake> make_store_mistake(const MistakeSetup& setup, const MistakeContext& context);
std::unique_ptr<Mistake> make_lossless_mistake(const MistakeSetup& setup, const MistakeContext& context);

}  // namespace crossflow
