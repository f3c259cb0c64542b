#include "ground/catalog/transaction_group.hpp"

#include <tuple>

namespace crossflow {

Result<StatementResults> TransactionGroup::run_write(Statements statements) {
  return measure_latency([&] {
    Request request{std::move(statements)};
    Request* const requests[] = {&request};
    std::ignore = group_.commit_items(requests, [this](const std::vector<Request*>& group) {
      run_group(group);
      return Result<>();
    });
    return std::move(request.results);
  });
}

Result<StatementResults> TransactionGroup::run_row_write(Statements statements) {
  // Groups would lock their rows in different orders, and deadlock.
  if (!database_.has_row_locks()) return run_write(std::move(statements));
  return measure_latency(
      [&] { return database_.run_row_write(statements).map_error([](Error error) { return error; }); });
}

Result<StatementResults> TransactionGroup::measure_latency(
    const std::function<Result<StatementResults>()>& run_transaction) {
  constexpr Duration kPeakLifetime = 3s;
  std::unique_lock lock(mutex_);
  const auto start_time = start_times_.insert(read_clock_());
  lock.unlock();
  Result<StatementResults> results = run_transaction();
  lock.lock();
  const TimePoint now = read_clock_();
  if (const Duration latency = now - *start_time; latency >= peak_latency_ || now >= peak_end_time_) {
    peak_latency_ = latency;
    peak_end_time_ = now + kPeakLifetime;
  }
  start_times_.erase(start_time);
  return results;
}

Duration TransactionGroup::get_recent_latency() const {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  return std::max(now < peak_end_time_ ? peak_latency_ : Duration(),
                  start_times_.empty() ? Duration() : now - *start_times_.begin());
}

void TransactionGroup::run_group(std::span<Request* const> requests) {
  Statements statements;
  for (Request* request : requests) std::ranges::move(request->statements, std::back_inserter(statements));
  TransactionResult results = database_.run_write(statements);
  // One request's failed assertion must not fail the others.
  const bool needs_separate_runs = !results && results.error().code == ErrorCode::Conflict && requests.size() > 1;
  std::ptrdiff_t offset = 0;
  for (Request* request : requests) {
    const std::ptrdiff_t count = std::ssize(request->statements);
    if (results) {
      const auto first = std::make_move_iterator(results->begin() + offset);
      request->results = StatementResults(first, first + count);
    } else if (needs_separate_runs) {
      std::copy_n(std::make_move_iterator(statements.begin() + offset), count, request->statements.begin());
      run_group({&request, 1});
    } else {
      request->results = tl::make_unexpected(Error(results.error()));
    }
    offset += count;
  }
}

}  // namespace crossflow
