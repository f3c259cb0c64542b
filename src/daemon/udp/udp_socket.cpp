#include "daemon/udp/udp_socket.hpp"

#include <linux/filter.h>
#include <netinet/udp.h>

#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

/// Older kernels limit a batch, with its headers, to the size of 64 datagrams (journal/assumptions.md).
constexpr std::size_t kMaxBatchDatagrams = 63;
constexpr std::size_t kMaxPendingBatches = 64;
/// Copying a shorter batch takes less time than a second system call.
constexpr std::size_t kMinStagedBytes = 16 << 10;

template <std::size_t Size>
struct alignas(cmsghdr) ControlBuffer {
  char bytes[Size];
};

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

FileDescriptor create_socket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor && family == AF_INET6) set_option(descriptor.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return descriptor;
}

void set_buffer_size(int descriptor, int privileged_option, int option, int size) {
  if (!set_option(descriptor, SOL_SOCKET, privileged_option, size)) set_option(descriptor, SOL_SOCKET, option, size);
}

void set_buffer_sizes(int descriptor, int size) {
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, size);
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, size);
  int doubled_size = 0;  // The kernel doubles the value, to allow for its own bookkeeping.
  socklen_t length = sizeof(doubled_size);
  getsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &doubled_size, &length);
  if (doubled_size / 2 < size) {
    log_event(LogLevel::Info, "socket_buffer_limited",
              {{"bytes", doubled_size / 2}, {"fix", fmt::format("for gigabit links, set net.core.rmem_max={}", size)}});
  }
}

void read_control_messages(msghdr& header, ReceivedBatch& batch) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      int size = 0;
      std::memcpy(&size, CMSG_DATA(control), sizeof(size));
      if (size > 0) batch.datagram_bytes = static_cast<std::size_t>(size);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof(time));
      batch.timestamp = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      std::memcpy(batch.local_address.data(), CMSG_DATA(control) + offsetof(in_pktinfo, ipi_spec_dst), sizeof(in_addr));
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      std::memcpy(batch.local_address.data(), CMSG_DATA(control) + offsetof(in6_pktinfo, ipi6_addr), sizeof(in6_addr));
    }
  }
}

/// header.msg_control must have room, and be zeroed, after its header.msg_controllen bytes.
template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  control->cmsg_level = level;
  control->cmsg_type = type;
  control->cmsg_len = CMSG_LEN(sizeof(value));
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

/// An IPv6 socket also takes a mapped IPv4 address in this way.
void set_source_address(msghdr& header, int family, const LocalAddress& source) {
  if (family == AF_INET) {
    in_pktinfo information{};
    std::memcpy(&information.ipi_spec_dst, source.data(), sizeof(in_addr));
    append_control_message(header, IPPROTO_IP, IP_PKTINFO, information);
  } else {
    in6_pktinfo information{};
    std::memcpy(&information.ipi6_addr, source.data(), sizeof(in6_addr));
    append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO, information);
  }
}

void request_local_addresses_if_wildcard(int descriptor, const SocketAddress& address) {
  sockaddr_in ipv4{};
  std::memcpy(&ipv4, &address.storage, sizeof(ipv4));
  if (address.get_family() == AF_INET && ipv4.sin_addr.s_addr == INADDR_ANY)
    set_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1);
  if (address.get_family() == AF_INET6 && IN6_IS_ADDR_UNSPECIFIED(&address.storage.sin6_addr))
    set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

/// Returns another socket with the address of `listener`, to which the kernel delivers no datagram. The listener was
/// bound without SO_REUSEPORT, so a second node with its address still fails to start.
FileDescriptor open_staging_socket(int listener) {
  SocketAddress address;
  socklen_t length = sizeof(address.storage);
  if (getsockname(listener, reinterpret_cast<sockaddr*>(&address.storage), &length) != 0) return {};
  FileDescriptor descriptor = create_socket(address.get_family());
  sock_filter select_first_socket = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &select_first_socket};
  const bool is_open = descriptor && set_option(listener, SOL_SOCKET, SO_REUSEPORT, 1) &&
                       set_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, 1) &&
                       bind(descriptor.get(), address.data(), address.size()) == 0 &&
                       setsockopt(listener, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) == 0;
  return is_open ? std::move(descriptor) : FileDescriptor();
}

}  // namespace

