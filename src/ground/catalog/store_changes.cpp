// The part of Recovery that adds and retires stores. Each change starts an epoch, whose records tell a rebuild of it.
#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/recovery.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

/// For each tenant. Each object costs a request.
constexpr std::size_t kMaxInspectedObjectCount = 200;

/// A bucket also has the second copies, and the objects of interrupted releases whose claims a catalog has lost.
Result<std::size_t> count_released_objects(Database& database, BlobStore& store, std::size_t store_index,
                                           const std::string& tenant, const std::vector<std::string>& file_ids) {
  std::size_t count = 0;
  for (const std::string& file_id : std::set(file_ids.begin(), file_ids.end())) {
    ASSIGN_OR_RETURN(const auto rows,
                     database.read_rows({"SELECT attempt_id FROM files WHERE tenant = $1 AND file_id = $2"
                                         " AND outcome <> 'lost' AND store_id = $3",
                                         {tenant, file_id, store_index}}));
    if (rows.empty()) continue;
    ASSIGN_OR_RETURN(const bool exists,
                     store.has_record(Attempt{{tenant, file_id}, rows[0][0].get_text()}.get_key(kObjectArea)));
    count += exists ? 1 : 0;
  }
  return count;
}

/// Says what keeps a draining store from its retirement. Fails unless the store is the fleet's.
Result<Retirement> count_remaining_files(Database& database, BlobStore& store, const StoreRow& row) {
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database.run_read(
          {{"SELECT tenant FROM tenants UNION SELECT tenant FROM unlisted_files"},
           {"SELECT COUNT(*) FROM uploads WHERE store_id = $1 AND staging_hash IS NOT NULL", {row.identity.index}},
           // The copy of a proposal that has failed stays behind.
           {"SELECT tenant, COUNT(*), COUNT((SELECT 1 FROM files WHERE files.tenant = copies.tenant AND files.file_id ="
            " copies.file_id AND outcome <> 'lost')) FROM copies WHERE due_time IS NOT NULL AND store_id = $1 AND "
            "attempt_id <> '' GROUP BY tenant",
            {row.identity.index}},
           {"SELECT 1 FROM journal_gaps WHERE store_id = $1 LIMIT 1", {row.identity.index}}}));
  Retirement retirement{.use = row.use, .upload_count = results[1].rows[0][0].get_unsigned()};
  std::map<std::string, std::size_t> copy_counts;
  for (const SqlRow& tenant : results[2].rows) {
    copy_counts[tenant[0].get_text()] = tenant[1].get_unsigned();
    retirement.copy_count += tenant[2].get_unsigned();
  }
  for (const SqlRow& tenant : results[0].rows) {
    const std::string& name = tenant[0].get_text();
    ASSIGN_OR_RETURN(const auto file_ids, store.list_releases(name));
    std::size_t count = file_ids.size();
    if (store.is_remote()) count -= std::min(count, copy_counts[name]);  // They share one prefix.
    // After a gap, an object without a row can be a release.
    if (store.is_remote() && file_ids.size() <= kMaxInspectedObjectCount && results[3].rows.empty()) {
      ASSIGN_OR_RETURN(count, count_released_objects(database, store, row.identity.index, name, file_ids));
    }
    if (count > 0) retirement.release_counts[name] = count;
  }
  std::optional<EntryName> latest_entry;  // An empty mount point has no files either.
  return check_store(database, store, row, latest_entry).map([&] { return retirement; });
}

/// A repair moves a damaged release before it records that. Once the store is retired, an absent file without that
/// record counts as taken, and loses its copy.
Result<> record_quarantined_files(Database& database, BlobStore& store, std::uint64_t epoch) {
  ASSIGN_OR_RETURN(const auto tenants, store.list_entries(std::string(kDamageArea)));
  Statements statements;
  for (const std::string& tenant : tenants) {
    if (!validate_tenant_name(tenant)) continue;
    ASSIGN_OR_RETURN(const auto names, store.list_entries(fmt::format("{}/{}", kDamageArea, tenant)));
    for (const std::string& name : names) {
      const FileKey key{tenant, name.substr(0, name.rfind('.'))};
      if (!validate_file_key(key) || !validate_utf8("a name", name)) continue;
      statements.insert(
          statements.end(),
          {{"INSERT INTO missing_files SELECT file_number FROM files WHERE tenant = $1 AND file_id = $2"
            " AND outcome <> 'lost' AND file_id || '.' || attempt_id = $3 AND EXISTS (SELECT 1 FROM copies"
            " WHERE tenant = $1 AND file_id = $2 AND due_time IS NOT NULL) ON CONFLICT DO NOTHING",
            {tenant, key.file_id, name}},
           make_archive_invalidation(key),
           make_copy_check(key)});
    }
  }
  return statements.empty() ? Result<>() : write_in_epoch(database, epoch, std::move(statements));
}

