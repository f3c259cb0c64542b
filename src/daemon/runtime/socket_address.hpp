// An IPv4 or IPv6 address with a port.
#pragma once

#include <netinet/in.h>

#include <cstring>
#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

struct SocketAddress {
  sockaddr_in6 storage{};  ///< Holds a sockaddr_in, followed by zeros, if the family is AF_INET.

  /// Parses HOST:PORT or [IPV6]:PORT. Blocks while it resolves a host name.
  static Result<SocketAddress> parse(std::string_view text);
  /// As parse(), for use with a socket of `family`. For AF_INET6, an IPv4 address becomes a mapped address.
  static Result<SocketAddress> parse_for_family(std::string_view text, int family);
  /// As parse_for_family(), but returns all addresses of a host name, in the resolver's order of preference.
  static Result<std::vector<SocketAddress>> resolve_all(std::string_view text, int family);
  /// Checks only the syntax of `text`, and returns whether its host is an IP address, which parse() never blocks on.
  static Result<bool> is_numeric(std::string_view text);

  [[nodiscard]] int get_family() const { return storage.sin6_family; }
  [[nodiscard]] const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] socklen_t size() const { return get_family() == AF_INET ? sizeof(sockaddr_in) : sizeof(storage); }

  auto operator<=>(const SocketAddress& other) const { return std::memcmp(&storage, &other.storage, size()) <=> 0; }
  bool operator==(const SocketAddress& other) const { return (*this <=> other) == 0; }
};

/// Returns true if a socket that is bound to `listen` receives what this host sends to `address`. Requires one family.
bool is_own_address(const SocketAddress& address, const SocketAddress& listen);

/// Returns true for equal IPv4 addresses, and for IPv6 addresses of one /64, all of which one host can have.
bool is_same_host(const SocketAddress& first, const SocketAddress& second);
/// Returns `listen`, with this host's address toward `peer` for a wildcard, and with an unused UDP port unless
/// `keeps_port`. Sends nothing. Requires one family.
Result<SocketAddress> find_local_address(SocketAddress listen, const SocketAddress& peer, bool keeps_port);

std::string to_string(const SocketAddress& address);

}  // namespace crossflow
