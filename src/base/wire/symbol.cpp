#include "base/wire/symbol.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <map>
#include <mutex>
#include <new>
#include <queue>
#include <utility>
#include <vector>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// Adjacent blocks form a group with one bit for each. A thread allocates a group's free blocks in address order, so
/// that the symbols of a handoff share pages and hardware prefetch streams (journal/node-memory-layout.md).
constexpr std::uint32_t kGroupBlocks = 64;
/// A pool that outgrows kHugePageThreshold continues in huge pages, which a fast link needs to avoid a TLB miss for
/// nearly every symbol (journal/relay-speed.md).
constexpr std::size_t kSmallSlabBytes = 96 << 10;
constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kHugePageThreshold = 6 << 20;
/// About the time in which the kernel populates kHugePageBytes with small pages.
constexpr std::chrono::nanoseconds kSmallPagesDuration = std::chrono::milliseconds(1);

/// A huge page is usually populated faster than small ones, but can block for milliseconds, on compaction or on a
/// hypervisor. Once huge pages have lost more time than they have saved, slabs start as small pages, which khugepaged
/// merges later (journal/byte-cost.md). Each madvise() is a hint, so a failure is harmless.
void populate_huge_slab(std::uint8_t* slab, std::size_t slab_bytes) {
  // The initial value tolerates one preemption.
  static std::atomic<std::int64_t> saved_nanoseconds = 10 * kSmallPagesDuration.count();
  if (saved_nanoseconds < 0) {
    madvise(slab, slab_bytes, MADV_POPULATE_WRITE);
    madvise(slab, slab_bytes, MADV_HUGEPAGE);
    return;
  }
  const auto start = std::chrono::steady_clock::now();
  madvise(slab, slab_bytes, MADV_HUGEPAGE);
  madvise(slab, slab_bytes, MADV_POPULATE_WRITE);
  saved_nanoseconds += (kSmallPagesDuration - (std::chrono::steady_clock::now() - start)).count();
}

/// Some of the blocks of one group.
struct BlockSet {
  std::uint32_t group_index = 0;
  std::uint64_t mask = 0;
};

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

  [[nodiscard]] std::size_t get_block_bytes() const { return block_bytes_; }

  /// Returns the free blocks of one group, and the address of that group's first block.
  std::pair<BlockSet, std::uint8_t*> take_blocks() {
    std::unique_lock lock(mutex_);
    if (free_group_indexes_.empty()) add_slab(lock);
    const std::uint32_t index = free_group_indexes_.front();
    free_group_indexes_.pop();
    return {{index, std::exchange(groups_[index].free_mask, 0)}, groups_[index].address};
  }

  /// Empties `blocks`.
  void return_blocks(BlockSet& blocks) {
    if (blocks.mask == 0) return;
    const std::lock_guard lock(mutex_);
    std::uint64_t& free_mask = groups_[blocks.group_index].free_mask;
    if (free_mask == 0) free_group_indexes_.push(blocks.group_index);
    free_mask |= std::exchange(blocks.mask, 0);
  }

 private:
  struct Group {
    std::uint8_t* address;
    std::uint64_t free_mask;
  };

  /// Releases `lock` during the page faults, so that other threads can free and allocate meanwhile.
  void add_slab(std::unique_lock<std::mutex>& lock) {
    const bool is_huge = total_bytes_ >= kHugePageThreshold;
    const std::size_t slab_bytes = std::max(block_bytes_, is_huge ? kHugePageBytes : kSmallSlabBytes);
    lock.unlock();
    auto* slab = static_cast<std::uint8_t*>(
        ::operator new(slab_bytes, std::align_val_t{is_huge ? kHugePageBytes : kSymbolAlignment}));
    if (is_huge) populate_huge_slab(slab, slab_bytes);
    lock.lock();
    total_bytes_ += slab_bytes;
    const std::size_t block_count = slab_bytes / block_bytes_;
    for (std::size_t index = 0; index < block_count; index += kGroupBlocks) {
      free_group_indexes_.push(static_cast<std::uint32_t>(groups_.size()));
      groups_.push_back(
          {slab + index * block_bytes_, make_low_mask(std::min<std::size_t>(kGroupBlocks, block_count - index))});
    }
  }

  const std::size_t block_bytes_;
  std::mutex mutex_;
  std::size_t total_bytes_ = 0;
  std::vector<Group> groups_;
  /// The groups with free blocks. FIFO order gives a group the most time to become completely free.
  std::queue<std::uint32_t> free_group_indexes_;
};

/// One thread's free blocks of one size. It locks the pool once for each group.
class ThreadCache {
 public:
  ~ThreadCache() { return_all_blocks(); }

  /// Returns the block's address and its index in the pool.
  std::pair<std::uint8_t*, std::uint32_t> allocate_block(std::size_t symbol_size) {
    select_pool(symbol_size);
    if (available_.mask == 0) std::tie(available_, group_address_) = pool_->take_blocks();
    const auto offset = static_cast<std::uint32_t>(std::countr_zero(available_.mask));
    available_.mask &= available_.mask - 1;
    return {group_address_ + offset * pool_->get_block_bytes(), available_.group_index * kGroupBlocks + offset};
  }

  void free_block(std::uint32_t block_index, std::size_t symbol_size) {
    select_pool(symbol_size);
    if (block_index / kGroupBlocks != freed_.group_index) pool_->return_blocks(freed_);
    freed_.group_index = block_index / kGroupBlocks;
    freed_.mask |= std::uint64_t{1} << (block_index % kGroupBlocks);
  }

 private:
  void select_pool(std::size_t symbol_size) {
    if (pool_ != nullptr && symbol_size == symbol_size_) return;
    return_all_blocks();
    pool_ = &SharedPool::get_instance(symbol_size);
    symbol_size_ = symbol_size;
  }

  void return_all_blocks() {
    if (pool_ == nullptr) return;
    pool_->return_blocks(available_);
    pool_->return_blocks(freed_);
  }

  SharedPool* pool_ = nullptr;
  std::size_t symbol_size_ = 0;
  BlockSet available_;
  std::uint8_t* group_address_ = nullptr;  // Of available_.
  BlockSet freed_;
};

thread_local ThreadCache thread_cache;

}  // namespace

Symbol::Symbol(std::size_t size) : block_(nullptr, Recycler{static_cast<std::uint32_t>(size), 0}) {
  if (size == 0) return;
  if (kIsPooled) {
    const auto [block, block_index] = thread_cache.allocate_block(size);
    block_.reset(block);
    block_.get_deleter().block_index = block_index;
  } else {
    block_.reset(static_cast<std::uint8_t*>(::operator new(kHeadroomBytes + size, std::align_val_t{kSymbolAlignment})));
  }
}

void Symbol::Recycler::operator()(std::uint8_t* block) const {
  if (kIsPooled) {
    thread_cache.free_block(block_index, size);
  } else {
    ::operator delete(block, std::align_val_t{kSymbolAlignment});
  }
}

}  // namespace crossflow
