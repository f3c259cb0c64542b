// The settings of a node's protocol logic, which are the same under the daemon and the simulator.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/contact.hpp"
#include "base/core/modes.hpp"
#include "base/core/policy.hpp"
#include "base/wire/symbol.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxPathCount = 4;
inline constexpr std::size_t kMaxPortCount = 4096;

struct PortSettings {
  /// The terminal's configured rates, in UDP payload bytes. They apply where no planned contact does.
  Rate send_rate;
  Rate receive_rate;
};

/// How a station or a ground node finds the ground nodes that none of its configured ports leads to.
struct BackhaulSettings {
  Rate rate;                       ///< Of each link. 0 if the node dials nothing.
  std::vector<std::string> seeds;  ///< Addresses of ground nodes.
  std::string advertise;           ///< The address at which a ground node is dialed.
  std::string region;
};

/// Maps the address of a ground node to its ID if there is a session with that node, and otherwise to nullopt.
using GroundAddresses = std::map<std::string, std::optional<NodeId>>;

struct NodeSettings {
  std::string domain;  ///< Satellites only.
  /// Indexed by PortIndex. A satellite has one port per terminal. A station has one per antenna and one per ground
  /// node, and a ground node one per station. A node learns each peer's role from the peer's certificate.
  std::vector<PortSettings> ports;
  BackhaulSettings backhaul;
  /// The contact plan and the policy apply until a signed fleet document replaces them.
  std::vector<PlannedContact> contacts;
  std::shared_ptr<const FleetPolicy> policy = std::make_shared<FleetPolicy>();
  /// Satellites only: the certificates of receive-only stations, by name, and the loss to expect without feedback.
  std::map<std::string, Bytes> station_certificates;
  double open_loop_loss = 0.05;

  SymbolFormat symbol_format;
  std::size_t generation_size = 64;
  /// Express data uses up to this many disjoint paths, and survives the loss of any one. 1 sends no redundancy.
  std::size_t path_count = 3;
  RoutingMode routing = RoutingMode::Bargaining;
  CodingMode coding = CodingMode::Recode;
  Duration round_period = 200ms;
  std::uint64_t disabled_features = 0;  ///< A FeatureSet that the node does not offer to its peers.
  bool encrypts_streams = true;  ///< Satellites only. False suits ground nodes that have returned to version 0.3.0.
  /// A simulation of throughput omits the record of acceptances, as it omits telemetry (journal/acceptances.md).
  bool records_acceptances = true;

  /// The driver may delay any wake time or received datagram until the next multiple of this interval.
  Duration poll_interval = 1ms;
  ByteCount relay_buffer_bytes = 128 << 20;
  /// What rounds may grant to all flows of a satellite together. Zero is unlimited, and the default, because a limit
  /// also lowers shares. Set it if the links are faster than the processor: that raised the efficiency of such a fleet
  /// from 0.70 to 0.94 (journal/simulated-processors.md).
  Rate source_rate;
  ByteCount spool_bytes = 512'000'000'000;
  ByteCount express_file_bytes = 10'000'000;
  /// The segments of a larger file are spread over the ground nodes, since it can arrive too fast for one.
  ByteCount striped_file_bytes = 64'000'000;
  /// The S3 store needs at least 5 MiB. Smaller values let tests cover many segments with small files.
  ByteCount min_segment_bytes = 8 << 20;
  /// A ground node spills incomplete segments beyond this size to its scratch directory.
  ByteCount max_assembly_bytes = 512 << 20;
  /// See ReceiverSettings for these two. Only tests change the first.
  ByteCount max_store_backlog_bytes = 256 << 20;
  std::optional<ByteCount> max_store_queue_bytes;
  /// Of the ground's daily stream key. Only tests change it.
  Duration stream_key_period = 24h;
  /// A satellite accepts files and relays before this time, but sends none of its own data.
  std::optional<WallTime> transmit_start;
};

}  // namespace crossflow
