#include "prices/mesh_forwarder.hpp"

namespace crossflow::prices {
namespace {

/// Smaller batches cost more feedback and CPU than they gain in fairness.
constexpr double kMinOwnBatchSymbols = 8;
/// After this long without a path, sources have begun to repair the data that waits here.
constexpr Duration kMinOutage = 3s;
constexpr Duration kStrandedDataLead = 2s;
/// The other files of a flow send this many symbols for each symbol of its oldest one, so that none starves.
constexpr std::int64_t kAgeingRatio = 9;
constexpr std::int64_t kMaxAgeingCredit = kAgeingRatio * std::int64_t{kMaxGenerationSymbols};

}  // namespace

MeshForwarder::MeshForwarder(const ForwardingContext& context, const RoutingPlan& plan)
    : Forwarder(context),
      settings_(context.settings),
      plan_(plan),
      source_(context.source),
      scheduler_(context, plan) {}

bool MeshForwarder::has_looped(const SymbolBatch& batch) const {
  return !batch.header.is_express && !batch.has_mixtures() && loop_detector_.has_looped(batch.header);
}

void MeshForwarder::start_handoffs(TimePoint now, bool may_send_own_data) {
  const std::span<const FlowBacklog> backlogs = source_.get_flows();
  flows_.resize(backlogs.size());
  for (std::size_t index = 0; index < backlogs.size(); ++index) {
    if (backlogs[index].unsent_bytes == 0 || !may_send_own_data) flows_[index].clock.suspend_backlog();
    if (backlogs[index].is_ready)
      flows_[index].clock.advance(plan_.get_share(index).to_bytes_per_second(),
                                  static_cast<double>(backlogs[index].unsent_bytes), now);
  }
  detect_outage_end(now);
  do {
    retry_time_.reset();
  } while (start_handoff(/*is_express=*/true, may_send_own_data, now) ||
           start_handoff(/*is_express=*/false, may_send_own_data, now));
  request_poll(retry_time_);
}

// All data of a returning region would be due at once, which would leave the mesh's queues without an order.
void MeshForwarder::detect_outage_end(TimePoint now) {
  bool has_path = false;
  for (PortIndex port = 0; port < settings_.port_count && !has_path; ++port)
    has_path = get_context().routes.is_closer_to_ground(port);
  const TimePoint start_time = outage_start_time_.value_or(now);
  outage_start_time_ = has_path ? OptionalTime() : start_time;
  if (!has_path || now - start_time < kMinOutage) return;

  for (Flow& flow : flows_)
    flow.clock.resume_backlog(static_cast<double>(kMaxGenerationSymbols * settings_.symbol_bytes));
  for (RelayedBatch& entry : get_queue(/*is_express=*/false).extract_arrived_before(now)) {
    entry.batch.header.deadline = now + kStrandedDataLead;
    enqueue_batch(std::move(entry));
  }
}

bool MeshForwarder::start_handoff(bool is_express, bool may_send_own_data, TimePoint now) {
  RelayQueue& queue = get_queue(is_express);
  std::optional<FlowChoice> flow = may_send_own_data ? select_flow(is_express) : std::nullopt;
  if (flow && !is_express) {
    if (const TimePoint admission_time = flows_[flow->flow_index].clock.get_admission_time(); admission_time > now) {
      retry_time_ = get_earliest(retry_time_, admission_time);
      flow.reset();
    }
  }
  if (flow && !queue.empty() && queue.front().batch.header.deadline <= flow->deadline) flow.reset();
  if (!flow && queue.empty()) return false;
  const TimePoint deadline = flow ? flow->deadline : queue.front().batch.header.deadline;
  std::optional<HandoffSlot> slot;
  // A plan that is fading out, and the fewest-hops route of a node without one, can form a cycle.
  if (!flow && has_looped(queue.front().batch))
    slot = scheduler_.select_link(BatchClass::Looped, deadline, now, retry_time_);
  if (!slot)
    slot = scheduler_.select_link(is_express ? BatchClass::Express : BatchClass::Bulk, deadline, now, retry_time_);
  if (!slot) return false;

  SymbolBatch batch = flow ? take_flow_batch(*flow, is_express, slot->max_symbol_count, now)
                           : take_relayed_batch(queue, slot->max_symbol_count, now);
  batch.header.deadline = slot->deadline;
  BatchHeader forwarded_header = batch.header;
  ++forwarded_header.hop_count;
  if (!is_express && !batch.has_mixtures()) loop_detector_.record_forwarded(forwarded_header);
  scheduler_.record_handoff(*slot, batch, now);
  send_batch(slot->port, std::move(batch), now);
  return true;
}

std::optional<MeshForwarder::FlowChoice> MeshForwarder::select_flow(bool is_express) const {
  std::optional<FlowChoice> best;
  const std::span<const FlowBacklog> backlogs = source_.get_flows();
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    if (!backlogs[index].is_ready) continue;
    const Flow& flow = flows_[index];
    const bool is_flow_express = backlogs[index].is_next_express &&
                                 flow.clock.has_express_tokens(static_cast<double>(settings_.express_file_bytes));
    if (is_flow_express != is_express) continue;
    const TimePoint deadline = flow.clock.get_wake_time() - plan_.get_deadline_advance(index);
    if (!best ||
        std::pair(deadline, flow.last_send_time) < std::pair(best->deadline, flows_[best->flow_index].last_send_time)) {
      best = {index, deadline};
    }
  }
  return best;
}

SymbolBatch MeshForwarder::take_flow_batch(const FlowChoice& choice, bool is_express, std::size_t max_symbol_count,
                                           TimePoint now) {
  Flow& flow = flows_[choice.flow_index];
  if (!is_express) {
    const double share_symbols =
        std::max(kMinOwnBatchSymbols, flow.clock.get_max_batch_bytes() / static_cast<double>(settings_.symbol_bytes));
    max_symbol_count = static_cast<std::size_t>(std::min(share_symbols, static_cast<double>(max_symbol_count)));
  }
  const bool has_aged_file = source_.find_oldest_file_time(choice.flow_index, now).has_value();
  const FileChoice file =
      has_aged_file && !is_express && flow.ageing_credit > 0 ? FileChoice::Oldest : FileChoice::Next;
  SymbolBatch batch = take_own_batch(choice.flow_index, max_symbol_count, choice.deadline, is_express, now, file);
  if (has_aged_file) {
    const auto change =
        static_cast<std::int64_t>(batch.get_symbol_count()) * (file == FileChoice::Oldest ? -kAgeingRatio : 1);
    flow.ageing_credit = std::clamp(flow.ageing_credit + change, -kMaxAgeingCredit, kMaxAgeingCredit);
  }
  const ByteCount byte_count = batch.get_symbol_count() * settings_.symbol_bytes;
  flow.clock.record_sent(static_cast<double>(byte_count), is_express);
  // Strictly increasing, so that flows that send within one poll alternate.
  flow.last_send_time = std::max(now, flow.last_send_time + 1ns);
  return batch;
}

}  // namespace crossflow::prices
