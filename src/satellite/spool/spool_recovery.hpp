// Reconciles a spool's packs, content files and index at a start (docs/durability.md).
#pragma once

#include <set>

#include "satellite/spool/outcome_markers.hpp"
#include "satellite/spool/pack_store.hpp"
#include "satellite/spool/spool_index.hpp"

namespace crossflow {

struct RecoveredSpool {
  /// Their keys and sequences are distinct. Final records are in the order in which they became final.
  std::vector<StoredRecord> records;
  std::set<std::string> unidentified_names;  ///< In the content directory. They belong to no record, and are kept.
  std::vector<std::string> read_errors;      ///< Of packs. Those are kept whole.
  std::set<FileKey> unconfirmed_keys;        ///< See Spool::confirm_file().
  std::set<FileKey> overdrawn_keys;          ///< A crash may have interrupted their evictions.
  std::uint64_t rebuilt_record_count = 0;    ///< The index lacked them, or had an older status.
  std::uint64_t repaired_entry_count = 0;
};

/// Loads `index` and `packs`. Every open record that it returns is durable or unconfirmed. It deletes only the content
/// of a final record, a second copy of a file, and an upload that was never committed.
Result<RecoveredSpool> recover_spool(FileSystem& file_system, SpoolIndex& index, OutcomeMarkers& markers,
                                     PackStore& packs, std::uint64_t seed);

}  // namespace crossflow
