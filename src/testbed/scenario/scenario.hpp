// One run's nodes, links, tenants, files and faults (docs/testbed.md). Times are seconds from the start of the
// run. Rates and sizes are already scaled.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/identity.hpp"
#include "base/core/policy.hpp"
#include "testbed/link_model/link_model.hpp"
#include "testbed/scenario/storage_speed.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// Index in Scenario::nodes.
using NodeIndex = std::uint32_t;
/// Index in Scenario::transfers.
using RowIndex = std::uint32_t;

/// Links that are up at time 0 carry control traffic for this long before it.
inline constexpr double kWarmUpSeconds = 5;

struct ScenarioNode {
  std::string name;
  Role role = Role::Satellite;
  std::string domain;
  std::string region;  ///< Of a station or a ground node; may be empty.
};

struct LinkEnd {
  NodeIndex node = 0;
  PortIndex terminal = 0;

  auto operator<=>(const LinkEnd&) const = default;
};

/// One row of links.csv. An absent planned value equals the actual one.
struct ScenarioLink {
  double start_s = 0;
  double end_s = 0;
  LinkEnd a;  ///< Always a satellite.
  LinkEnd b;
  LinkConditions conditions;         ///< From a to b. The other direction differs only in its rate.
  std::optional<Rate> reverse_rate;  ///< nullopt: the actual and the planned rate are symmetric.
  Rate reverse_rate_floor;           ///< Raises `reverse_rate` for the nodes, but not for the scores.
  bool is_planned = true;
  std::optional<double> planned_start_s;
  std::optional<double> planned_end_s;
  std::optional<Rate> planned_rate;
};

/// One row of backhauls.csv. Its values replace those of earlier rows. A row that names a station or two ground nodes
/// also adds the paths that it describes.
struct BackhaulRule {
  std::string end_a;  ///< The name of a node or a region, as is `end_b`. Their order has no meaning.
  std::string end_b;
  std::optional<Rate> rate;
  std::optional<Duration> delay;
  std::optional<Duration> queue_duration;
  std::optional<double> loss;
  std::optional<double> start_s;
  std::optional<double> end_s;
};

struct ScenarioTransfer {
  double start_s = 0;  ///< 0 or less: onboard before the run starts.
  NodeIndex node = 0;
  std::string tenant;
  ByteCount size_bytes = 0;
  Priority priority = Priority::Normal;
  std::optional<RowIndex> duplicate_of;  ///< An earlier row that is no duplicate, with the same node, tenant and size.
  std::optional<double> deadline_s;      ///< From the submission that is accepted.
  RemovalTerms removal;                  ///< Only fault trials set it.
};

/// `Slow` is never the action of a ScenarioFault; its rows become SlowFaults.
enum class FaultAction : std::uint8_t { Kill, Pause, Isolate, Wipe, PowerLoss, DiskFull, ClockSkew, Slow };

std::string_view to_string(FaultAction action);
Result<FaultAction> parse_fault_action(std::string_view text);
constexpr bool is_simulation_only(FaultAction action) { return action >= FaultAction::PowerLoss; }
/// True if the node forwards nothing during the fault.
constexpr bool is_outage(FaultAction action) { return action <= FaultAction::PowerLoss; }

/// The faults of one node may overlap.
struct ScenarioFault {
  double at_s = 0;
  NodeIndex node = 0;
  FaultAction action = FaultAction::Kill;
  double duration_s = 0;

  [[nodiscard]] double get_end_s() const { return at_s + duration_s; }
};

/// A limit on the speed of one node or one store. An absent rate is unlimited.
struct SpeedLimit {
  std::optional<Rate> write_rate;    ///< Of a node's writes, or of all ground nodes' writes to a store together.
  Duration sync_latency{};           ///< Added to each sync.
  std::optional<Rate> receive_rate;  ///< At which a node reads its socket.

  [[nodiscard]] bool is_unlimited() const { return !write_rate && sync_latency == 0s && !receive_rate; }
};

