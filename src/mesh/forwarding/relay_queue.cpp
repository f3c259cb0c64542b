#include "mesh/forwarding/relay_queue.hpp"

namespace crossflow {

void RelayQueue::push(RelayedBatch entry) {
  const TimePoint deadline = entry.batch.header.deadline;
  symbol_count_ += entry.batch.get_symbol_count();
  entries_.emplace(deadline, std::move(entry));
}

RelayedBatch RelayQueue::pop(std::size_t max_symbol_count) {
  RelayedBatch& first = entries_.begin()->second;
  // The count is the sum over the batches, of which none is empty.
  CROSSFLOW_CHECK(entries_.size() > 1 ? first.batch.get_symbol_count() < symbol_count_
                                      : first.batch.get_symbol_count() == symbol_count_);
  symbol_count_ -= std::min(first.batch.get_symbol_count(), max_symbol_count);
  if (first.batch.get_symbol_count() > max_symbol_count) {
    return {first.batch.extract_first_rows(max_symbol_count), first.credit_source, first.arrival_time};
  }
  return std::move(entries_.extract(entries_.begin()).mapped());
}

std::vector<RelayedBatch> RelayQueue::extract_arrived_before(TimePoint time) {
  std::vector<RelayedBatch> extracted;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const auto current = entry++;
    if (current->second.arrival_time < time) extracted.push_back(std::move(entries_.extract(current).mapped()));
  }
  for (const RelayedBatch& entry : extracted) symbol_count_ -= entry.batch.get_symbol_count();
  return extracted;
}

}  // namespace crossflow
