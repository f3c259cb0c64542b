// A blocking stream socket that can pass a file descriptor, for the API's server and client.
#pragma once

#include <sys/socket.h>

#include <boost/asio/buffer.hpp>
#include <boost/asio/error.hpp>
#include <cstring>

#include "base/core/posix.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Satisfies Beast's SyncReadStream. Unlike an Asio socket, it honors SO_RCVTIMEO and needs no reactor.
class SocketStream {
 public:
  explicit SocketStream(int descriptor) : descriptor_(descriptor) {}

  void set_timeout(Duration timeout) {
    const timeval value{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(descriptor_, SOL_SOCKET, option, &value, sizeof(value));
  }

  std::size_t read_some(boost::asio::mutable_buffer buffer, boost::system::error_code& error) {
    iovec bytes{buffer.data(), buffer.size()};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))];
    // The kernel closes the descriptors that do not fit this length, which has no room for a second one.
    msghdr message{.msg_iov = &bytes, .msg_iovlen = 1, .msg_control = control, .msg_controllen = CMSG_LEN(sizeof(int))};
    const ssize_t count = TEMP_FAILURE_RETRY(recvmsg(descriptor_, &message, MSG_CMSG_CLOEXEC));
    if (const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
        header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
      int received = -1;
      std::memcpy(&received, CMSG_DATA(header), sizeof(received));
      attached_descriptor_ = FileDescriptor(received);
    }
    error = {};
    if (count > 0) return static_cast<std::size_t>(count);
    if (count == 0) {
      error = boost::asio::error::eof;
    } else {
      error.assign(errno == EAGAIN ? ETIMEDOUT : errno, boost::system::system_category());
    }
    return 0;
  }
  // SyncReadStream requires these declarations, but Beast calls only the function above.
  template <typename Buffers>
  std::size_t read_some(const Buffers&, boost::system::error_code&);
  template <typename Buffers>
  std::size_t read_some(const Buffers&);

  FileDescriptor take_attached_descriptor() { return std::move(attached_descriptor_); }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  /// Removes what it has sent from `text`. Returns false, with `errno` set, if that is nothing.
  bool write_prefix(std::string_view& text, int attached_descriptor = -1) {
    iovec bytes{const_cast<char*>(text.data()), text.size()};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(control, &header, sizeof(header));
    std::memcpy(control + CMSG_LEN(0), &attached_descriptor, sizeof(int));
    const msghdr message{.msg_iov = &bytes,
                         .msg_iovlen = 1,
                         .msg_control = control,
                         .msg_controllen = attached_descriptor < 0 ? 0 : sizeof(control)};
    const ssize_t count = TEMP_FAILURE_RETRY(sendmsg(descriptor_, &message, MSG_NOSIGNAL));
    if (count > 0) text.remove_prefix(static_cast<std::size_t>(count));
    return count > 0;
  }

  bool write_text(std::string_view text) {
    while (!text.empty()) {
      if (!write_prefix(text)) return false;
    }
    return true;
  }

 private:
  int descriptor_;
  FileDescriptor attached_descriptor_;
};

}  // namespace crossflow
