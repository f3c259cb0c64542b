// Decides when a transfer whose store has failed, or has a full queue, asks the ground again.
#pragma once

#include <map>

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Retries the deferred files in rotation, at a rate that does not depend on their number. Each success lets several
/// more files resume, so a rotation ends within a few round trips of its store's return. Each store, tenant and
/// priority has its own rotation, so that a file never waits behind those that the ground may treat differently.
class DeferralQueue {
 public:
  struct Retry {
    Transfer* transfer = nullptr;
    TimePoint time;
  };

  /// Sets transfer.deferral_end_time and transfer.deferring_store_index.
  void add_transfer(Transfer& transfer, TimePoint now, std::uint32_t store_index = 0);
  /// Moves the transfer to the rotation of its present priority, or to that of the cancellations.
  void update_priority(Transfer& transfer, TimePoint now);
  void remove_transfer(const Transfer& transfer);
  /// Returns the earliest retry.
  [[nodiscard]] std::optional<Retry> find_next_retry() const;
  /// Call it before remove_transfer() for the result of find_next_retry().
  void record_retry(const Transfer& transfer, TimePoint now);
  /// The ground has answered the query of `transfer`. Has no effect unless that was a retry.
  void record_success(Transfer& transfer);

 private:
  /// A store index, a tenant, and a priority or kCancellationRank.
  using RotationKey = std::tuple<std::uint32_t, std::string, int>;
  struct Rotation {
    /// By deferral_end_time and sequence. All are in progress, so the TransferTable forgets none of them.
    std::map<std::pair<TimePoint, std::int64_t>, Transfer*> transfers;
    TimePoint probe_time = TimePoint::min();  ///< The earliest time for a retry without credit.
    std::size_t retry_credit = 0;
  };
  using Rotations = std::map<RotationKey, Rotation>;

  /// Returns the rotation that holds `transfer`.
  Rotations::iterator find_rotation(const Transfer& transfer);

  Rotations rotations_;  ///< None is empty.
};

}  // namespace crossflow
