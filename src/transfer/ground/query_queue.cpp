#include "transfer/ground/query_queue.hpp"

namespace crossflow {

void QueryQueue::add_query(StoreQuery query) {
  constexpr std::size_t kMaxTenantQueries = 8192;
  constexpr std::size_t kMaxQueries = 8 * kMaxTenantQueries;
  Queries::key_type key{query.source, query.key};
  if (const auto position = queries_.find(key); position != queries_.end()) {
    position->second = std::move(query);
    return;
  }
  if (queries_.size() == kMaxQueries) return;
  const auto [tenant, is_new] = tenants_.try_emplace(query.key.file.tenant);
  if (is_new) tenant_order_.push_back(tenant);
  if (tenant->second.size() < kMaxTenantQueries)
    tenant->second.push_back(queries_.emplace(std::move(key), std::move(query)).first);
}

std::vector<StoreQuery> QueryQueue::start_job() {
  CROSSFLOW_CHECK(can_start_job());
  std::vector<StoreQuery> batch;
  for (; !queries_.empty() && batch.size() < max_batch_size_; tenant_order_.pop_front()) {
    const auto tenant = tenant_order_.front();
    batch.push_back(std::move(queries_.extract(tenant->second.front()).mapped()));
    tenant->second.pop_front();
    if (tenant->second.empty()) {
      tenants_.erase(tenant);
    } else {
      tenant_order_.push_back(tenant);
    }
  }
  ++job_count_;
  return batch;
}

void QueryQueue::finish_job() {
  CROSSFLOW_CHECK(job_count_ > 0);
  --job_count_;
}

}  // namespace crossflow
