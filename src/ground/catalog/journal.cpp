#include "ground/catalog/journal.hpp"

#include <utility>

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/journal.pb.h"

namespace crossflow {
namespace {

/// A running writer can win the race for the next entry, but it stops at its next transaction.
constexpr int kMaxSealTryCount = 100;

void encode_proposal(const Proposal& proposal, journal::Entry& entry) {
  const LedgerRecord& record = proposal.record;
  journal::Proposal& output = *entry.add_proposals();
  output.set_number(proposal.number);
  output.set_claim_number(proposal.claim_number);
  output.set_tenant(record.key.file.tenant);
  output.set_file_id(record.key.file.file_id);
  output.set_manifest_hash(std::string(as_string_view(record.key.manifest_hash)));
  output.set_is_product(proposal.is_product);
  output.set_entry_number(proposal.entry_number);
  output.set_is_copied(proposal.has_copy);
  if (proposal.is_copy()) {
    output.mutable_copy()->set_attempt_id(proposal.copy_attempt_id);
    output.mutable_copy()->set_origin_store_index(record.store_index);
    output.mutable_copy()->set_is_removed(proposal.is_copy_removed);
  }
  if (!record.release) return output.set_cancellation(encode_cancellation(record.cancellation));
  journal::Release& release = *output.mutable_release();
  release.set_attempt_id(record.attempt_id);
  release.set_name(record.release->name);
  release.set_size(record.release->size);
  release.set_sha256(std::string(as_string_view(record.release->sha256)));
  release.set_satellite(record.release->satellite);
  release.set_accept_time(encode_stored_time(record.release->accept_time));
  release.set_release_time(encode_stored_time(record.release->release_time));
  if (record.release->deadline) release.set_deadline(encode_stored_time(*record.release->deadline));
  release.mutable_metadata()->insert(record.release->metadata.begin(), record.release->metadata.end());
  release.set_signature(std::string(as_string_view(record.release->signature)));
  const std::string_view certificate = as_string_view(record.release->certificate);
  const auto position = std::ranges::find(entry.certificates(), certificate);
  release.set_certificate_index(position - entry.certificates().begin());
  if (position == entry.certificates().end()) entry.add_certificates(std::string(certificate));
}

journal::Entry encode_entry(EntryKind kind, std::span<const Proposal* const> proposals,
                            const ProposalOutcomes& outcomes, const std::string& copy_id) {
  journal::Entry entry;
  entry.set_copy_id(copy_id);
  entry.set_kind(static_cast<journal::Entry::Kind>(kind));
  for (const Proposal* proposal : proposals) encode_proposal(*proposal, entry);
  for (const auto& [number, outcome] : outcomes) {
    if (outcome == ProposalOutcome::Won) entry.add_won_numbers(number);
    if (outcome == ProposalOutcome::Void) entry.add_void_numbers(number);
    if (outcome == ProposalOutcome::Unresolved) entry.add_unresolved_numbers(number);
  }
  return entry;
}

Result<Proposal> parse_proposal(const journal::Proposal& input, const journal::Entry& entry) {
  Proposal proposal{.is_product = input.is_product(), .number = input.number(), .claim_number = input.claim_number()};
  LedgerRecord& record = proposal.record;
  record.key.file = {input.tenant(), input.file_id()};
  ASSIGN_OR_RETURN(record.key.manifest_hash, to_digest(as_byte_view(input.manifest_hash())));
  proposal.has_copy = input.is_copied();
  if (input.has_copy()) {
    proposal.copy_attempt_id = input.copy().attempt_id();
    proposal.is_copy_removed = input.copy().is_removed();
    record.store_index = input.copy().origin_store_index();
    RETURN_IF_ERROR(validate_file_id(proposal.copy_attempt_id));
  }
  if (input.has_release()) {
    const journal::Release& release = input.release();
    if (std::cmp_greater_equal(release.certificate_index(), entry.certificates_size()))
      return make_error(ErrorCode::Corrupt, "certificate_index {} is out of range", release.certificate_index());
    record.attempt_id = release.attempt_id();
    record.release = {
        .name = release.name(),
        .size = release.size(),
        .satellite = release.satellite(),
        .accept_time = parse_stored_time(release.accept_time()),
        .release_time = parse_stored_time(release.release_time()),
        .metadata = {release.metadata().begin(), release.metadata().end()},
        .signature = to_bytes(as_byte_view(release.signature())),
        .certificate = to_bytes(as_byte_view(entry.certificates(static_cast<int>(release.certificate_index()))))};
    if (release.has_deadline()) record.release->deadline = parse_stored_time(release.deadline());
    ASSIGN_OR_RETURN(record.release->sha256, to_digest(as_byte_view(release.sha256())));
    RETURN_IF_ERROR(validate_file_id(record.attempt_id));
  } else {
    ASSIGN_OR_RETURN(record.cancellation, parse_cancellation(input.cancellation()));
  }
  RETURN_IF_ERROR(validate_record(record));
  return proposal;
}

Error make_missing_entry_error(const SessionName& session, std::uint64_t entry_number) {
  return {ErrorCode::Conflict,
          fmt::format("it is older than the fleet's receipts, or incomplete: it has no intact {}/{}",
                      kStoreStateDirectory, get_entry_key(session, entry_number))};
}

/// Reads a session's entries in ascending order.
constexpr std::uint64_t kMaxMissingEntryCount = 100'000;

class JournalReader {
 public:
  JournalReader(BlobStore& store, const SessionName& session, const JournalBounds& bounds)
      : journal{.last_batch_entry = bounds.settled_entry}, store_(store), session_(session), bounds_(bounds) {}

