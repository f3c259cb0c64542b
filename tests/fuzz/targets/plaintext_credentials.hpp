// Credentials under which anyone on the path acts as an authenticated peer.
#pragma once

#include <cstring>

#include "testbed/simulated_credentials/credentials_decorator.hpp"
#include "tests/fuzz/targets/sample_documents.hpp"

namespace crossflow {

/// Packets are not encrypted and every tag is valid. Any fleet document counts as the operator's, and any stream keys
/// as a ground node's. Receipts are verified.
class PlaintextCredentials final : public CredentialsDecorator {
 public:
  explicit PlaintextCredentials(NodeIdentity identity)
      : CredentialsDecorator(make_simulated_credentials(std::move(identity))) {}

  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const override {
    Result<NodeIdentity> signer = CredentialsDecorator::verify(purpose, message, signature, certificate);
    if (signer || (purpose != SignaturePurpose::FleetDocument && purpose != SignaturePurpose::StreamKeys))
      return signer;
    return make_operator_credentials()->get_identity();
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

  SessionKeys replace_ciphers(SessionKeys keys) const override {
    return {std::move(keys.peer), std::make_unique<PlaintextCipher>(), std::make_unique<PlaintextCipher>()};
  }
};

}  // namespace crossflow
