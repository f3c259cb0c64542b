#include "ground/ledger/release_protocol/staging.hpp"

#include <functional>
#include <tuple>

#include "base/core/field_parser.hpp"
#include "ground/ledger/release_protocol/legacy_probe.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRegistrationArea = "elections";
constexpr std::string_view kDecisionName = "decision";
constexpr std::string_view kManifestName = "manifest";
/// A lease is renewed once this fraction of it has passed, and outlasts its duration by the same fraction.
constexpr std::int64_t kLeaseRenewalDivisor = 16;
constexpr std::size_t kMaxRenewedAttemptCount = 100'000;

std::string get_registration_key(const DeliveryKey& key) {
  return fmt::format("{}/{}/{}.{}", kRegistrationArea, key.file.tenant, key.file.file_id, to_hex(key.manifest_hash));
}

std::string get_lease_key(const Attempt& attempt, std::int64_t seconds) {
  return get_progress_key(attempt, fmt::format("lease_{}", seconds));
}

std::string to_string(AttemptDecision decision) { return decision == AttemptDecision::Commit ? "commit" : "collect"; }

std::int64_t to_unix_seconds(WallTime time) { return std::chrono::system_clock::to_time_t(time); }

/// No hash covers the satellite's name and the accept time in a manifest, and the ledger record signs them.
std::string append_checksum(std::string_view manifest) {
  const ByteView pieces[] = {as_byte_view(manifest)};
  return fmt::format("{}\n{:016x}", manifest, compute_content_checksum(pieces));
}

/// Omits the segments, which only the backend can list.
AttemptProgress parse_progress(std::span<const std::string> names) {
  AttemptProgress progress;
  for (std::string_view fields : names) {
    const std::string_view kind = take_field(fields, '_');
    progress.has_manifest |= kind == kManifestName;
    progress.has_decision |= kind == kDecisionName;
    if (std::int64_t seconds = 0; kind == "lease" && take_number(fields, '_', seconds))
      progress.lease_seconds = std::max(seconds, progress.lease_seconds.value_or(seconds));
  }
  return progress;
}

/// Calls `visit` for each entry AREA/TENANT/FILE_ID.SUFFIX. Continues after a failure, and returns the first one.
Result<> visit_area(StoreBackend& backend, std::string_view area,
                    const std::function<Result<>(const FileKey&, const std::string& suffix)>& visit) {
  Result<> first_failure;
  ASSIGN_OR_RETURN(const auto tenants, backend.list_entries(std::string(area)));
  for (const std::string& tenant : tenants) {
    const auto names = backend.list_entries(fmt::format("{}/{}", area, tenant));
    if (!names && first_failure) first_failure = tl::make_unexpected(names.error());
    for (const std::string& name : names.value_or(std::vector<std::string>())) {
      const std::size_t separator = name.rfind('.');
      const FileKey key{tenant, name.substr(0, separator)};
      if (separator == std::string::npos || !validate_file_key(key)) continue;
      Result<> result = visit(key, name.substr(separator + 1));
      if (first_failure) first_failure = std::move(result);
    }
  }
  return first_failure;
}

}  // namespace

Staging::Staging(StoreBackend& backend, Ledger& ledger, const DeliveryStoreSettings& settings)
    : backend_(backend),
      ledger_(ledger),
      lease_duration_seconds_(std::chrono::ceil<std::chrono::seconds>(settings.lease_duration).count()),
      attempt_ids_(settings.seed) {}

Attempt Staging::make_private_attempt(const FileKey& key) {
  return {key, Attempt::kWholeFilePrefix + attempt_ids_.draw_name()};
}

Result<std::optional<Registration>> Staging::find_registration(const DeliveryKey& key) {
  RETURN_IF_ERROR(validate_file_key(key.file));
  ASSIGN_OR_RETURN(const auto text, backend_.read_record(get_registration_key(key)));
  if (!text) return std::nullopt;
  std::string_view fields = *text;
  Registration registration{.file = {key}, .upload = {.attempt = {key.file, std::string(take_field(fields, '_'))}}};
  if (!validate_file_id(registration.upload.attempt.id) || !take_number(fields, '_', registration.file.size) ||
      !take_number(fields, '_', registration.file.segment_bytes) || !registration.file.has_valid_layout()) {
    RETURN_IF_ERROR(backend_.remove_record(get_registration_key(key)));
    return std::nullopt;
  }
  registration.upload.upload_id = fields;
  return registration;
}

