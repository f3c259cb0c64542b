#include "testbed/emulated_network/emulated_network.hpp"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <boost/endian/arithmetic.hpp>

#include "base/core/prefetch.hpp"
#include "base/crypto/secure_random.hpp"

namespace crossflow {
namespace {

/// Precedes each packet. A real datagram holds one or more packets.
struct Prefix {
  boost::endian::little_int64_t arrival_nanoseconds;
  boost::endian::little_int64_t send_nanoseconds;
  boost::endian::little_uint32_t sender_id;
  boost::endian::little_uint32_t sequence_number;  ///< Counts the sender's packets to one address.
  boost::endian::little_uint32_t port;
  boost::endian::little_uint16_t packet_bytes;
  boost::endian::little_uint16_t magic;

  [[nodiscard]] std::size_t get_total_bytes() const { return sizeof(Prefix) + packet_bytes; }
};
static_assert(sizeof(Prefix) == 32);

constexpr std::uint16_t kPrefixMagic = 0xcfe2;
constexpr std::size_t kMaxSenderCount = 100'000;
/// A batch up to this size is copied, so that it does not occupy a whole receive buffer.
constexpr std::size_t kMaxCopiedBytes = 2048;
constexpr std::size_t kMaxHeldBytes = std::size_t{1} << 30;

std::optional<Prefix> read_prefix(const ReceivedBatch& batch, std::size_t offset) {
  if (offset + sizeof(Prefix) > batch.total_bytes) return std::nullopt;
  Prefix prefix;
  std::memcpy(&prefix, batch.buffer.get() + offset, sizeof(prefix));
  const bool is_valid = prefix.magic == kPrefixMagic && prefix.arrival_nanoseconds > 0 && prefix.send_nanoseconds > 0 &&
                        offset + prefix.get_total_bytes() <= batch.total_bytes;
  return is_valid ? std::optional(prefix) : std::nullopt;
}

TimePoint get_arrival(const Prefix& prefix) { return TimePoint(Duration(prefix.arrival_nanoseconds.value())); }

}  // namespace

Result<std::unique_ptr<EmulatedNetwork>> EmulatedNetwork::open(const SocketAddress& address,
                                                               const UdpSettings& settings, EmulatedLinks links) {
  std::unique_ptr<EmulatedNetwork> network(new EmulatedNetwork);
  ASSIGN_OR_RETURN(network->socket_, UdpSocket::open(address, settings, network->counters_));
  network->socket_->enable_timestamps();
  network->sender_id_ = static_cast<std::uint32_t>(draw_secure_seed());
  network->set_links(std::move(links));
  return network;
}

void EmulatedNetwork::set_links(EmulatedLinks links) {
  links_ = std::move(links);
  destination_counts_.clear();
  for (const EmulatedDestination& destination : links_.destinations)
    destination_counts_.push_back(&sent_counts_[destination.address]);
  models_.clear();
  path_models_.clear();
  for (EmulatedPort& port : links_.ports) {
    const std::uint64_t seed = derive_seed(links_.seed, models_.size());
    models_.emplace_back(std::move(port.intervals), seed);
    path_models_.push_back(
        port.path_intervals.empty() ? nullptr : std::make_unique<LinkModel>(std::move(port.path_intervals), ~seed));
  }
}

DatagramSink& EmulatedNetwork::get_sink(WallTime now) {
  send_time_ = std::max(send_time_, to_model_time(now));
  return *this;
}

DriverCounters EmulatedNetwork::get_driver_counters() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> socket_memory{};
  socklen_t size = sizeof(socket_memory);
  getsockopt(socket_->get_descriptor(), SOL_SOCKET, SO_MEMINFO, socket_memory.data(), &size);
  return {{"socket_dropped_datagrams", socket_memory[SK_MEMINFO_DROPS]},
          {"link_down_bytes", counters_.link_down_bytes},
          {"queue_full_bytes", counters_.queue_full_bytes},
          {"lost_bytes", counters_.lost_bytes},
          {"real_expected_packets", counters_.real_expected_packets},
          {"real_received_packets", counters_.real_received_packets},
          {"real_late_packets", counters_.real_late_packets},
          {"real_delay_us", counters_.real_delay / 1us}};
}

