// File queries that wait for the delivery store, served round-robin by tenant.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/wire/ground_message.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

struct StoreQuery {
  std::optional<NodeId> source;  ///< nullopt if the ground node asks for itself.
  std::uint32_t query_id = 0;
  DeliveryKey key;
  bool is_cancellation = false;
  bool needs_report = true;  ///< False if `source` has not asked, and only waits for the receipt.
  std::uint64_t upload_id = 0;
  bool is_aborted = false;  ///< `key` is that of an upload whose staging is no longer needed.
  Cancellation cancellation;
};

class QueryQueue {
 public:
  QueryQueue(std::size_t max_job_count, std::size_t max_batch_size)
      : max_job_count_(max_job_count), max_batch_size_(max_batch_size) {}

  /// Replaces a queued query of the same source and file: a source repeats its query and ignores answers to old
  /// ones, so repetitions would otherwise displace all useful work. Drops the query if too many are queued.
  void add_query(StoreQuery query);
  [[nodiscard]] bool can_start_job() const { return !queries_.empty() && job_count_ < max_job_count_; }
  /// Removes and returns the queries of the next job.
  std::vector<StoreQuery> start_job();
  void finish_job();

 private:
  using Queries = std::map<std::pair<std::optional<NodeId>, DeliveryKey>, StoreQuery>;
  using Tenants = std::map<std::string, std::deque<Queries::iterator>>;

  const std::size_t max_job_count_;
  const std::size_t max_batch_size_;
  Queries queries_;
  Tenants tenants_;  ///< Each tenant's queries in the order of their arrival.
  std::deque<Tenants::iterator> tenant_order_;
  std::size_t job_count_ = 0;
};

}  // namespace crossflow
