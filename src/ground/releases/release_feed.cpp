#include "ground/releases/release_feed.hpp"

#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/core/field_parser.hpp"
#include "ground/ledger/rollback_detection/file_id_marks.hpp"
#include "ground/ledger/rollback_detection/log_end_check.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {

Result<ReleaseFeed> ReleaseFeed::open(const ReleaseOptions& options, std::optional<std::string_view> cursor) {
  ASSIGN_OR_RETURN(auto backends, open_read_only_backends(options.stores));
  return open(std::move(backends), options, cursor, /*thread_count=*/8);
}

Result<ReleaseFeed> ReleaseFeed::open(std::vector<std::unique_ptr<StoreBackend>> backends,
                                      const ReleaseOptions& options, std::optional<std::string_view> cursor,
                                      std::size_t thread_count) {
  ReleaseFeed feed;
  feed.prints_losses_ = options.prints_losses;
  feed.thread_count_ = thread_count;
  if (options.tenant) RETURN_IF_ERROR(validate_tenant_name(*options.tenant));
  feed.tenant_ = options.tenant;
  ASSIGN_OR_RETURN(feed.start_time_, parse_time_option("--since", options.start_time));
  for (auto& backend : backends) feed.stores_.push_back({std::move(backend), nullptr});
  feed.has_cursor_ = cursor.has_value();
  feed.tolerates_failed_stores_ = options.tolerates_failed_stores;
  const bool is_new = !cursor || cursor->empty();
  if (is_new && feed.start_time_) feed.uninitialized_cursor_ = "";
  const auto json = nlohmann::json::parse(is_new ? "{}" : *cursor, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::InvalidArgument, "the cursor is not a JSON object");
  for (const auto& [key, value] : json.items()) {
    std::string_view tenant = key;
    std::size_t store_index = 0;
    if (!take_number(tenant, '/', store_index) || store_index >= feed.stores_.size() || !validate_tenant_name(tenant))
      return make_error(ErrorCode::InvalidArgument, "entry {:?} of the cursor names no log of these stores", key);
    feed.unparsed_cursors_[LogKey(store_index, tenant)] = value.dump();
    if (value.is_string()) feed.legacy_stores_.insert(store_index);
  }
  if (!feed.legacy_stores_.empty()) feed.uninitialized_cursor_ = *cursor;
  const bool may_omit_stores = options.tolerates_failed_stores && options.tenant && feed.legacy_stores_.empty();
  for (std::size_t index = 0; index < feed.stores_.size(); ++index) {
    if (feed.start_time_ && (is_new || (may_omit_stores && !feed.unparsed_cursors_.contains({index, *options.tenant}))))
      feed.new_stores_.insert(index);
    if (index == 0 || !options.tolerates_failed_stores) RETURN_IF_ERROR(feed.open_store(index));
  }
  return feed;
}

Result<> ReleaseFeed::open_store(std::size_t store_index) {
  CheckedStore& store = stores_[store_index];
  // A feed with a limit follows another feed, which has just probed the store.
  if (probe_store_ && store_index > 0 && (!store.check || !max_heads_)) RETURN_IF_ERROR(probe_store_(store_index));
  if (store.check) return {};
  ASSIGN_OR_RETURN(auto check, StoreCheck::open(*store.backend));
  if (tolerates_failed_stores_ && store_index > 0)
    RETURN_IF_ERROR(open_store_format(*store.backend, {store_index, stores_.size()}, /*is_read_only=*/true));
  for (const auto& [key, text] : unparsed_cursors_) {
    if (key.first != store_index) continue;
    ASSIGN_OR_RETURN(LogCursor cursor, parse_log_cursor(nlohmann::json::parse(text), *store.backend, key.second));
    cursors_[key] = std::move(cursor);
  }
  std::erase_if(unparsed_cursors_, [&](const auto& entry) { return entry.first.first == store_index; });
  store.check = std::move(check);
  return {};
}

std::string ReleaseFeed::encode_cursor() const {
  auto json = nlohmann::json::object();
  for (const auto& [key, cursor] : cursors_) {
    if (new_stores_.contains(key.first)) continue;
    json[fmt::format("{}/{}", key.first, key.second)] =
        legacy_stores_.contains(key.first) ? nlohmann::json(encode_mark(cursor.heads)) : encode_log_cursor(cursor);
  }
  for (const auto& [key, text] : unparsed_cursors_)
    json[fmt::format("{}/{}", key.first, key.second)] = nlohmann::json::parse(text);
  return uninitialized_cursor_.value_or(json.dump() + "\n");
}

