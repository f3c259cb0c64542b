#include "storage/store_backends/directory_publisher.hpp"

#include <tuple>

#include "storage/store_backends/segment_records.hpp"

namespace crossflow {
namespace {

/// A damaged attempt is renamed, which excludes its publication by a node that has verified it earlier.
constexpr const char* kDamagedSuffix = "-damaged";
constexpr const char* kCancellationText = "cancelled";
constexpr int kMaxReplacementCount = 1000;
/// While a tenant's directory is unusable, each call reads this much of a waiting file on average.
constexpr std::uint64_t kRetryBytesPerCall = 32 << 20;
constexpr std::uint64_t kMaxRepeatedFailureCount = 100;

/// No file ID starts with '.', so markers and ledger records have distinct names.
std::string get_marker_key(const Attempt& attempt, std::string_view kind) {
  return fmt::format("{}/{}/.{}.{}.{}", kLedgerArea, attempt.file.tenant, attempt.file.file_id, attempt.id, kind);
}

std::string get_loss_key(const Attempt& attempt) { return get_marker_key(attempt, "lost"); }
std::string get_replacement_key(const Attempt& attempt) { return get_marker_key(attempt, "replacement"); }
/// A missing proof shows nothing, because format 1 wrote none and a copy of the ledger may omit hidden files. So a node
/// that finds a committed attempt unpublished records that.
std::string get_unpublished_key(const Attempt& attempt) { return get_marker_key(attempt, "unpublished"); }

bool is_damage(const Error& error) { return error.code == ErrorCode::Corrupt || error.code == ErrorCode::NotFound; }

}  // namespace

std::string get_proof_key(const Attempt& attempt) { return get_marker_key(attempt, "published"); }

DirectoryPublisher::DirectoryPublisher(StoreBackend& backend, FileSystem& file_system, std::string root,
                                       const DeliveryStoreSettings& settings)
    : backend_(backend),
      file_system_(file_system),
      root_(std::move(root)),
      intent_names_(settings.seed),
      read_back_(settings) {}

BatchResults DirectoryPublisher::publish_attempts(std::span<const CommittedAttempt> attempts) {
  BatchResults results(attempts.size());
  const auto apply_tenant_step = [&](const auto& step) {
    DirectoryMemo tenants;
    results.apply_step([&](std::size_t index) {
      return tenants.run_once(attempts[index].file.tenant, [&](const std::string&) { return step(attempts[index]); });
    });
  };
  apply_tenant_step([&](const Attempt& attempt) {
    const std::string directory = get_parent_path(get_published_path(attempt));
    return ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(directory)).and_then([&] {
      return file_system_.sync_directory(get_parent_path(directory));
    });
  });
  std::vector<std::string> intent_keys(attempts.size());
  results.apply_step([&](std::size_t index) {
    intent_keys[index] = fmt::format("{}/{}-{}", kIntentDirectory, attempts[index].id, intent_names_.draw_name());
    // A link is cheaper than an inode.
    if (index > 0 && results[0] && file_system_.link_file(get_path(intent_keys[0]), get_path(intent_keys[index])))
      return Result<>();
    return ignore_error(ErrorCode::AlreadyExists, backend_.create_record(intent_keys[index], ""));
  });
  apply_tenant_step([&](const Attempt&) { return backend_.sync_records(std::string(kIntentDirectory)); });
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if (!results[index] && !intent_keys[index].empty()) std::ignore = backend_.remove_record(intent_keys[index]);
  }
  results.apply_step([&](std::size_t index) { return rename_to_tenant(attempts[index], intent_keys[index]); });
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if (!results[index]) mark_unpublished(attempts[index]);
  }
  apply_tenant_step([&](const Attempt& attempt) { return sync_rename(attempt); });
  results.apply_step([&](std::size_t index) {
    // A rename between directories would take a lock of the whole volume.
    const Result<> result =
        file_system_.link_file(get_path(intent_keys[index]), get_path(get_proof_key(attempts[index])));
    return result ? result : prove_publication(attempts[index]);
  });
  apply_tenant_step([&](const Attempt& attempt) {
    std::unique_lock lock(mutex_);
    failures_.erase(attempt.file.tenant);
    lock.unlock();
    return backend_.sync_records(get_parent_path(get_proof_key(attempt)));
  });
  results.apply_step([&](std::size_t index) { return backend_.remove_record(intent_keys[index]); });
  return results;
}

