#include "daemon/http/http_server.hpp"

#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "daemon/http/close_interruption.hpp"
#include "daemon/http/http_connection.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/resource_limits.hpp"

namespace crossflow {
namespace {

/// A user keeps this many connections when address space is short, so that an operator can still inspect the node.
constexpr std::size_t kMinUserConnections = 4;
/// Bounds a user's threads, including those whose client has left and that have not noticed it yet.
constexpr std::size_t kMaxThreadsPerConnection = 4;

void refuse_connection(FileDescriptor descriptor, std::string reason) {
  refuse_http_connection(descriptor.get(), std::move(reason));
  close_without_lingering(std::move(descriptor));
}

}  // namespace

Result<FileDescriptor> listen_on_unix_socket(const std::string& path, mode_t mode) {
  sockaddr_un address{.sun_family = AF_UNIX};
  CROSSFLOW_CHECK(path.size() < sizeof(address.sun_path));
  path.copy(address.sun_path, path.size());
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);

  if (struct stat status{}; lstat(path.c_str(), &status) == 0) {
    if (!S_ISSOCK(status.st_mode)) return make_error(ErrorCode::Io, "api.socket {} exists and is not a socket", path);
    const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (connect(probe.get(), generic_address, sizeof(address)) == 0 || errno == EAGAIN)
      return make_error(ErrorCode::Conflict, "another process listens on api.socket {}", path);
    if (errno != ECONNREFUSED) return make_errno_error(ErrorCode::Io, "cannot replace api.socket {}", path);
    unlink(path.c_str());
  }
  // Nobody can connect before listen(), so the mode is never too wide.
  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!listener || bind(listener.get(), generic_address, sizeof(address)) != 0 || chmod(path.c_str(), mode) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot listen on api.socket {}", path);
  }
  return listener;
}

Result<FileDescriptor> listen_on_tcp(const SocketAddress& address) {
  FileDescriptor listener(socket(address.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!listener || setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), address.data(), address.size()) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    return make_errno_error(ErrorCode::Io, "cannot listen on TCP address {}", to_string(address));
  }
  return listener;
}

HttpServer::HttpServer(FileDescriptor listener, HttpRouter router, HttpLimits limits, Authenticator authenticator)
    : listener_(std::move(listener)),
      router_(std::move(router)),
      limits_(limits),
      authenticator_(std::move(authenticator)),
      accept_thread_([this](const std::stop_token& stop_token) { accept_connections(stop_token); }) {}

HttpServer::~HttpServer() {
  accept_thread_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  close_without_lingering(std::move(listener_));

  // A handler that has finished its work may still send its response, unless the client does not read it.
  std::unique_lock lock(mutex_);
  const auto is_idle = [this] { return connections_.empty(); };
  for (const Connection& connection : connections_) shutdown(connection.descriptor.get(), SHUT_RD);
  has_finished_.wait_for(lock, 1s, is_idle);
  for (const Connection& connection : connections_) shutdown(connection.descriptor.get(), SHUT_RDWR);
  while (!has_finished_.wait_for(lock, 100ms, is_idle)) {
    for (Connection& connection : connections_) interrupt_close(connection.thread);
  }
}

void HttpServer::accept_connections(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "http");
  while (!stop_token.stop_requested()) {
    if (FileDescriptor descriptor{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
      start_connection(std::move(descriptor));
    } else if (errno != EINTR && errno != ECONNABORTED && !stop_token.stop_requested()) {
      log_event(LogLevel::Warning, "api_accept_failed", {{"error", std::generic_category().message(errno)}});
      std::this_thread::sleep_for(100ms);  // The process has no free descriptor or memory.
    }
  }
}

Result<> HttpServer::check_capacity(uid_t user_id) const {
  const auto thread_count = static_cast<std::size_t>(std::ranges::count(connections_, user_id, &Connection::user_id));
  if (thread_count >= kMinUserConnections && !has_spare_address_space())
    return make_error(ErrorCode::Unavailable, "the node is near its limit on address space (RLIMIT_AS or RLIMIT_DATA)");
  if (thread_count < limits_.max_connections) return {};
  const auto open_count = static_cast<std::size_t>(std::ranges::count_if(connections_, [&](const Connection& other) {
    return other.user_id == user_id && !has_peer_closed(other.descriptor.get());
  }));
  if (open_count < limits_.max_connections && thread_count < kMaxThreadsPerConnection * limits_.max_connections)
    return {};
  return make_error(ErrorCode::Unavailable, "the node has its limit of {} connections", limits_.max_connections);
}

void HttpServer::start_connection(FileDescriptor descriptor) {
  const std::scoped_lock lock(mutex_);
  const uid_t user_id = get_peer_user_id(descriptor.get());
  if (const Result<> capacity = check_capacity(user_id); !capacity)
    return refuse_connection(std::move(descriptor), capacity.error().message);
  const auto sibling = std::ranges::find(connections_, user_id, &Connection::user_id);
  const auto large_responses = sibling != connections_.end()
                                   ? sibling->large_responses
                                   : std::make_shared<std::counting_semaphore<>>(kMaxLargeResponses);
  const auto connection = connections_.insert(connections_.end(), {std::move(descriptor), user_id, large_responses});
  try {
    connection->thread = std::jthread([this, connection] { serve_connection(connection); });
  } catch (const std::system_error& error) {
    refuse_connection(std::move(connection->descriptor),
                      fmt::format("the node cannot start a thread: {}", error.what()));
    connections_.erase(connection);
  }
}

void HttpServer::serve_connection(std::list<Connection>::iterator connection) {
  const int descriptor = connection->descriptor.get();
  serve_http_connection(descriptor, router_,
                        authenticator_ ? authenticator_(descriptor) : ApiCaller{.is_operator = true},
                        limits_.idle_timeout, *connection->large_responses);
  std::jthread previous_thread;  // Joined after the lock is released.
  const std::scoped_lock lock(mutex_);
  previous_thread = std::exchange(finished_thread_, std::move(connection->thread));
  close_without_lingering(std::move(connection->descriptor));
  connections_.erase(connection);
  has_finished_.notify_all();
}

}  // namespace crossflow
