#include "testbed/emulator/spool_audit.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/scenario/spooled_content.hpp"

namespace crossflow {
namespace {

/// Returns true if the file is acknowledged, and false if the spool has it intact.
Result<bool> audit_file(const Scenario& scenario, Spool& spool, RowIndex row) {
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> record, spool.find_record(scenario.get_file_key(row)));
  if (!record) return make_error(ErrorCode::NotFound, "the spool has no record of it");
  if (record->status.state == SpoolState::Acknowledged) return true;
  RETURN_IF_ERROR(verify_spooled_content(scenario, row, spool, record->handle));
  return false;
}

}  // namespace

Result<std::unique_ptr<Spool>> open_spool(const Scenario& scenario, const std::string& state_directory) {
  return Spool::open(get_posix_file_system(),
                     {.directory = get_spool_directory(state_directory), .capacity_bytes = scenario.spool_bytes});
}

std::vector<ObservedOutcome> audit_spool(const Scenario& scenario, const std::string& state_directory,
                                         const std::set<RowIndex>& rows, double time_s) {
  const Result<std::unique_ptr<Spool>> spool = open_spool(scenario, state_directory);
  std::vector<ObservedOutcome> outcomes;
  for (const RowIndex row : rows) {
    const Result<bool> is_acknowledged =
        spool ? audit_file(scenario, **spool, row) : tl::make_unexpected(spool.error());
    if (!is_acknowledged) {
      outcomes.push_back({row, time_s, /*is_acknowledged=*/false, is_acknowledged.error().message});
    } else if (*is_acknowledged) {
      outcomes.push_back({row, time_s});
    }
  }
  return outcomes;
}

}  // namespace crossflow