MutableByteView EmulatedNetwork::append_datagram(PortIndex port, std::size_t size) {
  corrupt_previous_datagram();
  ++counters_.sent_datagrams;
  counters_.sent_bytes += size;
  if (is_isolated(send_time_)) return drop_datagram(PacketOutcome::Lost, size);
  const EmulatedPort& settings = links_.ports[port];
  PacketTransit delivery = models_[settings.shared_port.value_or(port)].send_packet(size, send_time_);
  if (path_models_[port]) delivery = path_models_[port]->forward_packet(size, delivery);
  if (delivery.outcome != PacketOutcome::Delivered) return drop_datagram(delivery.outcome, size);

  const std::uint64_t destination_index = settings.shared_port ? settings.shared_destination : delivery.destination;
  const EmulatedDestination& destination = links_.destinations[destination_index];
  const Prefix prefix{.arrival_nanoseconds = delivery.arrival.time_since_epoch().count(),
                      .send_nanoseconds = send_time_.time_since_epoch().count(),
                      .sender_id = sender_id_,
                      .sequence_number = ++*destination_counts_[destination_index],
                      .port = destination.port,
                      .packet_bytes = static_cast<std::uint16_t>(size),
                      .magic = kPrefixMagic};
  const MutableByteView datagram =
      destination.pack_bytes == 0
          ? socket_->append_datagram(destination.address, prefix.get_total_bytes())
          : socket_->append_packed_bytes(destination.address, prefix.get_total_bytes(), destination.pack_bytes);
  std::memcpy(datagram.data(), &prefix, sizeof(prefix));
  if (delivery.is_corrupt) datagram_to_corrupt_ = datagram.subspan(sizeof(prefix));
  return datagram.subspan(sizeof(prefix));
}

MutableByteView EmulatedNetwork::drop_datagram(PacketOutcome outcome, std::size_t size) {
  if (outcome == PacketOutcome::LinkDown) counters_.link_down_bytes += size;
  if (outcome == PacketOutcome::QueueFull) counters_.queue_full_bytes += size;
  if (outcome == PacketOutcome::Lost) counters_.lost_bytes += size;
  if (dropped_datagram_.size() < size) dropped_datagram_.resize(size);
  return {dropped_datagram_.data(), size};
}

void EmulatedNetwork::corrupt_previous_datagram() {
  if (!datagram_to_corrupt_.empty()) models_.front().corrupt_packet(std::exchange(datagram_to_corrupt_, {}));
}

void EmulatedNetwork::flush_datagrams() {
  corrupt_previous_datagram();
  socket_->flush_datagrams();
}

void EmulatedNetwork::receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) {
  for (int call = 0; call < kMaxReceiveCalls; ++call) {
    const std::span<ReceivedBatch> batches = socket_->receive_batches(slots_);
    for (ReceivedBatch& batch : batches) hold_batch(batch);
    if (batches.size() < slots_.size()) break;
  }
  deliver_due_datagrams(wall_clock, TimePoint::clock::now(), handler);
  wake_time_.reset();
  if (!held_batches_.empty()) wake_time_ = held_batches_.begin()->first - wall_clock.offset;
}

