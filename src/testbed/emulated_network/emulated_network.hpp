// Impairs a node's traffic on its real UDP socket (journal/event-loop.md).
#pragma once

#include <map>
#include <unordered_map>

#include "daemon/runtime/network.hpp"
#include "daemon/udp/udp_socket.hpp"
#include "testbed/link_model/link_model.hpp"

namespace crossflow {

/// All processes of an emulation agree on UTC, so the link models run on that clock.
constexpr TimePoint to_model_time(WallTime time) { return TimePoint(time.time_since_epoch()); }

struct EmulatedDestination {
  SocketAddress address;
  PortIndex port = 0;
  /// If not 0, consecutive packets share a real datagram of up to this size.
  std::size_t pack_bytes = 0;
};

struct EmulatedPort {
  /// LinkInterval::destination is an index into EmulatedLinks::destinations.
  std::vector<LinkInterval> intervals;
  /// If set, the port uses the link model of that port, and always sends to `shared_destination`.
  std::optional<PortIndex> shared_port;
  std::uint64_t shared_destination = 0;
  /// If not empty, the packets then pass a model of these intervals.
  std::vector<LinkInterval> path_intervals;
};

/// Times are those of to_model_time().
struct EmulatedLinks {
  std::uint64_t seed = 0;
  std::vector<EmulatedPort> ports;
  std::vector<EmulatedDestination> destinations;
  std::vector<std::pair<TimePoint, TimePoint>> isolations;
};

struct EmulatedCounters : NetworkCounters {
  std::uint64_t link_down_bytes = 0;
  std::uint64_t queue_full_bytes = 0;
  std::uint64_t lost_bytes = 0;
  // What the real network did to the packets that were sent to this node.
  std::uint64_t real_expected_packets = 0;
  std::uint64_t real_received_packets = 0;
  std::uint64_t real_late_packets = 0;  ///< Reached this host after their emulated arrival time.
  Duration real_delay{};                ///< The sum over real_received_packets.
};

/// The sender runs the link model, and sends each surviving datagram at once with a prefix that states its arrival
/// time. The receiver keeps the buffer until then. So a node needs no timer for datagrams in flight, one system call
/// sends those of all ports, and arrival times do not depend on when either process runs.
class EmulatedNetwork final : public Network, private DatagramSink {
 public:
  static Result<std::unique_ptr<EmulatedNetwork>> open(const SocketAddress& address, const UdpSettings& settings,
                                                       EmulatedLinks links);

  /// The number of ports must not change.
  void set_links(EmulatedLinks links);

  [[nodiscard]] std::vector<int> get_descriptors() const override { return {socket_->get_descriptor()}; }
  [[nodiscard]] OptionalTime get_wake_time() const override { return wake_time_; }
  void receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) override;
  DatagramSink& get_sink(WallTime now) override;
  void flush_datagrams() override;
  [[nodiscard]] const EmulatedCounters& get_counters() const override { return counters_; }
  [[nodiscard]] DriverCounters get_driver_counters() const override;

 private:
  struct HeldBatch {
    ReceivedBatch batch;
    std::size_t buffer_bytes = 0;
    std::size_t offset = 0;  ///< Of the first datagram that is not delivered.
  };

  EmulatedNetwork() = default;
  MutableByteView append_datagram(PortIndex port, std::size_t size) override;
  MutableByteView drop_datagram(PacketOutcome outcome, std::size_t size);
  void corrupt_previous_datagram();
  void measure_real_network(const ReceivedBatch& batch);
  void hold_batch(ReceivedBatch& slot);
  void deliver_due_datagrams(const WallClock& wall_clock, TimePoint now, const DatagramHandler& handler);
  [[nodiscard]] bool is_isolated(TimePoint time) const;

  EmulatedCounters counters_;
  std::optional<UdpSocket> socket_;
  EmulatedLinks links_;

  std::vector<LinkModel> models_;
  std::vector<std::unique_ptr<LinkModel>> path_models_;  // Null for a port without path intervals.
  TimePoint send_time_;
  std::uint32_t sender_id_ = 0;                         // Differs at each start.
  std::map<SocketAddress, std::uint32_t> sent_counts_;  // Modulo 2^32.
  std::vector<std::uint32_t*> destination_counts_;      // The entry of sent_counts_ for each destination.
  Bytes dropped_datagram_;
  MutableByteView datagram_to_corrupt_;

  ReceiveSlots slots_;
  std::unordered_map<std::uint32_t, std::uint32_t> highest_sequence_numbers_;  // By sender ID.
  std::multimap<TimePoint, HeldBatch> held_batches_;  // Keyed by the arrival of the next datagram.
  std::size_t held_bytes_ = 0;
  std::vector<std::unique_ptr<std::uint8_t[]>> free_buffers_;
  OptionalTime wake_time_;
};

}  // namespace crossflow
