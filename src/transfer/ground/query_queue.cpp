#include "transfer/ground/query_queue.hpp"

namespace crossflow {

void QueryQueue::add_query(StoreQuery query) {
  constexpr std::size_t kMaxQueuedQueries = 8192;
  Queries::key_type key{query.source, query.key};
  if (queries_.size() == kMaxQueuedQueries && !queries_.contains(key)) return;
  const auto [position, is_new] = queries_.insert_or_assign(std::move(key), std::move(query));
  if (is_new) order_.push_back(position);
}

std::vector<StoreQuery> QueryQueue::start_job() {
  std::vector<StoreQuery> batch;
  for (; !queries_.empty() && batch.size() < max_batch_size_; order_.pop_front()) {
    batch.push_back(std::move(queries_.extract(order_.front()).mapped()));
  }
  ++job_count_;
  return batch;
}

}  // namespace crossflow
