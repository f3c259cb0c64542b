#include "daemon/watch/watched_file.hpp"

#include <fcntl.h>

#include "api/local_file.hpp"
#include "crypto/sha256.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kFileIdBytes = 16;

std::string derive_file_id(std::string_view identity) {
  const Digest digest = compute_sha256(as_byte_view(identity));
  return to_hex(ByteView(digest).first(kFileIdBytes));
}

class Submission {
 public:
  Submission(const WatchSettings& settings, const WatchEnvironment& environment, const WatchedFile& file,
             FileReader& reader, const FileVersion& version, const std::stop_token& stop_token)
      : settings_(settings),
        environment_(environment),
        file_(file),
        reader_(reader),
        guard_(reader, [&file] { return file.presumed_writer; }),
        stop_token_(stop_token),
        // The ID omits the inode and the change time, so a file keeps it through chmod or a restore from a backup.
        identity_(fmt::format("{}\n{}\n{}\n{}", environment.node_name, file.name, version.size,
                              version.modification_time.count())),
        request_{settings.tenant, derive_file_id(identity_), file.name, settings.priority, version.size} {}

  Result<WatchOutcome> run() {
    if (const Result<> finished = guard_.check_finished(); !finished) {
      if (guard_.get_writer_state() != WriterState::Unknown) return WatchOutcome::Unfinished;
      return make_error(ErrorCode::Conflict, R"({}; grant that capability, or set completion to "rename" or "marker")",
                        finished.error().message);
    }
    const Result<> removable = settings_.removes_files ? guard_.check_removable() : Result<>();
    const bool removes_file = settings_.removes_files && removable;
    const Result<WatchOutcome> outcome = submit_contents(removes_file);
    if (!outcome) return guard_.check_finished() ? outcome : WatchOutcome::Unfinished;
    const Result<> removal = removes_file ? guard_.remove_file() : removable;
    if (removal) return outcome;
    return make_error(ErrorCode::Io, "it was sent, but not removed: {}", removal.error().message);
  }

 private:
  /// The satellite's history shows that a file was delivered, but not that the store still has it. The history can
  /// therefore save a transfer, but never justifies a removal.
  Result<WatchOutcome> submit_contents(bool removes_file) {
    if (file_.is_marker && request_.size == 0) return WatchOutcome::Skipped;
    const auto check_progress = [this](std::uint64_t offset) -> Result<> {
      if (stop_token_.stop_requested()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
      return offset == request_.size ? guard_.check_finished() : Result<>();
    };
    LocalFile contents(reader_, check_progress, removes_file ? &guard_ : nullptr);
    if (const Result<TransferReport> first = get_transfer()) {
      ASSIGN_OR_RETURN(const Digest content_hash, hash_contents(contents));
      reader_.rewind_contents();
      // Other contents have had the same name, size and modification time.
      if (content_hash != first->status.content_hash)
        request_.file_id = derive_file_id(identity_ + to_hex(content_hash));
      const Result<TransferReport> earlier = get_transfer();
      if (!removes_file && earlier && earlier->status.state == TransferState::Acknowledged)
        return WatchOutcome::Skipped;
    } else if (first.error().code != ErrorCode::NotFound) {
      return tl::make_unexpected(first.error());
    }
    ASSIGN_OR_RETURN(const SubmitResponse response,
                     contents.submit_contents(std::bind_front(environment_.submit_file, request_)));
    RETURN_IF_ERROR(check_deliverable(response.status));
    return response.is_duplicate ? WatchOutcome::Duplicate : WatchOutcome::Accepted;
  }

  [[nodiscard]] Result<TransferReport> get_transfer() const {
    return environment_.get_transfer({request_.tenant, request_.file_id.value_or("")});
  }

  const WatchSettings& settings_;
  const WatchEnvironment& environment_;
  const WatchedFile& file_;
  FileReader& reader_;
  GuardedFile guard_;
  const std::stop_token& stop_token_;
  const std::string identity_;
  SubmitRequest request_;
};

}  // namespace

Digest compute_fingerprint(std::string_view name, const struct stat& status) {
  const FileVersion version = FileVersion::from_status(status);
  return compute_sha256(
      as_byte_view(fmt::format("{} {} {} {}.{} {}", version.inode, version.size, version.modification_time.count(),
                               status.st_ctim.tv_sec, status.st_ctim.tv_nsec, name)));
}

Result<WatchOutcome> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                                         const WatchedFile& file, const std::stop_token& stop_token) {
  const std::string path = settings.directory + '/' + file.name;
  ASSIGN_OR_RETURN(FileReader reader, FileReader::open(path, O_NOFOLLOW | O_NONBLOCK));
  const std::optional<FileVersion> version = reader.get_version();
  if (!version || compute_fingerprint(file.name, reader.read_status()) != file.fingerprint)
    return WatchOutcome::Unfinished;
  // A symbolic link could lead out of the watched directory.
  if (reader.resolve_path() != path)
    return make_error(ErrorCode::InvalidArgument, "a directory of the path has been replaced");
  RETURN_IF_ERROR(environment.protected_files.check_ordinary_file(reader));
  return Submission(settings, environment, file, reader, *version, stop_token).run();
}

}  // namespace crossflow
