// The unit of coding: one packet's worth of a generation.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/core/bytes.hpp"
#include "base/core/prefetch.hpp"

namespace crossflow {

/// Header and authentication tag of a data packet.
inline constexpr std::size_t kFramingBytes = 64;
inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kSymbolAlignment = 64;
inline constexpr std::size_t kMinMtu = 576;
inline constexpr std::size_t kMaxMtu = 9216;

/// The same on every node of a fleet, because a relay cannot resize a mixture.
struct SymbolFormat {
  std::size_t mtu = 1500;
  /// False only under `simulate --no-payload`: symbols are counted and occupy link time, but have no bytes.
  bool has_payload = true;

  /// A multiple of kSymbolAlignment: 1,408 at MTU 1500.
  [[nodiscard]] constexpr std::size_t get_symbol_bytes() const {
    return (mtu - kIpAndUdpHeaderBytes - kFramingBytes) / kSymbolAlignment * kSymbolAlignment;
  }
  /// The size of a Symbol. Links, relays and decoders run the same code on symbols that store nothing.
  [[nodiscard]] constexpr std::size_t get_stored_bytes() const { return has_payload ? get_symbol_bytes() : 0; }
  /// The size of every data packet that omits no padding, and the maximum size of any other packet.
  [[nodiscard]] constexpr std::size_t get_datagram_bytes() const { return get_symbol_bytes() + kFramingBytes; }
};

/// An aligned, pooled, uninitialized buffer. kHeadroomBytes before data() belong to it too, so that a link encrypts and
/// decrypts a header and the symbol in one pass without a copy. Any thread may allocate or destroy a Symbol.
class Symbol {
 public:
  static constexpr std::size_t kHeadroomBytes = kSymbolAlignment;
  // AddressSanitizer can check only separate allocations.
#ifdef __SANITIZE_ADDRESS__
  static constexpr bool kIsPooled = false;
#elif defined(__has_feature)
  static constexpr bool kIsPooled = !__has_feature(address_sanitizer);
#else
  static constexpr bool kIsPooled = true;
#endif

  /// A symbol of size 0 owns no memory. It shares its headroom with the other such symbols of the thread.
  Symbol() = default;
  explicit Symbol(std::size_t size);

  explicit operator bool() const { return block_ != nullptr; }
  [[nodiscard]] std::uint8_t* data() const {
    return (block_ ? block_.get() : shared_headroom_.data()) + kHeadroomBytes;
  }
  [[nodiscard]] std::size_t size() const { return block_.get_deleter().size; }
  [[nodiscard]] MutableByteView get_bytes() const { return {data(), size()}; }
  /// Returns the headroom and the symbol. Symbols that a thread allocates in a row mostly have adjacent blocks.
  [[nodiscard]] MutableByteView get_block() const { return {data() - kHeadroomBytes, kHeadroomBytes + size()}; }
  [[gnu::always_inline]] void prefetch_block() const {
    if (block_) prefetch_bytes(block_.get(), kHeadroomBytes + size());
  }

 private:
  struct Recycler {
    std::uint32_t size;
    std::uint32_t block_index;
    void operator()(std::uint8_t* block) const;
  };
  static inline thread_local constinit std::array<std::uint8_t, kHeadroomBytes> shared_headroom_{};
  std::unique_ptr<std::uint8_t, Recycler> block_{nullptr, Recycler{0, 0}};
};

/// Prefetches the symbols that a loop with kPrefetchDistance would miss.
[[gnu::always_inline]] inline void prefetch_first_symbols(std::span<const Symbol> symbols) {
  for (std::size_t index = 0; index < kPrefetchDistance && index < symbols.size(); ++index)
    symbols[index].prefetch_block();
}

}  // namespace crossflow
