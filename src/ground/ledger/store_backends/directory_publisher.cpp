#include "ground/ledger/store_backends/directory_publisher.hpp"

#include <array>
#include <tuple>

#include "base/file_system/group_sync.hpp"
#include "base/file_system/path_attributes.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/ledger/store_backends/segment_records.hpp"

namespace crossflow {
namespace {

/// A damaged attempt is renamed, which excludes its publication by a node that has verified it earlier.
constexpr const char* kDamagedSuffix = "-damaged";
constexpr const char* kCancellationText = "cancelled";
/// A replacement record with this text is a fence: it excludes a replacement while a workspace can still be published.
/// Nodes that see no workspace can record a loss, but fail at this text. It is no attempt ID.
constexpr const char* kFenceText = "";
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
/// Behind a fence, these take the place of the two records above.
std::string get_workspace_loss_key(const Attempt& attempt) { return get_marker_key(attempt, "workspace-lost"); }
std::string get_successor_key(const Attempt& attempt) { return get_marker_key(attempt, "successor"); }
/// A missing proof shows nothing, because format 1 wrote none and a copy of the ledger may omit hidden files. So a node
/// that commits an attempt, or finds it unpublished, records that.
std::string get_unpublished_key(const Attempt& attempt) { return get_marker_key(attempt, "unpublished"); }

/// The intent of a claim has the nonce of its `workspace`.
std::string get_claim_intent_key(const Attempt& attempt, const std::string& workspace) {
  return fmt::format("{}/{}{}", kIntentDirectory, attempt.id, workspace.substr(workspace.rfind('-')));
}

bool is_damage(const Error& error) { return error.code == ErrorCode::Corrupt || error.code == ErrorCode::NotFound; }

}  // namespace

std::string get_proof_key(const Attempt& attempt) { return get_marker_key(attempt, "published"); }

/// Applies each step to the jobs that have not failed.
class DirectoryPublisher::Batch {
 public:
  Batch(std::span<Job> batch_jobs, std::unique_ptr<GroupSync> group_sync)
      : jobs(batch_jobs), results(batch_jobs.size()), group_sync_(std::move(group_sync)) {}

  void apply_step(const auto& step) {
    results.apply_step([&](std::size_t index) { return step(jobs[index]); });
  }
  void apply_tenant_step(const auto& step) {
    DirectoryMemo tenants;
    apply_step([&](const Job& job) {
      return tenants.run_once(job.attempt.file.tenant, [&](const std::string&) { return step(job.attempt); });
    });
  }
  /// Makes the batch's changes durable, by one group sync or else by `sync_job`.
  void apply_sync_step(const auto& sync_job) {
    Result<> result = group_sync_ ? group_sync_->sync_changes() : Result<>();
    apply_step([&](const Job& job) { return group_sync_ ? result : sync_job(job); });
  }

  const std::span<Job> jobs;
  BatchResults results;

