// What every routing mode of a satellite has in common: the limits on relayed data, and starting a handoff.
#pragma once

#include <memory>
#include <vector>

#include "base/core/policy.hpp"
#include "mesh/forwarding/egress.hpp"
#include "mesh/forwarding/flow_source.hpp"
#include "mesh/forwarding/forwarder_counters.hpp"
#include "mesh/forwarding/ground_routes.hpp"

namespace crossflow {

inline constexpr std::uint8_t kMaxHopCount = 200;
/// A relay drops a batch that it could not forward for this long. The source repairs it.
inline constexpr Duration kMaxRelayAge = 120s;

struct ForwardingSettings {
  std::size_t port_count = 0;
  std::size_t symbol_bytes = 0;
  Duration poll_interval{};
  ByteCount express_file_bytes = 0;
  ByteCount relay_buffer_bytes = 0;
};

/// The referenced objects must outlive the forwarder.
struct ForwardingContext {
  ForwardingSettings settings;
  Egress& egress;
  const GroundRoutes& routes;
  FlowSource& source;
};

struct FlowTotals {
  ByteCount sent_bytes = 0;
  ByteCount express_bytes = 0;
};

/// A subclass decides which data leaves next, and on which link.
class Forwarder {
 public:
  virtual ~Forwarder() = default;

  /// Queues the batch and calls no link, so a link's callback may call it.
  void enqueue_batch(RelayedBatch entry);
  /// Starts every handoff that the links allow now. Call it after every input that can change a link or a flow.
  void poll(TimePoint now, bool may_send_own_data);
  [[nodiscard]] OptionalTime get_wake_time() const { return retry_time_; }
  virtual void set_policy(const std::shared_ptr<const FleetPolicy>& /*policy*/) {}
  /// Receives what the forwarder of the peer on `port` has sent.
  virtual void handle_message(PortIndex /*port*/, ByteView /*message*/) {}

  [[nodiscard]] FlowTotals get_flow_totals(std::size_t flow_index) const;
  [[nodiscard]] const ForwarderCounters& get_counters() const { return counters_; }

 protected:
  explicit Forwarder(const ForwardingContext& context) : context_(context) {}

  /// Receives each batch that is within the hop limit. A subclass with its own queues overrides both of these.
  virtual void queue_batch(RelayedBatch entry) { get_queue(entry.batch.header.is_express).push(std::move(entry)); }
  virtual std::vector<RelayedBatch> extract_arrived_before(TimePoint time);
  virtual void start_handoffs(TimePoint now, bool may_send_own_data) = 0;

  [[nodiscard]] const ForwardingContext& get_context() const { return context_; }
  [[nodiscard]] RelayQueue& get_queue(bool is_express) { return is_express ? express_queue_ : bulk_queue_; }
  /// Requests a poll at `time` at the latest. Each poll discards the earlier requests.
  void request_poll(OptionalTime time) { retry_time_ = get_earliest(retry_time_, time); }

  [[nodiscard]] std::size_t get_handoff_symbols(Rate rate) const;
  /// Returns the size of the handoff that `link` can start now if it carries `rate`, or 0. Requests a poll if only the
  /// link's pacing prevents one.
  std::size_t poll_handoff_size(const EgressLink& link, Rate rate, TimePoint now);
  /// Returns whether `link` has fewer symbols outstanding than it needs to carry `rate`.
  [[nodiscard]] bool is_window_open(const EgressLink& link, Rate rate) const;

  /// Removes up to `max_symbol_count` symbols from the front of `queue`, and releases their credit.
  SymbolBatch take_relayed_batch(RelayQueue& queue, std::size_t max_symbol_count, TimePoint now);
  /// Requires a ready flow. The batch carries `deadline` and `is_express`.
  SymbolBatch take_own_batch(std::size_t flow_index, std::size_t max_symbol_count, TimePoint deadline, bool is_express,
                             TimePoint now, FileChoice file = FileChoice::Next);
  /// Every batch leaves through this function. One of this satellite's own has a hop_count of 0.
  void send_batch(PortIndex port, SymbolBatch batch, TimePoint now);

 private:
  void drop_batches(TimePoint now);

  ForwardingContext context_;
  RelayQueue express_queue_;
  RelayQueue bulk_queue_;
  std::vector<RelayedBatch> batches_over_hop_limit_;
  std::vector<FlowTotals> flow_totals_;
  OptionalTime retry_time_;
  TimePoint next_age_check_time_;
  ForwarderCounters counters_;
};

}  // namespace crossflow
