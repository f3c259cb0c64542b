#include "mesh/allocation/round_input.hpp"

#include <cmath>

namespace crossflow {

std::uint32_t compute_size_rank(double byte_count) {
  // Unlike log2(), ilogb() is exact, so all coordinators agree.
  return std::min<std::uint32_t>(std::ilogb((1 + byte_count) * (1 + byte_count)), kRanksPerPriority - 1);
}

double FlowState::get_demand_bytes() const {
  double byte_count = 0;
  for (const DemandClass& demand : classes) byte_count += demand.bytes;
  return byte_count;
}

double FlowState::get_priority_bytes(std::uint32_t priority_index) const {
  double byte_count = 0;
  for (const DemandClass& demand : classes)
    byte_count += demand.rank / kRanksPerPriority == priority_index ? demand.bytes : 0;
  return byte_count;
}

void FlowState::subtract_grant(double next_file_bytes, double oldest_file_bytes) {
  const auto subtract_bytes = [this](auto demand, auto end, double byte_count) {
    for (; demand != end; ++demand) {
      const double subtracted = std::min(byte_count, demand->bytes);
      demand->bytes -= subtracted;
      byte_count -= subtracted;
      pending_bytes += subtracted;
    }
  };
  subtract_bytes(classes.begin(), classes.end(), next_file_bytes);
  subtract_bytes(classes.rbegin(), classes.rend(), oldest_file_bytes);
  std::erase_if(classes, [](const DemandClass& demand) { return demand.bytes < 1; });
}

}  // namespace crossflow
