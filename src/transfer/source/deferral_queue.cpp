#include "transfer/source/deferral_queue.hpp"

#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// A file whose store has failed is closed for at least this long, and then resumes.
constexpr Duration kMinDeferral = 3s;
/// The time between two such resumptions of one priority. It bounds the queries and manifest reads during an outage.
constexpr Duration kDeferralSpacing = 10ms;

bool has_transfer(const std::map<TimePoint, Transfer*>& rotation, const Transfer& transfer) {
  const auto position = rotation.find(transfer.deferral_end_time);
  return position != rotation.end() && position->second == &transfer;
}

std::size_t get_rotation_index(const Transfer& transfer) {
  return static_cast<std::size_t>(get_priority(transfer.record));
}

}  // namespace

void DeferralQueue::add_transfer(Transfer& transfer, TimePoint now) {
  auto& rotation = rotations_[get_rotation_index(transfer)];
  transfer.deferral_end_time =
      std::max(now + kMinDeferral, rotation.empty() ? now : rotation.rbegin()->first + kDeferralSpacing);
  rotation.emplace(transfer.deferral_end_time, &transfer);
}

void DeferralQueue::update_priority(Transfer& transfer, TimePoint now) {
  if (has_transfer(rotations_[get_rotation_index(transfer)], transfer)) return;
  remove_transfer(transfer);
  add_transfer(transfer, now);
}

void DeferralQueue::remove_transfer(const Transfer& transfer) {
  for (auto& rotation : rotations_) {
    if (has_transfer(rotation, transfer)) rotation.erase(transfer.deferral_end_time);
  }
}

Transfer* DeferralQueue::find_next_transfer() const {
  Transfer* next = nullptr;
  for (const auto& rotation : rotations_) {
    if (!rotation.empty() && (next == nullptr || rotation.begin()->first < next->deferral_end_time))
      next = rotation.begin()->second;
  }
  return next;
}

}  // namespace crossflow
