#include "satellite/service/transfer_events.hpp"

#include <charconv>

namespace crossflow {

TransferEvents::TransferEvents(std::uint64_t instance) : cursor_prefix_(fmt::format("{:016x}-", instance)) {}

void TransferEvents::add_event(const TransferStatus& status) {
  const std::scoped_lock lock(mutex_);
  if (events_.size() == kMaxEventCount) events_.pop_front();
  events_.push_back(status);
  ++end_sequence_;
}

void TransferEvents::notify_readers() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(notified_sequence_, end_sequence_) != end_sequence_) has_changed_.notify_all();
}

void TransferEvents::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  has_changed_.notify_all();
}

Result<EventPage> TransferEvents::wait_for_events(std::string_view cursor, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  EventPage page;
  std::uint64_t sequence = 0;
  if (cursor == "latest") {
    sequence = end_sequence_;
  } else if (cursor.starts_with(cursor_prefix_)) {
    const auto parsed = std::from_chars(cursor.data() + cursor_prefix_.size(), cursor.data() + cursor.size(), sequence);
    page.has_gap = parsed.ec != std::errc() || sequence > end_sequence_;
  } else {
    page.has_gap = !cursor.empty();
  }
  const auto has_new_events = [&] { return page.has_gap || sequence < end_sequence_; };
  has_changed_.wait_until(lock, deadline, [&] { return has_new_events() || is_closed_; });
  if (is_closed_ && !has_new_events()) return make_error(ErrorCode::Unavailable, "the node is shutting down");

  const std::uint64_t first_sequence = end_sequence_ - events_.size();
  page.has_gap |= sequence < first_sequence;
  if (page.has_gap) sequence = first_sequence;
  while (sequence < end_sequence_ && page.events.size() < kMaxPageSize)
    page.events.push_back(events_[sequence++ - first_sequence]);
  page.cursor = cursor_prefix_ + std::to_string(sequence);
  return page;
}

}  // namespace crossflow
