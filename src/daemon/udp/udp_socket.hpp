// A non-blocking UDP socket that sends and receives in batches, with segmentation and receive offload if available.
#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>

#include "api/driver_statistics.hpp"
#include "base/bytes.hpp"
#include "base/posix.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {

struct UdpSettings {
  int buffer_bytes = 16 << 20;
  bool use_offload = true;
};

/// The bytes of an in6_addr, or of an in_addr followed by zeros. All zeros let the kernel choose by its routes.
using LocalAddress = std::array<std::uint8_t, 16>;

/// Consecutive datagrams from one sender. All but the last have `datagram_bytes` bytes.
struct ReceivedBatch {
  static constexpr std::size_t kBufferBytes = 64 << 10;

  /// The caller may take or replace this; UdpSocket::receive_batches() allocates a missing one.
  std::unique_ptr<std::uint8_t[]> buffer;
  std::size_t total_bytes = 0;
  std::size_t datagram_bytes = 0;
  SocketAddress sender;
  LocalAddress local_address{};       ///< The one that the sender used. Set only for a socket on a wildcard address.
  std::optional<WallTime> timestamp;  ///< Set after UdpSocket::enable_timestamps().

  [[nodiscard]] ByteView get_datagram(std::size_t offset) const {
    return {buffer.get() + offset, std::min(datagram_bytes, total_bytes - offset)};
  }
};

using ReceiveSlots = std::array<ReceivedBatch, 16>;

class UdpSocket {
 public:
  /// Updates counters.sent_batches and counters.failed_datagrams, which must outlive the socket.
  static Result<UdpSocket> open(const SocketAddress& address, const UdpSettings& settings, NetworkCounters& counters);

  void enable_timestamps();
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  /// Returns the buffer of a new datagram, which the caller must fill before the next non-const call.
  MutableByteView append_datagram(const SocketAddress& destination, std::size_t size, const LocalAddress& source = {});
  /// Sends the appended datagrams. Those that the kernel refuses are counted and dropped.
  void flush_datagrams();

  /// Makes one system call, and returns the slots that it filled. If those are all slots, more may be pending.
  /// `slots` is all or part of a ReceiveSlots.
  std::span<ReceivedBatch> receive_batches(std::span<ReceivedBatch> slots);

 private:
  struct PendingBatch {
    SocketAddress destination;
    LocalAddress source;
    std::size_t offset;
    std::size_t total_bytes;
    std::size_t datagram_bytes;
    std::size_t datagram_count;
  };

  UdpSocket(FileDescriptor descriptor, bool has_segmentation, NetworkCounters& counters);
  [[nodiscard]] bool can_extend_batch(const SocketAddress& destination, std::size_t size) const;
  void handle_send_error(const PendingBatch& batch, int error_number);

  FileDescriptor descriptor_;
  bool has_segmentation_;
  NetworkCounters* counters_;
  std::unique_ptr<std::uint8_t[]> send_buffer_;
  std::size_t used_bytes_ = 0;
  std::vector<PendingBatch> pending_batches_;
};

}  // namespace crossflow
