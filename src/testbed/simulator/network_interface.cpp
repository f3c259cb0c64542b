#include "testbed/simulator/network_interface.hpp"

#include <algorithm>

#include "base/core/prefetch.hpp"
#include "base/wire/packet.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPooledBursts = 4096;

[[gnu::always_inline]] inline void prefetch_burst(const PacketBurst& burst) {
  constexpr std::size_t kMaxPrefetchBytes = 512;
  __builtin_prefetch(burst.packets.data());
  prefetch_bytes(burst.buffer.data(), std::min(burst.used_bytes, kMaxPrefetchBytes));
}

std::unique_ptr<PacketBurst> allocate_burst(BurstPool& pool) {
  if (pool.empty()) return std::make_unique<PacketBurst>();
  std::unique_ptr<PacketBurst> burst = std::move(pool.back());
  pool.pop_back();
  burst->packets.clear();
  burst->delivered_count = burst->used_bytes = 0;
  return burst;
}

}  // namespace

NetworkInterface::NetworkInterface(std::vector<SimulatedPort> ports, std::uint64_t seed, bool has_payload)
    : has_payload_(has_payload), last_received_(ports.size(), TimePoint::min()) {
  ports_.reserve(ports.size());
  for (PortIndex index = 0; index < ports.size(); ++index) {
    SimulatedPort& port = ports[index];
    const auto destination = port.shared_port ? std::optional(port.intervals.at(0).destination) : std::nullopt;
    ports_.push_back({LinkModel(std::move(port.intervals), derive_seed(seed, index)), port.shared_port.value_or(index),
                      destination});
    if (!port.path_intervals.empty())
      ports_.back().path_model = std::make_unique<LinkModel>(std::move(port.path_intervals), derive_seed(~seed, index));
  }
}

std::span<const NetworkInterface::ReceivedDatagram> NetworkInterface::receive_datagrams(TimePoint now,
                                                                                        BurstPool& pool) {
  if (next_arrival_ > now) return {};
  received_.clear();
  next_arrival_ = TimePoint::max();
  // Another thread wrote these bursts, so their cache misses are made to overlap.
  for (const auto& [burst, next_arrival] : incoming_) {
    if (next_arrival <= now) prefetch_burst(*burst);
  }
  bool is_reordered = false;
  for (auto& [burst, next_arrival] : incoming_) {
    while (next_arrival <= now) {
      const PortIndex port = burst->destination.port;
      const PacketBurst::Packet& packet = burst->packets[burst->delivered_count++];
      is_reordered |= std::exchange(last_received_[port], packet.arrival) > packet.arrival;
      received_.push_back(
          {port, packet.arrival, {burst->buffer.data() + packet.offset, packet.size}, packet.wire_bytes});
      const bool is_finished = burst->delivered_count == burst->packets.size();
      next_arrival = is_finished ? TimePoint::max() : burst->packets[burst->delivered_count].arrival;
    }
    if (burst->delivered_count == burst->packets.size()) pool.push_back(std::move(burst));
    next_arrival_ = std::min(next_arrival_, next_arrival);
  }
  std::erase_if(incoming_, [](const IncomingBurst& entry) { return !entry.burst; });
  if (is_isolated_) received_.clear();
  if (is_reordered) std::ranges::stable_sort(received_, {}, &ReceivedDatagram::arrival);
  receive_buffer_.pass_datagrams(received_, now);
  next_arrival_ = std::min(next_arrival_, receive_buffer_.get_next_read_time());
  return received_;
}

void NetworkInterface::add_incoming_burst(std::unique_ptr<PacketBurst> burst, TimePoint first_arrival) {
  incoming_.push_back({std::move(burst), first_arrival});
  next_arrival_ = std::min(next_arrival_, first_arrival);
}