  /// Reads the entries that have appeared since the previous call.
  Result<> read_new_entries() {
    ASSIGN_OR_RETURN(const auto names, store_.list_entries(get_session_directory(session_)));
    std::set<std::uint64_t> numbers;
    for (std::string_view name : names) {
      if (name.starts_with('.'))
        journal.temporary_keys.insert(fmt::format("{}/{}", get_session_directory(session_), name));
      // A stray file with a huge number must not make every lower number a missing entry.
      if (std::uint64_t number = 0; take_number(name, '.', number) && number <= names.size() + kMaxMissingEntryCount)
        numbers.insert(number);
    }
    const std::uint64_t last_number = std::max(numbers.empty() ? 0 : *numbers.rbegin(), bounds_.last_entry);
    std::vector<std::uint64_t> new_numbers;
    for (std::uint64_t number = journal.last_entry + 1; number <= last_number; ++number) {
      // A list can omit an entry that was created meanwhile, so only a read shows that one is missing.
      if (number > bounds_.settled_entry || !numbers.contains(number)) new_numbers.push_back(number);
    }
    std::vector<std::optional<std::string>> texts(new_numbers.size());
    const auto read_entry = [&](std::size_t index) {
      return store_.read_record(get_entry_key(session_, new_numbers[index])).map([&](auto text) {
        texts[index] = std::move(text);
      });
    };
    RETURN_IF_ERROR(run_in_parallel(texts.size(), read_entry, store_.is_remote() ? store_.get_max_caller_count() : 1)
                        .get_first_failure());
    for (std::size_t index = 0; index < texts.size(); ++index) {
      const std::uint64_t number = new_numbers[index];
      if (journal::Entry entry; parse_checked_record(texts[index].value_or(""), entry) && add_entry(number, entry))
        continue;
      missing_key = get_entry_key(session_, number);
      if (!bounds_.may_lack_entries) return tl::make_unexpected(make_missing_entry_error(session_, number));
      if (number > bounds_.last_entry) journal.gap_keys.insert(missing_key);
    }
    journal.last_entry = std::max(journal.last_entry, last_number);
    return {};
  }

