#include "daemon/udp/symbol_slot.hpp"

#include <utility>

namespace crossflow {

void SymbolSlot::prepare_batch(std::size_t symbol_bytes, ReceivedBatch& batch) {
  const bool is_unchanged = std::exchange(filled_count_, 0) == 0 && !batch.pieces.empty();
  if (symbol_bytes > 0 && is_unchanged) return;
  batch.pieces.clear();
  if (symbol_bytes == 0) return;  // The symbols stay, because the next call may be for another socket.
  // The unused symbols go first, which keeps the order of allocation.
  std::erase_if(symbols_, [](const Symbol& symbol) { return !symbol; });
  const std::size_t count = ReceivedBatch::kBufferBytes / (Symbol::kHeadroomBytes + symbol_bytes) + 1;
  while (symbols_.size() < count) symbols_.emplace_back(symbol_bytes);
  for (const Symbol& symbol : symbols_) append_piece(batch.pieces, 0, symbol.get_block());
}

void SymbolSlot::finish_batch(ReceivedBatch& batch) {
  if (batch.pieces.empty()) return;
  const std::size_t block_bytes = symbols_.front().get_block().size();
  batch.total_bytes = std::min(batch.total_bytes, ReceivedBatch::kBufferBytes);
  if (batch.datagram_bytes == block_bytes) {
    filled_count_ = (batch.total_bytes + block_bytes - 1) / block_bytes;
    return;
  }
  for (std::size_t offset = 0; offset < batch.total_bytes; offset += block_bytes) {
    std::copy_n(symbols_[offset / block_bytes].get_block().begin(), std::min(block_bytes, batch.total_bytes - offset),
                &batch.buffer[offset]);
  }
}

}  // namespace crossflow