Result<> DirectoryPublisher::rename_to_tenant(const CommittedAttempt& attempt, const std::string& intent_key) {
  const std::string staging_path = get_staging_path(attempt);
  const auto withdraw_intent = [&](const Error& error) -> Result<> {
    RETURN_IF_ERROR(backend_.remove_record(intent_key));
    RETURN_IF_ERROR(backend_.sync_records(std::string(kIntentDirectory)));
    return tl::make_unexpected(error);
  };
  // Several syncs have passed since the read-back, and a rename would also succeed for an emptied directory.
  const auto content = open_staged_file(attempt);
  if (!content) return withdraw_intent(content.error());
  Result<ChangeTime> change_time = (*content)->get_change_time();
  if (!change_time) return withdraw_intent(change_time.error());
  if (*change_time != attempt.verified_change_time)
    return withdraw_intent({ErrorCode::NotFound, staging_path + " has changed since its read-back"});

  if (const Result<> result =
          file_system_.rename_directory(staging_path, get_published_path(attempt), /*leaves_tombstone=*/true);
      !result) {
    const bool may_have_taken_effect =
        result.error().code != ErrorCode::NotFound && file_system_.get_path_kind(staging_path) != PathKind::Directory;
    return may_have_taken_effect ? result : withdraw_intent(result.error());
  }
  // A tenant that takes the file at once also alters the change time, but not the bytes.
  ASSIGN_OR_RETURN(*change_time, (*content)->get_change_time());
  if (*change_time == attempt.verified_change_time) return {};
  ASSIGN_OR_RETURN(const bool is_intact, verify_content(attempt, **content));
  if (is_intact) return {};
  // The write may have preceded the rename. An intent without a tombstone gives the state Unknown.
  RETURN_IF_ERROR(backend_.discard_attempt(attempt));
  RETURN_IF_ERROR(sync_staging(attempt));
  return make_error(ErrorCode::NotFound, "{} has changed during its publication", staging_path);
}

Result<Publication> DirectoryPublisher::finish_publication(const CommittedAttempt& first_attempt) {
  ASSIGN_OR_RETURN(Publication publication, read_markers(first_attempt));
  // The creator of a record or marker may have crashed before its sync. A publication must not outlive either.
  RETURN_IF_ERROR(backend_.sync_records(get_parent_path(get_proof_key(first_attempt))));
  if (publication.state == PublicationState::Complete)
    publication.has_staging_entry = backend_.has_entry(publication.attempt.get_key(kStagingArea)) == true;
  if (publication.state != PublicationState::Pending) return publication;

  CommittedAttempt attempt{publication.attempt, first_attempt.release};
  const std::string staging_path = get_staging_path(attempt);
  ASSIGN_OR_RETURN(PathKind kind, file_system_.get_path_kind(staging_path));
  if (kind == PathKind::Directory) {
    RETURN_IF_ERROR(repeat_failure(attempt.file));
    mark_unpublished(attempt);
    const auto change_time = read_back_attempt(attempt);
    if (!change_time && is_damage(change_time.error())) {
      RETURN_IF_ERROR(ignore_error(
          ErrorCode::NotFound,
          file_system_.rename_directory(staging_path, staging_path + kDamagedSuffix, /*leaves_tombstone=*/false)));
      return resolve_missing_attempt(attempt, change_time.error().message);
    }
    RETURN_IF_ERROR(change_time);
    if (!*change_time) return publication;
    attempt.verified_change_time = **change_time;
    const Result<> result = publish_verified_attempt(attempt);
    if (result) {
      remove_obsolete_markers(attempt);
      return Publication{PublicationState::Complete, publication.attempt, /*has_staging_entry=*/true};
    }
    ASSIGN_OR_RETURN(kind, file_system_.get_path_kind(staging_path));
    if (kind == PathKind::Directory) return tl::make_unexpected(result.error());
  }
  return resolve_missing_attempt(attempt, attempt.get_key(kStagingArea) + " is missing");
}

