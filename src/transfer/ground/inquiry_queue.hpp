// File queries that wait for the delivery store, in the order of their arrival.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "storage/store/ledger_record.hpp"
#include "wire/ground_message.hpp"

namespace crossflow {

struct FileInquiry {
  std::optional<NodeId> source;  ///< nullopt if the ground node asks for itself.
  std::uint32_t query_id = 0;
  DeliveryKey key;
  bool is_cancellation = false;
};

class InquiryQueue {
 public:
  InquiryQueue(std::size_t max_job_count, std::size_t max_batch_size)
      : max_job_count_(max_job_count), max_batch_size_(max_batch_size) {}

  /// Replaces a queued inquiry of the same source and file: a source repeats its query and ignores answers to old
  /// ones, so repetitions would otherwise displace all useful work. Drops the inquiry if too many are queued.
  void add_inquiry(FileInquiry inquiry);
  [[nodiscard]] bool can_start_job() const { return !inquiries_.empty() && job_count_ < max_job_count_; }
  /// Removes and returns the inquiries of the next job.
  std::vector<FileInquiry> start_job();
  void finish_job() { --job_count_; }

 private:
  using Inquiries = std::map<std::pair<std::optional<NodeId>, DeliveryKey>, FileInquiry>;

  const std::size_t max_job_count_;
  const std::size_t max_batch_size_;
  Inquiries inquiries_;
  std::deque<Inquiries::iterator> order_;
  std::size_t job_count_ = 0;
};

}  // namespace crossflow
