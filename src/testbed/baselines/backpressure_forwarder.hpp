// The baseline `backpressure`: what neighbors can do without shares or plans (journal/backpressure.md).
#pragma once

#include <deque>

#include "mesh/forwarding/forwarder.hpp"
#include "testbed/baselines/queue_report.hpp"

namespace crossflow {

/// Keeps one queue for each tenant. A tenant's data may move to any neighbor whose queues are shorter, with a bias
/// toward the ground, so a backlog spreads to every station. Each link serves those tenants by weighted fair queueing.
class BackpressureForwarder final : public Forwarder {
 public:
  BackpressureForwarder(const ForwardingContext& context, const std::shared_ptr<const FleetPolicy>& policy);

  void set_policy(const std::shared_ptr<const FleetPolicy>& policy) override;
  void handle_message(PortIndex port, ByteView message) override;

 private:
  struct TenantClass {
    double weight = 1;
    RelayQueue queue;
    std::size_t relayed_symbols = 0;
    std::optional<std::size_t> flow_index;  ///< This satellite's flow, if it has data that may be sent.
    bool is_own_turn = true;                ///< Own and relayed batches alternate.
  };
  struct RecentHandoff {
    TimePoint expiry_time;
    std::size_t class_index;
    std::size_t symbol_count;
  };
  struct PortClass {
    std::size_t unreported_symbols = 0;  ///< Sent too recently to be in the peer's report.
    double finish_tag = 0;
  };
  struct Port {
    QueueReport peer_report;
    std::optional<QueueReport> sent_report;
    std::vector<PortClass> classes;
    std::deque<RecentHandoff> recent_handoffs;
    double virtual_time = 0;
  };

  void queue_batch(RelayedBatch entry) override;
  std::vector<RelayedBatch> extract_arrived_before(TimePoint time) override;
  void start_handoffs(TimePoint now, bool may_send_own_data) override;

  TenantClass& get_class(std::size_t class_index);
  void update_classes(bool may_send_own_data);
  bool start_handoff(PortIndex port_index, TimePoint now);
  [[nodiscard]] std::optional<std::size_t> select_class(const Port& port, bool is_downlink) const;
  SymbolBatch take_batch(std::size_t class_index, std::size_t max_symbol_count, TimePoint now);
  void send_reports(TimePoint now);

  /// Own data stays in the spool, but counts as if it filled the queue up to the admission limit.
  [[nodiscard]] std::size_t get_queue_length(const TenantClass& tenant) const;
  [[nodiscard]] bool can_admit_own_data(const TenantClass& tenant) const;

  std::shared_ptr<const FleetPolicy> policy_;
  std::vector<std::size_t> flow_classes_;
  std::deque<TenantClass> classes_;
  std::vector<Port> ports_;
  std::size_t admission_symbols_ = 0;  ///< Sources and neighbors fill a tenant's queue to this length.
  std::size_t step_symbols_ = 0;       ///< The pressure that moves data, and that one hop toward the ground adds.
  TimePoint next_report_time_;
};

}  // namespace crossflow
