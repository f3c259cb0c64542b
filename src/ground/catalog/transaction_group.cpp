#include "ground/catalog/transaction_group.hpp"

#include <tuple>

namespace crossflow {

Result<StatementResults> TransactionGroup::run_write(Statements statements) {
  // The commit of a file has about ten transactions.
  constexpr Duration kMaxUsualLatency = 250ms;
  constexpr Duration kDelayLifetime = 1s;
  const TimePoint start_time = read_clock_();
  Request request{std::move(statements)};
  Request* const requests[] = {&request};
  std::ignore = group_.commit_items(requests, [this](const std::vector<Request*>& group) {
    run_group(group);
    return Result<>();
  });
  if (const TimePoint now = read_clock_(); now - start_time > kMaxUsualLatency) delay_end_time_ = now + kDelayLifetime;
  return std::move(request.results);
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
