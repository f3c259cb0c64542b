// The most recent files of a store's history, in memory.
#pragma once

#include <mutex>
#include <unordered_map>
#include <utility>

#include "ground/ledger/rollback_detection/store_history.hpp"

namespace crossflow {

/// Thread-safe. Holds the last kMinCapacity to 2 * kMinCapacity files that were added, in about 40 bytes each.
class HistoryIndex {
 public:
  static constexpr std::size_t kMinCapacity = 1'000'000;

  void add_files(std::span<const HistoryFile> files) {
    const std::lock_guard lock(mutex_);
    for (const HistoryFile& file : files) {
      if (newer_.size() == kMinCapacity) older_ = std::exchange(newer_, {});
      newer_[hash_key(file.key)] = file.outcome_hash;
    }
  }

  std::optional<std::uint32_t> find_outcome_hash(const FileKey& key) {
    const std::uint64_t hash = hash_key(key);
    const std::lock_guard lock(mutex_);
    for (const auto* outcomes : {&newer_, &older_}) {
      if (const auto entry = outcomes->find(hash); entry != outcomes->end()) return entry->second;
    }
    return std::nullopt;
  }

 private:
  static std::uint64_t hash_key(const FileKey& key) {
    std::uint64_t hash = 0;
    for (const unsigned char byte : key.tenant + '/' + key.file_id) hash = mix_bits(hash ^ byte);
    return hash;
  }

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::uint32_t> newer_;
  std::unordered_map<std::uint64_t, std::uint32_t> older_;
};

}  // namespace crossflow
