#include "testbed/simulator/spool_inspection.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/scenario/spooled_content.hpp"
#include "testbed/simulator/simulated_host.hpp"

namespace crossflow {
namespace {

bool has_last_byte(Spool& spool, const SpoolRecord& record) {
  std::uint8_t byte = 0;
  const MutableByteView buffer(&byte, 1);
  return record.size == 0 || spool.read_content(record.handle, record.size - 1, {&buffer, 1});
}

}  // namespace

Result<SpooledCopies> inspect_spool(const Scenario& scenario, const SimulatedDisk& disk, bool compares_content,
                                    const std::optional<std::string>& spool_directory) {
  const std::unique_ptr<FileSystem> file_system = disk.take_snapshot().mount_observer();
  ASSIGN_OR_RETURN(
      const auto spool,
      Spool::open(*file_system, {spool_directory.value_or(get_spool_directory(kSimulatedStateDirectory))}));
  SpooledCopies copies;
  SpoolQuery query{.states = {SpoolState::Active, SpoolState::Cancelling, SpoolState::Failed, SpoolState::Conflict}};
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<SpoolRecord> records, spool->list_records(query));
    if (records.empty()) return copies;
    query.after_sequence = records.back().handle.sequence;
    for (const SpoolRecord& record : records) {
      const std::optional<RowIndex> row = scenario.find_row(record.key.tenant, record.key.file_id);
      if (!row) return make_error(ErrorCode::Corrupt, "no client submitted file ID {}", record.key.file_id);
      if (const CancellationReason reason = record.status.reason; reason != CancellationReason::Cancelled) {
        copies[*row] = reason == CancellationReason::Evicted ? CopyState::Evicted : CopyState::Expired;
        continue;
      }
      const bool is_intact =
          record.size == scenario.transfers[*row].size_bytes &&
          (compares_content ? verify_spooled_content(scenario, *row, *spool, record.handle).has_value()
                            : has_last_byte(*spool, record));
      copies[*row] = is_intact ? CopyState::Intact : CopyState::Damaged;
      if (is_intact && !spool->read_manifest(record.handle)) copies[*row] = CopyState::Undescribed;
    }
  }
}

}  // namespace crossflow
