// The table `copies` (journal/two-copies.md). A copy is an object outside its tenant's directory, and a record of its
// proposal in the journal of that store. A row has one of these states:
//   staging   Its content is being written, and no journal names it.
//   stored    Its file had two copies at the last check.
//   degraded  It is journaled, but its file may have fewer copies.
//   single    It has no object, and marks a file that was released with one copy, but should have two.
//   orphaned  Its file may be published, but only its failed store has the record. Its file ID gets no claim.
//   removed   Only the record remains, because the file is taken or cancelled.
//   obsolete  Its object and the row are to be deleted. Without a due_time, it is the record of a lost file.
#pragma once

#include "ground/catalog/journal.hpp"
#include "ground/catalog/store_table.hpp"

namespace crossflow {

/// A file and its copies are hashed this often.
inline constexpr Duration kCopyScrubInterval = 30 * 24h;

/// Returns the statement that sets the row of the journaled `copy` to `state`, unless it has left the state 'staging'.
Statement make_copy_insertion(const Proposal& copy, std::size_t store_index, std::uint64_t session_id,
                              const char* state, std::int64_t due_time);
/// Adds the statements that import a proposal that has won or is a copy. Either may be the only one that survives.
void add_copy_import(const Proposal& proposal, std::size_t store_index, std::uint64_t session_id,
                     Statements& statements);
/// Returns the statement that makes the files with a copy in the store due. With `is_loss`, they and the store's own
/// files count as degraded until their check.
Statement make_copy_invalidation(std::size_t store_index, bool is_loss);
/// Returns the statement that makes the check of the copies of `key` the next one.
Statement make_copy_check(const FileKey& key);
/// As make_copy_check(), but that check hashes the file and its copies.
Statement make_damage_report(const FileKey& key);
/// Marks the next page of the releases that precede their tenant's second copies. Returns whether more pages follow.
Result<bool> mark_single_files(Database& database, const CatalogState& state, WallTime now);
/// Returns the copies of a session that belong to a row of `files`, for its archive.
Result<std::vector<Proposal>> read_session_copies(Database& database, std::uint64_t session_id);
/// Gives each file ID whose store has lost its latest proposal the outcome in that proposal's copy, without a
/// publication. It must follow the closure of the sessions of earlier epochs. A copy whose store has failed in
/// `store_results` becomes 'orphaned'. Without `is_recovery`, it imports only such copies. Idempotent.
Result<> import_orphaned_copies(Database& database, const StoreTable& locations, const CatalogState& state,
                                const BatchResults& store_results, bool is_recovery = true);
/// Returns the number of files that lack a copy, or have one in a store of `failed_indices`.
Result<std::uint64_t> count_degraded_files(Database& database, const std::set<std::size_t>& failed_indices);

}  // namespace crossflow
