// Runs the socket calls and ciphers of a node on lanes, which continue between the node's steps, and keeps the order of
// its datagrams (journal/independent-lanes.md).
#pragma once

#include <deque>

#include "daemon/udp/lane.hpp"
#include "daemon/udp/lane_threads.hpp"

namespace crossflow {

/// Lane 0 is the node's thread, which alone may call any member.
class LaneScheduler {
 public:
  using Ticket = PacketOffload::Ticket;
  using ItemHandler = std::function<void(const ReceivedItem& item)>;

  LaneScheduler(std::size_t lane_count, double max_utilization);
  ~LaneScheduler() { threads_.stop(); }

  /// `listener` must outlive the scheduler.
  void add_listener(Listener& listener);
  /// Calls `handler` in the order of arrival, and returns the number of datagrams from unknown senders. A single lane
  /// reads each socket until it is empty or has had `max_batch_count` batches. Other lanes go on after the call.
  std::size_t receive_datagrams(std::size_t max_batch_count, const ItemHandler& handler);
  /// Applies to the receive jobs that start later, and ends a pause.
  void set_context(const std::shared_ptr<const ReceiveContext>& context);
  /// No lane uses a listener from now until the next set_context().
  void pause_receiving();
  /// True if receive_datagrams() may have work although no socket is readable.
  [[nodiscard]] bool may_hold_datagrams();

  /// These three follow the contracts of DatagramSink and PacketOffload.
  MutableByteView append_datagram(const SendRoute& route, std::size_t size);
  Ticket defer_run(const SendRoute& route, const SharedKey& key, const OutgoingRun& run);
  void wait_for_packets(Ticket ticket);
  /// Returns once every datagram is sent, or another lane is certain to send it. Adds the finished jobs to `counters`.
  void flush_datagrams(NetworkCounters& counters);

  LaneThreads& get_threads() { return threads_; }
  [[nodiscard]] bool has_high_load() const { return threads_.has_high_load(); }

 private:
  using Lock = LaneThreads::Lock;

  struct QueuedReceive {
    ReceiveJob job;
    /// Set once the job is finished: how many jobs had started when its receive call returned.
    std::optional<std::size_t> overlap_end;
  };
  struct QueuedSend {
    SendJob job;
    std::unique_ptr<SendBuffer> buffer;  ///< Set once it holds the job's datagrams.
    std::size_t lane_index = 0;          ///< Of the lane that owns `buffer`.
  };

  bool run_next_job(Lock& lock, std::size_t lane_index);
  /// Returns null if no socket is worth a call.
  Listener* select_listener(std::size_t lane_index, TimePoint now);
  bool run_receive_job(Lock& lock, std::size_t lane_index);
  /// Returns the number of datagrams from unknown senders, or nullopt if the first job must still wait.
  std::optional<std::size_t> deliver_first_job(Lock& lock, const ItemHandler& handler);

  std::size_t reserve_datagrams(const SendRoute& route, std::size_t size);
  void submit_open_job(Lock& lock);
  void run_until_sent(Lock& lock, Ticket ticket);
  bool run_send_job(Lock& lock, std::size_t lane_index);
  void send_first_job(Lock& lock);

  std::vector<Lane> lanes_;
  LaneThreads threads_;
  std::unique_ptr<QueuedSend> open_send_ = std::make_unique<QueuedSend>();
  Ticket open_ticket_ = 1;
  Ticket known_sent_ticket_ = 0;               // The node thread's copy of sent_ticket_.
  std::vector<ReceiveJob*> overlapping_jobs_;  // Of deliver_first_job().

  // The lock of threads_ guards the rest.
  alignas(64) std::shared_ptr<const ReceiveContext> context_;  // Null while receiving is paused.
  std::vector<Listener*> listeners_;
  std::size_t listener_index_ = 0;   // Of the last receive job.
  std::size_t step_bytes_ = 0;       // Received since the last step began.
  std::size_t receive_streak_ = 0;   // The receive jobs since the last send job.
  std::size_t delivered_count_ = 0;  // The jobs that precede receives_.
  std::deque<std::unique_ptr<QueuedReceive>> receives_;
  std::vector<std::unique_ptr<QueuedReceive>> free_receives_;

  std::deque<std::unique_ptr<QueuedSend>> sends_;
  std::size_t started_count_ = 0;  // The first of sends_.
  bool is_sending_ = false;
  Ticket sent_ticket_ = 0;
  SendResult uncounted_result_;
  std::vector<std::unique_ptr<QueuedSend>> free_sends_;
  std::vector<std::vector<std::unique_ptr<SendBuffer>>> free_buffers_;  // For each lane.
};

}  // namespace crossflow
