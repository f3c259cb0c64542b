// The commit point of the release protocol: one exclusive, permanent record for each file ID.
#pragma once

#include "ground/ledger/release_protocol/release_log_writer.hpp"

namespace crossflow {

std::string get_ledger_record_key(const FileKey& key);

struct LedgerEntry {
  /// A key without a manifest hash, as in an operator's cancellation, means every file with that ID.
  [[nodiscard]] bool may_concern_file(const DeliveryKey& key) const;
  /// Returns the record for which a receipt for `key` may be signed, or nullopt if that file must be stored again.
  /// Fails with Conflict while a read-back needs further calls, or an operator must resolve the publication.
  [[nodiscard]] Result<std::optional<LedgerRecord>> get_final_record(const DeliveryKey& key) const;

  LedgerRecord record;
  Publication publication;  ///< Never Cancelled: `record` then is a cancellation.
};

struct LedgerProposal {
  LedgerRecord record;
  ChangeTime verified_change_time = 0;
};

/// Blocking and thread-safe.
class Ledger {
 public:
  explicit Ledger(StoreBackend& backend, std::shared_ptr<ReleaseLogWriter> log = nullptr)
      : backend_(backend), log_(std::move(log)) {}

  /// The record is visible, but may not be durable or published.
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key);
  /// Syncs the record of `key`, if there is one, and advances its publication, which ends with its log entry.
  Result<std::optional<LedgerEntry>> finalize_entry(const FileKey& key);
  /// Logs the unresolved release `record` before an operator makes it published, because no collector could find it
  /// after a crash between the two. Readers omit it until then.
  Result<> log_unresolved_release(const LedgerRecord& record);
  /// Offers each proposal, whose attempt must be ready for publication, and returns the finalized record that won its
  /// file ID. After Unavailable a proposal may still win later. The caller removes the staging entry of a winner.
  std::vector<Result<LedgerRecord>> commit_records(std::vector<LedgerProposal> proposals);
  [[nodiscard]] LedgerProposal make_proposal(const DeliveryKey& key, const ReleaseInfo& release, const Attempt& attempt,
                                             ChangeTime verified_change_time) const;

  Result<std::vector<std::string>> list_tenants();
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant);
  /// As StoreBackend::visit_entries().
  Result<> visit_file_ids(const std::string& tenant, const EntryVisitor& visit);

 private:
  Result<LedgerRecord> finalize_winner(const LedgerRecord& proposal);

  StoreBackend& backend_;
  const std::shared_ptr<ReleaseLogWriter> log_;
};

inline Attempt get_released_attempt(const LedgerRecord& record) { return {record.key.file, record.attempt_id}; }

}  // namespace crossflow
