#include "daemon/runtime/socket_address.hpp"

#include <ifaddrs.h>
#include <netdb.h>

#include <charconv>
#include <utility>

#include "base/core/posix.hpp"

namespace crossflow {
namespace {

struct HostAndPort {
  std::string host;
  std::string port;
};

Result<HostAndPort> split_address(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const std::string_view port_text = separator == std::string_view::npos ? "" : text.substr(separator + 1);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  std::uint16_t port = 0;
  const char* port_end = port_text.data() + port_text.size();
  if (std::from_chars(port_text.data(), port_end, port).ptr != port_end || port == 0 || host.empty() ||
      (!has_brackets && host.find(':') != std::string_view::npos)) {
    return make_error(ErrorCode::InvalidArgument,
                      "\"{}\" is not an address; write HOST:PORT or [IPV6]:PORT with a port from 1 to 65535", text);
  }
  return HostAndPort{std::string(host), std::string(port_text)};
}

Result<std::vector<SocketAddress>> resolve_addresses(const HostAndPort& parts, int family, int flags) {
  const addrinfo hints{
      .ai_flags = flags | AI_NUMERICSERV | AI_V4MAPPED, .ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(parts.host.c_str(), parts.port.c_str(), &hints, &results)) {
    return make_error(ErrorCode::InvalidArgument, "cannot resolve \"{}\"{}: {}", parts.host,
                      family == AF_INET ? " for an IPv4 listen address" : "", gai_strerror(code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = results; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(&addresses.emplace_back().storage, entry->ai_addr,
                std::min<std::size_t>(entry->ai_addrlen, sizeof(sockaddr_in6)));
  }
  freeaddrinfo(results);
  return addresses;
}

/// Returns an IPv4-mapped address as IPv4, and "" for another family than IPv4 or IPv6.
std::string format_host(const sockaddr* address) {
  char host[NI_MAXHOST] = "";
  getnameinfo(address, sizeof(sockaddr_in6), host, sizeof(host), nullptr, 0, NI_NUMERICHOST);
  constexpr std::string_view kMappedPrefix = "::ffff:";
  return host + (std::string_view(host).starts_with(kMappedPrefix) ? kMappedPrefix.size() : 0);
}

}  // namespace

Result<SocketAddress> SocketAddress::parse(std::string_view text) { return parse_for_family(text, AF_UNSPEC); }

Result<SocketAddress> SocketAddress::parse_for_family(std::string_view text, int family) {
  ASSIGN_OR_RETURN(const HostAndPort parts, split_address(text));
  return resolve_addresses(parts, family, /*flags=*/0).map([](const auto& addresses) { return addresses.front(); });
}

Result<std::vector<SocketAddress>> SocketAddress::resolve_all(std::string_view text, int family) {
  ASSIGN_OR_RETURN(const HostAndPort parts, split_address(text));
  return resolve_addresses(parts, family, AI_ALL);
}

Result<bool> SocketAddress::is_numeric(std::string_view text) {
  ASSIGN_OR_RETURN(const HostAndPort parts, split_address(text));
  return resolve_addresses(parts, AF_UNSPEC, AI_NUMERICHOST).has_value();
}

bool is_own_address(const SocketAddress& address, const SocketAddress& listen) {
  if (address == listen) return true;
  const std::string listen_host = format_host(listen.data());
  // Both families have the port at the same offset.
  if (address.storage.sin6_port != listen.storage.sin6_port || (listen_host != "0.0.0.0" && listen_host != "::"))
    return false;
  const std::string host = format_host(address.data());
  bool is_local = host.starts_with("127.");
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return is_local;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next)
    is_local |= entry->ifa_addr != nullptr && format_host(entry->ifa_addr) == host;
  freeifaddrs(interfaces);
  return is_local;
}

bool is_same_host(const SocketAddress& first, const SocketAddress& second) {
  if (first.get_family() == AF_INET || IN6_IS_ADDR_V4MAPPED(&first.storage.sin6_addr))
    return format_host(first.data()) == format_host(second.data());
  return std::memcmp(&first.storage.sin6_addr, &second.storage.sin6_addr, sizeof(in6_addr) / 2) == 0;
}

Result<SocketAddress> find_local_address(SocketAddress listen, const SocketAddress& peer, bool keeps_port) {
  const in_port_t port = std::exchange(listen.storage.sin6_port, 0);
  const FileDescriptor descriptor(socket(listen.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress address;
  socklen_t size = sizeof(address.storage);
  if (!descriptor || bind(descriptor.get(), listen.data(), listen.size()) != 0 ||
      connect(descriptor.get(), peer.data(), peer.size()) != 0 ||
      getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address.storage), &size) != 0)
    return make_errno_error(ErrorCode::Io, "cannot find the local address toward {}", to_string(peer));
  if (keeps_port) address.storage.sin6_port = port;
  return address;
}

std::string to_string(const SocketAddress& address) {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  getnameinfo(address.data(), address.size(), host, sizeof(host), port, sizeof(port), NI_NUMERICHOST | NI_NUMERICSERV);
  return address.get_family() == AF_INET ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

}  // namespace crossflow
