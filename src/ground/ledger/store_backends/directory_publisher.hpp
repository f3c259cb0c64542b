// Moves committed attempts of a directory store to their tenants, and proves it. docs/durability.md has the invariants.
#pragma once

#include "ground/ledger/store_backends/publication_area.hpp"
#include "ground/ledger/store_backends/store_origin.hpp"
#include "ground/store/read_back.hpp"

namespace crossflow {

/// Holds a record for each claim of an attempt, from just before it until it has failed or the publication is proved.
/// It is part of the ledger, so it outlasts a removal of the staging area.
inline constexpr std::string_view kIntentDirectory = "ledger/.intents";

/// Returns the key of the record that proves the publication of `attempt`. Like an intent, it holds the store's copy
/// ID.
std::string get_proof_key(const Attempt& attempt);

/// Blocking and thread-safe. StoreBackend describes the public functions.
class DirectoryPublisher {
 public:
  DirectoryPublisher(StoreBackend& backend, FileSystem& file_system, std::string root,
                     const DeliveryStoreSettings& settings);

  BatchResults publish_attempts(std::span<const CommittedAttempt> attempts);
  Result<Publication> finish_publication(const CommittedAttempt& first_attempt);
  Result<> replace_attempt(const Attempt& lost_attempt, const std::optional<std::string>& attempt_id);
  Result<bool> is_published(const Attempt& first_attempt);
  Result<> resolve_publication(const Attempt& attempt, bool was_published);
  std::vector<std::string> create_unpublished_markers(std::span<const Attempt> attempts);
  Result<std::string> read_copy_id() { return origin_.read_copy_id(); }
  void update_origin_time() { origin_.update_modification_time(); }
  /// In a copy of the store, proves the publication of a release that is present and intact, as a source's query would.
  /// Creates no record in a store that lacks its origin, as during a restore.
  Result<> renew_proof(const Attempt& first_attempt);
  /// Removes what the attempt has outside the staging area, except for its permanent records.
  Result<> discard_attempt(const Attempt& attempt);

  /// Changes the error of an access to a staged file to NotFound if a tombstone has replaced its `directory`.
  Result<std::unique_ptr<File>> classify_failure(const std::string& directory, Result<std::unique_ptr<File>> file);

 private:
  /// A rename that has failed after a read-back.
  struct Failure {
    Error error;
    std::uint64_t remaining_call_count = 0;  ///< Of those that repeat `error` instead of reading the file again.
  };

  /// One try at publishing an attempt.
  struct Job {
    CommittedAttempt attempt;
    std::string workspace;
    bool is_resumed = false;  ///< An earlier try has claimed the attempt for `workspace`.
    std::string intent_key;
  };
  class Batch;

  BatchResults run_jobs(std::span<Job> jobs);
  Result<> prepare_tenant_directory(const Attempt& attempt);
  /// Records the intents, and moves each attempt from the staging area into its workspace.
  void claim_attempts(Batch& batch);
  /// Removes what a job that has certainly not published its attempt no longer needs.
  Result<> withdraw_job(const Job& job);
  /// Reads back and publishes `directory`, the job's staging or release directory. Returns Pending or Complete, or
  /// nullopt if the directory is gone. `problem` then describes any damage.
  Result<std::optional<PublicationState>> publish_directory(Job job, const std::string& directory,
                                                            std::string& problem);
  /// Returns whether the marker, intent or proof `key` exists, and was written in this copy of the store.
  Result<bool> is_original_evidence(const std::string& key);
  /// Returns the state of an attempt that has a proof.
  Result<Publication> check_proof(const CommittedAttempt& attempt);
  /// Returns what the ledger's markers say, with the state Pending if they do not decide.
  Result<Publication> read_markers(const Attempt& first_attempt);
  /// As ReadBack::verify_segments(). Also fails with NotFound if the staged content is missing.
  Result<std::optional<ChangeTime>> read_back_attempt(const CommittedAttempt& attempt, const std::string& directory);
  Result<> publish_verified_attempt(Job job);
  /// Records the state of an attempt that has left its last `directory`, unless it is Unknown. `problem` describes a
  /// loss.
  Result<Publication> resolve_missing_attempt(const CommittedAttempt& attempt, const std::string& directory,
                                              const std::string& problem);
  /// Requires that no workspace can publish `attempt`. Fails with AlreadyExists if the loss was recorded before.
  Result<> record_loss(const Attempt& attempt, const std::string& text);
  Result<PublicationState> infer_state(const CommittedAttempt& attempt, const std::string& directory);
  Result<std::vector<std::string>> list_intent_keys(const Attempt& attempt);
  /// Returns the number of `intent_keys` whose workspace shows that the claim has not happened.
  Result<std::size_t> count_unclaimed_intents(const Attempt& attempt, std::span<const std::string> intent_keys);
  void mark_unpublished(const Attempt& attempt);
  /// Requires a durable proof or record of the loss.
  void remove_obsolete_markers(const Attempt& attempt);
  /// Returns false if `content` does not have the SHA-256 of the release.
  Result<bool> verify_content(const CommittedAttempt& attempt, File& content);
  /// Returns whether the tenant's directory holds the file's bytes, and syncs them if so.
  Result<bool> has_intact_release(const CommittedAttempt& attempt);
  Result<> rename_to_tenant(Job& job);
  Result<> prove_publication(const Attempt& attempt);
  /// Syncs the entry `path`, unless its directory has been removed.
  Result<> sync_entry(const std::string& path);
  /// Fails with NotFound if the file is missing or has another size.
  Result<std::unique_ptr<File>> open_staged_file(const CommittedAttempt& attempt, const std::string& directory);
  Result<> repeat_failure(const FileKey& key);

  [[nodiscard]] std::string get_path(const std::string& key) const;
  [[nodiscard]] std::string get_staging_path(const Attempt& attempt) const;
  [[nodiscard]] std::string get_published_path(const Attempt& attempt) const;

  StoreBackend& backend_;
  FileSystem& file_system_;
  const std::string root_;
  PublicationArea area_;
  StoreOrigin origin_;
  RandomNames intent_names_;
  ReadBack read_back_;
  std::mutex mutex_;
  std::map<std::string, std::map<std::string, Failure>> failures_;  ///< By tenant and file ID.
};

}  // namespace crossflow