/// All packets of a batch have one sender. Its packets before the first one that arrives are not expected, because this
/// process may not have been running.
void EmulatedNetwork::measure_real_network(const ReceivedBatch& batch) {
  std::optional<Prefix> prefix = read_prefix(batch, 0);
  if (!prefix || !batch.timestamp) return;
  if (highest_sequence_numbers_.size() == kMaxSenderCount) highest_sequence_numbers_.clear();
  std::uint32_t& highest_number =
      highest_sequence_numbers_.try_emplace(prefix->sender_id, prefix->sequence_number - 1).first->second;
  const TimePoint real_arrival = to_model_time(*batch.timestamp);
  for (std::size_t offset = 0; prefix; prefix = read_prefix(batch, offset += prefix->get_total_bytes())) {
    if (const auto distance = static_cast<std::int32_t>(prefix->sequence_number - highest_number); distance > 0) {
      counters_.real_expected_packets += distance;
      highest_number = prefix->sequence_number;
    }
    ++counters_.real_received_packets;
    if (real_arrival > get_arrival(*prefix)) ++counters_.real_late_packets;
    counters_.real_delay +=
        std::clamp<Duration>(real_arrival - TimePoint(Duration(prefix->send_nanoseconds.value())), 0s, 1min);
  }
}

void EmulatedNetwork::hold_batch(ReceivedBatch& slot) {
  measure_real_network(slot);
  const std::optional<Prefix> prefix = read_prefix(slot, 0);
  if (!prefix || held_bytes_ >= kMaxHeldBytes) {
    ++counters_.ignored_datagrams;
    return;
  }
  HeldBatch held{{.total_bytes = slot.total_bytes, .datagram_bytes = slot.datagram_bytes}, ReceivedBatch::kBufferBytes};
  if (slot.total_bytes <= kMaxCopiedBytes) {
    held.buffer_bytes = slot.total_bytes;
    held.batch.buffer = std::make_unique_for_overwrite<std::uint8_t[]>(slot.total_bytes);
    std::memcpy(held.batch.buffer.get(), slot.buffer.get(), slot.total_bytes);
  } else {
    held.batch.buffer = std::move(slot.buffer);
    if (!free_buffers_.empty()) {
      slot.buffer = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
  }
  held_bytes_ += held.buffer_bytes;
  held_batches_.emplace(get_arrival(*prefix), std::move(held));
}

void EmulatedNetwork::deliver_due_datagrams(const WallClock& wall_clock, TimePoint now,
                                            const DatagramHandler& handler) {
  const TimePoint model_time = to_model_time(wall_clock.to_wall_time(now));
  while (!held_batches_.empty() && held_batches_.begin()->first <= model_time) {
    auto entry = held_batches_.extract(held_batches_.begin());
    HeldBatch& held = entry.mapped();
    std::optional<Prefix> prefix;
    for (; (prefix = read_prefix(held.batch, held.offset)) && get_arrival(*prefix) <= model_time;
         held.offset += prefix->get_total_bytes()) {
      // The buffer has left the cache during the link's delay, unlike one that a real link has just filled.
      if (const std::size_t next_offset = held.offset + kPrefetchDistance * prefix->get_total_bytes();
          next_offset < held.batch.total_bytes) {
        prefetch_bytes(&held.batch.buffer[next_offset],
                       std::min(prefix->get_total_bytes(), held.batch.total_bytes - next_offset));
      }
      if (prefix->port >= links_.ports.size() || is_isolated(get_arrival(*prefix))) continue;
      const ByteView payload(held.batch.buffer.get() + held.offset + sizeof(Prefix), prefix->packet_bytes.value());
      ++counters_.received_datagrams;
      counters_.received_bytes += payload.size();
      handler(prefix->port, payload, get_arrival(*prefix) - wall_clock.offset, now);
    }
    if (prefix) {
      entry.key() = get_arrival(*prefix);
      held_batches_.insert(std::move(entry));
      continue;
    }
    held_bytes_ -= held.buffer_bytes;
    if (held.buffer_bytes == ReceivedBatch::kBufferBytes) {
      free_buffers_.push_back(std::move(held.batch.buffer));
    }
  }
}

bool EmulatedNetwork::is_isolated(TimePoint time) const {
  return std::ranges::any_of(links_.isolations,
                             [time](const auto& interval) { return interval.first <= time && time < interval.second; });
}

}  // namespace crossflow
