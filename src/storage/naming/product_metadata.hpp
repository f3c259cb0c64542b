// The metadata by which the files of one product belong together.
#pragma once

namespace crossflow {

/// Its value follows the rules of a file ID, and is unique within the tenant.
inline constexpr const char* kProductIdKey = "crossflow.product";
inline constexpr const char* kProductFileCountKey = "crossflow.product_file_count";

}  // namespace crossflow
