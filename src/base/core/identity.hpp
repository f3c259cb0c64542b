// Names of nodes and of their ports.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

/// Unique in a fleet. The operator's CA assigns it, and the node's certificate states it.
using NodeId = std::uint32_t;
/// Index of one point-to-point attachment of a node: a laser terminal, an antenna or a backhaul peer.
using PortIndex = std::uint32_t;

enum class Role : std::uint8_t { Satellite, Station, Ground };

std::string_view to_string(Role role);
/// Ignores letter case.
Result<Role> parse_role(std::string_view text);

struct NodeIdentity {
  NodeId id = 0;
  Role role = Role::Satellite;
  std::string name;

  bool operator==(const NodeIdentity&) const = default;
};

}  // namespace crossflow
