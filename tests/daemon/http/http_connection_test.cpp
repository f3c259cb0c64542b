#include "daemon/http/http_connection.hpp"

#include <gtest/gtest.h>

#include "api/common/socket_stream.hpp"

namespace crossflow {
namespace {

constexpr Duration kIdleTimeout = 600s;

/// Returns the socket's receive timeout while a handler reads the body. Zero means that there is none.
Duration measure_body_timeout(const ApiCaller& caller, std::string_view framing) {
  int descriptors[2];
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors), 0);
  const FileDescriptor client(descriptors[0]);
  const FileDescriptor server(descriptors[1]);
  SocketStream(client.get()).write_text(fmt::format("POST / HTTP/1.1\r\n{}\r\n\r\n", framing));
  shutdown(client.get(), SHUT_WR);
  timeval timeout{.tv_sec = -1};
  const auto read_timeout = [&](const HttpRequest& /*request*/) {
    socklen_t size = sizeof(timeout);
    getsockopt(server.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, &size);
    return HttpResponse();
  };
  HttpRouter router;
  router.add_route({"POST", "/", {}, read_timeout, /*admits_tenants=*/true});
  std::counting_semaphore<> large_responses(kMaxLargeResponses);
  serve_http_connection(server.get(), router, caller, kIdleTimeout, large_responses);
  return std::chrono::seconds(timeout.tv_sec);
}

TEST(HttpConnectionTest, LocalProducerMayPauseWithoutALimit) {
  EXPECT_EQ(measure_body_timeout({.user_id = 1000}, "Transfer-Encoding: chunked"), 0s);
}

TEST(HttpConnectionTest, LocalClientHasTimeToReadItsFileAgain) {
  EXPECT_EQ(measure_body_timeout({.user_id = 1000}, "Content-Length: 1073741824"), kIdleTimeout + 1024s);
}

TEST(HttpConnectionTest, RemotePeerHasTheIdleTimeout) {
  EXPECT_EQ(measure_body_timeout({}, "Transfer-Encoding: chunked"), kIdleTimeout);
}

}  // namespace
}  // namespace crossflow
