#include "ground/ledger/release_protocol/ledger.hpp"

#include <array>
#include <tuple>
#include <utility>

#include "ground/ledger/release_protocol/history_event.hpp"
#include "ground/ledger/release_protocol/product_cancellation.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRecordSuffix = ".json";

std::string get_tenant_directory(const std::string& tenant) { return fmt::format("{}/{}", kLedgerArea, tenant); }

}  // namespace

std::string get_ledger_record_key(const FileKey& key) {
  return fmt::format("{}/{}{}", get_tenant_directory(key.tenant), key.file_id, kRecordSuffix);
}

bool LedgerEntry::may_concern_file(const DeliveryKey& key) const {
  return key.manifest_hash == Digest{} || may_be_same_file(record.key, key);
}

Result<std::optional<LedgerRecord>> LedgerEntry::get_final_record(const DeliveryKey& key) const {
  if (publication.state == PublicationState::Pending) {
    return make_error(ErrorCode::Conflict, "{} is being read back before its publication",
                      publication.attempt.get_key(kStagingArea));
  }
  if (publication.state == PublicationState::Unknown && may_concern_file(key)) {
    return make_error(ErrorCode::Conflict, "cannot tell whether {}/{} was published; run 'crossflow store resolve'",
                      key.file.tenant, key.file.file_id);
  }
  if (publication.state == PublicationState::Lost && may_concern_file(key)) return std::nullopt;
  LedgerRecord final_record = record;
  final_record.lacks_publication = publication.state != PublicationState::Complete;
  return final_record;
}

Result<std::optional<LedgerRecord>> Ledger::read_record(const FileKey& key) {
  RETURN_IF_ERROR(validate_file_key(key));
  const std::string record_key = get_ledger_record_key(key);
  ASSIGN_OR_RETURN(const auto text, backend_.read_record(record_key));
  if (!text) return std::nullopt;
  auto record = parse_ledger_record(*text);
  if (!record) return make_error(record.error().code, "{}: {}", record_key, record.error().message);
  if (record->key.file != key) {
    return make_error(ErrorCode::Corrupt, "{} holds the record {}", record_key,
                      get_ledger_record_key(record->key.file));
  }
  return std::move(*record);
}

Result<std::optional<LedgerEntry>> Ledger::finalize_entry(const FileKey& key) {
  ASSIGN_OR_RETURN(auto record, read_record(key));
  if (!record) return std::nullopt;
  if (!record->release) {
    RETURN_IF_ERROR(backend_.sync_records(get_tenant_directory(key.tenant)));  // Its creator may have crashed first.
    return LedgerEntry{std::move(*record)};
  }
  ASSIGN_OR_RETURN(Publication publication,
                   backend_.finish_publication({get_released_attempt(*record), &*record->release}));
  if (publication.state == PublicationState::Cancelled) return LedgerEntry{{.key = record->key}};
  // ReleaseLogImport covers the records without a position whose publication had ended before it.
  if (log_ && publication.state == PublicationState::Complete &&
      (log_->has_position(*record) || publication.has_staging_entry))
    RETURN_IF_ERROR(log_->log_releases(std::array{&std::as_const(*record)}).get_first_failure());
  if (publication.has_staging_entry) std::ignore = backend_.remove_staging_entry(publication.attempt);
  return LedgerEntry{std::move(*record), std::move(publication)};
}

Result<> Ledger::log_unresolved_release(const LedgerRecord& record) {
  if (!log_ || !log_->has_position(record)) return {};
  RETURN_IF_ERROR(mark_unresolved(backend_, get_released_attempt(record)));
  return log_->log_releases(std::array{&record}).get_first_failure();
}

Result<LedgerRecord> Ledger::finalize_winner(const LedgerRecord& proposal) {
  const FileKey& key = proposal.key.file;
  for (const bool may_replace : {true, false}) {
    ASSIGN_OR_RETURN(const auto entry, finalize_entry(key));
    if (!entry)
      return make_error(ErrorCode::Unavailable, "{} exists, but is not readable yet", get_ledger_record_key(key));
    ASSIGN_OR_RETURN(auto record, entry->get_final_record(proposal.key));
    if (record) return std::move(*record);
    if (!may_replace) break;
    RETURN_IF_ERROR(backend_.replace_attempt(entry->publication.attempt,
                                             proposal.release ? std::optional(proposal.attempt_id) : std::nullopt));
  }
  return make_error(ErrorCode::Corrupt, "the content of {} was lost before its publication",
                    get_ledger_record_key(key));
}

