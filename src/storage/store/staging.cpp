#include "storage/store/staging.hpp"

#include <functional>
#include <tuple>

#include "base/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kElectionArea = "elections";
constexpr std::string_view kProgressArea = "progress";
constexpr std::string_view kDecisionName = "decision";
constexpr std::string_view kManifestName = "manifest";
constexpr char kPrivateAttemptPrefix = 'p';
constexpr char kElectedAttemptPrefix = 'e';
/// A lease is renewed once this fraction of it has passed, and outlasts its duration by the same fraction.
constexpr std::int64_t kLeaseRenewalDivisor = 16;

std::string get_election_key(const DeliveryKey& key) {
  return fmt::format("{}/{}/{}.{}", kElectionArea, key.file.tenant, key.file.file_id, to_hex(key.manifest_hash));
}

std::string get_progress_key(const Attempt& attempt, std::string_view name) {
  return fmt::format("{}/{}", attempt.get_key(kProgressArea), name);
}

std::string get_claim_key(const Attempt& attempt, std::uint64_t index) {
  return get_progress_key(attempt, fmt::format("claim_{}", index));
}

std::string get_lease_key(const Attempt& attempt, std::int64_t seconds) {
  return get_progress_key(attempt, fmt::format("lease_{}", seconds));
}

std::string get_start_key(const Attempt& attempt, std::int64_t seconds) {
  return get_progress_key(attempt, fmt::format("start_{}", seconds));
}

std::string to_string(AttemptDecision decision) { return decision == AttemptDecision::Commit ? "commit" : "collect"; }

std::int64_t to_unix_seconds(WallTime time) { return std::chrono::system_clock::to_time_t(time); }

std::int64_t to_unix_nanoseconds(WallTime time) { return time.time_since_epoch() / 1ns; }

/// Calls `visit` for each entry AREA/TENANT/FILE_ID.SUFFIX. Continues after a failure, and returns the first one.
Result<> visit_area(StoreBackend& backend, std::string_view area,
                    const std::function<Result<>(const FileKey&, const std::string& suffix)>& visit) {
  Result<> first_failure;
  ASSIGN_OR_RETURN(const auto tenants, backend.list_entries(std::string(area)));
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const auto names, backend.list_entries(fmt::format("{}/{}", area, tenant)));
    for (const std::string& name : names) {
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
  return {key, kPrivateAttemptPrefix + attempt_ids_.draw_name()};
}

Result<std::optional<Election>> Staging::find_election(const DeliveryKey& key) {
  RETURN_IF_ERROR(validate_file_key(key.file));
  ASSIGN_OR_RETURN(const auto text, backend_.read_record(get_election_key(key)));
  if (!text) return std::nullopt;
  std::string_view fields = *text;
  Election election{.key = key, .upload = {.attempt = {key.file, std::string(take_field(fields, '_'))}}};
  if (!validate_file_id(election.upload.attempt.id) || !take_number(fields, '_', election.size) ||
      !take_number(fields, '_', election.segment_bytes)) {
    RETURN_IF_ERROR(backend_.remove_record(get_election_key(key)));
    return std::nullopt;
  }
  election.upload.upload_id = fields;
  return election;
}

Result<Election> Staging::elect_attempt(const StagedFile& file, WallTime now) {
  ASSIGN_OR_RETURN(auto election, find_election(file.key));
  if (!election) {
    const Attempt attempt{file.key.file, kElectedAttemptPrefix + attempt_ids_.draw_name()};
    const Result<> result = backend_.start_upload(attempt, file.size).and_then([&](const std::string& upload_id) {
      // An attempt without this record is read back, so a failure costs only time.
      std::ignore = backend_.create_record(get_start_key(attempt, to_unix_seconds(now)), "");
      return backend_.create_record(get_election_key(file.key),
                                    fmt::format("{}_{}_{}_{}", attempt.id, file.size, file.segment_bytes, upload_id));
    });
    ASSIGN_OR_RETURN(election, find_election(file.key));
    // Even after an error the record may have been created and used, so removal needs the decision.
    if (!election || election->upload.attempt.id != attempt.id) {
      std::ignore = abandon_election({.key = file.key, .upload = {.attempt = attempt}});
    }
    if (!election) RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
  }
  if (election && election->size == file.size && election->segment_bytes == file.segment_bytes) return *election;
  if (election) RETURN_IF_ERROR(abandon_election(*election));
  return make_error(ErrorCode::Unavailable, "the election {} has ended", get_election_key(file.key));
}

