#include "daemon/udp/udp_network.hpp"

#include <map>
#include <set>
#include <utility>

#include "daemon/runtime/resource_limits.hpp"
#include "daemon/udp/address_validator.hpp"
#include "daemon/udp/lane_scheduler.hpp"

namespace crossflow {
namespace {

/// More lanes add CPU time, and little rate (journal/packet-lanes.md).
constexpr std::size_t kMaxDefaultThreadCount = 4;

class SocketNetwork final : public UdpNetwork, private DatagramSink, private PacketOffload {
 public:
  SocketNetwork(std::span<const PortEndpoints> ports, const UdpSettings& settings, std::size_t thread_count)
      : settings_(settings), lanes_(thread_count, settings.max_utilization) {
    std::map<std::string, std::size_t> port_counts;
    for (const PortEndpoints& port : ports) ++port_counts[port.listen];
    for (const PortEndpoints& port : ports) ports_.push_back({.shares_socket = port_counts[port.listen] > 1});
  }

  Result<> connect_port(PortIndex port, const PortAddresses& addresses) override {
    ASSIGN_OR_RETURN(Listener * listener, open_listener(addresses.listen));
    const auto [entry, is_new] = listener->ports.emplace(addresses.peer, port);
    if (entry->second != port) {
      return make_error(ErrorCode::Conflict, "port {} has the same listen address and the same peer {}", entry->second,
                        to_string(addresses.peer));
    }
    if (!is_new) return {};
    disconnect_port(port);
    listener->accepts_any_sender = listener->ports.size() == 1 && !ports_[port].shares_socket && !listener->is_shared;
    ports_[port] = {{&listener->socket, addresses.peer}, addresses, ports_[port].shares_socket};
    return {};
  }

  void disconnect_port(PortIndex port) override {
    lanes_.pause_receiving();
    if (const std::optional<PortAddresses> addresses = std::exchange(ports_[port].addresses, std::nullopt)) {
      Listener& listener = listeners_.at(addresses->listen);
      listener.ports.erase(addresses->peer);
      if (listener.ports.empty()) listener.accepts_any_sender = false;
    }
    ports_[port].route = {};
    ports_[port].is_unused = true;
  }

  Result<> open_shared_socket(const SocketAddress& listen, SenderHandler handler) override {
    ASSIGN_OR_RETURN(Listener * listener, open_listener(listen));
    listener->accepts_any_sender = false;
    listener->is_shared = true;
    listener->validates_senders = handler != nullptr;
    sender_handler_ = std::move(handler);
    return {};
  }

  void allow_roaming() override { allows_roaming_ = true; }

  std::size_t get_port_count() const override { return ports_.size(); }

  bool has_port(const PortAddresses& addresses) const override {
    return listeners_.contains(addresses.listen) && listeners_.at(addresses.listen).ports.contains(addresses.peer);
  }

  bool has_session(PortIndex port) const override {
    return decryption_target_ != nullptr && decryption_target_->get_receive_key(port).key != nullptr;
  }

  void add_port() override { ports_.emplace_back(); }

  std::vector<int> get_descriptors() const override {
    std::vector<int> descriptors;
    for (const auto& [address, listener] : listeners_) descriptors.push_back(listener.socket.get_descriptor());
    return descriptors;
  }

  OptionalTime get_wake_time() const override {
    return lanes_.may_hold_datagrams() ? OptionalTime(TimePoint()) : std::nullopt;
  }

  void set_decryption_target(DecryptionTarget& target) override { decryption_target_ = &target; }

  void receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) override {
    lanes_.get_threads().set_owner_busy(true, TimePoint::clock::now());
    update_context(wall_clock);
    const auto handle_item = [&](const ReceivedItem& item) {
      // A lane may have read the item before its port was disconnected.
      if (item.origin.port && !ports_[*item.origin.port].addresses) return;
      if (!validate_address(item.origin, item.datagram)) deliver_item(item, handler);
    };
    counters_.ignored_datagrams +=
        lanes_.receive_datagrams(kMaxReceiveCalls * std::tuple_size_v<ReceiveSlots>, std::ref(handle_item));
    // Such a packet may have started a key, which the lanes need before the next step.
    if (std::exchange(has_delivered_sealed_data_, false)) update_context(wall_clock);
    for (auto& [address, listener] : listeners_) listener.socket.flush_datagrams();
    // The handler adds ports, which must not happen during a delivery.
    for (const SocketAddress& sender : std::exchange(validated_senders_, {}))
      sender_handler_(sender, TimePoint::clock::now());
    lanes_.get_threads().set_owner_busy(false, TimePoint::clock::now());
  }

  DatagramSink& get_sink(WallTime /*now*/) override {
    lanes_.get_threads().set_owner_busy(true, TimePoint::clock::now());
    return *this;
  }

  void flush_datagrams() override {
    lanes_.flush_datagrams(counters_);
    lanes_.get_threads().set_owner_busy(false, TimePoint::clock::now());
  }

  const NetworkCounters& get_counters() const override { return counters_; }

 private:
  struct Port {
    SendRoute route;  ///< Without a socket until the port is connected.
    std::optional<PortAddresses> addresses;
    bool shares_socket = false;
    bool receives_data = false;
    bool is_unused = false;
  };

