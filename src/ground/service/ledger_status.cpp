#include "ground/service/ledger_status.hpp"

#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {
namespace {

/// Only the satellite's last report, `entry`, describes a cancelled file.
NodeTelemetry to_telemetry(const LedgerRecord& record, const std::string& node_name, telemetry::TransferEntry entry,
                           TimePoint now) {
  if (const std::optional<ReleaseInfo>& release = record.release) {
    entry.Clear();
    entry.set_name(release->name);
    entry.set_size_bytes(release->size);
    entry.set_sent_bytes(release->size);
    entry.set_confirmed_bytes(release->size);
    entry.set_accepted_time_s(static_cast<std::uint32_t>(release->accept_time.time_since_epoch() / 1s));
  }
  entry.clear_wait_reason();
  entry.set_tenant(record.key.file.tenant);
  entry.set_file_id(record.key.file.file_id);
  entry.set_state(std::string(to_string(record.release ? TransferState::Acknowledged : TransferState::Cancelled)));
  const auto details = std::make_shared<telemetry::Details>();
  *details->add_transfers() = std::move(entry);
  return {.name = node_name, .details = details, .details_time = now};
}

bool is_ended_by(const LedgerRecord& record, const std::string& node_name, const telemetry::TransferEntry& entry) {
  if (entry.state() == to_string(TransferState::Conflict)) return false;
  return record.release ? record.release->satellite == node_name : entry.state() != to_string(TransferState::Failed);
}

/// A restored store lists an absent or truncated file, but gives no receipt for it.
Result<bool> is_acknowledgeable(DeliveryStore& store, const LedgerRecord& record) {
  ASSIGN_OR_RETURN(bool is_published, store.is_published(record));
  if (!is_published) return false;
  RETURN_IF_ERROR(store.access_records([&](StoreBackend& backend) -> Result<> {
    ASSIGN_OR_RETURN(const bool is_marked, backend.has_entry(get_unresolved_key(record.key.file)));
    const Attempt attempt = get_released_attempt(record);
    const auto size = backend.open_release(backend.get_release_path(attempt, record.release->name))
                          .and_then([](const std::unique_ptr<File>& content) { return content->get_size(); });
    if (!is_marked && size == record.release->size) return {};
    ASSIGN_OR_RETURN(const std::string copy_id, backend.read_copy_id());
    if (copy_id.empty()) return {};
    CommittedAttempt committed_attempt{attempt, &*record.release};
    committed_attempt.may_download_content = false;
    ASSIGN_OR_RETURN(const Publication publication, backend.finish_publication(committed_attempt));
    is_published = publication.state == PublicationState::Complete;
    return {};
  }));
  return is_published;
}

}  // namespace

Result<std::vector<LedgerRecord>> read_final_records(DeliveryStore& store, const FileKey& key) {
  DeliveryStore& selected = store.get_store(store.get_store_index(key));
  ASSIGN_OR_RETURN(const auto tenants, key.tenant.empty() ? selected.list_tenants() : std::vector{key.tenant});
  std::vector<LedgerRecord> records;
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(auto record, selected.read_record({tenant, key.file_id}));
    ASSIGN_OR_RETURN(const bool is_final, record && record->release ? is_acknowledgeable(selected, *record) : true);
    if (record && is_final) records.push_back(std::move(*record));
  }
  return records;
}

void merge_ledger_records(std::span<const LedgerRecord> records, FleetSnapshot& matches) {
  std::vector<NodeTelemetry> decided;
  for (const LedgerRecord& record : records) {
    const std::string satellite = record.release ? record.release->satellite : "";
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

Result<WallTime> find_latest_release_time(StoreBackend& backend, NodeId node_id) {
  WallTime latest_time;
  ASSIGN_OR_RETURN(const std::vector<std::string> tenants, list_log_tenants(backend));
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const std::vector<LogChain> chains, list_log_chains(backend, tenant));
    for (const LogChain& log : chains) {
      if (log.chain.node != node_id) continue;
      ASSIGN_OR_RETURN(const std::uint64_t head, find_log_head(backend, tenant, log.chain, log.end_number.value_or(0)));
      ASSIGN_OR_RETURN(const auto text, backend.read_record(get_log_key(tenant, log.chain, head)));
      if (const auto entry = parse_release_log_entry(text.value_or("")))
        latest_time = std::max(latest_time, entry->latest_release_time);
    }
  }
  return latest_time;
}

}  // namespace crossflow
