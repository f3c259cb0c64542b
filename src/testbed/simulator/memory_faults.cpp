#include "testbed/simulator/memory_faults.hpp"

#include "base/wire/packet.hpp"
#include "testbed/simulated_credentials/credentials_decorator.hpp"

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
    // The symbol of a PacketType::CiphertextData is its associated data, which the link keeps in a writable buffer.
    const bool is_ciphertext = (packet_number & kSecondNonceBit) != 0;
    const std::size_t data_bytes = size + (is_ciphertext ? associated.size() : 0);
    if ((is_ciphertext || parse_packet_type(associated) == PacketType::Data) &&
        data_bytes == kDataHeaderBytes + faults_.symbol_bytes &&
        faults_.random.draw_fraction() < faults_.flip_probability) {
      const std::size_t index =
          faults_.random.draw_below(faults_.random.draw_below(2) == 0 ? kDataHeaderBytes : data_bytes);
      std::uint8_t& byte = index < size ? output[index] : const_cast<std::uint8_t&>(associated[index - size]);
      byte ^= static_cast<std::uint8_t>(1U << faults_.random.draw_below(8));
      ++faults_.flip_count;
    }
    return true;
  }

 private:
  std::unique_ptr<PacketCipher> inner_;
  MemoryFaults& faults_;
};

class FlippingCredentials final : public CredentialsDecorator {
 public:
  FlippingCredentials(std::unique_ptr<Credentials> inner, MemoryFaults& faults)
      : CredentialsDecorator(std::move(inner)), faults_(faults) {}

 private:
  SessionKeys replace_ciphers(SessionKeys keys) const override {
    keys.receive_cipher = std::make_unique<FlippingCipher>(std::move(keys.receive_cipher), faults_);
    return keys;
  }

  MemoryFaults& faults_;
};

}  // namespace

std::unique_ptr<Credentials> add_memory_faults(std::unique_ptr<Credentials> credentials, MemoryFaults& faults) {
  return std::make_unique<FlippingCredentials>(std::move(credentials), faults);
}

}  // namespace crossflow
