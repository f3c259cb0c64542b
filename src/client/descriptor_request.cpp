#include "client/descriptor_request.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "api/api_json.hpp"
#include "base/posix.hpp"

namespace crossflow {
namespace {

constexpr timeval kProgressInterval{.tv_sec = 0, .tv_usec = 100'000};
/// Bounds the wait for a node that has stopped accepting connections.
constexpr timeval kSendTimeout{.tv_sec = 2, .tv_usec = 0};
constexpr std::string_view kHeaderEnd = "\r\n\r\n";

Result<FileDescriptor> send_header(const std::string& socket_path, const std::string& target, int descriptor) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  std::string text = fmt::format(
      "POST {} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\nConnection: close{}", target,
      kHeaderEnd);
  iovec bytes{text.data(), text.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  const msghdr message{.msg_iov = &bytes, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(control, &header, sizeof(header));
  std::memcpy(control + CMSG_LEN(0), &descriptor, sizeof(descriptor));

  FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &kProgressInterval, sizeof(timeval));
  setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(timeval));
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      sendmsg(connection.get(), &message, MSG_NOSIGNAL) != std::ssize(text))
    return make_errno_error(ErrorCode::Unavailable, "cannot connect to a node at {}", socket_path);
  return connection;
}

}  // namespace

Result<std::string> post_descriptor(const std::string& socket_path, const std::string& target, const AttachedFile& file,
                                    const std::function<bool(std::uint64_t offset)>& is_stalled) {
  const auto make_silence_error = [&](std::string_view reason) {
    return make_error(ErrorCode::Unavailable, "the node at {} did not answer: {}", socket_path, reason);
  };
  off_t offset = lseek(file.descriptor, 0, SEEK_SET);
  ASSIGN_OR_RETURN(const FileDescriptor connection, send_header(socket_path, target, file.descriptor));
  std::string response;
  for (ssize_t count = -1; count != 0;) {
    char buffer[4096];
    count = recv(connection.get(), buffer, sizeof(buffer), 0);
    if (count < 0 && errno != EAGAIN && errno != EINTR) break;
    response.append(buffer, std::max<ssize_t>(count, 0));
    const off_t previous_offset = std::exchange(offset, lseek(file.descriptor, 0, SEEK_CUR));
    file.on_read(std::max<off_t>(offset - previous_offset, 0));
    if (count < 0 && is_stalled(offset)) return make_silence_error("timeout");
    if (const std::size_t end = response.find(kHeaderEnd);
        response.starts_with("HTTP/1.1 100") && end != std::string::npos) {
      response.erase(0, end + kHeaderEnd.size());
      RETURN_IF_ERROR(file.check_unchanged());
      send(connection.get(), "\n", 1, MSG_NOSIGNAL);  // After a failure, the next read ends the loop.
    }
  }
  const std::size_t header_end = response.find(kHeaderEnd);
  if (header_end == std::string::npos) return make_silence_error("it closed the connection");
  std::string body = response.substr(header_end + kHeaderEnd.size());
  if (!response.starts_with("HTTP/1.1 2")) return tl::make_unexpected(decode_error(body));
  return body;
}

}  // namespace crossflow
