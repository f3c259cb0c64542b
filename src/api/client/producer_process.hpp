// The output of a command, whose exit status shows what the end of a pipe cannot (journal/finished-files.md).
#pragma once

#include <vector>

#include "api/common/file_reader.hpp"

namespace crossflow {

/// Starts `arguments` without a shell, and stores the read end of its standard output in `output`.
Result<pid_t> spawn_producer(std::vector<std::string> arguments, FileDescriptor& output);

/// Turns the end of `source` into an error if the child `process_id` has failed, so that the node accepts nothing.
class ProducerOutput final : public ContentReader {
 public:
  ProducerOutput(ContentReader& source, pid_t process_id) : source_(source), process_id_(process_id) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override;

 private:
  ContentReader& source_;
  pid_t process_id_;
};

}  // namespace crossflow
