#include "base/crypto/credentials.hpp"
#include "ground/ledger/release_protocol/history_event.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/release_protocol/release_log.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/releases/entitlements.hpp"
#include "ground/releases/usage_report.hpp"
#include "ground/service/ground_records.hpp"
#include "ground/service/maintenance_scheduler.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// The store's periodic check comes too late for a volume that has just been unmounted, and so seems to be empty.
Result<> access_present_store(DeliveryStore& store, const std::function<Result<>(StoreBackend&)>& access) {
  return store.access_records([&](StoreBackend& backend) -> Result<> {
    RETURN_IF_ERROR(access(backend));
    ASSIGN_OR_RETURN(const bool is_present, has_store_format(backend));
    return is_present ? Result<>() : make_error(ErrorCode::Unavailable, "{} holds no store", backend.get_location());
  });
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

Result<WallTime> find_latest_logged_time(StoreBackend& backend, NodeId node_id) {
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

class LedgerRecords final : public GroundRecords {
 public:
  LedgerRecords(DeliveryStore& store, const std::vector<std::string>& locations, const Credentials& credentials)
      : store_(store),
        locations_(locations),
        maintenance_(locations, credentials, TimePoint::clock::now()),
        entitlements_(locations.at(0), std::to_string(credentials.get_identity().id)) {}

  Result<> access_records(const RecordAccessor& access) override {
    return access_present_store(store_, [&](StoreBackend& backend) { return access_backend_records(backend, access); });
  }

  Result<> record_event(const std::string& name) override { return advance_history(store_, /*store_index=*/0, name); }

  Result<std::vector<LedgerRecord>> read_final_records(const FileKey& key) override {
    DeliveryStore& selected = store_.get_store(store_.get_store_index(key));
    ASSIGN_OR_RETURN(const auto tenants, key.tenant.empty() ? selected.list_tenants() : std::vector{key.tenant});
    std::vector<LedgerRecord> records;
    for (const std::string& tenant : tenants) {
      ASSIGN_OR_RETURN(auto record, selected.read_record({tenant, key.file_id}));
      ASSIGN_OR_RETURN(const bool is_final, record && record->release ? is_acknowledgeable(selected, *record) : true);
      if (record && is_final) records.push_back(std::move(*record));
    }
    return records;
  }

  [[nodiscard]] std::size_t get_ledger_count() const override { return store_.get_store_count(); }

  Result<WallTime> find_latest_release_time(std::size_t ledger_index, NodeId node_id) override {
    WallTime latest_time;
    RETURN_IF_ERROR(access_present_store(store_.get_store(ledger_index), [&](StoreBackend& backend) {
      return find_latest_logged_time(backend, node_id).map([&](WallTime time) { latest_time = time; });
    }));
    return latest_time;
  }

  Result<std::string> read_usage(const std::optional<std::string>& start_time,
                                 const std::optional<std::string>& end_time) override {
    return query_usage_json(locations_, start_time, end_time);
  }

  void poll(const FleetSnapshot& fleet, const EntitlementSample& entitlements) override {
    maintenance_.poll(fleet);
    entitlements_.add_sample(entitlements, WallTime::clock::now(), fleet.time);
  }

 private:
  DeliveryStore& store_;
  const std::vector<std::string> locations_;
  MaintenanceScheduler maintenance_;
  EntitlementRecorder entitlements_;
};

}  // namespace

std::unique_ptr<GroundRecords> make_ledger_records(DeliveryStore& store, const std::vector<std::string>& locations,
                                                   const Credentials& credentials) {
  return std::make_unique<LedgerRecords>(store, locations, credentials);
}

}  // namespace crossflow
