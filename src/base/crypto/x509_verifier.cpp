#include "base/crypto/x509_verifier.hpp"

#include <openssl/err.h>

#include <limits>

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kMaxCachedSignerCount = 8192;  // A ground node verifies the batches of every satellite.
/// Indexed by SignaturePurpose. The zero byte keeps any label from being a prefix of another.
constexpr std::string_view kPurposeLabels[] = {"crossflow receipt 1\0"sv,          "crossflow release 1\0"sv,
                                               "crossflow fleet document 1\0"sv,   "crossflow command result 1\0"sv,
                                               "crossflow command permit 1\0"sv,   "crossflow stream keys 1\0"sv,
                                               "crossflow stream key ring 1\0"sv,  "crossflow wrapping key 1\0"sv,
                                               "crossflow authority change 1\0"sv, "crossflow acceptances 1\0"sv};

std::string_view get_name_entry(const X509_NAME* name, int attribute) {
  const int index = X509_NAME_get_index_by_NID(name, attribute, -1);
  if (index < 0) return {};
  const ASN1_STRING* const text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index));
  return as_string_view({ASN1_STRING_get0_data(text), static_cast<std::size_t>(ASN1_STRING_length(text))});
}

Digest compute_signed_digest(SignaturePurpose purpose, ByteView message) {
  // A DTLS 1.2 responder signs 32 bytes that the unauthenticated initiator chose, then 32 random bytes of its own. As
  // in TLS 1.3, a constant 64-byte prefix keeps such a signature from being valid here.
  Sha256 hash;
  hash.update(as_byte_view(std::string(64, ' ')));
  hash.update(as_byte_view(kPurposeLabels[static_cast<std::size_t>(purpose)]));
  hash.update(message);
  return hash.finish();
}

}  // namespace

Result<OpensslPointer<X509>> parse_certificate_der(ByteView certificate) {
  const std::uint8_t* position = certificate.data();
  const auto length = static_cast<long>(std::min(certificate.size(), kMaxCertificateBytes));
  OpensslPointer<X509> parsed(d2i_X509(nullptr, &position, length));
  if (!parsed || position != certificate.data() + certificate.size()) {
    ERR_clear_error();
    return make_error(ErrorCode::Unauthenticated, "the signer's certificate ({} bytes) is malformed",
                      certificate.size());
  }
  return parsed;
}

Result<CertificateSubject> read_certificate_subject(const X509& certificate) {
  const X509_NAME* const subject_name = X509_get_subject_name(&certificate);
  const std::string_view name = get_name_entry(subject_name, NID_commonName);
  std::uint64_t id = 0;
  if (ASN1_INTEGER_get_uint64(&id, X509_get0_serialNumber(&certificate)) == 1 &&
      id <= std::numeric_limits<NodeId>::max() && check_subject_name(name)) {
    const std::string_view role_name = get_name_entry(subject_name, NID_organizationalUnitName);
    if (auto subject = make_certificate_subject(static_cast<NodeId>(id), role_name, name)) return subject;
  }
  ERR_clear_error();
  return make_error(ErrorCode::Unauthenticated,
                    "the certificate does not state a name, role and node ID; create one with 'crossflow keys issue'");
}

Bytes sign_message(EVP_PKEY& private_key, SignaturePurpose purpose, ByteView message) {
  const Digest digest = compute_signed_digest(purpose, message);
  const auto context = own_object(EVP_PKEY_CTX_new(&private_key, nullptr));
  Bytes signature(EVP_PKEY_get_size(&private_key));
  std::size_t size = signature.size();
  CROSSFLOW_CHECK(EVP_PKEY_sign_init(context.get()) == 1);
  CROSSFLOW_CHECK(EVP_PKEY_sign(context.get(), signature.data(), &size, digest.data(), digest.size()) == 1);
  signature.resize(size);
  return signature;
}

