// Acts as the clients: submits the scenario's files to this host's satellites, and retries until each is accepted.
#pragma once

#include <deque>

#include "testbed/emulator/receipt_listener.hpp"

namespace crossflow {

class FileSubmitter {
 public:
  /// `history` is what an earlier launcher of this host observed. Its accepted files are followed, not submitted again.
  FileSubmitter(const RunContext& context, NodeClients& clients, ReceiptListener& listener,
                const RunObservations& history);

  /// Makes one attempt for each file that is onboard before the run.
  void submit_onboard_files();
  [[nodiscard]] bool is_idle() const { return active_count_ == 0; }
  /// Call it once the time origin is set. Schedules the other files, and the retries.
  void start_schedule();
  void stop_submitting() { is_stopped_ = true; }

 private:
  struct Attempt {
    RowIndex row;
    TimePoint start;
    Result<SubmitResponse> response;
    TimePoint end;
    std::optional<Digest> sha256;
  };
  struct Satellite {
    std::deque<RowIndex> due_rows;
    std::deque<RowIndex> waiting_rows;  // Refused or unanswered.
    std::size_t active_count = 0;
    bool has_retry_timer = false;
  };

  void submit_next_onboard_file();
  void schedule_row(RowIndex row, double time_s);
  void schedule_retries(NodeIndex node);
  void retry_rows(NodeIndex node, std::size_t max_count);
  void start_due_attempts(NodeIndex node);
  void start_attempt(RowIndex row, std::function<void(Attempt)> completion);
  void handle_attempt(const Attempt& attempt);

  RunContext context_;
  NodeClients& clients_;
  ReceiptListener& listener_;
  std::vector<Satellite> satellites_;
  std::deque<RowIndex> onboard_rows_;
  std::vector<RowIndex> later_rows_;
  std::vector<RowIndex> resumed_rows_;
  std::vector<Attempt> onboard_attempts_;  // Their times in the run are known only once the origin is set.
  std::size_t active_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace crossflow
