// Decides when a transfer whose store has failed asks the ground again.
#pragma once

#include <map>

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Retries the deferred files in rotation. Each store and priority has its own rotation, so that a file never waits
/// behind those of another store or of a lower priority.
class DeferralQueue {
 public:
  /// Sets transfer.deferral_end_time.
  void add_transfer(Transfer& transfer, TimePoint now, std::uint32_t store_index = 0);
  /// Moves the transfer to the rotation of its present priority.
  void update_priority(Transfer& transfer, TimePoint now);
  void remove_transfer(const Transfer& transfer);
  /// Returns the transfer with the earliest deferral_end_time, or null.
  [[nodiscard]] Transfer* find_next_transfer() const;

 private:
  /// By store index and priority, then by deferral_end_time. All are in progress, so the TransferTable forgets none of
  /// them.
  std::map<std::pair<std::uint32_t, Priority>, std::map<TimePoint, Transfer*>> rotations_;
};

}  // namespace crossflow
