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

class SocketNetwork final : public UdpNetwork, private DatagramSink {
 public:
  SocketNetwork(std::span<const PortEndpoints> ports, const UdpSettings& settings) : settings_(settings) {
    std::map<std::string, std::size_t> port_counts;
    for (const PortEndpoints& port : ports) ++port_counts[port.listen];
    for (const PortEndpoints& port : ports) ports_.push_back({.shares_socket = port_counts[port.listen] > 1});
  }

  Result<> connect_port(PortIndex port, const PortAddresses& addresses) override {
    auto entry = listeners_.find(addresses.listen);
    if (entry == listeners_.end()) {
      ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(addresses.listen, settings_, counters_));
      socket.enable_timestamps();
      entry = listeners_.emplace(addresses.listen, Listener{std::move(socket)}).first;
    }
    Listener& listener = entry->second;
    if (const auto [other, is_new] = listener.ports.emplace(addresses.peer, port); !is_new) {
      return make_error(ErrorCode::Conflict, "port {} has the same listen address and the same peer {}", other->second,
                        to_string(addresses.peer));
    }
    listener.accepts_any_sender = listener.ports.size() == 1 && !ports_[port].shares_socket;
    ports_[port].socket = &listener.socket;
    ports_[port].peer = addresses.peer;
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
    bool accepts_any_sender = false;
  };
  struct Port {
    UdpSocket* socket = nullptr;  ///< Null until the port is connected.
    SocketAddress peer;
    LocalAddress source{};  ///< The address by which the peer knows this node, once it has sent to it.
    bool shares_socket = false;
  };

  MutableByteView append_datagram(PortIndex port, std::size_t size, std::size_t /*omitted_bytes*/) override {
    ++counters_.sent_datagrams;
    counters_.sent_bytes += size;
    if (ports_[port].socket == nullptr) {
      ++counters_.failed_datagrams;
      discarded_datagram_.resize(size);
      return discarded_datagram_;
    }
    return ports_[port].socket->append_datagram(ports_[port].peer, size, ports_[port].source);
  }

  void deliver_batch(const Listener& listener, const ReceivedBatch& batch, const WallClock& wall_clock,
                     const DatagramHandler& handler) {
    if (batch.total_bytes == 0) return;
    const std::size_t datagram_count = (batch.total_bytes + batch.datagram_bytes - 1) / batch.datagram_bytes;
    const auto port = listener.accepts_any_sender ? listener.ports.begin() : listener.ports.find(batch.sender);
    if (port == listener.ports.end()) {
      counters_.ignored_datagrams += datagram_count;
      log_event(LogLevel::Warning, "unknown_sender", {{"address", to_string(batch.sender)}});
      return;
    }
    Port& state = ports_[port->second];
    if (batch.sender == state.peer || state.source == LocalAddress{}) state.source = batch.local_address;
    counters_.received_datagrams += datagram_count;
    counters_.received_bytes += batch.total_bytes;
    const TimePoint now = TimePoint::clock::now();
    const TimePoint arrival = batch.timestamp ? std::min(now, wall_clock.to_time_point(*batch.timestamp)) : now;
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      handler(port->second, batch.get_datagram(offset), arrival, now);
    }
  }

  UdpSettings settings_;
  NetworkCounters counters_;
  Bytes discarded_datagram_;
  std::map<SocketAddress, Listener> listeners_;
  std::vector<Port> ports_;
  ReceiveSlots slots_;
};

}  // namespace

bool PortEndpoints::is_numeric() const {
  return SocketAddress::is_numeric(listen).value_or(false) && SocketAddress::is_numeric(peer).value_or(false);
}

Result<PortAddresses> PortEndpoints::resolve_addresses() const {
  PortAddresses addresses;
  ASSIGN_OR_RETURN(addresses.listen, SocketAddress::parse(listen));
  ASSIGN_OR_RETURN(addresses.peer, SocketAddress::parse_for_family(peer, addresses.listen.get_family()));
  if (addresses.listen == addresses.peer)
    return make_error(ErrorCode::InvalidArgument, "{} is the port's own address; give the other node's", peer);
  return addresses;
}

std::unique_ptr<UdpNetwork> make_udp_network(std::span<const PortEndpoints> ports, const UdpSettings& settings) {
  return std::make_unique<SocketNetwork>(ports, settings);
}

}  // namespace crossflow
