#include "daemon/udp/lane_scheduler.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// Small enough that the datagrams of one call are still in the cache when they are decrypted (journal/node-speed.md).
constexpr std::size_t kReceiveCallBytes = 2 * ReceivedBatch::kBufferBytes;
/// Outlasts the longest poll of a saturated node.
constexpr std::size_t kMaxUndeliveredJobs = 256;
/// While other lanes run, the node's thread receives for at most this long before it polls.
constexpr Duration kMaxSharedReceiveTime = 1ms;
/// The other lanes try an empty socket again after the first time, if it had a backlog within the second.
constexpr Duration kRetryDelay = 50us;
constexpr Duration kBacklogLifetime = 5ms;
/// A full socket loses packets, whereas a full relay queue only withholds credit. Feedback must still leave.
constexpr std::size_t kReceiveJobsPerSendJob = 3;
/// With more, the node's thread runs jobs instead of adding them. That bounds the delay that the links do not model.
constexpr std::size_t kMaxQueuedSends = 64;

/// Returns the object that was freed last, which is the most likely to be in the cache.
template <typename Object>
std::unique_ptr<Object> take_or_create(std::vector<std::unique_ptr<Object>>& free_objects) {
  if (free_objects.empty()) return std::make_unique<Object>();
  std::unique_ptr<Object> object = std::move(free_objects.back());
  free_objects.pop_back();
  return object;
}

/// Returns how many batches of the largest size in `batches` fit in kReceiveCallBytes and in a ReceiveSlots.
std::size_t choose_slot_count(std::span<const ReceivedBatch> batches) {
  std::size_t batch_bytes = kReceiveCallBytes / std::tuple_size_v<ReceiveSlots>;
  for (const ReceivedBatch& batch : batches) batch_bytes = std::max(batch_bytes, batch.total_bytes);
  return kReceiveCallBytes / batch_bytes;
}

/// Empties the first of `jobs`, and takes from the others the items that arrived earlier than one of its own.
void merge_first_job(std::span<ReceiveJob* const> jobs, const LaneScheduler::ItemHandler& handler) {
  while (jobs.front()->has_item()) {
    ReceiveJob* earliest = jobs.front();
    for (ReceiveJob* job : jobs.subspan(1)) {
      if (job->has_item() && job->get_next_arrival() < earliest->get_next_arrival()) earliest = job;
    }
    handler(earliest->take_item());
  }
}

}  // namespace

LaneScheduler::LaneScheduler(std::size_t lane_count, double max_utilization)
    : lanes_(lane_count),
      threads_(lane_count, max_utilization, std::bind_front(&LaneScheduler::run_next_job, this)),
      free_buffers_(lane_count) {}

bool LaneScheduler::run_next_job(Lock& lock, std::size_t lane_index) {
  return (receive_streak_ < kReceiveJobsPerSendJob && run_receive_job(lock, lane_index)) ||
         run_send_job(lock, lane_index) || run_receive_job(lock, lane_index);
}

void LaneScheduler::add_listener(Listener& listener) {
  const Lock lock = threads_.acquire_lock();
  listeners_.push_back(&listener);
}

void LaneScheduler::set_context(const std::shared_ptr<const ReceiveContext>& context) {
  const Lock lock = threads_.acquire_lock();
  context_ = context;
}

void LaneScheduler::pause_receiving() {
  Lock lock = threads_.acquire_lock();
  context_.reset();
  while (std::ranges::any_of(receives_, [](const auto& entry) { return !entry->overlap_end; }))
    threads_.wait_for_progress(lock);
}

bool LaneScheduler::may_hold_datagrams() {
  Lock lock = threads_.acquire_lock();
  return !receives_.empty() || threads_.has_awake_thread(lock);
}

