#include "transfer/ground/inquiry_queue.hpp"

namespace crossflow {

void InquiryQueue::add_inquiry(FileInquiry inquiry) {
  constexpr std::size_t kMaxQueuedInquiries = 8192;
  Inquiries::key_type key{inquiry.source, inquiry.key};
  if (inquiries_.size() == kMaxQueuedInquiries && !inquiries_.contains(key)) return;
  const auto [position, is_new] = inquiries_.insert_or_assign(std::move(key), std::move(inquiry));
  if (is_new) order_.push_back(position);
}

std::vector<FileInquiry> InquiryQueue::start_job() {
  std::vector<FileInquiry> batch;
  for (; !inquiries_.empty() && batch.size() < max_batch_size_; order_.pop_front()) {
    batch.push_back(std::move(inquiries_.extract(order_.front()).mapped()));
  }
  ++job_count_;
  return batch;
}

}  // namespace crossflow
