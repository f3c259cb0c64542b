// Makes the delivery store's policy log and a ground node's policy agree.
#pragma once

#include "base/core/component_fault.hpp"
#include "base/core/serial_executor.hpp"
#include "fleet/commands/operations_environment.hpp"
#include "fleet/operations/policy_log.hpp"
#include "ground/service/store_caller.hpp"

namespace crossflow {

class FleetAgent;

/// A change is published once the log has it, because every ground node merges the log. The referenced objects must
/// outlive the publisher.
class PolicyPublisher {
 public:
  /// Blocks while it reads the state directory's copy of the log.
  PolicyPublisher(FleetAgent& agent, StoreAccess access_store, StoreCaller& store_caller, TaskQueue& tasks,
                  const OperationsEnvironment& environment);

  /// Blocks, on any thread but the node's. Unavailable means that the log may or may not have `documents`.
  Result<> publish_documents(const std::vector<Bytes>& documents);
  /// Call it periodically, on the node's thread.
  void poll(TimePoint now);
  /// Reports the settings of the log that a revocation has voided. Call it on the node's thread.
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  void merge_logged_documents(std::vector<Bytes> documents);
  /// Copies `logged_documents_` to the state directory.
  void store_logged_documents();
  /// These two block, and return the log's documents, or none after a failure.
  std::vector<Bytes> read_documents();
  [[nodiscard]] std::vector<Bytes> log_voided_settings(const PolicyReplica& replica,
                                                       std::span<const Bytes> earlier_documents) const;

  FleetAgent& agent_;
  const StoreAccess access_store_;
  StoreCaller& store_caller_;
  TaskQueue& tasks_;
  const OperationsEnvironment& environment_;
  SerialExecutor copy_executor_;
  PolicyLog log_;
  std::vector<Bytes> logged_documents_;
  // An earlier release has omitted voided settings from the log, and `logged_documents_` still has them.
  bool has_unlogged_settings_ = false;
  std::vector<VoidedSetting> voided_settings_;
  OptionalTime read_time_ = TimePoint::min();  // nullopt during a read.
};

}  // namespace crossflow
