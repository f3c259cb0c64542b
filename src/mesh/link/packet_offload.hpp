// The work on a data packet's payload, which needs no state of its session and can therefore run on any thread
// (docs/link-protocol.md).
#pragma once

#include <array>
#include <cstring>
#include <memory>
#include <optional>

#include "base/coding/recoder.hpp"
#include "base/crypto/packet_cipher.hpp"
#include "base/wire/datagram_sink.hpp"
#include "base/wire/packet.hpp"

namespace crossflow {

/// Data packets with consecutive numbers and equal sizes that are not yet mixed or encrypted: consecutive rows of one
/// handoff, or else a single packet.
struct OutgoingRun {
  std::uint64_t first_number = 0;
  std::span<const Symbol> inputs;  ///< One for each packet, or the symbols to combine if `needs_mixing`.
  std::uint16_t datagram_bytes = 0;
  bool needs_mixing = false;
  bool is_ciphertext = false;
  EncodedDataHeader header{};  ///< Of the first packet, but with the is_round_end of the last one.

  [[nodiscard]] std::size_t get_packet_count() const { return needs_mixing ? 1 : inputs.size(); }
  /// Returns the `count` packets from `offset` on, which must exist. `count` is at least 1.
  [[nodiscard]] OutgoingRun get_slice(std::size_t offset, std::size_t count) const;
};

/// A driver that mixes, encrypts and sends data packets later, possibly on other threads.
class PacketOffload {
 public:
  /// Never decreases. Waiting for ticket 0 returns at once.
  using Ticket = std::uint64_t;

  virtual ~PacketOffload() = default;
  /// Appends the packets, in order with the datagrams of the sink. Until wait_for_packets() has returned for the
  /// result, the caller must not free, move, change or send again any of run.inputs.
  virtual Ticket defer_run(PortIndex port, const SharedKey& key, const OutgoingRun& run) = 0;
  /// Returns when no thread uses the inputs of any packet up to `ticket`.
  virtual void wait_for_packets(Ticket ticket) = 0;
  /// True while the node's packets take most of a core or more, so that an optional packet delays the others.
  [[nodiscard]] virtual bool has_high_load() const = 0;
};

/// `datagram` has kSealingOverheadBytes more than `plaintext`.
void seal_packet(PacketCipher& cipher, PacketType type, std::uint64_t number, ByteView plaintext,
                 MutableByteView datagram);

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
  /// Appends the block of a run's input. An override need not copy it.
  virtual void append_block(ByteView datagram) {
    // With GCC 12, std::ranges::copy() copies single bytes from a const range (journal/packet-lanes.md).
    std::memcpy(append_datagram(datagram.size()).data(), datagram.data(), datagram.size());
  }
};

/// Overwrites the headroom of run.inputs. `run` must not need mixing.
void seal_run(PacketCipher& cipher, const OutgoingRun& run, DatagramWriter& writer);
void seal_deferred_runs(const NumberedKey& key, std::span<const OutgoingRun> runs, MixtureBuffers& buffers,
                        DatagramWriter& writer);

/// Returns the packet number with the lower bits `truncated_number` that is nearest to `highest_number`. If that
/// is negative, returns 0, which no packet has.
constexpr std::uint64_t expand_packet_number(std::uint32_t truncated_number, std::uint64_t highest_number) {
  const auto distance = static_cast<std::int32_t>(truncated_number - static_cast<std::uint32_t>(highest_number));
  const std::uint64_t number = highest_number + static_cast<std::uint64_t>(std::int64_t{distance});
  return distance < 0 && number > highest_number ? 0 : number;
}

/// `datagram` has at least kSealedPrefixBytes.
std::uint64_t read_packet_number(ByteView datagram, std::uint64_t highest_number);

/// Authentic and well-formed data packets: rows of one handoff that were sent back to back, or else a single packet.
struct IncomingRun {
  std::uint64_t first_number = 0;
  /// Bit i stands for the packet whose number and coding_index exceed those of the first by i.
  std::uint64_t offset_mask = 1;
  DataHeader header;  ///< Of the first packet, but with the is_round_end of the last one.

  [[nodiscard]] std::size_t get_packet_count() const { return static_cast<std::size_t>(std::popcount(offset_mask)); }
  [[nodiscard]] std::uint64_t get_last_number() const { return first_number + std::bit_width(offset_mask) - 1; }
  /// Returns the packets of `mask`, which is a part of `offset_mask` and not 0.
  [[nodiscard]] IncomingRun select_packets(std::uint64_t mask) const;
  /// Calls `visit(run, symbols)` for each single packet.
  template <typename Visitor>
  void visit_packets(std::span<Symbol> symbols, const Visitor& visit) const {
    for (std::uint64_t mask = offset_mask; mask != 0; mask &= mask - 1, symbols = symbols.subspan(1))
      visit(select_packets(mask & ~(mask - 1)), symbols.first(1));
  }
};

/// What a driver needs to decrypt a link's data packets. `key` is null if the link must decrypt them itself.
struct ReceiveKey {
  SharedKey key;
  SymbolFormat format;
};

/// Consecutive data packets that a driver has decrypted with `key`. Nothing has checked them for replays.
struct DecryptedPackets {
  const NumberedKey& key;
  std::span<const IncomingRun> runs;
  std::span<Symbol> symbols;     ///< One for each packet.
  ByteCount datagram_bytes = 0;  ///< Of all the packets.
  TimePoint arrival;
};

/// Collects runs, so that a link parses and accounts for the packets of each in one step.
class DataPacketDecryptor {
 public:
  struct Output {
    std::vector<IncomingRun> runs;
    std::vector<Symbol> symbols;
  };

  /// Appends the packet to `output`, or returns false if it is malformed or not authentic. Its number is the one
  /// nearest to `highest_number`. With `may_extend_run`, the previous call appended a packet with the same `cipher` and
  /// `arrival` to `output`. If `datagram` starts the block of `holder`, a packet of ciphertext takes that symbol.
  bool decrypt_packet(PacketCipher& cipher, std::uint64_t highest_number, ByteView datagram, const SymbolFormat& format,
                      TimePoint arrival, Output& output, bool may_extend_run = false, Symbol* holder = nullptr);

 private:
  bool extend_run(IncomingRun& run, std::uint64_t number, const EncodedDataHeader& header) const;
  Symbol take_buffer(std::size_t symbol_bytes);

  EncodedDataHeader first_header_{};  // Of the last run.
  std::size_t offset_limit_ = 0;      // A packet can extend the last run only with a lower offset.
  std::array<Symbol, kPrefetchDistance> buffers_;
  std::size_t taken_count_ = 0;
};

}  // namespace crossflow
