#include "daemon/runtime/socket_address.hpp"

#include <netdb.h>

#include <charconv>

namespace crossflow {

Result<SocketAddress> SocketAddress::parse(std::string_view text) { return parse_for_family(text, AF_UNSPEC); }

Result<SocketAddress> SocketAddress::parse_for_family(std::string_view text, int family) {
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

  const addrinfo hints{.ai_flags = AI_NUMERICSERV | AI_V4MAPPED, .ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(std::string(host).c_str(), std::string(port_text).c_str(), &hints, &results)) {
    return make_error(ErrorCode::InvalidArgument, "cannot resolve \"{}\"{}: {}", host,
                      family == AF_INET ? " for an IPv4 listen address" : "", gai_strerror(code));
  }
  SocketAddress address;
  std::memcpy(&address.storage, results->ai_addr, std::min<std::size_t>(results->ai_addrlen, sizeof(address.storage)));
  freeaddrinfo(results);
  return address;
}

std::string to_string(const SocketAddress& address) {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  getnameinfo(address.data(), address.size(), host, sizeof(host), port, sizeof(port), NI_NUMERICHOST | NI_NUMERICSERV);
  return address.get_family() == AF_INET ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

}  // namespace crossflow
