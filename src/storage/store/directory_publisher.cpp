#include "storage/store/directory_publisher.hpp"

#include <tuple>

#include "storage/store/segment_records.hpp"

namespace crossflow {
namespace {

/// An empty file beside a staged attempt, from just before its rename until the rename has failed or is proved.
constexpr const char* kIntentInfix = "-publishing-";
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

std::string get_proof_key(const Attempt& attempt) { return get_marker_key(attempt, "published"); }
std::string get_loss_key(const Attempt& attempt) { return get_marker_key(attempt, "lost"); }
std::string get_replacement_key(const Attempt& attempt) { return get_marker_key(attempt, "replacement"); }
/// Format 1 wrote no proofs, so its missing attempts count as published unless they have this marker.
std::string get_unpublished_key(const Attempt& attempt) { return get_marker_key(attempt, "unpublished"); }

bool is_damage(const Error& error) { return error.code == ErrorCode::Corrupt || error.code == ErrorCode::NotFound; }

}  // namespace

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
  std::vector<std::string> intent_paths(attempts.size());
  apply_tenant_step([&](const Attempt& attempt) {
    const std::string directory = get_parent_path(get_published_path(attempt));
    return ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(directory)).and_then([&] {
      return file_system_.sync_directory(get_parent_path(directory));
    });
  });
  results.apply_step([&](std::size_t index) -> Result<> {
    intent_paths[index] = get_staging_path(attempts[index]) + kIntentInfix + intent_names_.draw_name();
    RETURN_IF_ERROR(file_system_.open_file(intent_paths[index], OpenMode::Create));
    return {};
  });
  apply_tenant_step([&](const Attempt& attempt) { return sync_staging(attempt); });
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if (!results[index] && !intent_paths[index].empty()) std::ignore = file_system_.remove_path(intent_paths[index]);
  }
  results.apply_step([&](std::size_t index) { return rename_to_tenant(attempts[index], intent_paths[index]); });
  apply_tenant_step([&](const Attempt& attempt) { return sync_rename(attempt); });
  results.apply_step([&](std::size_t index) {
    const Result<> result = file_system_.rename_path(intent_paths[index], get_path(get_proof_key(attempts[index])));
    return result ? result : prove_publication(attempts[index]);
  });
  apply_tenant_step([&](const Attempt& attempt) {
    std::unique_lock lock(mutex_);
    failures_.erase(attempt.file.tenant);
    lock.unlock();
    return sync_staging(attempt);
  });
  return results;
}

Result<> DirectoryPublisher::rename_to_tenant(const CommittedAttempt& attempt, const std::string& intent_path) {
  // Several syncs have passed since the read-back, and a rename would also succeed for an emptied directory.
  const auto content = open_staged_file(attempt);
  Result<> result = content.and_then(
      [&](const auto&) { return file_system_.rename_path(get_staging_path(attempt), get_published_path(attempt)); });
  if (result) return {};
  if (content && result.error().code != ErrorCode::NotFound) {
    ASSIGN_OR_RETURN(const bool is_staged, file_system_.has_path(get_staging_path(attempt)));
    if (!is_staged) return {};  // The rename has taken effect despite its error.
  }
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.remove_path(intent_path)));
  RETURN_IF_ERROR(sync_staging(attempt));
  return result;
}

