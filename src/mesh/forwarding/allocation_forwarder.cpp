#include "mesh/forwarding/allocation_forwarder.hpp"

#include <utility>

namespace crossflow {
namespace {

/// Data reaches the end of its path up to this many rounds late, so a quota stays valid for as long. A longer queue is
/// not one that a round has planned.
constexpr double kMaxLagRounds = 2;
/// Rounds keep the queue of a bottleneck at its target, so they cannot see that a satellite's own data starves it.
constexpr int kMaxOvertakenRounds = 4;
/// A satellite repeats its last round this often, which outlasts the election of another coordinator. A local round is
/// repeated until another coordinator can have sent the plan.
constexpr int kMaxRepeatedRounds = 8;
/// The rest of the buffer is for the data in flight on the satellite's links.
constexpr double kQueueBufferFraction = 0.25;
/// Queues are ordered by when each file's last byte leaves its source, so the end of a file overtakes the middle of
/// others, by up to this time.
constexpr Duration kMaxDeadline = 700ms;
/// Express data that would wait longer gains nothing over data with a grant.
constexpr Duration kMaxExpressQueueTime = 200ms;
/// Data that no round expects may form a queue of this length at the next hop.
constexpr std::size_t kPeerQueueSymbols = 24;
constexpr Duration kPeerQueueTime = 100ms;
/// Sources send whole batches and clocks differ, so a quota may be used this many rounds early.
constexpr double kMaxEarlyRounds = 0.25;
/// A failed downlink returns up to 8 s of the satellite's own data. Rounds drain a queue before any grant, so from
/// this drain time that data becomes its tenants' demand again.
constexpr Duration kMaxOwnDrainTime = 1s;

/// True for rows that this satellite's source has made, and that their first link has returned.
bool is_own_data(const RelayedBatch& entry) {
  return !entry.credit_source && entry.batch.header.hop_count == 1 && !entry.batch.has_mixtures();
}

}  // namespace

std::optional<std::size_t> find_downlink_label(const BatchHeader& header) {
  if (header.is_express || header.path_label == 0 || header.path_label > kDownlinkLabelCount) return std::nullopt;
  return header.path_label - 1;
}

AllocationForwarder::AllocationForwarder(const ForwardingContext& context, std::string domain, Duration round_period)
    : Forwarder(context),
      grants_(get_context(), std::move(domain)),
      stranded_queue_(context.settings.symbol_bytes),
      ports_(context.settings.port_count),
      period_(round_period),
      max_queue_bytes_(kQueueBufferFraction * static_cast<double>(context.settings.relay_buffer_bytes)) {}

void AllocationForwarder::add_round(ScheduledAllocation round, TimePoint now) {
  grants_.update_flows(now);
  const bool follows_repetition = std::exchange(repeated_round_count_, 0) > 0 && round_;
  if (follows_repetition) {
    // The repetition has covered the time until now, and this round covers only the rest.
    grants_.end_grants(now);
    for (Port& port : ports_) port.quota.end_rounds(now);
  }
  const TimePoint first_due_time = follows_repetition ? std::max(now, round.start) : round.start;
  round.start = std::max(round.start, first_due_time - round.period);
  schedule_round(std::move(round), first_due_time);
}

SatelliteState AllocationForwarder::sample_load(TimePoint now) {
  grants_.update_flows(now);
  const double waiting_bytes = count_waiting_bytes(now);
  SatelliteState state{
      .flows = grants_.take_flow_states(std::max(period_, round_ ? round_->activation_delay : Duration{}), now),
      .queued_bytes = std::min(waiting_bytes, std::exchange(min_waiting_bytes_, std::nullopt).value_or(waiting_bytes)),
      .max_queue_bytes = max_queue_bytes_};
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    UsableRate& usable_rate = ports_[port].usable_rate;
    // A quota also expires if its data does not arrive, or if the link is down.
    if (state.queued_bytes == 0 || !get_context().egress.get_egress_link(port)) usable_rate.discard_expired_bytes();
    if (const BytesPerSecond limit = usable_rate.update_limit(get_context().settings.symbol_bytes, now); limit > 0)
      state.links.push_back({.port = port, .capacity = limit});
  }
  return state;
}