std::vector<Result<LedgerRecord>> Ledger::commit_records(std::vector<LedgerProposal> proposals) {
  std::vector<LedgerRecord*> proposed_records(proposals.size());
  std::ranges::transform(proposals, proposed_records.begin(), [](LedgerProposal& item) { return &item.record; });
  const auto announcement_keys = announce_product_files(backend_, proposed_records);
  if (!announcement_keys)
    return {proposals.size(), Result<LedgerRecord>(tl::make_unexpected(announcement_keys.error()))};
  std::vector<StoreRecord> records;
  std::vector<Attempt> attempts;
  for (const LedgerProposal& proposal : proposals) {
    if (proposal.record.release) attempts.push_back(get_released_attempt(proposal.record));
    records.push_back({get_ledger_record_key(proposal.record.key.file), encode_ledger_record(proposal.record)});
  }
  const std::vector<std::string> marker_keys = backend_.create_unpublished_markers(attempts);
  const BatchResults created = backend_.create_records(records);
  if (!announcement_keys->empty() && created.get_first_failure())
    std::ignore = backend_.remove_records(*announcement_keys);

  std::vector<CommittedAttempt> winners;
  std::vector<const LedgerRecord*> winning_records;
  for (std::size_t index = 0, attempt_index = 0; index < proposals.size(); ++index) {
    const auto& [record, verified_change_time] = proposals[index];
    if (!record.release) continue;
    const std::string& marker_key = marker_keys[attempt_index++];
    if (!created[index]) {
      if (!marker_key.empty()) std::ignore = backend_.remove_record(marker_key);
      continue;
    }
    winners.push_back({get_released_attempt(record), &*record.release, verified_change_time});
    winning_records.push_back(&record);
  }
  std::vector<Result<PublicationState>> states = backend_.publish_attempts(winners);
  if (log_) {
    std::vector<const LedgerRecord*> releases;
    for (std::size_t index = 0; index < winners.size(); ++index) {
      if (states[index] == PublicationState::Complete) releases.push_back(winning_records[index]);
    }
    const BatchResults logged = log_->log_releases(releases);
    for (std::size_t index = 0; Result<PublicationState> & state : states) {
      if (state == PublicationState::Complete) state = logged[index++].map([] { return PublicationState::Complete; });
    }
  }

  std::size_t winner_index = 0;
  const auto get_outcome = [&](std::size_t index) -> Result<LedgerRecord> {
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
    LedgerRecord& proposal = proposals[index].record;
    if (!created[index]) return finalize_winner(proposal);
    ASSIGN_OR_RETURN(const auto state, proposal.release ? states[winner_index++] : PublicationState::Complete);
    if (state == PublicationState::Pending) return finalize_winner(proposal);
    return std::move(proposal);
  };
  std::vector<Result<LedgerRecord>> outcomes;
  for (std::size_t index = 0; index < proposals.size(); ++index) outcomes.push_back(get_outcome(index));
  return outcomes;
}

LedgerProposal Ledger::make_proposal(const DeliveryKey& key, const ReleaseInfo& release, const Attempt& attempt,
                                     ChangeTime verified_change_time) const {
  return {{key, release, attempt.id, backend_.get_release_path(attempt, release.name),
           log_ ? std::optional(log_->get_position(key.file.tenant)) : std::nullopt},
          verified_change_time};
}

Result<std::vector<std::string>> Ledger::list_tenants() {
  ASSIGN_OR_RETURN(auto tenants, backend_.list_entries(std::string(kLedgerArea)));
  std::erase_if(tenants,
                [](const std::string& name) { return name == kHistoryEventTenant || !validate_tenant_name(name); });
  return tenants;
}

Result<> Ledger::visit_file_ids(const std::string& tenant, const EntryVisitor& visit) {
  RETURN_IF_ERROR(validate_tenant_name(tenant));
  return backend_.visit_entries(get_tenant_directory(tenant), [&](std::string_view name) {
    if (name.starts_with('.') || !name.ends_with(kRecordSuffix)) return Result<>();
    return visit(name.substr(0, name.size() - kRecordSuffix.size()));
  });
}

Result<std::vector<std::string>> Ledger::list_file_ids(const std::string& tenant) {
  std::vector<std::string> file_ids;
  RETURN_IF_ERROR(visit_file_ids(tenant, [&](std::string_view file_id) {
    file_ids.emplace_back(file_id);
    return Result<>();
  }));
  std::ranges::sort(file_ids);
  return file_ids;
}

}  // namespace crossflow
