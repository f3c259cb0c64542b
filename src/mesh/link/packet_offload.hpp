// The work on a data packet's payload, which needs no state of its session and can therefore run on any thread
// (docs/link-protocol.md).
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/coding/recoder.hpp"
#include "base/crypto/packet_cipher.hpp"
#include "base/wire/datagram_sink.hpp"
#include "base/wire/packet.hpp"

namespace crossflow {

/// A data packet that has its number and its header, but is not yet mixed or encrypted.
struct DeferredPacket {
  std::uint64_t number = 0;
  std::span<const Symbol> inputs;  ///< The packet's symbol, or all symbols of the handoff if `is_mixed`.
  std::uint16_t datagram_bytes = 0;
  bool is_mixed = false;
  bool is_ciphertext = false;
  std::array<std::uint8_t, kDataHeaderBytes> header{};
};

/// A driver that mixes, encrypts and sends data packets later, possibly on other threads.
class PacketOffload {
 public:
  /// Never decreases. Waiting for ticket 0 returns at once.
  using Ticket = std::uint64_t;

  virtual ~PacketOffload() = default;
  /// Appends the packet, in order with the datagrams of the sink. Until wait_for_packets() has returned for the result,
  /// the caller must not free, move, change or send again any of packet.inputs.
  virtual Ticket defer_packet(PortIndex port, const SharedKey& key, const DeferredPacket& packet) = 0;
  /// Returns when no thread uses the inputs of any packet up to `ticket`.
  virtual void wait_for_packets(Ticket ticket) = 0;
  /// True while the node's packets take most of a core or more, so that an optional packet delays the others.
  [[nodiscard]] virtual bool has_high_load() const = 0;
};

/// `datagram` has kSealingOverheadBytes more than `plaintext`.
void seal_packet(PacketCipher& cipher, PacketType type, std::uint64_t number, ByteView plaintext,
                 MutableByteView datagram);

/// Writes the kFramingBytes of a PacketType::CiphertextData, which `symbol` must follow in the datagram.
void write_ciphertext_framing(PacketCipher& cipher, std::uint64_t number, ByteView header, ByteView symbol,
                              std::uint8_t* framing);

/// Computes mixtures in groups, so that the inputs are read once for several of them. The buffers are allocated on
/// first use and reused, because a new Symbol is not in the cache.
class MixtureBuffers {
 public:
  /// Returns one mixture of `inputs` for each of at most kBasisSize `rows`. They are valid until the next call.
  std::span<const Symbol> compute_mixtures(std::span<const CoefficientRow> rows, std::span<const Symbol> inputs);

 private:
  std::array<Symbol, kBasisSize> buffers_;
};

class DatagramWriter {
 public:
  virtual ~DatagramWriter() = default;
  virtual MutableByteView append_datagram(std::size_t size) = 0;
  /// Appends the block of a deferred packet's input without copying it.
  virtual void append_block(ByteView datagram) = 0;
};

void seal_deferred_packets(const NumberedKey& key, std::span<const DeferredPacket> packets, MixtureBuffers& buffers,
                           DatagramWriter& writer);

/// Returns the packet number with the lower bits `truncated_number` that is nearest to `highest_number`.
constexpr std::uint64_t expand_packet_number(std::uint32_t truncated_number, std::uint64_t highest_number) {
  const auto distance = static_cast<std::int32_t>(truncated_number - static_cast<std::uint32_t>(highest_number));
  return highest_number + static_cast<std::uint64_t>(std::int64_t{distance});
}

/// `datagram` has at least kSealedPrefixBytes.
std::uint64_t read_packet_number(ByteView datagram, std::uint64_t highest_number);

/// An authentic and well-formed data packet.
struct DataPacket {
  std::uint64_t number = 0;
  DataHeader header;
  Symbol symbol;
};

/// What a driver needs to decrypt a link's data packets. `key` is null if the link must decrypt them itself.
struct ReceiveKey {
  SharedKey key;
  SymbolFormat format;
};

/// Consecutive data packets that a driver has decrypted with `key`. Nothing has checked them for replays.
struct DecryptedPackets {
  const NumberedKey& key;
  std::span<DataPacket> packets;
  ByteCount datagram_bytes = 0;  ///< Of all the packets.
  TimePoint arrival;
};

class DataPacketDecryptor {
 public:
  /// Returns nullopt if the packet is malformed or not authentic. Its number is the one nearest to `highest_number`.
  /// If `datagram` starts the block of `holder`, a packet of ciphertext takes that symbol instead of a copy.
  std::optional<DataPacket> decrypt_packet(PacketCipher& cipher, std::uint64_t highest_number, ByteView datagram,
                                           const SymbolFormat& format, TimePoint arrival, Symbol* holder = nullptr);

 private:
  Symbol take_buffer(std::size_t symbol_bytes);

  std::array<Symbol, kPrefetchDistance> buffers_;
  std::size_t taken_count_ = 0;
};

}  // namespace crossflow
