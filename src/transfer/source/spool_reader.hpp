// Reads manifests and symbols from the spool on the executor, and retries reads that fail.
#pragma once

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Every `transfer` argument must be open. A result is dropped if its transfer has been closed since.
class SpoolReader {
 public:
  SpoolReader(SendContext& context, Spool& spool, Executor& executor, TransferListener& events)
      : context_(context), spool_(spool), executor_(executor), events_(events) {}

  void load_manifest(Transfer& transfer);
  /// Starts reads until `target_symbols` of the file are in memory or being read.
  void read_ahead(Transfer& transfer, std::size_t target_symbols);
  /// Restarts the segment if the spooled copy matches its hash, and otherwise reports the file as damaged.
  void verify_segment(Transfer& transfer, std::uint32_t segment_index);
  /// Reports the receipt again without conflict.released_digest: as a release if the file has that digest.
  void compare_with_release(Transfer& transfer, const ReceiptEntry& conflict);

  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct Task {
    Transfer* transfer = nullptr;  ///< Valid while `file` has not expired.
    std::weak_ptr<OutgoingFile> file;
    std::function<Result<>()> run;  ///< On a worker thread, possibly several times.
    std::function<void(OutgoingFile&, TimePoint now)> finish;
    OptionalTime first_failure_time;
  };

  /// Reports the file as damaged unless the spooled copy has its SHA-256. Sending continues meanwhile.
  void verify_file(Transfer& transfer);
  void submit_task(Task task);
  void finish_task(Task task, const Result<>& result, TimePoint now);

  SendContext& context_;
  Spool& spool_;
  Executor& executor_;
  TransferListener& events_;
  std::deque<std::pair<TimePoint, Task>> retries_;  ///< In order of time.
};

}  // namespace crossflow