Result<Publication> DirectoryPublisher::read_markers(const Attempt& first_attempt) {
  Attempt attempt = first_attempt;
  for (int count = 0; count < kMaxReplacementCount; ++count) {
    ASSIGN_OR_RETURN(const bool has_proof, backend_.has_entry(get_proof_key(attempt)));
    if (has_proof) return Publication{PublicationState::Complete, attempt};
    ASSIGN_OR_RETURN(const bool is_lost, backend_.has_entry(get_loss_key(attempt)));
    if (!is_lost) return Publication{PublicationState::Pending, attempt};
    ASSIGN_OR_RETURN(const auto replacement, backend_.read_record(get_replacement_key(attempt)));
    if (!replacement) return Publication{PublicationState::Lost, attempt};
    if (replacement == kCancellationText) return Publication{PublicationState::Cancelled, attempt};
    if (!validate_file_id(*replacement)) break;
    attempt.id = *replacement;
  }
  return make_error(ErrorCode::Corrupt, "{} does not lead to an attempt within {} replacements",
                    get_replacement_key(attempt), kMaxReplacementCount);
}

Result<std::optional<ChangeTime>> DirectoryPublisher::read_back_attempt(const CommittedAttempt& attempt) {
  ASSIGN_OR_RETURN(const auto content, open_staged_file(attempt));
  ASSIGN_OR_RETURN(const auto progress_names, backend_.list_entries(attempt.get_key(kProgressArea)));
  std::vector<ContentRange> ranges;
  std::uint64_t size = 0;
  for (const auto& [index, segment] : parse_segment_markers(progress_names)) {
    if (index != ranges.size() || !segment.checksum) break;
    ranges.push_back({size, segment.size, segment.checksum});
    size += segment.size;
  }
  if (size != attempt.release->size) ranges = {{.size = attempt.release->size, .sha256 = attempt.release->sha256}};
  return read_back_.verify_segments(attempt, *content, ranges);
}

Result<> DirectoryPublisher::publish_verified_attempt(const CommittedAttempt& attempt) {
  Result<> result = publish_attempts({&attempt, 1})[0];
  if (result || result.error().code == ErrorCode::NotFound) return result;
  // A backup of a running store can hold a file both before and after its rename.
  if (result.error().code == ErrorCode::AlreadyExists && has_intact_release(attempt).value_or(false)) {
    RETURN_IF_ERROR(prove_publication(attempt));
    return backend_.discard_attempt(attempt);
  }
  if (const auto call_count = std::min(attempt.release->size / kRetryBytesPerCall, kMaxRepeatedFailureCount);
      call_count > 0) {
    const std::lock_guard lock(mutex_);
    failures_[attempt.file.tenant][attempt.file.file_id] = {result.error(), call_count};
  }
  return result;
}

Result<> DirectoryPublisher::repeat_failure(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  auto& tenant_failures = failures_[key.tenant];
  const auto position = tenant_failures.find(key.file_id);
  if (position == tenant_failures.end()) return {};
  Error error = position->second.error;
  if (--position->second.remaining_call_count == 0) tenant_failures.erase(position);
  return tl::make_unexpected(std::move(error));
}

