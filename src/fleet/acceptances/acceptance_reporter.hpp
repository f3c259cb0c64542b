// Tells the catalog of each file that a satellite holds (journal/acceptances.md).
#pragma once

#include "base/core/backoff.hpp"
#include "base/crypto/credentials.hpp"
#include "fleet/channel/operations_router.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

namespace acceptances {
class Batch;
}

/// One batch is unconfirmed at a time, and no data waits for it. A file that is acknowledged before its turn is not
/// reported, because the ledger has it. Runs on the node's thread.
class AcceptanceReporter final : public OperationsEndpoint {
 public:
  /// Batches use at most this part of the bytes that the satellite's data uses, so they fit any link on its path. While
  /// no data leaves, they use the router's periodic rate, up to kMaxIdleRate.
  static constexpr double kDataFraction = 0.05;
  static constexpr Rate kMaxIdleRate = Rate::from_bytes_per_second(1000);

  struct Inputs {
    std::size_t symbol_bytes = 0;
    std::function<bool()> is_spool_loaded;
    std::function<Rate(std::size_t flow_index)> get_tenant_share;
    std::function<Rate()> get_link_capacity;
    std::function<WallTime(TimePoint)> to_wall_time;
  };

  /// The referenced objects must outlive the reporter, and must not be polled after its end.
  AcceptanceReporter(OperationsRouter& router, Sender& sender, const Credentials& credentials, Inputs inputs,
                     std::uint64_t seed, TimePoint now);
  ~AcceptanceReporter() override;

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  void start_stream(std::uint64_t previous_stream_id);
  [[nodiscard]] TimePoint get_due_time() const;
  [[nodiscard]] Rate get_idle_rate() const;
  void fill_batch();
  void add_progress();

  OperationsRouter& router_;
  Sender& sender_;
  const Credentials& credentials_;
  const Inputs inputs_;
  Random random_;
  std::set<TransferKey> unreported_keys_;
  TransferKey last_key_;  // The batches rotate through the keys, so that a busy tenant cannot starve another.
  const std::unique_ptr<acceptances::Batch> batch_;
  bool is_confirmed_ = true;
  bool has_ended_inventory_ = false;
  TimePoint send_time_ = TimePoint::min();
  Duration send_interval_{};  // The timeout of an unconfirmed batch, and otherwise the pause without a change.
  Backoff timeout_{4s, 60s};
  std::uint32_t repetition_count_ = 0;  // Of the current batch.
  double budget_bytes_;                 // Negative after a large batch.
  TimePoint budget_time_;
  TimePoint poll_time_ = budget_time_;
  // A client gets its response up to one step before the sender has the file, so a batch is complete only as of this.
  TimePoint previous_poll_time_ = budget_time_;
  std::uint64_t counted_symbols_ = 0;
};

}  // namespace crossflow