Result<UdpSocket> UdpSocket::open(const SocketAddress& address, const UdpSettings& settings,
                                  NetworkCounters& counters) {
  FileDescriptor descriptor = create_socket(address.get_family());
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot create a UDP socket for {}", to_string(address));
  if (bind(descriptor.get(), address.data(), address.size()) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot listen on UDP address {}", to_string(address));
  }
  request_local_addresses_if_wildcard(descriptor.get(), address);
  set_buffer_sizes(descriptor.get(), settings.buffer_bytes);
  if (settings.use_offload) set_option(descriptor.get(), SOL_UDP, UDP_GRO, 1);
  const bool has_segmentation = settings.use_offload && set_option(descriptor.get(), SOL_UDP, UDP_SEGMENT, 0);
  return UdpSocket(std::move(descriptor), has_segmentation, settings.buffer_bytes, counters);
}

UdpSocket::UdpSocket(FileDescriptor descriptor, bool supports_segmentation, int buffer_bytes, NetworkCounters& counters)
    : descriptor_(std::move(descriptor)),
      shared_(new SharedState{supports_segmentation}),
      buffer_bytes_(buffer_bytes),
      counters_(&counters) {}

void UdpSocket::enable_timestamps() { set_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1); }

bool SendBuffer::can_extend_batch(const SocketAddress& destination, std::size_t size,
                                  const LocalAddress& source) const {
  if (batches_.empty()) return false;
  const Batch& batch = batches_.back();
  const bool ends_with_short_datagram = batch.total_bytes != batch.datagram_count * batch.datagram_bytes;
  return !ends_with_short_datagram && size <= batch.datagram_bytes && batch.datagram_count < kMaxBatchDatagrams &&
         batch.total_bytes + size <= kMaxBatchBytes && batch.destination == destination && batch.source == source;
}

MutableByteView SendBuffer::append_datagram(const SocketAddress& destination, std::size_t size,
                                            const LocalAddress& source, bool may_segment) {
  CROSSFLOW_CHECK(used_bytes_ + size <= kCapacityBytes);
  const MutableByteView datagram(bytes_.get() + used_bytes_, size);
  used_bytes_ += size;
  append_view(destination, datagram, source, may_segment);
  return datagram;
}

void SendBuffer::append_view(const SocketAddress& destination, ByteView datagram, const LocalAddress& source,
                             bool may_segment) {
  const std::size_t size = datagram.size();
  CROSSFLOW_CHECK(size > 0 && size <= kMaxBatchBytes);
  if (!may_segment || !can_extend_batch(destination, size, source))
    batches_.push_back({destination, source, pieces_.size(), 0, 0, size, 0});
  Batch& batch = batches_.back();
  append_piece(pieces_, batch.first_piece_index, datagram);
  batch.piece_count = pieces_.size() - batch.first_piece_index;
  batch.total_bytes += size;
  ++batch.datagram_count;
}

bool SendBuffer::can_start_batch() const {
  return batches_.size() < kMaxPendingBatches && used_bytes_ + kMaxBatchBytes <= kCapacityBytes;
}

MutableByteView UdpSocket::append_datagram(const SocketAddress& destination, std::size_t size,
                                           const LocalAddress& source) {
  const bool may_segment = has_segmentation();
  if (!send_buffer_.can_start_batch() && !(may_segment && send_buffer_.can_extend_batch(destination, size, source)))
    flush_datagrams();
  return send_buffer_.append_datagram(destination, size, source, may_segment);
}

