#include "daemon/udp/udp_network.hpp"

#include <map>

#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

/// Small enough that the datagrams of one call are still in the cache when they are decrypted (journal/node-speed.md).
constexpr std::size_t kReceiveCallBytes = 2 * ReceivedBatch::kBufferBytes;

/// Returns how many batches of the largest size in `batches` fit in kReceiveCallBytes and in a ReceiveSlots.
std::size_t choose_slot_count(std::span<const ReceivedBatch> batches) {
  std::size_t batch_bytes = kReceiveCallBytes / std::tuple_size_v<ReceiveSlots>;
  for (const ReceivedBatch& batch : batches) batch_bytes = std::max(batch_bytes, batch.total_bytes);
  return kReceiveCallBytes / batch_bytes;
}

class UdpNetwork final : public Network, private DatagramSink {
 public:
  Result<> add_port(const PortAddresses& addresses, const UdpSettings& settings) {
    auto entry = listeners_.find(addresses.listen);
    if (entry == listeners_.end()) {
      ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(addresses.listen, settings, counters_));
      socket.enable_timestamps();
      entry = listeners_.emplace(addresses.listen, Listener{std::move(socket)}).first;
    }
    entry->second.ports.emplace(addresses.peer, static_cast<PortIndex>(ports_.size()));
    ports_.push_back({&entry->second.socket, addresses.peer});
    return {};
  }

  std::vector<int> get_descriptors() const override {
    std::vector<int> descriptors;
    for (const auto& [address, listener] : listeners_) descriptors.push_back(listener.socket.get_descriptor());
    return descriptors;
  }

  OptionalTime get_wake_time() const override { return std::nullopt; }

  void receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) override {
    for (auto& [address, listener] : listeners_) {
      for (std::size_t batch_count = 0; batch_count < kMaxReceiveCalls * slots_.size();) {
        const std::span<ReceivedBatch> slots = std::span(slots_).first(listener.slot_count);
        const std::span<ReceivedBatch> batches = listener.socket.receive_batches(slots);
        for (const ReceivedBatch& batch : batches) deliver_batch(listener, batch, wall_clock, handler);
        if (!batches.empty()) listener.slot_count = choose_slot_count(batches);
        if (batches.size() < slots.size()) break;
        batch_count += batches.size();
      }
    }
  }

  DatagramSink& get_sink(WallTime /*now*/) override { return *this; }

  void flush_datagrams() override {
    for (auto& [address, listener] : listeners_) listener.socket.flush_datagrams();
  }

  const NetworkCounters& get_counters() const override { return counters_; }

 private:
  struct Listener {
    UdpSocket socket;
    std::map<SocketAddress, PortIndex> ports;
    std::size_t slot_count = std::tuple_size_v<ReceiveSlots>;  ///< For the next receive call.
  };
  struct Port {
    UdpSocket* socket;
    SocketAddress peer;
  };

  MutableByteView append_datagram(PortIndex port, std::size_t size, std::size_t /*omitted_bytes*/) override {
    ++counters_.sent_datagrams;
    counters_.sent_bytes += size;
    return ports_[port].socket->append_datagram(ports_[port].peer, size);
  }

  void deliver_batch(const Listener& listener, const ReceivedBatch& batch, const WallClock& wall_clock,
                     const DatagramHandler& handler) {
    if (batch.total_bytes == 0) return;
    const std::size_t datagram_count = (batch.total_bytes + batch.datagram_bytes - 1) / batch.datagram_bytes;
    const auto port = listener.ports.size() == 1 ? listener.ports.begin() : listener.ports.find(batch.sender);
    if (port == listener.ports.end()) {
      counters_.ignored_datagrams += datagram_count;
      log_event(LogLevel::Warning, "unknown_sender", {{"address", to_string(batch.sender)}});
      return;
    }
    counters_.received_datagrams += datagram_count;
    counters_.received_bytes += batch.total_bytes;
    const TimePoint now = TimePoint::clock::now();
    const TimePoint arrival = batch.timestamp ? std::min(now, wall_clock.to_time_point(*batch.timestamp)) : now;
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      handler(port->second, batch.get_datagram(offset), arrival, now);
    }
  }

  NetworkCounters counters_;
  std::map<SocketAddress, Listener> listeners_;
  std::vector<Port> ports_;
  ReceiveSlots slots_;
};

}  // namespace

Result<std::unique_ptr<Network>> open_udp_network(std::span<const PortAddresses> ports, const UdpSettings& settings) {
  auto network = std::make_unique<UdpNetwork>();
  for (const PortAddresses& addresses : ports) RETURN_IF_ERROR(network->add_port(addresses, settings));
  return network;
}

}  // namespace crossflow
