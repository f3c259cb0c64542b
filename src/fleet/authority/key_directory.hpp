// The operator's CA and the keys that it issued, as files.
#pragma once

#include <filesystem>
#include <set>
#include <string_view>
#include <vector>

#include "base/core/posix.hpp"
#include "base/core/time.hpp"
#include "fleet/authority/certificate_authority.hpp"

namespace crossflow {

inline constexpr std::string_view kDefaultOperatorName = "operator";

/// Returns the paths ca.crt, NAME.crt and NAME.key in `directory`.
CredentialFiles get_credential_files(const std::filesystem::path& directory, std::string_view name);
/// Returns every subject that the CAs in `directory` have issued, ordered by ID. Does not need a CA's private key.
Result<std::vector<CertificateSubject>> list_issued_subjects(const std::filesystem::path& directory);

struct IssuedKey {
  CertificateSubject subject;
  bool is_revoked = false;  ///< According to ca.crt.
  Bytes certificate;
};
Result<std::vector<IssuedKey>> list_issued_keys(const std::filesystem::path& directory);

/// Waits for the lock, which the result holds. Replacing the CA's files needs it exclusively, and appending to them
/// needs it shared.
Result<FileDescriptor> lock_key_directory(const std::filesystem::path& directory, bool is_exclusive);
/// Appends to ca.crt what `chain` has beyond it.
Result<> record_authorities(const std::filesystem::path& directory, const AuthorityChain& chain);
/// Returns the newest CA of `chain`, whose key is next-ca.key or ca.key, as it is after a switch. Changes no file.
Result<CertificateAuthority> load_newest_authority(const std::filesystem::path& directory, const AuthorityChain& chain);
/// Makes `authority` the directory's CA. Its predecessor's key becomes previous-ca.key. May be repeated after a crash.
Result<> install_authority(const std::filesystem::path& directory, const CertificateAuthority& authority);

/// Holds ca.crt, ca.key, NAME.crt and NAME.key for each subject, and issued/ID.crt, whose exclusive creation keeps IDs
/// unique even between concurrent commands. Keys have mode 0600. No subject's file is ever overwritten.
class KeyDirectory {
 public:
  /// Skipping fsync saves seconds for a whole fleet but can lose keys in a power failure: use it only for the
  /// temporary keys of a test run (journal/link-security.md).
  enum class Durability : std::uint8_t { Synced, Unsynced };

  /// Creates `directory` (mode 0700) if needed, a CA, and an operator key named kDefaultOperatorName.
  static Result<KeyDirectory> create(const std::filesystem::path& directory,
                                     Durability durability = Durability::Synced);
  static Result<KeyDirectory> open(const std::filesystem::path& directory);

  /// Fails if `name` is invalid or already has a key or certificate file.
  [[nodiscard]] Result<> check_new_name(std::string_view name) const;
  /// Writes a new key and certificate. An `identity.id` of 0 selects the next unused ID; node IDs start at 1.
  Result<NodeIdentity> issue_credentials(CertificateSubject subject);
  /// Records and returns the PEM certificate for a key that its holder has generated. Replaces an ID of 0 as above.
  Result<std::string> issue_certificate(CertificateSubject& subject, std::string_view public_key_pem);
  /// Returns the certificate of the CA in next-ca.key, which it creates if that file is missing.
  [[nodiscard]] Result<Bytes> prepare_successor() const;
  [[nodiscard]] const CertificateAuthority& get_authority() const { return authority_; }
  /// Appends to ca.crt, so that a node that is installed later knows the revocation before its first link.
  Result<> record_revocation(const NodeIdentity& identity, WallTime now) const;
  /// At a CA's retirement, or if one of `revoked_ids` has the installation key, appends a new one to the CA's files and
  /// to the keys of the other unrevoked ground nodes, and prints a note. Open the directory again before issuing a key.
  Result<> replace_installation_key(const std::set<NodeId>& revoked_ids, bool is_retirement = false) const;

 private:
  KeyDirectory(std::filesystem::path directory, CertificateAuthority authority, Durability durability);
  NodeId& get_next_id(const CertificateSubject& subject);

  std::filesystem::path directory_;
  CertificateAuthority authority_;
  Durability durability_;
  NodeId next_node_id_;
  NodeId next_operator_id_;
};

}  // namespace crossflow
