#include "fleet/pages/operations/operations_page.hpp"

#include <csignal>

#include "api/client/http_client.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "base/text/text_file.hpp"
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
constexpr std::size_t kMinTokenLength = 32;
constexpr std::size_t kMaxTokenFileBytes = 1024;
constexpr int kStatusUnauthorized = 401;

std::string draw_token() {
  Bytes bytes(kMinTokenLength / 2);
  fill_secure_random(bytes);
  return to_hex(bytes);
}

Result<std::string> read_token(const std::string& path) {
  ASSIGN_OR_RETURN(std::string token, read_text_file(path, kMaxTokenFileBytes));
  token.erase(token.find_last_not_of(" \t\r\n") + 1);
  if (token.size() < kMinTokenLength ||
      !std::ranges::all_of(token, [](char byte) { return byte > ' ' && byte <= '~'; })) {
    return make_error(ErrorCode::InvalidArgument, "--token-file {} must hold one word of at least {} ASCII characters",
                      path, kMinTokenLength);
  }
  using std::filesystem::perms;
  if ((std::filesystem::status(path).permissions() & perms::others_read) != perms::none)
    return make_error(ErrorCode::InvalidArgument, "every user can read --token-file {}; run chmod o-r on it", path);
  return token;
}

/// The token travels in a header and not in a cookie, which a browser would also send for other sites and to other
/// ports. Comparing hashes keeps the response time independent of the matching prefix.
HttpRoute require_token(HttpRoute route, const std::string& token) {
  route.handler = [handler = std::move(route.handler), expected_hash = compute_sha256(as_byte_view("Bearer " + token))](
                      const HttpRequest& request) -> Result<HttpResponse> {
    if (compute_sha256(as_byte_view(request.get_header("Authorization"))) == expected_hash) return handler(request);
    HttpResponse response = make_error_response({ErrorCode::Unauthenticated, "the access token is missing or wrong"});
    response.status = kStatusUnauthorized;
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
    return response;
  };
  return route;
}

bool is_loopback(const SocketAddress& address) {
  const std::string text = to_string(address);
  return text.starts_with("127.") || text.starts_with("[::1]:");
}

HttpRoute make_constant_route(const char* path, const char* content_type, std::string body) {
  const HttpResponse response{.body = std::move(body), .content_type = content_type};
  return {"GET", path, {}, [response](const HttpRequest& /*request*/) { return response; }};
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
      make_forwarding_route(socket_path, "GET", "/v1/fleet/search", {"node", "tenant", "contains", "limit"}),
      make_forwarding_route(socket_path, "GET", "/v1/fleet/commands", {"limit"})};
  if (allows_commands) {
    routes.push_back(make_forwarding_route(socket_path, "POST", "/v1/fleet/commands/{id}/withdraw"));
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
  ASSIGN_OR_RETURN(const std::string token, options.token_path.empty() ? draw_token() : read_token(options.token_path));
  RETURN_IF_ERROR(check_ground_socket(fleet.socket_path));
  ASSIGN_OR_RETURN(std::vector<HttpRoute> routes, make_api_routes(fleet, options.allows_commands));
  for (HttpRoute& route : routes) route = require_token(route, token);
  routes.push_back(make_constant_route("/", kHtmlContentType, kPage));
  routes.push_back(make_constant_route("/style.css", "text/css; charset=utf-8", get_common_style()));
  routes.push_back(make_constant_route("/script.js", "text/javascript; charset=utf-8", get_common_script() + kScript));

  // The server's threads inherit the mask.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  ASSIGN_OR_RETURN(const auto server, PageServer::start(address, std::move(routes), options.host_names));
  if (!is_loopback(address)) fmt::print(stderr, "crossflow: warning: the token and the data are not encrypted\n");
  // A browser never sends a URL's fragment, so the token appears in no proxy's log.
  fmt::print("Operations page: {}{}\n", server->get_url(), options.token_path.empty() ? "#token=" + token : "");
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  return {};
}

}  // namespace crossflow
