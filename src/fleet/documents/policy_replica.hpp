// One node's copy of the published tenant settings, revocations and changes of the CA.
#pragma once

#include <map>
#include <vector>

#include "fleet/documents/authority_changes.hpp"
#include "fleet/documents/signed_document.hpp"
#include "fleet/documents/tenant_setting.hpp"

namespace crossflow {

/// Limits the published settings; revocations do not count. Replicas accept twice as many, so that they can merge after
/// a partition.
inline constexpr std::size_t kMaxPolicyDocumentCount = 8000;
inline constexpr std::size_t kMaxPolicyDocumentBytes = 4096;

/// For each node through which a setting was published, the latest version that its publisher had seen or made.
using VersionVector = std::map<NodeId, std::uint64_t>;

struct PublishedSetting {
  TenantSetting setting;
  std::uint64_t version = 0;
  NodeIdentity signer;
  /// True if a concurrent change of the same key is in effect instead. The next change of the key replaces both.
  bool is_overridden = false;
  std::uint64_t document_id = 0;

  bool operator==(const PublishedSetting&) const = default;
};

/// A setting that a revocation has removed without a replacement.
struct VoidedSetting {
  TenantSetting setting;
  std::string signer_name;
  Bytes document;
};

/// Replicas that have received the same documents, in any order, are equal. Each setting is a multi-value register: a
/// change replaces those that its publisher had seen, concurrent changes are all kept, and the highest version applies.
/// Revocations are permanent, and remove the settings that the revoked key signed. The retirement of a CA removes the
/// documents of the certificates that it does not keep.
class PolicyReplica {
 public:
  struct Document {
    std::uint64_t id = 0;
    Bytes bytes;
  };

  /// `verifier` must outlive the replica and its copies.
  explicit PolicyReplica(const SignatureVerifier& verifier) : verifier_(&verifier), authority_changes_(verifier) {}

  /// Returns false if the replica has `document` or one that replaces it.
  Result<bool> merge_document(ByteView document);
  /// Merges the valid ones of `documents`.
  void merge_documents(std::span<const Bytes> documents);
  /// Merges all of `documents` or none. Fails with Conflict unless each new setting replaces all those of its key.
  Result<> publish_documents(std::span<const Bytes> documents);

  /// Returns a document that replaces this replica's values of the key, for publication through the node `origin`.
  /// `kept_version` is that of the revoked key's setting whose value the document keeps. It becomes the version
  /// vector's entry for kRevocationSignerId.
  [[nodiscard]] Bytes sign_setting(const Credentials& signer, const TenantSetting& setting, NodeId origin, WallTime now,
                                   std::uint64_t kept_version = 0) const;

  /// Keyed by a sequence number that increases with each merged document.
  [[nodiscard]] const std::map<std::uint64_t, Document>& get_documents() const { return documents_; }
  [[nodiscard]] std::uint64_t get_next_sequence_number() const { return next_sequence_number_; }
  [[nodiscard]] Bytes encode_documents() const;
  /// Equal on equal replicas; 0 without documents.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  /// Returns 0 without settings.
  [[nodiscard]] std::uint64_t find_latest_version() const;
  /// Ordered by key.
  [[nodiscard]] std::vector<PublishedSetting> get_settings() const;
  /// Returns the settings among `documents` that would be in effect, with another value, if their signers were not
  /// revoked. Their signatures are not verified, so they may only be shown.
  [[nodiscard]] std::vector<VoidedSetting> find_voided_settings(std::span<const Bytes> documents) const;
  /// Maps each revoked ID to its name.
  [[nodiscard]] const std::map<NodeId, std::string>& get_revocations() const { return revocations_; }
  /// Returns the version that a plan needs in order to replace a revoked key's plan of a higher version.
  [[nodiscard]] std::uint64_t get_min_plan_version() const { return min_plan_version_; }
  [[nodiscard]] const AuthorityChanges& get_authority_changes() const { return authority_changes_; }
  [[nodiscard]] FleetPolicy get_effective_policy(const FleetPolicy& configured_policy) const;

 private:
  struct SettingChange {
    std::optional<double> value;
    VersionVector version_vector;
    std::uint64_t version = 0;  // The maximum of `version_vector`.
    DocumentOrigin origin;
  };

  Result<bool> merge_document(ByteView document, bool must_replace_all);
  Result<bool> merge_setting(const fleet::DocumentBody& body, const DocumentOrigin& origin, bool must_replace_all);
  Result<bool> merge_revocation(const fleet::DocumentBody& body, const DocumentOrigin& origin);
  Result<bool> merge_content(ByteView document, bool must_replace_all);
  void remove_retired_documents();
  void remove_document(std::uint64_t document_id);
  void move_to_end(std::uint64_t document_id);
  template <typename Predicate>
  void remove_changes(std::vector<SettingChange>& changes, Predicate should_remove);

  const SignatureVerifier* verifier_;
  AuthorityChanges authority_changes_;
  std::map<std::uint64_t, Document> documents_;
  std::map<std::uint64_t, std::uint64_t> sequence_numbers_;  // Keyed by document ID.
  std::uint64_t next_sequence_number_ = 0;
  std::uint64_t hash_ = 0;
  std::map<SettingKey, std::vector<SettingChange>> settings_;  // The first change of a key is in effect.
  std::map<NodeId, std::string> revocations_;
  std::uint64_t min_plan_version_ = 0;
};

/// Replicas accept the result only if `signer` has kRevocationSignerId.
Bytes sign_revocation(const Credentials& signer, const NodeIdentity& revoked, std::uint64_t min_plan_version = 0,
                      std::uint64_t nonce = 0);

}  // namespace crossflow