 private:
  const std::unique_ptr<GroupSync> group_sync_;
};

DirectoryPublisher::DirectoryPublisher(StoreBackend& backend, FileSystem& file_system, std::string root,
                                       const DeliveryStoreSettings& settings)
    : backend_(backend),
      file_system_(file_system),
      root_(std::move(root)),
      area_(file_system, root_, settings.seed),
      origin_(file_system, root_, settings.seed),
      intent_names_(settings.seed),
      read_back_(settings) {}

BatchResults DirectoryPublisher::publish_attempts(std::span<const CommittedAttempt> attempts) {
  std::vector<Job> jobs;
  for (const CommittedAttempt& attempt : attempts) jobs.push_back({attempt, area_.draw_workspace(attempt)});
  return run_jobs(jobs);
}

BatchResults DirectoryPublisher::run_jobs(std::span<Job> jobs) {
  Batch batch(jobs, start_batch_sync(file_system_, get_path(std::string(kLedgerArea)), jobs.size()));
  batch.apply_tenant_step([&](const Attempt& attempt) { return prepare_tenant_directory(attempt); });
  claim_attempts(batch);
  batch.apply_step([&](Job& job) { return rename_to_tenant(job); });
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    if (!batch.results[index]) mark_unpublished(jobs[index].attempt);
  }
  // After a sync of only the tenant's directory, Btrfs would replay the rename without its tombstone.
  batch.apply_sync_step(
      [&](const Job& job) { return sync_entry(PublicationArea::get_release_directory(job.workspace)); });
  batch.apply_tenant_step([&](const Attempt& attempt) { return sync_entry(get_published_path(attempt)); });
  batch.apply_step([&](const Job& job) {
    // A rename between directories would take a lock of the whole volume.
    const Result<> result = file_system_.link_file(get_path(job.intent_key), get_path(get_proof_key(job.attempt)));
    return result ? result : prove_publication(job.attempt);
  });
  // The intent must outlast the marker, which would otherwise indicate a loss if the proof is deleted.
  batch.apply_step([&](const Job& job) {
    return backend_.remove_records(std::array{get_unpublished_key(job.attempt), get_replacement_key(job.attempt)});
  });
  batch.apply_tenant_step([&](const Attempt& attempt) {
    std::unique_lock lock(mutex_);
    failures_.erase(attempt.file.tenant);
    lock.unlock();
    return backend_.sync_records(get_parent_path(get_proof_key(attempt)));
  });
  batch.apply_step([&](const Job& job) { return backend_.remove_record(job.intent_key); });
  return std::move(batch.results);
}

Result<> DirectoryPublisher::prepare_tenant_directory(const Attempt& attempt) {
  const std::string directory = get_parent_path(get_published_path(attempt));
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(directory).and_then([&] {
    return restore_access_acl(file_system_, get_parent_path(get_staging_path(attempt)), directory);
  })));
  // A file that must wait stays in the staging area, where the nodes of every version can publish it.
  Result<> result = check_writable_directory(file_system_, directory);
  // Conflict tells the caller that the store itself works.
  if (!result && check_writable_directory(file_system_, get_path(std::string(kLedgerArea))))
    result.error().code = ErrorCode::Conflict;
  RETURN_IF_ERROR(result);
  return file_system_.sync_directory(get_parent_path(directory));
}

void DirectoryPublisher::claim_attempts(Batch& batch) {
  std::map<std::string, std::vector<std::string>> changed_directories;  // By workspace.
  std::string first_intent_key;
  batch.apply_step([&](Job& job) -> Result<> {
    if (job.is_resumed) {
      job.intent_key = fmt::format("{}/{}-{}", kIntentDirectory, job.attempt.id, intent_names_.draw_name());
    } else {
      job.intent_key = get_claim_intent_key(job.attempt, job.workspace);
      ASSIGN_OR_RETURN(changed_directories[job.workspace], area_.create_workspace(job.attempt, job.workspace));
    }
    // A link is cheaper than an inode.
    if (first_intent_key.empty() || !file_system_.link_file(get_path(first_intent_key), get_path(job.intent_key))) {
      ASSIGN_OR_RETURN(const std::string copy_id, origin_.read_copy_id());
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(job.intent_key, copy_id)));
      first_intent_key = job.intent_key;
    }
    return {};
  });
  batch.apply_tenant_step([&](const Attempt&) { return backend_.sync_records(std::string(kIntentDirectory)); });
  DirectoryMemo synced;
  batch.apply_sync_step([&](const Job& job) -> Result<> {
    for (const std::string& directory : changed_directories[job.workspace])
      RETURN_IF_ERROR(synced.run_once(directory, std::bind_front(&FileSystem::sync_directory, &file_system_)));
    return {};
  });
  batch.apply_step(
      [&](const Job& job) { return job.is_resumed ? Result<>() : area_.claim_attempt(job.attempt, job.workspace); });
  batch.apply_sync_step([&](const Job& job) { return file_system_.sync_directory(job.workspace); });
  for (std::size_t index = 0; index < batch.jobs.size(); ++index) {
    if (!batch.results[index] && !batch.jobs[index].intent_key.empty()) std::ignore = withdraw_job(batch.jobs[index]);
  }
}

