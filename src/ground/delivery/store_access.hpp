// Gives a tenant access to its own part of a delivery store (docs/receiving.md).
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

/// In a directory store, lets `group` list, read and take the releases of `tenant`. For S3, prints an IAM policy that
/// does so. Idempotent.
Result<> grant_store_access(const std::vector<std::string>& locations, const std::string& tenant, gid_t group);

}  // namespace crossflow
