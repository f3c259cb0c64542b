#include "ground/releases/log_gaps.hpp"

#include <set>
#include <tuple>

#include "ground/releases/release_selection.hpp"

namespace crossflow {
namespace {

std::string get_checked_heads_key(const LogKey& key) {
  return fmt::format("delivery-log-checks/{}/{}", key.second, key.first);
}

}  // namespace

Result<std::vector<std::string>> list_unlogged_files(DeliveryStore& store, const std::string& tenant, ReleaseFeed feed,
                                                     const std::set<std::size_t>& failed_stores) {
  std::set<std::string> file_ids;
  for (std::size_t index = 0; index < store.get_store_count(); ++index) {
    for (int count = 0; count < kListingCount && !failed_stores.contains(index); ++count) {
      ASSIGN_OR_RETURN(const auto listed_ids, store.get_store(index).list_file_ids(tenant));
      file_ids.insert(listed_ids.begin(), listed_ids.end());
    }
  }
  feed.set_skipped_stores(failed_stores);
  feed.suppress_loss_reports();
  for (bool has_more = true; has_more;) {
    ASSIGN_OR_RETURN(const auto releases, feed.read_releases());
    for (const LedgerRecord& record : releases) file_ids.erase(record.key.file.file_id);
    has_more = !releases.empty();
  }
  std::vector<std::string> unlogged_ids;
  for (const std::string& file_id : file_ids) {
    const Result<LedgerRecord> record = read_published_record(store, {tenant, file_id});
    if (record ? record->release->release_time >= feed.get_start_time()
               : record.error().code != ErrorCode::NotFound && record.error().code != ErrorCode::Conflict)
      unlogged_ids.push_back(file_id);
  }
  RETURN_IF_ERROR(feed.read_releases());  // It checks the stores, without which an absent record proves nothing.
  return unlogged_ids;
}

LogHeads read_checked_heads(StoreBackend& records, const std::string& tenant, std::size_t store_count) {
  LogHeads heads;
  for (LogKey key(0, tenant); key.first < store_count; ++key.first)
    heads[key] = parse_chain_summary(records.read_record(get_checked_heads_key(key)).value_or("").value_or(""));
  return heads;
}

void save_checked_heads(StoreBackend& records, const LogHeads& checked_heads, const LogHeads& saved_heads) {
  for (const auto& [key, heads] : checked_heads) {
    if (heads != saved_heads.at(key))
      std::ignore = records.replace_record(get_checked_heads_key(key), encode_chain_summary(heads));
  }
}

}  // namespace crossflow