Result<> DirectoryPublisher::withdraw_job(const Job& job) {
  if (!job.is_resumed) {
    // Without the intent of the claim, a node of an earlier version would record the attempt as lost.
    ASSIGN_OR_RETURN(const bool is_claimed, area_.has_claim(job.workspace));
    if (is_claimed) return {};
    std::ignore = remove_tree(file_system_, job.workspace);
  }
  RETURN_IF_ERROR(backend_.remove_record(job.intent_key));
  return backend_.sync_records(std::string(kIntentDirectory));
}

Result<> DirectoryPublisher::rename_to_tenant(Job& job) {
  const CommittedAttempt& attempt = job.attempt;
  const std::string directory = PublicationArea::get_release_directory(job.workspace);
  const auto withdraw = [&](const Error& error) -> Result<> {
    RETURN_IF_ERROR(withdraw_job(job));
    return tl::make_unexpected(error);
  };
  const auto content = classify_failure(directory, area_.remove_staged_link(job.attempt, job.workspace).and_then([&] {
    return open_staged_file(attempt, directory);
  }));
  if (!content) return withdraw(content.error());
  if (const Result<> result = check_change_time(**content, directory, attempt.verified_change_time); !result)
    return withdraw(result.error());
  // A node of an earlier version sees no workspace, so an operator can resolve a claimed attempt as lost through it.
  const Result<std::string> replacement = backend_.register_record(get_replacement_key(attempt), kFenceText);
  if (!replacement) return withdraw(replacement.error());
  if (*replacement != kFenceText) return withdraw({ErrorCode::NotFound, directory + " belongs to a replaced attempt"});

  if (const Result<> result =
          file_system_.rename_directory(directory, get_published_path(attempt), /*leaves_tombstone=*/true);
      !result) {
    const bool may_have_taken_effect =
        result.error().code != ErrorCode::NotFound && file_system_.get_path_kind(directory) != PathKind::Directory;
    if (may_have_taken_effect) return result;
    const bool is_occupied =
        result.error().code != ErrorCode::NotFound &&
        file_system_.get_path_kind(get_published_path(attempt)).value_or(PathKind::Absent) != PathKind::Absent;
    return withdraw({is_occupied ? ErrorCode::Conflict : result.error().code, result.error().message});
  }
  // A tenant that takes the file at once also alters the change time, but not the bytes.
  ASSIGN_OR_RETURN(const ChangeTime change_time, (*content)->get_change_time());
  if (change_time == attempt.verified_change_time) return {};
  ASSIGN_OR_RETURN(const bool is_intact, verify_content(attempt, **content));
  if (is_intact) return {};
  // The write may have preceded the rename. An intent without a tombstone gives the state Unknown.
  RETURN_IF_ERROR(remove_tree(file_system_, directory));
  RETURN_IF_ERROR(sync_entry(directory));
  return make_error(ErrorCode::NotFound, "{} has changed during its publication", directory);
}

Result<Publication> DirectoryPublisher::finish_publication(const CommittedAttempt& first_attempt) {
  ASSIGN_OR_RETURN(const Publication publication, read_markers(first_attempt));
  // The creator of a record or marker may have crashed before its sync. A publication must not outlive either.
  RETURN_IF_ERROR(backend_.sync_records(get_parent_path(get_proof_key(first_attempt))));
  const CommittedAttempt attempt{publication.attempt, first_attempt.release};
  if (publication.state == PublicationState::Complete) return check_proof(attempt);
  if (publication.state != PublicationState::Pending) return publication;

  // The content only moves from the staging area to a workspace and on to the tenant, so this order cannot miss it.
  std::string problem = attempt.get_key(kStagingArea) + " is missing";
  std::string directory = get_staging_path(attempt);
  ASSIGN_OR_RETURN(auto state, publish_directory({attempt, area_.draw_workspace(attempt)}, directory, problem));
  ASSIGN_OR_RETURN(const auto workspace, state ? std::nullopt : area_.find_claimed_workspace(attempt));
  if (workspace) {
    directory = PublicationArea::get_release_directory(*workspace);
    ASSIGN_OR_RETURN(state, publish_directory({attempt, *workspace, /*is_resumed=*/true}, directory, problem));
  }
  if (!state) return resolve_missing_attempt(attempt, directory, problem);
  return Publication{*state, publication.attempt, /*has_staging_entry=*/state == PublicationState::Complete};
}

