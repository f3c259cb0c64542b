// Credentials that differ from others only in the ciphers of their sessions.
#pragma once

#include "base/crypto/credentials.hpp"

namespace crossflow {

class CredentialsDecorator : public Credentials {
 public:
  explicit CredentialsDecorator(std::unique_ptr<Credentials> inner) : inner_(std::move(inner)) {}

  const NodeIdentity& get_identity() const override { return inner_->get_identity(); }
  ByteView get_certificate() const override { return inner_->get_certificate(); }
  const InstallationKeys& get_installation_keys() const override { return inner_->get_installation_keys(); }
  void generate_secret(MutableByteView secret, std::uint64_t seed) const override {
    inner_->generate_secret(secret, seed);
  }
  Bytes sign(SignaturePurpose purpose, ByteView message) const override { return inner_->sign(purpose, message); }
  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const override {
    return inner_->verify(purpose, message, signature, certificate);
  }
  Result<OneWayKey> encapsulate_key(ByteView certificate, std::uint64_t seed) const override {
    return inner_->encapsulate_key(certificate, seed);
  }
  Result<OneWayKey> decapsulate_key(ByteView certificate, ByteView encapsulation) const override {
    return inner_->decapsulate_key(certificate, encapsulation);
  }
  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t seed,
                                             TimePoint now) const override {
    return std::make_unique<HandshakeDecorator>(inner_->start_handshake(is_initiator, max_datagram_bytes, seed, now),
                                                *this);
  }

 private:
  class HandshakeDecorator final : public Handshake {
   public:
    HandshakeDecorator(std::unique_ptr<Handshake> inner, const CredentialsDecorator& credentials)
        : inner_(std::move(inner)), credentials_(credentials) {}

    void handle_datagram(ByteView datagram, TimePoint now) override { inner_->handle_datagram(datagram, now); }
    std::optional<Bytes> poll_datagram(TimePoint now) override { return inner_->poll_datagram(now); }
    [[nodiscard]] OptionalTime get_wake_time() const override { return inner_->get_wake_time(); }
    [[nodiscard]] HandshakeState get_state() const override { return inner_->get_state(); }
    [[nodiscard]] const Error& get_error() const override { return inner_->get_error(); }
    SessionKeys take_session_keys() override { return credentials_.replace_ciphers(inner_->take_session_keys()); }

   private:
    std::unique_ptr<Handshake> inner_;
    const CredentialsDecorator& credentials_;
  };

  [[nodiscard]] virtual SessionKeys replace_ciphers(SessionKeys keys) const = 0;

  std::unique_ptr<Credentials> inner_;
};

}  // namespace crossflow
