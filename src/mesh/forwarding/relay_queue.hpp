// An earliest-deadline-first queue of batches in transit.
#pragma once

#include <map>
#include <optional>

#include "base/core/identity.hpp"
#include "base/wire/symbol_batch.hpp"

namespace crossflow {

/// The link session whose credit a batch occupies.
struct CreditSource {
  PortIndex port = 0;
  std::uint64_t session_number = 0;
};

struct RelayedBatch {
  SymbolBatch batch;
  std::optional<CreditSource> credit_source;  ///< nullopt for a batch that a failed link returned.
  TimePoint arrival_time;
};

/// Batches with equal deadlines leave in arrival order. Link credits bound the size.
class RelayQueue {
 public:
  void push(RelayedBatch entry);
  /// Removes up to `max_symbol_count` symbols of the first batch. The queue must not be empty.
  RelayedBatch pop(std::size_t max_symbol_count = kMaxGenerationSymbols);
  std::vector<RelayedBatch> extract_arrived_before(TimePoint time);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t get_symbol_count() const { return symbol_count_; }
  [[nodiscard]] const RelayedBatch& front() const { return entries_.begin()->second; }

 private:
  std::multimap<TimePoint, RelayedBatch> entries_;
  std::size_t symbol_count_ = 0;
};

}  // namespace crossflow