Result<Registration> Staging::register_attempt(const StagedFile& file) {
  ASSIGN_OR_RETURN(auto registration, find_registration(file.key));
  if (!registration) {
    const Attempt attempt{file.key.file, Attempt::kRegisteredPrefix + attempt_ids_.draw_name()};
    const Result<std::string> upload_id = backend_.start_upload(attempt, file.size);
    const Result<> result = upload_id.and_then([&](const std::string& id) {
      return backend_.create_record(get_registration_key(file.key),
                                    fmt::format("{}_{}_{}_{}", attempt.id, file.size, file.segment_bytes, id));
    });
    if (result) {
      const std::lock_guard lock(mutex_);
      renewed_attempt_ids_.insert(attempt.id);
      return Registration{file, {attempt, *upload_id}, /*is_new=*/true};
    }
    ASSIGN_OR_RETURN(registration, find_registration(file.key));
    // Even after an error the record may have been created and used, so removal needs the decision.
    if (!registration || registration->upload.attempt.id != attempt.id) {
      std::ignore = abandon_registration({.file = file, .upload = {.attempt = attempt}});
    }
    if (!registration && result.error().code == ErrorCode::NoSpace)
      std::ignore = remove_attempts_without_manifest(file.key.file);
    if (!registration) RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
  }
  if (registration && registration->file == file) return *registration;
  if (registration) RETURN_IF_ERROR(abandon_registration(*registration));
  return make_error(ErrorCode::Unavailable, "the registration {} has ended", get_registration_key(file.key));
}

Result<> Staging::remove_attempts_without_manifest(const FileKey& file) {
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(fmt::format("{}/{}", kStagingArea, file.tenant)));
  for (const std::string& name : names) {
    const Attempt attempt{file, name.substr(name.rfind('.') + 1)};
    if (name != file.file_id + "." + attempt.id || !attempt.is_registered()) continue;
    ASSIGN_OR_RETURN(const auto progress_names, backend_.list_entries(attempt.get_key(kProgressArea)));
    if (parse_progress(progress_names).has_manifest) continue;
    ASSIGN_OR_RETURN(const bool may_collect, propose_decision(attempt, AttemptDecision::Collect));
    if (may_collect) RETURN_IF_ERROR(retire_attempt(attempt));
  }
  return {};
}

Result<> Staging::write_manifest(const Attempt& attempt, ByteView manifest) {
  const std::string text(as_string_view(manifest));
  return backend_.replace_record(get_progress_key(attempt, kManifestName),
                                 store_format_1::has_started_attempt(attempt.id) ? text : append_checksum(text));
}

Result<std::optional<std::string>> Staging::read_manifest(const Attempt& attempt) {
  ASSIGN_OR_RETURN(auto text, backend_.read_record(get_progress_key(attempt, kManifestName)));
  if (!text || store_format_1::has_started_attempt(attempt.id)) return text;
  const std::string manifest = text->substr(0, text->rfind('\n'));
  return append_checksum(manifest) == *text ? manifest : "";
}

Result<AttemptProgress> Staging::refresh_progress(const Registration& registration, WallTime now) {
  const Attempt& attempt = registration.upload.attempt;
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(attempt.get_key(kProgressArea)));
  AttemptProgress progress = parse_progress(names);
  ASSIGN_OR_RETURN(bool is_live, backend_.has_entry(attempt.get_key(kStagingArea)));
  if (is_live && progress.has_decision) {
    ASSIGN_OR_RETURN(const auto decision, backend_.read_record(get_progress_key(attempt, kDecisionName)));
    is_live = decision != to_string(AttemptDecision::Collect);
  }
  if (!is_live) {
    RETURN_IF_ERROR(retire_attempt(attempt));
    RETURN_IF_ERROR(end_registration(registration));
    return AttemptProgress{};
  }
  Result<StoredSegments> segments = backend_.list_segments(registration.upload, registration.file, names);
  if (!segments && segments.error().code == ErrorCode::NotFound)
    return abandon_registration(registration).map([] { return AttemptProgress{}; });
  ASSIGN_OR_RETURN(progress.segments, std::move(segments));
  // A collector starts the lease of an attempt without one, so a file that is about to be committed needs none.
  if (progress.lease_seconds || progress.segments.size() < registration.file.get_segment_count())
    std::ignore = renew_lease(attempt, progress, now);  // A full store still answers status queries.
  return progress;
}

