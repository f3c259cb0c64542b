// Lets the ground nodes find each other through the catalog that they share (journal/backhaul.md).
#pragma once

#include "base/core/executor.hpp"
#include "fleet/operations/record_store.hpp"
#include "node/ground/ground_directory.hpp"

namespace crossflow {

/// Keeps a record with this node's address, and passes the others to the directory. Runs on the node's thread. The
/// referenced objects must outlive it.
class AddressExchange {
 public:
  AddressExchange(NodeId id, GroundDirectory& directory, StoreAccess access_store, Executor& executor)
      : id_(id), directory_(directory), access_store_(std::move(access_store)), executor_(executor) {}

  /// Call it about twice a second with the address at which this node is dialed.
  void poll(const std::string& address, TimePoint now);

 private:
  const NodeId id_;
  GroundDirectory& directory_;
  const StoreAccess access_store_;
  Executor& executor_;
  OptionalTime next_call_time_ = TimePoint::min();  // nullopt during a call.
  std::string address_;                             // Of the latest exchange.
  TimePoint next_write_time_ = TimePoint::min();
};

}  // namespace crossflow