Result<> Staging::write_segment(const Election& election, std::uint32_t index, const Digest& hash,
                                ContentPieces content) {
  // The claim makes all writers of a segment write the same bytes, however late one of them wakes.
  const Attempt& attempt = election.upload.attempt;
  const std::string hash_hex = to_hex(hash);
  ASSIGN_OR_RETURN(const std::string claimed_hash_hex, backend_.elect_record(get_claim_key(attempt, index), hash_hex));
  if (claimed_hash_hex != hash_hex) {
    return make_error(ErrorCode::Conflict, "segment {} has hash {}, expected {}", index, hash_hex, claimed_hash_hex);
  }
  const StagedFile file{election.key, election.size, election.segment_bytes};
  RETURN_IF_ERROR(record_foreign_write(attempt, election.upload.upload_id));
  RETURN_IF_ERROR(backend_.write_segment(election.upload, file, index, content));
  return write_progress_record(attempt, fmt::format("segment_{}_{}", index, hash_hex));
}

Result<bool> Staging::has_claim(const Attempt& attempt, std::uint64_t index) {
  return backend_.has_entry(get_claim_key(attempt, index));
}

Result<> Staging::write_manifest(const Attempt& attempt, ByteView manifest) {
  return write_progress_record(attempt, kManifestName, as_string_view(manifest));
}

Result<std::optional<std::string>> Staging::read_manifest(const Attempt& attempt) {
  return backend_.read_record(get_progress_key(attempt, kManifestName));
}

Result<AttemptProgress> Staging::read_progress(const Attempt& attempt) {
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(attempt.get_key(kProgressArea)));
  AttemptProgress progress;
  for (std::string_view fields : names) {
    const std::string_view kind = take_field(fields, '_');
    progress.has_manifest |= kind == kManifestName;
    progress.has_decision |= kind == kDecisionName;
    std::int64_t seconds = 0;
    if (kind == "lease" && take_number(fields, '_', seconds)) {
      progress.lease_seconds = std::max(seconds, progress.lease_seconds.value_or(seconds));
    }
    if (std::uint32_t index = 0; kind == "segment" && take_number(fields, '_', index)) {
      progress.segments[index] = fields;
    }
    if (kind == "start" && take_number(fields, '_', seconds)) progress.start_seconds = seconds;
    if (ReadBackRecord record; kind == "verified" && take_number(fields, '_', record.seconds) &&
                               take_number(fields, '_', record.segment_count) &&
                               take_number(fields, '_', record.modification_ns)) {
      progress.read_backs.push_back(record);
    }
  }
  return progress;
}

Result<bool> Staging::needs_read_back(const Attempt& attempt, const AttemptProgress& progress, const std::string& name,
                                      WallTime min_start_time) {
  if (!progress.start_seconds || *progress.start_seconds < to_unix_seconds(min_start_time)) return true;
  ASSIGN_OR_RETURN(const bool has_foreign_write, record_foreign_write(attempt, name));
  if (has_foreign_write) return true;
  // Since `progress` was read, another node may have recorded a foreign write and overwritten its evidence.
  return backend_.has_entry(get_start_key(attempt, *progress.start_seconds)).map(std::logical_not());
}

