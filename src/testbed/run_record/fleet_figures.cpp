#include "testbed/run_record/fleet_figures.hpp"

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

class Ratio {
 public:
  void add_sample(double numerator, double denominator) {
    numerator_ += numerator;
    denominator_ += denominator;
  }
  [[nodiscard]] std::optional<double> get_value() const {
    return denominator_ > 0 ? std::optional(numerator_ / denominator_) : std::nullopt;
  }

 private:
  double numerator_ = 0;
  double denominator_ = 0;
};

}  // namespace

FleetFigures compute_fleet_figures(std::span<const NodeReport> reports) {
  FleetFigures figures;
  Ratio non_innovative, hops, link_down, control, backhaul_loss, real_loss, ground_real_loss, real_late, real_delay;
  for (const NodeReport& report : reports) {
    figures.cpu_seconds += to_seconds(report.process.cpu_time);
    DriverCounters driver = report.driver;
    const std::uint64_t lost_count =
        subtract_saturating(driver["real_expected_packets"], driver["real_received_packets"]);
    real_loss.add_sample(lost_count, driver["real_expected_packets"]);
    real_late.add_sample(driver["real_late_packets"], driver["real_received_packets"]);
    real_delay.add_sample(to_seconds(1us * driver["real_delay_us"]), driver["real_received_packets"]);
    if (report.identity.role == Role::Ground) {
      ground_real_loss.add_sample(lost_count, driver["real_expected_packets"]);
      figures.ground_socket_drop_count += driver["socket_dropped_datagrams"];
      // A packet can fail to raise the rank of its handoff on the backhaul, or that of its generation.
      for (const PortStatistics& port : report.node.ports) {
        non_innovative.add_sample(port.counters.non_innovative_packets, port.counters.received_data_packets);
      }
      non_innovative.add_sample(report.node.receiver.non_innovative_symbols, 0);
      hops.add_sample(report.node.received_symbol_hops, report.node.receiver.received_symbols);
    }
    for (const PortStatistics& port : report.node.ports) {
      if (report.identity.role == Role::Station && port.counters.sent_data_packets > 0)
        backhaul_loss.add_sample(port.counters.lost_packets, port.counters.sent_packets);
    }
    figures.max_relay_buffer_bytes = std::max(figures.max_relay_buffer_bytes, report.node.max_relay_buffer_bytes);
    if (report.identity.role != Role::Satellite) continue;
    if (const std::uint64_t bytes = report.process.max_resident_bytes;
        bytes > figures.max_satellite_rss_bytes.value_or(0)) {
      figures.max_satellite_rss_bytes = bytes;
    }
    link_down.add_sample(driver["link_down_bytes"], report.network.sent_bytes);
    for (const PortStatistics& port : report.node.ports)
      control.add_sample(port.counters.sent_control_bytes, port.counters.sent_bytes);
  }
  figures.non_innovative_fraction = non_innovative.get_value();
  figures.mean_hop_count = hops.get_value();
  figures.link_down_fraction = link_down.get_value();
  figures.control_fraction = control.get_value();
  figures.backhaul_loss_fraction = backhaul_loss.get_value();
  figures.real_loss_fraction = real_loss.get_value();
  figures.ground_real_loss_fraction = ground_real_loss.get_value();
  figures.real_late_fraction = real_late.get_value();
  figures.real_delay_s = real_delay.get_value();
  return figures;
}

}  // namespace crossflow
