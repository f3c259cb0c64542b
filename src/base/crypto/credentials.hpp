// A node's identity, and its trust in the identities of others.
#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "base/crypto/authority_status.hpp"
#include "base/crypto/handshake.hpp"

namespace crossflow {

struct AuthorityChain;
struct InstallationKeys;

/// A signature is valid only for the purpose that it was made for.
enum class SignaturePurpose : std::uint8_t {
  Receipt,        ///< Verifies only with the certificate of a ground node.
  Release,        ///< The statement that is stored with a released file. Verifies as Receipt does.
  FleetDocument,  ///< Verifies only with the certificate of an operator, whose identity has Role::Ground.
  CommandResult,  ///< Verifies only with the certificate of a satellite.
  CommandPermit,  ///< Verifies as Receipt does.
  StreamKeys,     ///< This and the next two verify as Receipt does.
  StreamKeyRing,
  WrappingKey,
  AuthorityChange,  ///< Made with a CA's own key. See AuthorityChain::verify_change().
  Acceptances       ///< Verifies as CommandResult does.
};

/// Thread-safe.
class SignatureVerifier {
 public:
  virtual ~SignatureVerifier() = default;

  /// Returns the signer. Fails with Unauthenticated unless the operator's CA issued `certificate`, it is not revoked,
  /// it may sign for `purpose`, and `signature` matches. No clock is involved.
  virtual Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                                      ByteView certificate) const = 0;

  /// Null for simulated credentials, whose CA cannot be replaced.
  [[nodiscard]] virtual std::shared_ptr<const AuthorityChain> get_authorities() const { return nullptr; }
  /// True if a retired CA has issued `certificate`, and its successor has not kept it.
  [[nodiscard]] virtual bool is_retired(ByteView /*certificate*/) const { return false; }

  /// Adds to the IDs whose handshakes and signatures are refused. Established sessions are the caller's to end.
  void add_revoked(NodeId id);
  [[nodiscard]] bool is_revoked(NodeId id) const;

 private:
  mutable std::mutex revoked_mutex_;
  std::set<NodeId> revoked_ids_;
};

inline constexpr std::size_t kEncapsulationBytes = 65;

/// The key of a direction whose receiver cannot answer.
struct OneWayKey {
  NodeIdentity peer;
  std::unique_ptr<PacketCipher> cipher;
  Bytes encapsulation;  ///< What the receiver needs besides the sender's certificate. Empty at the receiver.
};

/// Thread-safe. Must outlive its handshakes. See x509_credentials.hpp.
class Credentials : public SignatureVerifier {
 public:
  [[nodiscard]] virtual const NodeIdentity& get_identity() const = 0;
  /// About 400 bytes.
  [[nodiscard]] virtual ByteView get_certificate() const = 0;
  /// `max_datagram_bytes` is at least 256. Only simulated credentials use `seed`, which differs for each attempt.
  [[nodiscard]] virtual std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes,
                                                                   std::uint64_t seed, TimePoint now) const = 0;
  /// Returns a new key for sending to the holder of `certificate`. Only simulated credentials use `seed`.
  [[nodiscard]] virtual Result<OneWayKey> encapsulate_key(ByteView certificate, std::uint64_t seed) const = 0;
  /// A packet that the key opens is from the holder of `certificate`. The caller must reject a repeated encapsulation.
  [[nodiscard]] virtual Result<OneWayKey> decapsulate_key(ByteView certificate, ByteView encapsulation) const = 0;
  [[nodiscard]] virtual const InstallationKeys& get_installation_keys() const = 0;
  /// Fills `secret` with new key material. Only simulated credentials use `seed`, which differs for each call.
  virtual void generate_secret(MutableByteView secret, std::uint64_t seed) const = 0;
  /// Returns the IDs of the peers whose accepted certificates `chain` refuses. Their sessions are the caller's to end.
  virtual std::set<NodeId> set_authorities(const AuthorityChain& /*chain*/) { return {}; }
  /// Returns at most 72 bytes.
  [[nodiscard]] virtual Bytes sign(SignaturePurpose purpose, ByteView message) const = 0;
};

}  // namespace crossflow