std::optional<std::size_t> Staging::count_segments_verified_since(const AttemptProgress& progress, WallTime time,
                                                                  WallTime modification_time) {
  std::uint32_t max_count = 0;
  bool has_recent_record = false;
  for (const ReadBackRecord& record : progress.read_backs) {
    if (record.seconds < to_unix_seconds(time)) continue;
    has_recent_record = true;
    if (record.modification_ns == to_unix_nanoseconds(modification_time))
      max_count = std::max(max_count, record.segment_count);
  }
  if (has_recent_record && max_count == 0) return std::nullopt;
  return max_count;
}

Result<> Staging::record_verified_count(const Attempt& attempt, std::size_t segment_count, WallTime modification_time,
                                        WallTime now) {
  return write_progress_record(attempt, fmt::format("verified_{}_{}_{}", to_unix_seconds(now), segment_count,
                                                    to_unix_nanoseconds(modification_time)));
}

Result<bool> Staging::record_foreign_write(const Attempt& attempt, const std::string& name) {
  ASSIGN_OR_RETURN(const bool has_foreign_write, backend_.has_foreign_write(attempt, name));
  if (!has_foreign_write) return false;
  ASSIGN_OR_RETURN(const AttemptProgress progress, read_progress(attempt));
  if (progress.start_seconds) RETURN_IF_ERROR(backend_.remove_record(get_start_key(attempt, *progress.start_seconds)));
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, backend_.sync_records(attempt.get_key(kProgressArea))));
  return true;
}

Result<> Staging::write_progress_record(const Attempt& attempt, std::string_view name, std::string_view text) {
  return ignore_error(ErrorCode::AlreadyExists,
                      backend_.create_record(get_progress_key(attempt, name), std::string(text)));
}

Result<AttemptProgress> Staging::refresh_progress(const Election& election, WallTime now) {
  const Attempt& attempt = election.upload.attempt;
  ASSIGN_OR_RETURN(AttemptProgress progress, read_progress(attempt));
  ASSIGN_OR_RETURN(bool is_live, backend_.has_entry(attempt.get_key(kStagingArea)));
  if (is_live && progress.has_decision) {
    ASSIGN_OR_RETURN(const auto decision, backend_.read_record(get_progress_key(attempt, kDecisionName)));
    is_live = decision != to_string(AttemptDecision::Collect);
  }
  if (!is_live) {
    RETURN_IF_ERROR(retire_attempt(attempt));
    RETURN_IF_ERROR(end_election(election));
    return AttemptProgress{};
  }
  std::ignore = renew_lease(attempt, progress, now);  // A full store still answers status queries.
  return progress;
}

Result<> Staging::renew_lease(const Attempt& attempt, const AttemptProgress& progress, WallTime now) {
  const std::int64_t seconds = to_unix_seconds(now);
  if (progress.lease_seconds >= seconds - lease_duration_seconds_ / kLeaseRenewalDivisor) return {};
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(get_lease_key(attempt, seconds), "")));
  return progress.lease_seconds ? backend_.remove_record(get_lease_key(attempt, *progress.lease_seconds)) : Result<>();
}

Result<bool> Staging::propose_decision(const Attempt& attempt, AttemptDecision decision) {
  ASSIGN_OR_RETURN(const std::string elected_decision,
                   backend_.elect_record(get_progress_key(attempt, kDecisionName), to_string(decision)));
  return elected_decision == to_string(decision);
}

Result<> Staging::abandon_election(const Election& election) {
  ASSIGN_OR_RETURN(const bool may_collect, propose_decision(election.upload.attempt, AttemptDecision::Collect));
  if (may_collect) RETURN_IF_ERROR(retire_attempt(election.upload.attempt));
  return end_election(election);
}

Result<> Staging::end_election(const Election& election) {
  // A pause between these two steps can end a newer election. That costs progress, and its lease frees the attempt.
  ASSIGN_OR_RETURN(const auto current_election, find_election(election.key));
  if (!current_election || current_election->upload.attempt.id != election.upload.attempt.id) return {};
  return backend_.remove_record(get_election_key(election.key));
}

