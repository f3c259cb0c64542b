#include "base/crypto/x509_credentials.hpp"

#include "base/crypto/dtls_key_exchange.hpp"
#include "base/crypto/installation_key.hpp"
#include "base/crypto/key_encapsulation.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/revocation_list.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "base/crypto/x509_verifier.hpp"

namespace crossflow {
namespace {

/// Implements SignatureVerifier, alone or as a part of Credentials.
template <typename Interface>
class WithX509Verifier : public Interface {
 public:
  explicit WithX509Verifier(const AuthorityChain& chain) : verifier_(std::make_shared<X509Verifier>(chain)) {}

  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const final {
    ASSIGN_OR_RETURN(const auto subject, get_verifier()->verify_signature(purpose, message, signature, certificate));
    return authorize_signer(subject, purpose, *this);
  }

  std::shared_ptr<const AuthorityChain> get_authorities() const final {
    const auto verifier = get_verifier();
    return {verifier, &verifier->get_chain()};
  }

  bool is_retired(ByteView certificate) const final { return get_verifier()->is_retired(certificate); }

 protected:
  std::shared_ptr<const X509Verifier> get_verifier() const {
    const std::lock_guard lock(mutex_);
    return verifier_;
  }

  mutable std::mutex mutex_;
  std::shared_ptr<const X509Verifier> verifier_;
};

class X509Credentials final : public WithX509Verifier<Credentials> {
 public:
  X509Credentials(const AuthorityChain& chain, X509& certificate, const X509Verifier::Signer& signer,
                  OpensslPointer<EVP_PKEY> private_key, InstallationKeys installation_keys)
      : WithX509Verifier(chain),
        identity_(signer.subject.identity),
        installation_keys_(std::move(installation_keys)),
        certificate_(encode_certificate(certificate)),
        private_key_(std::move(private_key)),
        dtls_context_(make_dtls_context(certificate, *private_key_,
                                        std::span(chain.certificates).subspan(1, signer.issuer_index))) {}

  const NodeIdentity& get_identity() const override { return identity_; }
  ByteView get_certificate() const override { return certificate_; }
  const InstallationKeys& get_installation_keys() const override { return installation_keys_; }

  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t,
                                             TimePoint now) const override {
    const auto authorizer = [this](std::span<const Bytes> certificates) {
      return authorize_certificate(certificates.front(), certificates.subspan(1))
          .map([](const X509Verifier::Signer& peer) { return peer.subject.identity; });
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
    return sign_message(*private_key_, purpose, message);
  }

  std::set<NodeId> set_authorities(const AuthorityChain& chain) override {
    const std::lock_guard lock(mutex_);
    verifier_ = std::make_shared<X509Verifier>(chain);
    std::set<NodeId> retired_ids;
    std::erase_if(accepted_peers_, [&](const auto& peer) {
      const auto& [hash, id, issuers] = peer;
      // A stolen key may have signed another successor than the one that is staged.
      const auto [issuer, trusted] = std::ranges::mismatch(issuers, chain.certificates);
      const bool is_invalid = (issuer != issuers.end() && trusted != chain.certificates.end()) ||
                              chain.is_retired(issuers.size() - 1, hash);
      if (is_invalid) retired_ids.insert(id);
      return is_invalid;
    });
    return retired_ids;
  }

 private:
  /// With `successors`, a node that has missed a replacement of the CA still gets the link over which it learns of it.
  Result<X509Verifier::Signer> authorize_certificate(ByteView certificate, std::span<const Bytes> successors) const {
    auto verifier = get_verifier();
    Result<X509Verifier::Signer> peer = verifier->get_signer(certificate);
    if (!peer && !successors.empty()) {
      AuthorityChain chain = verifier->get_chain();
      chain.add_successors(successors);
      verifier = std::make_shared<X509Verifier>(std::move(chain));
      peer = verifier->get_signer(certificate);
    }
    RETURN_IF_ERROR(peer);
    RETURN_IF_ERROR(authorize_peer(peer->subject, *this));
    std::vector<Bytes> issuers = verifier->get_chain().certificates;
    issuers.resize(peer->issuer_index + 1);
    const std::lock_guard lock(mutex_);
    accepted_peers_.emplace(compute_sha256(certificate), peer->subject.identity.id, std::move(issuers));
    return peer;
  }

  Result<OneWayKey> make_one_way_key(ByteView certificate, const auto& derive_secret) const {
    ASSIGN_OR_RETURN(const auto peer, authorize_certificate(certificate, /*successors=*/{}));
    OneWayKey key{peer.subject.identity};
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
  // The hash and ID of each certificate, and the CAs up to its issuer. Guarded by mutex_.
  mutable std::set<std::tuple<Digest, NodeId, std::vector<Bytes>>> accepted_peers_;
};

}  // namespace

Result<std::unique_ptr<Credentials>> make_credentials(const PemCredentials& pem) {
  ASSIGN_OR_RETURN(AuthorityChain chain, parse_authority_chain(pem.ca_certificate));
  ASSIGN_OR_RETURN(const std::vector<Bytes> certificates, parse_certificates_pem(pem.certificate));
  if (certificates.front().size() > kMaxCertificateBytes)
    return make_error(ErrorCode::InvalidArgument, "the certificate exceeds {} bytes", kMaxCertificateBytes);
  chain.add_successors(std::span(certificates).subspan(1));  // The CA file can be older than the certificate.
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate_der(certificates.front()));
  ASSIGN_OR_RETURN(auto private_key, parse_private_key_pem(pem.private_key));
  ASSIGN_OR_RETURN(const auto signer, X509Verifier(chain).get_signer(certificates.front()));
  const CertificateSubject& subject = signer.subject;
  RETURN_IF_ERROR(check_key_pair(*certificate, *private_key));
  ASSIGN_OR_RETURN(const RevocationTimes revocations, parse_revocations(pem.ca_certificate));
  ASSIGN_OR_RETURN(InstallationKeys installation_keys, parse_installation_keys(pem.ca_certificate, pem.private_key));
  if (subject.identity.role == Role::Ground && !subject.is_operator && installation_keys.newest_public_key &&
      installation_keys.private_keys.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the ground node's key lacks the 'Installation-Key:' line that the CA file has; issue the key "
                      "with this version, and copy the whole file");
  }
  auto credentials = std::make_unique<X509Credentials>(chain, *certificate, signer, std::move(private_key),
                                                       std::move(installation_keys));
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

std::unique_ptr<SignatureVerifier> make_signature_verifier(const AuthorityChain& chain) {
  return std::make_unique<WithX509Verifier<SignatureVerifier>>(chain);
}

}  // namespace crossflow
