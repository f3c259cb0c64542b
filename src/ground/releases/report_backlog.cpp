// The command `releases backlog`. It reads the store, so it also shows the backlog of a delivery process that is down.
#include <set>

#include "ground/delivery/backlog.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/delivery_loop.hpp"
#include "ground/releases/log_gaps.hpp"
#include "ground/releases/release_selection.hpp"

namespace crossflow {
namespace {

Result<std::set<std::string>> list_delivery_tenants(StoreBackend& records) {
  std::set<std::string> tenants;
  for (const char* area : {kDeliveryStartArea, kDeliveryRefusalArea}) {
    ASSIGN_OR_RETURN(const auto names, records.list_entries(area));
    tenants.insert(names.begin(), names.end());
  }
  return tenants;
}

Result<Backlog> read_backlog(const ReleaseOptions& options, DeliveryStore& store, StoreBackend& records) {
  Backlog backlog;
  const auto add_release = [&, now = WallTime::clock::now()](const ReleaseInfo& release) {
    ++backlog.file_count;
    backlog.size_bytes += release.size;
    backlog.age_s = std::max<std::uint64_t>(backlog.age_s, (now - std::min(now, release.release_time)) / 1s);
  };
  // A release enters the queue before the cursor or the checked heads pass it, so this order misses none.
  LogHeads checked_heads = read_checked_heads(records, *options.tenant, store.get_store_count());
  ASSIGN_OR_RETURN(const auto cursor, read_cursor_record(records, get_delivery_cursor_keys(*options.tenant)));
  ASSIGN_OR_RETURN(const auto failed_ids, records.list_entries(get_retry_queue_directory(*options.tenant)));
  backlog.failed_count = failed_ids.size();
  const auto add_file = [&](const std::string& file_id) {
    const auto record = read_published_record(store, {*options.tenant, file_id});
    add_release(record ? *record->release : ReleaseInfo{.release_time = WallTime::max()});
  };
  std::ranges::for_each(failed_ids, add_file);
  ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(options, cursor.value_or("")));
  feed.enable_log_end_checks();
  bool has_gap = false;
  for (bool has_more = true; has_more;) {
    ASSIGN_OR_RETURN(const auto releases, feed.read_releases());
    has_more = !releases.empty();
    has_gap |= feed.has_passed_gap();
    for (const LedgerRecord& record : releases) {
      if (!std::ranges::binary_search(failed_ids, record.key.file.file_id)) add_release(*record.release);
    }
  }
  std::vector<std::string> unlogged_ids;
  if (has_gap) {
    ASSIGN_OR_RETURN(ReleaseFeed new_feed, ReleaseFeed::open(options, ""));
    ASSIGN_OR_RETURN(unlogged_ids, list_unlogged_files(store, *options.tenant, std::move(new_feed)));
  } else if (feed.is_at_end()) {
    ASSIGN_OR_RETURN(unlogged_ids, feed.list_unlogged_last_files(checked_heads));
  }
  const DeliveryContext context{*options.tenant, store, records};
  for (const std::string& file_id : unlogged_ids) {
    ASSIGN_OR_RETURN(const bool is_waiting, context.awaits_delivery(file_id));
    if (is_waiting && !std::ranges::binary_search(failed_ids, file_id)) add_file(file_id);
  }
  return backlog;
}

}  // namespace

Result<> report_backlog(const ReleaseOptions& options) {
  if (options.tenant) RETURN_IF_ERROR(validate_tenant_name(*options.tenant));
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const auto records, open_store_backend(options.stores[0], {.is_read_only = true}));
  ASSIGN_OR_RETURN(const auto tenants, options.tenant ? std::set{*options.tenant} : list_delivery_tenants(*records));
  std::map<std::string, Backlog> backlogs;
  for (ReleaseOptions tenant_options = options; const std::string& tenant : tenants) {
    tenant_options.tenant = tenant;
    tenant_options.tolerates_failed_stores = true;  // The delivery's cursor omits a store that has always failed.
    ASSIGN_OR_RETURN(tenant_options.start_time, records->read_record(fmt::format("{}/{}", kDeliveryStartArea, tenant)));
    ASSIGN_OR_RETURN(backlogs[tenant], read_backlog(tenant_options, *store, *records));
  }
  print_backlogs(backlogs, options);
  return {};
}

}  // namespace crossflow
