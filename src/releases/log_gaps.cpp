#include "releases/log_gaps.hpp"

#include <set>

#include "releases/release_selection.hpp"

namespace crossflow {

Result<std::vector<std::string>> list_unlogged_files(DeliveryStore& store, const std::string& tenant,
                                                     ReleaseFeed feed) {
  std::set<std::string> file_ids;
  for (int count = 0; count < kListingCount; ++count) {
    ASSIGN_OR_RETURN(const auto listed_ids, store.list_file_ids(tenant));
    file_ids.insert(listed_ids.begin(), listed_ids.end());
  }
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

}  // namespace crossflow
