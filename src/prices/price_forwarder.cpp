#include "prices/price_forwarder.hpp"

#include "crypto/credentials.hpp"
#include "node/common/control_timer.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"

namespace crossflow::prices {

PriceForwarder::PriceForwarder(const ForwardingContext& context, const NodeSettings& settings,
                               const NodeEnvironment& environment, PortSet& ports, Controller& routes, TimePoint now)
    : MeshForwarder(context, *this),
      ports_(ports),
      control_timer_(environment.control_timer),
      controller_({.id = environment.credentials.get_identity().id,
                   .domain = settings.domain,
                   .port_count = settings.ports.size(),
                   .round_period = settings.round_period,
                   .poll_interval = settings.poll_interval},
                  routes, *this, derive_seed(environment, SeedLabel::Control), now) {
  controller_.set_policy(settings.policy);
}

void PriceForwarder::handle_message(PortIndex port, ByteView message) {
  if (!is_price_message(message)) return;
  if (control_timer_ != nullptr) control_timer_->start_interval();
  controller_.handle_message(port, message.subspan(1));
  if (control_timer_ != nullptr) control_timer_->stop_interval();
}

void PriceForwarder::add_statistics(NodeStatistics& statistics) const {
  for (std::size_t index = 0; index < statistics.flows.size(); ++index)
    statistics.flows[index].share = get_share(index);
  for (PortIndex port = 0; port < statistics.ports.size(); ++port)
    statistics.ports[port].planned_rate = get_planned_rate(port);
  for (const auto counter :
       {&ControlCounters::sent_messages, &ControlCounters::sent_bytes, &ControlCounters::received_messages,
        &ControlCounters::malformed_messages, &ControlCounters::coordinated_rounds, &ControlCounters::applied_plans,
        &ControlCounters::fallback_rounds, &ControlCounters::coordinator_changes}) {
    statistics.control.*counter += controller_.get_counters().*counter;
  }
}

void PriceForwarder::start_handoffs(TimePoint now, bool may_send_own_data) {
  report_new_demand();
  const bool is_timed = control_timer_ != nullptr && controller_.get_wake_time() <= now;
  if (is_timed) control_timer_->start_interval();
  controller_.poll(now);
  if (is_timed) control_timer_->stop_interval();
  request_poll(controller_.get_wake_time());
  MeshForwarder::start_handoffs(now, may_send_own_data);
}

void PriceForwarder::report_new_demand() {
  const std::span<const FlowBacklog> flows = get_context().source.get_flows();
  had_backlog_.resize(flows.size());
  for (std::size_t index = 0; index < flows.size(); ++index) {
    const bool has_backlog = flows[index].unsent_bytes > 0;
    if (has_backlog && !had_backlog_[index]) controller_.handle_demand_change();
    had_backlog_[index] = has_backlog;
  }
}

std::optional<PeerLink> PriceForwarder::get_peer_link(PortIndex port) {
  const LinkStatus& status = ports_.get_status(port);
  return status.peer ? std::optional(PeerLink{status.peer->id, status.is_usable}) : std::nullopt;
}

std::span<const FlowDemand> PriceForwarder::get_demands() {
  demands_.clear();
  for (const FlowBacklog& flow : get_context().source.get_flows()) {
    const FlowTotals totals = get_flow_totals(demands_.size());
    demands_.push_back({flow.tenant, flow.unsent_bytes, totals.sent_bytes, totals.express_bytes});
  }
  return demands_;
}

bool PriceForwarder::send_message(PortIndex port, Bytes message, TimePoint now) {
  message.insert(message.begin(), kMessagePrefix);
  return ports_.send_forwarder_message(port, message, now);
}

}  // namespace crossflow::prices