void add_upload_removal(std::size_t store_index, Statements& statements) {
  statements.push_back({"UPDATE uploads SET staging_hash = NULL WHERE store_id = $1", {store_index}});  // Locks them.
  statements.push_back(
      {"DELETE FROM segments WHERE upload_id IN (SELECT upload_id FROM uploads WHERE store_id = $1)", {store_index}});
  statements.push_back({"DELETE FROM uploads WHERE store_id = $1", {store_index}});
}

/// Otherwise a tenant that names the retired store would see no new release, and no error.
Result<> redirect_exported_logs(Database& database, BlobStore& store, const CatalogState& state, std::size_t index) {
  std::optional<EntryName> latest_entry;
  if (!check_store(database, store, state.stores[index], latest_entry)) return {};  // It has been removed.
  const auto successor = std::ranges::find_if(state.stores, &StoreRow::is_in_service);
  ASSIGN_OR_RETURN(const auto tenants, store.list_entries(std::string(kExportedLogArea)));
  for (const std::string& tenant : tenants) {
    if (!validate_tenant_name(tenant)) continue;
    RETURN_IF_ERROR(store.replace_record(fmt::format("{}/{}/{}", kExportedLogArea, tenant, kLogSuccessorName),
                                         successor->location));
  }
  return {};
}

}  // namespace

void Recovery::add_store_loss(std::size_t store_index, Statements& statements) {
  add_upload_removal(store_index, statements);
  statements.push_back(make_copy_invalidation(store_index, /*is_loss=*/true));
}

Result<> Recovery::set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count,
                                  const KnownStores& known, WallTime now) {
  ASSIGN_OR_RETURN(CatalogState state, open_catalog(known, now));
  const auto active_count = std::ranges::count(state.stores, StoreUse::Active, &StoreRow::use);
  if (count > 1U && active_count < 2)
    return make_error(ErrorCode::Conflict,
                      "{} copies need as many stores that take new files, but the fleet has {}; run "
                      "'crossflow store add' first",
                      *count, active_count);
  CopyCounts counts = state.copy_counts;
  counts.try_emplace("", 1);
  counts[tenant] = count.value_or(1);
  if (!count && !tenant.empty()) counts.erase(tenant);
  if (counts == state.copy_counts) return {};
  state.copy_counts = counts;
  // The new epoch ends the sessions, so no later file is released with the previous count.
  ASSIGN_OR_RETURN(state, change_store(state, state.stores[0], known, now, {{"DELETE FROM copy_scans"}}));
  if (state.copy_counts == counts) return {};
  return make_error(ErrorCode::Unavailable, "the catalog has changed meanwhile; repeat the command");
}

Result<CatalogState> Recovery::change_store(CatalogState state, const StoreRow& row, const KnownStores& known,
                                            WallTime now, Statements statements) {
  const std::size_t index = row.identity.index;
  state.stores.resize(std::max(state.stores.size(), index + 1));
  state.stores[index] = row;
  statements.insert(statements.end(), {make_epoch_assertion(state.epoch), make_mirror_check()});
  RETURN_IF_ERROR(start_epoch(state, state.epoch + 1, std::move(statements)));
  ASSIGN_OR_RETURN(state, open_catalog(known, now));
  if (index < state.stores.size() && state.stores[index].identity == row.identity && state.stores[index].use == row.use)
    return state;
  return make_error(ErrorCode::Unavailable, "the catalog has changed meanwhile; repeat the command");
}

Result<std::size_t> Recovery::add_store(const std::string& name, const KnownStores& known, WallTime now) {
  ASSIGN_OR_RETURN(const CatalogState state, open_catalog(known, now));
  ASSIGN_OR_RETURN(const CatalogLocation location, locations_.open_location(name));
  BlobStore& store = *location.store;
  for (StoreRow row : state.stores) {
    if (!row.is_in_service()) continue;
    const std::string own_name = locations_[row.identity.index].store->get_location();
    if (own_name == store.get_location()) {
      if (std::exchange(row.use, StoreUse::Active) != StoreUse::Active)
        RETURN_IF_ERROR(change_store(state, row, known, now));
      return row.identity.index;
    }
    if (store.get_location().starts_with(own_name + "/") || own_name.starts_with(store.get_location() + "/"))
      return make_error(ErrorCode::InvalidArgument, "it overlaps the store {}", own_name);
  }
  const std::size_t index = state.stores.size();
  if (index == kMaxStoreCount)
    return make_error(ErrorCode::InvalidArgument, "the fleet has had {} stores, which is the limit", index);
  StoreRow row = draw_store_row(index, now);
  ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
  ASSIGN_OR_RETURN(const auto nonces, database_.read_rows({"SELECT nonce FROM epochs WHERE epoch = $1",
                                                           {record ? record->epoch : state.epoch}}));
  // A record of this catalog with the next index is that of an interrupted call.
  if (record && (record->store_index != index || std::ranges::count(nonces, SqlRow{record->nonce}) == 0))
    return make_error(ErrorCode::Conflict, "it already holds a delivery store; name an empty location");
  if (record) row = record->stores[index];
  if (!record && location.authorize_creation) RETURN_IF_ERROR(location.authorize_creation(/*is_adoption=*/true));
  row.location = store.get_location();
  row.recorded_epoch = record ? record->epoch : state.epoch;
  // The store precedes its row, so that no node that lacks its volume creates it in a mount point.
  if (nonces.empty()) return make_error(ErrorCode::Unavailable, "the catalog has been restored");
  EpochRecord first_record{state.epoch, nonces[0][0].get_unsigned(), state.stores, index};
  first_record.stores.push_back(row);
  // An interrupted call may not have synced its record.
  RETURN_IF_ERROR(write_epoch_record(store, record.value_or(first_record), get_catalog_pointer(database_, location),
                                     /*may_create=*/true));
  RETURN_IF_ERROR(store.probe_write_access(1));
  return change_store(state, row, known, now).map([&](const CatalogState&) { return index; });
}

