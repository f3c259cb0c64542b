#include "ground/catalog/catalog_state.hpp"

#include "ground/catalog/journal.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kUseNames[] = {"active", "draining", "retired", "lost"};

}  // namespace

std::string_view to_string(StoreUse use) { return kUseNames[static_cast<std::size_t>(use)]; }

bool StoreRow::may_lack_session(std::uint64_t session_id) const {
  return get_session_epoch(session_id) < adoption_epoch;
}

bool CatalogState::needs_second_copy(const std::string& tenant) const {
  const auto entry = copy_counts.find(copy_counts.contains(tenant) ? tenant : "");
  return entry != copy_counts.end() && entry->second > 1;
}

bool needs_second_store(const CopyCounts& copy_counts) {
  return std::ranges::any_of(copy_counts, [](const auto& entry) { return entry.second > 1; });
}

std::optional<std::size_t> find_active_store(const CatalogState& state) {
  const auto row = std::ranges::find(state.stores, StoreUse::Active, &StoreRow::use);
  return row == state.stores.end() ? std::nullopt : std::optional(row->identity.index);
}

Result<CatalogState> read_catalog_state(Database& database) {
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database.run_read(
          {{"SELECT epoch, claim_number, incarnation = get_incarnation(), is_recovered,"
            " complete_history_id = get_history_id(), fleet_id FROM catalog_state"},
           {"SELECT store_id, generation, creation_time_ms, identity_id, lineage_id, location, state,"
            " adoption_epoch, recorded_epoch, imported_epoch, is_challenged FROM stores ORDER BY store_id"},
           {"SELECT tenant, copy_count FROM copy_counts"}}));
  if (results[0].rows.empty()) return make_error(ErrorCode::Corrupt, "the table catalog_state is empty");
  const SqlRow& columns = results[0].rows[0];
  CatalogState state{columns[0].get_unsigned(),     columns[1].get_unsigned(),     columns[2].get_integer() != 0,
                     columns[3].get_integer() != 0, columns[4].get_integer() != 0, columns[5].get_text()};
  for (const SqlRow& row : results[1].rows) {
    const auto index = static_cast<std::uint32_t>(state.stores.size());
    if (row[0].get_unsigned() != index) return make_error(ErrorCode::Corrupt, "the table stores lacks store {}", index);
    state.stores.push_back({{index, kMaxStoreCount, row[1].get_unsigned(), row[2].get_unsigned(), row[3].get_unsigned(),
                             row[4].get_unsigned()},
                            row[5].get_text(),
                            static_cast<StoreUse>(std::ranges::find(kUseNames, row[6].get_text()) - kUseNames),
                            row[7].get_unsigned(),
                            row[8].get_unsigned(),
                            row[9].get_unsigned(),
                            row[10].get_integer() != 0});
  }
  for (const SqlRow& row : results[2].rows) state.copy_counts[row[0].get_text()] = row[1].get_unsigned();
  return state;
}

Statement make_epoch_assertion(std::uint64_t epoch) {
  return make_assertion("SELECT epoch = $1 AND incarnation = get_incarnation() FROM catalog_state", {epoch});
}

Result<> write_in_epoch(Database& database, std::uint64_t epoch, Statements statements) {
  statements.insert(statements.begin(), make_epoch_assertion(epoch));
  const TransactionResult results = database.run_write(statements);
  if (results) return {};
  if (results.error().code != ErrorCode::Conflict) return tl::make_unexpected(Error(results.error()));
  return make_error(ErrorCode::Unavailable, "epoch {} of the catalog has ended", epoch);
}

Statement make_store_update(const StoreRow& store) {
  const StoreIdentity& identity = store.identity;
  return {
      "INSERT INTO stores VALUES ($1, $2, $9, $3, $4, $5, $6, $7, $8, 0, '', 0) ON CONFLICT (store_id) DO UPDATE SET"
      " location = $2, generation = $3, creation_time_ms = $4, identity_id = $5, lineage_id = $6, adoption_epoch = $7,"
      " recorded_epoch = $8, state = $9, is_challenged = 0",
      {identity.index, store.location, identity.generation, identity.creation_time_ms, identity.id, identity.lineage_id,
       store.adoption_epoch, store.recorded_epoch, to_string(store.use)}};
}

}  // namespace crossflow