void AllocationForwarder::queue_batch(RelayedBatch entry) {
  may_hold_own_data_ |= is_own_data(entry);
  if (const std::optional<std::size_t> label = find_downlink_label(entry.batch.header)) {
    const std::optional<PortIndex> port = round_ ? round_->allocation.label_ports[*label] : std::nullopt;
    if (port && *port < ports_.size() && entry.batch.header.hop_count < kMaxStartRouteHops)
      return ports_[*port].labeled_queue.push(std::move(entry));
    entry.batch.header.path_label = 0;
  }
  // If the fewest hops cannot carry all express data, the rest must be visible to the rounds, which can reroute it.
  if (bool& is_express = entry.batch.header.is_express; is_express) {
    is_express = get_queue(is_express).get_symbol_count() * get_context().settings.symbol_bytes <=
                 get_max_route_rate() * kMaxExpressQueueTime;
    if (!is_express) entry.batch.header.deadline -= kMaxDeadlineAdvance;
  }
  Forwarder::queue_batch(std::move(entry));
}

std::vector<RelayedBatch> AllocationForwarder::extract_arrived_before(TimePoint time) {
  std::vector<RelayedBatch> entries = Forwarder::extract_arrived_before(time);
  std::ranges::move(stranded_queue_.get_batches().extract_arrived_before(time), std::back_inserter(entries));
  return entries;
}

void AllocationForwarder::start_handoffs(TimePoint now, bool may_send_own_data) {
  grants_.update_flows(now);
  advance_rounds(now);
  if (!may_send_own_data) grants_.expire_grants(now);
  if (may_hold_own_data_) return_own_data(now);
  if (RelayQueue& queue = get_queue(/*is_express=*/false); stranded_queue_.needs_exchange(queue, now))
    stranded_queue_.exchange_batches(queue, get_drain_rate(), now);
  const auto repeat = [&](bool (AllocationForwarder::*start)(TimePoint)) {
    while ((this->*start)(now)) {
    }
  };
  repeat(&AllocationForwarder::relay_express_data);
  if (may_send_own_data) repeat(&AllocationForwarder::send_express_data);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    while (relay_labeled_data(port, now)) {
    }
  }
  while ((may_send_own_data && send_granted_data(now)) || relay_bulk_data(now)) {
  }
  repeat(&AllocationForwarder::relay_stranded_data);
  if (may_send_own_data) repeat(&AllocationForwarder::send_new_data);
  if (may_send_own_data) repeat(&AllocationForwarder::send_spare_data);
  if (min_waiting_bytes_ == 0) return;
  const double waiting_bytes = count_waiting_bytes(now);
  min_waiting_bytes_ = std::min(min_waiting_bytes_.value_or(waiting_bytes), waiting_bytes);
}

void AllocationForwarder::return_own_data(TimePoint now) {
  RelayQueue& queue = get_queue(/*is_express=*/false);
  const bool is_long =
      queue.get_symbol_count() * get_context().settings.symbol_bytes > get_drain_rate() * kMaxOwnDrainTime;
  may_hold_own_data_ = !is_long && !queue.empty();
  if (!is_long) return;
  ReturnedBatches batches;
  for (RelayedBatch& entry : queue.extract_arrived_before(TimePoint::max())) {
    if (!is_own_data(entry)) {
      queue.push(std::move(entry));
      continue;
    }
    batches[entry.batch.header.block.stream_id].push_back(entry.batch.header);
    get_context().egress.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
  }
  get_context().source.return_batches(batches, now);
  grants_.update_flows(now);
}

void AllocationForwarder::schedule_round(ScheduledAllocation round, TimePoint first_due_time) {
  std::erase_if(round.allocation.ports, [&](const PortAllocation& port) { return port.port >= ports_.size(); });
  std::erase_if(round.allocation.start_routes, [&](const StartRoute& route) { return route.port >= ports_.size(); });
  for (const PortAllocation& port : round.allocation.ports)
    ports_[port.port].quota.add_round(first_due_time, round.start + round.period, port.rate);
  grants_.add_round(round, first_due_time);
  later_rounds_.push_back(std::move(round));
}

