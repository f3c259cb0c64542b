// The resources that this process uses.
#pragma once

#include "api/common/driver_statistics.hpp"

namespace crossflow {

/// Values that need /proc stay 0 without it.
ProcessStatistics read_process_statistics(TimePoint start_time);

}  // namespace crossflow
