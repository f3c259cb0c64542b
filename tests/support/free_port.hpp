#pragma once

#include <netinet/in.h>
#include <unistd.h>

#include "base/core/error.hpp"

namespace crossflow {

/// Returns a TCP port on loopback.
inline std::uint16_t find_free_port() {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  CROSSFLOW_CHECK(::bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0);
  CROSSFLOW_CHECK(::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0);
  ::close(descriptor);
  return ntohs(address.sin_port);
}

}  // namespace crossflow
