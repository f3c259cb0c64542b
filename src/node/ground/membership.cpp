#include "node/ground/membership.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// A node that finds no peer in this time is the first.
constexpr Duration kSearchDuration = 2s;
/// A source asks about each stream within this time, and then addresses it by the ID of its owner.
constexpr Duration kJoinDuration = 5s;
/// Nodes that start within this time of each other do not wait for each other.
constexpr Duration kEstablishmentDuration = 10s;
constexpr Duration kMinIdleDuration = 1s;
/// Older satellites do not steer, and a slow store can hold a backlog for minutes.
constexpr Duration kMaxDrainDuration = 20s;
/// For the last report and the last receipts to arrive.
constexpr Duration kResignDuration = 300ms;

}  // namespace

Membership::Membership(bool is_dialed, TimePoint now)
    : phase_(is_dialed ? Phase::Searching : Phase::Member), start_time_(now), phase_time_(now), busy_time_(now) {}

void Membership::update_phase(const Input& input, TimePoint now) {
  if (input.is_busy) busy_time_ = now;
  const Duration duration = now - phase_time_;
  if (phase_ == Phase::Searching && (input.has_peers || duration >= kSearchDuration)) {
    set_phase(input.has_established_peer ? Phase::Joining : Phase::Member, now);
  } else if (phase_ == Phase::Joining && (duration >= kJoinDuration || !input.has_successor)) {
    set_phase(Phase::Member, now);
  } else if (is_leaving() && (!input.has_successor || (phase_ == Phase::Resigning && duration >= kResignDuration))) {
    set_phase(Phase::Left, now);
  } else if (phase_ == Phase::Draining &&
             (now >= std::max(busy_time_, phase_time_) + kMinIdleDuration || duration >= kMaxDrainDuration)) {
    set_phase(Phase::Resigning, now);
  }
}

void Membership::start_leaving(TimePoint now) {
  if (!is_leaving()) set_phase(owns_addresses() ? Phase::Draining : Phase::Left, now);
}

bool Membership::is_established(TimePoint now) const { return now >= start_time_ + kEstablishmentDuration; }

void Membership::set_phase(Phase phase, TimePoint now) {
  phase_ = phase;
  phase_time_ = now;
}

}  // namespace crossflow
