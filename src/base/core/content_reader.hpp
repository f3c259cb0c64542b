// A stream of file contents.
#pragma once

#include <optional>
#include <string>

#include "base/core/bytes.hpp"
#include "base/core/error.hpp"

namespace crossflow {

/// A file on this machine, which a spool may be able to take without copying its bytes. The spool still reads them.
class ImportableFile {
 public:
  virtual ~ImportableFile() = default;
  /// Before the first read, tries to make the empty file `path` a reflink. Reads then return the bytes of `path`.
  virtual bool clone_file(const std::string& path) = 0;
  /// Returns whether the file is on the volume of `directory`, and is removed once the spool has accepted it.
  [[nodiscard]] virtual bool is_removed_from_volume(const std::string& directory) const = 0;
  /// Returns a path by which this process can read the file, if move_file() into `directory` should succeed.
  virtual std::optional<std::string> prepare_move(const std::string& directory) = 0;
  /// After the last read, durably renames the file. After an error, it has its old name.
  virtual Result<> move_file(const std::string& path) = 0;
};

class ContentReader {
 public:
  virtual ~ContentReader() = default;
  /// Blocks until it can store at least one byte in `buffer`. Returns the byte count, which is 0 only at the end of the
  /// contents. A truncated upload must be an error.
  virtual Result<std::size_t> read_bytes(MutableByteView buffer) = 0;
  virtual ImportableFile* get_importable_file() { return nullptr; }
};

}  // namespace crossflow