DatagramSink& NetworkInterface::start_sending(TimePoint now, BurstPool& pool) {
  if (pool.size() > kMaxPooledBursts) pool.erase(pool.begin(), pool.end() - kMaxPooledBursts / 2);
  send_time_ = now;
  pool_ = &pool;
  return *this;
}

ByteCount NetworkInterface::finish_sending() {
  send_pending_datagram();
  for (const PortIndex index : sending_ports_) {
    std::unique_ptr<PacketBurst> burst = std::move(ports_[index].open_burst);
    for (const PacketBurst::Packet& packet : burst->packets) {
      if (packet.is_corrupt) ports_[index].model.corrupt_packet({burst->buffer.data() + packet.offset, packet.size});
    }
    if (!std::ranges::is_sorted(burst->packets, {}, &PacketBurst::Packet::arrival)) {
      std::ranges::stable_sort(burst->packets, {}, &PacketBurst::Packet::arrival);
    }
    const PacketBurst& sent = *burst;
    outgoing_.push_back({std::move(burst), sent.destination.node_index, sent.packets.front().arrival});
  }
  sending_ports_.clear();
  return std::exchange(sent_data_bytes_, 0);
}

MutableByteView NetworkInterface::append_datagram(PortIndex port, std::size_t size) {
  send_pending_datagram();
  pending_datagram_ = {port, size};
  if (send_buffer_.size() < size) send_buffer_.resize(size);
  return {send_buffer_.data(), size};
}

void NetworkInterface::send_pending_datagram() {
  if (!pending_datagram_) return;
  const PortIndex port_index = pending_datagram_->first;
  const std::size_t wire_bytes = std::exchange(pending_datagram_, std::nullopt)->second;
  Port& port = ports_[port_index];
  ++counters_.sent_datagrams;
  counters_.sent_bytes += wire_bytes;
  if (is_data_packet(send_buffer_)) sent_data_bytes_ += wire_bytes;
  PacketTransit delivery = is_isolated_ ? PacketTransit{.outcome = PacketOutcome::Lost}
                                        : ports_[port.model_port].model.send_packet(wire_bytes, send_time_);
  if (port.path_model) delivery = port.path_model->forward_packet(wire_bytes, delivery);
  if (delivery.outcome == PacketOutcome::LinkDown) link_down_bytes_ += wire_bytes;
  impairments_.lost_packets += delivery.outcome == PacketOutcome::Lost;
  if (delivery.outcome != PacketOutcome::Delivered) return;

  const bool is_truncated = !has_payload_ && parse_packet_type(send_buffer_) == PacketType::Data;
  const std::size_t size = is_truncated ? std::min(wire_bytes, kFramingBytes) : wire_bytes;
  if (!port.open_burst) {
    port.open_burst = allocate_burst(*pool_);
    port.open_burst->destination =
        SimulatedAddress::from_destination(port.fixed_destination.value_or(delivery.destination));
    sending_ports_.push_back(port_index);
  }
  PacketBurst& burst = *port.open_burst;
  const auto offset = static_cast<std::uint32_t>(burst.used_bytes);
  burst.used_bytes += size;
  if (burst.used_bytes > burst.buffer.size()) burst.buffer.resize(burst.used_bytes * 3 / 2);
  const auto add_packet = [&](TimePoint arrival, bool is_corrupt) {
    burst.packets.push_back(
        {arrival, offset, static_cast<std::uint16_t>(size), static_cast<std::uint16_t>(wire_bytes), is_corrupt});
  };
  add_packet(delivery.arrival, delivery.is_corrupt);
  if (delivery.duplicate_arrival) {
    add_packet(*delivery.duplicate_arrival, false);
    ++impairments_.duplicated_packets;
  }
  impairments_.corrupted_packets += delivery.is_corrupt;
  impairments_.reordered_packets += std::exchange(port.last_arrival, delivery.arrival) > delivery.arrival;
  std::copy_n(send_buffer_.begin(), size, burst.buffer.begin() + offset);
}

}  // namespace crossflow
