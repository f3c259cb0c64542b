// The releases that wait for their delivery.
#pragma once

#include <map>

#include "ground/queries/release_options.hpp"

namespace crossflow {

struct Backlog {
  std::uint64_t file_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t age_s = 0;
};

/// `backlogs` is by tenant.
void print_backlogs(const std::map<std::string, Backlog>& backlogs, const ReleaseOptions& options);

}  // namespace crossflow