  /// `entry_number` is 0 for the entry of an archive.
  bool add_entry(std::uint64_t entry_number, const journal::Entry& entry) {
    for (const journal::Proposal& input : entry.proposals()) {
      Result<Proposal> proposal = parse_proposal(input, entry);
      if (!proposal) return false;
      journal.proposals.emplace_back(std::move(*proposal)).entry_number =
          entry_number != 0 ? entry_number : input.entry_number();
    }
    for (const std::uint64_t number : entry.won_numbers()) journal.outcomes[number] = ProposalOutcome::Won;
    for (const std::uint64_t number : entry.void_numbers()) journal.outcomes[number] = ProposalOutcome::Void;
    for (const std::uint64_t number : entry.unresolved_numbers())
      journal.outcomes[number] = ProposalOutcome::Unresolved;
    if (entry.kind() == journal::Entry::BATCH) {
      journal.last_batch_entry = std::max(journal.last_batch_entry, entry_number);
      journal.published_numbers.insert(entry.won_numbers().begin(), entry.won_numbers().end());
    }
    if (entry_number <= 1) journal.copy_id = entry.copy_id();
    is_sealed |= entry.kind() != journal::Entry::BATCH;
    journal.has_closure |= entry.kind() == journal::Entry::CLOSURE;
    return true;
  }

  SealedJournal journal;
  bool is_sealed = false;
  std::string missing_key;  ///< Of the latest entry that could not be read.

 private:
  BlobStore& store_;
  const SessionName session_;
  const JournalBounds bounds_;
};

}  // namespace

std::string encode_checked_record(const google::protobuf::MessageLite& message) {
  const std::string body = message.SerializeAsString();
  return std::string(as_string_view(compute_sha256(as_byte_view(body)))) + body;
}

bool has_valid_checksum(std::string_view text) {
  return text.size() >= sizeof(Digest) &&
         text.starts_with(as_string_view(compute_sha256(as_byte_view(text.substr(sizeof(Digest))))));
}

bool parse_checked_record(std::string_view text, google::protobuf::MessageLite& message) {
  return has_valid_checksum(text) &&
         message.ParseFromArray(text.data() + sizeof(Digest), static_cast<int>(text.size() - sizeof(Digest)));
}

std::string get_session_directory(const SessionName& session) {
  return fmt::format("{}/{}", kJournalArea, get_chain_name(session));
}

std::string get_entry_key(const SessionName& session, std::uint64_t entry_number) {
  return fmt::format("{}/{}", get_session_directory(session), entry_number);
}

Result<std::vector<SessionName>> list_sessions(BlobStore& store, std::string_view area) {
  ASSIGN_OR_RETURN(const auto names, store.list_entries(std::string(area)));
  std::vector<SessionName> sessions;
  for (const std::string& name : names) {
    std::string_view fields = name;
    if (SessionName session; take_chain_name(fields, session) && get_chain_name(session) == name)
      sessions.push_back(session);
  }
  return sessions;
}

Result<> check_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number) {
  ASSIGN_OR_RETURN(const bool exists, store.has_record(get_entry_key(session, entry_number)));
  return exists ? Result<>() : tl::make_unexpected(make_missing_entry_error(session, entry_number));
}

Result<> check_batch_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number) {
  ASSIGN_OR_RETURN(const auto text, store.read_record(get_entry_key(session, entry_number)));
  if (journal::Entry entry; text && parse_checked_record(*text, entry) && entry.kind() == journal::Entry::BATCH)
    return {};
  return tl::make_unexpected(make_missing_entry_error(session, entry_number));
}

Result<std::string> find_missing_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_count) {
  JournalReader reader(store, session, {.last_entry = entry_count});
  return ignore_error(ErrorCode::Conflict, reader.read_new_entries()).map([&] { return reader.missing_key; });
}

