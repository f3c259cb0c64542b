#include "testbed/simulator/memory_faults.hpp"

#include "wire/packet.hpp"

namespace crossflow {
namespace {

class FlippingCipher final : public PacketCipher {
 public:
  FlippingCipher(std::unique_ptr<PacketCipher> inner, MemoryFaults& faults)
      : inner_(std::move(inner)), faults_(faults) {}

  void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) override {
    inner_->seal(packet_number, associated, plaintext, output);
  }

  bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed, std::uint8_t* output) override {
    if (!inner_->open(packet_number, associated, sealed, output)) return false;
    const std::size_t size = sealed.size() - kPacketTagBytes;
    if (size == kDataHeaderBytes + faults_.symbol_bytes && faults_.random.draw_fraction() < faults_.flip_probability) {
      const std::size_t index = faults_.random.draw_below(faults_.random.draw_below(2) == 0 ? kDataHeaderBytes : size);
      output[index] ^= static_cast<std::uint8_t>(1U << faults_.random.draw_below(8));
      ++faults_.flip_count;
    }
    return true;
  }

 private:
  std::unique_ptr<PacketCipher> inner_;
  MemoryFaults& faults_;
};

class FlippingHandshake final : public Handshake {
 public:
  FlippingHandshake(std::unique_ptr<Handshake> inner, MemoryFaults& faults)
      : inner_(std::move(inner)), faults_(faults) {}

  void handle_datagram(ByteView datagram, TimePoint now) override { inner_->handle_datagram(datagram, now); }
  std::optional<Bytes> poll_datagram(TimePoint now) override { return inner_->poll_datagram(now); }
  [[nodiscard]] Deadline get_deadline() const override { return inner_->get_deadline(); }
  [[nodiscard]] HandshakeState get_state() const override { return inner_->get_state(); }
  [[nodiscard]] const Error& get_error() const override { return inner_->get_error(); }

  SessionKeys take_session_keys() override {
    SessionKeys keys = inner_->take_session_keys();
    keys.receive_cipher = std::make_unique<FlippingCipher>(std::move(keys.receive_cipher), faults_);
    return keys;
  }

 private:
  std::unique_ptr<Handshake> inner_;
  MemoryFaults& faults_;
};

class FlippingCredentials final : public Credentials {
 public:
  FlippingCredentials(std::unique_ptr<Credentials> inner, MemoryFaults& faults)
      : inner_(std::move(inner)), faults_(faults) {}

  const NodeIdentity& get_identity() const override { return inner_->get_identity(); }
  ByteView get_certificate() const override { return inner_->get_certificate(); }
  Bytes sign(SignaturePurpose purpose, ByteView message) const override { return inner_->sign(purpose, message); }
  Result<NodeIdentity> verify(SignaturePurpose purpose, ByteView message, ByteView signature,
                              ByteView certificate) const override {
    return inner_->verify(purpose, message, signature, certificate);
  }
  std::unique_ptr<Handshake> start_handshake(bool is_initiator, std::size_t max_datagram_bytes, std::uint64_t seed,
                                             TimePoint now) const override {
    return std::make_unique<FlippingHandshake>(inner_->start_handshake(is_initiator, max_datagram_bytes, seed, now),
                                               faults_);
  }

 private:
  std::unique_ptr<Credentials> inner_;
  MemoryFaults& faults_;
};

}  // namespace

std::unique_ptr<Credentials> add_memory_faults(std::unique_ptr<Credentials> credentials, MemoryFaults& faults) {
  return std::make_unique<FlippingCredentials>(std::move(credentials), faults);
}

}  // namespace crossflow
