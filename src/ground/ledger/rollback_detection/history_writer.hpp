// Appends to one chain of a store's history.
#pragma once

#include "ground/ledger/rollback_detection/store_history.hpp"
#include "ground/store/group_commit.hpp"

namespace crossflow {

/// Blocking and thread-safe. No entry exists before its predecessor is durable.
class HistoryWriter {
 public:
  /// Runs after each try to write entry `number`. The entry counts only if it succeeds.
  using Confirmation = std::function<Result<>(std::uint64_t number, const Result<>& write_result)>;

  HistoryWriter(StoreBackend& backend, HistoryDirectory directory, Confirmation confirm_entry)
      : backend_(backend), directory_(directory), confirm_entry_(std::move(confirm_entry)) {}

  /// On success, a durable and confirmed entry lists `files`, whose ledger records must be durable.
  Result<> append_files(std::span<const HistoryFile> files);
  [[nodiscard]] bool is_writing() { return groups_.is_writing(); }

 private:
  std::string encode_entry(std::uint64_t number, const std::vector<HistoryFile>& items);
  Result<> write_unconfirmed_entry();

  StoreBackend& backend_;
  const HistoryDirectory directory_;
  const Confirmation confirm_entry_;
  GroupCommit<HistoryFile> groups_;  // Guards the members below.
  std::uint64_t head_ = 0;
  std::optional<std::string> unconfirmed_text_;         // Of entry head_ + 1. A failed write may still take effect.
  std::vector<std::vector<HistoryFile>> recent_files_;  // By entry, since the last one with the largest span.
};

}  // namespace crossflow