Result<> create_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number, EntryKind kind,
                      std::span<const Proposal* const> proposals, const ProposalOutcomes& outcomes,
                      const std::string& copy_id) {
  const std::string key = get_entry_key(session, entry_number);
  const std::string text = encode_checked_record(encode_entry(kind, proposals, outcomes, copy_id));
  Result<> result = store.create_record(key, text);
  if (result || result.error().code != ErrorCode::AlreadyExists || !store.is_remote()) return result;
  // The retry of a request whose reply was lost finds its own entry.
  ASSIGN_OR_RETURN(const auto stored_text, store.read_record(key));
  return stored_text == text ? Result<>() : result;
}

Result<SealedJournal> read_journal(BlobStore& store, const SessionName& session) {
  JournalReader reader(store, session, {.may_lack_entries = true});
  return reader.read_new_entries().map([&] { return std::move(reader.journal); });
}

std::string get_archive_key(const SessionName& session) {
  return fmt::format("{}/{}", kArchiveArea, get_chain_name(session));
}

Result<std::optional<SealedJournal>> read_archive(BlobStore& store, const SessionName& session) {
  ASSIGN_OR_RETURN(const auto text, store.read_record(get_archive_key(session)));
  if (!text) return std::nullopt;
  journal::Archive archive;
  JournalReader reader(store, session, {});
  if (!parse_checked_record(*text, archive) || !reader.add_entry(0, archive.entry()))
    return make_error(ErrorCode::Corrupt, "{}/{} is damaged", kStoreStateDirectory, get_archive_key(session));
  SealedJournal& journal = reader.journal;
  journal.archived_store_index = archive.store_index();
  journal.last_entry = archive.last_entry();
  journal.last_batch_entry = archive.last_batch_entry();
  journal.missing_numbers = {archive.missing_numbers().begin(), archive.missing_numbers().end()};
  journal.gap_keys = {archive.gap_keys().begin(), archive.gap_keys().end()};
  return std::move(journal);
}

Result<> write_archive(BlobStore& store, const SessionName& session, const SealedJournal& journal) {
  std::vector<const Proposal*> proposals;
  for (const Proposal& proposal : journal.proposals) proposals.push_back(&proposal);
  journal::Archive archive;
  *archive.mutable_entry() = encode_entry(EntryKind::Closure, proposals, journal.outcomes, journal.copy_id);
  archive.set_store_index(journal.archived_store_index.value());
  archive.set_last_entry(journal.last_entry);
  archive.set_last_batch_entry(journal.last_batch_entry);
  archive.mutable_missing_numbers()->Add(journal.missing_numbers.begin(), journal.missing_numbers.end());
  for (const std::string& key : journal.gap_keys) archive.add_gap_keys(key);
  RETURN_IF_ERROR(store.create_area(std::string(kArchiveArea)));
  RETURN_IF_ERROR(store.replace_record(get_archive_key(session), encode_checked_record(archive)));
  return store.sync_records(std::string(kArchiveArea));
}

Result<SealedJournal> seal_journal(BlobStore& store, const SessionName& session, const JournalBounds& bounds) {
  const std::string directory = get_session_directory(session);
  JournalReader reader(store, session, bounds);
  RETURN_IF_ERROR(reader.read_new_entries());
  for (int count = 0; !reader.is_sealed; ++count) {
    if (count == kMaxSealTryCount) return make_error(ErrorCode::Unavailable, "{} is still growing", directory);
    RETURN_IF_ERROR(store.create_area(directory));
    RETURN_IF_ERROR(store.sync_records(directory));  // A power loss must not keep the seal without an entry before it.
    const Result<> result = create_entry(store, session, reader.journal.last_entry + 1, EntryKind::Seal, {}, {});
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, result));
    if (result) {
      ++reader.journal.last_entry;
      break;
    }
    RETURN_IF_ERROR(reader.read_new_entries());
  }
  // The creator of a visible entry may have crashed before its sync.
  RETURN_IF_ERROR(store.sync_records(directory));
  return std::move(reader.journal);
}

}  // namespace crossflow
