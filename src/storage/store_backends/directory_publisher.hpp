// Moves committed attempts of a directory store to their tenants, and proves it. docs/durability.md has the invariants.
#pragma once

#include "storage/release_protocol/read_back.hpp"

namespace crossflow {

/// Holds an empty record for each rename to a tenant, from just before it until it has failed or is proved. It is part
/// of the ledger, so it outlasts a removal of the staging area.
inline constexpr std::string_view kIntentDirectory = "ledger/.intents";

/// Returns the key of the empty record that proves the publication of `attempt`.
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

  /// Changes the error of an access to a staged file to NotFound if a tombstone has replaced its directory.
  Result<std::unique_ptr<File>> classify_failure(const Attempt& attempt, Result<std::unique_ptr<File>> file);

 private:
  /// A rename that has failed after a read-back.
  struct Failure {
    Error error;
    std::uint64_t remaining_call_count = 0;  ///< Of those that repeat `error` instead of reading the file again.
  };

  /// Returns what the ledger's markers say, with the state Pending if they do not decide.
  Result<Publication> read_markers(const Attempt& first_attempt);
  /// As ReadBack::verify_segments(). Also fails with NotFound if the staged content is missing.
  Result<std::optional<ChangeTime>> read_back_attempt(const CommittedAttempt& attempt);
  Result<> publish_verified_attempt(const CommittedAttempt& attempt);
  /// Records the state of an attempt that is not staged, unless it is Unknown. `problem` describes a loss.
  Result<Publication> resolve_missing_attempt(const CommittedAttempt& attempt, const std::string& problem);
  Result<PublicationState> infer_state(const CommittedAttempt& attempt);
  Result<std::vector<std::string>> list_intent_keys(const Attempt& attempt);
  void mark_unpublished(const Attempt& attempt);
  /// Requires a durable proof or record of the loss.
  void remove_obsolete_markers(const Attempt& attempt);
  /// Returns false if `content` does not have the SHA-256 of the release.
  Result<bool> verify_content(const CommittedAttempt& attempt, File& content);
  /// Returns whether the tenant's directory holds the file's bytes, and syncs them if so.
  Result<bool> has_intact_release(const CommittedAttempt& attempt);
  Result<> rename_to_tenant(const CommittedAttempt& attempt, const std::string& intent_key);
  Result<> prove_publication(const Attempt& attempt);
  Result<> sync_rename(const Attempt& attempt);
  Result<> sync_staging(const Attempt& attempt);
  /// Fails with NotFound if the file is missing or has another size.
  Result<std::unique_ptr<File>> open_staged_file(const CommittedAttempt& attempt);
  Result<> repeat_failure(const FileKey& key);

  [[nodiscard]] std::string get_path(const std::string& key) const;
  [[nodiscard]] std::string get_staging_path(const Attempt& attempt) const;
  [[nodiscard]] std::string get_published_path(const Attempt& attempt) const;

  StoreBackend& backend_;
  FileSystem& file_system_;
  const std::string root_;
  RandomNames intent_names_;
  ReadBack read_back_;
  std::mutex mutex_;
  std::map<std::string, std::map<std::string, Failure>> failures_;  ///< By tenant and file ID.
};

}  // namespace crossflow
