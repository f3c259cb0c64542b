#include "ground/catalog/session_closer.hpp"

#include "ground/catalog/copy_rows.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

/// A tenant may have seen a pinned file before a power loss undid its rename, so one error must not revoke it.
constexpr int kPublicationTryCount = 3;

// The first parameters of these are a tenant, a file ID and a claim number.
constexpr char kClaimImport[] =
    "INSERT INTO claims SELECT $4, $5, $3, $1, $2, $6, $7, 'active' WHERE NOT EXISTS (SELECT 1 FROM files"
    " WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost' AND claim_number >= $3) ON CONFLICT DO NOTHING";
constexpr char kHighestClaimPinning[] =
    "UPDATE claims SET state = 'pinned' WHERE tenant = $1 AND file_id = $2 AND claim_number = $3 AND state = 'active'"
    " AND NOT EXISTS (SELECT 1 FROM claims WHERE tenant = $1 AND file_id = $2 AND claim_number > $3)"
    " AND NOT EXISTS (SELECT 1 FROM copies WHERE tenant = $1 AND file_id = $2 AND claim_number > $3)"
    " AND NOT EXISTS (SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'"
    " AND claim_number > $3)";
constexpr char kClaimQuery[] =
    "SELECT EXISTS (SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost' AND claim_number = "
    "$3),"
    " EXISTS (SELECT 1 FROM claims WHERE tenant = $1 AND file_id = $2 AND claim_number = $3 AND state = 'pinned')";
/// A later claim shows that an operator has resolved the row as lost, in a transaction that this catalog lacks.
constexpr char kEarlierFileLoss[] =
    "UPDATE files SET outcome = 'lost' WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost' AND claim_number < $3";
constexpr char kMissingFileImport[] =
    "INSERT INTO missing_files SELECT file_number FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'"
    " AND claim_number = $3 ON CONFLICT DO NOTHING";

Statement make_statement(const char* sql, const Proposal& proposal) {
  return {sql, {proposal.record.key.file.tenant, proposal.record.key.file.file_id, proposal.claim_number}};
}

Attempt get_attempt(const Proposal& proposal) { return {proposal.record.key.file, proposal.record.attempt_id}; }

}  // namespace

SessionName parse_session_name(std::span<const SqlValue> row) {
  return {static_cast<NodeId>(row[0].get_unsigned()), row[1].get_unsigned(),
          static_cast<std::uint32_t>(row[2].get_unsigned())};
}

void add_winner_import(const Proposal& proposal, FileOutcome outcome, const FileOrigin& origin, bool is_missing,
                       FileInsertions& insertions, Statements& statements) {
  statements.push_back(make_statement(kEarlierFileLoss, proposal));
  insertions.add_file(proposal.record, outcome, origin, /*needs_claim=*/false);
  if (is_missing) statements.push_back(make_statement(kMissingFileImport, proposal));
}

Statement make_session_fence(const SessionName& session, std::size_t store_index) {
  return {
      "INSERT INTO sessions VALUES ($1, $2, $3, $4, 'fenced', 0, 0, 0, 0, '', $2, 0)"
      " ON CONFLICT (session_id) DO UPDATE SET state = 'fenced' WHERE sessions.state = 'open'",
      {get_session_id(session), store_index, session.node, session.nonce}};
}

Statement make_gap_insertion(const std::string& key, const SessionName& session, std::size_t store_index) {
  return {"INSERT INTO journal_gaps VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
          {key, get_session_id(session), store_index}};
}

Result<> SessionCloser::import_session(const SessionName& session) {
  return ignore_error(ErrorCode::AlreadyExists, run_steps(session, /*should_close=*/false));
}

Result<> SessionCloser::close_session(const SessionName& session) {
  return ignore_error(ErrorCode::AlreadyExists, run_steps(session, /*should_close=*/true));
}

Result<> SessionCloser::import_archive(const SessionName& session) {
  const Result<std::optional<SealedJournal>> archive = read_archive(store_, session);
  if (archive && !*archive) return {};
  if (!archive && archive.error().code != ErrorCode::Corrupt) return tl::make_unexpected(archive.error());
  // The import of the session's entries removes this gap.
  const Result<> result =
      archive
          ? fence_session(session).and_then([&](const SqlRow&) { return import_journal(session, **archive, true); })
          : run_transaction(session, {make_gap_insertion(get_archive_key(session), session, store_row_.identity.index)})
                .map([](const StatementResults&) {});
  return ignore_error(ErrorCode::AlreadyExists, result);
}

Result<SqlRow> SessionCloser::fence_session(const SessionName& session) {
  const std::uint64_t id = get_session_id(session);
  ASSIGN_OR_RETURN(
      const StatementResults results,
      run_transaction(session,
                      {make_session_fence(session, store_row_.identity.index),
                       {"SELECT settled_entry, last_entry, state FROM sessions WHERE session_id = $1", {id}}}));
  return results[1].rows.at(0);
}

