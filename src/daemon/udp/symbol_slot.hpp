// Lets the kernel write each datagram of a batch into the block of a symbol, where ciphertext then stays.
#pragma once

#include "base/wire/symbol.hpp"
#include "daemon/udp/udp_socket.hpp"

namespace crossflow {

/// The blocks are mostly adjacent, so a batch takes few pieces. Unlike a shared slab, each is freed by itself, so one
/// lost symbol pins no others (journal/ciphertext-packets.md).
class SymbolSlot {
 public:
  /// Call it before each receive call. With `symbol_bytes` 0, `batch` uses its own buffer. Any other value must not
  /// vary.
  void prepare_batch(std::size_t symbol_bytes, ReceivedBatch& batch);
  /// Call it after the receive call. Moves the datagrams to the buffer of `batch` unless each starts a block.
  void finish_batch(ReceivedBatch& batch);
  /// Returns the symbol whose block holds datagram `index`, which the caller may take, or null.
  Symbol* find_holder(std::size_t index) { return index < filled_count_ ? &symbols_[index] : nullptr; }

 private:
  std::vector<Symbol> symbols_;
  std::size_t filled_count_ = 0;
};

}  // namespace crossflow
