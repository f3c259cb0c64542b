#include "wire/symbol.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <new>
#include <vector>

namespace crossflow {
namespace {

using BlockList = std::vector<std::uint8_t*>;

// AddressSanitizer can check only separate allocations.
#ifdef __SANITIZE_ADDRESS__
constexpr bool kIsPooled = false;
#elif defined(__has_feature)
constexpr bool kIsPooled = !__has_feature(address_sanitizer);
#else
constexpr bool kIsPooled = true;
#endif

/// A thread exchanges this many blocks with the shared pool at once, and caches at most kMaxCachedBlocks.
constexpr std::size_t kTransferBlocks = 64;
constexpr std::size_t kMaxCachedBlocks = 4 * kTransferBlocks;
/// A pool that outgrows kHugePageThreshold continues in huge pages, which a fast link needs to avoid a TLB miss for
/// nearly every symbol (journal/relay-speed.md).
constexpr std::size_t kSmallSlabBytes = 96 << 10;
constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kHugePageThreshold = 6 << 20;

void move_last_blocks(BlockList& source, BlockList& target, std::size_t max_count) {
  const auto first = source.end() - static_cast<std::ptrdiff_t>(std::min(max_count, source.size()));
  target.insert(target.end(), first, source.end());
  source.erase(first, source.end());
}

/// The free blocks of one size, for all threads. Its memory stays at the peak that was in use.
class SharedPool {
 public:
  static SharedPool& get_instance(std::size_t symbol_size) {
    static std::mutex mutex;
    static auto& pools = *new std::map<std::size_t, SharedPool>;  // Never destroyed: threads return blocks at exit.
    const std::lock_guard lock(mutex);
    return pools.try_emplace(symbol_size, symbol_size).first->second;
  }

  explicit SharedPool(std::size_t symbol_size)
      : block_bytes_((Symbol::kHeadroomBytes + symbol_size + kSymbolAlignment - 1) / kSymbolAlignment *
                     kSymbolAlignment) {}

  void take_blocks(BlockList& target) {
    const std::lock_guard lock(mutex_);
    if (blocks_.empty()) add_slab();
    move_last_blocks(blocks_, target, kTransferBlocks);
  }

  void return_blocks(BlockList& source, std::size_t count) {
    const std::lock_guard lock(mutex_);
    move_last_blocks(source, blocks_, count);
  }

 private:
  void add_slab() {
    const bool is_huge = total_bytes_ >= kHugePageThreshold;
    const std::size_t slab_bytes = std::max(block_bytes_, is_huge ? kHugePageBytes : kSmallSlabBytes);
    auto* slab = static_cast<std::uint8_t*>(
        ::operator new(slab_bytes, std::align_val_t{is_huge ? kHugePageBytes : kSymbolAlignment}));
    if (is_huge) madvise(slab, slab_bytes, MADV_HUGEPAGE);  // Only a hint, so a failure is harmless.
    total_bytes_ += slab_bytes;
    for (std::size_t index = slab_bytes / block_bytes_; index > 0; --index)
      blocks_.push_back(slab + (index - 1) * block_bytes_);
  }

  const std::size_t block_bytes_;
  std::mutex mutex_;
  std::size_t total_bytes_ = 0;
  BlockList blocks_;
};

/// One thread's free blocks of one size, most recently used last so that a reused block is likely to be in cache.
class ThreadCache {
 public:
  ~ThreadCache() { return_all_blocks(); }

  std::uint8_t* allocate_block(std::size_t symbol_size) {
    select_pool(symbol_size);
    if (blocks_.empty()) pool_->take_blocks(blocks_);
    std::uint8_t* block = blocks_.back();
    blocks_.pop_back();
    return block;
  }

  void free_block(std::uint8_t* block, std::size_t symbol_size) {
    select_pool(symbol_size);
    if (blocks_.size() == kMaxCachedBlocks) pool_->return_blocks(blocks_, kTransferBlocks);
    blocks_.push_back(block);
  }

 private:
  void select_pool(std::size_t symbol_size) {
    if (pool_ != nullptr && symbol_size == symbol_size_) return;
    return_all_blocks();
    pool_ = &SharedPool::get_instance(symbol_size);
    symbol_size_ = symbol_size;
  }

  void return_all_blocks() {
    if (pool_ != nullptr) pool_->return_blocks(blocks_, blocks_.size());
  }

  SharedPool* pool_ = nullptr;
  std::size_t symbol_size_ = 0;
  BlockList blocks_;
};

thread_local ThreadCache thread_cache;

std::uint8_t* allocate_block(std::size_t symbol_size) {
  if (kIsPooled) return thread_cache.allocate_block(symbol_size);
  return static_cast<std::uint8_t*>(
      ::operator new(Symbol::kHeadroomBytes + symbol_size, std::align_val_t{kSymbolAlignment}));
}

}  // namespace

Symbol::Symbol(std::size_t size) : block_(allocate_block(size), Recycler{size}) {}

void Symbol::Recycler::operator()(std::uint8_t* block) const {
  if (kIsPooled) {
    thread_cache.free_block(block, size);
  } else {
    ::operator delete(block, std::align_val_t{kSymbolAlignment});
  }
}

}  // namespace crossflow
