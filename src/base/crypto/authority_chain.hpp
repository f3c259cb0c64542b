// The fleet's first CA and its successors (docs/security.md, journal/authority-replacement.md).
#pragma once

#include <set>
#include <vector>

#include "base/crypto/credentials.hpp"

namespace crossflow {

/// A handshake's flight carries the certificates of all successors.
inline constexpr std::size_t kMaxAuthorityCount = 8;

/// All of these CAs are trusted, but a retired one only for the certificates that its successor has kept.
struct AuthorityChain {
  /// DER, oldest first. Each but the first is signed by its predecessor, as in RFC 4210, section 4.4.
  std::vector<Bytes> certificates;
  std::uint32_t current_index = 0;  ///< The CA that issues certificates. A later one is staged.
  std::uint32_t retired_count = 0;
  std::set<Digest> kept_hashes;  ///< SHA-256 of DER certificates.

  /// Does nothing if the chain has `certificate`. Fails unless it is a CA's, and the newest CA has signed it.
  Result<> add_successor(ByteView certificate);
  /// Adds those of `successors` that add_successor() accepts.
  void add_successors(std::span<const Bytes> successors);
  /// Checks a signature of the CA at `index` for SignaturePurpose::AuthorityChange.
  Result<> verify_change(std::size_t index, ByteView message, ByteView signature) const;
  [[nodiscard]] bool is_retired(std::size_t issuer_index, const Digest& certificate_hash) const {
    return issuer_index < retired_count && !kept_hashes.contains(certificate_hash);
  }
  [[nodiscard]] AuthorityStatus get_status() const;
  /// Returns the text that turns a ca.crt that holds `earlier` into one that holds this chain.
  [[nodiscard]] std::string format_additions(const AuthorityChain& earlier) const;

  bool operator==(const AuthorityChain&) const = default;
};

/// Reads the text of ca.crt. Fails if it has a further CA that is no successor.
Result<AuthorityChain> parse_authority_chain(const std::string& text);
/// Splits the concatenated ca.crt files of unrelated CAs.
Result<std::vector<std::string>> split_authority_files(const std::string& text);

}  // namespace crossflow
