// Learns whether the writer of a pipe has succeeded, which the end of the pipe does not show (journal/final-review.md).
#pragma once

#include <vector>

#include "api/file_reader.hpp"

namespace crossflow {

class ProducerProcess {
 public:
  /// Starts `arguments` without a shell, and stores the read end of its standard output in `output`.
  static Result<ProducerProcess> spawn_command(std::vector<std::string> arguments, FileDescriptor& output);
  /// Returns the outermost processes whose standard output is the pipe `descriptor`. Finds neither another user's
  /// process nor one that has already ended.
  static std::vector<ProducerProcess> find_pipe_writers(int descriptor);

  /// Call it at the end of the pipe. Fails with Io if the process has failed. The exit status of a spawned command is
  /// always known; that of another process may need Linux 6.15.
  [[nodiscard]] Result<> check_success() const;

 private:
  ProducerProcess(pid_t process_id, FileDescriptor process_descriptor)
      : process_id_(process_id), process_descriptor_(std::move(process_descriptor)) {}

  [[nodiscard]] std::optional<int> find_foreign_wait_status() const;

  pid_t process_id_;
  FileDescriptor process_descriptor_;  ///< A pidfd. Empty for a child of this process.
};

/// Turns the end of `source` into an error if one of `producers` has failed, so that the node accepts nothing.
class ProducerOutput final : public ContentReader {
 public:
  ProducerOutput(ContentReader& source, const std::vector<ProducerProcess>& producers)
      : source_(source), producers_(producers) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override;

 private:
  ContentReader& source_;
  const std::vector<ProducerProcess>& producers_;
};

}  // namespace crossflow