MutableByteView UdpSocket::append_packed_bytes(const SocketAddress& destination, std::size_t size,
                                               std::size_t max_bytes) {
  CROSSFLOW_CHECK(max_bytes <= kMaxBatchBytes);
  if (!send_buffer_.batches_.empty()) {
    SendBuffer::Batch& batch = send_buffer_.batches_.back();
    if (batch.datagram_count == 1 && batch.total_bytes + size <= max_bytes && batch.destination == destination) {
      batch.datagram_bytes = batch.total_bytes += size;
      send_buffer_.used_bytes_ += size;
      send_buffer_.pieces_.back().iov_len += size;
      return {send_buffer_.bytes_.get() + send_buffer_.used_bytes_ - size, size};
    }
  }
  if (!send_buffer_.can_start_batch()) flush_datagrams();
  return send_buffer_.append_datagram(destination, size, {}, /*may_segment=*/false);
}

msghdr SendBuffer::make_message(Batch& batch, iovec* pieces, ControlMessages& control) {
  control = {};
  msghdr header{.msg_name = &batch.destination.storage,
                .msg_namelen = batch.destination.size(),
                .msg_iov = pieces + batch.first_piece_index,
                .msg_iovlen = batch.piece_count,
                .msg_control = &control};
  if (batch.datagram_count > 1)
    append_control_message(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(batch.datagram_bytes));
  if (batch.source != LocalAddress{}) set_source_address(header, batch.destination.get_family(), batch.source);
  return header;
}

// With MSG_MORE, a socket holds one batch until its next send call.
void UdpSocket::stage_datagrams(SendBuffer& buffer) {
  for (SendBuffer::Batch& batch : buffer.batches_) {
    if (batch.total_bytes < kMinStagedBytes) continue;
    FileDescriptor descriptor = take_staging_socket();
    if (!descriptor) return;
    SendBuffer::ControlMessages control;
    const msghdr header = SendBuffer::make_message(batch, buffer.pieces_.data(), control);
    if (sendmsg(descriptor.get(), &header, MSG_MORE) > 0) {
      batch.staging_socket = std::move(descriptor);
    } else {
      return_staging_socket(std::move(descriptor));
    }
  }
}

FileDescriptor UdpSocket::take_staging_socket() {
  const std::scoped_lock lock(shared_->mutex);
  FileDescriptor descriptor;
  if (!shared_->free_staging_sockets.empty()) {
    descriptor = std::move(shared_->free_staging_sockets.back());
    shared_->free_staging_sockets.pop_back();
  } else if (shared_->can_open_staging_socket) {
    descriptor = open_staging_socket(descriptor_.get());
    shared_->can_open_staging_socket = static_cast<bool>(descriptor);
    if (descriptor) set_buffer_size(descriptor.get(), SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes_);
  }
  return descriptor;
}

void UdpSocket::return_staging_socket(FileDescriptor descriptor) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->free_staging_sockets.push_back(std::move(descriptor));
}

/// Returns false if the kernel has discarded the batch.
bool UdpSocket::send_staged_batch(SendBuffer::Batch& batch) {
  const bool is_sent = send(batch.staging_socket.get(), nullptr, 0, 0) == 0;
  return_staging_socket(std::move(batch.staging_socket));
  return is_sent;
}

SendResult UdpSocket::send_datagrams(SendBuffer& buffer) {
  SendResult result{.batch_count = buffer.batches_.size()};
  for (std::span<SendBuffer::Batch> batches = buffer.batches_; !batches.empty();) {
    std::size_t count = 1;
    if (!batches.front().staging_socket || !send_staged_batch(batches.front())) {
      while (count < std::min(kMaxPendingBatches, batches.size()) && !batches[count].staging_socket) ++count;
      result.failed_datagram_count += send_batches(batches.first(count), buffer.pieces_.data());
    }
    batches = batches.subspan(count);
  }
  buffer.batches_.clear();
  buffer.pieces_.clear();
  buffer.used_bytes_ = 0;
  return result;
}

