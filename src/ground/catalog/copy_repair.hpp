// Keeps each file that has a second copy at two, and removes the copies of the files that their tenants have taken.
// The column copies.due_time is its only state, so any number of nodes share the work, and each may stop at any point.
#pragma once

#include "ground/catalog/copy_batch.hpp"
#include "ground/catalog/file_rows.hpp"

namespace crossflow {

struct CopyReport {
  std::uint64_t degraded_file_count = 0;  ///< CatalogStore sets it.
  std::optional<Error> error;             ///< Why a file could not be checked or repaired.
  bool has_more = false;                  ///< Further files are due.
};

/// Checks one page of due files. Blocking.
class CopyRepair {
 public:
  /// Returns whether the release's own store proves that the file is or was in its tenant's reach.
  using ReleaseProver = std::function<Result<bool>(const FileKey&)>;

  CopyRepair(Database& database, CatalogGuard& guard, StoreSelector& selector, const CatalogState& state,
             ReleaseProver prove_release, WallTime now)
      : database_(database),
        guard_(guard),
        selector_(selector),
        state_(state),
        prove_release_(std::move(prove_release)),
        now_(now) {}

  Result<CopyReport> check_due_files();

 private:
  enum class Presence : std::uint8_t { Intact, Absent, Damaged };
  struct Copy {
    std::string attempt_id;
    std::size_t store_index = 0;
    std::uint64_t claim_number = 0;
    std::string state;
    bool is_session_closed = false;
    std::uint64_t session_id = 0;
    std::string copy_id;  ///< Of its session.
    std::int64_t absence_time = 0;
    bool precedes_loss = false;  ///< The catalog may have lost the record of its removal.
    Presence presence = Presence::Absent;
  };
  struct DueFile {
    FileKey key;
    std::optional<FileRow> row;
    Proposal proposal;
    SqlValue file_number;
    bool has_damaged_original = false;
    bool is_confirmed = false;  ///< By a delivery or an operator.
    bool is_in_missing_files = false;
    bool needs_scrub = false;
    std::string copy_id;       ///< Of its session.
    std::vector<Copy> copies;  ///< Those of the row's proposal.
    std::vector<Copy> garbage;
    bool has_original = false;
    bool is_taken = false;
    bool is_newly_absent = false;   ///< It counts as taken if a later check agrees.
    bool has_pending_copy = false;  ///< Its writer is still working, or its file ID is undecided.
    Statements updates;
  };

  Result<std::vector<DueFile>> acquire_due_files();
  /// Sets what the stores hold of `file`. An absence counts only after verify_store().
  Result<Presence> probe_original(const DueFile& file);
  Result<> inspect_file(DueFile& file);
  Result<Presence> probe_object(std::size_t store_index, const std::string& path, const DueFile& file);
  /// Fails unless the store is the fleet's, and the same copy of it as before the inspections.
  Result<> verify_stores(const DueFile& file);
  Result<> remove_objects(DueFile& file);
  /// Returns whether the store of the original is lost or restored since the release, or has damaged it.
  [[nodiscard]] bool has_store_loss(const DueFile& file) const;
  void update_rows(DueFile& file) const;
  [[nodiscard]] Duration get_retry_interval(const DueFile& file) const;
  /// Returns the stores that hold the content of `file` and stay in service.
  [[nodiscard]] StoreIndices list_holders(const DueFile& file) const;
  /// Adds one copy to each of `files`, which have the same holders.
  Result<> copy_files(std::span<DueFile* const> files);
  Result<> open_source(DueFile& file, std::unique_ptr<File>& source, bool verifies_content);
  [[nodiscard]] std::string get_original_path(const DueFile& file) const;
  [[nodiscard]] BlobStore& get_store(std::size_t index) const { return *guard_.get_locations()[index].store; }

  Database& database_;
  CatalogGuard& guard_;
  StoreSelector& selector_;
  const CatalogState& state_;
  const ReleaseProver prove_release_;
  const WallTime now_;
  std::vector<Result<std::string>> copy_ids_;  // By store. An error for one that must not be accessed.
  std::map<std::size_t, Result<>> store_checks_;
};

}  // namespace crossflow
