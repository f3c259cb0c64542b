// HTTP requests and responses, and the table that maps one to the other.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/core/content_reader.hpp"
#include "base/core/time.hpp"
#include "daemon/http/api_caller.hpp"

namespace crossflow {

inline constexpr std::ptrdiff_t kMaxLargeResponses = 4;

struct HttpRequest {
  std::string method;
  std::string target;
  std::optional<std::uint64_t> body_bytes;  ///< nullopt without Content-Length.
  /// The first read answers "Expect: 100-continue", so a handler that does not read refuses before the body is sent.
  ContentReader& body;
  bool is_chunked = false;
  ApiCaller caller;
  /// Returns true once the client has closed the connection, so that a handler need not wait any longer.
  std::function<bool()> is_abandoned;
  /// Call it once, before building a response that can have megabytes. It waits while the caller's user has
  /// kMaxLargeResponses unread ones, and fails with Unavailable if that lasts.
  std::function<Result<>()> reserve_large_response;
  int attached_descriptor = -1;  ///< Arrived with the header as SCM_RIGHTS. It is open until the handler returns.

  // The router sets these, without percent-encoding.
  std::vector<std::string> path_arguments;
  std::map<std::string, std::string, std::less<>> query;

  /// Returns the value of the first header field with `name` in any letter case, or an empty text.
  std::function<std::string(const char* name)> get_header;

  [[nodiscard]] std::optional<std::string> find_parameter(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
};

/// Adds Retry-After if a retry can succeed.
HttpResponse make_error_response(const Error& error);

struct HttpRoute {
  std::string method;
  std::string path;  ///< Each segment in braces matches any text, which becomes a path argument.
  /// The allowed query parameters. A name that ends with '.' allows each name with that prefix.
  std::vector<std::string> parameters;
  /// Runs on the connection's thread, concurrently with other requests, and may block.
  std::function<Result<HttpResponse>(const HttpRequest&)> handler;
  /// If set, the handler limits the caller to its tenants. Otherwise, only operators reach the handler.
  bool admits_tenants = false;
};

class HttpRouter {
 public:
  void add_route(HttpRoute route) { routes_.push_back(std::move(route)); }
  [[nodiscard]] HttpResponse handle_request(HttpRequest& request) const;

 private:
  std::vector<HttpRoute> routes_;
};

}  // namespace crossflow
