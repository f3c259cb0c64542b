// How the testbed gives a node the baselines that its settings select.
#pragma once

#include "base/core/modes.hpp"
#include "transfer/source/source_coding.hpp"

namespace crossflow {

class Forwarder;
class RepairScheme;
struct ForwardingContext;
struct NodeSettings;

struct Baselines {
  /// Serves every RoutingMode but Bargaining.
  std::unique_ptr<Forwarder> (*make_forwarder)(const ForwardingContext&, const NodeSettings&);
  /// These two return null for CodingMode::Recode.
  const RepairScheme* (*get_repair_scheme)(CodingMode);
  SourceCodingFactory (*get_source_coding)(CodingMode);
};

}  // namespace crossflow
