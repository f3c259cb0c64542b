// Detects a writer that opens and closes a file between two checks (journal/unfinished-files.md).
#pragma once

#include "api/common/read_lease.hpp"

namespace crossflow {

/// All objects of a process share one inotify instance, because a user has only 128 by default. Thread-safe.
class LeavingWriterWatch {
 public:
  explicit LeavingWriterWatch(int descriptor);
  LeavingWriterWatch(const LeavingWriterWatch&) = delete;
  LeavingWriterWatch& operator=(const LeavingWriterWatch&) = delete;
  ~LeavingWriterWatch();

  /// Becomes and stays Present once a writer has closed the file, before detect_writer() stops seeing that writer.
  /// Unknown if the kernel has refused the watch.
  [[nodiscard]] WriterState get_writer_state() const;
  [[nodiscard]] bool is_active() const { return watch_ >= 0; }

 private:
  int watch_ = -1;
  std::uint64_t initial_close_count_ = 0;
};

}  // namespace crossflow