Result<std::optional<PublicationState>> DirectoryPublisher::publish_directory(Job job, const std::string& directory,
                                                                              std::string& problem) {
  ASSIGN_OR_RETURN(PathKind kind, file_system_.get_path_kind(directory));
  if (kind != PathKind::Directory) return std::nullopt;
  RETURN_IF_ERROR(repeat_failure(job.attempt.file));
  mark_unpublished(job.attempt);
  const auto change_time = read_back_attempt(job.attempt, directory);
  if (!change_time && is_damage(change_time.error())) {
    problem = change_time.error().message;
    RETURN_IF_ERROR(
        ignore_error(ErrorCode::NotFound,
                     file_system_.rename_directory(directory, directory + kDamagedSuffix, /*leaves_tombstone=*/false)));
    return std::nullopt;
  }
  RETURN_IF_ERROR(change_time);
  if (!*change_time) return PublicationState::Pending;
  job.attempt.verified_change_time = **change_time;
  const Result<> result = publish_verified_attempt(job);
  if (result) {
    remove_obsolete_markers(job.attempt);
    return PublicationState::Complete;
  }
  ASSIGN_OR_RETURN(kind, file_system_.get_path_kind(directory));
  if (kind == PathKind::Directory) return tl::make_unexpected(result.error());
  return std::nullopt;
}

Result<bool> DirectoryPublisher::is_original_evidence(const std::string& key) {
  ASSIGN_OR_RETURN(const std::string copy_id, origin_.read_copy_id());
  if (copy_id.empty()) return backend_.has_entry(key);
  ASSIGN_OR_RETURN(const auto text, backend_.read_record(key));
  return text == copy_id;
}

Result<Publication> DirectoryPublisher::check_proof(const CommittedAttempt& attempt) {
  Publication publication{PublicationState::Complete, {attempt.file, attempt.id}};
  ASSIGN_OR_RETURN(const bool is_original, is_original_evidence(get_proof_key(attempt)));
  if (!is_original) {
    ASSIGN_OR_RETURN(const bool is_released, has_intact_release(attempt));
    if (!is_released) return Publication{PublicationState::Unknown, publication.attempt};
    RETURN_IF_ERROR(prove_publication(attempt));
  }
  publication.has_staging_entry = backend_.has_entry(attempt.get_key(kStagingArea)) == true ||
                                  !area_.list_workspaces(attempt).value_or(std::vector<std::string>()).empty();
  return publication;
}

Result<> DirectoryPublisher::renew_proof(const Attempt& first_attempt) {
  ASSIGN_OR_RETURN(const bool has_origin, backend_.has_entry(kOriginKey));
  ASSIGN_OR_RETURN(const std::string copy_id, has_origin ? origin_.read_copy_id() : std::string());
  if (copy_id.empty()) return {};
  ASSIGN_OR_RETURN(const auto record, Ledger(backend_).read_record(first_attempt.file));
  if (!record || !record->release || record->attempt_id != first_attempt.id) return {};
  ASSIGN_OR_RETURN(const Publication publication, read_markers(first_attempt));
  if (publication.state != PublicationState::Pending && publication.state != PublicationState::Complete) return {};
  return check_proof({publication.attempt, &*record->release}).map([](const Publication&) {});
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
    if (replacement == kFenceText) {
      ASSIGN_OR_RETURN(const bool is_workspace_lost, backend_.has_entry(get_workspace_loss_key(attempt)));
      return Publication{is_workspace_lost ? PublicationState::Lost : PublicationState::Pending, attempt};
    }
    if (replacement == kCancellationText) return Publication{PublicationState::Cancelled, attempt};
    if (!validate_file_id(*replacement)) break;
    attempt.id = *replacement;
  }
  return make_error(ErrorCode::Corrupt, "{} does not lead to an attempt within {} replacements",
                    get_replacement_key(attempt), kMaxReplacementCount);
}

