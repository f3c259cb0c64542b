// Orders the events of one machine across processes without the wall clock, which can be reset.
#pragma once

#include <cstdint>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

struct BootTime {
  std::string boot_id;  ///< Empty if unknown. Only times with the same ID are ordered.
  std::int64_t uptime_ns = 0;
};

BootTime read_current_boot_time();
/// Returns an empty `boot_id` if the file is absent, empty or unreadable.
BootTime read_boot_time(const std::string& path);
/// Durably replaces the file.
Result<> write_current_boot_time(const std::string& path);

}  // namespace crossflow
