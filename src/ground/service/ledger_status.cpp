#include "ground/service/ledger_status.hpp"

#include "transfer/format/transfer_types.hpp"

namespace crossflow {
namespace {

/// The satellite's last report, `entry`, adds to what the ledger knows of a cancelled file.
NodeTelemetry to_telemetry(const LedgerRecord& record, const std::string& node_name, telemetry::TransferEntry entry,
                           TimePoint now) {
  if (const std::optional<ReleaseInfo>& release = record.release) {
    entry.Clear();
    entry.set_name(release->name);
    entry.set_size_bytes(release->size);
    entry.set_sent_bytes(release->size);
    entry.set_confirmed_bytes(release->size);
    entry.set_accepted_time_s(static_cast<std::uint32_t>(release->accept_time.time_since_epoch() / 1s));
    if (release->deadline) entry.set_deadline_ms(release->deadline->time_since_epoch() / 1ms);
    entry.set_is_late(release->is_late());
  } else if (const Cancellation& cancellation = record.cancellation; !cancellation.name.empty()) {
    entry.set_name(cancellation.name);
    entry.set_size_bytes(cancellation.size);
    entry.set_accepted_time_s(static_cast<std::uint32_t>(cancellation.accept_time.time_since_epoch() / 1s));
  }
  entry.clear_wait_reason();
  entry.set_tenant(record.key.file.tenant);
  entry.set_file_id(record.key.file.file_id);
  entry.set_state(
      std::string(record.release ? to_string(TransferState::Acknowledged) : to_string(record.cancellation.reason)));
  const auto details = std::make_shared<telemetry::Details>();
  *details->add_transfers() = std::move(entry);
  return {.name = node_name, .details = details, .details_time = now};
}

bool is_ended_by(const LedgerRecord& record, const std::string& node_name, const telemetry::TransferEntry& entry) {
  if (entry.state() == to_string(TransferState::Conflict)) return false;
  return record.release ? record.release->satellite == node_name : entry.state() != to_string(TransferState::Failed);
}

}  // namespace

void merge_ledger_records(std::span<const LedgerRecord> records, FleetSnapshot& matches) {
  std::vector<NodeTelemetry> decided;
  for (const LedgerRecord& record : records) {
    const std::string satellite = record.release ? record.release->satellite : record.cancellation.satellite;
    bool is_reported = false;
    for (NodeTelemetry& node : matches.nodes) {
      const auto remaining = std::make_shared<telemetry::Details>();
      for (const telemetry::TransferEntry& entry : node.details->transfers()) {
        const bool has_key = entry.tenant() == record.key.file.tenant;
        is_reported |= has_key && (!record.release || node.name == satellite);
        if (has_key && is_ended_by(record, node.name, entry)) {
          decided.push_back(to_telemetry(record, node.name, entry, matches.time));
        } else {
          *remaining->add_transfers() = entry;
        }
      }
      node.details = remaining;
    }
    if (!is_reported) decided.push_back(to_telemetry(record, satellite, {}, matches.time));
  }
  std::erase_if(matches.nodes, [](const NodeTelemetry& node) { return node.details->transfers().empty(); });
  matches.nodes.insert(matches.nodes.begin(), decided.begin(), decided.end());
}

}  // namespace crossflow