std::size_t LaneScheduler::receive_datagrams(std::size_t max_batch_count, const ItemHandler& handler) {
  Lock lock = threads_.acquire_lock();
  for (Listener* listener : listeners_) listener->remaining_batch_count = max_batch_count;
  const std::size_t expected_bytes = std::exchange(step_bytes_, 0);
  const std::size_t waiting_end = delivered_count_ + receives_.size();
  const TimePoint end_time = TimePoint::clock::now() + kMaxSharedReceiveTime;
  std::size_t ignored_count = 0;
  while (delivered_count_ < waiting_end || !threads_.has_awake_thread(lock) || TimePoint::clock::now() < end_time) {
    if (const std::optional<std::size_t> count = deliver_first_job(lock, handler)) {
      ignored_count += *count;
    } else if (!run_receive_job(lock, 0)) {
      break;
    } else if (std::ranges::any_of(listeners_, &Listener::remaining_batch_count)) {
      // A socket does not say how much it holds. A step resembles the previous one, or continues as long as it has run.
      const auto [lower_bytes, upper_bytes] = std::minmax(expected_bytes, step_bytes_);
      const std::size_t job_count = step_bytes_ > 0 ? (upper_bytes - lower_bytes) / kReceiveCallBytes : 0;
      threads_.request_threads(lock, job_count, TimePoint::clock::now());
    }
  }
  return ignored_count;
}

Listener* LaneScheduler::select_listener(std::size_t lane_index, TimePoint now) {
  for (std::size_t count = 0; count < listeners_.size(); ++count) {
    Listener* listener = listeners_[++listener_index_ % listeners_.size()];
    const bool is_worth_retry =
        now >= listener->empty_time + kRetryDelay && now < listener->full_time + kBacklogLifetime;
    if (listener->remaining_batch_count > 0 || (lane_index > 0 && is_worth_retry)) return listener;
  }
  return nullptr;
}

bool LaneScheduler::run_receive_job(Lock& lock, std::size_t lane_index) {
  const TimePoint call_time = TimePoint::clock::now();
  if (!context_ || receives_.size() >= kMaxUndeliveredJobs) return false;
  Listener* const listener = select_listener(lane_index, call_time);
  if (listener == nullptr) return false;
  ++receive_streak_;
  Lane& lane = lanes_[lane_index];
  QueuedReceive& entry = *receives_.emplace_back(take_or_create(free_receives_));
  std::shared_ptr<const ReceiveContext> context = context_;
  const std::size_t slot_count = listener->slot_count;
  const TimePoint empty_time = listener->empty_time;
  std::span<const ReceivedBatch> batches;
  threads_.run_unlocked(lock, [&, symbol_bytes = listener->ciphertext_symbol_bytes] {
    batches = lane.read_batches(listener->socket, slot_count, symbol_bytes);
  });
  const std::size_t overlap_end = delivered_count_ + receives_.size();
  const bool is_full = batches.size() == slot_count;
  (is_full ? listener->full_time : listener->empty_time) = call_time;
  listener->remaining_batch_count = is_full ? subtract_saturating(listener->remaining_batch_count, slot_count) : 0;
  if (!batches.empty()) {
    for (const ReceivedBatch& batch : batches) step_bytes_ += batch.total_bytes;
    listener->slot_count = choose_slot_count(batches);
    threads_.run_unlocked(lock, [&] { lane.decrypt_batches(*listener, std::move(context), empty_time, entry.job); });
    if (const auto symbol_bytes = entry.job.get_ciphertext_symbol_bytes())
      listener->ciphertext_symbol_bytes = *symbol_bytes;
  }
  entry.overlap_end = overlap_end;
  return true;
}

// Concurrent receive calls take alternate batches, and only those that overlap in time can have done so.
std::optional<std::size_t> LaneScheduler::deliver_first_job(Lock& lock, const ItemHandler& handler) {
  if (receives_.empty() || !receives_.front()->overlap_end) return std::nullopt;
  overlapping_jobs_.clear();
  for (std::size_t index = 0; delivered_count_ + index < *receives_.front()->overlap_end; ++index) {
    if (!receives_[index]->overlap_end) return std::nullopt;
    overlapping_jobs_.push_back(&receives_[index]->job);
  }
  std::size_t ignored_count = 0;
  threads_.run_unlocked(lock, [&] {
    merge_first_job(overlapping_jobs_, handler);
    ignored_count = overlapping_jobs_.front()->clear();
  });
  receives_.front()->overlap_end.reset();
  free_receives_.push_back(std::move(receives_.front()));
  receives_.pop_front();
  ++delivered_count_;
  return ignored_count;
}

