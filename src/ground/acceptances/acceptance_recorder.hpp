// Writes the satellites' batches of acceptances to the catalog, and confirms them.
#pragma once

#include "base/core/executor.hpp"
#include "base/crypto/credentials.hpp"
#include "fleet/channel/operations_router.hpp"

namespace crossflow {

class Database;

/// Of the ground nodes that receive a batch, only one verifies and records it. Runs one bounded transaction at a time,
/// so that receipts keep the catalog's write lock. A satellite repeats a batch whose transaction has failed. Runs on
/// the node's thread.
class AcceptanceRecorder final : public OperationsEndpoint {
 public:
  /// The referenced objects must outlive the recorder.
  AcceptanceRecorder(const Credentials& credentials, OperationsRouter& router, std::shared_ptr<Database> database,
                     Executor& executor, const WallClock& wall_clock, TimePoint now);

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  void write_batches(TimePoint now);

  const Credentials& credentials_;
  OperationsRouter& router_;
  const std::shared_ptr<Database> database_;
  Executor& executor_;
  const WallClock& wall_clock_;
  std::map<std::string, std::string> certificates_;    // By satellite. Each has verified a batch.
  std::map<std::string, OperationsMessage> messages_;  // The latest of each satellite, without its signature.
  std::deque<std::string> satellites_;                 // The keys of messages_, in the order of arrival.
  OptionalTime write_time_;                            // nullopt during a transaction.
  TimePoint ledger_time_;
  std::int64_t ledger_position_ = 0;
};

}  // namespace crossflow
