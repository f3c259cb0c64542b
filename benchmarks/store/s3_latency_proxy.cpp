// Gives an HTTP server on loopback the latency and the connection rate of Amazon S3, and prints each request line.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/core/posix.hpp"
#include "base/core/time.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;
/// A late wake-up of this length does not lower the rate.
constexpr Duration kMaxBurst = 5ms;

sockaddr_in make_address(const char* port) {
  return {.sin_family = AF_INET, .sin_port = htons(std::stoi(port)), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

/// Calls `delay_chunk` before it forwards each chunk.
void copy_stream(int input, int output, const auto& delay_chunk) {
  const int is_enabled = 1;
  ::setsockopt(output, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  std::string buffer(kChunkBytes, '\0');
  for (ssize_t size = 0; (size = ::recv(input, buffer.data(), buffer.size(), 0)) > 0;) {
    delay_chunk(std::string_view(buffer).substr(0, size));
    if (::send(output, buffer.data(), size, MSG_NOSIGNAL) != size) break;
  }
  ::shutdown(output, SHUT_RDWR);
}

void serve_connection(const FileDescriptor& client, sockaddr_in server_address, Duration latency,
                      double bytes_per_second) {
  const FileDescriptor server(::socket(AF_INET, SOCK_STREAM, 0));
  if (::connect(server.get(), reinterpret_cast<sockaddr*>(&server_address), sizeof(server_address)) != 0) return;
  const std::jthread response_thread([&] { copy_stream(server.get(), client.get(), [](std::string_view) {}); });
  TimePoint send_time;
  copy_stream(client.get(), server.get(), [&](std::string_view chunk) {
    send_time = std::max(send_time, TimePoint::clock::now() - kMaxBurst);
    // The client does not pipeline, so each request starts a chunk.
    if (const std::string_view line = chunk.substr(0, chunk.find('\r')); line.ends_with(" HTTP/1.1")) {
      fmt::print("{}\n", line);
      std::fflush(stdout);
      send_time = TimePoint::clock::now() + latency;
    }
    send_time += from_seconds(static_cast<double>(chunk.size()) / bytes_per_second);
    std::this_thread::sleep_until(send_time);
  });
}

}  // namespace
}  // namespace crossflow

int main(int argument_count, char** arguments) {
  using namespace crossflow;
  if (argument_count != 5) {
    fmt::print(stderr, "Usage: s3_latency_proxy PORT SERVER_PORT LATENCY_SECONDS BYTES_PER_SECOND\n");
    return 2;
  }
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = make_address(arguments[1]);
  CROSSFLOW_CHECK(::bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0);
  CROSSFLOW_CHECK(::listen(listener.get(), SOMAXCONN) == 0);
  while (FileDescriptor client{::accept(listener.get(), nullptr, nullptr)}) {
    std::thread(serve_connection, std::move(client), make_address(arguments[2]), from_seconds(std::stod(arguments[3])),
                std::stod(arguments[4]))
        .detach();
  }
  return 1;
}