std::string ReleaseFeed::encode_legacy_cursor() const {
  auto json = nlohmann::json::object();
  for (const auto& [key, cursor] : cursors_)
    json[fmt::format("{}/{}", key.first, key.second)] = encode_mark(cursor.heads);
  return json.dump() + "\n";
}

LogHeads ReleaseFeed::get_heads() const {
  LogHeads heads;
  for (const auto& [key, cursor] : cursors_) heads[key] = cursor.heads;
  return heads;
}

Result<std::vector<std::string>> ReleaseFeed::list_tenants(std::size_t store_index) {
  return tenant_ ? std::vector{*tenant_} : list_log_tenants(*stores_[store_index].backend);
}

ReleaseLogReader& ReleaseFeed::get_reader(const LogKey& key) {
  return readers_.try_emplace(key, *stores_[key.first].backend, key.second, cursors_[key].heads, thread_count_)
      .first->second;
}

void ReleaseFeed::advance_cursor(const LogKey& key) {
  advance_log_cursor(cursors_[key], readers_.at(key).get_cursor(), *stores_[key.first].backend, key.second);
}

Result<> ReleaseFeed::initialize_cursor() {
  for (std::size_t index = 0; index < (tolerates_failed_stores_ ? 1 : stores_.size()); ++index) {
    RETURN_IF_ERROR(open_store(index));
    RETURN_IF_ERROR(initialize_store(index));
  }
  uninitialized_cursor_.reset();
  return {};
}

Result<> ReleaseFeed::initialize_store(std::size_t store_index) {
  const bool is_new = new_stores_.contains(store_index);
  if (!is_new && !legacy_stores_.contains(store_index)) return {};
  std::erase_if(readers_, [&](const auto& entry) { return entry.first.first == store_index; });
  ASSIGN_OR_RETURN(const auto tenants, list_tenants(store_index));
  for (const std::string& tenant : tenants) {
    ReleaseLogReader& reader = get_reader({store_index, tenant});
    RETURN_IF_ERROR(is_new ? reader.skip_early_releases(*start_time_) : reader.skip_superseded_chains());
  }
  RETURN_IF_ERROR(check_stores({&stores_[store_index], 1}));
  for (const std::string& tenant : tenants) advance_cursor({store_index, tenant});
  new_stores_.erase(store_index);
  legacy_stores_.erase(store_index);
  return {};
}

Result<> ReleaseFeed::check_log_ends(std::map<LogKey, ReleaseLogPage>& pages) {
  if (!checks_log_ends_) return {};
  for (auto& [key, page] : pages) {
    for (const HistoryChain& chain : page.closed_chains) {
      ASSIGN_OR_RETURN(const UnloggedReleases unlogged,
                       LogEndCheck(*stores_[key.first].backend).find_unlogged_releases(key.second, chain));
      has_passed_gap_ |= !unlogged.releases.empty();
      if (!unlogged.releases.empty() && !unlogged.has_gap)  // A gap has its own report.
        page.losses.push_back(fmt::format("the last entry of {}/{}/{}", kLogArea, key.second, get_chain_name(chain)));
    }
  }
  return {};
}

Result<std::vector<std::string>> ReleaseFeed::list_unlogged_last_files(LogHeads& checked_heads) {
  std::vector<std::string> file_ids;
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    StoreBackend& backend = *stores_[index].backend;
    const LogKey key(index, *tenant_);
    HistoryHeads& heads = checked_heads[key];
    LogEndCheck check(backend, heads);
    ASSIGN_OR_RETURN(const auto chains, list_log_chains(backend, *tenant_));
    const HistoryHeads& read_heads = get_reader(key).get_cursor();
    for (const auto& [chain, end_number] : chains) {
      const std::uint64_t number = read_heads.contains(chain) ? read_heads.at(chain) : 0;
      // A closing entry that has taken a lost number before the cursor is never read.
      if (end_number && *end_number >= number) {
        heads.erase(chain);
        continue;
      }
      ASSIGN_OR_RETURN(const std::uint64_t history_head, check.find_compared_head(chain));
      if (history_head <= heads[chain]) continue;
      // A log entry precedes its history entry, so this feed has read each that exists unless the chain continues.
      ASSIGN_OR_RETURN(const bool has_next_entry, backend.has_entry(get_log_key(*tenant_, chain, number + 1)));
      if (has_next_entry) continue;
      ASSIGN_OR_RETURN(const UnloggedReleases unlogged, check.find_unlogged_releases(*tenant_, chain, number));
      for (const LedgerRecord& record : unlogged.releases) {
        if (record.release->release_time >= start_time_) file_ids.push_back(record.key.file.file_id);
      }
      if (unlogged.is_complete) heads[chain] = history_head;
    }
  }
  RETURN_IF_ERROR(check_stores(stores_));
  return file_ids;
}