  /// The caller may change the result.
  Result<Listener*> open_listener(const SocketAddress& address) {
    lanes_.pause_receiving();
    if (!listeners_.contains(address)) {
      ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(address, settings_, counters_));
      socket.enable_timestamps();
      lanes_.add_listener(listeners_.emplace(address, Listener{std::move(socket)}).first->second);
    }
    return &listeners_.at(address);
  }

  /// Returns true if the datagram is not for a link.
  bool validate_address(const DatagramOrigin& origin, ByteView datagram) {
    if (datagram.size() != AddressValidator::kPacketBytes) return false;
    UdpSocket& socket = *origin.socket;
    const auto send_packet = [&](const AddressValidator::Packet& packet) {
      std::ranges::copy(packet, socket.append_datagram(origin.sender, packet.size(), origin.local_address).begin());
    };
    const TimePoint now = TimePoint::clock::now();
    if (AddressValidator::is_challenge(datagram)) {
      if (origin.is_from_peer) send_packet(AddressValidator::make_response(datagram));
      return true;
    }
    SendRoute* route = origin.port ? &ports_[*origin.port].route : nullptr;
    if (route == nullptr || (allows_roaming_ && route->peer != origin.sender && !has_session(*origin.port))) {
      if (origin.is_from_peer || validator_.verify_response(datagram, origin.sender, now)) {
        if (route != nullptr) *route = {&socket, origin.sender, origin.local_address};
        if (route == nullptr) validated_senders_.insert(origin.sender);
      } else if (AddressValidator::is_discovery(datagram)) {
        send_packet(validator_.make_challenge(origin.sender, now));
      }
    }
    return route == nullptr || AddressValidator::is_response(datagram);
  }

  MutableByteView append_datagram(PortIndex port, std::size_t size) override {
    const std::size_t count = ports_[port].is_unused ? 0 : 1;
    counters_.sent_datagrams += count;
    counters_.sent_bytes += count * size;
    if (ports_[port].route.socket == nullptr) {
      counters_.failed_datagrams += count;
      discarded_datagram_.resize(size);
      return discarded_datagram_;
    }
    return lanes_.append_datagram(ports_[port].route, size);
  }

  PacketOffload* find_offload(PortIndex port) override { return ports_[port].route.socket != nullptr ? this : nullptr; }

  Ticket defer_run(PortIndex port, const SharedKey& key, const OutgoingRun& run) override {
    counters_.sent_datagrams += run.get_packet_count();
    counters_.sent_bytes += run.get_packet_count() * run.datagram_bytes;
    return lanes_.defer_run(ports_[port].route, key, run);
  }

  void wait_for_packets(Ticket ticket) override { lanes_.wait_for_packets(ticket); }

  bool has_high_load() const override { return lanes_.has_high_load(); }

  void update_context(const WallClock& wall_clock) {
    std::optional<ReceiveContext> changed;
    if (context_->keys.size() != ports_.size() || context_->wall_clock.offset != wall_clock.offset) {
      changed = {context_->keys, wall_clock};
      changed->keys.resize(ports_.size());
    }
    for (PortIndex port = 0; decryption_target_ != nullptr && port < ports_.size(); ++port) {
      if (!ports_[port].receives_data) continue;
      ReceiveKey key = decryption_target_->get_receive_key(port);
      ports_[port].receives_data = key.key != nullptr;
      if (!changed && key.key != context_->keys[port].key) changed = *context_;
      if (changed) changed->keys[port] = std::move(key);
    }
    if (changed) context_ = std::make_shared<const ReceiveContext>(std::move(*changed));
    lanes_.set_context(context_);
  }

  void deliver_item(const ReceivedItem& item, const DatagramHandler& handler) {
    const DatagramOrigin& origin = item.origin;
    const PortIndex index = *origin.port;
    Port& port = ports_[index];
    if (origin.is_from_peer || port.route.source == LocalAddress{}) port.route.source = origin.local_address;
    counters_.received_datagrams += std::max<std::size_t>(item.symbols.size(), 1);
    counters_.received_bytes += item.byte_count;
    const TimePoint now = TimePoint::clock::now();
    if (item.runs.empty()) {
      if (is_data_packet(item.datagram)) port.receives_data = has_delivered_sealed_data_ = true;
      handler(index, item.datagram, origin.arrival, now);
    } else {
      decryption_target_->handle_decrypted_packets(
          index, {*item.context.keys[index].key, item.runs, item.symbols, item.byte_count, origin.arrival}, now);
    }
  }

  UdpSettings settings_;
  NetworkCounters counters_;
  Bytes discarded_datagram_;
  std::map<SocketAddress, Listener> listeners_;
  std::vector<Port> ports_;
  DecryptionTarget* decryption_target_ = nullptr;
  std::shared_ptr<const ReceiveContext> context_ = std::make_shared<const ReceiveContext>();
  AddressValidator validator_;
  SenderHandler sender_handler_;
  std::set<SocketAddress> validated_senders_;
  bool allows_roaming_ = false;
  bool has_delivered_sealed_data_ = false;  // In the current step.
  mutable LaneScheduler lanes_;             // Last, because its threads use the sockets.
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
  return std::make_unique<SocketNetwork>(
      ports, settings, settings.thread_count.value_or(std::min(count_usable_cores(), kMaxDefaultThreadCount)));
}

}  // namespace crossflow