void AllocationForwarder::advance_rounds(TimePoint now) {
  if (round_ && (later_rounds_.empty() || later_rounds_.front().start >= round_->start + 2 * period_)) {
    const TimePoint end = round_->start + period_;
    if (now < end + period_ / 2) {
      request_poll(end + period_ / 2);
    } else if (++repeated_round_count_ > std::max<std::int64_t>(kMaxRepeatedRounds, round_->plan_delay / period_) ||
               !later_rounds_.empty() || now > end + 2 * period_) {
      if (later_rounds_.empty()) set_current_round(std::nullopt);
    } else {
      round_->start = end;
      // The round is probably missing because the satellite is cut off, and its data would only strand in relays.
      if (!get_context().routes.get_hop_distance())
        round_->allocation = {.fallback_fraction = fallback_fraction_, .downlink_weight = downlink_weight_};
      schedule_round(*round_, end);
    }
  }
  for (; !later_rounds_.empty() && later_rounds_.front().start <= now; later_rounds_.pop_front())
    set_current_round(std::move(later_rounds_.front()));
  if (!later_rounds_.empty()) request_poll(later_rounds_.front().start);

  const TimePoint expiry_time = now - from_seconds(kMaxLagRounds * to_seconds(period_));
  grants_.expire_grants(expiry_time);
  for (Port& port : ports_) port.usable_rate.add_expired_bytes(port.quota.expire_bytes(expiry_time));
}

void AllocationForwarder::set_current_round(std::optional<ScheduledAllocation> round) {
  round_ = std::move(round);
  for (Port& port : ports_) port.allocation = {};
  if (!round_) return grants_.clear_shares();
  period_ = round_->period;
  fallback_fraction_ = round_->allocation.fallback_fraction;
  downlink_weight_ = round_->allocation.downlink_weight;
  for (const PortAllocation& allocation : round_->allocation.ports) ports_[allocation.port].allocation = allocation;
}

template <typename MakeOffer>
std::optional<AllocationForwarder::Slot> AllocationForwarder::select_link(MakeOffer make_offer, TimePoint now,
                                                                          bool is_express) {
  std::optional<Slot> best_slot;
  TimePoint best_order;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    std::optional<EgressLink> link = get_context().egress.get_egress_link(port);
    if (!link || (link->is_downlink && !get_context().routes.is_closer_to_ground(port))) continue;
    const std::optional<Offer> offer = make_offer(port, *link);
    if (!offer || (best_slot && offer->order >= best_order)) continue;
    if (!is_express) link->allowed_symbols -= link->express_only_symbols;
    if (const std::size_t symbol_count = poll_handoff_size(*link, offer->rate, now); symbol_count > 0) {
      best_slot = {port, symbol_count, offer->rate, offer->uses_quota};
      best_order = offer->order;
    }
  }
  return best_slot;
}

bool AllocationForwarder::relay_express_data(TimePoint now) {
  RelayQueue& queue = get_queue(/*is_express=*/true);
  if (queue.empty()) return false;
  const std::optional<Slot> slot = select_express_link(/*is_paced=*/false, now);
  if (slot) start_handoff(*slot, take_relayed_batch(queue, slot->max_symbol_count, now), now);
  return slot.has_value();
}

bool AllocationForwarder::send_express_data(TimePoint now) {
  const std::optional<std::size_t> flow_index = grants_.select_express_flow(get_grant_delay(), now);
  std::optional<Slot> slot = flow_index ? select_express_link(/*is_paced=*/true, now) : std::nullopt;
  if (!slot) return false;
  slot->max_symbol_count = std::min(slot->max_symbol_count, grants_.count_express_symbols(*flow_index));
  const ByteCount byte_count = send_own_data(*flow_index, FileChoice::Next, /*is_express=*/true, *slot, now);
  TimePoint& express_time = ports_[slot->port].express_time;
  express_time = advance_paced_time(express_time, byte_count / slot->rate, now);
  return true;
}

