// The impairments of the links that leave one terminal. The simulator and the emulated network share this model.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/random.hpp"
#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

struct LinkConditions {
  Rate rate;  ///< Of UDP payload; positive.
  Duration delay{};
  double loss = 0;         ///< Mean packet loss. 1 is an outage of this direction only.
  Duration mean_fade{};    ///< Mean length of a Gilbert-Elliott fade; zero selects independent loss.
  double corruption = 0;   ///< Probability that a packet arrives with flipped bits.
  double duplication = 0;  ///< Probability that a second copy arrives, up to `max_extra_delay` after the first.
  double reordering = 0;   ///< Probability that a packet is delayed by up to `max_extra_delay`.
  Duration max_extra_delay{};
  /// The queue holds this much of the rate, and at least 16 KiB. nullopt selects 50 ms, and at least 128 KiB.
  std::optional<Duration> queue_duration;
};

/// Consecutive intervals with one `destination` and no gap are one link whose conditions change.
struct LinkInterval {
  TimePoint start;
  TimePoint end;
  std::uint64_t destination = 0;  ///< Identifies the receiving terminal; the caller chooses the encoding.
  LinkConditions conditions;
};

enum class PacketOutcome : std::uint8_t {
  Delivered,
  LinkDown,   ///< No link was up, or the link ended while the packet was queued or in flight.
  QueueFull,  ///< The packet used no link time.
  Lost        ///< The packet used its link time.
};

/// Only `outcome` is meaningful unless it is Delivered.
struct PacketTransit {
  PacketOutcome outcome = PacketOutcome::LinkDown;
  bool is_corrupt = false;  ///< The caller must pass the packet to LinkModel::corrupt_packet().
  std::uint64_t destination = 0;
  TimePoint arrival;  ///< Later than the send time. It never decreases, unless LinkConditions::reordering is set.
  std::optional<TimePoint> duplicate_arrival;
};

/// Decides at send time whether and when a packet arrives, in constant time. The caller stores the packet until then.
class LinkModel {
 public:
  /// `intervals` must not overlap; any order is accepted.
  LinkModel(std::vector<LinkInterval> intervals, std::uint64_t seed);

  /// `now` must not decrease between calls.
  PacketTransit send_packet(std::size_t size_bytes, TimePoint now);
  /// Sends a packet that has passed another model, unless that has dropped it. That model must neither reorder,
  /// duplicate nor corrupt.
  PacketTransit forward_packet(std::size_t size_bytes, const PacketTransit& transit) {
    return transit.outcome == PacketOutcome::Delivered ? send_packet(size_bytes, transit.arrival) : transit;
  }
  /// Flips 1 to 8 bits of one byte.
  void corrupt_packet(MutableByteView packet);

 private:
  void advance_interval(TimePoint now);
  [[nodiscard]] TimePoint compute_departure(TimePoint start, double byte_count) const;
  bool draw_event(double probability) { return probability > 0 && random_.draw_fraction() < probability; }
  bool is_in_fade(const LinkConditions& conditions, TimePoint time);
  Duration draw_extra_delay(const LinkConditions& conditions);

  std::vector<LinkInterval> intervals_;
  std::size_t next_interval_index_ = 0;
  LinkInterval interval_{TimePoint::min(), TimePoint::min()};  // The current interval, or the next during a gap.
  TimePoint link_end_ = TimePoint::min();                      // End of the last interval of the same link.

  Random random_;
  TimePoint busy_until_ = TimePoint::min();
  TimePoint last_arrival_ = TimePoint::min();
  bool is_fading_ = false;
  std::optional<TimePoint>
      fade_transition_;  // When is_fading_ next changes; nullopt before an interval's first packet.
};

}  // namespace crossflow