MutableByteView LaneScheduler::append_datagram(const SendRoute& route, std::size_t size) {
  reserve_datagrams(route, size);
  return open_send_->job.append_datagram(route, size);
}

LaneScheduler::Ticket LaneScheduler::defer_run(const SendRoute& route, const SharedKey& key, const OutgoingRun& run) {
  for (std::size_t offset = 0; offset < run.get_packet_count();) {
    const std::size_t count = std::min(run.get_packet_count() - offset, reserve_datagrams(route, run.datagram_bytes));
    open_send_->job.append_run(route, key, run.get_slice(offset, count));
    offset += count;
  }
  return open_ticket_;
}

/// Returns how many datagrams of `size` bytes the open job now takes, which is at least one.
std::size_t LaneScheduler::reserve_datagrams(const SendRoute& route, std::size_t size) {
  if (const std::size_t count = open_send_->job.count_free_datagrams(route, size); count > 0) return count;
  Lock lock = threads_.acquire_lock();
  submit_open_job(lock);
  run_until_sent(lock, subtract_saturating(open_ticket_, kMaxQueuedSends));
  return open_send_->job.count_free_datagrams(route, size);
}

void LaneScheduler::submit_open_job(Lock& lock) {
  if (open_send_->job.empty()) return;
  sends_.push_back(std::exchange(open_send_, take_or_create(free_sends_)));
  ++open_ticket_;
  threads_.report_progress(lock);
  threads_.request_threads(lock, sends_.size() - 1, TimePoint::clock::now());
}

void LaneScheduler::wait_for_packets(Ticket ticket) {
  if (ticket <= known_sent_ticket_) return;
  Lock lock = threads_.acquire_lock();
  if (ticket == open_ticket_) submit_open_job(lock);
  run_until_sent(lock, ticket);
}

void LaneScheduler::flush_datagrams(NetworkCounters& counters) {
  Lock lock = threads_.acquire_lock();
  submit_open_job(lock);
  // A lane that has started a job also takes the later ones. One that is only woken may wait long for a core.
  while (started_count_ == 0 && run_send_job(lock, 0)) continue;
  known_sent_ticket_ = sent_ticket_;
  std::exchange(uncounted_result_, {}).add_to(counters);
}

void LaneScheduler::run_until_sent(Lock& lock, Ticket ticket) {
  while (sent_ticket_ < ticket) {
    if (!run_send_job(lock, 0)) threads_.wait_for_progress(lock);
  }
  known_sent_ticket_ = sent_ticket_;
}

// The peer would report reordered packets as lost. A lane whose job is not the first therefore only copies its
// datagrams into the kernel. The lane that finishes the first job releases them, so that no lane waits for its turn.
bool LaneScheduler::run_send_job(Lock& lock, std::size_t lane_index) {
  if (started_count_ == sends_.size() || started_count_ >= 2 * lanes_.size()) return false;
  QueuedSend& entry = *sends_[started_count_++];
  receive_streak_ = 0;
  const bool is_alone = started_count_ == 1 && !threads_.has_awake_thread(lock);
  std::unique_ptr<SendBuffer> buffer = take_or_create(free_buffers_[lane_index]);
  threads_.run_unlocked(lock, [&] {
    lanes_[lane_index].seal_datagrams(entry.job, *buffer);
    if (!is_alone) entry.job.get_socket().stage_datagrams(*buffer);
  });
  entry.buffer = std::move(buffer);
  entry.lane_index = lane_index;
  if (std::exchange(is_sending_, true)) return true;
  while (!sends_.empty() && sends_.front()->buffer) send_first_job(lock);
  is_sending_ = false;
  return true;
}

void LaneScheduler::send_first_job(Lock& lock) {
  QueuedSend& entry = *sends_.front();
  SendResult result;
  threads_.run_unlocked(lock, [&] {
    result = entry.job.get_socket().send_datagrams(*entry.buffer);
    entry.job.clear();
  });
  free_buffers_[entry.lane_index].push_back(std::move(entry.buffer));
  uncounted_result_.batch_count += result.batch_count;
  uncounted_result_.failed_datagram_count += result.failed_datagram_count;
  free_sends_.push_back(std::move(sends_.front()));
  sends_.pop_front();
  --started_count_;
  ++sent_ticket_;
}

}  // namespace crossflow
