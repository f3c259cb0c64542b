// The speed of a simulated spool or delivery store.
#pragma once

#include "base/core/units.hpp"

namespace crossflow {

struct Scenario;

/// The defaults are those of one NVMe drive, behind one core that computes SHA-256.
struct StorageSpeed {
  Rate rate = 16'000_mbps;  ///< Of the file bytes that one node writes.
  Duration sync_latency = 500us;
};

/// Sizes both speeds for the scenario's links, as an operator would. They do not fall below those of one drive,
/// because `--scale` does not slow the disks under `emulate` either.
void set_default_storage_speeds(Scenario& scenario);

}  // namespace crossflow
