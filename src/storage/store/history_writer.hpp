// Appends to one chain of a store's history.
#pragma once

#include <condition_variable>

#include "storage/store/store_history.hpp"

namespace crossflow {

/// Blocking and thread-safe. Concurrent calls share one entry.
class HistoryWriter {
 public:
  /// Runs after each try to write entry `number`, one call at a time. The entry counts only if this succeeds.
  using Confirmation = std::function<Result<>(std::uint64_t number, const Result<>& write_result)>;

  HistoryWriter(StoreBackend& backend, HistoryDirectory directory, Confirmation confirm_entry)
      : backend_(backend), directory_(directory), confirm_entry_(std::move(confirm_entry)) {}

  /// The ledger records of `files` must be durable. On success, a durable and confirmed entry lists them.
  Result<> append_files(std::span<const HistoryFile> files);
  [[nodiscard]] bool is_writing();

 private:
  struct Group {
    std::vector<HistoryFile> files;
    std::optional<Result<>> result;
  };

  Result<> write_group(const Group& group);
  Result<> write_unconfirmed_entry();

  StoreBackend& backend_;
  const HistoryDirectory directory_;
  const Confirmation confirm_entry_;

  std::mutex mutex_;
  std::condition_variable write_finished_;
  std::shared_ptr<Group> open_group_ = std::make_shared<Group>();
  bool is_writing_ = false;

  // Only the thread that has set is_writing_ uses these.
  std::uint64_t head_ = 0;
  std::optional<std::string> unconfirmed_text_;         // Of entry head_ + 1. A failed write may still take effect.
  std::vector<std::vector<HistoryFile>> recent_files_;  // By entry, since the last one with the largest span.
};

}  // namespace crossflow
