#include "fleet/pages/operations/operations_page.hpp"

#include "api/client/http_client.hpp"
#include "base/crypto/secure_random.hpp"
#include "fleet/pages/common/access_token.hpp"
#include "fleet/pages/common/page_assets.hpp"
#include "fleet/pages/common/page_server.hpp"
#include "fleet/pages/operations/command_routes.hpp"

namespace crossflow {
namespace {

constexpr char kPage[] =
#include "fleet/pages/operations/page.inc"
    ;
constexpr char kScript[] =
#include "fleet/pages/operations/script.inc"
    ;

constexpr Duration kQueryTimeout = 10s;

std::string draw_token() {
  Bytes bytes(kMinTokenLength / 2);
  fill_secure_random(bytes);
  return to_hex(bytes);
}

/// The token travels in a header and not in a cookie, which a browser would also send for other sites and to other
/// ports.
HttpRoute require_token(HttpRoute route, const std::string& token) {
  route.handler = [handler = std::move(route.handler), token](const HttpRequest& request) {
    return has_bearer_token(request, token) ? handler(request) : make_token_refusal();
  };
  return route;
}

HttpRoute make_forwarding_route(const std::string& socket_path, const char* method, const char* path,
                                std::vector<std::string> parameters = {}) {
  return {method, path, std::move(parameters), [socket_path](const HttpRequest& request) {
            HttpClient client(socket_path, kQueryTimeout);
            return (request.method == "GET" ? client.send_get(request.target) : client.send_post(request.target))
                .map([](std::string body) { return HttpResponse{.body = std::move(body)}; });
          }};
}

/// The rest of the ground node's API stays out of a browser's reach.
Result<std::vector<HttpRoute>> make_api_routes(const FleetOptions& fleet, bool allows_commands) {
  const std::string& socket_path = fleet.socket_path;
  std::vector<HttpRoute> routes{
      make_constant_route("/session", "application/json", fmt::format(R"({{"allows_commands":{}}})", allows_commands)),
      make_forwarding_route(socket_path, "GET", "/v1/node"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/nodes"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/nodes/{name}"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/links"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/tenants"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/usage", {"since", "until"}),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/transfers", {"node", "tenant", "contains", "limit"}),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/transfers/{file_id}", {"tenant"}),
      make_forwarding_route(socket_path, "GET", "/v1/progress/{id}", {"tenant"}),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/search", {"node", "tenant", "contains", "limit"}),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/rollouts"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/rollouts/{id}"),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/commands", {"limit"})};
  if (allows_commands) {
    routes.push_back(make_forwarding_route(socket_path, "POST", "/v1/fleet/commands/{id}/withdraw"));
    routes.push_back(make_forwarding_route(socket_path, "POST", "/v1/fleet/nodes/{name}/declare-lost"));
    routes.push_back(make_forwarding_route(socket_path, "POST", "/v1/fleet/rollouts/{id}/stop"));
    ASSIGN_OR_RETURN(routes.emplace_back(), make_command_route(fleet));
  }
  return routes;
}

Result<> check_ground_socket(const std::string& socket_path) {
  const Result<std::string> response = HttpClient(socket_path, kQueryTimeout).send_get("/v1/fleet/tenants");
  if (!response && response.error().code == ErrorCode::NotFound)
    return make_error(ErrorCode::InvalidArgument, "{} is not the socket of a ground node", socket_path);
  RETURN_IF_ERROR(response);
  return {};
}

}  // namespace

Result<> serve_operations_page(const FleetOptions& fleet, const OperationsPageOptions& options) {
  ASSIGN_OR_RETURN(const SocketAddress address, parse_listen_address(options.listen_address));
  if (options.allows_commands && !is_loopback(address)) {
    return make_error(ErrorCode::InvalidArgument,
                      "--allow-commands needs a loopback --listen address, because the token is not encrypted; reach "
                      "the page through an SSH tunnel or a TLS proxy");
  }
  ASSIGN_OR_RETURN(const std::string token,
                   options.token_path.empty() ? draw_token() : read_token_file(options.token_path));
  RETURN_IF_ERROR(check_ground_socket(fleet.socket_path));
  ASSIGN_OR_RETURN(std::vector<HttpRoute> routes, make_api_routes(fleet, options.allows_commands));
  for (HttpRoute& route : routes) route = require_token(route, token);
  add_page_routes(routes, kPage, kScript);

  return serve_until_signal(address, std::move(routes), options.host_names, [&](const std::string& url) {
    // A browser never sends a URL's fragment, so the token appears in no proxy's log.
    return fmt::format("Operations page: {}{}", url, options.token_path.empty() ? "#token=" + token : "");
  });
}

}  // namespace crossflow