void Staging::record_activity(const Registration& registration, WallTime now) {
  const Attempt& attempt = registration.upload.attempt;
  const std::int64_t period = to_unix_seconds(now) / (lease_duration_seconds_ / kLeaseRenewalDivisor + 1);
  std::unique_lock lock(mutex_);
  if (std::exchange(renewal_period_, period).value_or(period) != period ||
      renewed_attempt_ids_.size() > kMaxRenewedAttemptCount)
    renewed_attempt_ids_.clear();
  if (!renewed_attempt_ids_.insert(attempt.id).second) return;
  lock.unlock();
  const Result<> result = backend_.list_entries(attempt.get_key(kProgressArea)).and_then([&](const auto& names) {
    const AttemptProgress progress = parse_progress(names);
    return progress.lease_seconds ? renew_lease(attempt, progress, now) : Result<>();
  });
  lock.lock();
  if (!result) renewed_attempt_ids_.erase(attempt.id);
}

Result<> Staging::renew_lease(const Attempt& attempt, const AttemptProgress& progress, WallTime now) {
  const std::int64_t seconds = to_unix_seconds(now);
  if (progress.lease_seconds >= seconds - lease_duration_seconds_ / kLeaseRenewalDivisor) return {};
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_lease_key(attempt, seconds), "")));
  return progress.lease_seconds ? backend_.remove_record(get_lease_key(attempt, *progress.lease_seconds)) : Result<>();
}

Result<bool> Staging::propose_decision(const Attempt& attempt, AttemptDecision decision) {
  ASSIGN_OR_RETURN(const std::string registered_decision,
                   backend_.register_record(get_progress_key(attempt, kDecisionName), to_string(decision)));
  return registered_decision == to_string(decision);
}

Result<> Staging::abandon_registration(const Registration& registration) {
  ASSIGN_OR_RETURN(const bool may_collect, propose_decision(registration.upload.attempt, AttemptDecision::Collect));
  if (may_collect) RETURN_IF_ERROR(retire_attempt(registration.upload.attempt));
  return end_registration(registration);
}

Result<> Staging::end_registration(const Registration& registration) {
  // A pause between these two steps can end a newer registration. That costs progress, and its lease frees the attempt.
  ASSIGN_OR_RETURN(const auto current_registration, find_registration(registration.file.key));
  if (!current_registration || current_registration->upload.attempt.id != registration.upload.attempt.id) return {};
  return backend_.remove_record(get_registration_key(registration.file.key));
}

Result<> Staging::remove_staging(const DeliveryKey& key, const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const auto registration, find_registration(key));
  if (!registration) return {};
  const Attempt& attempt = registration->upload.attempt;
  if (attempt.id != record.attempt_id) RETURN_IF_ERROR(backend_.discard_attempt(attempt));
  RETURN_IF_ERROR(backend_.remove_record(get_registration_key(key)));
  return backend_.remove_directory(attempt.get_key(kProgressArea));
}

Result<> Staging::remove_released_upload(const Registration& registration, bool may_have_lease) {
  const Attempt& attempt = registration.upload.attempt;
  const std::string keys[] = {attempt.get_key(kStagingArea), get_registration_key(registration.file.key),
                              get_progress_key(attempt, kManifestName), get_progress_key(attempt, kDecisionName)};
  RETURN_IF_ERROR(backend_.remove_records(keys));
  return may_have_lease ? backend_.remove_directory(attempt.get_key(kProgressArea)) : Result<>();
}

Result<> Staging::retire_attempt(const Attempt& attempt) {
  // A release removes its attempt's decision, so a late collector can win a second one. The ledger exists by then.
  ASSIGN_OR_RETURN(const auto entry, finalize_entry(attempt.file));
  return remove_attempt(attempt, entry);
}

Result<std::optional<LedgerEntry>> Staging::finalize_entry(const FileKey& key) {
  while (true) {
    ASSIGN_OR_RETURN(auto entry, ledger_.finalize_entry(key));
    if (!entry || entry->publication.state != PublicationState::Pending) return entry;
  }
}

Result<> Staging::remove_attempt(const Attempt& attempt, const std::optional<LedgerEntry>& entry) {
  if (!entry || entry->publication.attempt.id != attempt.id) {
    // The attempt's decision proves nothing, because an operator may have deleted an earlier one.
    const bool is_superseded = entry && entry->publication.state == PublicationState::Complete;
    RETURN_IF_ERROR(is_superseded ? backend_.discard_attempt(attempt) : backend_.abort_attempt(attempt));
  }
  return attempt.is_registered() ? backend_.remove_directory(attempt.get_key(kProgressArea)) : Result<>();
}

