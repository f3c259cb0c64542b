#include "fleet/pages/common/page_server.hpp"

#include <strings.h>

#include <algorithm>

#include "daemon/http/http_server.hpp"

namespace crossflow {
namespace {

constexpr HttpLimits kLimits{.max_connections = 64, .idle_timeout = 30s};

/// Ignores the port, which a tunnel changes.
Result<> check_host(const std::string& host, const std::vector<std::string>& host_names) {
  const std::string name = host.ends_with(']') ? host : host.substr(0, host.rfind(':'));
  const auto is_same_name = [&](const std::string& other) { return strcasecmp(name.c_str(), other.c_str()) == 0; };
  if (SocketAddress::is_numeric(name + ":1").value_or(false) || std::ranges::any_of(host_names, is_same_name))
    return {};
  return make_error(ErrorCode::Unauthenticated, "the Host \"{}\" is neither an IP address nor an allowed name", host);
}

Result<> check_origin(const std::string& origin, const std::string& host) {
  if (origin.empty() || origin == "http://" + host || origin == "https://" + host) return {};
  return make_error(ErrorCode::Unauthenticated, R"(the Origin "{}" does not match the Host "{}")", origin, host);
}

HttpRoute guard_route(HttpRoute route, const std::vector<std::string>& host_names) {
  route.handler = [handler = std::move(route.handler), host_names](const HttpRequest& request) {
    const std::string host = request.get_header("Host");
    Result<HttpResponse> result = check_host(host, host_names)
                                      .and_then([&] { return check_origin(request.get_header("Origin"), host); })
                                      .and_then([&] { return handler(request); });
    HttpResponse response = result ? std::move(*result) : make_error_response(result.error());
    response.headers.insert(response.headers.end(), {{"Cache-Control", "no-store"},
                                                     {"Cross-Origin-Resource-Policy", "same-origin"},
                                                     {"X-Content-Type-Options", "nosniff"},
                                                     {"X-Frame-Options", "DENY"}});
    return response;
  };
  return route;
}

}  // namespace

Result<SocketAddress> parse_listen_address(std::string_view text) {
  if (!text.ends_with(":0")) return SocketAddress::parse(text);
  ASSIGN_OR_RETURN(SocketAddress address, SocketAddress::parse(fmt::format("{}1", text)));
  address.storage.sin6_port = 0;
  return address;
}

Result<std::unique_ptr<PageServer>> PageServer::start(SocketAddress address, std::vector<HttpRoute> routes,
                                                      std::vector<std::string> host_names) {
  ASSIGN_OR_RETURN(FileDescriptor listener, listen_on_tcp(address));
  socklen_t address_size = sizeof(address.storage);
  if (::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address.storage), &address_size) != 0)
    return make_errno_error(ErrorCode::Io, "cannot read the port of {}", to_string(address));

  host_names.emplace_back("localhost");
  HttpRouter router;
  for (HttpRoute& route : routes) router.add_route(guard_route(std::move(route), host_names));
  std::unique_ptr<PageServer> server(new PageServer());
  server->url_ = fmt::format("http://{}/", to_string(address));
  server->server_ = std::make_unique<HttpServer>(std::move(listener), std::move(router), kLimits);
  return server;
}

PageServer::PageServer() = default;
PageServer::~PageServer() = default;

}  // namespace crossflow
