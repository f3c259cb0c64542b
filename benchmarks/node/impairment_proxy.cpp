// Puts the testbed's link model between a UDP client and server, in both directions.
#include <deque>
#include <thread>

#include "base/prefetch.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/udp/udp_socket.hpp"
#include "testbed/link_model/link_model.hpp"

namespace crossflow {
namespace {

/// Delays datagrams in the buffers that received them, so that one core forwards more than a node can send.
class Direction {
 public:
  Direction(LinkModel model, const SocketAddress& destination) : model_(std::move(model)), destination_(destination) {}

  void set_destination(const SocketAddress& destination) { destination_ = destination; }

  /// Takes batch.buffer, and replaces it if a free one exists.
  void add_batch(ReceivedBatch& batch, TimePoint send_time) {
    send_time_ = std::max(send_time_, send_time);
    const std::size_t previous_count = in_flight_.size();
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      const ByteView datagram = batch.get_datagram(offset);
      const PacketDelivery delivery = model_.send_packet(datagram.size(), send_time_);
      if (delivery.outcome == PacketOutcome::Delivered) in_flight_.push_back({delivery.arrival, datagram});
    }
    if (in_flight_.size() == previous_count) return;
    in_flight_.back().buffer = std::move(batch.buffer);
    if (free_buffers_.empty()) return;
    batch.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }

  void send_due_datagrams(UdpSocket& socket, TimePoint now) {
    for (; !in_flight_.empty() && in_flight_.front().arrival <= now; in_flight_.pop_front()) {
      auto& [arrival, bytes, buffer] = in_flight_.front();
      if (in_flight_.size() > 1) prefetch_bytes(in_flight_[1].bytes.data(), in_flight_[1].bytes.size());
      std::ranges::copy(bytes, socket.append_datagram(destination_, bytes.size()).begin());
      if (buffer) free_buffers_.push_back(std::move(buffer));
    }
    socket.flush_datagrams();
  }

 private:
  struct Datagram {
    TimePoint arrival;
    ByteView bytes;
    std::unique_ptr<std::uint8_t[]> buffer;  ///< Set in the last datagram of a batch.
  };

  LinkModel model_;
  SocketAddress destination_;
  TimePoint send_time_;
  std::deque<Datagram> in_flight_;
  std::vector<std::unique_ptr<std::uint8_t[]>> free_buffers_;
};

Result<> run_proxy(std::span<char*> arguments) {
  if (arguments.size() != 5)
    return make_error(ErrorCode::InvalidArgument, "usage: impairment_proxy LISTEN SERVER RATE_MBPS DELAY_MS LOSS");
  ASSIGN_OR_RETURN(const SocketAddress listen, SocketAddress::parse(arguments[0]));
  ASSIGN_OR_RETURN(const SocketAddress server, SocketAddress::parse(arguments[1]));
  const LinkInterval interval{.end = TimePoint::max(),
                              .conditions = {.rate = Rate::from_megabits_per_second(std::stod(arguments[2])),
                                             .delay = from_seconds(std::stod(arguments[3]) / 1000),
                                             .loss = std::stod(arguments[4])}};
  Direction to_server(LinkModel({interval}, 1), server);
  Direction to_client(LinkModel({interval}, 2), {});
  NetworkCounters counters;
  ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(listen, {}, counters));
  // With the kernel's timestamps, the time that a datagram waits for this process counts towards the link's delay.
  socket.enable_timestamps();
  const WallClock wall_clock = read_wall_clock();
  ReceiveSlots slots;
  while (true) {
    const std::span<ReceivedBatch> batches = socket.receive_batches(slots);
    const TimePoint now = TimePoint::clock::now();
    for (ReceivedBatch& batch : batches) {
      if (batch.sender != server) to_client.set_destination(batch.sender);
      const TimePoint send_time = batch.timestamp ? std::min(now, wall_clock.to_time_point(*batch.timestamp)) : now;
      (batch.sender == server ? to_client : to_server).add_batch(batch, send_time);
    }
    to_server.send_due_datagrams(socket, now);
    to_client.send_due_datagrams(socket, now);
    if (batches.empty()) std::this_thread::sleep_for(200us);
  }
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  fmt::print(stderr, "{}\n", crossflow::run_proxy({argv + 1, argv + argc}).error().message);
  return 1;
}
