// A tenant's own directory or bucket. A copy is staged invisibly, and publishing consumes it, so it cannot appear
// twice.
#pragma once

#include <sys/types.h>

#include "ground/store/release_content.hpp"

namespace crossflow {

enum class CopyOutcome : std::uint8_t {
  Published,
  Refused,  ///< The copy is still staged, but its path is occupied or it can never be published.
  Absent    ///< The copy is no longer staged: an earlier call has published it, or it was lost.
};

/// Blocking and thread-safe. A `path` is relative to the destination.
class Destination {
 public:
  virtual ~Destination() = default;

  [[nodiscard]] virtual std::string get_location() const = 0;
  /// Returns whether `path` is unusable: it exists, lies below a file, has files below it, or is refused as a name.
  virtual Result<bool> has_path(const std::string& path) = 0;
  /// Returns whether `path` is a file with the content of `release`, and makes such a file durable.
  virtual Result<bool> has_content(const std::string& path, const ReleaseInfo& release) = 0;
  /// Returns the handle of a new, empty copy. Any process can use a handle.
  virtual Result<std::string> start_copy(const std::string& path, const std::string& tag) = 0;
  /// Returns handles for discard_copy(), with any path, of those staged copies whose tag starts with `tag`.
  virtual std::vector<std::string> list_copies(const std::string& /*tag*/) { return {}; }
  /// Frees what this process holds for the copies with `tag`. Call it once their delivery has ended.
  virtual void close_copies(const std::string& /*tag*/) {}
  /// Returns whether stage_copy() can continue a copy that an earlier call has left incomplete.
  [[nodiscard]] virtual bool can_resume() const { return false; }
  /// Durably stores and verifies `content`. Returns the handle for publish_copy(), with the same first line.
  virtual Result<std::string> stage_copy(const std::string& path, const std::string& handle, File& content,
                                         const ReleaseInfo& release) = 0;
  /// A Published copy is durable.
  virtual Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) = 0;
  /// Removes what lets publish_copy() recognize an earlier publication. Call it once the store has a durable record.
  virtual void remove_tombstone(const std::string& /*handle*/) {}
  /// Succeeds if the copy is not staged.
  virtual Result<> discard_copy(const std::string& path, const std::string& handle) = 0;
};

/// Returns whether `file` exists and has the content of `release`.
inline Result<bool> matches_release(const Result<std::unique_ptr<File>>& file, const ReleaseInfo& release) {
  const Result<> result = file.and_then([&](const auto& content) { return verify_content(*content, release); });
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, ignore_error(ErrorCode::Corrupt, result)));
  return result.has_value();
}

/// Runs before each use of a directory, with its canonical path.
using DirectoryCheck = std::function<Result<>(const std::string& directory)>;

/// Neither writes to the destination. New files and directories get `staging_owner`, if the process may change owners.
std::unique_ptr<Destination> make_directory_destination(const std::string& directory, DirectoryCheck check_directory,
                                                        std::optional<uid_t> staging_owner);
Result<std::unique_ptr<Destination>> make_s3_destination(const std::string& url,
                                                         const std::optional<std::string>& aws_profile);

}  // namespace crossflow
