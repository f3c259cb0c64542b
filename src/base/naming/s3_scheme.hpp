// What distinguishes the URL of a bucket from the path of a directory.
#pragma once

#include <string_view>

namespace crossflow {

inline constexpr std::string_view kS3Scheme = "s3://";

}  // namespace crossflow
