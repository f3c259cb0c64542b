#include "daemon/process/api_servers.hpp"

namespace crossflow {
namespace {

constexpr HttpLimits kApiLimits{.max_connections = 256, .idle_timeout = 10min};
constexpr HttpLimits kMetricsLimits{.max_connections = 16, .idle_timeout = 10s};

/// Converts a failure to create the server's thread into an error.
Result<> start_server(std::optional<HttpServer>& server, auto&&... arguments) {
  try {
    server.emplace(std::forward<decltype(arguments)>(arguments)...);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::Unavailable, "cannot start a thread: {}", error.what());
  }
  return {};
}

}  // namespace

ApiServers::ApiServers(ApiSettings settings, bool admits_tenants, HttpRouter api_router, HttpRouter metrics_router)
    : settings_(std::move(settings)),
      admits_tenants_(admits_tenants),
      api_router_(std::move(api_router)),
      metrics_router_(std::move(metrics_router)) {}

ApiServers::~ApiServers() {
  if (has_socket_file()) unlink(settings_.socket_path.c_str());
}

bool ApiServers::has_socket_file() const {
  return api_server_ && socket_identity_ && find_file_identity(settings_.socket_path) == socket_identity_;
}

Result<> ApiServers::start_api_server() {
  if (has_socket_file()) return {};
  const mode_t operator_mode = settings_.allows_group ? 0660 : 0600;
  ASSIGN_OR_RETURN(FileDescriptor listener,
                   listen_on_unix_socket(settings_.socket_path, admits_tenants_ ? 0666 : operator_mode));
  socket_identity_ = find_file_identity(settings_.socket_path);
  return start_server(api_server_, std::move(listener), api_router_, kApiLimits,
                      [this](int descriptor) { return identify_caller(descriptor, settings_.allows_group); });
}

Result<> ApiServers::start_metrics_server() {
  if (metrics_server_ || !settings_.metrics_address) return {};
  ASSIGN_OR_RETURN(FileDescriptor listener, SocketAddress::parse(*settings_.metrics_address).and_then(listen_on_tcp));
  return start_server(metrics_server_, std::move(listener), metrics_router_, kMetricsLimits);
}

}  // namespace crossflow
