// Keeps a run from filling its disk.
#pragma once

#include "testbed/emulator/deployment.hpp"

namespace crossflow {

/// Estimates the peak size of this host's spools and of the store's staging and kept files.
std::uint64_t estimate_disk_bytes(const Deployment& deployment, const EmulationOptions& options);

/// Fails unless the volume of `directory` has `required_bytes` and a small reserve free.
Result<> check_free_space(const std::filesystem::path& directory, std::uint64_t required_bytes);

}  // namespace crossflow