Result<> Staging::remove_remains(const DeliveryKey& key, const LedgerRecord& record) {
  ASSIGN_OR_RETURN(const auto election, find_election(key));
  if (!election) return {};
  const Attempt& attempt = election->upload.attempt;
  if (attempt.id != record.attempt_id) RETURN_IF_ERROR(backend_.discard_attempt(attempt));
  RETURN_IF_ERROR(backend_.remove_record(get_election_key(key)));
  return backend_.remove_directory(attempt.get_key(kProgressArea));
}

Result<> Staging::retire_attempt(const Attempt& attempt) {
  // A release removes its attempt's decision, so a late collector can win a second one. The ledger exists by then.
  ASSIGN_OR_RETURN(const auto record, ledger_.read_record(attempt.file));
  if (record) RETURN_IF_ERROR(ledger_.finalize_record(*record));
  if (!record || record->attempt_id != attempt.id) RETURN_IF_ERROR(backend_.discard_attempt(attempt));
  return backend_.remove_directory(attempt.get_key(kProgressArea));
}

Result<std::size_t> Staging::collect_attempts(WallTime now) {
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
       {visit_area(backend_, kStagingArea, visit_attempt), visit_area(backend_, kProgressArea, visit_progress),
        visit_area(backend_, kElectionArea, std::bind_front(&Staging::collect_election, this)),
        collect_temporary_records()}) {
    RETURN_IF_ERROR(result);
  }
  return collected_count;
}

Result<bool> Staging::collect_attempt(const Attempt& attempt, WallTime now) {
  ASSIGN_OR_RETURN(const auto record, ledger_.read_record(attempt.file));
  if (!record) {
    if (!attempt.id.starts_with(kElectedAttemptPrefix)) return false;
    ASSIGN_OR_RETURN(const AttemptProgress progress, read_progress(attempt));
    if (!progress.lease_seconds) RETURN_IF_ERROR(renew_lease(attempt, progress, now));
    const std::int64_t expiry_seconds =
        to_unix_seconds(now) - lease_duration_seconds_ - lease_duration_seconds_ / kLeaseRenewalDivisor;
    if (!progress.lease_seconds || *progress.lease_seconds >= expiry_seconds) return false;
    ASSIGN_OR_RETURN(const bool may_collect, propose_decision(attempt, AttemptDecision::Collect));
    if (!may_collect) return false;
  }
  RETURN_IF_ERROR(retire_attempt(attempt));
  return true;
}

Result<> Staging::collect_election(const FileKey& file, const std::string& manifest_hash_hex) {
  const auto manifest_hash = parse_hex(manifest_hash_hex).and_then(to_digest);
  if (!manifest_hash) return {};
  ASSIGN_OR_RETURN(const auto election, find_election({file, *manifest_hash}));
  if (!election) return {};
  ASSIGN_OR_RETURN(const bool is_staged, backend_.has_entry(election->upload.attempt.get_key(kStagingArea)));
  return is_staged ? Result<>() : end_election(*election);
}

Result<> Staging::probe_write_access(std::uint64_t byte_count) {
  const std::string key = fmt::format("{}/probe_{}", kTemporaryArea, attempt_ids_.draw_name());
  RETURN_IF_ERROR(backend_.create_record(key, std::string(byte_count, 'p')));
  return backend_.remove_record(key);
}

Result<> Staging::collect_temporary_records() {
  // A temporary record lives for milliseconds, so one that two collections have seen belongs to a dead process.
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(std::string(kTemporaryArea)));
  std::unique_lock lock(mutex_);
  const std::vector<std::string> previous_names = std::exchange(previous_temporary_names_, names);
  lock.unlock();
  for (const std::string& name : previous_names) {
    RETURN_IF_ERROR(backend_.remove_record(fmt::format("{}/{}", kTemporaryArea, name)));
  }
  return {};
}

}  // namespace crossflow