bool AllocationForwarder::relay_labeled_data(PortIndex port, TimePoint now) {
  RelayQueue& queue = ports_[port].labeled_queue;
  if (queue.empty()) return false;
  std::optional<EgressLink> link = get_context().egress.get_egress_link(port);
  // Data that its route cannot carry must be visible to the rounds, which can reroute it.
  const TimePoint expiry_time = queue.front().arrival_time + kPeerQueueTime;
  if (!link || now >= expiry_time) {
    RelayedBatch entry = queue.pop();
    entry.batch.header.path_label = 0;
    Forwarder::queue_batch(std::move(entry));
    return true;
  }
  link->allowed_symbols -= link->express_only_symbols;
  const std::size_t symbol_count = poll_handoff_size(*link, link->capacity, now);
  if (symbol_count == 0) {
    request_poll(expiry_time);
    return false;
  }
  send_batch(port, take_relayed_batch(queue, symbol_count, now), now);
  return true;
}

bool AllocationForwarder::send_new_data(TimePoint now) {
  if (!round_ || round_->allocation.start_routes.empty()) return false;
  const std::optional<std::size_t> flow_index = grants_.select_new_flow(get_grant_delay(), now);
  if (!flow_index) return false;
  const ByteCount unsent_bytes = get_context().source.get_flows()[*flow_index].unsent_bytes;
  Rate total_rate;
  Duration previous_delay{};
  ByteCount earlier_bytes = 0;  // What the shorter routes deliver before this one delivers anything.
  for (const StartRoute& route : round_->allocation.start_routes) {
    earlier_bytes += total_rate * (route.delay - std::exchange(previous_delay, route.delay));
    if (earlier_bytes >= unsent_bytes) break;
    total_rate += route.rate;
    TimePoint& paced_time = start_route_times_[{route.port, route.label}];
    const auto make_offer = [&](PortIndex port, const EgressLink& link) {
      return port == route.port && is_peer_queue_shorter(link, link.capacity * kPeerQueueTime)
                 ? make_paced_offer(route.rate, paced_time, now)
                 : std::nullopt;
    };
    std::optional<Slot> slot = select_link(make_offer, now);
    if (!slot) continue;
    slot->path_label = static_cast<std::uint8_t>(route.label + 1);
    const ByteCount byte_count = send_own_data(*flow_index, FileChoice::Next, /*is_express=*/false, *slot, now);
    paced_time = advance_paced_time(paced_time, byte_count / route.rate, now);
    // The spare routes are the same capacity.
    for (Port& port : ports_) port.spare_time = std::max(port.spare_time, paced_time + 1ns);
    return true;
  }
  return false;
}

bool AllocationForwarder::send_granted_data(TimePoint now) {
  const std::optional<GrantTable::DueGrant> grant = grants_.select_grant();
  if (!grant) return false;
  Quota& quota = *grant->quota;
  if (quota.get_due_time() > now) {
    request_poll(quota.get_due_time());
    return false;
  }
  if (must_wait_for_relayed_data(*grant, now)) return false;
  std::optional<Slot> slot = select_bulk_link(/*is_overdue=*/false, now);
  if (!slot) return false;
  slot->max_symbol_count = std::min({slot->max_symbol_count, get_handoff_symbols(quota.get_rate()),
                                     quota.count_round_symbols(get_context().settings.symbol_bytes)});
  slot->rate = quota.get_rate();
  // The allocation has no room for a second copy of a backlog. A single small file needs all of its batches protected.
  slot->allows_redundancy =
      get_context().source.get_flows()[grant->flow_index].unsent_bytes <= get_context().settings.express_file_bytes;
  const ByteCount byte_count = send_own_data(grant->flow_index, grant->file, /*is_express=*/false, *slot, now);
  quota.consume_bytes(static_cast<double>(byte_count));
  const auto max_bytes = static_cast<double>(kMaxGenerationSymbols * get_context().settings.symbol_bytes);
  overtaking_bytes_ = std::min(overtaking_bytes_ + static_cast<double>(byte_count), max_bytes);
  if (grant->is_passed_on) grants_.record_overuse(grant->flow_index, byte_count);
  return true;
}

