// Keeps a ground node's latest reports in the catalog, so that its replacement still lists the silent nodes.
#pragma once

#include "fleet/operations/command_log.hpp"
#include "fleet/operations/fleet_table.hpp"

namespace crossflow {

/// Each ground node has its own record, because it may never hear the nodes of another. Runs on the node's thread. The
/// referenced objects must outlive it.
class TelemetryBackup {
 public:
  TelemetryBackup(FleetTable& table, StoreAccess access_store, Executor& executor, const std::string& node_name);

  /// Call it periodically. It reads the record into the table before it first replaces the record.
  void poll(const FleetSnapshot& snapshot, const WallClock& wall_clock);

 private:
  void read_record();
  void write_record(FleetSnapshot snapshot, const WallClock& wall_clock, std::uint64_t identity_hash);

  FleetTable& table_;
  const StoreAccess access_store_;
  Executor& executor_;
  const std::string key_;
  bool has_read_record_ = false;
  OptionalTime next_call_time_ = TimePoint::min();  // nullopt during a call.
  std::uint64_t written_identity_hash_ = 0;
  TimePoint write_time_ = TimePoint::min();
};

}  // namespace crossflow