Result<Publication> DirectoryPublisher::resolve_missing_attempt(const CommittedAttempt& attempt,
                                                                const std::string& problem) {
  ASSIGN_OR_RETURN(const PublicationState state, infer_state(attempt));
  Publication publication{state, {attempt.file, attempt.id}, state == PublicationState::Complete};
  if (state == PublicationState::Complete) RETURN_IF_ERROR(resolve_publication(attempt, /*was_published=*/true));
  if (state != PublicationState::Lost) return publication;
  RETURN_IF_ERROR(sync_staging(attempt));
  const Result<> result = backend_.create_record(get_loss_key(attempt), problem + "\n");
  // The one call that creates the marker fails, because the operator must learn that the store loses data.
  if (result) {
    return make_error(ErrorCode::Corrupt, "{}/{} was lost between its commit and its publication: {}",
                      attempt.file.tenant, attempt.file.file_id, problem);
  }
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
  return publication;
}

Result<> DirectoryPublisher::resolve_publication(const Attempt& attempt, bool was_published) {
  RETURN_IF_ERROR(was_published ? prove_publication(attempt)
                                : backend_.create_record(get_loss_key(attempt), "resolved by an operator\n"));
  remove_obsolete_markers(attempt);
  return {};
}

Result<PublicationState> DirectoryPublisher::infer_state(const CommittedAttempt& attempt) {
  ASSIGN_OR_RETURN(const bool is_damaged, file_system_.has_path(get_staging_path(attempt) + kDamagedSuffix));
  if (is_damaged) return PublicationState::Lost;
  // The tombstone and the intent remain until the proof exists, so this order of reads cannot miss a publication.
  ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(get_staging_path(attempt)));
  ASSIGN_OR_RETURN(const auto intent_keys, list_intent_keys(attempt));
  ASSIGN_OR_RETURN(const bool was_unpublished, backend_.has_entry(get_unpublished_key(attempt)));
  ASSIGN_OR_RETURN(const bool has_proof, backend_.has_entry(get_proof_key(attempt)));
  if (has_proof || kind == PathKind::Other) return PublicationState::Complete;
  ASSIGN_OR_RETURN(const bool is_released, has_intact_release(attempt));
  if (is_released) return PublicationState::Complete;
  return was_unpublished && intent_keys.empty() ? PublicationState::Lost : PublicationState::Unknown;
}

Result<std::vector<std::string>> DirectoryPublisher::list_intent_keys(const Attempt& attempt) {
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(std::string(kIntentDirectory)));
  std::vector<std::string> keys;
  for (const std::string& name : names) {
    if (name.starts_with(attempt.id + "-")) keys.push_back(fmt::format("{}/{}", kIntentDirectory, name));
  }
  return keys;
}

/// Without the marker, a later loss only needs an operator's answer, so errors are ignored.
void DirectoryPublisher::mark_unpublished(const Attempt& attempt) {
  if (backend_.has_entry(get_proof_key(attempt)) == false && backend_.create_record(get_unpublished_key(attempt), ""))
    std::ignore = backend_.sync_records(get_parent_path(get_unpublished_key(attempt)));
}

void DirectoryPublisher::remove_obsolete_markers(const Attempt& attempt) {
  std::ignore = backend_.remove_record(get_unpublished_key(attempt));
  for (const std::string& key : list_intent_keys(attempt).value_or(std::vector<std::string>()))
    std::ignore = backend_.remove_record(key);
}

Result<bool> DirectoryPublisher::verify_content(const CommittedAttempt& attempt, File& content) {
  const ContentRange range{.size = attempt.release->size, .sha256 = attempt.release->sha256};
  const auto result = check_staged_size(content, attempt, range.size).and_then([&] {
    return read_back_.verify_segments(attempt, content, {&range, 1});
  });
  if (!result && !is_damage(result.error())) return tl::make_unexpected(result.error());
  return result.has_value();
}