Result<std::optional<ChangeTime>> DirectoryPublisher::read_back_attempt(const CommittedAttempt& attempt,
                                                                        const std::string& directory) {
  ASSIGN_OR_RETURN(const auto content, open_staged_file(attempt, directory));
  ASSIGN_OR_RETURN(const auto progress_names, backend_.list_entries(attempt.get_key(kProgressArea)));
  std::vector<ContentRange> ranges;
  std::uint64_t size = 0;
  for (const auto& [index, segment] : parse_segment_markers(progress_names)) {
    if (index != ranges.size() || !segment.checksum) break;
    ranges.push_back({size, segment.size, segment.checksum});
    size += segment.size;
  }
  if (size != attempt.release->size) ranges = {{.size = attempt.release->size, .sha256 = attempt.release->sha256}};
  return read_back_.verify_segments(attempt, *content, ranges, WallTime::clock::now());
}

Result<> DirectoryPublisher::publish_verified_attempt(Job job) {
  const CommittedAttempt& attempt = job.attempt;
  Result<> result = run_jobs({&job, 1})[0];
  if (result || result.error().code == ErrorCode::NotFound) return result;
  // A backup of a running store can hold a file both before and after its rename.
  if (result.error().code == ErrorCode::Conflict && has_intact_release(attempt).value_or(false)) {
    return prove_publication(attempt);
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
                                                                const std::string& directory,
                                                                const std::string& problem) {
  ASSIGN_OR_RETURN(const PublicationState state, infer_state(attempt, directory));
  RETURN_IF_ERROR(sync_entry(directory));
  Publication publication{state, {attempt.file, attempt.id}, state == PublicationState::Complete};
  if (state == PublicationState::Complete) RETURN_IF_ERROR(resolve_publication(attempt, /*was_published=*/true));
  if (state != PublicationState::Lost) return publication;
  const Result<> result = record_loss(attempt, problem + "\n");
  // The one call that creates the marker fails, because the operator must learn that the store loses data.
  if (result) {
    return make_error(ErrorCode::Corrupt, "{}/{} was lost between its commit and its publication: {}",
                      attempt.file.tenant, attempt.file.file_id, problem);
  }
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
  return publication;
}

Result<> DirectoryPublisher::record_loss(const Attempt& attempt, const std::string& text) {
  RETURN_IF_ERROR(
      ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_workspace_loss_key(attempt), text)));
  return backend_.create_record(get_loss_key(attempt), text);
}

Result<> DirectoryPublisher::resolve_publication(const Attempt& attempt, bool was_published) {
  if (was_published) {
    RETURN_IF_ERROR(prove_publication(attempt));
    if (const std::string key = get_replacement_key(attempt);
        backend_.read_record(key).value_or(std::nullopt) == kFenceText)
      std::ignore = backend_.remove_record(key);
  } else {
    if (store_format_1::has_started_attempt(attempt.id)) {
      const std::string key =
          fmt::format("{}/{}/{}", store_format_1::kLateReleaseArea, attempt.file.tenant, attempt.file.file_id);
      RETURN_IF_ERROR(backend_.replace_record(key, "\n"));
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, record_loss(attempt, "resolved by an operator\n")));
    RETURN_IF_ERROR(backend_.remove_record(get_proof_key(attempt)));  // A copy of the store can have one.
  }
  remove_obsolete_markers(attempt);
  return {};
}