bool is_signature_valid(EVP_PKEY& public_key, SignaturePurpose purpose, ByteView message, ByteView signature) {
  const Digest digest = compute_signed_digest(purpose, message);
  const auto context = own_object(EVP_PKEY_CTX_new(&public_key, nullptr));
  const bool is_valid =
      EVP_PKEY_verify_init(context.get()) == 1 &&
      EVP_PKEY_verify(context.get(), signature.data(), signature.size(), digest.data(), digest.size()) == 1;
  if (!is_valid) ERR_clear_error();
  return is_valid;
}

X509Verifier::X509Verifier(AuthorityChain chain) : chain_(std::move(chain)) {
  for (const Bytes& certificate : chain_.certificates) {
    // A successor's certificate is not self-signed, and AuthorityChain has verified it.
    const unsigned long flags = X509_V_FLAG_NO_CHECK_TIME | (stores_.empty() ? 0 : X509_V_FLAG_PARTIAL_CHAIN);
    X509_STORE* const store = stores_.emplace_back(own_object(X509_STORE_new())).get();
    // parse_certificate_der() refuses an oversized certificate, which then verifies nothing.
    if (const auto parsed = parse_certificate_der(certificate))
      CROSSFLOW_CHECK(X509_STORE_add_cert(store, parsed->get()) == 1);
    CROSSFLOW_CHECK(X509_STORE_set_flags(store, flags) == 1);
  }
}

Result<std::size_t> X509Verifier::find_issuer(X509& certificate) const {
  int error = 0;
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    const auto context = own_object(X509_STORE_CTX_new());
    CROSSFLOW_CHECK(X509_STORE_CTX_init(context.get(), stores_[index].get(), &certificate, nullptr) == 1);
    if (X509_verify_cert(context.get()) == 1) return index;
    ERR_clear_error();
    error = X509_STORE_CTX_get_error(context.get());
  }
  return make_error(ErrorCode::Unauthenticated, "the certificate was not issued by the configured CA ({})",
                    X509_verify_cert_error_string(error));
}

Result<X509Verifier::Signer> X509Verifier::get_signer(ByteView certificate) const {
  {
    const std::lock_guard lock(mutex_);
    const auto entry = signer_cache_.find(as_string_view(certificate));
    if (entry != signer_cache_.end()) return entry->second;
  }
  ASSIGN_OR_RETURN(const auto parsed, parse_certificate_der(certificate));
  ASSIGN_OR_RETURN(const std::size_t issuer_index, find_issuer(*parsed));
  ASSIGN_OR_RETURN(CertificateSubject subject, read_certificate_subject(*parsed));
  if (chain_.is_retired(issuer_index, compute_sha256(certificate))) {
    return make_error(ErrorCode::Unauthenticated, "the certificate of {} is from a retired CA, and was not kept",
                      subject.identity.name);
  }
  Signer signer{std::move(subject), own_object(X509_get_pubkey(parsed.get())), issuer_index};
  const std::lock_guard lock(mutex_);
  if (signer_cache_.size() == kMaxCachedSignerCount) signer_cache_.clear();
  signer_cache_.emplace(as_string_view(certificate), signer);
  return signer;
}

bool X509Verifier::is_retired(ByteView certificate) const {
  if (chain_.retired_count == 0 || get_signer(certificate)) return false;
  const auto index = parse_certificate_der(certificate).and_then([&](auto parsed) { return find_issuer(*parsed); });
  return index && chain_.is_retired(*index, compute_sha256(certificate));
}

Result<CertificateSubject> X509Verifier::verify_signature(SignaturePurpose purpose, ByteView message,
                                                          ByteView signature, ByteView certificate) const {
  ASSIGN_OR_RETURN(const Signer signer, get_signer(certificate));
  if (!is_signature_valid(*signer.public_key, purpose, message, signature)) {
    return make_error(ErrorCode::Unauthenticated, "the signature of {} does not match the message",
                      signer.subject.identity.name);
  }
  return signer.subject;
}

}  // namespace crossflow