// A grant waits behind the relayed data that arrived before it was due. One that would then expire, or is for a small
// file, overtakes that data for kMaxOvertakenRounds, and then takes turns with it.
bool AllocationForwarder::must_wait_for_relayed_data(const GrantTable::DueGrant& grant, TimePoint now) {
  const RelayQueue& queue = get_queue(/*is_express=*/false);
  const TimePoint due_time = *grant.quota->get_due_time();
  if (queue.empty() || queue.front().arrival_time + grants_.get_deadline_advance(grant.flow_index) > due_time)
    return false;
  return (!is_small_file(grant.flow_index, grant.file) && now < due_time + period_ * 3 / 2) ||
         (overtaking_bytes_ > 0 && now > queue.front().arrival_time + kMaxOvertakenRounds * period_);
}

bool AllocationForwarder::relay_bulk_data(TimePoint now) {
  RelayQueue& queue = get_queue(/*is_express=*/false);
  if (queue.empty()) return false;
  const std::optional<Slot> slot = select_bulk_link(queue.front().batch.header.deadline < now, now);
  if (!slot) return false;
  const ByteCount byte_count = start_handoff(*slot, take_relayed_batch(queue, slot->max_symbol_count, now), now);
  overtaking_bytes_ = std::max(0.0, overtaking_bytes_) - static_cast<double>(byte_count);
  return true;
}

bool AllocationForwarder::relay_stranded_data(TimePoint now) {
  RelayQueue& queue = stranded_queue_.get_batches();
  const std::optional<Slot> slot = queue.empty() ? std::nullopt : select_spare_link(now);
  if (!slot) return false;
  const ByteCount byte_count = start_handoff(*slot, take_relayed_batch(queue, slot->max_symbol_count, now), now);
  TimePoint& spare_time = ports_[slot->port].spare_time;
  spare_time = advance_paced_time(spare_time, byte_count / slot->rate, now);
  return true;
}

bool AllocationForwarder::send_spare_data(TimePoint now) {
  const std::optional<std::size_t> flow_index = grants_.select_any_flow();
  if (!flow_index) return false;
  const std::optional<Slot> slot = select_spare_link(now);
  if (!slot) return false;
  const ByteCount byte_count = send_own_data(*flow_index, FileChoice::Next, /*is_express=*/false, *slot, now);
  // Capacity that a round has left unused is part of no share, so it causes no debt.
  if (!has_routes() || ports_[slot->port].allocation.is_bottleneck) grants_.record_overuse(*flow_index, byte_count);
  TimePoint& spare_time = ports_[slot->port].spare_time;
  spare_time = advance_paced_time(spare_time, byte_count / slot->rate, now);
  return true;
}

ByteCount AllocationForwarder::send_own_data(std::size_t flow_index, FileChoice file, bool is_express, const Slot& slot,
                                             TimePoint now) {
  // A small file that has waited for its grant must not also wait in the queues that the rounds plan for bulk data.
  const Duration advance =
      is_small_file(flow_index, file) ? kMaxDeadlineAdvance : grants_.get_deadline_advance(flow_index);
  const TimePoint deadline =
      now + estimate_remaining_time(flow_index, file, slot.rate) - (is_express ? Duration{} : advance);
  const ByteCount byte_count =
      start_handoff(slot, take_own_batch(flow_index, slot.max_symbol_count, deadline, is_express, now, file), now);
  grants_.record_sent(flow_index, byte_count, is_express);
  return byte_count;
}

ByteCount AllocationForwarder::start_handoff(const Slot& slot, SymbolBatch batch, TimePoint now) {
  const ByteCount byte_count = batch.get_byte_count(get_context().settings.symbol_bytes);
  ports_[slot.port].usable_rate.add_sent_bytes(byte_count);
  if (slot.uses_quota) ports_[slot.port].quota.consume_bytes(static_cast<double>(byte_count));
  // Data that later queues hold back would use up the link's credit, and so leave the bottleneck idle.
  if (ports_[slot.port].allocation.is_bottleneck) batch.header.deadline = std::min(batch.header.deadline, now);
  // A share counts file bytes, so the flow is not charged for a stream's header. The limit of a sixth leaves the other
  // tenants their promised 80% beside a tenant whose files are empty.
  constexpr ByteCount kTypicalHeaderBytes = 256;
  const bool has_header = batch.header.block.generation_index == 0 && (batch.header.row_mask & 1) != 0;
  batch.header.path_label = slot.path_label;
  if (!slot.allows_redundancy) batch.protection = Protection::None;
  send_batch(slot.port, std::move(batch), now);
  return byte_count - (has_header ? std::min(kTypicalHeaderBytes, byte_count / 6) : 0);
}

