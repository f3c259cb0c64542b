// Passes each batch that a station receives to its ground node.
#pragma once

#include "mesh/forwarding/egress.hpp"
#include "mesh/forwarding/ground_selector.hpp"

namespace crossflow {

/// Moves batches from `queue` to the link of `port` while it accepts them, and returns their symbol count. Lowers
/// `retry_time` if only pacing stops it.
std::size_t send_queued_batches(RelayQueue& queue, Egress& egress, PortIndex port, TimePoint now,
                                OptionalTime& retry_time);

class StationForwarder {
 public:
  StationForwarder(std::size_t port_count, std::size_t symbol_bytes, Duration poll_interval, Egress& egress,
                   const GroundSelector& selector);

  void add_port();
  /// Calls no link, so a link's callback may call it.
  void enqueue_batch(RelayedBatch entry);
  /// The batches that have waited long for `port` may take the link of `detour_port`, whose node passes them on.
  void set_detour_port(PortIndex port, std::optional<PortIndex> detour_port);
  /// Call after the selector's set of ground nodes has changed. Calls no link.
  void reassign_batches();
  /// The ground nodes share one backhaul, so their links together are paced at `backhaul_rate`.
  void poll(Rate backhaul_rate, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return retry_time_; }
  [[nodiscard]] ByteCount count_queued_bytes() const;
  [[nodiscard]] std::size_t get_queued_symbols(PortIndex port) const { return queues_[port].get_symbol_count(); }
  [[nodiscard]] ByteCount get_queued_bytes(PortIndex port) const { return get_queued_symbols(port) * symbol_bytes_; }
  [[nodiscard]] ByteCount get_sent_bytes() const { return sent_bytes_; }
  /// Includes those that took a detour.
  [[nodiscard]] std::uint64_t get_sent_symbols(PortIndex port) const { return sent_symbols_[port]; }

 private:
  struct Selection {
    PortIndex queue_port = 0;
    PortIndex link_port = 0;
    std::size_t allowed_symbols = 0;
  };

  std::optional<Selection> select_queue(TimePoint now);
  std::optional<Selection> select_detour(TimePoint now);

  std::size_t symbol_bytes_;
  Duration poll_interval_;
  Egress& egress_;
  const GroundSelector& selector_;
  /// One per port, and a last one for the batches that wait for any ground node to answer.
  std::vector<RelayQueue> queues_;
  std::vector<std::uint64_t> sent_symbols_;  ///< By port.
  std::map<PortIndex, PortIndex> detour_ports_;
  OptionalTime retry_time_;
  TimePoint paced_time_;
  ByteCount sent_bytes_ = 0;
};

}  // namespace crossflow