Result<> SessionCloser::run_steps(const SessionName& session, bool should_close) {
  const std::uint64_t id = get_session_id(session);
  ASSIGN_OR_RETURN(const SqlRow row, fence_session(session));
  const bool is_imported = row[2] == "imported";
  if (is_imported && !should_close) return {};
  const JournalBounds bounds{row[0].get_unsigned(), row[1].get_unsigned(), store_row_.may_lack_session(id)};
  ASSIGN_OR_RETURN(SealedJournal journal, seal_journal(store_, session, bounds));
  if (!journal.has_closure) {
    if (!is_imported) RETURN_IF_ERROR(import_journal(session, journal, /*is_complete=*/false));
    if (!should_close) return {};
    ASSIGN_OR_RETURN(ProposalOutcomes outcomes, decide_proposals(session, journal));
    const Result<> result = create_entry(store_, session, journal.last_entry + 1, EntryKind::Closure, {}, outcomes);
    if (result) {
      journal.outcomes.merge(outcomes);
      ++journal.last_entry;
    } else {  // The outcomes of the first closure count.
      ASSIGN_OR_RETURN(journal, seal_journal(store_, session, bounds));
      if (!journal.has_closure) return make_error(ErrorCode::Unavailable, "{}", result.error().message);
    }
  }
  RETURN_IF_ERROR(remove_leftovers(session, journal));
  return import_journal(session, journal, /*is_complete=*/true);
}

Result<> SessionCloser::import_journal(const SessionName& session, const SealedJournal& journal, bool is_complete) {
  const std::uint64_t id = get_session_id(session);
  const std::size_t store_index = journal.archived_store_index.value_or(store_row_.identity.index);
  // An operator's resolution can precede the closure, which must not insert such a row again.
  constexpr char kLostFiles[] = "FROM files WHERE session_id = $1 AND outcome = 'lost'";
  ASSIGN_OR_RETURN(const auto lost_rows,
                   database_.read_rows({fmt::format("SELECT tenant, file_id, claim_number {}", kLostFiles), {id}}));
  std::set<std::pair<FileKey, std::uint64_t>> lost_claims;
  for (const SqlRow& row : lost_rows)
    lost_claims.insert({{row[0].get_text(), row[1].get_text()}, row[2].get_unsigned()});
  Statements statements{make_assertion(fmt::format("SELECT COUNT(*) = $2 {}", kLostFiles), {id, lost_rows.size()})};
  FileInsertions insertions(statements);
  for (Proposal proposal : journal.proposals) {
    if (proposal.is_copy()) {
      add_copy_import(proposal, store_index, id, statements);
      continue;
    }
    if (!proposal.is_product && lost_claims.contains({proposal.record.key.file, proposal.claim_number})) continue;
    LedgerRecord& record = proposal.record;
    record.store_index = store_index;
    const auto outcome = journal.outcomes.find(proposal.number);
    if (proposal.is_product) {
      statements.push_back(make_product_cancellation(record.key.file, id));
    } else if (outcome == journal.outcomes.end() && journal.has_closure && !journal.gap_keys.empty()) {
      // The gap had the outcome. A rival that has won has a higher claim, so its import replaces this row.
      insertions.add_file(record, record.release ? FileOutcome::Unresolved : FileOutcome::Cancel,
                          {proposal.claim_number, id, proposal.entry_number}, /*needs_claim=*/false);
    } else if (outcome == journal.outcomes.end()) {
      std::vector<SqlValue>& parameters = statements.emplace_back(make_statement(kClaimImport, proposal)).parameters;
      parameters.insert(parameters.end(), {id, proposal.number, get_product_id(record), record.attempt_id});
    } else if (outcome->second != ProposalOutcome::Void) {
      const FileOutcome decided = record.release ? FileOutcome::Release : FileOutcome::Cancel;
      add_winner_import(proposal, outcome->second == ProposalOutcome::Won ? decided : FileOutcome::Unresolved,
                        {proposal.claim_number, id, proposal.entry_number},
                        journal.missing_numbers.contains(proposal.number), insertions, statements);
      add_copy_import(proposal, store_index, id, statements);
    }
  }
  insertions.add_releases();
  if (journal.archived_store_index) {
    statements.push_back({"DELETE FROM journal_gaps WHERE session_id = $1", {id}});
    statements.push_back(
        {"UPDATE sessions SET store_id = $2, archive_store_id = COALESCE((SELECT store_id FROM stores"
         " WHERE store_id = $2 AND state IN ('active', 'draining')), $3) WHERE session_id = $1",
         {id, store_index, store_row_.identity.index}});
  }
  if (journal.last_batch_entry > 0)
    statements.push_back({"DELETE FROM journal_gaps WHERE entry_key = $1", {get_archive_key(session)}});
  for (const std::string& key : journal.gap_keys) statements.push_back(make_gap_insertion(key, session, store_index));
  if (!journal.copy_id.empty())
    statements.push_back({"UPDATE sessions SET copy_id = $2 WHERE session_id = $1", {id, journal.copy_id}});
  if (is_complete) statements.push_back({"DELETE FROM claims WHERE session_id = $1", {id}});
  statements.push_back(
      {"UPDATE sessions SET state = $2, last_entry = $3, last_batch_entry = $4,"
       " update_number = (SELECT MAX(update_number) + 1 FROM sessions WHERE store_id = $5) WHERE session_id = $1",
       {id, is_complete ? "closed" : "imported", journal.last_entry, journal.last_batch_entry, store_index}});
  return run_transaction(session, std::move(statements)).map([](const StatementResults&) {});
}

