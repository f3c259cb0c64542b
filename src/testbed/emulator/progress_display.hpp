// Shows the progress of a run on standard error.
#pragma once

#include "testbed/emulator/run_context.hpp"

namespace crossflow {

/// On a terminal the status is one line that changes every second. Otherwise a new line follows every few seconds.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const RunContext& context) : context_(context) {}
  ~ProgressDisplay() { clear_status(); }

  void print_message(std::string_view message) const;
  /// Call it once the time origin is set. Also announces each fault.
  void start_updates();
  void stop_updates() { is_stopped_ = true; }

 private:
  void print_status();
  void clear_status() const;

  RunContext context_;
  bool is_terminal_ = ::isatty(STDERR_FILENO) != 0;
  bool is_stopped_ = false;
  double previous_time_s_ = 0;
  std::uint64_t previous_decoded_bytes_ = 0;
};

/// Tells the user of `--keep-running`, on standard output, how to send a file.
void print_send_instructions(const RunContext& context);

}  // namespace crossflow
