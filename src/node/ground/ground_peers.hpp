// Lets any ground node take any batch: it passes on to the owner what a station could not send there
// (journal/backhaul.md).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/core/port_map.hpp"
#include "mesh/forwarding/ground_selector.hpp"
#include "mesh/forwarding/relay_queue.hpp"
#include "node/common/return_tunnel.hpp"
#include "node/ground/ground_directory.hpp"
#include "transfer/ground/store_health.hpp"

namespace crossflow {

/// What a ground node tells its neighbors about itself.
struct GroundState {
  StoreState store_state = StoreState::Working;
  bool has_usable_store = true;
  bool is_established = false;
  bool is_leaving = false;
  bool is_store_bound = false;
};

/// The owner of an address is the rendezvous winner among this node and its peers with the best StoreState. Only what
/// has come from a station is passed on, so nothing circulates. While the nodes' views differ, the source repairs.
///
/// A node that a quarter of the stations bypass, and at least two unless there is only one, is *demoted*. The peers
/// together count as one more station. It then owns nothing, also in its own view, so that its streams are not split.
class GroundPeers {
 public:
  GroundPeers(const BackhaulSettings& settings, PortSet& ports);

  /// A ground node becomes a peer with its first report.
  void handle_report(PortIndex port, const backhaul::GroundReport& report);
  void handle_report(PortIndex port, const backhaul::StationReport& report);
  /// Call it when a session starts or ends. Calls no link.
  void remove_port(PortIndex port);

  /// Returns the owner's port, or nullopt if this node is the owner.
  [[nodiscard]] std::optional<PortIndex> find_owner(GroundAddress address) const;
  [[nodiscard]] bool has_peers() const { return !peers_.empty(); }
  [[nodiscard]] bool has_established_peer() const;
  /// True if a peer whose stores work is not leaving.
  [[nodiscard]] bool has_successor() const;
  GroundDirectory& get_directory() { return directory_; }
  [[nodiscard]] const GroundDirectory& get_directory() const { return directory_; }
  /// Returns the stations that detect `terminal`. If there is none and `includes_peers`, returns a peer whose do.
  [[nodiscard]] std::vector<PortIndex> find_terminal(TerminalId terminal, bool includes_peers) const;

  /// The batch keeps its credit until it leaves. `port` is a result of find_owner(). Calls no link.
  void enqueue_batch(PortIndex port, RelayedBatch entry) { peers_.at(port).queue.push(std::move(entry)); }
  /// Starts the handoffs that the links allow. Returns the batches whose owner has changed.
  std::vector<RelayedBatch> poll(TimePoint now);
  /// Sends a report to each neighbor that lacks the current one.
  void report_state(GroundState state, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }
  [[nodiscard]] std::uint64_t get_forwarded_symbols() const { return forwarded_symbols_; }

 private:
  /// From the report of a station or a peer.
  struct Observations {
    std::set<TerminalId> detected_terminals;
    std::set<NodeId> bypassed_nodes;
    std::set<NodeId> delayed_nodes;  ///< Only from a station.
  };
  struct Peer {
    NodeId id = 0;
    GroundState state;
    Observations observations;
    bool is_demoted = false;  ///< In its own view.
    RelayQueue queue;
    BypassTimer bypass;
  };

  void update_demotions();

  PortSet& ports_;
  GroundDirectory directory_;
  GroundSelector selector_;
  PortMap<Peer> peers_;
  std::map<PortIndex, Observations> stations_;
  std::map<NodeId, std::size_t> station_bypass_counts_;  ///< Has no zero.
  std::set<NodeId> demoted_nodes_;
  std::vector<RelayedBatch> orphaned_batches_;  ///< Of ended sessions.
  std::map<PortIndex, Bytes> sent_reports_;
  OptionalTime wake_time_;
  std::uint64_t forwarded_symbols_ = 0;
};

}  // namespace crossflow
