// A node's links, with the contact plan and the memory budget that they share.
#pragma once

#include <set>
#include <vector>

#include "base/core/component_fault.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "mesh/forwarding/credit_pool.hpp"
#include "mesh/forwarding/egress.hpp"
#include "mesh/link/key_offer.hpp"
#include "mesh/link/link.hpp"
#include "node/common/baselines.hpp"
#include "node/common/contact_schedule.hpp"
#include "node/common/node_settings.hpp"
#include "node/common/port_observer.hpp"
#include "node/common/return_tunnel.hpp"

namespace crossflow {

class PortSet final : public Egress, public FleetTransport, private LinkObserver {
 public:
  /// Does not call `observer`. Call set_wall_clock() next.
  PortSet(const NodeSettings& settings, Credentials& credentials, PortObserver& observer, const Baselines* baselines,
          std::uint64_t seed, TimePoint now);

  void add_port(const PortSettings& port, TimePoint now);
  void set_wall_clock(WallClock wall_clock, TimePoint now);
  /// Replaces the contact plan. Sessions stay up, whether or not the new plan lists them.
  void set_contacts(std::vector<PlannedContact> contacts, TimePoint now);
  /// Applies from the next set_contacts().
  void set_station_certificate(const std::string& name, Bytes certificate) {
    station_certificates_[name] = std::move(certificate);
  }
  void close_revoked_sessions(const std::set<NodeId>& retired_ids, TimePoint now);

  void handle_datagram(PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now);
  /// Applies the contact plan, and reports arrived symbols and changes of usability. Call it before choosing links.
  void update_links(TimePoint now);
  void transmit_datagrams(TimePoint now, DatagramSink& sink);
  [[nodiscard]] OptionalTime get_wake_time() const;
  [[nodiscard]] bool tolerates_late_steps() const;
  /// True while no port has recently carried data or any message but a fleet message, or changed its usability.
  [[nodiscard]] bool is_standby() const { return is_standby_; }

  [[nodiscard]] std::optional<EgressLink> get_egress_link(PortIndex port) const override;
  void send_batch(PortIndex port, SymbolBatch batch, TimePoint now) override;
  void release_credit(const std::optional<CreditSource>& source, std::size_t symbol_count, TimePoint now) override;
  bool send_forwarder_message(PortIndex port, ByteView message, TimePoint now) override;

  /// A satellite reports whether any station with an uplink is reachable. Without one, it sends open loop.
  void set_uplink_reachable(bool is_reachable, TimePoint now);
  /// Returns the tunnel requests and replies that transmit_datagrams() has produced.
  std::vector<RoutedMessage> take_tunnel_messages() { return std::exchange(tunnel_messages_, {}); }
  /// Returns true if a port of this station hears the terminal that `request` names.
  bool accept_tunnel_request(const RoutedMessage& request, TimePoint now);
  /// Takes a reply at the end of its route. Call it only from PortObserver::on_message().
  void handle_tunnel_reply(const RoutedMessage& reply, TimePoint now);
  [[nodiscard]] std::optional<TerminalId> get_detected_terminal(PortIndex port, TimePoint now) const;

  bool send_fleet_message(PortIndex port, Bytes message, TimePoint now) override;
  [[nodiscard]] std::size_t get_queued_fleet_bytes(PortIndex port) const override;
  [[nodiscard]] std::optional<OperationsLink> get_operations_link(PortIndex port) const override;

  [[nodiscard]] std::size_t size() const { return ports_.size(); }
  [[nodiscard]] Link& get_link(PortIndex port) { return ports_[port].link; }
  [[nodiscard]] const LinkStatus& get_status(PortIndex port) const { return ports_[port].link.get_status(); }
  [[nodiscard]] ByteCount get_buffered_bytes() const;
  [[nodiscard]] ByteCount get_max_buffered_bytes() const { return max_buffered_bytes_; }
  /// Returns the NodeSettings::relay_buffer_bytes at which the recent traffic would not wait for memory.
  [[nodiscard]] ByteCount get_required_buffer_bytes() const;
  [[nodiscard]] std::vector<ComponentFault> list_faults() const;
  [[nodiscard]] const NodeIdentity& get_identity() const;

 private:
  struct Port {
    Link link;
    PortSettings settings;
    bool was_usable = false;
    /// One of these is set while the plan says that the link is a receive-only downlink.
    std::unique_ptr<TunnelRequester> tunnel_requester;
    std::unique_ptr<TunnelSink> tunnel_sink;
    /// From when the current contact is sent open loop whenever it has no feedback.
    OptionalTime open_loop_time;
    TimePoint tunnel_expiry_time = TimePoint::min();     ///< Until when the receive-only station counts as alive.
    std::optional<std::string> uncertified_station;      ///< Set while only its missing certificate prevents sending.
    TimePoint direct_reply_end_time = TimePoint::min();  ///< Until when a handshake bypasses `tunnel_sink`.
    bool has_had_ground_peer = false;                    ///< In its latest session.
  };
  struct ReceivedMessage {
    PortIndex port;
    MessageChannel channel;
    Bytes bytes;
  };

  void on_link_up(PortIndex port, const NodeIdentity& peer, TimePoint now) override;
  void on_link_down(PortIndex port, TimePoint now) override;
  void on_handoffs_reset(PortIndex port, TimePoint now) override;
  void on_batch_received(PortIndex port, SymbolBatch batch, TimePoint now) override;
  void on_batch_returned(PortIndex port, SymbolBatch batch, TimePoint now) override;
  void on_message(PortIndex port, MessageChannel channel, Bytes message, TimePoint now) override;

  void open_link(const PortSettings& port, TimePoint now);
  void rebalance_credit(TimePoint now);
  void apply_contact_plan(TimePoint now);
  void apply_one_way_plan(PortIndex port, const PlannedContact* contact, LinkPlan& plan, TimePoint now);
  void apply_open_loop_plan(Port& port, const PlannedContact& contact, LinkPlan& plan, TimePoint now);
  [[nodiscard]] bool defers_contact(PortIndex port, const PlannedContact& contact) const;
  void delay_standby(TimePoint time) { standby_time_ = std::max(standby_time_, time); }
  void update_standby(TimePoint now);

  PortObserver& observer_;
  Credentials& credentials_;
  Role role_;
  std::size_t symbol_bytes_;
  ByteCount relay_buffer_bytes_;
  CreditPool credit_pool_;
  ContactSchedule schedule_;
  TimePoint schedule_time_ = TimePoint::min();  ///< When schedule_ replaced an earlier one.
  WallClock wall_clock_;
  std::map<std::string, Bytes> station_certificates_;
  KeyOfferAcceptor key_offer_acceptor_;
  LinkSettings link_settings_;
  std::uint64_t seed_;
  bool is_uplink_reachable_ = false;
  std::vector<RoutedMessage> tunnel_messages_;
  std::vector<Port> ports_;
  PortIndex first_transmit_port_ = 0;
  std::vector<ReceivedMessage> received_messages_;
  ByteCount max_buffered_bytes_ = 0;
  TimePoint standby_time_;
  bool is_standby_ = false;
  OptionalTime plan_update_time_;       ///< When a planned contact or a session starts or ends.
  OptionalTime usability_change_time_;  ///< Set while update_links() has a change of usability to report.
};

}  // namespace crossflow
