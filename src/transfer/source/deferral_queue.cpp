#include "transfer/source/deferral_queue.hpp"

#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// A file whose store has failed is closed for at least this long, and then resumes.
constexpr Duration kMinDeferral = 3s;
/// The time between two such resumptions of one rotation. It bounds the queries and manifest reads during an outage.
constexpr Duration kDeferralSpacing = 10ms;
/// Bounds the rotations, because a reply is unsigned.
constexpr std::uint32_t kMaxDistinctStoreCount = 64;

bool has_transfer(const std::map<TimePoint, Transfer*>& rotation, const Transfer& transfer) {
  const auto position = rotation.find(transfer.deferral_end_time);
  return position != rotation.end() && position->second == &transfer;
}

}  // namespace

void DeferralQueue::add_transfer(Transfer& transfer, TimePoint now, std::uint32_t store_index) {
  auto& rotation = rotations_[{store_index % kMaxDistinctStoreCount, get_priority(transfer.record)}];
  transfer.deferral_end_time =
      std::max(now + kMinDeferral, rotation.empty() ? now : rotation.rbegin()->first + kDeferralSpacing);
  rotation.emplace(transfer.deferral_end_time, &transfer);
}

void DeferralQueue::update_priority(Transfer& transfer, TimePoint now) {
  for (auto& [key, rotation] : rotations_) {
    const auto [store_index, priority] = key;
    if (priority == get_priority(transfer.record) || !has_transfer(rotation, transfer)) continue;
    rotation.erase(transfer.deferral_end_time);
    return add_transfer(transfer, now, store_index);
  }
}

void DeferralQueue::remove_transfer(const Transfer& transfer) {
  for (auto& [key, rotation] : rotations_) {
    if (has_transfer(rotation, transfer)) rotation.erase(transfer.deferral_end_time);
  }
}

Transfer* DeferralQueue::find_next_transfer() const {
  Transfer* next = nullptr;
  for (const auto& [key, rotation] : rotations_) {
    if (!rotation.empty() && (next == nullptr || rotation.begin()->first < next->deferral_end_time))
      next = rotation.begin()->second;
  }
  return next;
}

}  // namespace crossflow