std::optional<AllocationForwarder::Slot> AllocationForwarder::select_express_link(bool is_paced, TimePoint now) {
  const GroundRoutes& routes = get_context().routes;
  Rate best_rate;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (get_context().egress.get_egress_link(port)) best_rate = std::max(best_rate, routes.get_route_rate(port));
  }
  const auto make_offer = [&](PortIndex port, const EgressLink& link) -> std::optional<Offer> {
    const Rate rate = routes.get_route_rate(port);
    if (rate <= best_rate / 2) return std::nullopt;
    return is_paced ? make_paced_offer(rate, ports_[port].express_time, now) : Offer{rate, link.ready_time};
  };
  return select_link(make_offer, now, /*is_express=*/true);
}

// A bottleneck takes whatever it can, and the other links their quotas in the order of the due times.
std::optional<AllocationForwarder::Slot> AllocationForwarder::select_bulk_link(bool is_overdue, TimePoint now) {
  // Data may be early, but the queue in front of a bottleneck must not leave on the other links' future quotas.
  const bool has_bottleneck =
      std::ranges::any_of(ports_, [](const Port& port) { return port.allocation.is_bottleneck; });
  const Duration tolerance = has_bottleneck ? Duration{} : from_seconds(kMaxEarlyRounds * to_seconds(period_));
  Rate drain_rate;
  const auto make_offer = [&](PortIndex port, const EgressLink& link) -> std::optional<Offer> {
    const Quota& quota = ports_[port].quota;
    const OptionalTime due_time = quota.get_due_time();
    const bool is_due = due_time && *due_time <= now + tolerance;
    if (is_unpaced(port, link)) {
      drain_rate += link.capacity;
      return Offer{link.capacity, TimePoint::min(), is_due};
    }
    if (due_time && !is_due) request_poll(*due_time - tolerance);
    if (!is_due) return std::nullopt;
    drain_rate += quota.get_rate();
    return Offer{quota.get_rate(), *due_time, /*uses_quota=*/true};
  };
  if (std::optional<Slot> slot = select_link(make_offer, now)) return slot;

  const double max_waiting_bytes =
      kMaxLagRounds * std::min(drain_rate.to_bytes_per_second() * to_seconds(period_), max_queue_bytes_);
  return count_waiting_bytes(now) >= max_waiting_bytes ? select_excess_link(is_overdue, now) : std::nullopt;
}

std::optional<AllocationForwarder::Slot> AllocationForwarder::select_spare_link(TimePoint now) {
  const auto make_offer = [&](PortIndex port, const EgressLink& link) {
    const PortAllocation& allocation = ports_[port].allocation;
    // All other data has had its turn, so a bottleneck that is still ready would be idle.
    const Rate spare_rate = allocation.is_bottleneck && is_unpaced(port, link) ? link.capacity : allocation.spare_rate;
    const Rate rate = has_routes() ? spare_rate : get_fallback_rate(port);
    // Without a round, every satellite may send at once, and no round has found spare capacity for any of them.
    if (!has_routes() && !is_window_open(link, rate)) return std::optional<Offer>();
    return is_peer_queue_shorter(link, rate * kPeerQueueTime) ? make_paced_offer(rate, ports_[port].spare_time, now)
                                                              : std::nullopt;
  };
  std::optional<Slot> slot = select_link(make_offer, now);
  if (!slot) return std::nullopt;
  slot->max_symbol_count =
      std::min(slot->max_symbol_count, slot->rate * period_ / get_context().settings.symbol_bytes + 1);
  return slot;
}

