// Decides when a transfer whose store has failed asks the ground again.
#pragma once

#include <array>
#include <map>

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// The source does not know a file's store, so it retries all deferred files in rotation. Each priority has its own
/// rotation, so that an urgent file never waits behind the others.
class DeferralQueue {
 public:
  /// Sets transfer.deferral_end_time.
  void add_transfer(Transfer& transfer, TimePoint now);
  /// Moves the transfer to the rotation of its present priority.
  void update_priority(Transfer& transfer, TimePoint now);
  void remove_transfer(const Transfer& transfer);
  /// Returns the transfer with the earliest deferral_end_time, or null.
  [[nodiscard]] Transfer* find_next_transfer() const;

 private:
  /// By priority, then by deferral_end_time. All are in progress, so the TransferTable forgets none of them.
  std::array<std::map<TimePoint, Transfer*>, 3> rotations_;
};

}  // namespace crossflow
