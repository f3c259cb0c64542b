// One simulated node's ports: impairs what the node sends, and holds what it will receive.
#pragma once

#include <memory>
#include <vector>

#include "api/common/driver_statistics.hpp"
#include "base/wire/datagram_sink.hpp"
#include "testbed/link_model/link_model.hpp"
#include "testbed/simulator/receive_buffer.hpp"

namespace crossflow {

struct SimulatedAddress {
  std::uint32_t node_index = 0;
  PortIndex port = 0;

  [[nodiscard]] std::uint64_t to_destination() const { return std::uint64_t{node_index} << 32 | port; }
  static SimulatedAddress from_destination(std::uint64_t destination) {
    return {static_cast<std::uint32_t>(destination >> 32), static_cast<PortIndex>(destination)};
  }
};

struct SimulatedPort {
  std::vector<LinkInterval> intervals;  ///< Each destination is a SimulatedAddress.
  /// If set, the port shares the rate and the queue of that port, and always sends to the destination of its own first
  /// interval.
  std::optional<PortIndex> shared_port;
  /// If not empty, the packets then pass a model of these intervals.
  std::vector<LinkInterval> path_intervals;
};

/// The surviving packets that one port sent in one step, in the order of their arrival.
struct PacketBurst {
  struct Packet {
    TimePoint arrival;
    std::uint32_t offset;
    std::uint16_t size;
    std::uint16_t wire_bytes : 15;
    bool is_corrupt : 1;
  };

  SimulatedAddress destination;
  std::vector<Packet> packets;
  std::size_t delivered_count = 0;
  Bytes buffer;  ///< It only grows, so a reused burst neither allocates nor clears memory.
  std::size_t used_bytes = 0;
};

/// Unused bursts of one thread, most recently used last, so that a sender fills a buffer that is still in cache.
using BurstPool = std::vector<std::unique_ptr<PacketBurst>>;

struct ImpairmentCounters {
  std::uint64_t lost_packets = 0;
  std::uint64_t corrupted_packets = 0;
  std::uint64_t duplicated_packets = 0;
  std::uint64_t reordered_packets = 0;
};

class NetworkInterface final : private DatagramSink {
 public:
  using ReceivedDatagram = SimulatedDatagram;

  /// Without `has_payload`, a data packet occupies its link for its full size, but only its framing arrives.
  NetworkInterface(std::vector<SimulatedPort> ports, std::uint64_t seed, bool has_payload = true);

  /// While isolated, the interface drops everything that is sent or arrives.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  ReceiveBuffer& get_receive_buffer() { return receive_buffer_; }

  /// Returns the datagrams that have arrived by `now`, those of each port in the order of arrival. They are valid until
  /// `pool` is used for sending.
  std::span<const ReceivedDatagram> receive_datagrams(TimePoint now, BurstPool& pool);
  /// Returns TimePoint::max() if no packet is in flight to this interface.
  [[nodiscard]] TimePoint get_next_arrival() const { return next_arrival_; }
  void add_incoming_burst(std::unique_ptr<PacketBurst> burst, TimePoint first_arrival);

  /// Call finish_sending() after the last datagram. It returns the size of the data packets among them.
  DatagramSink& start_sending(TimePoint now, BurstPool& pool);
  ByteCount finish_sending();
  struct OutgoingBurst {
    std::unique_ptr<PacketBurst> burst;
    // Copies, so that the serial exchange between two steps does not load the burst into its cache.
    std::uint32_t node_index;
    TimePoint first_arrival;
  };
  /// The caller moves each burst to its destination, and clears the list.
  std::vector<OutgoingBurst>& get_outgoing_bursts() { return outgoing_; }

  [[nodiscard]] const NetworkCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::uint64_t get_link_down_bytes() const { return link_down_bytes_; }
  void reset_counters() {
    counters_ = {};
    link_down_bytes_ = 0;
  }
  /// These are never reset.
  [[nodiscard]] const ImpairmentCounters& get_impairments() const { return impairments_; }

 private:
  struct Port {
    LinkModel model;
    PortIndex model_port;
    std::optional<std::uint64_t> fixed_destination;
    std::unique_ptr<LinkModel> path_model;
    std::unique_ptr<PacketBurst> open_burst;
    TimePoint last_arrival = TimePoint::min();
  };

  MutableByteView append_datagram(PortIndex port, std::size_t size) override;
  void send_pending_datagram();

  std::vector<Port> ports_;
  bool is_isolated_ = false;
  bool has_payload_;
  NetworkCounters counters_;
  std::uint64_t link_down_bytes_ = 0;
  ImpairmentCounters impairments_;

  TimePoint send_time_;
  ByteCount sent_data_bytes_ = 0;
  BurstPool* pool_ = nullptr;
  std::vector<PortIndex> sending_ports_;
  Bytes send_buffer_;
  std::optional<std::pair<PortIndex, std::size_t>> pending_datagram_;  // The port and the size of that in send_buffer_.
  std::vector<OutgoingBurst> outgoing_;

  struct IncomingBurst {
    std::unique_ptr<PacketBurst> burst;
    TimePoint next_arrival;
  };
  std::vector<IncomingBurst> incoming_;
  TimePoint next_arrival_ = TimePoint::max();
  std::vector<ReceivedDatagram> received_;
  ReceiveBuffer receive_buffer_;
  std::vector<TimePoint> last_received_;  // By port.
};

}  // namespace crossflow