Result<PublicationState> DirectoryPublisher::infer_state(const CommittedAttempt& attempt,
                                                         const std::string& directory) {
  ASSIGN_OR_RETURN(const bool is_damaged, file_system_.has_path(directory + kDamagedSuffix));
  if (is_damaged) return PublicationState::Lost;
  // The tombstone and the intent remain until the proof exists, so this order of reads cannot miss a publication.
  ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(directory));
  ASSIGN_OR_RETURN(const auto intent_keys, list_intent_keys(attempt));
  ASSIGN_OR_RETURN(const std::size_t unclaimed_count, count_unclaimed_intents(attempt, intent_keys));
  ASSIGN_OR_RETURN(const bool was_unpublished, is_original_evidence(get_unpublished_key(attempt)));
  // An intent shows in which copy of the store the tombstone was created.
  std::vector<std::string> evidence_keys = kind == PathKind::Other ? intent_keys : std::vector<std::string>();
  evidence_keys.push_back(get_proof_key(attempt));
  for (const std::string& key : evidence_keys) {
    ASSIGN_OR_RETURN(const bool is_original, is_original_evidence(key));
    if (is_original) return PublicationState::Complete;
  }
  ASSIGN_OR_RETURN(const bool is_released, has_intact_release(attempt));
  if (is_released) return PublicationState::Complete;
  const bool was_never_claimed =
      kind == PathKind::Absent && directory == get_staging_path(attempt) && unclaimed_count == intent_keys.size();
  return was_never_claimed && (was_unpublished || unclaimed_count > 0) ? PublicationState::Lost
                                                                       : PublicationState::Unknown;
}

Result<std::size_t> DirectoryPublisher::count_unclaimed_intents(const Attempt& attempt,
                                                                std::span<const std::string> intent_keys) {
  ASSIGN_OR_RETURN(const auto workspaces, area_.list_workspaces(attempt));
  std::size_t unclaimed_count = 0;
  for (const std::string& workspace : workspaces) {
    const std::string key = get_claim_intent_key(attempt, workspace);
    if (std::ranges::count(intent_keys, key) == 0) continue;
    ASSIGN_OR_RETURN(const bool is_claimed, area_.has_claim(workspace));
    ASSIGN_OR_RETURN(const PathKind kind,
                     file_system_.get_path_kind(PublicationArea::get_release_directory(workspace)));
    ASSIGN_OR_RETURN(const bool is_original, is_original_evidence(key));
    if (!is_claimed && kind == PathKind::Directory && is_original) ++unclaimed_count;
  }
  return unclaimed_count;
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
std::vector<std::string> DirectoryPublisher::create_unpublished_markers(std::span<const Attempt> attempts) {
  std::vector<std::string> keys(attempts.size());
  const Result<std::string> copy_id = origin_.read_copy_id();
  if (!copy_id) return keys;
  std::vector<StoreRecord> records;
  for (const Attempt& attempt : attempts) records.push_back({get_unpublished_key(attempt), *copy_id});
  const BatchResults created = backend_.create_records(records);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (created[index]) keys[index] = std::move(records[index].key);
  }
  return keys;
}

void DirectoryPublisher::mark_unpublished(const Attempt& attempt) {
  if (backend_.has_entry(get_proof_key(attempt)) != false) return;
  const std::string key = get_unpublished_key(attempt);
  if (backend_.has_entry(key) != true) create_unpublished_markers({&attempt, 1});
  std::ignore = backend_.sync_records(get_parent_path(key));
}

Result<> DirectoryPublisher::discard_attempt(const Attempt& attempt) {
  RETURN_IF_ERROR(backend_.remove_record(get_unpublished_key(attempt)));
  return area_.remove_workspaces(attempt);
}

void DirectoryPublisher::remove_obsolete_markers(const Attempt& attempt) {
  std::ignore = backend_.remove_record(get_unpublished_key(attempt));
  for (const std::string& key : list_intent_keys(attempt).value_or(std::vector<std::string>()))
    std::ignore = backend_.remove_record(key);
}

