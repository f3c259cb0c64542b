// The IDs that a satellite stored up to version 0.2.0.
#pragma once

#include "base/core/time.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {

/// A kept file of a watch retains this ID, so it is released once. Those versions added `content_hash` if other
/// contents had the ID.
std::string derive_legacy_file_id(std::string_view node_name, std::string_view name, std::uint64_t size,
                                  Duration modification_time, const std::optional<Digest>& content_hash = std::nullopt);

/// Returns what the binding file named instead of the spool's ID, or "". The first start converts that file.
std::string read_legacy_state_id(const std::string& state_directory);

}  // namespace crossflow