Result<> ReleaseFeed::read_store(std::size_t store_index, std::vector<LedgerRecord>& releases) {
  if (skipped_stores_.contains(store_index)) return {};
  const auto record_failure = [&](const Error& error) {
    if (store_index > 0) failed_stores_.insert(store_index);
    return error;
  };
  RETURN_IF_ERROR(open_store(store_index).map_error(record_failure));
  RETURN_IF_ERROR(initialize_store(store_index).map_error(record_failure));
  ASSIGN_OR_RETURN(const auto tenants, list_tenants(store_index));
  std::map<LogKey, ReleaseLogPage> pages;
  BatchResults results(tenants.size());
  results.apply_step([&](std::size_t index) {
    const LogKey key(store_index, tenants[index]);
    ReleaseLogReader& reader = get_reader(key);
    if (max_heads_) reader.set_limit((*max_heads_)[key], hold_period_);
    return reader.is_at_limit() ? Result<>() : reader.extend_page(pages[key]);
  });
  if (max_heads_ && pages.empty()) return {};
  // The check follows the reads, so that nothing of another store advances the cursor.
  if (Result<> check = check_log_ends(pages).and_then([&] { return stores_[store_index].check->check_store(); });
      !check) {
    for (const auto& [key, page] : pages) readers_.erase(key);
    return check.map_error(record_failure);
  }
  for (auto& [key, page] : pages) {
    advance_cursor(key);
    for (LedgerRecord& record : page.releases) {
      if (has_cursor_ || record.release->release_time >= start_time_) releases.push_back(std::move(record));
    }
    if (prints_losses_) {
      for (const std::string& loss : page.losses) fmt::print(stderr, "crossflow: LOST: {}\n", loss);
    }
    loss_count_ += page.losses.size();
    has_passed_gap_ |= !page.losses.empty();
    has_more_pages_ |= !page.is_last;
  }
  return results.get_first_failure();
}

Result<std::vector<LedgerRecord>> ReleaseFeed::read_releases() {
  std::vector<LedgerRecord> releases;
  failed_stores_.clear();
  has_passed_gap_ = false;
  if (has_cursor_ && uninitialized_cursor_ && uninitialized_cursor_->empty() && start_time_ > WallTime::clock::now())
    return releases;
  if (uninitialized_cursor_) RETURN_IF_ERROR(initialize_cursor());
  for (has_more_pages_ = true; releases.empty() && std::exchange(has_more_pages_, false);) {
    BatchResults results(stores_.size());
    results.apply_step([&](std::size_t index) { return read_store(index, releases); });
    is_at_end_ = !has_more_pages_ && results.get_first_failure();
    if (releases.empty()) RETURN_IF_ERROR(results.get_first_failure());
  }
  if (!has_cursor_)
    std::ranges::stable_sort(releases, {}, [](const LedgerRecord& record) { return record.release->release_time; });
  // The chains of an earlier version can repeat a release. Version 0.1.0 used the same attempt IDs in each store.
  std::set<std::pair<FileKey, std::string>> attempts;
  std::erase_if(releases, [&](const LedgerRecord& record) {
    return !attempts.emplace(record.key.file, record.attempt_id).second;
  });
  return releases;
}

Result<> ReleaseFeed::check_completeness() const {
  for (const CheckedStore& store : stores_) {
    if (store.check) RETURN_IF_ERROR(store.check->check_log_import());
  }
  if (loss_count_ == 0) return {};
  return make_error(ErrorCode::Corrupt, "the release log has {} gaps; a plain 'releases list' reads the ledger instead",
                    loss_count_);
}

}  // namespace crossflow
