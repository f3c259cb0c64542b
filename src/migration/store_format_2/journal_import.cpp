#include "migration/store_format_2/journal_import.hpp"

namespace crossflow {
namespace {

constexpr int kSessionIndexBits = 24;
/// Lower than every claim of a later epoch.
constexpr std::uint64_t kClaimNumber = 1;
/// It is no store's copy ID, so a receipt for a release of such a session needs the intact file.
constexpr const char* kUnprovedCopyId = "unproved";

constexpr std::string_view kVoidOutcome = "void";

std::string get_outcome_key(const auto& file) {
  return fmt::format("{}/{}/{:d}", file.record.key.file.tenant, file.record.key.file.file_id, file.is_product);
}

bool is_unproved(const LegacyFile* file) {
  return file->state == LegacyState::Unproved || file->state == LegacyState::Unresolved;
}

}  // namespace

Result<> JournalImport::import_files(std::span<const LegacyFile* const> files) {
  while (true) {
    ASSIGN_OR_RETURN(const bool has_imported, import_next_session());
    if (has_imported) continue;
    std::vector<const LegacyFile*> missing_files;
    for (const LegacyFile* file : files) {
      ASSIGN_OR_RETURN(const auto outcome, outcomes_.find_value(get_outcome_key(*file)));
      if (file->state == LegacyState::Lost || outcome) continue;
      if (missing_files.empty() || is_unproved(file) == is_unproved(missing_files[0])) missing_files.push_back(file);
    }
    if (missing_files.empty()) return {};
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, write_session(missing_files)));
  }
}

Result<bool> JournalImport::is_void(const LegacyFile& file) {
  return outcomes_.find_value(get_outcome_key(file)).map([](const auto& outcome) { return outcome == kVoidOutcome; });
}

SessionName JournalImport::get_next_session() const {
  return {.start_time_ms = (store_index_ << kSessionIndexBits) + session_count_ + 1};
}

Result<> JournalImport::write_session(std::span<const LegacyFile* const> files) {
  BlobStore& blobs = store_.get_blobs();
  std::vector<Proposal> proposals;
  ProposalOutcomes outcomes;
  for (const LegacyFile* file : files) {
    proposals.push_back({file->record, file->is_product, proposals.size() + 1, kClaimNumber});
    if (file->state == LegacyState::Staged) continue;  // The closure decides.
    // A release that readers have seen keeps its position in the log, although it is unresolved.
    const bool is_listed = file->state != LegacyState::Unresolved || file->log_entry;
    outcomes[proposals.size()] = is_listed ? ProposalOutcome::Won : ProposalOutcome::Unresolved;
  }
  if (outcomes.size() < proposals.size())
    RETURN_IF_ERROR(blobs.sync_records("publishing/" + files[0]->record.key.file.tenant));
  std::vector<const Proposal*> pointers;
  for (const Proposal& proposal : proposals) pointers.push_back(&proposal);
  ASSIGN_OR_RETURN(const std::string copy_id, is_unproved(files[0]) ? kUnprovedCopyId : blobs.read_copy_id());
  const SessionName session = get_next_session();
  RETURN_IF_ERROR(blobs.create_area(std::string(kJournalArea)));
  RETURN_IF_ERROR(blobs.create_area(get_session_directory(session)));
  RETURN_IF_ERROR(create_entry(blobs, session, 1, EntryKind::Batch, pointers, outcomes, copy_id));
  return outcomes.size() < proposals.size() ? Result<>() : create_entry(blobs, session, 2, EntryKind::Closure, {}, {});
}

Result<bool> JournalImport::import_next_session() {
  const SessionName session = get_next_session();
  ASSIGN_OR_RETURN(const bool exists, store_.get_blobs().has_record(get_entry_key(session, 1)));
  if (!exists) return false;
  RETURN_IF_ERROR(closer_.close_session(session));
  ASSIGN_OR_RETURN(SealedJournal journal, seal_journal(store_.get_blobs(), session, {}));
  for (const Proposal& proposal : journal.proposals) {
    const bool is_void = journal.outcomes[proposal.number] == ProposalOutcome::Void;
    RETURN_IF_ERROR(outcomes_.set_value(get_outcome_key(proposal), is_void ? kVoidOutcome : ""));
  }
  ++session_count_;
  return true;
}

}  // namespace crossflow