/// This catalog may lack the transaction that made a proposal win, so each one wins unless a later claim excludes it.
Result<ProposalOutcomes> SessionCloser::decide_proposals(const SessionName& session, const SealedJournal& journal) {
  std::vector<const Proposal*> proposals;
  Statements statements;
  for (const Proposal& proposal : journal.proposals) {
    if (proposal.is_product || proposal.is_copy() || journal.outcomes.contains(proposal.number)) continue;
    proposals.push_back(&proposal);
    statements.push_back(make_statement(kHighestClaimPinning, proposal));
    statements.push_back(make_statement(kClaimQuery, proposal));
  }
  ProposalOutcomes outcomes;
  if (statements.empty()) return outcomes;
  ASSIGN_OR_RETURN(const StatementResults results, run_transaction(session, std::move(statements)));
  for (std::size_t index = 0; index < proposals.size(); ++index) {
    const Proposal& proposal = *proposals[index];
    const bool has_row = results[2 * index + 1].rows.at(0)[0].get_integer() != 0;
    const bool is_pinned = results[2 * index + 1].rows.at(0)[1].get_integer() != 0;
    ProposalOutcome& outcome = outcomes[proposal.number];
    outcome = has_row || is_pinned ? ProposalOutcome::Won : ProposalOutcome::Void;
    if (!has_row && proposal.record.release && !store_.is_remote()) {
      ASSIGN_OR_RETURN(outcome, settle_blob(proposal, is_pinned));
    }
  }
  return outcomes;
}

Result<ProposalOutcome> SessionCloser::settle_blob(const Proposal& proposal, bool is_pinned) {
  Blob blob{get_attempt(proposal), &proposal.record.release.value()};
  Blob* const blobs[] = {&blob};
  for (int count = 0; is_pinned && count < kPublicationTryCount; ++count) {
    if (store_.verify_blob(blob) && store_.publish_blobs(blobs)[0]) return ProposalOutcome::Won;
  }
  // This excludes a late rename by the writer, or by a closer whose catalog has pinned the claim.
  ASSIGN_OR_RETURN(const BlobState state, store_.revoke_blob(blob.attempt));
  if (state == BlobState::Missing && is_pinned) return ProposalOutcome::Unresolved;
  return state == BlobState::Published ? ProposalOutcome::Won : ProposalOutcome::Void;
}

Result<> SessionCloser::remove_leftovers(const SessionName& session, const SealedJournal& journal) {
  ASSIGN_OR_RETURN(
      const auto rows,
      database_.read_rows({"SELECT proposal_number, tenant, file_id, attempt_id FROM claims"
                           " WHERE session_id = $1 AND attempt_id <> '' AND NOT EXISTS (SELECT 1 FROM files"
                           " WHERE files.tenant = claims.tenant AND files.file_id = claims.file_id"
                           " AND outcome <> 'lost' AND files.claim_number = claims.claim_number)",
                           {get_session_id(session)}}));
  std::map<std::uint64_t, Attempt> attempts;  // By proposal number.
  for (const SqlRow& row : rows)
    attempts[row[0].get_unsigned()] = {{row[1].get_text(), row[2].get_text()}, row[3].get_text()};
  for (const Proposal& proposal : journal.proposals) {
    if (!proposal.record.release || proposal.is_copy()) continue;
    const auto outcome = journal.outcomes.find(proposal.number);
    // An object that has won is the release. The tombstone of a directory is obsolete.
    if (store_.is_remote() && (outcome == journal.outcomes.end() || outcome->second != ProposalOutcome::Void)) {
      attempts.erase(proposal.number);
    } else {
      attempts[proposal.number] = get_attempt(proposal);
    }
  }
  for (const auto& [number, attempt] : attempts) RETURN_IF_ERROR(store_.remove_blob(attempt));
  for (const std::string& key : journal.temporary_keys) RETURN_IF_ERROR(store_.remove_record(key));
  return {};
}

Result<StatementResults> SessionCloser::run_transaction(const SessionName& session, Statements statements) {
  constexpr char kIsClosed[] = "EXISTS (SELECT 1 FROM sessions WHERE session_id = $1 AND state = 'closed')";
  const SqlValue id = get_session_id(session);
  statements.insert(statements.begin(),
                    {make_epoch_assertion(epoch_), make_assertion(fmt::format("NOT {}", kIsClosed), {id})});
  TransactionResult results = database_.run_write(statements);
  if (results) return StatementResults(results->begin() + 2, results->end());
  if (results.error().code != ErrorCode::Conflict) return tl::make_unexpected(Error(results.error()));
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows({fmt::format("SELECT 1 WHERE {}", kIsClosed), {id}}));
  if (!rows.empty()) return make_error(ErrorCode::AlreadyExists, "session {} is closed", get_chain_name(session));
  return make_error(ErrorCode::Unavailable, "epoch {} of the catalog has ended", epoch_);
}

}  // namespace crossflow
