#include "node/ground/ground_node.hpp"

#include "forwarding/routed_message.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {

Result<std::unique_ptr<GroundNode>> GroundNode::open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                     DeliveryStore& store, ReceiverObserver* observer, TimePoint now) {
  return std::unique_ptr<GroundNode>(new GroundNode(settings, environment, store, observer, now));
}

GroundNode::GroundNode(const NodeSettings& settings, const NodeEnvironment& environment, DeliveryStore& store,
                       ReceiverObserver* observer, TimePoint now)
    : Node(settings, environment, now),
      receiver_({.symbol_format = settings.symbol_format,
                 .scratch_directory = environment.state_directory + "/scratch",
                 .max_assembly_bytes = settings.max_assembly_bytes,
                 .wall_clock = environment.wall_clock},
                store, environment.file_system, environment.credentials, environment.executor, observer,
                derive_seed(environment, SeedLabel::Receiver), now),
      announced_states_(settings.ports.size(), StoreState::Working) {}

OptionalTime GroundNode::get_wake_time() const {
  return get_earliest(Node::get_wake_time(), get_earliest(receiver_.get_wake_time(), stall_detector_.get_wake_time()));
}

void GroundNode::set_wall_clock(WallClock wall_clock, TimePoint now) {
  Node::set_wall_clock(wall_clock, now);
  receiver_.set_wall_clock(wall_clock);
}

NodeStatistics GroundNode::get_statistics() const {
  NodeStatistics statistics = Node::get_statistics();
  statistics.receiver = receiver_.get_counters();
  statistics.received_symbol_hops = received_symbol_hops_;
  return statistics;
}

void GroundNode::poll_role(TimePoint now) {
  receiver_.poll(now);
  while (std::optional<GroundReply> reply = receiver_.poll_reply()) {
    forward_reply({.route = std::move(reply->route), .reply_payload = std::move(reply->payload)}, now);
  }
  announce_store_state(now);
  if (receiver_.is_backlogged()) return;
  for (const WithheldCredit& credit : withheld_credits_)
    get_ports().release_credit(credit.source, credit.symbol_count, now);
  withheld_credits_.clear();
}

void GroundNode::announce_store_state(TimePoint now) {
  stall_detector_.update_state(receiver_.get_counters(), now);
  const StoreState state = stall_detector_.get_state();
  for (PortIndex port = 0; port < announced_states_.size(); ++port) {
    if (announced_states_[port] != state &&
        get_ports().get_link(port).send_message(MessageChannel::Control, {static_cast<std::uint8_t>(state)}, now)) {
      announced_states_[port] = state;
    }
  }
}

void GroundNode::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) {
  Node::on_session_change(port, peer, now);
  announced_states_[port] = StoreState::Working;
}

void GroundNode::handle_routed_message(RoutedMessage message, TimePoint now) {
  std::vector<Bytes> payloads;
  for (GroundQuery& query : message.queries) payloads.push_back(std::move(query.payload));
  receiver_.handle_queries(message.route, std::move(payloads), now);
}

void GroundNode::on_batch(RelayedBatch entry, TimePoint now) {
  withheld_credits_.push_back({entry.credit_source, entry.batch.get_symbol_count()});
  received_symbol_hops_ += entry.batch.get_symbol_count() * entry.batch.header.hop_count;
  receiver_.handle_batch(std::move(entry.batch), now);
}

}  // namespace crossflow
