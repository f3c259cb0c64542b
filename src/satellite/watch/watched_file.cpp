#include "satellite/watch/watched_file.hpp"

#include <fcntl.h>

#include <cstring>

#include "api/common/local_file.hpp"
#include "base/crypto/sha256.hpp"
#include "daemon/runtime/log.hpp"
#include "migration/satellite_ids/legacy_ids.hpp"
#include "satellite/watch/sidecar.hpp"

namespace crossflow {
namespace {

WatchOrigin make_origin(const WatchSettings& settings, const WatchedFile& file) {
  WatchOrigin origin;
  std::memcpy(&origin.watch_id, compute_watch_digest(settings).data(), sizeof(origin.watch_id));
  if (file.covered_name) origin.target_length = static_cast<std::uint32_t>(file.covered_name->size());
  return origin;
}

class Submission {
 public:
  Submission(const WatchSettings& settings, const WatchEnvironment& environment, WatchedFile& file, FileReader reader,
             const FileVersion& version, const std::stop_token& stop_token)
      : settings_(settings),
        environment_(environment),
        file_(file),
        reader_(std::move(reader)),
        guard_(reader_, [this] { return presume_writer_state(); }),
        stop_token_(stop_token),
        version_(version),
        request_{.tenant = settings.tenant,
                 .name = file.name,
                 .priority = settings.priority,
                 .size = version.size,
                 .origin = make_origin(settings, file),
                 .removal = settings.removal} {}

  Result<WatchOutcome> run() {
    if (const std::optional<Sidecar>& sidecar = file_.sidecar) {
      request_.priority = sidecar->priority.value_or(request_.priority);
      request_.removal = sidecar->expiry.value_or(settings_.removal);
      request_.removal.is_evictable = sidecar->is_evictable.value_or(settings_.removal.is_evictable);
      request_.metadata.insert(sidecar->metadata.begin(), sidecar->metadata.end());
    }
    if (file_.covered_name) request_.metadata[kCoveredNameKey] = *file_.covered_name;
    if (const Result<> finished = guard_.check_finished(); !finished) {
      if (guard_.get_writer_state() != WriterState::Unknown) return WatchOutcome::Unfinished;
      return make_error(ErrorCode::Conflict, R"({}; grant that capability, or set another completion than "close")",
                        finished.error().message);
    }
    if (settings_.removes_files) removable_ = guard_.check_removable();
    return finish_step(identify_contents());
  }

  /// Follows a run() that has returned Identified.
  Result<WatchOutcome> resume() { return finish_step(submit_contents()); }

 private:
  struct FileIdSelection {
    std::string file_id;
    bool was_accepted = false;
    bool was_delivered = false;
  };

  [[nodiscard]] bool should_remove_file() const { return settings_.removes_files && removable_; }

  Result<WatchOutcome> finish_step(const Result<WatchOutcome>& outcome) {
    if (!outcome) return guard_.check_finished() ? outcome : WatchOutcome::Unfinished;
    if (outcome == WatchOutcome::Unstated || outcome == WatchOutcome::Identified) return outcome;
    if (file_.sidecar) file_.sidecar->is_used = true;
    const Result<> removal = should_remove_file() ? guard_.remove_file() : removable_;
    if (!removal) return make_error(ErrorCode::Io, "it was sent, but not removed: {}", removal.error().message);
    if (should_remove_file()) {
      if (file_.sidecar) file_.sidecar->is_removed = remove_sidecar(settings_, file_);
      log_event(LogLevel::Info, "watch_file_removed",
                {{"path", reader_.get_path()},
                 {"file_id", outcome == WatchOutcome::Skipped ? "" : request_.file_id.value_or("")},
                 {"reason", file_.statement ? file_.statement->reason : "the spool had accepted its contents"}});
    }
    return outcome;
  }

  /// Applies if the kernel grants no lease. Except with Close, the producer's statement suffices.
  [[nodiscard]] WriterState presume_writer_state() const {
    return settings_.completion == CompletionMode::Close ? WriterState::Unknown : WriterState::Absent;
  }

  LocalFile open_contents() {
    const auto check_progress = [this](std::uint64_t offset) -> Result<> {
      if (stop_token_.stop_requested()) return make_error(ErrorCode::Unavailable, "the node is shutting down");
      return offset == request_.size ? guard_.check_finished() : Result<>();
    };
    return {reader_, check_progress, should_remove_file() ? &guard_ : nullptr};
  }

  /// The satellite's history shows that a file was delivered, but not that the store still has it. The history can
  /// therefore save a transfer, but never justifies a removal.
  Result<WatchOutcome> identify_contents() {
    if (!file_.content_hash) {
      LocalFile contents = open_contents();
      ASSIGN_OR_RETURN(file_.content_hash, hash_contents(contents));
      reader_.rewind_contents();
    }
    const Digest content_hash = file_.content_hash.value_or(Digest{});
    ASSIGN_OR_RETURN(const FileIdSelection selection, select_file_id(content_hash));
    const bool is_stated = file_.statement && (file_.statement->hashes.empty() ||
                                               std::ranges::count(file_.statement->hashes, content_hash));
    if (!is_stated) {
      if (!selection.was_accepted) return WatchOutcome::Unstated;
      file_.statement.reset();
    }
    if (file_.sidecar && file_.sidecar->content_hash.value_or(content_hash) != content_hash)
      return WatchOutcome::Unstated;
    request_.file_id = selection.file_id;
    file_.sent_version = {selection.file_id, content_hash};
    if (request_.origin.target_length && request_.size == 0) return WatchOutcome::Skipped;
    if (!should_remove_file() && selection.was_delivered) return WatchOutcome::Skipped;
    return file_.needs_records ? WatchOutcome::Identified : submit_contents();
  }

