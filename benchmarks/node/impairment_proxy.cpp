// Puts the testbed's link model between a UDP client and server, in both directions.
#include <deque>
#include <mutex>
#include <thread>

#include "base/prefetch.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/udp/udp_socket.hpp"
#include "testbed/link_model/link_model.hpp"

namespace crossflow {
namespace {

constexpr Duration kIdleSleep = 100us;

/// Delays datagrams in the buffers that received them. One thread adds batches and another one sends them, so that the
/// proxy forwards more than a node can send.
class Direction {
 public:
  explicit Direction(LinkModel model) : model_(std::move(model)) {}

  /// Takes batch.buffer, and replaces it if a free one exists.
  void add_batch(ReceivedBatch& batch, const SocketAddress& destination, TimePoint send_time) {
    send_time_ = std::max(send_time_, send_time);
    DelayedBatch delayed{destination};
    delayed.datagrams.reserve(64);
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      const ByteView datagram = batch.get_datagram(offset);
      const PacketDelivery delivery = model_.send_packet(datagram.size(), send_time_);
      if (delivery.outcome == PacketOutcome::Delivered) delayed.datagrams.push_back({delivery.arrival, datagram});
    }
    if (delayed.datagrams.empty()) return;
    delayed.buffer = std::move(batch.buffer);
    const std::scoped_lock lock(mutex_);
    queued_batches_.push_back(std::move(delayed));
    if (free_buffers_.empty()) return;
    batch.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }

  void send_due_datagrams(UdpSocket& socket, TimePoint now) {
    for (; load_next_datagram() && current_.datagrams[next_index_].arrival <= now; ++next_index_) {
      if (const std::size_t index = next_index_ + kPrefetchDistance; index < current_.datagrams.size())
        prefetch_bytes(current_.datagrams[index].bytes.data(), current_.datagrams[index].bytes.size());
      const ByteView bytes = current_.datagrams[next_index_].bytes;
      std::ranges::copy(bytes, socket.append_datagram(current_.destination, bytes.size()).begin());
    }
    socket.flush_datagrams();
  }

 private:
  struct Datagram {
    TimePoint arrival;
    ByteView bytes;
  };
  struct DelayedBatch {
    SocketAddress destination;
    std::vector<Datagram> datagrams;
    std::unique_ptr<std::uint8_t[]> buffer;
  };

  /// Returns true if next_index_ is then a datagram of current_.
  bool load_next_datagram() {
    if (next_index_ < current_.datagrams.size()) return true;
    const std::scoped_lock lock(mutex_);
    if (queued_batches_.empty()) return false;
    free_buffers_.push_back(std::move(current_.buffer));
    current_ = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    next_index_ = 0;
    return true;
  }

  LinkModel model_;
  TimePoint send_time_;
  alignas(64) DelayedBatch current_;  // Of the sending thread.
  std::size_t next_index_ = 0;
  alignas(64) std::mutex mutex_;  // Guards the members below.
  std::deque<DelayedBatch> queued_batches_;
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
  Direction to_server(LinkModel({interval}, 1));
  Direction to_client(LinkModel({interval}, 2));
  NetworkCounters counters;
  ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(listen, {}, counters));
  // With the kernel's timestamps, the time that a datagram waits for this process counts towards the link's delay.
  socket.enable_timestamps();
  const WallClock wall_clock = read_wall_clock();
  const std::jthread sending_thread([&] {
    while (true) {
      const TimePoint now = TimePoint::clock::now();
      to_client.send_due_datagrams(socket, now);
      to_server.send_due_datagrams(socket, now);
      std::this_thread::sleep_until(now + kIdleSleep);
    }
  });
  SocketAddress client;
  ReceiveSlots slots;
  while (true) {
    const std::span<ReceivedBatch> batches = socket.receive_batches(slots);
    const TimePoint now = TimePoint::clock::now();
    for (ReceivedBatch& batch : batches) {
      if (batch.sender != server) client = batch.sender;
      const TimePoint send_time = batch.timestamp ? std::min(now, wall_clock.to_time_point(*batch.timestamp)) : now;
      (batch.sender == server ? to_client : to_server)
          .add_batch(batch, batch.sender == server ? client : server, send_time);
    }
    if (batches.empty()) std::this_thread::sleep_for(kIdleSleep);
  }
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  fmt::print(stderr, "{}\n", crossflow::run_proxy({argv + 1, argv + argc}).error().message);
  return 1;
}
