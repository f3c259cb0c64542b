// The part of a configuration file that sets the protocol's behavior.
#pragma once

#include <map>

#include "base/text/configuration_table.hpp"
#include "node/common/node_settings.hpp"

namespace crossflow {

/// `table` is an entry of [[ports]].
PortSettings read_port_rates(ConfigurationTable& table);
/// `settings.ports` must have been read.
void read_node_settings(ConfigurationTable& root, WallTime time_origin, NodeSettings& settings);
/// `keys` is the table [keys].
void read_station_certificates(ConfigurationTable& keys, NodeSettings& settings);

/// Reads a required index into the node's `port_count` ports.
std::optional<PortIndex> read_port_index(ConfigurationTable& table, std::string_view key, std::size_t port_count);

/// Checks that each port's intervals are not empty and do not overlap.
class PortIntervals {
 public:
  /// Rejects the key "start" or "end" of `table` if the check fails.
  void add_interval(ConfigurationTable& table, PortIndex port, WallTime start, WallTime end);

 private:
  std::map<std::pair<PortIndex, WallTime>, WallTime> starts_;  // Keyed by the port and the end.
};

}  // namespace crossflow
