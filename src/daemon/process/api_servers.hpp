// A node's two HTTP listeners. Each starts as soon as its address is available.
#pragma once

#include "api/common/file_identity.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/http/http_server.hpp"

namespace crossflow {

class ApiServers {
 public:
  /// With `admits_tenants`, every user can connect to the socket, and the peer's credentials limit its requests.
  ApiServers(ApiSettings settings, bool admits_tenants, HttpRouter api_router, HttpRouter metrics_router);
  /// Removes the socket file.
  ~ApiServers();

  /// Listens unless it already does, also after the socket file was removed. Conflict means that another process
  /// listens there.
  Result<> start_api_server();
  /// Listens unless it already does. Blocks while it resolves a host name.
  Result<> start_metrics_server();

 private:
  [[nodiscard]] bool has_socket_file() const;

  ApiSettings settings_;
  bool admits_tenants_;
  HttpRouter api_router_;
  HttpRouter metrics_router_;
  std::optional<FileIdentity> socket_identity_;
  std::optional<HttpServer> metrics_server_;
  std::optional<HttpServer> api_server_;
};

}  // namespace crossflow
