#include <thread>
#include <unordered_map>

#include "base/naming/s3_scheme.hpp"
#include "ground/catalog/catalog_state.hpp"
#include "ground/catalog/journal.hpp"
#include "ground/queries/cursor_text.hpp"
#include "ground/queries/exported_log.hpp"
#include "ground/queries/release_index.hpp"
#include "ground/queries/usage_output.hpp"

namespace crossflow {
namespace {

using exported_log::Head;
using exported_log::Page;

constexpr std::size_t kMaxCachedPageCount = 64;
/// Longer than the longest pause of an exporter.
constexpr Duration kExportTimeout = 15s;

class ExportedLogSource final : public ReleaseSource {
 public:
  ExportedLogSource(std::unique_ptr<BlobStore> store, std::string tenant, CatalogReader::StoreLocations locations,
                    bool waits_for_export)
      : store_(std::move(store)),
        tenant_(std::move(tenant)),
        locations_(std::move(locations)),
        start_time_(waits_for_export ? TimePoint::clock::now() : TimePoint::min()) {}

  Result<ReleasePage> read_page(const ReleaseQuery& query) override {
    wait_for_export();
    return query.order == ReleaseOrder::Log ? read_log_page(query) : read_time_page(query);
  }

  Result<ListedRelease> read_release(const FileKey& key) override {
    RETURN_IF_ERROR(validate_file_key(key));
    if (Result<ListedRelease> release = find_release(key)) return release;
    for (wait_for_export();; std::this_thread::sleep_for(kLogExportInterval)) {
      Result<ListedRelease> release = find_release(key);
      if (release || release.error().code != ErrorCode::NotFound || !is_published(key)) return release;
      if (TimePoint::clock::now() < start_time_ + kExportTimeout) continue;
      return make_error(ErrorCode::Unavailable, R"(file ID "{}" is in the store, but not yet in the log of tenant {})",
                        key.file_id, tenant_);
    }
  }

  Result<std::string> read_usage(const std::optional<std::string>& /*tenant*/, Period period) override {
    wait_for_export();
    std::vector<UsageSample> samples;
    RETURN_IF_ERROR(visit_releases({.period = period}, [&](std::int64_t sequence, const ReleaseInfo& release) {
      samples.push_back(make_usage_sample(sequence, release));
    }));
    UsageReport report;
    if (!samples.empty()) report.tenants.push_back({tenant_, compute_totals(samples)});
    return encode_usage_response(report);
  }

 private:
  /// The log of a retired store is complete, but gets no new release.
  Result<> follow_successors() {
    for (std::size_t count = 0; count < kMaxStoreCount; ++count) {
      // A bucket may deny the read of an absent key.
      const auto location = store_->read_record(get_exported_key(tenant_, kLogSuccessorName)).value_or(std::nullopt);
      if (!location) break;
      ASSIGN_OR_RETURN(store_, open_blob_store(*location, {}));
    }
    return {};
  }

  /// Fails with Unavailable while the log is incomplete.
  Result<> read_head() {
    RETURN_IF_ERROR(follow_successors());
    const std::string key = get_exported_key(tenant_, "head");
    auto text = store_->read_record(key);
    // A bucket denies the read of an absent key to a user whose listings are limited to a prefix.
    const bool is_empty = (!text || !*text) && store_->is_remote() &&
                          store_->list_entries(get_parent_path(key)) == std::vector<std::string>();
    if (is_empty) text = std::nullopt;
    RETURN_IF_ERROR(text);
    Head head;
    head.set_is_complete(is_empty);  // A bucket has a head only after the first release.
    if (*text && !parse_checked_record(**text, head)) return make_damage_error(key);
    if (!head.is_complete()) {
      return make_error(
          ErrorCode::Unavailable,
          "{} has no complete log of tenant {}; it needs 'crossflow tenant grant' and a running ground node",
          store_->get_location(), tenant_);
    }
    if (head.epoch() != head_.epoch() || head.lineage_id() != head_.lineage_id() ||
        (*head.mutable_epoch_nonces())[head.epoch()] != (*head_.mutable_epoch_nonces())[head.epoch()] ||
        head.last_sequence() < indexed_range_.second) {
      pages_.clear();
      sequences_.clear();
      indexed_range_ = {};
    }
    head_ = std::move(head);
    locations_.insert(head_.store_locations().begin(), head_.store_locations().end());
    return {};
  }

  /// On an idle store, the log then has each release whose receipt preceded the command.
  void wait_for_export() const { std::this_thread::sleep_until(start_time_ + 2 * kLogExportInterval); }