Result<bool> DirectoryPublisher::has_intact_release(const CommittedAttempt& attempt) {
  const auto content = backend_.open_release(backend_.get_release_path(attempt, attempt.release->name));
  if (!content && is_damage(content.error())) return false;
  RETURN_IF_ERROR(content);
  RETURN_IF_ERROR((*content)->sync_data());
  return verify_content(attempt, **content);
}

Result<> DirectoryPublisher::prove_publication(const Attempt& attempt) {
  RETURN_IF_ERROR(sync_rename(attempt));
  RETURN_IF_ERROR(sync_staging(attempt));
  const std::string key = get_proof_key(attempt);
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(key, "")));
  return backend_.sync_records(get_parent_path(key));
}

Result<> DirectoryPublisher::replace_attempt(const Attempt& lost_attempt,
                                             const std::optional<std::string>& attempt_id) {
  if (attempt_id) {
    ASSIGN_OR_RETURN(const bool is_lost, backend_.has_entry(get_loss_key({lost_attempt.file, *attempt_id})));
    if (is_lost) return {};
    mark_unpublished({lost_attempt.file, *attempt_id});
  }
  return ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_replacement_key(lost_attempt),
                                                                       attempt_id.value_or(kCancellationText)));
}

Result<bool> DirectoryPublisher::is_published(const Attempt& first_attempt) {
  ASSIGN_OR_RETURN(const Publication publication, read_markers(first_attempt));
  if (publication.state != PublicationState::Pending) return publication.state == PublicationState::Complete;
  const Attempt& attempt = publication.attempt;
  // A tenant usually has no access to the staging area.
  if (file_system_.get_path_kind(get_staging_path(attempt)) == PathKind::Directory) return false;
  // Lists must keep the files that tenants took before the upgrade, and this function leads to no receipt.
  ASSIGN_OR_RETURN(const bool was_unpublished, backend_.has_entry(get_unpublished_key(attempt)));
  if (store_format_1::has_started_attempt(attempt.id) && !was_unpublished) return true;
  return file_system_.has_path(get_published_path(attempt));  // The proof follows the rename by one sync.
}

Result<> DirectoryPublisher::sync_rename(const Attempt& attempt) {
  // The tenant may have removed its directory since the rename.
  const Result<> result = file_system_.sync_directory(get_parent_path(get_published_path(attempt)));
  return !result && result.error().code == ErrorCode::NotFound ? sync_staging(attempt) : result;
}

Result<> DirectoryPublisher::sync_staging(const Attempt& attempt) {
  return ignore_error(ErrorCode::NotFound, file_system_.sync_directory(get_parent_path(get_staging_path(attempt))));
}

Result<std::unique_ptr<File>> DirectoryPublisher::open_staged_file(const CommittedAttempt& attempt) {
  ASSIGN_OR_RETURN(
      auto content,
      classify_failure(
          attempt, file_system_.open_file(get_staging_path(attempt) + "/" + attempt.release->name, OpenMode::Read)));
  RETURN_IF_ERROR(check_staged_size(*content, attempt, attempt.release->size));
  return content;
}

Result<std::unique_ptr<File>> DirectoryPublisher::classify_failure(const Attempt& attempt,
                                                                   Result<std::unique_ptr<File>> file) {
  if (!file &&
      file_system_.get_path_kind(get_staging_path(attempt)).value_or(PathKind::Directory) != PathKind::Directory)
    file.error().code = ErrorCode::NotFound;
  return file;
}

std::string DirectoryPublisher::get_path(const std::string& key) const {
  return fmt::format("{}/{}/{}", root_, kStoreStateDirectory, key);
}

std::string DirectoryPublisher::get_staging_path(const Attempt& attempt) const {
  return get_path(attempt.get_key(kStagingArea));
}

std::string DirectoryPublisher::get_published_path(const Attempt& attempt) const {
  return fmt::format("{}/{}/{}", root_, attempt.file.tenant, attempt.file.file_id);
}

}  // namespace crossflow
