// Applies the speeds of a scenario's stores and its slow faults to the processes of this host.
#pragma once

#include "testbed/emulator/run_context.hpp"

namespace crossflow {

struct LimitTable;

class SpeedLimiter {
 public:
  explicit SpeedLimiter(const RunContext& context);

  /// Fails if the scenario has a limit that needs a directory store.
  static Result<> check_limits(const Deployment& deployment);

  /// Returns the NAME=VALUE entries that the process of `node` needs, which are none unless a limit can affect it.
  [[nodiscard]] std::vector<std::string> list_environment_entries(NodeIndex node) const;
  /// Call it once the time origin is set.
  void schedule_faults();

 private:
  void apply_limits(double time_s);

  RunContext context_;
  FileDescriptor library_file_;
  FileDescriptor table_file_;
  std::shared_ptr<LimitTable> table_;  // Null if the scenario has no limit.
};

}  // namespace crossflow
