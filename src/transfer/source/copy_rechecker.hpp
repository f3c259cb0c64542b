// Finds out when the copy of a transfer that has failed because of read errors is readable again.
#pragma once

#include "base/backoff.hpp"
#include "transfer/source/transfer_table.hpp"

namespace crossflow {

bool has_failed_by_read_errors(const SpoolStatus& status);

/// No number of attempts can tell a bad block from an error that will end, so the attempts never stop. One copy is read
/// at a time, at growing intervals.
class CopyRechecker {
 public:
  /// Receives a record whose manifest and content match their hashes.
  using Listener = std::function<void(const SpoolRecord&, TimePoint now)>;

  CopyRechecker(const SendContext& context, Spool& spool, Executor& executor, Listener listener)
      : context_(context), spool_(spool), executor_(executor), listener_(std::move(listener)) {}

  /// Checks the copy as long as its status satisfies has_failed_by_read_errors(), or until it is found damaged.
  void add_record(const SpoolRecord& record, TimePoint now);
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct Check {
    FileKey key;
    std::int64_t sequence = 0;
    Backoff backoff{10s, 24h};
  };

  void schedule_check(Check check, TimePoint now);

  const SendContext& context_;
  Spool& spool_;
  Executor& executor_;
  Listener listener_;
  std::multimap<TimePoint, Check> checks_;
  bool is_reading_ = false;
};

}  // namespace crossflow
