#include "daemon/udp/backhaul_dialer.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "daemon/runtime/log.hpp"
#include "daemon/runtime/periodic_thread.hpp"
#include "mesh/link/link.hpp"

namespace crossflow {
namespace {

constexpr Duration kDialInterval = 500ms;
/// The name of a node without a session is looked up this often.
constexpr Duration kResolutionLifetime = 2s;
/// A lookup that takes longer is used in a later round.
constexpr Duration kLookupWaitDuration = 20ms;
/// A port that a peer has dialed is freed after this long without a session.
constexpr Duration kAcceptedPortTimeout = 10s;
/// Bounds the memory and the handshakes that senders without a certificate can cause.
constexpr std::ptrdiff_t kMaxPendingPortCount = 128;
/// One host cannot take them all.
constexpr std::ptrdiff_t kMaxPendingHostPortCount = 16;

}  // namespace

BackhaulDialer::BackhaulDialer(DialerSettings settings, Node& node, UdpNetwork& network, TaskQueue& tasks,
                               FaultTable& faults)
    : settings_(std::move(settings)),
      node_(node),
      network_(network),
      tasks_(tasks),
      thread_(start_periodic_thread(kDialInterval, [this, &faults] {
        const Result<> result = open_socket().and_then([this] { return dial_ground_nodes(); });
        // The ports have their own faults, which cover those of an address that is derived from one.
        if (!tasks_.is_closed() && !settings_.listen.empty()) faults.record_result("backhaul", result);
        return !tasks_.is_closed();
      })) {}

Result<> BackhaulDialer::open_socket() {
  if (settings_.listen.empty()) {
    const Result<> result = update_derived_address();
    return listen_ ? Result<>() : result;  // The host may be between two addresses.
  }
  return listen_ ? Result<>() : SocketAddress::parse(settings_.listen).and_then([this](const SocketAddress& listen) {
    return set_addresses(listen, settings_.backhaul.advertise);
  });
}

Result<> BackhaulDialer::update_derived_address() {
  const PortEndpoints& first_port = settings_.configured_ports.front();
  // Only the first call looks a name up, because a silent name server must not delay the later rounds.
  if (!first_port_addresses_) {
    ASSIGN_OR_RETURN(first_port_addresses_, first_port.resolve_addresses());
  }
  const PortAddresses& addresses = *first_port_addresses_;
  // A port with a socket of its own receives from any sender, which a second port on that socket would end.
  const bool shares_socket =
      std::ranges::count(settings_.configured_ports, first_port.listen, &PortEndpoints::listen) > 1;
  ASSIGN_OR_RETURN(const SocketAddress port_address,
                   find_local_address(addresses.listen, addresses.peer, /*keeps_port=*/true));
  if (listen_ && port_address == derived_address_) return {};
  ASSIGN_OR_RETURN(const SocketAddress address, find_local_address(addresses.listen, addresses.peer, shares_socket));
  RETURN_IF_ERROR(set_addresses(shares_socket ? addresses.listen : address, to_string(address)));
  derived_address_ = port_address;
  return {};
}

Result<> BackhaulDialer::set_addresses(const SocketAddress& listen, const std::string& own_address) {
  return tasks_.await_result<void>([&](TimePoint now) -> Result<> {
    UdpNetwork::SenderHandler handler;
    if (!settings_.backhaul.advertise.empty()) handler = std::bind_front(&BackhaulDialer::accept_sender, this);
    RETURN_IF_ERROR(network_.open_shared_socket(listen, std::move(handler)));
    for (const auto& [index, port] : ports_) {
      if (port.peer) release_port(index, now);
    }
    listen_ = listen;
    own_address_ = own_address;
    return {};
  });
}

Result<> BackhaulDialer::dial_ground_nodes() {
  ASSIGN_OR_RETURN(std::vector<std::string> names,
                   tasks_.await_result<std::vector<std::string>>([this](TimePoint now) { return release_ports(now); }));
  if (!settings_.backhaul.advertise.empty()) names.insert(names.begin(), settings_.backhaul.advertise);
  std::erase_if(resolutions_, [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
  std::vector<SocketAddress> advertised_addresses;
  std::vector<std::string> errors;
  for (const std::string& name : names) {
    std::optional<LookupResult> peers = tasks_.is_closed() ? std::nullopt : resolve_name(name);
    if (!peers) continue;
    if (!*peers) {
      // A node need not resolve its own name, and a removed node's name stays in the records for a while.
      if (std::ranges::count(settings_.backhaul.seeds, name) > 0) errors.push_back(peers->error().message);
      continue;
    }
    // All nodes can have the same list of seeds, so one of them may be this node.
    if (name == settings_.backhaul.advertise) advertised_addresses = **peers;
    std::erase_if(**peers, [&](const SocketAddress& peer) {
      return std::ranges::count(advertised_addresses, peer) > 0 || is_own_address(peer, *listen_);
    });
    RETURN_IF_ERROR(tasks_.await_result<void>([&](TimePoint now) {
      dial_name(name, **peers, now);
      return Result<>();
    }));
  }
  if (errors.empty()) return {};
  return make_error(ErrorCode::Unavailable, "backhaul.seeds: {}", fmt::join(errors, "; "));
}

std::optional<BackhaulDialer::LookupResult> BackhaulDialer::resolve_name(const std::string& name) {
  const auto resolve = [name, family = listen_->get_family()] { return SocketAddress::resolve_all(name, family); };
  if (SocketAddress::is_numeric(name).value_or(true)) return resolve();
  Resolution& resolution = resolutions_[name];
  const TimePoint now = TimePoint::clock::now();
  const bool starts_lookup = !resolution.lookup.valid() && now >= resolution.lookup_time + kResolutionLifetime;
  if (starts_lookup) {
    std::packaged_task task(resolve);
    resolution.lookup = task.get_future();
    resolution.lookup_time = now;
    // A lookup cannot be cancelled, and a silent name server must delay neither the other names nor a stop.
    std::thread(std::move(task)).detach();
  }
  if (resolution.lookup.valid() &&
      resolution.lookup.wait_for(starts_lookup ? kLookupWaitDuration : Duration()) == std::future_status::ready)
    resolution.addresses = resolution.lookup.get();
  return resolution.addresses;
}

std::vector<std::string> BackhaulDialer::release_ports(TimePoint now) {
  if (!own_address_.empty()) settings_.publish_address(own_address_, now);
  GroundAddresses addresses = node_.list_ground_addresses(now);
  if (settings_.saved_addresses) settings_.saved_addresses->merge_addresses(addresses, now);
  std::vector<PortIndex> indices;
  for (const auto& [index, port] : ports_) {
    if (port.peer) indices.push_back(index);
  }
  // A session ends the dialing of its name's other addresses.
  std::ranges::stable_partition(indices, [this](PortIndex index) { return has_session(index); });
  for (const PortIndex index : indices) {
    Port& port = ports_.at(index);
    const std::optional<NodeIdentity>& peer = node_.get_link(index).get_status().peer;
    if (peer) port.session_time = now;
    if (port.dialed_address.empty()) {
      if (now >= port.session_time + kAcceptedPortTimeout) release_port(index, now);
      continue;
    }
    auto entry = addresses.find(port.dialed_address);
    // A seed that is no longer listed may be another name of a node that is.
    if (entry == addresses.end() && peer)
      entry = std::ranges::find(addresses, peer->id, &GroundAddresses::value_type::second);
    if (entry == addresses.end() || (!peer && entry->second)) {
      release_port(index, now);
    } else if (peer) {
      port.dialed_address = entry->first;
      entry->second = peer->id;
    }
  }
  std::vector<std::string> names;
  for (const auto& [name, connected_node] : addresses) {
    if (!connected_node) names.push_back(name);
  }
  return names;
}

void BackhaulDialer::dial_name(const std::string& name, const std::vector<SocketAddress>& peers, TimePoint now) {
  for (auto& [index, port] : ports_) {
    if (port.dialed_address == name && std::ranges::count(peers, port.peer) == 0 && !has_session(index))
      release_port(index, now);
  }
  for (const SocketAddress& peer : peers) {
    if (!network_.has_port({*listen_, peer})) return open_port(peer, name, now);
  }
}

void BackhaulDialer::accept_sender(const SocketAddress& sender, TimePoint now) {
  const auto is_pending = [&](const auto& entry) {
    return entry.second.peer && entry.second.dialed_address.empty() && !has_session(entry.first);
  };
  const auto is_pending_for_host = [&](const auto& entry) {
    return is_pending(entry) && is_same_host(sender, *entry.second.peer);
  };
  if (std::ranges::count_if(ports_, is_pending) < kMaxPendingPortCount &&
      std::ranges::count_if(ports_, is_pending_for_host) < kMaxPendingHostPortCount)
    return open_port(sender, "", now);
  log_event(LogLevel::Warning, "dial_refused",
            {{"address", to_string(sender)}, {"error", "too many senders have not completed their handshakes"}});
}

void BackhaulDialer::open_port(const SocketAddress& peer, std::string dialed_address, TimePoint now) {
  auto entry = std::ranges::find_if(ports_, [](const auto& candidate) { return !candidate.second.peer; });
  if (entry == ports_.end()) {
    if (network_.get_port_count() >= kMaxPortCount) {
      return log_event(
          LogLevel::Warning, "dial_refused",
          {{"address", to_string(peer)}, {"error", fmt::format("a node has at most {} ports", kMaxPortCount)}});
    }
    entry = ports_.try_emplace(static_cast<PortIndex>(network_.get_port_count())).first;
    network_.add_port();
    node_.add_port({settings_.backhaul.rate, settings_.backhaul.rate}, now);
  }
  if (network_.connect_port(entry->first, {*listen_, peer})) entry->second = {peer, std::move(dialed_address), now};
}

void BackhaulDialer::release_port(PortIndex port, TimePoint now) {
  node_.get_link(port).close_session(now);
  network_.disconnect_port(port);
  ports_.at(port) = {};
}

bool BackhaulDialer::has_session(PortIndex port) const { return node_.get_link(port).get_status().peer.has_value(); }

}  // namespace crossflow
