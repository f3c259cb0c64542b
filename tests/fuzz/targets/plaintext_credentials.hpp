// Credentials under which anyone on the path acts as an authenticated peer.
#pragma once

#include <cstring>

#include "tests/fuzz/targets/sample_documents.hpp"

namespace crossflow {

/// Packets are not encrypted and every tag is valid. Any fleet document counts as the operator's. Receipts are
/// verified.
class PlaintextCredentials final : public Credentials {
 public:
  explicit PlaintextCredentials(NodeIdentity identity) : inner_(make_simulated_credentials(std::move(identity))) {}

  const NodeIdentity& get_identity() const override { return inner_->get_identity(); }
  ByteView get_certificate() const override { return inner_->get_certificate(); }
  Bytes sign(SignaturePurpose purpose, ByteView message) const override { return inner_->sign(purpose, message); }

  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const override {
    Result<NodeIdentity> signer = inner_->verify(purpose, message, signature, certificate);
    if (signer || purpose != SignaturePurpose::FleetDocument) return signer;
    return make_operator_credentials()->get_identity();
  }

  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t seed,
                                             TimePoint now) const override {
    auto handshake = std::make_unique<PlaintextHandshake>();
    handshake->inner = inner_->start_handshake(is_initiator, max_datagram_bytes, seed, now);
    return handshake;
  }

 private:
  struct PlaintextCipher final : PacketCipher {
    void seal(std::uint64_t, ByteView, ByteView plaintext, std::uint8_t* output) override {
      std::memmove(output, plaintext.data(), plaintext.size());
    }
    bool open(std::uint64_t, ByteView, ByteView sealed, std::uint8_t* output) override {
      if (sealed.size() < kPacketTagBytes) return false;
      std::memmove(output, sealed.data(), sealed.size() - kPacketTagBytes);
      return true;
    }
  };

  struct PlaintextHandshake final : Handshake {
    void handle_datagram(ByteView datagram, TimePoint now) override { inner->handle_datagram(datagram, now); }
    std::optional<Bytes> poll_datagram(TimePoint now) override { return inner->poll_datagram(now); }
    Deadline get_deadline() const override { return inner->get_deadline(); }
    HandshakeState get_state() const override { return inner->get_state(); }
    const Error& get_error() const override { return inner->get_error(); }
    SessionKeys take_session_keys() override {
      return {inner->take_session_keys().peer, std::make_unique<PlaintextCipher>(),
              std::make_unique<PlaintextCipher>()};
    }

    std::unique_ptr<Handshake> inner;
  };

  std::unique_ptr<Credentials> inner_;
};

}  // namespace crossflow
