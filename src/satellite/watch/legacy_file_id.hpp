// The file IDs that watches gave their files up to version 0.2.0. A kept file retains its ID, so it is released once.
#pragma once

#include "base/core/time.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {

/// Those versions added `content_hash` if other contents had the ID.
std::string derive_legacy_file_id(std::string_view node_name, std::string_view name, std::uint64_t size,
                                  Duration modification_time, const std::optional<Digest>& content_hash = std::nullopt);

}  // namespace crossflow