Result<Retirement> Recovery::retire_store(std::size_t store_index, bool is_lost, const KnownStores& known, WallTime now,
                                          Duration challenge_duration) {
  ASSIGN_OR_RETURN(CatalogState state, open_catalog(known, now));
  if (store_index >= state.stores.size())
    return make_error(ErrorCode::InvalidArgument, "index is {}, expected less than {}", store_index,
                      state.stores.size());
  StoreRow row = state.stores[store_index];
  const BatchResults checks = check_stores(state, {}, /*has_timeout=*/true);
  const auto successor = std::ranges::find_if(state.stores, [&](const StoreRow& other) {
    return other.use == StoreUse::Active && other.identity.index != store_index && checks[other.identity.index];
  });
  if (successor == state.stores.end())
    return make_error(ErrorCode::Conflict, "no other store works and takes new files; run 'crossflow store add' first");
  const std::size_t successor_index = successor->identity.index;
  const auto write_archives = [&](std::size_t index) {
    return complete_archives(database_, locations_, state, index, now);
  };
  Statements statements;

  if (row.is_in_service() && is_lost) {
    if (checks[store_index]) return make_error(ErrorCode::Conflict, "store {} works, so omit --lost", row.location);
    const std::vector<std::optional<EpochRecord>> records(state.stores.size());
    RETURN_IF_ERROR(challenge_stores(state, {{store_index, ""}}, records, challenge_duration));
    add_store_loss(store_index, statements);
    statements.push_back(make_archive_move(store_index, successor_index));
    row.use = StoreUse::Lost;
    ASSIGN_OR_RETURN(state, change_store(state, row, known, now, statements));
  }
  BlobStore& store = *locations_[store_index].store;
  if (row.use == StoreUse::Retired) RETURN_IF_ERROR(redirect_exported_logs(database_, store, state, store_index));
  if (!row.is_in_service()) return write_archives(successor_index).map([&] { return Retirement{row.use}; });

  RETURN_IF_ERROR(checks[store_index]);
  if (row.use == StoreUse::Active && needs_second_store(state.copy_counts) &&
      std::ranges::count(state.stores, StoreUse::Active, &StoreRow::use) <= 2)
    return make_error(ErrorCode::Conflict,
                      "files need two copies, and only one store would remain; run 'crossflow store add' or 'crossflow "
                      "store copies 1' first");
  const bool was_active = std::exchange(row.use, StoreUse::Draining) == StoreUse::Active;
  ASSIGN_OR_RETURN(Retirement retirement, count_remaining_files(database_, store, row));
  // The new epoch also closes the store's sessions, after which only an upload can add a file.
  if (was_active || retirement.is_empty()) {
    ASSIGN_OR_RETURN(state,
                     change_store(state, row, known, now, {make_copy_invalidation(store_index, /*is_loss=*/false)}));
    row = state.stores[store_index];
    ASSIGN_OR_RETURN(retirement, count_remaining_files(database_, store, row));
  }
  if (!retirement.is_empty()) return retirement;
  RETURN_IF_ERROR(record_quarantined_files(database_, store, state.epoch));
  RETURN_IF_ERROR(write_archives(store_index));  // That records what an earlier restore has lost.
  RETURN_IF_ERROR(write_in_epoch(database_, state.epoch,
                                 {make_archive_move(store_index, successor_index),
                                  // An interrupted call can have chosen another successor.
                                  {"UPDATE sessions SET archive_store_id = $2 WHERE store_id = $1 AND archive_time = 0",
                                   {store_index, successor_index}}}));
  RETURN_IF_ERROR(write_archives(successor_index));
  add_upload_removal(store_index, statements);
  statements.push_back(
      make_assertion("NOT EXISTS (SELECT 1 FROM sessions WHERE store_id = $1 AND (state <> 'closed' OR archive_time = "
                     "0 OR session_id > $2))",
                     {store_index, state.epoch << kSessionSequenceBits}));
  row.use = StoreUse::Retired;
  ASSIGN_OR_RETURN(state, change_store(state, row, known, now, std::move(statements)));
  return redirect_exported_logs(database_, store, state, store_index).map([] { return Retirement{StoreUse::Retired}; });
}

}  // namespace crossflow
