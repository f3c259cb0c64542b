#include "testbed/simulated_credentials/simulated_credentials.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/core/random.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/flight_handshake.hpp"
#include "base/crypto/installation_key.hpp"
#include "base/crypto/key_update.hpp"

namespace crossflow {
namespace {

// The sizes of the X.509 implementation. A test compares them.
constexpr std::size_t kCertificateBytes = 344;
constexpr std::size_t kSignatureBytes = 71;
constexpr std::size_t kFlightBytes[] = {107, 640, 598, 75};

std::uint64_t hash_bytes(std::uint64_t seed, ByteView bytes) {
  return derive_seed(seed, std::hash<std::string_view>{}(as_string_view(bytes)));
}

void fill_bytes(Random& random, MutableByteView bytes) {
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
}

/// Records never leave the process, so their encoding is their memory, padded with zeros to `size`.
template <typename Record>
Bytes encode_record(const Record& record, std::size_t size) {
  static_assert(std::has_unique_object_representations_v<Record>);
  Bytes bytes(size);
  std::memcpy(bytes.data(), &record, std::min(size, sizeof record));
  return bytes;
}

template <typename Record>
Record decode_record(ByteView bytes) {
  Record record{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof record), reinterpret_cast<std::uint8_t*>(&record));
  return record;
}

struct CertificateRecord {
  std::uint64_t authority_id;
  NodeId id;
  Role role;
  std::uint8_t is_operator;
  std::uint16_t name_length;
  char name[256];
};
static_assert(sizeof(CertificateRecord) <= kCertificateBytes);

struct FlightRecord {
  std::uint64_t nonces[2];        // The initiator's, then the responder's.
  CertificateRecord certificate;  // Cut off in the first and last flights.
};

Result<CertificateSubject> verify_certificate(const CertificateRecord& record, std::uint64_t authority_id) {
  if (record.authority_id != authority_id || record.role > Role::Ground || record.name_length > sizeof record.name) {
    return make_error(ErrorCode::Unauthenticated, "the certificate was not issued by the configured CA");
  }
  return CertificateSubject{{record.id, record.role, {record.name, record.name_length}}, record.is_operator != 0};
}

class ChecksumCipher final : public PacketCipher {
 public:
  explicit ChecksumCipher(std::uint64_t key) : key_(key) {}

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    const Tag tag = compute_tag(packet_number, associated, plaintext);
    if (output != plaintext.data()) std::copy_n(plaintext.data(), plaintext.size(), output);
    std::memcpy(output + plaintext.size(), tag.data(), kPacketTagBytes);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    if (sealed.size() < kPacketTagBytes) return false;
    const ByteView plaintext = sealed.first(sealed.size() - kPacketTagBytes);
    const Tag tag = compute_tag(packet_number, associated, plaintext);
    if (output != plaintext.data()) std::copy_n(plaintext.data(), plaintext.size(), output);
    return std::memcmp(sealed.data() + plaintext.size(), tag.data(), kPacketTagBytes) == 0;
  }

 private:
  using Tag = std::array<std::uint64_t, 2>;

  [[nodiscard]] Tag compute_tag(std::uint64_t packet_number, ByteView associated, ByteView plaintext) const {
    return {hash_bytes(key_ + packet_number, associated), hash_bytes(key_ + packet_number, plaintext)};
  }

  std::uint64_t key_;
};

std::unique_ptr<PacketCipher> make_cipher(std::uint64_t secret, bool has_payload) {
  if (!has_payload) return std::make_unique<ChecksumCipher>(secret);
  Random random(secret);
  TrafficSecret traffic_secret;
  fill_bytes(random, traffic_secret);
  return make_updating_cipher(traffic_secret);
}

class SimulatedKeyExchange final : public KeyExchange {
 public:
  SimulatedKeyExchange(const SignatureVerifier& verifier, const CertificateRecord& certificate, bool has_payload,
                       bool is_initiator, std::uint64_t seed)
      : verifier_(verifier),
        has_payload_(has_payload),
        side_(is_initiator ? 0 : 1),
        reply_index_(side_),
        record_{{}, certificate} {
    record_.nonces[side_] = derive_seed(seed, certificate.id);
  }

  Step process_flight(ByteView flight) override {
    constexpr std::size_t kAlertBytes = 15;
    Step step{{}, read_flight(flight)};
    if (!step.outcome) {
      step.flight.resize(flight.size() == kAlertBytes ? 0 : kAlertBytes);
    } else if (reply_index_ < std::size(kFlightBytes)) {
      step.flight = encode_record(record_, kFlightBytes[reply_index_]);
    }
    reply_index_ += 2;
    return step;
  }

