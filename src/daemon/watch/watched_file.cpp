#include "daemon/watch/watched_file.hpp"

#include <fcntl.h>

#include <filesystem>

#include "api/file_reader.hpp"
#include "crypto/sha256.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kFileIdBytes = 16;

tl::unexpected<Error> make_unfinished_error() { return make_error(ErrorCode::Unavailable, "the file is not finished"); }

class StoppableReader final : public ContentReader {
 public:
  StoppableReader(ContentReader& source, const std::stop_token& stop_token)
      : source_(source), stop_token_(stop_token) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    if (stop_token_.stop_requested()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
    return source_.read_bytes(buffer);
  }

 private:
  ContentReader& source_;
  const std::stop_token& stop_token_;
};

/// Returns false if opening `path` followed a symbolic link, which could lead out of the watched directory.
bool has_resolved_path(int descriptor, const std::string& path) {
  std::error_code error;
  const std::string resolved = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
  return error ? std::filesystem::canonical(path, error) == path : resolved == path;
}

bool has_changed(const FileReader& reader, const WatchedFile& file) {
  struct stat status{};
  return fstat(reader.get_descriptor(), &status) != 0 || compute_fingerprint(file.name, status) != file.fingerprint;
}

std::string derive_file_id(std::string_view identity) {
  const Digest digest = compute_sha256(as_byte_view(identity));
  return to_hex(ByteView(digest).first(kFileIdBytes));
}

}  // namespace

Digest compute_fingerprint(std::string_view name, const struct stat& status) {
  const FileVersion version = FileVersion::from_status(status);
  return compute_sha256(
      as_byte_view(fmt::format("{} {} {} {}.{} {}", version.inode, version.size, version.modification_time.count(),
                               status.st_ctim.tv_sec, status.st_ctim.tv_nsec, name)));
}

Result<> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                             const WatchedFile& file, const std::stop_token& stop_token) {
  const std::string path = settings.directory + '/' + file.name;
  ASSIGN_OR_RETURN(FileReader reader, FileReader::open(path, O_NOFOLLOW | O_NONBLOCK));
  if (!has_resolved_path(reader.get_descriptor(), path)) {
    return make_error(ErrorCode::InvalidArgument, "a directory of the path has been replaced");
  }
  if (!reader.get_version() || has_changed(reader, file) || reader.detect_writer().value_or(file.has_presumed_writer)) {
    return make_unfinished_error();
  }
  // The ID omits the inode and the change time, so a file keeps it through chmod or a restore from a backup.
  const FileVersion& version = *reader.get_version();
  const std::string identity =
      fmt::format("{}\n{}\n{}\n{}", environment.node_name, file.name, version.size, version.modification_time.count());
  SubmitRequest request{settings.tenant, derive_file_id(identity), file.name, settings.priority, version.size};
  StoppableReader contents(reader, stop_token);
  Result<SubmitResponse> response = environment.submit_file(request, contents);
  if (!response && response.error().code == ErrorCode::Conflict && reader.rewind_contents()) {
    // Other contents had the same name, size and modification time.
    request.file_id = derive_file_id(identity + to_hex(file.fingerprint));
    response = environment.submit_file(request, contents);
  }
  if (!response && has_changed(reader, file)) return make_unfinished_error();
  RETURN_IF_ERROR(response);
  RETURN_IF_ERROR(check_deliverable(response->status));
  return settings.removes_files ? reader.remove_file() : Result<>();
}

}  // namespace crossflow
