#include "ground/catalog/journal.hpp"
#include "ground/queries/exported_log.hpp"

namespace crossflow {
namespace {

using exported_log::Head;
using exported_log::Page;

/// In one pass, so that a long log delays no other.
constexpr std::int64_t kMaxPageCount = 64;

void add_release(const CatalogReader& catalog, Page& page, ListedRelease listed) {
  Page::Release& release = *page.add_releases();
  if (!listed.record.release || listed.outcome == FileOutcome::Lost) return;
  const std::string certificate(as_string_view(std::exchange(listed.record.release->certificate, {})));
  release.set_certificate_index(std::ranges::find(page.certificates(), certificate) - page.certificates().begin());
  if (std::cmp_equal(release.certificate_index(), page.certificates_size())) page.add_certificates(certificate);
  release.set_manifest(encode_ledger_record(listed.record));
  release.set_store_id(static_cast<std::int64_t>(listed.record.store_index));
  for (const auto& [store_id, store_location] : catalog.get_store_locations()) {
    for (const auto& [location, path] : listed.copies) {
      if (location == store_location) (*release.mutable_copy_paths())[store_id] = path;
    }
  }
  page.set_max_release_time(
      std::max(page.max_release_time(), to_unix_microseconds(listed.record.release->release_time)));
}

/// Moves `head` into the epoch of `catalog`, and to the start of the first page that is not known to be current.
Result<> rewind_head(const CatalogReader& catalog, const std::string& tenant, Head& head) {
  const std::int64_t lineage_id = head.lineage_id();
  const std::int64_t epoch = head.epoch();
  if (lineage_id == catalog.get_lineage_id() && epoch > catalog.get_epoch())
    return make_error(ErrorCode::Unavailable, "the exported log of tenant {} is newer than the catalog", tenant);
  ASSIGN_OR_RETURN(
      const auto rows,
      catalog.read_rows({"SELECT epochs.epoch, COALESCE(last_sequence, 0), nonce FROM epochs LEFT JOIN cursor_limits"
                         " ON tenant = $1 AND cursor_limits.epoch = epochs.epoch",
                         {tenant}}));
  head.clear_cursor_limits();
  head.clear_epoch_nonces();
  for (const SqlRow& row : rows) {
    (*head.mutable_cursor_limits())[row[0].get_integer()] = row[1].get_integer();
    (*head.mutable_epoch_nonces())[row[0].get_integer()] = row[2].get_integer();
  }
  head.clear_store_locations();
  head.mutable_store_locations()->insert(catalog.get_store_locations().begin(), catalog.get_store_locations().end());
  // The copies of any page can have moved.
  if (head.retired_stores().size() != catalog.get_retired_stores().size()) head.clear_last_sequence();
  *head.mutable_retired_stores() = {catalog.get_retired_stores().begin(), catalog.get_retired_stores().end()};
  head.set_lineage_id(catalog.get_lineage_id());
  head.set_epoch(catalog.get_epoch());
  head.set_last_sequence(find_retained_sequence(head, lineage_id, epoch) / kExportedPageSize * kExportedPageSize);
  return {};
}

/// Another fleet's store can have a tenant of the same name, who must not get these manifests.
Result<> check_lineage(const CatalogReader& catalog, BlobStore& store) {
  ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
  if (!record || catalog.has_lineage_of(*record)) return {};
  return make_error(ErrorCode::Conflict, "{} is the store of another fleet", store.get_location());
}

struct ExportOutcome {
  std::int64_t last_sequence = -1;  ///< Of the stored head, if that is complete.
  bool was_current = false;
};

Result<ExportOutcome> export_log(const CatalogReader& catalog, BlobStore& store, const std::string& tenant,
                                 std::int64_t last_sequence, std::int64_t missing_file_count) {
  ASSIGN_OR_RETURN(const auto text, store.read_record(get_exported_key(tenant, "head")));
  Head head;
  if (!text || !parse_checked_record(*text, head)) head.Clear();
  // Files of any page have moved to their copies. An export that is running ends first.
  if (head.missing_file_count() != missing_file_count && (head.is_complete() || head.last_sequence() == 0)) {
    head.set_missing_file_count(missing_file_count);
    head.clear_last_sequence();
    head.clear_is_complete();
  }
  if (head.lineage_id() == catalog.get_lineage_id() && head.epoch() == catalog.get_epoch() &&
      head.last_sequence() >= last_sequence && head.is_complete())
    return ExportOutcome{head.last_sequence(), /*was_current=*/true};
  if (head.lineage_id() != catalog.get_lineage_id()) RETURN_IF_ERROR(check_lineage(catalog, store));
  RETURN_IF_ERROR(rewind_head(catalog, tenant, head));
  head.set_is_complete(false);
  Page& page = *head.mutable_last_page();
  page.clear_releases();
  page.set_epoch(catalog.get_epoch());
  for (std::int64_t page_count = 0; page_count < kMaxPageCount && !head.is_complete(); ++page_count) {
    const std::int64_t start = head.last_sequence();
    ASSIGN_OR_RETURN(const auto rows,
                     catalog.read_rows(CatalogReader::make_log_query(tenant, start, kExportedPageSize)));
    page.clear_certificates();
    for (const SqlRow& row : rows) {
      ASSIGN_OR_RETURN(ListedRelease release, catalog.parse_release(row));
      add_release(catalog, page, std::move(release));
    }
    head.set_last_sequence(start + page.releases_size());
    head.set_is_complete(page.releases_size() < kExportedPageSize);
    if (head.is_complete()) break;
    RETURN_IF_ERROR(
        store.replace_record(get_exported_key(tenant, start / kExportedPageSize), encode_checked_record(page)));
    page.clear_releases();
  }
  RETURN_IF_ERROR(store.replace_record(get_exported_key(tenant, "head"), encode_checked_record(head)));
  return ExportOutcome{head.is_complete() && head.missing_file_count() == missing_file_count ? head.last_sequence()
                                                                                             : -1};
}

}  // namespace

std::int64_t find_retained_sequence(const Head& head, std::int64_t lineage_id, std::int64_t epoch) {
  std::int64_t sequence = lineage_id == head.lineage_id() ? head.last_sequence() : 0;
  for (const auto& [later_epoch, limit] : head.cursor_limits()) {
    if (later_epoch > epoch) sequence = std::min(sequence, limit);
  }
  return sequence;
}

Result<> LogExporter::count_missing_files(const CatalogReader& catalog) {
  ASSIGN_OR_RETURN(const auto total, catalog.read_rows({"SELECT COUNT(*) FROM missing_files"}));
  if (total.at(0)[0] == missing_file_count_) return {};
  ASSIGN_OR_RETURN(const auto rows, catalog.read_rows({"SELECT tenant, COUNT(*) FROM missing_files CROSS JOIN files"
                                                       " WHERE files.file_number = missing_files.file_number"
                                                       " GROUP BY tenant"}));
  for (auto& [tenant, state] : tenants_) state.needs_head_check |= std::exchange(state.missing_file_count, 0) > 0;
  for (const SqlRow& row : rows)
    tenants_[row[0].get_text()] = {.needs_head_check = true, .missing_file_count = row[1].get_integer()};
  missing_file_count_ = total[0][0].get_integer();
  return {};
}

Result<> LogExporter::export_logs(const CatalogReader& catalog, bool is_last_pass) {
  ++pass_number_;
  ASSIGN_OR_RETURN(BlobStore* const store, catalog.get_first_store());
  ASSIGN_OR_RETURN(auto tenants, store->is_remote() ? catalog.select_tenants(std::nullopt)
                                                    : store->list_entries(std::string(kExportedLogArea)));
  std::erase_if(tenants, [](const std::string& tenant) { return !validate_tenant_name(tenant); });
  if (!tenants.empty() && pass_number_ % kHeadCheckPassCount == 0)
    tenants_[tenants[pass_number_ / kHeadCheckPassCount % tenants.size()]].needs_head_check = true;
  std::erase_if(tenants, [&](const std::string& tenant) {
    return !is_last_pass && pass_number_ < tenants_[tenant].next_pass_number;
  });
  if (tenants.empty()) return {};
  RETURN_IF_ERROR(count_missing_files(catalog));
  Statements statements;
  for (const std::string& tenant : tenants)
    statements.push_back({fmt::format("SELECT {}", kLastSequenceSql), {tenant}});
  ASSIGN_OR_RETURN(const StatementResults results, catalog.run_read(std::move(statements)));
  std::vector<std::pair<std::string, std::int64_t>> jobs;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    const std::int64_t last_sequence = results[index].rows[0][0].get_integer();
    TenantState& state = tenants_[tenants[index]];
    if (std::exchange(state.needs_head_check, false) || state.position != std::pair(catalog.get_epoch(), last_sequence))
      jobs.emplace_back(tenants[index], last_sequence);
  }
  if (jobs.empty()) return {};
  RETURN_IF_ERROR(check_presence(*store));
  const auto run_job = [&](std::size_t index) {
    const auto& [tenant, last_sequence] = jobs[index];
    TenantState& state = tenants_.at(tenant);
    const Result<ExportOutcome> result =
        export_log(CatalogReader(catalog), *store, tenant, last_sequence, state.missing_file_count);
    const ExportOutcome outcome = result.value_or(ExportOutcome());
    const std::pair position(catalog.get_epoch(), outcome.last_sequence);
    if (std::exchange(state.position, position) == position && outcome.was_current) return Result<>();
    state.skipped_pass_count =
        outcome.was_current ? std::min(2 * state.skipped_pass_count + 1, kMaxSkippedPassCount) : 0;
    state.next_pass_number = pass_number_ + 1 + state.skipped_pass_count;
    return result.map([](ExportOutcome) {});
  };
  return run_in_parallel(jobs.size(), run_job, store->get_max_caller_count()).get_first_failure();
}

}  // namespace crossflow
