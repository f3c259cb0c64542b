// Settles the proposals of a session whose writer is dead, paused or even running. A wrong guess costs only progress.
#pragma once

#include "ground/catalog/catalog_state.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/journal.hpp"

namespace crossflow {

/// Blocking. Each call is idempotent, and any number of processes may close one session, even with different catalogs.
/// A call fails once `epoch` has ended, and succeeds for a closed session.
class SessionCloser {
 public:
  SessionCloser(Database& database, BlobStore& store, const StoreRow& store_row, std::uint64_t epoch)
      : database_(database), store_(store), store_row_(store_row), epoch_(epoch) {}

  /// Fences and seals the session, and adds to the catalog what only its journal has. After a loss of transactions,
  /// this must be done for all sessions of all stores before close_session() is called for any.
  Result<> import_session(const SessionName& session);
  /// Also gives each proposal its outcome, first in the journal and then in the catalog, and removes what is left.
  Result<> close_session(const SessionName& session);
  /// Closes the session as its archive in the store says, which another catalog has written.
  Result<> import_archive(const SessionName& session);

 private:
  /// Returns its settled_entry, last_entry and state.
  Result<SqlRow> fence_session(const SessionName& session);
  Result<> run_steps(const SessionName& session, bool should_close);
  Result<> import_journal(const SessionName& session, const SealedJournal& journal, bool is_complete);
  Result<ProposalOutcomes> decide_proposals(const SessionName& session, const SealedJournal& journal);
  Result<ProposalOutcome> settle_blob(const Proposal& proposal, bool is_pinned);
  Result<> remove_leftovers(const SessionName& session, const SealedJournal& journal);
  /// Fails with AlreadyExists if another process has closed the session.
  Result<StatementResults> run_transaction(const SessionName& session, Statements statements);

  Database& database_;
  BlobStore& store_;
  const StoreRow& store_row_;
  const std::uint64_t epoch_;
};

/// Adds the statements that give the file ID of `proposal` its row, in place of that of an earlier claim.
void add_winner_import(const Proposal& proposal, FileOutcome outcome, const FileOrigin& origin, bool is_missing,
                       FileInsertions& insertions, Statements& statements);
/// Creates the row of a session that the catalog lacks.
Statement make_session_fence(const SessionName& session, std::size_t store_index);
Statement make_gap_insertion(const std::string& key, const SessionName& session, std::size_t store_index);
/// `row` starts with the columns node_id, session_id and nonce of the table `sessions`.
SessionName parse_session_name(std::span<const SqlValue> row);

}  // namespace crossflow