/// One row of stores.csv.
struct ScenarioStore {
  std::string name;
  SpeedLimit limit;
};

/// A row of faults.csv with the action `slow`.
struct SlowFault {
  double at_s = 0;
  double duration_s = 0;
  bool is_store = false;
  std::size_t index = 0;  ///< In Scenario::stores or Scenario::nodes.
  SpeedLimit limit;
};

/// The CPU time that `simulate` charges. The defaults were measured on Zen 3 cores (journal/simulated-processors.md).
struct ProcessorCosts {
  std::array<std::optional<double>, 3> core_counts;  ///< Indexed by Role. nullopt is infinitely fast.
  Duration step_time = 100us;
  double hop_s_per_gb = 1.1;     ///< Half to receive a data packet, and half to send it.
  double source_s_per_gb = 2.6;  ///< In addition, to accept, read and encrypt a satellite's own data.
  double ground_s_per_gb = 3;    ///< To receive, decode, verify and store.
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  double scale = 1;  ///< The factor that has been applied.
  double duration_s = 0;
  double drain_s = 120;
  bool must_drain = true;
  std::size_t mtu = 1500;
  ByteCount spool_bytes = 512'000'000'000;
  ByteCount relay_buffer_bytes = 128 << 20;
  Rate source_rate;              ///< If positive, each satellite's setting, and a capacity in the scores.
  bool has_ground_links = true;  ///< Every ground node has a link to every other.
  Duration backhaul_delay = 20ms;
  Rate backhaul_rate = 10'000_mbps;
  /// Only `simulate` applies these two. nullopt is infinitely fast; a scenario that was read from files has both.
  std::optional<StorageSpeed> spool_speed;
  std::optional<StorageSpeed> store_speed;
  double core_slowdown = 1;  ///< Only for `simulate`: how much longer than a server a satellite takes to solve a round.
  ProcessorCosts processors;
  Duration refusal_retry_interval = 500ms;  ///< Only for `simulate`: when a client submits a refused file again.

  std::vector<ScenarioNode> nodes;  ///< The ground nodes are last.
  std::vector<ScenarioLink> links;
  std::vector<BackhaulRule> backhaul_rules;
  FleetPolicy policy;
  std::vector<ScenarioTransfer> transfers;  ///< A row that starts after `duration_s` is never submitted.
  std::vector<ScenarioFault> faults;
  std::vector<ScenarioStore> stores{{"store-0"}};
  std::vector<SlowFault> slow_faults;
  std::optional<std::filesystem::path> positions_path;

  [[nodiscard]] double get_end_s() const { return duration_s + drain_s; }
  [[nodiscard]] NodeIdentity get_identity(NodeIndex node) const {
    return {node + 1, nodes[node].role, nodes[node].name};
  }
  [[nodiscard]] std::vector<NodeIndex> list_nodes(Role role) const;

  /// Of overlapping limits, the lowest rate applies, and the latencies add up.
  [[nodiscard]] SpeedLimit get_node_limit(NodeIndex node, double time_s) const;
  [[nodiscard]] SpeedLimit get_store_limit(std::size_t store_index, double time_s) const;
  /// Returns the times at which a slow fault starts or ends.
  [[nodiscard]] std::set<double> list_limit_transitions() const;

  [[nodiscard]] bool is_submitted(RowIndex row) const { return transfers[row].start_s <= duration_s; }
  /// Returns the row that defines the file of `row`.
  [[nodiscard]] RowIndex get_original_row(RowIndex row) const { return transfers[row].duplicate_of.value_or(row); }
  [[nodiscard]] FileKey get_file_key(RowIndex row) const;
  /// Returns what a client submits for `row` at `now`. Its file ID and size are set.
  [[nodiscard]] SubmitRequest make_submit_request(RowIndex row, WallTime now = {}) const;
  /// The inverse of get_file_key(); returns the original row.
  [[nodiscard]] std::optional<RowIndex> find_row(std::string_view tenant, std::string_view file_id) const;
};

}  // namespace crossflow