Result<Publication> DirectoryPublisher::finish_publication(const CommittedAttempt& first_attempt) {
  ASSIGN_OR_RETURN(Publication publication, read_markers(first_attempt));
  // The creator of a record or marker may have crashed before its sync. A publication must not outlive either.
  RETURN_IF_ERROR(backend_.sync_records(get_parent_path(get_proof_key(first_attempt))));
  if (publication.state != PublicationState::Pending) return publication;

  const CommittedAttempt attempt{publication.attempt, first_attempt.release};
  const std::string staging_path = get_staging_path(attempt);
  ASSIGN_OR_RETURN(bool is_staged, file_system_.has_path(staging_path));
  if (is_staged) {
    RETURN_IF_ERROR(repeat_failure(attempt.file));
    if (attempt.has_format_1())
      RETURN_IF_ERROR(
          ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_unpublished_key(attempt), "\n")));
    const Result<bool> is_verified = read_back_attempt(attempt);
    if (!is_verified && is_damage(is_verified.error())) {
      RETURN_IF_ERROR(
          ignore_error(ErrorCode::NotFound, file_system_.rename_path(staging_path, staging_path + kDamagedSuffix)));
      return resolve_missing_attempt(attempt, is_verified.error().message);
    }
    RETURN_IF_ERROR(is_verified);
    if (!*is_verified) return publication;
    const Result<> result = publish_verified_attempt(attempt);
    if (result) return Publication{PublicationState::Complete, publication.attempt};
    ASSIGN_OR_RETURN(is_staged, file_system_.has_path(staging_path));
    if (is_staged) return tl::make_unexpected(result.error());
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

Result<bool> DirectoryPublisher::read_back_attempt(const CommittedAttempt& attempt) {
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
  if (result) return {};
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
  ASSIGN_OR_RETURN(const bool has_evidence, has_publication_evidence(attempt));
  Publication publication{has_evidence ? PublicationState::Complete : PublicationState::Lost,
                          {attempt.file, attempt.id}};
  if (has_evidence) {
    RETURN_IF_ERROR(prove_publication(attempt));
    return publication;
  }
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

Result<bool> DirectoryPublisher::has_publication_evidence(const CommittedAttempt& attempt) {
  const std::string name = fmt::format("{}.{}", attempt.file.file_id, attempt.id);
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(get_parent_path(attempt.get_key(kStagingArea))));
  if (std::ranges::binary_search(names, name + kDamagedSuffix)) return false;
  const auto intent = std::ranges::lower_bound(names, name + kIntentInfix);
  if (intent != names.end() && intent->starts_with(name + kIntentInfix)) return true;
  // An intent becomes the proof, so this order of reads cannot miss both.
  ASSIGN_OR_RETURN(const bool has_proof, backend_.has_entry(get_proof_key(attempt)));
  ASSIGN_OR_RETURN(const bool was_unpublished, backend_.has_entry(get_unpublished_key(attempt)));
  if (has_proof || (attempt.has_format_1() && !was_unpublished)) return true;
  return has_intact_release(attempt);
}

Result<bool> DirectoryPublisher::has_intact_release(const CommittedAttempt& attempt) {
  const ContentRange range{.size = attempt.release->size, .sha256 = attempt.release->sha256};
  const auto verify_content = [&](const std::unique_ptr<File>& content) -> Result<bool> {
    RETURN_IF_ERROR(check_staged_size(*content, attempt, range.size));
    RETURN_IF_ERROR(content->sync_data());
    return read_back_.verify_segments(attempt, *content, {&range, 1});
  };
  Result<bool> is_intact =
      backend_.open_release(backend_.get_release_path(attempt, attempt.release->name)).and_then(verify_content);
  if (!is_intact && is_damage(is_intact.error())) return false;
  return is_intact;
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
  }
  return ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_replacement_key(lost_attempt),
                                                                       attempt_id.value_or(kCancellationText)));
}

Result<bool> DirectoryPublisher::is_published(const Attempt& first_attempt) {
  ASSIGN_OR_RETURN(const Publication publication, read_markers(first_attempt));
  if (publication.state != PublicationState::Pending) return publication.state == PublicationState::Complete;
  const Attempt& attempt = publication.attempt;
  // A tenant usually has no access to the staging area.
  if (file_system_.has_path(get_staging_path(attempt)).value_or(false)) return false;
  ASSIGN_OR_RETURN(const bool was_unpublished, backend_.has_entry(get_unpublished_key(attempt)));
  if (attempt.has_format_1() && !was_unpublished) return true;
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
  ASSIGN_OR_RETURN(auto content,
                   file_system_.open_file(get_staging_path(attempt) + "/" + attempt.release->name, OpenMode::Read));
  RETURN_IF_ERROR(check_staged_size(*content, attempt, attempt.release->size));
  return content;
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
