// The file in which a host leaves its part of a run for the merge.
#pragma once

#include "testbed/emulator/host_record.hpp"

namespace crossflow {

/// Atomic and durable.
Result<> write_host_record(const HostRecord& record, const std::filesystem::path& directory);
Result<HostRecord> read_host_record(const std::filesystem::path& directory);
bool is_same_run(const HostRecord& first, const HostRecord& second);

/// Fails unless `directories` hold the parts of all hosts of one run, each once.
Result<std::vector<HostRecord>> read_host_records(const std::vector<std::string>& directories);
/// Fails unless `record` comes from a run of `scenario`.
Result<> validate_host_record(const HostRecord& record, const Scenario& scenario);

}  // namespace crossflow
