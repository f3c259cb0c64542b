#include "daemon/udp/send_pipeline.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// Small enough that the kernel copies the datagrams out of the L2 cache.
constexpr std::size_t kBatchesPerJob = 2;
/// With more, the node's thread runs jobs instead of adding them. That bounds the delay that the links do not model.
constexpr std::size_t kMaxQueuedJobs = 64;

class RouteWriter final : public DatagramWriter {
 public:
  RouteWriter(SendBuffer& buffer, const SendRoute& route)
      : buffer_(buffer), route_(route), may_segment_(route.socket->has_segmentation()) {}

  MutableByteView append_datagram(std::size_t size) override {
    return buffer_.append_datagram(route_.peer, size, route_.source, may_segment_);
  }
  void append_block(ByteView datagram) override {
    buffer_.append_view(route_.peer, datagram, route_.source, may_segment_);
  }

 private:
  SendBuffer& buffer_;
  const SendRoute& route_;
  bool may_segment_;
};

}  // namespace

MutableByteView SendPipeline::append_datagram(const SendRoute& route, std::size_t size) {
  Job& job = reserve_bytes(route, size);
  job.runs.push_back({route, nullptr, size});
  job.bytes.resize(job.bytes.size() + size);
  return MutableByteView(job.bytes).last(size);
}

SendPipeline::Ticket SendPipeline::defer_packet(const SendRoute& route, const SharedKey& key,
                                                const DeferredPacket& packet) {
  Job& job = reserve_bytes(route, packet.datagram_bytes);
  if (job.runs.empty() || job.runs.back().key != key) job.runs.push_back({route, key});
  ++job.runs.back().size;
  job.packets.push_back(packet);
  return open_ticket_;
}

/// Returns the open job, which now has room for a datagram of `size` bytes on the socket of `route`.
SendPipeline::Job& SendPipeline::reserve_bytes(const SendRoute& route, std::size_t size) {
  CROSSFLOW_CHECK(size > 0 && size <= kMaxBatchBytes);
  if (!open_job_->runs.empty() && (open_job_->runs.back().route.socket != route.socket ||
                                   open_job_->total_bytes + size > kBatchesPerJob * (kMaxBatchBytes / size * size))) {
    Lock lock = pool_.acquire_lock();
    submit_open_job(lock);
    run_until_sent(lock, subtract_saturating(open_ticket_, kMaxQueuedJobs));
  }
  open_job_->total_bytes += size;
  return *open_job_;
}

void SendPipeline::submit_open_job(Lock& lock) {
  if (open_job_->runs.empty()) return;
  jobs_.push_back(std::exchange(open_job_, take_or_create(free_jobs_)));
  ++open_ticket_;
  pool_.report_progress(lock);
  pool_.request_threads(lock, jobs_.size() - 1, TimePoint::clock::now());
}

void SendPipeline::wait_for_packets(Ticket ticket) {
  if (ticket <= known_sent_ticket_) return;
  Lock lock = pool_.acquire_lock();
  if (ticket == open_ticket_) submit_open_job(lock);
  run_until_sent(lock, ticket);
}

void SendPipeline::flush_datagrams(NetworkCounters& counters) {
  Lock lock = pool_.acquire_lock();
  submit_open_job(lock);
  // A thread that has started a job also takes the later ones. One that is only woken may wait long for a core.
  while (started_count_ == 0 && run_job(lock, 0)) continue;
  known_sent_ticket_ = sent_ticket_;
  std::exchange(uncounted_result_, {}).add_to(counters);
}

void SendPipeline::run_until_sent(Lock& lock, Ticket ticket) {
  while (sent_ticket_ < ticket) {
    if (!run_job(lock, 0)) pool_.wait_for_progress(lock);
  }
  known_sent_ticket_ = sent_ticket_;
}

bool SendPipeline::run_job(Lock& lock, std::size_t thread_index) {
  // Encrypting further ahead of the socket would only move the datagrams out of the cache.
  if (started_count_ == jobs_.size() || started_count_ >= 2 * threads_.size()) return false;
  Job& job = *jobs_[started_count_++];
  ThreadState& thread = threads_[thread_index];
  std::unique_ptr<SendBuffer> buffer = take_or_create(thread.free_buffers);
  pool_.run_unlocked(lock, [&] { write_datagrams(job, *buffer, thread.mixture_buffers); });
  job.buffer = std::move(buffer);
  job.thread_index = thread_index;

  // The peer would report reordered packets as lost. A job that is not the first stays for the thread that sends the
  // first one, so that no thread waits for its turn.
  if (std::exchange(is_sending_, true)) return true;
  while (!jobs_.empty() && jobs_.front()->buffer) send_first_job(lock);
  is_sending_ = false;
  return true;
}

void SendPipeline::write_datagrams(Job& job, SendBuffer& send_buffer, MixtureBuffers& mixture_buffers) {
  std::span<const DeferredPacket> packets = job.packets;
  ByteView bytes = job.bytes;
  for (const Run& run : job.runs) {
    RouteWriter writer(send_buffer, run.route);
    if (run.key) {
      seal_deferred_packets(*run.key, packets.first(run.size), mixture_buffers, writer);
      packets = packets.subspan(run.size);
    } else {
      std::ranges::copy(bytes.first(run.size), writer.append_datagram(run.size).begin());
      bytes = bytes.subspan(run.size);
    }
  }
}

void SendPipeline::send_first_job(Lock& lock) {
  Job& job = *jobs_.front();
  SendResult result;
  pool_.run_unlocked(lock, [&] {
    result = job.runs.front().route.socket->send_datagrams(*job.buffer);
    job.runs.clear();
    job.packets.clear();
    job.bytes.clear();
  });
  threads_[job.thread_index].free_buffers.push_back(std::move(job.buffer));
  job.total_bytes = 0;
  uncounted_result_.batch_count += result.batch_count;
  uncounted_result_.failed_datagram_count += result.failed_datagram_count;
  free_jobs_.push_back(std::move(jobs_.front()));
  jobs_.pop_front();
  --started_count_;
  ++sent_ticket_;
}

}  // namespace crossflow
