#include "testbed/baselines/backpressure_forwarder.hpp"

namespace crossflow {
namespace {

// journal/backpressure.md has the measurements behind these values.

/// The part of the relay buffer that the active tenants' queues divide.
constexpr double kBufferFraction = 0.5;
/// The pressure on a tenant's data weighs the difference of its own queue against that of all queues together. The
/// first makes shares fairer, and the second lets a short queue follow the long ones.
constexpr double kTenantPressure = 0.5;
constexpr double kTotalPressure = 0.25;
/// A source sends batches of one step. A larger batch would reverse the pressure that moved it, and return.
constexpr std::size_t kMinStepSymbols = 16;
constexpr double kStepFraction = 0.02;
constexpr std::size_t kMinAdmissionSymbols = 8;
constexpr Duration kReportInterval = 10ms;
/// Data spends seconds in the queues that form the gradient, and the source must not repair it before then.
constexpr Duration kExpectedDelay = 10s;

std::size_t count_symbols(ByteCount byte_count, std::size_t symbol_bytes) {
  return (byte_count + symbol_bytes - 1) / symbol_bytes;
}

std::size_t get_reported_length(const QueueReport& report, std::size_t class_index) {
  return class_index < report.queue_lengths.size() ? report.queue_lengths[class_index] : 0;
}

}  // namespace

BackpressureForwarder::BackpressureForwarder(const ForwardingContext& context,
                                             const std::shared_ptr<const FleetPolicy>& policy)
    : Forwarder(context), ports_(context.settings.port_count) {
  set_policy(policy);
}

void BackpressureForwarder::set_policy(const std::shared_ptr<const FleetPolicy>& policy) {
  policy_ = policy;
  flow_classes_.clear();
  for (std::size_t index = 0; const auto& [tenant, terms] : *policy)
    get_class(index++ % kMaxTenantClasses).weight = terms.fleet_terms.weight;
}

void BackpressureForwarder::handle_message(PortIndex port, ByteView message) {
  if (Result<QueueReport> report = parse_queue_report(message)) ports_[port].peer_report = std::move(*report);
}

void BackpressureForwarder::queue_batch(RelayedBatch entry) {
  TenantClass& tenant = get_class(entry.batch.header.path_label);
  tenant.relayed_symbols += entry.batch.get_symbol_count();
  tenant.queue.push(std::move(entry));
}

std::vector<RelayedBatch> BackpressureForwarder::extract_arrived_before(TimePoint time) {
  std::vector<RelayedBatch> entries;
  for (TenantClass& tenant : classes_) {
    for (RelayedBatch& entry : tenant.queue.extract_arrived_before(time)) {
      tenant.relayed_symbols -= entry.batch.get_symbol_count();
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

void BackpressureForwarder::start_handoffs(TimePoint now, bool may_send_own_data) {
  update_classes(may_send_own_data);
  for (Port& port : ports_) {
    std::deque<RecentHandoff>& handoffs = port.recent_handoffs;
    for (; !handoffs.empty() && handoffs.front().expiry_time <= now; handoffs.pop_front())
      port.classes[handoffs.front().class_index].unreported_symbols -= handoffs.front().symbol_count;
  }
  // The links take turns, and those toward the ground go first.
  for (bool has_sent = true; std::exchange(has_sent, false);) {
    for (const bool is_closer : {true, false}) {
      for (PortIndex port = 0; port < ports_.size(); ++port) {
        if (get_context().routes.is_closer_to_ground(port) == is_closer) has_sent |= start_handoff(port, now);
      }
    }
  }
  for (const Port& port : ports_) {
    if (!port.recent_handoffs.empty()) request_poll(port.recent_handoffs.front().expiry_time);
  }
  send_reports(now);
}

BackpressureForwarder::TenantClass& BackpressureForwarder::get_class(std::size_t class_index) {
  if (class_index >= classes_.size()) {
    classes_.resize(class_index + 1);
    for (Port& port : ports_) port.classes.resize(classes_.size());
  }
  return classes_[class_index];
}

void BackpressureForwarder::update_classes(bool may_send_own_data) {
  const ForwardingContext& context = get_context();
  const std::span<const FlowBacklog> flows = context.source.get_flows();
  for (const FlowBacklog& flow : flows.subspan(flow_classes_.size()))
    flow_classes_.push_back(std::distance(policy_->begin(), policy_->find(flow.tenant)) % kMaxTenantClasses);
  for (TenantClass& tenant : classes_) tenant.flow_index.reset();
  for (std::size_t index = 0; may_send_own_data && index < flows.size(); ++index) {
    if (flows[index].unsent_bytes > 0) get_class(flow_classes_[index]).flow_index = index;
  }

  std::size_t active_count = 0;
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    const auto has_queue = [index](const Port& port) { return get_reported_length(port.peer_report, index) > 0; };
    active_count +=
        classes_[index].flow_index || classes_[index].relayed_symbols > 0 || std::ranges::any_of(ports_, has_queue);
  }
  const double budget_symbols = kBufferFraction * context.settings.relay_buffer_bytes / context.settings.symbol_bytes;
  admission_symbols_ = std::max(kMinAdmissionSymbols, static_cast<std::size_t>(budget_symbols / (active_count + 1)));
  step_symbols_ = std::max(kMinStepSymbols, static_cast<std::size_t>(kStepFraction * admission_symbols_));
}

bool BackpressureForwarder::start_handoff(PortIndex port_index, TimePoint now) {
  const std::optional<EgressLink> link = get_context().egress.get_egress_link(port_index);
  if (!link) return false;
  Port& port = ports_[port_index];
  const std::optional<std::size_t> class_index = select_class(port, link->is_downlink);
  const std::size_t max_symbol_count = class_index ? poll_handoff_size(*link, link->capacity, now) : 0;
  if (max_symbol_count == 0) return false;

  SymbolBatch batch = take_batch(*class_index, max_symbol_count, now);
  const std::size_t symbol_count = batch.get_symbol_count();
  PortClass& state = port.classes[*class_index];
  port.virtual_time = std::max(port.virtual_time, state.finish_tag);
  state.finish_tag = port.virtual_time + symbol_count / classes_[*class_index].weight;
  state.unreported_symbols += symbol_count;
  port.recent_handoffs.push_back(
      {now + link->round_trip + kReportInterval + get_context().settings.poll_interval, *class_index, symbol_count});
  send_batch(port_index, std::move(batch), now);
  return true;
}

std::optional<std::size_t> BackpressureForwarder::select_class(const Port& port, bool is_downlink) const {
  const std::optional<unsigned> hop_distance = get_context().routes.get_hop_distance();
  const std::optional<unsigned> peer_distance = port.peer_report.hop_distance;
  if (!is_downlink && !(hop_distance && peer_distance)) return std::nullopt;
  const double saved_hops = static_cast<double>(hop_distance.value_or(0)) - peer_distance.value_or(0);
  const auto get_peer_length = [&port](std::size_t index) -> double {
    return get_reported_length(port.peer_report, index) + port.classes[index].unreported_symbols;
  };
  double common_pressure = step_symbols_ * saved_hops;
  for (std::size_t index = 0; index < classes_.size(); ++index)
    common_pressure += kTotalPressure * (get_queue_length(classes_[index]) - get_peer_length(index));
  std::optional<std::size_t> best_index;
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    const TenantClass& tenant = classes_[index];
    const PortClass& state = port.classes[index];
    if (tenant.queue.empty() && !can_admit_own_data(tenant)) continue;
    const double peer_length = get_peer_length(index);
    const double pressure = common_pressure + kTenantPressure * (get_queue_length(tenant) - peer_length);
    if (!is_downlink && (peer_length >= admission_symbols_ || pressure <= step_symbols_)) continue;
    if (!best_index || state.finish_tag < port.classes[*best_index].finish_tag) best_index = index;
  }
  return best_index;
}

SymbolBatch BackpressureForwarder::take_batch(std::size_t class_index, std::size_t max_symbol_count, TimePoint now) {
  TenantClass& tenant = classes_[class_index];
  const bool takes_own_data = can_admit_own_data(tenant) && (tenant.is_own_turn || tenant.queue.empty());
  tenant.is_own_turn = !takes_own_data;
  if (!takes_own_data) {
    SymbolBatch batch = take_relayed_batch(tenant.queue, max_symbol_count, now);
    tenant.relayed_symbols -= batch.get_symbol_count();
    return batch;
  }
  const std::size_t symbol_count = std::min(max_symbol_count, step_symbols_);
  SymbolBatch batch = take_own_batch(*tenant.flow_index, symbol_count, now + kExpectedDelay, /*is_express=*/false, now);
  batch.header.path_label = static_cast<std::uint8_t>(class_index);
  return batch;
}

void BackpressureForwarder::send_reports(TimePoint now) {
  QueueReport report{get_context().routes.get_hop_distance()};
  for (const TenantClass& tenant : classes_) report.queue_lengths.push_back(get_queue_length(tenant));
  const bool is_due = now >= next_report_time_;
  for (PortIndex index = 0; index < ports_.size(); ++index) {
    const std::optional<EgressLink> link = get_context().egress.get_egress_link(index);
    std::optional<QueueReport>& sent_report = ports_[index].sent_report;
    if (!link) sent_report.reset();
    if (!link || link->is_downlink || sent_report == report) continue;
    if (is_due) {
      next_report_time_ = now + kReportInterval;
      if (get_context().egress.send_forwarder_message(index, encode_queue_report(report), now)) sent_report = report;
    }
    if (sent_report != report) request_poll(next_report_time_);
  }
}

std::size_t BackpressureForwarder::get_queue_length(const TenantClass& tenant) const {
  if (!tenant.flow_index) return tenant.relayed_symbols;
  const ForwardingContext& context = get_context();
  const std::size_t own_symbols =
      count_symbols(context.source.get_flows()[*tenant.flow_index].unsent_bytes, context.settings.symbol_bytes);
  return std::max(tenant.relayed_symbols, std::min(tenant.relayed_symbols + own_symbols, admission_symbols_));
}

bool BackpressureForwarder::can_admit_own_data(const TenantClass& tenant) const {
  return tenant.flow_index && tenant.relayed_symbols < admission_symbols_ &&
         get_context().source.get_flows()[*tenant.flow_index].is_ready;
}

}  // namespace crossflow
