// A tenant's own directory or bucket. A copy is staged invisibly, and publishing consumes it, so it cannot appear
// twice.
#pragma once

#include "releases/release_content.hpp"

namespace crossflow {

/// Blocking and thread-safe. A `path` is relative to the destination.
class Destination {
 public:
  virtual ~Destination() = default;

  [[nodiscard]] virtual std::string get_location() const = 0;
  /// Returns whether `path` is occupied.
  virtual Result<bool> has_path(const std::string& path) = 0;
  /// Returns whether `path` is a file with the content of `release`.
  Result<bool> has_content(const std::string& path, const ReleaseInfo& release) {
    const Result<> result = open_file(path).and_then([&](const auto& file) { return verify_content(*file, release); });
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, ignore_error(ErrorCode::Corrupt, result)));
    return result.has_value();
  }
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path) = 0;
  /// Durably stores a verified copy of `content`. Returns a handle that any process can use.
  virtual Result<std::string> stage_copy(const std::string& path, File& content, const ReleaseInfo& release) = 0;
  /// Fails with NotFound if the copy is no longer staged, and with AlreadyExists if it is and `path` is occupied.
  virtual Result<> publish_copy(const std::string& path, const std::string& handle) = 0;
  virtual Result<> discard_copy(const std::string& path, const std::string& handle) = 0;
};

/// Neither performs I/O on the destination.
std::unique_ptr<Destination> make_directory_destination(const std::string& directory);
Result<std::unique_ptr<Destination>> make_s3_destination(const std::string& url,
                                                         const std::optional<std::string>& aws_profile);

}  // namespace crossflow
