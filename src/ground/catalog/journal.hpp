// A store's journal: for each session a chain of exclusively created entries, from which a catalog can be rebuilt.
#pragma once

#include <set>

#include "ground/content/blob_store.hpp"

namespace google::protobuf {
class MessageLite;
}

namespace crossflow {

/// A session's ID takes the place of its chain's start time, so the fleet remembers its head as that of any chain.
using SessionName = HistoryChain;

inline constexpr int kSessionSequenceBits = 32;
/// An epoch's claim numbers start at the epoch shifted by this.
inline constexpr int kClaimSequenceBits = 40;
inline std::uint64_t get_session_id(const SessionName& session) { return session.start_time_ms; }
inline std::uint64_t get_session_epoch(std::uint64_t session_id) { return session_id >> kSessionSequenceBits; }

/// An outcome that one writer offers for a file ID. Of those that are not void, the highest claim number wins.
struct Proposal {
  LedgerRecord record;
  bool is_product = false;  ///< It cancels the product whose ID is that of `record`.
  std::uint64_t number = 0;
  std::uint64_t claim_number = 0;
  std::uint64_t entry_number = 0;
  bool has_copy = false;
  /// Set in the record of a copy, whose record.store_index is the store of the proposal itself.
  std::string copy_attempt_id;
  bool is_copy_removed = false;

  [[nodiscard]] bool is_copy() const { return !copy_attempt_id.empty(); }
};

enum class ProposalOutcome : std::uint8_t { Won, Void, Unresolved };
using ProposalOutcomes = std::map<std::uint64_t, ProposalOutcome>;  ///< By proposal number.

enum class EntryKind : std::uint8_t { Batch, Seal, Closure };

/// Prefixes `message` with its SHA-256.
std::string encode_checked_record(const google::protobuf::MessageLite& message);
/// These return false unless encode_checked_record() made `text`.
bool has_valid_checksum(std::string_view text);
bool parse_checked_record(std::string_view text, google::protobuf::MessageLite& message);

std::string get_session_directory(const SessionName& session);
std::string get_entry_key(const SessionName& session, std::uint64_t entry_number);
Result<std::vector<SessionName>> list_sessions(BlobStore& store, std::string_view area = kJournalArea);
/// Fails with Conflict if the store lacks the entry.
Result<> check_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number);
/// As check_entry(), for a head. A seal that has taken its number after a restore does not count.
Result<> check_batch_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number);
/// Returns the key of a missing or damaged entry of a session that has at least `entry_count`, or an empty string.
Result<std::string> find_missing_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_count);
/// Fails with AlreadyExists if the entry exists with another content.
Result<> create_entry(BlobStore& store, const SessionName& session, std::uint64_t entry_number, EntryKind kind,
                      std::span<const Proposal* const> proposals, const ProposalOutcomes& outcomes,
                      const std::string& copy_id = {});

/// The part of a sealed session that follows an entry.
struct SealedJournal {
  std::vector<Proposal> proposals;
  ProposalOutcomes outcomes;
  std::uint64_t last_entry = 0;
  std::uint64_t last_batch_entry = 0;
  std::string copy_id;  ///< Empty unless the first entry was read.
  bool has_closure = false;
  std::set<std::string> temporary_keys;       ///< Of the files that interrupted writes of entries have left.
  std::set<std::uint64_t> published_numbers;  ///< Of the proposals that have won according to the writer itself.
  std::set<std::uint64_t> missing_numbers;    ///< Of the proposals that are in the table missing_files.
  std::set<std::string> gap_keys;             ///< Of the missing or damaged entries after JournalBounds::last_entry.
  std::optional<std::size_t> archived_store_index;  ///< Set if it comes from an archive, which may be in another store.
};

/// What a catalog knows of a session's entries.
struct JournalBounds {
  std::uint64_t settled_entry = 0;  ///< Only later entries are read.
  std::uint64_t last_entry = 0;
  bool may_lack_entries = false;  ///< An operator has accepted that the store has lost some.
};

/// Reads the entries that are intact.
Result<SealedJournal> read_journal(BlobStore& store, const SessionName& session);
std::string get_archive_key(const SessionName& session);
/// Returns nullopt if the store has no archive of the session. Fails with Corrupt if it is damaged.
Result<std::optional<SealedJournal>> read_archive(BlobStore& store, const SessionName& session);
Result<> write_archive(BlobStore& store, const SessionName& session, const SealedJournal& journal);
/// Durably seals the session unless it is sealed. Fails with Conflict if an entry is missing or damaged.
Result<SealedJournal> seal_journal(BlobStore& store, const SessionName& session, const JournalBounds& bounds);

}  // namespace crossflow
