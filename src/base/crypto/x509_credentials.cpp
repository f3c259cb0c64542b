#include "base/crypto/x509_credentials.hpp"

#include "base/crypto/dtls_key_exchange.hpp"
#include "base/crypto/installation_key.hpp"
#include "base/crypto/key_encapsulation.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/revocation_list.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/x509_verifier.hpp"

namespace crossflow {
namespace {

Bytes encode_certificate(X509& certificate) {
  Bytes encoded(i2d_X509(&certificate, nullptr));
  std::uint8_t* position = encoded.data();
  CROSSFLOW_CHECK(i2d_X509(&certificate, &position) > 0);
  return encoded;
}

/// Implements verify() for SignatureVerifier or for Credentials.
template <typename Interface>
class WithX509Verifier : public Interface {
 public:
  explicit WithX509Verifier(X509& ca_certificate) : verifier_(ca_certificate) {}

  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const final {
    ASSIGN_OR_RETURN(const auto subject, verifier_.verify_signature(purpose, message, signature, certificate));
    return authorize_signer(subject, purpose, *this);
  }

 protected:
  X509Verifier verifier_;
};

class X509Credentials final : public WithX509Verifier<Credentials> {
 public:
  X509Credentials(X509& ca_certificate, X509& certificate, OpensslPointer<EVP_PKEY> private_key, NodeIdentity identity,
                  InstallationKeys installation_keys)
      : WithX509Verifier(ca_certificate),
        identity_(std::move(identity)),
        installation_keys_(std::move(installation_keys)),
        certificate_(encode_certificate(certificate)),
        private_key_(std::move(private_key)),
        dtls_context_(make_dtls_context(certificate, *private_key_)) {}

  const NodeIdentity& get_identity() const override { return identity_; }
  ByteView get_certificate() const override { return certificate_; }
  const InstallationKeys& get_installation_keys() const override { return installation_keys_; }

  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t,
                                             TimePoint now) const override {
    const auto authorizer = [this](X509& certificate) -> Result<NodeIdentity> {
      ASSIGN_OR_RETURN(const auto subject, verifier_.verify_certificate(certificate));
      return authorize_peer(subject, *this);
    };
    return std::make_unique<FlightHandshake>(make_dtls_key_exchange(*dtls_context_, is_initiator, authorizer),
                                             is_initiator, max_datagram_bytes, now);
  }

  Result<OneWayKey> encapsulate_key(ByteView certificate, std::uint64_t) const override {
    return make_one_way_key(certificate, [&](EVP_PKEY& peer_key, OneWayKey& key) {
      return encapsulate_secret(peer_key, *private_key_, key.encapsulation);
    });
  }

  Result<OneWayKey> decapsulate_key(ByteView certificate, ByteView encapsulation) const override {
    return make_one_way_key(certificate, [&](EVP_PKEY& peer_key, OneWayKey&) {
      return decapsulate_secret(encapsulation, *private_key_, peer_key);
    });
  }

  void generate_secret(MutableByteView secret, std::uint64_t) const override { fill_secure_random(secret); }

  Bytes sign(SignaturePurpose purpose, ByteView message) const override {
    const Digest digest = compute_signed_digest(purpose, message);
    const auto context = own_object(EVP_PKEY_CTX_new(private_key_.get(), nullptr));
    Bytes signature(EVP_PKEY_get_size(private_key_.get()));
    std::size_t size = signature.size();
    CROSSFLOW_CHECK(EVP_PKEY_sign_init(context.get()) == 1);
    CROSSFLOW_CHECK(EVP_PKEY_sign(context.get(), signature.data(), &size, digest.data(), digest.size()) == 1);
    signature.resize(size);
    return signature;
  }

