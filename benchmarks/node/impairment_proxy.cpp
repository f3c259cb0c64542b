// Puts the testbed's link model between a UDP client and server, in both directions.
#include <netinet/udp.h>

#include <deque>
#include <mutex>
#include <thread>

#include "daemon/runtime/clock.hpp"
#include "daemon/udp/udp_socket.hpp"
#include "testbed/link_model/link_model.hpp"

namespace crossflow {
namespace {

/// One thread copies only 9 Gbit/s into the kernel on some machines (journal/packet-threads.md).
constexpr int kSendingThreadCount = 3;
constexpr Duration kIdleSleep = 200us;
/// A datagram leaves up to this much early to join a batch.
constexpr Duration kBatchingTime = 100us;
constexpr std::size_t kMaxBatchDatagrams = 63;

using Buffer = std::unique_ptr<std::uint8_t[]>;

struct OutgoingBatch {
  std::uint64_t sequence_number = 0;
  SocketAddress destination;
  std::size_t datagram_bytes = 0;
  std::vector<iovec> pieces;
  std::vector<Buffer> buffers;  ///< Those that no later batch uses.
};

/// Delays datagrams in the buffers that received them. One thread adds batches, and any threads send them.
class Direction {
 public:
  explicit Direction(LinkModel model) : model_(std::move(model)) {}

  /// Takes batch.buffer, and replaces it if a free one exists.
  void add_batch(ReceivedBatch& batch, const SocketAddress& destination, TimePoint send_time) {
    send_time_ = std::max(send_time_, send_time);
    surviving_.clear();
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      const ByteView datagram = batch.get_datagram(offset);
      const PacketTransit delivery = model_.send_packet(datagram.size(), send_time_);
      if (delivery.outcome == PacketOutcome::Delivered) surviving_.push_back({delivery.arrival, datagram});
    }
    if (surviving_.empty()) return;
    surviving_.back().buffer = std::move(batch.buffer);
    const std::scoped_lock lock(mutex_);
    destination_ = destination;
    std::ranges::move(surviving_, std::back_inserter(in_flight_));
    if (free_buffers_.empty()) return;
    batch.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }

  /// Returns false if no datagram is due. With MSG_MORE, the kernel copies a batch without sending it. Threads with
  /// different descriptors therefore copy in parallel, and then send in order.
  bool send_due_batch(int descriptor, TimePoint now) {
    OutgoingBatch batch = take_due_batch(now);
    if (batch.pieces.empty()) return false;
    const auto segment_bytes = static_cast<int>(batch.datagram_bytes);
    CROSSFLOW_CHECK(setsockopt(descriptor, SOL_UDP, UDP_SEGMENT, &segment_bytes, sizeof(segment_bytes)) == 0);
    const msghdr header{.msg_name = &batch.destination.storage,
                        .msg_namelen = batch.destination.size(),
                        .msg_iov = batch.pieces.data(),
                        .msg_iovlen = batch.pieces.size()};
    const bool is_copied = sendmsg(descriptor, &header, MSG_MORE) > 0;
    while (sent_count_ != batch.sequence_number) std::this_thread::yield();
    if (is_copied) send(descriptor, nullptr, 0, 0);
    ++sent_count_;
    const std::scoped_lock lock(mutex_);
    std::ranges::move(batch.buffers, std::back_inserter(free_buffers_));
    return true;
  }

 private:
  struct Datagram {
    TimePoint arrival;
    ByteView bytes;
    Buffer buffer;  ///< Set in the last datagram of a received batch.
  };

  OutgoingBatch take_due_batch(TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (in_flight_.empty() || in_flight_.front().arrival > now) return {};
    OutgoingBatch batch{taken_count_++, destination_, in_flight_.front().bytes.size()};
    std::size_t free_count = std::min(kMaxBatchDatagrams, kMaxBatchBytes / batch.datagram_bytes);
    for (; free_count > 0 && !in_flight_.empty(); in_flight_.pop_front()) {
      auto& [arrival, bytes, buffer] = in_flight_.front();
      if (arrival > now + kBatchingTime || bytes.size() > batch.datagram_bytes) break;
      free_count = bytes.size() == batch.datagram_bytes ? free_count - 1 : 0;
      if (batch.pieces.empty() ||
          static_cast<std::uint8_t*>(batch.pieces.back().iov_base) + batch.pieces.back().iov_len != bytes.data()) {
        batch.pieces.push_back({const_cast<std::uint8_t*>(bytes.data()), 0});
      }
      batch.pieces.back().iov_len += bytes.size();
      if (buffer) batch.buffers.push_back(std::move(buffer));
    }
    return batch;
  }

  LinkModel model_;
  TimePoint send_time_;
  std::vector<Datagram> surviving_;
  alignas(64) std::atomic<std::uint64_t> sent_count_ = 0;
  alignas(64) std::mutex mutex_;  // Guards the members below.
  SocketAddress destination_;
  std::uint64_t taken_count_ = 0;
  std::deque<Datagram> in_flight_;
  std::vector<Buffer> free_buffers_;
};

bool allow_shared_address(int descriptor) {
  const int is_allowed = 1;
  return setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_allowed, sizeof(is_allowed)) == 0;
}

/// Returns a socket with the address of `listener`. It is connected to that address, so that it receives nothing.
Result<FileDescriptor> open_sending_socket(const UdpSocket& listener, const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!descriptor || !allow_shared_address(listener.get_descriptor()) || !allow_shared_address(descriptor.get()) ||
      bind(descriptor.get(), address.data(), address.size()) != 0 ||
      connect(descriptor.get(), address.data(), address.size()) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot open a sending socket on {}", to_string(address));
  }
  return descriptor;
}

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
  ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(listen, {.buffer_bytes = 64 << 20}, counters));
  // With the kernel's timestamps, the time that a datagram waits for this process counts towards the link's delay.
  socket.enable_timestamps();
  std::array<FileDescriptor, kSendingThreadCount> sending_sockets;
  for (FileDescriptor& descriptor : sending_sockets) {
    ASSIGN_OR_RETURN(descriptor, open_sending_socket(socket, listen));
  }
  std::vector<std::jthread> threads;
  threads.reserve(sending_sockets.size());
  for (const FileDescriptor& sending_socket : sending_sockets) {
    threads.emplace_back([&, descriptor = sending_socket.get()] {
      while (true) {
        const TimePoint now = TimePoint::clock::now();
        if (!to_client.send_due_batch(descriptor, now) && !to_server.send_due_batch(descriptor, now))
          std::this_thread::sleep_for(kIdleSleep);
      }
    });
  }

  const WallClock wall_clock = read_wall_clock();
  SocketAddress client;
  ReceiveSlots slots;
  while (true) {
    const std::span<ReceivedBatch> batches = socket.receive_batches(slots);
    const TimePoint now = TimePoint::clock::now();
    for (ReceivedBatch& batch : batches) {
      const TimePoint send_time = batch.timestamp ? std::min(now, wall_clock.to_time_point(*batch.timestamp)) : now;
      if (batch.sender == server) {
        to_client.add_batch(batch, client, send_time);
      } else {
        client = batch.sender;
        to_server.add_batch(batch, server, send_time);
      }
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