Result<std::size_t> Staging::collect_attempts(BatchJournal& batches, WallTime now) {
  std::size_t collected_count = 0;
  const auto visit_attempt = [&](const FileKey& file, const std::string& attempt_id) -> Result<> {
    ASSIGN_OR_RETURN(const bool is_collected, collect_attempt({file, attempt_id}, now));
    collected_count += is_collected ? 1 : 0;
    return {};
  };
  const auto visit_progress = [&](const FileKey& file, const std::string& attempt_id) -> Result<> {
    const Attempt attempt{file, attempt_id};
    ASSIGN_OR_RETURN(const bool is_staged, backend_.has_entry(attempt.get_key(kStagingArea)));
    return is_staged ? Result<>() : backend_.remove_directory(attempt.get_key(kProgressArea));
  };
  for (const Result<>& result :
       {visit_area(backend_, kStagingArea, visit_attempt), visit_area(backend_, kPublicationArea, visit_attempt),
        visit_area(backend_, kProgressArea, visit_progress),
        visit_area(backend_, kRegistrationArea, std::bind_front(&Staging::collect_registration, this)),
        batches.collect_records([&](const Attempt& attempt) { return collect_attempt(attempt, now); }),
        collect_temporary_records()}) {
    RETURN_IF_ERROR(result);
  }
  return collected_count;
}

Result<bool> Staging::collect_attempt(const Attempt& attempt, WallTime now) {
  ASSIGN_OR_RETURN(const auto entry, finalize_entry(attempt.file));
  if (entry && entry->publication.state == PublicationState::Complete) {
    RETURN_IF_ERROR(remove_attempt(attempt, entry));
    return true;
  }
  if (!attempt.is_registered()) return false;
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(attempt.get_key(kProgressArea)));
  const AttemptProgress progress = parse_progress(names);
  if (!progress.lease_seconds) RETURN_IF_ERROR(renew_lease(attempt, progress, now));
  const std::int64_t expiry_seconds =
      to_unix_seconds(now) - lease_duration_seconds_ - lease_duration_seconds_ / kLeaseRenewalDivisor;
  if (!progress.lease_seconds || *progress.lease_seconds >= expiry_seconds) return false;
  ASSIGN_OR_RETURN(const bool may_collect, propose_decision(attempt, AttemptDecision::Collect));
  if (!may_collect) return false;
  RETURN_IF_ERROR(retire_attempt(attempt));
  return true;
}

Result<> Staging::collect_registration(const FileKey& file, const std::string& manifest_hash_hex) {
  const auto manifest_hash = parse_hex(manifest_hash_hex).and_then(to_digest);
  if (!manifest_hash) return {};
  ASSIGN_OR_RETURN(const auto registration, find_registration({file, *manifest_hash}));
  if (!registration) return {};
  ASSIGN_OR_RETURN(const bool is_staged, backend_.has_entry(registration->upload.attempt.get_key(kStagingArea)));
  if (is_staged) return {};
  RETURN_IF_ERROR(retire_attempt(registration->upload.attempt));
  return end_registration(*registration);
}

Result<> Staging::probe_write_access(std::uint64_t byte_count) {
  const std::string key = fmt::format("{}/probe_{}", kTemporaryArea, attempt_ids_.draw_name());
  ASSIGN_OR_RETURN(const std::uint64_t size, backend_.get_probe_size(byte_count));
  // The key is random, so an existing record is that of an earlier try whose reply was lost.
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(key, std::string(size, 'p'))));
  return backend_.remove_record(key);
}

Result<> Staging::collect_temporary_records() {
  // A temporary record lives for milliseconds, so one that two collections have seen belongs to a dead process.
  ASSIGN_OR_RETURN(auto names, backend_.list_entries(std::string(kTemporaryArea)));
  std::erase(names, kLegacyProbeName);
  std::unique_lock lock(mutex_);
  const std::vector<std::string> previous_names = std::exchange(previous_temporary_names_, names);
  lock.unlock();
  BatchResults results(previous_names.size());
  results.apply_step([&](std::size_t index) {
    return backend_.remove_record(fmt::format("{}/{}", kTemporaryArea, previous_names[index]));
  });
  return results.get_first_failure();
}

}  // namespace crossflow
