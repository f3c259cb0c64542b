// An operator error, what the nodes must make of it, and the recovery of docs/recovery.md.
#pragma once

#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulator/simulation.hpp"

namespace crossflow {

enum class OperatorErrorKind : std::uint8_t {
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
  // These change the store at `store_index`, the catalog, or both.
  StoreEmpty,
  StoreWrong,
  StoreRestored,
  GroundRestored,  ///< The store, the catalog, and the state of every station and ground node.
  CatalogRestored,
  CatalogLost,
  // These destroy nothing that cannot be replaced.
  StagingDeleted,
  StagingDamaged,
  StateDamaged,  ///< Everything but the spool, on any node.
  KeyCloned,
  CatalogOutage
};
inline constexpr std::size_t kOperatorErrorKindCount = static_cast<std::size_t>(OperatorErrorKind::CatalogOutage) + 1;

struct OperatorErrorSetup {
  OperatorErrorKind kind = OperatorErrorKind::SpoolEmpty;
  NodeIndex node = 0;
  NodeIndex other_node = 0;  ///< The owner of a wrong volume or a cloned key.
  std::size_t store_index = 0;
  std::size_t store_count = 1;
  TimePoint backup_time;
  TimePoint start;
  TimePoint end;  ///< The recovery starts no earlier, and not before a detectable operator error has been reported.
  bool restarts_nodes =
      false;                  ///< Otherwise the operator error happens under running processes, where that is possible.
  bool is_permanent = false;  ///< The operator adopts what is left, instead of bringing the original back.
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
  double end_s = 0;  ///< When every client had its answer.
};

struct OperatorErrorContext {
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
class OperatorError {
 public:
  OperatorError(const OperatorErrorSetup& setup, const OperatorErrorContext& context)
      : setup_(setup), context_(context), random_(setup.seed) {}
  virtual ~OperatorError() = default;

  virtual void take_backup() {}
  /// Also tells the auditors which information it has destroyed.
  virtual void apply_operator_error() = 0;
  /// Called at each of the operator's checks from then on, also after the recovery.
  virtual void poll(TimePoint /*now*/) {}
  [[nodiscard]] virtual bool explains_alarm(const Alarm& /*alarm*/) const { return false; }
  /// Returns whether information that proves the operator error still exists, so that some node must raise an alarm.
  [[nodiscard]] virtual bool is_detectable() const { return false; }
  virtual void start_recovery() {}
  /// Receives each alarm that the operator error explains and that exists after start_recovery().
  virtual void resolve_alarm(const Alarm& /*alarm*/) {}
  /// Called at the end of the run.
  virtual void finish_checks() {}

 protected:
  [[nodiscard]] SimulatedHost& get_host(NodeIndex node) const { return context_.simulation.get_hosts()[node]; }

  const OperatorErrorSetup setup_;
  const OperatorErrorContext context_;
  RandomChoices random_;
};

// One for each group of kinds.
std::unique_ptr<OperatorError> make_spool_operator_error(const OperatorErrorSetup& setup,
                                                         const OperatorErrorContext& context);
std::unique_ptr<OperatorError> make_catalog_operator_error(const OperatorErrorSetup& setup,
                                                           const OperatorErrorContext& context);
std::unique_ptr<OperatorError> make_lossless_operator_error(const OperatorErrorSetup& setup,
                                                            const OperatorErrorContext& context);

}  // namespace crossflow
