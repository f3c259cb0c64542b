// Gives each part of a node an independent random stream.
#pragma once

#include "base/core/random.hpp"
#include "node/common/node.hpp"

namespace crossflow {

enum class SeedLabel : std::uint8_t { Ports, Control, Spool, Intake, Sender, Receiver, Fleet, StreamKeys, Acceptances };

inline std::uint64_t derive_seed(const NodeEnvironment& environment, SeedLabel label) {
  return derive_seed(environment.seed, static_cast<std::uint64_t>(label));
}

}  // namespace crossflow
