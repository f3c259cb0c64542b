// Orders one tenant's files, and sizes their read-ahead.
#pragma once

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Files go by priority, then shortest remaining first. Once the oldest file of the highest priority has waited for a
/// minute, it gets a tenth of the flow, so that a stream of small files cannot starve it and it cannot block them.
class TenantFlow {
 public:
  struct ReadTarget {
    Transfer* transfer = nullptr;
    std::size_t symbol_count = 0;
  };

  explicit TenantFlow(const SendContext& context);

  /// Adds, reorders or removes `transfer` in logarithmic time.
  void update_transfer(Transfer& transfer, bool has_unsent_data);
  [[nodiscard]] std::uint64_t get_unsent_bytes() const { return unsent_bytes_; }

  /// Returns the transfer that sends next, or null if none has a batch in memory.
  [[nodiscard]] Transfer* select_transfer(TimePoint now) const;
  void record_sent(const Transfer& transfer, std::size_t symbol_count, TimePoint now);

  /// Returns the transfers that will send in the near future, and how many symbols each should have in memory. Their
  /// total follows the flow's recent rate, up to about `max_symbol_count`.
  [[nodiscard]] std::vector<ReadTarget> select_read_ahead(std::size_t max_symbol_count, bool may_open_files,
                                                          TimePoint now) const;
  /// Frees the symbols of every transfer that is not in `targets`.
  void discard_other_buffers(const std::vector<ReadTarget>& targets);

 private:
  using Queue = std::map<SendOrder, Transfer*>;

  [[nodiscard]] Transfer* find_aged_transfer(TimePoint now) const;

  const SendContext& context_;
  /// Separate, so that the search for a ready batch never visits the possibly many files that are not open.
  Queue open_transfers_;
  Queue closed_transfers_;
  Queue transfers_by_age_;  ///< Its keys have no unsent_bytes.
  std::uint64_t unsent_bytes_ = 0;
  std::int64_t ageing_credit_ = 0;  ///< The aged transfer sends while this is positive.
  DecayingValue recent_symbols_;
};

}  // namespace crossflow
