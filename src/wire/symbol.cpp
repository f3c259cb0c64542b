#include "wire/symbol.hpp"

#include <new>
#include <vector>

namespace crossflow {
namespace {

constexpr std::size_t kMaxPooledBytes = 16 << 20;

void free_block(std::uint8_t* block) { ::operator delete(block, std::align_val_t{kSymbolAlignment}); }

/// Free blocks of one size, most recently used last so that a reused block is likely to be in cache.
struct BlockPool {
  std::size_t symbol_size = 0;
  std::vector<std::uint8_t*> blocks;

  ~BlockPool() { reset(0); }
  void reset(std::size_t size) {
    for (std::uint8_t* block : blocks) free_block(block);
    blocks.clear();
    symbol_size = size;
  }
};

thread_local BlockPool pool;

std::uint8_t* allocate_block(std::size_t size) {
  if (pool.symbol_size != size) pool.reset(size);
  if (pool.blocks.empty()) {
    return static_cast<std::uint8_t*>(
        ::operator new(Symbol::kHeadroomBytes + size, std::align_val_t{kSymbolAlignment}));
  }
  std::uint8_t* block = pool.blocks.back();
  pool.blocks.pop_back();
  return block;
}

}  // namespace

Symbol::Symbol(std::size_t size) : block_(allocate_block(size), Recycler{size}) {}

void Symbol::Recycler::operator()(std::uint8_t* block) const {
  if (size == pool.symbol_size && pool.blocks.size() * (kHeadroomBytes + size) < kMaxPooledBytes) {
    pool.blocks.push_back(block);
  } else {
    free_block(block);
  }
}

}  // namespace crossflow