 private:
  Result<OneWayKey> make_one_way_key(ByteView certificate, const auto& derive_secret) const {
    ASSIGN_OR_RETURN(const auto peer, verifier_.get_signer(certificate));
    OneWayKey key;
    ASSIGN_OR_RETURN(key.peer, authorize_peer(peer.subject, *this));
    ASSIGN_OR_RETURN(TrafficSecret secret, derive_secret(*peer.public_key, key));
    key.cipher = make_updating_cipher(secret);
    OPENSSL_cleanse(secret.data(), secret.size());
    return key;
  }

  NodeIdentity identity_;
  InstallationKeys installation_keys_;
  Bytes certificate_;
  OpensslPointer<EVP_PKEY> private_key_;
  OpensslPointer<SSL_CTX> dtls_context_;
};

}  // namespace

Result<std::unique_ptr<Credentials>> make_credentials(const PemCredentials& pem) {
  ASSIGN_OR_RETURN(const auto ca_certificate, parse_certificate_pem(pem.ca_certificate));
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate_pem(pem.certificate));
  ASSIGN_OR_RETURN(auto private_key, parse_private_key_pem(pem.private_key));
  ASSIGN_OR_RETURN(auto subject, X509Verifier(*ca_certificate).verify_certificate(*certificate));
  RETURN_IF_ERROR(check_key_pair(*certificate, *private_key));
  if (std::cmp_greater(i2d_X509(certificate.get(), nullptr), kMaxCertificateBytes)) {
    return make_error(ErrorCode::InvalidArgument, "the certificate exceeds {} bytes", kMaxCertificateBytes);
  }
  ASSIGN_OR_RETURN(const RevocationTimes revocations, parse_revocations(pem.ca_certificate));
  ASSIGN_OR_RETURN(InstallationKeys installation_keys, parse_installation_keys(pem.ca_certificate, pem.private_key));
  if (subject.identity.role == Role::Ground && !subject.is_operator && installation_keys.newest_public_key &&
      installation_keys.private_keys.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the ground node's key lacks the 'Installation-Key:' line that the CA file has; issue the key "
                      "with this version, and copy the whole file");
  }
  auto credentials = std::make_unique<X509Credentials>(*ca_certificate, *certificate, std::move(private_key),
                                                       std::move(subject.identity), std::move(installation_keys));
  for (const auto& [id, time] : revocations) credentials->add_revoked(id);
  return credentials;
}

Result<std::unique_ptr<Credentials>> load_credentials(const CredentialFiles& files) {
  PemCredentials pem;
  ASSIGN_OR_RETURN(pem.ca_certificate, read_certificate_file(files.ca_certificate));
  ASSIGN_OR_RETURN(pem.certificate, read_certificate_file(files.certificate));
  ASSIGN_OR_RETURN(pem.private_key, read_private_key_file(files.private_key));
  auto credentials = make_credentials(pem);
  if (!credentials) {
    return make_error(ErrorCode::InvalidArgument, "certificate {}, key {}, CA {}: {}", files.certificate.string(),
                      files.private_key.string(), files.ca_certificate.string(), credentials.error().message);
  }
  return credentials;
}

Result<std::pair<NodeIdentity, Bytes>> load_peer_certificate(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string pem, read_certificate_file(path));
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate_pem(pem));
  ASSIGN_OR_RETURN(const CertificateSubject subject, read_certificate_subject(*certificate));
  return std::pair(subject.identity, encode_certificate(*certificate));
}

Result<NodeIdentity> read_certificate_identity(ByteView certificate) {
  ASSIGN_OR_RETURN(const auto parsed, parse_certificate_der(certificate));
  return read_certificate_subject(*parsed).map([](const CertificateSubject& subject) { return subject.identity; });
}

Result<std::unique_ptr<SignatureVerifier>> load_signature_verifier(const std::filesystem::path& ca_certificate) {
  ASSIGN_OR_RETURN(const std::string pem, read_certificate_file(ca_certificate));
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate_pem(pem));
  return std::make_unique<WithX509Verifier<SignatureVerifier>>(*certificate);
}

}  // namespace crossflow
