// Keeps a second form of each closed session's journal, written from the catalog and checked periodically, so that one
// damaged record costs a rebuild nothing. It also finds the releases that a restored or lost store lacks.
#pragma once

#include "ground/catalog/store_table.hpp"

namespace crossflow {

/// Writes or checks the due archives of up to `max_count` sessions in a store that has passed check_store(). Returns
/// their number. Blocking. Any number of processes may call it. Once any file has had two copies, a second store gets
/// a mirror of each archive.
Result<std::size_t> update_archives(Database& database, const StoreTable& locations, const CatalogState& state,
                                    std::size_t store_index, WallTime now, std::size_t max_count);
/// Repeats update_archives() until no archive is absent or outdated.
Result<> complete_archives(Database& database, const StoreTable& locations, const CatalogState& state,
                           std::size_t store_index, WallTime now);
/// Returns a statement that makes update_archives() replace the archive of each session that has a row of `key`.
Statement make_archive_invalidation(const FileKey& key);
/// Returns a statement that makes the archives of one store due in another, or again in the same.
Statement make_archive_move(std::size_t source_index, std::size_t target_index);
/// Returns a statement that makes update_archives() check each archive and its mirror, after a change of the stores.
Statement make_mirror_check();

/// Fills the table unlisted_files. It lists only the stores whose journal has a gap.
Result<> record_unlisted_files(Database& database, const StoreTable& locations, const CatalogState& state);

struct LossReport {
  struct File {
    std::uint64_t file_number = 0;
    FileKey key;
    std::string name;
    std::uint64_t size = 0;
    std::string satellite;
    std::size_t store_index = 0;
  };

  std::vector<File> files;
  std::vector<std::string> journal_gaps;    ///< The paths of the entries whose files are unknown.
  std::vector<std::string> unlisted_files;  ///< TENANT/FILE_ID of those among them that are still in their store.
  bool is_complete = true;                  ///< False until update_archives() has covered each restored or lost store.
};

/// Lists up to `max_count` of the missing releases after `file_number` that no operator has resolved.
Result<LossReport> read_losses(Database& database, std::uint64_t file_number, std::size_t max_count);

}  // namespace crossflow