  /// Only a directory store can tell, because an object can exist without a release.
  [[nodiscard]] bool is_published(const FileKey& key) const {
    return std::ranges::any_of(locations_, [&](const auto& entry) {
      return !entry.second.starts_with(kS3Scheme) &&
             get_posix_file_system().has_path(fmt::format("{}/{}/{}", entry.second, tenant_, key.file_id)) == true;
    });
  }

  Result<ListedRelease> find_release(const FileKey& key) {
    if (!sequences_.contains(key.file_id)) RETURN_IF_ERROR(read_head());
    if (indexed_range_.first == indexed_range_.second) indexed_range_ = {head_.last_sequence(), head_.last_sequence()};
    auto& [start, end] = indexed_range_;
    while (end < head_.last_sequence() || (start > 0 && !sequences_.contains(key.file_id))) {
      const bool is_new = end < head_.last_sequence();
      const std::int64_t sequence = is_new ? end + 1 : start;
      ASSIGN_OR_RETURN(const auto release, read_entry(sequence));
      is_new ? ++end : --start;
      if (!release) continue;
      std::int64_t& latest_sequence = sequences_[release->record.key.file.file_id];
      latest_sequence = std::max(latest_sequence, sequence);
    }
    ASSIGN_OR_RETURN(auto release,
                     sequences_.contains(key.file_id) ? read_entry(sequences_.at(key.file_id)) : std::nullopt);
    if (release) return std::move(*release);
    return make_error(ErrorCode::NotFound, R"(file ID "{}" of tenant "{}" has not been released)", key.file_id,
                      tenant_);
  }

  [[nodiscard]] tl::unexpected<Error> make_damage_error(const std::string& key) const {
    return make_error(ErrorCode::Corrupt, "{}/{}/{} is absent or damaged; the operator must remove the head beside it",
                      store_->get_location(), kStoreStateDirectory, key);
  }

  Result<const Page*> load_page(std::int64_t index) {
    if (index == head_.last_sequence() / kExportedPageSize) return &head_.last_page();
    if (pages_.contains(index)) return &pages_.at(index);
    const std::string key = get_exported_key(tenant_, index);
    ASSIGN_OR_RETURN(const auto text, store_->read_record(key));
    Page page;
    // A delayed write of an earlier epoch can replace a page whose releases a recovery has renumbered.
    if (!text || !parse_checked_record(*text, page) ||
        find_retained_sequence(head_, head_.lineage_id(), page.epoch()) < (index + 1) * kExportedPageSize)
      return make_damage_error(key);
    if (pages_.size() == kMaxCachedPageCount) pages_.clear();
    return &(pages_[index] = std::move(page));
  }

  /// Returns nullopt for a lost release.
  Result<std::optional<ListedRelease>> read_entry(std::int64_t sequence) {
    ASSIGN_OR_RETURN(const Page* const page, load_page((sequence - 1) / kExportedPageSize));
    const auto index = static_cast<int>((sequence - 1) % kExportedPageSize);
    if (index < page->releases_size() && page->releases(index).manifest().empty()) return std::nullopt;
    const Page::Release& entry =
        index < page->releases_size() ? page->releases(index) : Page::Release::default_instance();
    Result<LedgerRecord> record = parse_ledger_record(entry.manifest());
    if (!record || !record->release || std::cmp_greater_equal(entry.certificate_index(), page->certificates_size()))
      return make_damage_error(get_exported_key(tenant_, (sequence - 1) / kExportedPageSize));
    record->release->certificate =
        to_bytes(as_byte_view(page->certificates(static_cast<int>(entry.certificate_index()))));
    const bool is_retired = head_.retired_stores().contains(entry.store_id());
    ListedRelease release{.record = std::move(*record),
                          .store_location = locations_[entry.store_id()],
                          .is_missing = is_retired && head_.retired_stores().at(entry.store_id()),
                          .is_store_retired = is_retired};
    for (const auto& [store_id, path] : entry.copy_paths()) release.copies.emplace_back(locations_[store_id], path);
    return release;
  }

  /// Returns a sequence number up to which all releases precede `time`.
  Result<std::int64_t> find_start_sequence(std::int64_t time) {
    std::int64_t first = 0;
    for (std::int64_t last = time > 0 ? head_.last_sequence() / kExportedPageSize : 0; first < last;) {
      const std::int64_t middle = (first + last) / 2;
      ASSIGN_OR_RETURN(const Page* const page, load_page(middle));
      page->max_release_time() < time ? first = middle + 1 : last = middle;
    }
    return first * kExportedPageSize;
  }

