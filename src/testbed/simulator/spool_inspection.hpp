// Finds out which files a satellite would recover if it restarted now.
#pragma once

#include <map>

#include "testbed/scenario/scenario.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {

enum class CopyState : std::uint8_t {
  Intact,
  Damaged,
  Undescribed,  ///< The content is intact, but the spool cannot read the manifest.
  Evicted,
  Expired
};
/// Keyed by original row.
using SpooledCopies = std::map<RowIndex, CopyState>;

/// Opens the spool on a snapshot of `disk`, so the running process is neither trusted nor disturbed. With
/// `compares_content`, a copy is intact only if every byte equals the submitted one. The default `spool_directory` is
/// that of a simulated satellite.
Result<SpooledCopies> inspect_spool(const Scenario& scenario, const SimulatedDisk& disk, bool compares_content,
                                    const std::optional<std::string>& spool_directory = {});

}  // namespace crossflow
