// Makes the delivery store's policy log and a ground node's policy agree.
#pragma once

#include "base/core/component_fault.hpp"
#include "fleet/commands/operations_environment.hpp"
#include "fleet/operations/policy_log.hpp"
#include "ground/service/store_caller.hpp"

namespace crossflow {

class FleetAgent;

/// A change is published once the log has it, because every ground node merges the log. The referenced objects must
/// outlive the publisher.
class PolicyPublisher {
 public:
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
  /// Blocks, and returns the log's documents, or none after a failure.
  std::vector<Bytes> read_documents();

  FleetAgent& agent_;
  const StoreAccess access_store_;
  StoreCaller& store_caller_;
  TaskQueue& tasks_;
  const OperationsEnvironment& environment_;
  PolicyLog log_;
  std::vector<Bytes> logged_documents_;
  std::vector<VoidedSetting> voided_settings_;
  OptionalTime read_time_ = TimePoint::min();  // nullopt during a read.
};

}  // namespace crossflow