// Data beyond the quotas takes the first of these that has a usable link: the spare route, the round's links, and the
// fewest hops.
std::optional<AllocationForwarder::Slot> AllocationForwarder::select_excess_link(bool is_overdue, TimePoint now) {
  bool has_link = false;
  const auto select_among = [&](auto get_rate) {
    const auto make_offer = [&](PortIndex port, const EgressLink& link) -> std::optional<Offer> {
      const Rate rate = get_rate(port);
      has_link |= rate.is_positive();
      if (!rate.is_positive() || !is_window_open(link, rate)) return std::nullopt;
      // The end of a file may join a queue that a round has planned.
      if (!is_peer_queue_shorter(link, rate * (is_overdue && has_routes() ? 2 * period_ : kPeerQueueTime)))
        return std::nullopt;
      return Offer{rate, now + link.outstanding_symbols * get_context().settings.symbol_bytes / rate};
    };
    return select_link(make_offer, now);
  };
  std::optional<Slot> slot = select_among([&](PortIndex port) {
    return round_ && port == round_->allocation.spare_port
               ? ports_[port].allocation.spare_rate + ports_[port].allocation.rate
               : Rate();
  });
  if (!has_link) slot = select_among([&](PortIndex port) { return ports_[port].allocation.rate; });
  if (!has_link) slot = select_among([&](PortIndex port) { return get_context().routes.get_route_rate(port); });
  return slot;
}

std::optional<AllocationForwarder::Offer> AllocationForwarder::make_paced_offer(Rate rate, TimePoint paced_time,
                                                                                TimePoint now) {
  if (!rate.is_positive()) return std::nullopt;
  if (paced_time <= now) return Offer{rate, paced_time};
  request_poll(paced_time);
  return std::nullopt;
}

TimePoint AllocationForwarder::advance_paced_time(TimePoint paced_time, Duration link_time, TimePoint now) const {
  // The limit lets a higher rate take effect within a round.
  return std::min(std::max(paced_time, now - 2 * get_context().settings.poll_interval) + link_time, now + period_);
}

bool AllocationForwarder::is_peer_queue_shorter(const EgressLink& link, ByteCount byte_count) const {
  return link.peer_queued_symbols < kPeerQueueSymbols + byte_count / get_context().settings.symbol_bytes;
}

Rate AllocationForwarder::get_max_route_rate() const {
  Rate rate;
  for (PortIndex port = 0; port < ports_.size(); ++port)
    rate = std::max(rate, get_context().routes.get_route_rate(port));
  return rate;
}

Rate AllocationForwarder::get_drain_rate() const {
  Rate rate;
  for (const Port& port : ports_) rate += port.allocation.rate + port.allocation.spare_rate;
  return has_routes() ? std::max(rate, get_max_route_rate()) : Rate();
}

Rate AllocationForwarder::get_fallback_rate(PortIndex port) const {
  // The fraction divides the route within the last round's group, which may since have joined another group.
  const GroundRoutes& routes = get_context().routes;
  const double weight_ratio = downlink_weight_ > 0 ? routes.get_route_weight() / downlink_weight_ : 0;
  return fallback_fraction_ / (1 + weight_ratio) * routes.get_route_rate(port);
}

bool AllocationForwarder::is_unpaced(PortIndex port, const EgressLink& link) const {
  if (!link.is_downlink) return ports_[port].allocation.is_bottleneck;
  // If the station takes less than the link's rate, the queue would move to where no round can redirect it.
  return get_context().routes.get_route_rate(port) > 0.9 * link.capacity;
}

Duration AllocationForwarder::estimate_remaining_time(std::size_t flow_index, FileChoice file, Rate rate) const {
  Duration time = kMaxDeadline;
  if (file == FileChoice::Oldest) return time;
  get_context().source.visit_files(flow_index, [&](unsigned /*priority*/, ByteCount unsent_bytes) {
    time = std::min(time, unsent_bytes / rate);
    return false;
  });
  return time;
}

bool AllocationForwarder::is_small_file(std::size_t flow_index, FileChoice file) const {
  return file == FileChoice::Next && get_context().source.get_flows()[flow_index].is_next_express;
}

double AllocationForwarder::count_waiting_bytes(TimePoint now) {
  const ForwardingSettings& settings = get_context().settings;
  // A grant that has become due since the last poll is not waiting yet.
  return static_cast<double>(get_queue(/*is_express=*/false).get_symbol_count() * settings.symbol_bytes) +
         grants_.count_bytes_due_before(now - 2 * settings.poll_interval);
}

}  // namespace crossflow
