// The file in which a host leaves its part of a run for the merge.
#pragma once

#include "testbed/emulator/host_record.hpp"

namespace crossflow {

Result<> write_host_record(const HostRecord& record, const std::filesystem::path& directory);

/// Fails unless `directories` hold the parts of all hosts of one run, each once.
Result<std::vector<HostRecord>> read_host_records(const std::vector<std::string>& directories);
/// Fails unless `record` comes from a run of `scenario`.
Result<> validate_host_record(const HostRecord& record, const Scenario& scenario);

}  // namespace crossflow
