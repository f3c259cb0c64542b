// An HTTP server whose clients are browsers.
#pragma once

#include <memory>

#include "daemon/http/http_router.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {

class HttpServer;

inline constexpr const char* kHtmlContentType = "text/html; charset=utf-8";

/// As SocketAddress::parse(), but also accepts port 0, which selects a free port.
Result<SocketAddress> parse_listen_address(std::string_view text);

/// Any site that the user visits can make the browser send requests to loopback. Every route therefore refuses a
/// request of another origin, and one whose Host is a name that such a site could control (DNS rebinding).
class PageServer {
 public:
  /// `host_names` are accepted in the Host header, in addition to "localhost" and IP addresses.
  static Result<std::unique_ptr<PageServer>> start(SocketAddress address, std::vector<HttpRoute> routes,
                                                   std::vector<std::string> host_names = {});
  /// Waits for the handlers to return.
  ~PageServer();

  [[nodiscard]] const std::string& get_url() const { return url_; }

 private:
  PageServer();

  std::string url_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace crossflow