std::size_t UdpSocket::send_batches(std::span<SendBuffer::Batch> batches, iovec* pieces) {
  std::array<mmsghdr, kMaxPendingBatches> messages;
  std::array<SendBuffer::ControlMessages, kMaxPendingBatches> controls;
  const std::size_t count = batches.size();
  for (std::size_t index = 0; index < count; ++index)
    messages[index].msg_hdr = SendBuffer::make_message(batches[index], pieces, controls[index]);
  std::size_t failed_count = 0;
  for (std::size_t index = 0; index < count;) {
    const int sent_count = sendmmsg(descriptor_.get(), &messages[index], static_cast<unsigned>(count - index), 0);
    if (sent_count > 0) {
      index += static_cast<std::size_t>(sent_count);
    } else {
      failed_count += handle_send_error(batches[index++], pieces, errno);
    }
  }
  return failed_count;
}

std::size_t UdpSocket::handle_send_error(SendBuffer::Batch& batch, iovec* pieces, int error_number) {
  // The host may have lost the source address. The peer's reply then sets the route's source to the kernel's choice.
  if (batch.source != LocalAddress{} && (error_number == ENETUNREACH || error_number == EINVAL)) {
    const LocalAddress source = std::exchange(batch.source, {});
    SendBuffer::ControlMessages control;
    const msghdr message = SendBuffer::make_message(batch, pieces, control);
    batch.source = source;
    if (sendmsg(descriptor_.get(), &message, 0) >= 0) return 0;
  }
  std::size_t failed_count = batch.datagram_count;
  // Segmentation fails on a device without checksum offload (EIO), and if a datagram exceeds the path MTU.
  if (batch.datagram_count > 1 && (error_number == EIO || error_number == EINVAL || error_number == EMSGSIZE)) {
    for (const iovec& piece : std::span(pieces + batch.first_piece_index, batch.piece_count)) {
      for (std::size_t offset = 0; offset < piece.iov_len; offset += batch.datagram_bytes) {
        const std::size_t size = std::min(batch.datagram_bytes, piece.iov_len - offset);
        iovec bytes{static_cast<std::uint8_t*>(piece.iov_base) + offset, size};
        SendBuffer::Batch datagram{batch.destination, batch.source, 0, 1, size, size, 1};
        failed_count -= 1 - send_batches({&datagram, 1}, &bytes);
      }
    }
    if (failed_count == 0) shared_->has_segmentation = false;
  }
  log_event(LogLevel::Warning, failed_count == 0 ? "udp_segmentation_disabled" : "udp_send_failed",
            {{"peer", to_string(batch.destination)}, {"error", std::generic_category().message(error_number)}});
  return failed_count;
}

std::span<ReceivedBatch> UdpSocket::receive_batches(std::span<ReceivedBatch> slots) {
  constexpr std::size_t kSlotCount = std::tuple_size_v<ReceiveSlots>;
  CROSSFLOW_CHECK(slots.size() <= kSlotCount);
  std::array<mmsghdr, kSlotCount> messages;
  std::array<iovec, kSlotCount> vectors;
  std::array<ControlBuffer<CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo))>,
             kSlotCount>
      controls;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    ReceivedBatch& slot = slots[index];
    if (!slot.buffer) slot.buffer = std::make_unique_for_overwrite<std::uint8_t[]>(ReceivedBatch::kBufferBytes);
    vectors[index] = {slot.buffer.get(), ReceivedBatch::kBufferBytes};
    messages[index].msg_hdr = {.msg_name = &slot.sender.storage,
                               .msg_namelen = sizeof(slot.sender.storage),
                               .msg_iov = slot.pieces.empty() ? &vectors[index] : slot.pieces.data(),
                               .msg_iovlen = std::max<std::size_t>(slot.pieces.size(), 1),
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(controls[index])};
  }
  const int result = recvmmsg(descriptor_.get(), messages.data(), static_cast<unsigned>(slots.size()), 0, nullptr);
  const auto count = static_cast<std::size_t>(std::max(result, 0));
  for (std::size_t index = 0; index < count; ++index) {
    slots[index].total_bytes = slots[index].datagram_bytes = messages[index].msg_len;
    slots[index].timestamp.reset();
    slots[index].local_address = {};
    read_control_messages(messages[index].msg_hdr, slots[index]);
  }
  return slots.first(count);
}

}  // namespace crossflow