  Result<WatchOutcome> submit_contents() {
    LocalFile contents = open_contents();
    const Result<SubmitResponse> response =
        contents.submit_contents(std::bind_front(environment_.submit_file, request_));
    // Version 0.3.0 has accepted its markers without that key.
    if (!response && response.error().code == ErrorCode::Conflict && request_.metadata.erase(kCoveredNameKey) > 0 &&
        reader_.rewind_contents())
      return submit_contents();
    RETURN_IF_ERROR(response);
    RETURN_IF_ERROR(check_deliverable(response->status));
    return response->is_duplicate ? WatchOutcome::Duplicate : WatchOutcome::Accepted;
  }

  /// Prefers any ID under which this version of the file was accepted, so that it is released once.
  [[nodiscard]] Result<FileIdSelection> select_file_id(const Digest& content_hash) const {
    const std::string& node_name = environment_.node_name;
    // A file that stays must keep its ID through a backup that stores whole seconds. A file that is removed can be
    // followed by an equal one within a second.
    const auto derive_id = [&](bool removes_files) {
      const Duration time = version_.modification_time;
      return derive_file_id(node_name, reader_.get_path(),
                            removes_files ? time : std::chrono::floor<std::chrono::seconds>(time), content_hash);
    };
    const std::string new_id = derive_id(settings_.removes_files);
    std::vector<std::string> file_ids = {
        new_id, derive_id(!settings_.removes_files),
        derive_legacy_file_id(node_name, file_.name, version_.size, version_.modification_time),
        derive_legacy_file_id(node_name, file_.name, version_.size, version_.modification_time, content_hash)};
    std::ranges::copy(file_.earlier_file_ids, std::back_inserter(file_ids));
    std::optional<SentVersion> sent = file_.sent_version;
    if (sent) file_ids.insert(file_ids.begin(), sent->file_id);
    for (const std::string& file_id : file_ids) {
      const Result<TransferReport> transfer = environment_.get_transfer({request_.tenant, file_id});
      if (!transfer && transfer.error().code != ErrorCode::NotFound) return tl::make_unexpected(transfer.error());
      if (!transfer) continue;
      if (transfer->status.content_hash == content_hash)
        return FileIdSelection{file_id, true, transfer->status.state == TransferState::Acknowledged};
      if (sent && sent->file_id == file_id) sent.reset();
    }
    // The history has dropped the transfer. Without a recorded hash, the ground compares the contents.
    if (sent && (sent->content_hash == content_hash || sent->content_hash == Digest{}))
      return FileIdSelection{sent->file_id, true, sent->content_hash == content_hash && !file_.is_lost};
    return FileIdSelection{new_id};
  }

  const WatchSettings& settings_;
  const WatchEnvironment& environment_;
  WatchedFile& file_;
  FileReader reader_;
  GuardedFile guard_;
  const std::stop_token stop_token_;
  const FileVersion version_;
  SubmitRequest request_;
  Result<> removable_;
};

}  // namespace

Digest compute_watch_digest(const WatchSettings& settings) {
  return compute_sha256(as_byte_view(settings.tenant + '/' + settings.directory));
}

Result<std::set<std::string>> list_failed_names(const WatchEnvironment& environment, const std::string& tenant) {
  const SpoolQuery query{.tenant = tenant, .states = {SpoolState::Failed}, .limit = SIZE_MAX};
  ASSIGN_OR_RETURN(const std::vector<SpoolRecord> records, environment.list_records(query));
  std::set<std::string> names;
  for (const SpoolRecord& record : records) names.insert(record.name);
  return names;
}

Result<FileReader> open_watched_file(const WatchSettings& settings, const std::string& name) {
  const std::string path = settings.directory + '/' + name;
  ASSIGN_OR_RETURN(FileReader reader, FileReader::open(path, O_NOFOLLOW | O_NONBLOCK));
  // A symbolic link could lead out of the watched directory.
  if (reader.resolve_path() != path)
    return make_error(ErrorCode::InvalidArgument, "a directory of the path has been replaced");
  return reader;
}

Result<WatchOutcome> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                                         WatchedFile& file, const std::stop_token& stop_token) {
  if (file.resume_submission) return std::exchange(file.resume_submission, nullptr)();
  ASSIGN_OR_RETURN(FileReader reader, open_watched_file(settings, file.name));
  const std::optional<FileVersion> version = reader.get_version();
  if (!version || compute_fingerprint(file.name, reader.read_status()) != compute_fingerprint(file.name, file.status))
    return WatchOutcome::Unfinished;
  RETURN_IF_ERROR(environment.protected_files.check_ordinary_file(reader));
  const auto submission =
      std::make_shared<Submission>(settings, environment, file, std::move(reader), *version, stop_token);
  Result<WatchOutcome> outcome = submission->run();
  if (outcome == WatchOutcome::Identified) file.resume_submission = [submission] { return submission->resume(); };
  return outcome;
}

}  // namespace crossflow
