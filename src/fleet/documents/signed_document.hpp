// The envelope of every fleet document.
#pragma once

#include <vector>

#include "base/crypto/credentials.hpp"

namespace crossflow {

namespace fleet {
class DocumentBody;
}

/// A version is a Unix time in milliseconds, raised above the versions that the publisher has seen. It therefore
/// increases both when a clock is wrong and when a node has lost its disk. The limit is exact in JSON.
inline constexpr std::uint64_t kMaxDocumentVersion = 1ULL << 53;
std::uint64_t get_next_version(std::uint64_t latest_version, WallTime now);

/// Returns the first 64 bits of the SHA-256 of `bytes`.
std::uint64_t compute_short_hash(ByteView bytes);
inline std::string format_short_hash(std::uint64_t hash) { return fmt::format("{:016x}", hash); }

struct DocumentOrigin {
  std::uint64_t document_id = 0;  ///< A hash of the body alone, because anyone can re-encode an ECDSA signature.
  NodeIdentity signer;
};

/// Sets the format version and the signer's ID in `body`.
Bytes sign_document(const Credentials& signer, fleet::DocumentBody& body);
/// Fills `body` if an operator that is not revoked signed `document`.
Result<DocumentOrigin> verify_document(const SignatureVerifier& verifier, ByteView document, fleet::DocumentBody& body);
/// True if the signer's certificate has ended with its CA.
bool has_retired_signer(const SignatureVerifier& verifier, ByteView document);
/// Returns DocumentOrigin::document_id without the cost of verification.
Result<std::uint64_t> read_document_id(ByteView document);

Bytes encode_document_list(std::span<const Bytes> documents);
Result<std::vector<Bytes>> decode_document_list(ByteView encoded);

}  // namespace crossflow
