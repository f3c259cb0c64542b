#include "transfer/source/deferral_queue.hpp"

#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// A deferred file is closed for at least this long.
constexpr Duration kMinDeferral = 3s;
/// The time between two retries of one rotation that has had no success.
constexpr Duration kProbeInterval = 250ms;
constexpr std::size_t kRetriesPerSuccess = 4;
/// Bounds the rotations, because a reply is unsigned.
constexpr std::uint32_t kMaxDistinctStoreCount = 64;
/// A cancellation can free a full store, so it must not wait for the other files.
constexpr int kCancellationRank = static_cast<int>(Priority::Urgent) + 1;

int get_rank(const Transfer& transfer) {
  const bool is_cancelling = transfer.record.status.state == SpoolState::Cancelling;
  return is_cancelling ? kCancellationRank : static_cast<int>(get_priority(transfer.record));
}

std::pair<TimePoint, std::int64_t> get_order(const Transfer& transfer) {
  return {transfer.deferral_end_time, transfer.record.handle.sequence};
}

}  // namespace

void DeferralQueue::add_transfer(Transfer& transfer, TimePoint now, std::uint32_t store_index) {
  transfer.deferral_end_time = now + kMinDeferral;
  transfer.deferring_store_index = store_index % kMaxDistinctStoreCount;
  Rotation& rotation = rotations_[{*transfer.deferring_store_index, transfer.record.key.tenant, get_rank(transfer)}];
  rotation.transfers.emplace(get_order(transfer), &transfer);
  rotation.retry_credit /= 2;
}

auto DeferralQueue::find_rotation(const Transfer& transfer) -> Rotations::iterator {
  auto position = rotations_.lower_bound({transfer.deferring_store_index.value(), transfer.record.key.tenant, 0});
  while (position != rotations_.end() && !position->second.transfers.contains(get_order(transfer))) ++position;
  CROSSFLOW_CHECK(position != rotations_.end());
  return position;
}

void DeferralQueue::update_priority(Transfer& transfer, TimePoint now) {
  if (std::get<int>(find_rotation(transfer)->first) == get_rank(transfer)) return;
  remove_transfer(transfer);
  add_transfer(transfer, now, transfer.deferring_store_index.value());
}

void DeferralQueue::remove_transfer(const Transfer& transfer) {
  const auto position = find_rotation(transfer);
  position->second.transfers.erase(get_order(transfer));
  if (position->second.transfers.empty()) rotations_.erase(position);
}

auto DeferralQueue::find_next_retry() const -> std::optional<Retry> {
  std::optional<Retry> next;
  for (const auto& [key, rotation] : rotations_) {
    Transfer* const transfer = rotation.transfers.begin()->second;
    const TimePoint time =
        std::max(transfer->deferral_end_time, rotation.retry_credit > 0 ? TimePoint::min() : rotation.probe_time);
    if (!next || time < next->time) next = {transfer, time};
  }
  return next;
}

void DeferralQueue::record_retry(const Transfer& transfer, TimePoint now) {
  Rotation& rotation = find_rotation(transfer)->second;
  rotation.probe_time = now + kProbeInterval;
  if (rotation.retry_credit > 0) --rotation.retry_credit;
}

void DeferralQueue::record_success(Transfer& transfer) {
  const std::optional<std::uint32_t> store_index = std::exchange(transfer.deferring_store_index, std::nullopt);
  if (!store_index) return;
  const auto position = rotations_.find({*store_index, transfer.record.key.tenant, get_rank(transfer)});
  if (position != rotations_.end()) position->second.retry_credit += kRetriesPerSuccess;
}

}  // namespace crossflow
