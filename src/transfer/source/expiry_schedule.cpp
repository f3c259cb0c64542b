#include "transfer/source/expiry_schedule.hpp"

namespace crossflow {

void ExpirySchedule::update_transfer(Transfer& transfer, TimePoint now) {
  const RemovalTerms& terms = transfer.record.removal;
  const auto update_index = [&](auto& index, auto time) {
    const std::pair key(time, transfer.record.handle.sequence);
    index.erase(key);
    if (transfer.record.status.state == SpoolState::Active) index.emplace(key, &transfer);
  };
  if (terms.lifetime && !transfer.lifetime_end) transfer.lifetime_end = now + *terms.lifetime;
  if (transfer.lifetime_end) update_index(lifetimes_, *transfer.lifetime_end);
  if (terms.expiry_time) update_index(expiry_times_, *terms.expiry_time);
}

Transfer* ExpirySchedule::take_expired_transfer(TimePoint now) {
  if (!lifetimes_.empty() && lifetimes_.begin()->first.first <= now)
    return lifetimes_.extract(lifetimes_.begin()).mapped();
  if (find_next_expiry_time().value_or(TimePoint::max()) > now) return nullptr;
  return expiry_times_.extract(expiry_times_.begin()).mapped();
}

OptionalTime ExpirySchedule::get_wake_time() const {
  return get_earliest(find_next_expiry_time(), lifetimes_.empty() ? OptionalTime() : lifetimes_.begin()->first.first);
}

Result<RemovalTerms> ExpirySchedule::resolve_expiry(RemovalTerms terms, TimePoint now) const {
  // A mistyped time must not cost a moved file.
  if (terms.expiry_time && convert_time(*terms.expiry_time).value_or(TimePoint::max()) <= now)
    return make_error(ErrorCode::InvalidArgument, "expire is {}, which has passed", format_expiry(terms));
  if (terms.lifetime && context_.ground_clock) {
    constexpr Duration kMaxReplyDelay = 2min;
    const WallClock later_clock{std::max(context_.settings.wall_clock.offset, context_.ground_clock->offset)};
    terms.expiry_time = later_clock.to_wall_time(now) + *terms.lifetime + kMaxReplyDelay;
  }
  return terms;
}

OptionalTime ExpirySchedule::find_next_expiry_time() const {
  return expiry_times_.empty() ? std::nullopt : convert_time(expiry_times_.begin()->first.first);
}

OptionalTime ExpirySchedule::convert_time(WallTime time) const {
  if (!context_.ground_clock) return std::nullopt;
  // The limits keep the difference of a distant time and a wrong clock from overflowing.
  constexpr Duration kLimit = Duration::max() / 2;
  const Duration offset = std::min(context_.settings.wall_clock.offset, context_.ground_clock->offset);
  return WallClock{std::max(offset, -kLimit)}.to_time_point(std::min(time, WallTime(kLimit)));
}

}  // namespace crossflow
