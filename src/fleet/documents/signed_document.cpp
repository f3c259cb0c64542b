#include "fleet/documents/signed_document.hpp"

#include <boost/endian/conversion.hpp>

#include "base/crypto/sha256.hpp"
#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {
constexpr std::uint32_t kFormatVersion = 1;
}

std::uint64_t get_next_version(std::uint64_t latest_version, WallTime now) {
  return std::max<std::uint64_t>(latest_version + 1, std::max(now, WallTime{}).time_since_epoch() / 1ms);
}

std::uint64_t compute_short_hash(ByteView bytes) { return boost::endian::load_big_u64(compute_sha256(bytes).data()); }

Bytes sign_document(const Credentials& signer, fleet::DocumentBody& body) {
  body.set_format_version(kFormatVersion);
  body.set_signer_id(signer.get_identity().id);
  fleet::SignedDocument document;
  document.set_body(body.SerializeAsString());
  *document.mutable_signature() =
      as_string_view(signer.sign(SignaturePurpose::FleetDocument, as_byte_view(document.body())));
  *document.mutable_certificate() = as_string_view(signer.get_certificate());
  return encode_protobuf(document);
}

Result<DocumentOrigin> verify_document(const SignatureVerifier& verifier, ByteView document,
                                       fleet::DocumentBody& body) {
  ASSIGN_OR_RETURN(const auto envelope, fleet::decode_message<fleet::SignedDocument>(document));
  const ByteView encoded_body = as_byte_view(envelope.body());
  ASSIGN_OR_RETURN(NodeIdentity signer,
                   verifier.verify(SignaturePurpose::FleetDocument, encoded_body, as_byte_view(envelope.signature()),
                                   as_byte_view(envelope.certificate())));
  ASSIGN_OR_RETURN(body, fleet::decode_message<fleet::DocumentBody>(encoded_body));
  if (body.format_version() != kFormatVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "the document has format version {}, expected {}",
                      body.format_version(), kFormatVersion);
  }
  if (body.signer_id() != signer.id) {
    return make_error(ErrorCode::Unauthenticated, "the document names signer {}, expected {}", body.signer_id(),
                      signer.id);
  }
  return DocumentOrigin{compute_short_hash(encoded_body), std::move(signer)};
}

bool has_retired_signer(const SignatureVerifier& verifier, ByteView document) {
  const auto envelope = fleet::decode_message<fleet::SignedDocument>(document);
  return envelope && verifier.is_retired(as_byte_view(envelope->certificate()));
}

Result<std::uint64_t> read_document_id(ByteView document) {
  ASSIGN_OR_RETURN(const auto envelope, fleet::decode_message<fleet::SignedDocument>(document));
  return compute_short_hash(as_byte_view(envelope.body()));
}

Bytes encode_document_list(std::span<const Bytes> documents) {
  fleet::DocumentList list;
  for (const Bytes& document : documents) *list.add_documents() = as_string_view(document);
  return encode_protobuf(list);
}

Result<std::vector<Bytes>> decode_document_list(ByteView encoded) {
  ASSIGN_OR_RETURN(const auto list, fleet::decode_message<fleet::DocumentList>(encoded));
  std::vector<Bytes> documents;
  for (const std::string& document : list.documents()) documents.push_back(to_bytes(as_byte_view(document)));
  return documents;
}

}  // namespace crossflow
