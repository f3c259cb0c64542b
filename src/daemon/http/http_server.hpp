// An HTTP server with a thread for each connection, because an upload blocks on the disk.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <semaphore>
#include <thread>

#include "base/core/posix.hpp"
#include "daemon/http/http_router.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {

struct HttpLimits {
  std::size_t max_connections;  ///< For each Unix user, or for all TCP peers. Further ones get status 503.
  Duration idle_timeout;
};

/// Replaces a socket file that no process listens on. `mode` gives the file's permissions.
Result<FileDescriptor> listen_on_unix_socket(const std::string& path, mode_t mode);
Result<FileDescriptor> listen_on_tcp(const SocketAddress& address);

class HttpServer {
 public:
  using Authenticator = std::function<Result<ApiCaller>(int descriptor)>;

  /// Without an `authenticator`, every peer may use every route of `router`.
  HttpServer(FileDescriptor listener, HttpRouter router, HttpLimits limits, Authenticator authenticator = nullptr);
  /// Ends each upload in progress with an error, and waits for the handlers to return.
  ~HttpServer();

 private:
  struct Connection {
    FileDescriptor descriptor;
    uid_t user_id;
    std::shared_ptr<std::counting_semaphore<>> large_responses;  ///< Shared by the connections of user_id.
    std::jthread thread;
  };

  void accept_connections(const std::stop_token& stop_token);
  [[nodiscard]] Result<> check_capacity(uid_t user_id) const;
  void start_connection(FileDescriptor descriptor);
  void serve_connection(std::list<Connection>::iterator connection);

  FileDescriptor listener_;
  HttpRouter router_;
  HttpLimits limits_;
  Authenticator authenticator_;
  std::condition_variable has_finished_;
  std::mutex mutex_;  // Guards the next two members.
  std::list<Connection> connections_;
  std::jthread finished_thread_;  // Joined by the next thread that finishes, or by the destructor.
  std::jthread accept_thread_;
};

}  // namespace crossflow
