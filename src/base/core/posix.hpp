// Ownership of file descriptors, and errors from system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/core/error.hpp"

namespace crossflow {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// A negative `descriptor` gives an empty object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  explicit operator bool() const { return descriptor_ >= 0; }
  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

/// As make_error(), and appends the description of `errno`.
template <typename... Arguments>
tl::unexpected<Error> make_errno_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                       Arguments&&... arguments) {
  const std::string reason = std::generic_category().message(errno);
  return make_error(code, "{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...), reason);
}

}  // namespace crossflow
