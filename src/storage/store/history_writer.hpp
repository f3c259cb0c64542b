// Appends to one chain of a store's history.
#pragma once

#include "storage/store/chain_writer.hpp"
#include "storage/store/store_history.hpp"

namespace crossflow {

/// The ledger record of each appended file must be durable.
class HistoryWriter final : public ChainWriter<HistoryFile> {
 public:
  using Confirmation = std::function<Result<>(std::uint64_t number, const Result<>& write_result)>;

  HistoryWriter(StoreBackend& backend, HistoryDirectory directory, Confirmation confirm_entry)
      : ChainWriter(backend), directory_(directory), confirm_entry_(std::move(confirm_entry)) {}

 private:
  [[nodiscard]] std::string get_entry_key(std::uint64_t number) const override {
    return directory_.get_entry_key(number);
  }
  std::string encode_entry(std::uint64_t number, const std::vector<HistoryFile>& items) override;
  Result<> confirm_entry(std::uint64_t number, const Result<>& write_result) override {
    return confirm_entry_(number, write_result);
  }

  const HistoryDirectory directory_;
  const Confirmation confirm_entry_;
  std::vector<std::vector<HistoryFile>> recent_files_;  // By entry, since the last one with the largest span.
};

}  // namespace crossflow
