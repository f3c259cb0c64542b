// The metadata by which the files of one product belong together.
#pragma once

#include <cstdint>
#include <string>

namespace crossflow {

/// Its value follows the rules of a file ID, and is unique within the tenant.
inline constexpr const char* kProductIdKey = "crossflow.product";
inline constexpr const char* kProductFileCountKey = "crossflow.product_file_count";
/// Its value is the ID of a file that this one stands for. A product counts both as one member.
inline constexpr const char* kReplacedIdKey = "crossflow.replaces";

struct ProductMembership {
  std::string id;  ///< Empty for a file that belongs to no product.
  std::uint64_t file_count = 0;

  bool operator==(const ProductMembership&) const = default;
};

}  // namespace crossflow