Result<bool> DirectoryPublisher::verify_content(const CommittedAttempt& attempt, File& content) {
  const ContentRange range{.size = attempt.release->size, .sha256 = attempt.release->sha256};
  const auto result = check_staged_size(content, attempt, range.size).and_then([&] {
    return read_back_.verify_segments(attempt, content, {&range, 1}, WallTime::clock::now());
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
  RETURN_IF_ERROR(sync_entry(get_published_path(attempt)));
  const std::string key = get_proof_key(attempt);
  ASSIGN_OR_RETURN(const std::string copy_id, origin_.read_copy_id());
  if (!copy_id.empty()) {
    // The marker of an earlier copy of the store would contradict this proof.
    ASSIGN_OR_RETURN(const auto marked_copy_id, read_unresolved_marker(backend_, attempt));
    if (marked_copy_id) RETURN_IF_ERROR(mark_unresolved(backend_, attempt));
    return backend_.replace_record(key, copy_id);
  }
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
  const std::string key = get_replacement_key(lost_attempt);
  const std::string text = attempt_id.value_or(kCancellationText);
  ASSIGN_OR_RETURN(const std::string replacement, backend_.register_record(key, text));
  if (replacement != kFenceText) return {};
  ASSIGN_OR_RETURN(const bool is_workspace_lost, backend_.has_entry(get_workspace_loss_key(lost_attempt)));
  if (!is_workspace_lost) return {};
  // Every node writes the same text here, so a late write changes nothing.
  ASSIGN_OR_RETURN(const std::string successor, backend_.register_record(get_successor_key(lost_attempt), text));
  return backend_.replace_record(key, successor);
}

Result<bool> DirectoryPublisher::is_published(const Attempt& first_attempt) {
  ASSIGN_OR_RETURN(const Publication publication, read_markers(first_attempt));
  if (publication.state != PublicationState::Pending && publication.state != PublicationState::Complete) return false;
  const Attempt& attempt = publication.attempt;
  ASSIGN_OR_RETURN(const auto marked_copy_id, read_unresolved_marker(backend_, attempt));
  if (publication.state == PublicationState::Complete) {
    // A resolution writes the ID of its copy of the store into the proof.
    ASSIGN_OR_RETURN(const auto proof, marked_copy_id ? backend_.read_record(get_proof_key(attempt)) : std::nullopt);
    return proof == marked_copy_id ? true : file_system_.has_path(get_published_path(attempt));
  }
  // A tenant usually has no access to the staging area.
  if (file_system_.get_path_kind(get_staging_path(attempt)) == PathKind::Directory) return false;
  if (const auto workspace = area_.find_claimed_workspace(attempt).value_or(std::nullopt);
      workspace &&
      file_system_.get_path_kind(PublicationArea::get_release_directory(*workspace)) == PathKind::Directory)
    return false;
  // Lists must keep the files that tenants took before the upgrade, and this function leads to no receipt.
  ASSIGN_OR_RETURN(const bool was_unpublished, backend_.has_entry(get_unpublished_key(attempt)));
  if (store_format_1::has_started_attempt(attempt.id) && !was_unpublished && !marked_copy_id) return true;
  return file_system_.has_path(get_published_path(attempt));  // The proof follows the rename by one sync.
}

Result<> DirectoryPublisher::sync_entry(const std::string& path) {
  return ignore_error(ErrorCode::NotFound, file_system_.sync_directory(get_parent_path(path)));
}

Result<std::unique_ptr<File>> DirectoryPublisher::open_staged_file(const CommittedAttempt& attempt,
                                                                   const std::string& directory) {
  ASSIGN_OR_RETURN(
      auto content,
      classify_failure(directory, file_system_.open_file(directory + "/" + attempt.release->name, OpenMode::Read)));
  RETURN_IF_ERROR(check_staged_size(*content, attempt, attempt.release->size));
  return content;
}

Result<std::unique_ptr<File>> DirectoryPublisher::classify_failure(const std::string& directory,
                                                                   Result<std::unique_ptr<File>> file) {
  if (!file && file_system_.get_path_kind(directory).value_or(PathKind::Directory) != PathKind::Directory)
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
