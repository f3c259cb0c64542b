// A text file to which a node appends lines while the launcher reads them.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "base/core/posix.hpp"

namespace crossflow {

/// Thread-safe.
class LineLogWriter {
 public:
  /// Creates `path` if absent. `key` names it in the section [emulation].
  static Result<std::unique_ptr<LineLogWriter>> open(const std::string& path, std::string_view key);

  LineLogWriter(FileDescriptor descriptor, std::string_view key)
      : descriptor_(std::move(descriptor)), failure_event_(std::string(key) + "_write_failed") {}

  /// Appends a newline, and bypasses any buffer of the process.
  void write_line(std::string_view line);

 private:
  FileDescriptor descriptor_;
  std::string failure_event_;
  std::mutex mutex_;
  std::string text_ = "\n";  // The newline ends a line that an interrupted write may have left.
};

/// Calls `handler` for each complete line from `offset` on, and advances `offset`. An absent file has no lines.
Result<> read_new_lines(const std::string& path, std::uint64_t& offset,
                        const std::function<void(std::string_view line)>& handler);

}  // namespace crossflow