  Result<> visit_releases(const ReleaseFilter& filter,
                          const std::function<void(std::int64_t, const ReleaseInfo&)>& visit) {
    RETURN_IF_ERROR(read_head());
    ASSIGN_OR_RETURN(std::int64_t sequence, find_start_sequence(to_unix_microseconds(filter.period.start_time)));
    while (++sequence <= head_.last_sequence()) {
      ASSIGN_OR_RETURN(const auto listed, read_entry(sequence));
      if (!listed) continue;
      const ReleaseInfo& release = *listed->record.release;
      if (release.release_time >= filter.period.start_time && release.release_time < filter.period.end_time &&
          filter.matches_attributes(release))
        visit(sequence, release);
    }
    return {};
  }

  /// The first page sorts the selection, and each cursor only says that another follows.
  Result<ReleasePage> read_time_page(const ReleaseQuery& query) {
    if (query.cursor.empty()) {
      selection_.clear();
      RETURN_IF_ERROR(visit_releases(query.filter, [&](std::int64_t sequence, const ReleaseInfo& release) {
        selection_.emplace_back(release.release_time, sequence);
      }));
      std::ranges::sort(selection_, std::greater());
    }
    ReleasePage page{.cursor = "next"};
    for (; !selection_.empty() && page.releases.size() < query.max_count; selection_.pop_back()) {
      ASSIGN_OR_RETURN(auto release, read_entry(selection_.back().second));
      if (release) page.releases.push_back(std::move(*release));
    }
    page.has_more = !selection_.empty();
    return page;
  }

  /// Its cursors are interchangeable with those of a catalog.
  Result<ReleasePage> read_log_page(const ReleaseQuery& query) {
    ASSIGN_OR_RETURN(cursors::LogCursor cursor, parse_log_cursor(query, *store_));
    RETURN_IF_ERROR(read_head());
    ReleasePage page{.cursor = query.cursor};
    if (head_.epoch() == 0 && !query.cursor.empty()) return page;  // The bucket has no head.
    RETURN_IF_ERROR(advance_epoch(cursor, head_.lineage_id(), std::max<std::int64_t>(head_.epoch(), 1),
                                  head_.epoch_nonces(), tenant_, [&](const std::string&, std::int64_t epoch) {
                                    return find_retained_sequence(head_, head_.lineage_id(), epoch);
                                  }));
    auto& positions = *cursor.mutable_positions();
    if (!positions.contains(tenant_) && head_.last_page().max_release_time() >= cursor.start_time()) {
      ASSIGN_OR_RETURN(const std::int64_t sequence, find_start_sequence(cursor.start_time()));
      positions[tenant_].set_sequence(sequence);
      positions[tenant_].set_start_sequence(head_.last_sequence());
    }
    for (std::size_t count = 0; positions.contains(tenant_) && positions[tenant_].sequence() < head_.last_sequence();
         ++count) {
      page.has_more = count == query.max_count;
      if (page.has_more) break;
      const std::int64_t sequence = positions[tenant_].sequence() + 1;
      ASSIGN_OR_RETURN(auto release, read_entry(sequence));
      positions[tenant_].set_sequence(sequence);
      if (release && is_selected(*release, cursor, query.filter)) page.releases.push_back(std::move(*release));
    }
    page.cursor = encode_cursor(cursor);
    return page;
  }

  std::unique_ptr<BlobStore> store_;
  const std::string tenant_;
  CatalogReader::StoreLocations locations_;
  const TimePoint start_time_;  // TimePoint::min() if no call waits.
  Head head_;
  std::map<std::int64_t, Page> pages_;
  std::vector<std::pair<WallTime, std::int64_t>> selection_;  // The rest of a listing, latest first.
  std::unordered_map<std::string, std::int64_t> sequences_;   // By file ID, of the releases in indexed_range_.
  std::pair<std::int64_t, std::int64_t> indexed_range_;       // It excludes its start.
};

}  // namespace

Result<std::unique_ptr<ReleaseSource>> open_exported_log(std::unique_ptr<BlobStore> store, const std::string& tenant,
                                                         CatalogReader::StoreLocations store_locations,
                                                         bool waits_for_export) {
  RETURN_IF_ERROR(validate_tenant_name(tenant));
  return std::make_unique<ExportedLogSource>(std::move(store), tenant, std::move(store_locations), waits_for_export);
}

}  // namespace crossflow
