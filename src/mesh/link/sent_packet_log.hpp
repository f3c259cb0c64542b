// Remembers when unacknowledged packets were sent, with one record for each burst.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct SentPacket {
  std::uint64_t number = 0;
  std::uint64_t data_packet_count = 0;  ///< Of the session, up to and including this packet.
  TimePoint send_time;
  TimePoint departure;  ///< When the pacer's model has it leave the terminal.
};

/// The session's timeout bounds the number of records.
class SentPacketLog {
 public:
  /// Records `packet_count` data packets of equal size that end at `last_number`.
  void record_data_burst(std::uint64_t last_number, std::size_t packet_count, Duration packet_time, TimePoint departure,
                         TimePoint now) {
    data_packet_count_ += packet_count;
    bursts_.push_back({{last_number, data_packet_count_, now, departure}, packet_time});
  }

  void record_control_packet(std::uint64_t number, TimePoint departure, TimePoint now) {
    bursts_.push_back({{number, data_packet_count_, now, departure}, 0ns});
  }

  /// Discards all earlier records. `number` must have been recorded, and be above get_acknowledged().number.
  const SentPacket& acknowledge_packet(std::uint64_t number) {
    CROSSFLOW_CHECK(number > acknowledged_.number && number <= bursts_.back().last_packet.number);
    while (bursts_.front().last_packet.number < number) bursts_.pop_front();
    const auto& [last_packet, packet_time] = bursts_.front();
    const std::uint64_t later_count = last_packet.number - number;
    acknowledged_ = {number, last_packet.data_packet_count - later_count, last_packet.send_time,
                     last_packet.departure - static_cast<Duration::rep>(later_count) * packet_time};
    return acknowledged_;
  }

  /// Returns the highest packet that the peer has reported.
  [[nodiscard]] const SentPacket& get_acknowledged() const { return acknowledged_; }
  [[nodiscard]] std::uint64_t get_data_packet_count() const { return data_packet_count_; }
  [[nodiscard]] std::size_t get_data_packets_in_flight() const {
    return data_packet_count_ - acknowledged_.data_packet_count;
  }
  /// Returns when the burst of the oldest data packet in flight departed. Requires such a packet.
  [[nodiscard]] TimePoint get_oldest_departure() const {
    const auto has_packet_in_flight = [this](const Burst& burst) {
      return burst.last_packet.data_packet_count > acknowledged_.data_packet_count;
    };
    return std::ranges::find_if(bursts_, has_packet_in_flight)->last_packet.departure;
  }

 private:
  struct Burst {
    SentPacket last_packet;
    Duration packet_time;
  };

  std::deque<Burst> bursts_;
  SentPacket acknowledged_;
  std::uint64_t data_packet_count_ = 0;
};

}  // namespace crossflow
