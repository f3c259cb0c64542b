// Orders one tenant's files, and sizes their read-ahead.
#pragma once

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Files go by priority, then by deadline, then shortest remaining first. The oldest file of the highest priority has
/// grants of its own, so that a stream of small files cannot starve it.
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
  [[nodiscard]] Transfer* select_transfer() const;
  /// Returns the oldest transfer of the highest priority, or null unless it has waited for several seconds.
  [[nodiscard]] Transfer* find_aged_transfer(TimePoint now) const;
  /// `file` is the one that was requested, so that an aged transfer is read ahead once it has a grant.
  void record_sent(FileChoice file, std::size_t symbol_count, TimePoint now);
  [[nodiscard]] bool is_behind_others(const Transfer& transfer, TimePoint now) const;
  void visit_files(const FlowSource::FileVisitor& visit) const;
  /// `usage` is that of the spool, and `tenant` names this flow in it.
  [[nodiscard]] FlowUrgency compute_urgency(const SpoolUsage& usage, const std::string& tenant, TimePoint now) const;

  /// Returns the transfers that will send in the near future, and how many symbols each should have in memory. Their
  /// total follows the flow's recent rate, up to about `max_symbol_count`.
  [[nodiscard]] std::vector<ReadTarget> select_read_ahead(std::size_t max_symbol_count, bool may_open_files,
                                                          TimePoint now) const;
  /// Frees the symbols of every transfer that is not in `targets`.
  void discard_other_buffers(const std::vector<ReadTarget>& targets);

 private:
  using Queue = std::map<SendOrder, Transfer*>;

  /// Returns the aged transfer if it has recently had a grant.
  [[nodiscard]] Transfer* find_granted_aged_transfer(TimePoint now) const;
  /// Calls `visit(order, transfer)` in the order of sending, until it returns false.
  template <typename Visitor>
  void visit_transfers(bool includes_closed, Visitor visit) const;

  const SendContext& context_;
  /// Separate, so that the search for a ready batch never visits the possibly many files that are not open.
  Queue open_transfers_;
  Queue closed_transfers_;
  Queue transfers_by_age_;  ///< Its keys have no unsent_bytes.
  std::uint64_t unsent_bytes_ = 0;
  DecayingValue recent_symbols_;
  DecayingValue recent_aged_symbols_ = recent_symbols_;
};

}  // namespace crossflow
