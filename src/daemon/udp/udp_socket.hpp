// A non-blocking UDP socket that sends and receives in batches, with segmentation and receive offload if available.
#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "api/common/driver_statistics.hpp"
#include "base/core/bytes.hpp"
#include "base/core/posix.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {

struct UdpSettings {
  int buffer_bytes = 16 << 20;
  bool use_offload = true;
  /// The lanes, which include the node's thread. The default is one for each core, up to four.
  std::optional<std::size_t> thread_count;
  /// Further threads waste CPU time, so they run only while the node needs more than this fraction of a core
  /// (journal/independent-lanes.md). 0 runs them for every long burst.
  double max_utilization = 0.9;
};

inline constexpr std::size_t kMaxBatchBytes = 65'507;  ///< The largest UDP payload over IPv4.

/// The bytes of an in6_addr, or of an in_addr followed by zeros. All zeros let the kernel choose by its routes.
using LocalAddress = std::array<std::uint8_t, 16>;

/// Appends `bytes` to `pieces`, or extends the last piece if that is adjacent and not before `first_index`.
inline void append_piece(std::vector<iovec>& pieces, std::size_t first_index, ByteView bytes) {
  if (pieces.size() > first_index &&
      static_cast<const std::uint8_t*>(pieces.back().iov_base) + pieces.back().iov_len == bytes.data()) {
    pieces.back().iov_len += bytes.size();
  } else {
    pieces.push_back({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  }
}

/// Consecutive datagrams from one sender. All but the last have `datagram_bytes` bytes.
struct ReceivedBatch {
  static constexpr std::size_t kBufferBytes = 64 << 10;

  /// The caller may take or replace this; UdpSocket::receive_batches() allocates a missing one.
  std::unique_ptr<std::uint8_t[]> buffer;
  std::size_t total_bytes = 0;
  std::size_t datagram_bytes = 0;
  /// If not empty, these receive the batch instead of `buffer`. They have at least kBufferBytes.
  std::vector<iovec> pieces;
  SocketAddress sender;
  LocalAddress local_address{};       ///< The one that the sender used. Set only for a socket on a wildcard address.
  std::optional<WallTime> timestamp;  ///< Set after UdpSocket::enable_timestamps().

  [[nodiscard]] ByteView get_datagram(std::size_t offset) const {
    return {buffer.get() + offset, std::min(datagram_bytes, total_bytes - offset)};
  }
};

using ReceiveSlots = std::array<ReceivedBatch, 16>;

/// Datagrams for one call of UdpSocket::send_datagrams(), grouped into batches that the kernel segments.
class SendBuffer {
 public:
  /// Small enough that the kernel copies the datagrams out of the L2 cache.
  static constexpr std::size_t kCapacityBytes = 192 << 10;

  /// Returns the buffer of a new datagram, which must fit. Without `may_segment`, it is a batch of its own.
  MutableByteView append_datagram(const SocketAddress& destination, std::size_t size, const LocalAddress& source,
                                  bool may_segment);
  /// The same without a copy. `datagram` must not change until it is sent.
  void append_view(const SocketAddress& destination, ByteView datagram, const LocalAddress& source, bool may_segment);

 private:
  friend class UdpSocket;

  struct Batch {
    SocketAddress destination;
    LocalAddress source;
    std::size_t first_piece_index;
    std::size_t piece_count;
    std::size_t total_bytes;
    std::size_t datagram_bytes;
    std::size_t datagram_count;
    FileDescriptor staging_socket;  ///< Set if the kernel already holds a copy.
  };

  /// Holds UDP_SEGMENT and a source address.
  struct alignas(cmsghdr) ControlMessages {
    char bytes[CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo))];
  };

  static msghdr make_message(Batch& batch, iovec* pieces, ControlMessages& control);
  [[nodiscard]] bool can_start_batch() const;
  [[nodiscard]] bool can_extend_batch(const SocketAddress& destination, std::size_t size,
                                      const LocalAddress& source) const;

  std::unique_ptr<std::uint8_t[]> bytes_ = std::make_unique_for_overwrite<std::uint8_t[]>(kCapacityBytes);
  std::size_t used_bytes_ = 0;
  std::vector<Batch> batches_;
  std::vector<iovec> pieces_;
};

struct SendResult {
  std::size_t batch_count = 0;
  std::size_t failed_datagram_count = 0;

  void add_to(NetworkCounters& counters) const {
    counters.sent_batches += batch_count;
    counters.failed_datagrams += failed_datagram_count;
  }
};

class UdpSocket {
 public:
  /// flush_datagrams() updates counters.sent_batches and counters.failed_datagrams, which must outlive the socket.
  static Result<UdpSocket> open(const SocketAddress& address, const UdpSettings& settings, NetworkCounters& counters);

  void enable_timestamps();
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  /// Returns the buffer of a new datagram, which the caller must fill before the next non-const call.
  MutableByteView append_datagram(const SocketAddress& destination, std::size_t size, const LocalAddress& source = {});
  /// As append_datagram(), but extends the last datagram if that has `destination` and then has at most `max_bytes`.
  MutableByteView append_packed_bytes(const SocketAddress& destination, std::size_t size, std::size_t max_bytes);
  /// Sends the appended datagrams. Those that the kernel refuses are counted and dropped.
  void flush_datagrams() { send_datagrams(send_buffer_).add_to(*counters_); }

  // Any thread may call the rest.

  /// Copies the long batches of `buffer` into the kernel without sending them, so that send_datagrams() is short.
  void stage_datagrams(SendBuffer& buffer);
  /// Empties `buffer`. Datagrams that the kernel refuses are dropped.
  SendResult send_datagrams(SendBuffer& buffer);
  [[nodiscard]] bool has_segmentation() const { return shared_->has_segmentation; }

  /// Makes one system call, and returns the slots that it filled. If those are all slots, more may be pending.
  /// `slots` is all or part of a ReceiveSlots.
  std::span<ReceivedBatch> receive_batches(std::span<ReceivedBatch> slots);

 private:
  /// What several threads change.
  struct SharedState {
    std::atomic<bool> has_segmentation;
    std::mutex mutex;  // Guards the rest.
    std::vector<FileDescriptor> free_staging_sockets;
    bool can_open_staging_socket = true;
  };

  UdpSocket(FileDescriptor descriptor, bool supports_segmentation, int buffer_bytes, NetworkCounters& counters);
  FileDescriptor take_staging_socket();
  void return_staging_socket(FileDescriptor descriptor);
  bool send_staged_batch(SendBuffer::Batch& batch);
  /// These two return the number of failed datagrams.
  std::size_t send_batches(std::span<SendBuffer::Batch> batches, iovec* pieces);
  std::size_t handle_send_error(SendBuffer::Batch& batch, iovec* pieces, int error_number);

  FileDescriptor descriptor_;
  std::unique_ptr<SharedState> shared_;  // A pointer, so that the socket is movable.
  int buffer_bytes_;
  NetworkCounters* counters_;
  SendBuffer send_buffer_;
};

}  // namespace crossflow
