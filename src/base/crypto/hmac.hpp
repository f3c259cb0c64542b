#pragma once

#include <string_view>

#include "base/core/bytes.hpp"

namespace crossflow {

/// HMAC-SHA256.
Digest compute_hmac(ByteView key, std::string_view text);

}  // namespace crossflow
