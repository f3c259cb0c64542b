#include "testbed/emulated_network/line_log.hpp"

#include <fcntl.h>

#include <fstream>

#include "daemon/runtime/log.hpp"

namespace crossflow {

Result<std::unique_ptr<LineLogWriter>> LineLogWriter::open(const std::string& path, std::string_view key) {
  FileDescriptor descriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0666));
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot open emulation.{} {}", key, path);
  return std::make_unique<LineLogWriter>(std::move(descriptor), key);
}

void LineLogWriter::write_line(std::string_view line) {
  const std::lock_guard lock(mutex_);
  text_.append(line).push_back('\n');
  const bool is_written = write(descriptor_.get(), text_.data(), text_.size()) == std::ssize(text_);
  if (!is_written) log_event(LogLevel::Error, failure_event_);
  text_.assign(is_written ? 0 : 1, '\n');
}

Result<> read_new_lines(const std::string& path, std::uint64_t& offset,
                        const std::function<void(std::string_view line)>& handler) {
  std::ifstream file(path);
  if (!file) return errno == ENOENT ? Result<>() : make_errno_error(ErrorCode::Io, "cannot open {}", path);
  file.seekg(static_cast<std::streamoff>(offset));
  for (std::string line; std::getline(file, line) && !file.eof(); offset += line.size() + 1) handler(line);
  if (file.bad()) return make_errno_error(ErrorCode::Io, "cannot read {}", path);
  return {};
}

}  // namespace crossflow