 private:
  Result<std::optional<SessionKeys>> read_flight(ByteView flight) {
    if (reply_index_ == 0) return std::nullopt;
    const std::size_t flight_index = reply_index_ - 1;
    const auto received = decode_record<FlightRecord>(flight);
    if (flight_index < 2) record_.nonces[1 - side_] = received.nonces[1 - side_];
    if (flight.size() != kFlightBytes[flight_index] ||
        (flight_index > 0 && !std::ranges::equal(received.nonces, record_.nonces))) {
      return make_error(ErrorCode::Unauthenticated, "the peer sent an alert or a flight of another handshake");
    }
    if (flight_index == 1 || flight_index == 2) {
      ASSIGN_OR_RETURN(const auto subject, verify_certificate(received.certificate, record_.certificate.authority_id));
      ASSIGN_OR_RETURN(peer_, authorize_peer(subject, verifier_));
    }
    if (flight_index < 2) return std::nullopt;
    const std::uint64_t secret = derive_seed(record_.nonces[0], record_.nonces[1]);
    return SessionKeys{peer_, make_cipher(derive_seed(secret, side_), has_payload_),
                       make_cipher(derive_seed(secret, 1 - side_), has_payload_)};
  }

  const SignatureVerifier& verifier_;
  bool has_payload_;
  std::size_t side_;         // 0 for the initiator, 1 for the responder.
  std::size_t reply_index_;  // Index in kFlightBytes of the next flight to send.
  FlightRecord record_;
  NodeIdentity peer_;
};

Bytes compute_signature(SignaturePurpose purpose, ByteView message, ByteView certificate) {
  Random random(hash_bytes(hash_bytes(static_cast<std::uint64_t>(purpose), certificate), message));
  Bytes signature(kSignatureBytes);
  fill_bytes(random, signature);
  return signature;
}

class SimulatedCredentials final : public Credentials {
 public:
  SimulatedCredentials(NodeIdentity identity, const SimulatedCredentialOptions& options)
      : identity_(std::move(identity)),
        has_payload_(options.has_payload),
        record_{options.authority_id, identity_.id, identity_.role, options.is_operator} {
    CROSSFLOW_CHECK(identity_.name.size() <= sizeof record_.name);
    record_.name_length = static_cast<std::uint16_t>(identity_.name.copy(record_.name, sizeof record_.name));
    certificate_ = encode_record(record_, kCertificateBytes);
    if (!options.has_installation_key) return;
    static const StreamPrivateKey kPrivateKey{{1, 2, 3}};
    static const StreamPublicKey kPublicKey = derive_public_key(kPrivateKey);
    installation_keys_.newest_public_key = kPublicKey;
    if (identity_.role == Role::Ground) installation_keys_.private_keys[kPublicKey] = kPrivateKey;
  }

  const InstallationKeys& get_installation_keys() const override { return installation_keys_; }
  const NodeIdentity& get_identity() const override { return identity_; }
  ByteView get_certificate() const override { return certificate_; }

  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t seed,
                                             TimePoint now) const override {
    auto key_exchange = std::make_unique<SimulatedKeyExchange>(*this, record_, has_payload_, is_initiator, seed);
    return std::make_unique<FlightHandshake>(std::move(key_exchange), is_initiator, max_datagram_bytes, now);
  }

  Result<OneWayKey> encapsulate_key(ByteView certificate, std::uint64_t seed) const override {
    Random random(seed);
    Bytes encapsulation(kEncapsulationBytes);
    fill_bytes(random, encapsulation);
    ASSIGN_OR_RETURN(OneWayKey key, decapsulate_key(certificate, encapsulation));
    key.encapsulation = std::move(encapsulation);
    return key;
  }

  Result<OneWayKey> decapsulate_key(ByteView certificate, ByteView encapsulation) const override {
    ASSIGN_OR_RETURN(const auto subject,
                     verify_certificate(decode_record<CertificateRecord>(certificate), record_.authority_id));
    ASSIGN_OR_RETURN(const NodeIdentity peer, authorize_peer(subject, *this));
    return OneWayKey{peer,
                     make_cipher(hash_bytes(mix_bits(peer.id) ^ mix_bits(identity_.id), encapsulation), has_payload_)};
  }

  void generate_secret(MutableByteView secret, std::uint64_t seed) const override {
    Random random(seed);
    fill_bytes(random, secret);
  }

  Bytes sign(SignaturePurpose purpose, ByteView message) const override {
    return compute_signature(purpose, message, certificate_);
  }

  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const override {
    if (!std::ranges::equal(signature, compute_signature(purpose, message, certificate))) {
      return make_error(ErrorCode::Unauthenticated, "the signature does not match the message");
    }
    ASSIGN_OR_RETURN(const auto subject,
                     verify_certificate(decode_record<CertificateRecord>(certificate), record_.authority_id));
    return authorize_signer(subject, purpose, *this);
  }

 private:
  NodeIdentity identity_;
  bool has_payload_;
  CertificateRecord record_;
  Bytes certificate_;
  InstallationKeys installation_keys_;
};

}  // namespace

std::unique_ptr<Credentials> make_simulated_credentials(NodeIdentity identity,
                                                        const SimulatedCredentialOptions& options) {
  return std::make_unique<SimulatedCredentials>(std::move(identity), options);
}

}  // namespace crossflow
