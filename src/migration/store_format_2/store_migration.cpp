#include "migration/store_format_2/store_migration.hpp"

#include "base/core/field_parser.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/database/schema.hpp"
#include "migration/store_format_2/journal_import.hpp"
#include "migration/store_format_2/legacy_operations.hpp"

namespace crossflow {
namespace {

/// The document `migration` exists from the registration of the stores until the import is verified.
constexpr char kIsMigrating[] = "EXISTS (SELECT 1 FROM documents WHERE name = 'migration')";
/// Each of these documents has the old identity of a store, and its heads after the fence.
constexpr char kHeadDocuments[] = "documents WHERE name > 'migrated-heads/' AND name < 'migrated-heads0'";

/// Returns what is wrong with the store `identity`, whose history ends at `heads`.
Result<> compare_with_fleet(const KnownStores& known, const StoreIdentity& identity, const HistoryHeads& heads) {
  KnownStores legacy_stores = known;
  std::erase_if(legacy_stores, [](const auto& store) { return store.first.count == kMaxStoreCount; });
  RETURN_IF_ERROR(check_store_identity(legacy_stores, identity));
  for (const auto& [chain, number] : legacy_stores[identity]) {
    if (!heads.contains(chain) || heads.at(chain) < number) {
      return make_error(ErrorCode::Conflict, "it is older than the fleet's receipts: its history lacks entry {} of {}",
                        number, get_chain_name(chain));
    }
  }
  return {};
}

class Migration {
 public:
  Migration(const CatalogSettings& settings, const KnownStores& known, const MigrationOptions& options)
      : settings_(settings), known_(known), options_(options) {}

  Result<LegacyStateCounts> run_steps() {
    RETURN_IF_ERROR(open_stores());
    if (!has_begun()) {
      const Result<> result = check_stores();
      // The fence of a concurrent migration makes the checks fail.
      if (!result && (!open_stores() || !has_begun())) RETURN_IF_ERROR(result);
    } else if (options_.is_dry_run) {
      return make_error(ErrorCode::InvalidArgument, "the migration has begun; finish it without --dry-run");
    }
    if (options_.is_dry_run) return counts_;
    const Result<> result = import_stores();
    // Once another process has finished, each transaction of this one fails.
    if (!result && is_migration_due(settings_) != false) RETURN_IF_ERROR(result);
    return counts_;
  }

 private:
  Result<> open_stores() {
    stores_.clear();
    for (const CatalogLocation& location : settings_.locations) {
      ASSIGN_OR_RETURN(LegacyStore store, LegacyStore::open(*location.store, stores_.size(), settings_.locations.size(),
                                                            options_.is_adoption));
      if (store.is_absent() && !options_.may_create)
        return store.make_refusal("it is empty. If it is lost for good, repeat the command with --create");
      if (store.is_absent() && location.authorize_creation)
        RETURN_IF_ERROR(location.authorize_creation(/*is_adoption=*/true));
      stores_.push_back(std::move(store));
    }
    return {};
  }

  /// Every store gets its record before any is fenced.
  [[nodiscard]] bool has_begun() const { return std::ranges::all_of(stores_, &LegacyStore::has_record); }

  Result<> read_histories() {
    histories_.clear();
    for (const LegacyStore& store : stores_) {
      ASSIGN_OR_RETURN(LegacyHistory history, store.read_history());
      const Result<> result = compare_with_fleet(known_, store.get_record().identity, history.heads);
      if (!result && !store.get_record().is_adopted) return store.make_refusal(result.error().message);
      histories_.push_back(std::move(history));
    }
    return {};
  }

  Result<> visit_tenants(const char* step, const std::function<Result<>(const std::string&)>& visit) {
    ASSIGN_OR_RETURN(auto tenants, list_delivery_tenants(stores_[0]));
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      ASSIGN_OR_RETURN(auto store_tenants, list_legacy_tenants(stores_[index], histories_[index]));
      tenants.merge(store_tenants);
    }
    counts_.clear();
    for (std::size_t number = 0; const std::string& tenant : tenants) {
      progress_ = fmt::format("{} tenant {} of {}", step, ++number, tenants.size());
      report_progress();
      RETURN_IF_ERROR(visit(tenant));
    }
    return {};
  }

  Result<> visit_files(const std::string& tenant, const LegacyFileVisitor& visit) {
    return visit_legacy_files(stores_, histories_, tenant, options_.stop_token, [&](std::span<LegacyFile> files) {
      for (const LegacyFile& file : files) ++counts_[file.state];
      return visit(files).map([&] { report_progress(); });
    });
  }

  void report_progress() const {
    std::uint64_t file_count = 0;
    for (const auto& [state, count] : counts_) file_count += count;
    options_.report_progress(fmt::format("{}, after {} files", progress_, file_count));
  }

  /// Reads everything that the import will, and writes nothing, so a refusal leaves the stores to the earlier version.
  Result<> check_stores() {
    const auto is_migrated = [](const auto& store) {
      return store.first.count == kMaxStoreCount && !store.second.empty();
    };
    if (std::ranges::any_of(known_, is_migrated) && !options_.is_adoption)
      return stores_[0].make_refusal("the fleet already delivers into a store that has a catalog");
    RETURN_IF_ERROR(read_histories());
    const auto discard_statement = [](const Statement&) { return Result<>(); };
    RETURN_IF_ERROR(convert_fleet_records(stores_[0], discard_statement));
    // By store: whether a tenant's latest release has a signature of this fleet. Unset if the store has no release.
    std::vector<std::optional<bool>> signatures(stores_.size());
    std::vector<std::uint64_t> file_counts(stores_.size());
    const auto check_tenant = [&](const std::string& tenant) -> Result<> {
      std::map<std::size_t, LedgerRecord> latest_records;
      RETURN_IF_ERROR(visit_files(tenant, [&](std::span<LegacyFile> files) {
        for (LegacyFile& file : files) {
          const std::size_t index = file.record.store_index;
          ++file_counts[index];
          if (file.record.release) latest_records[index] = std::move(file.record);
        }
        return Result<>();
      }));
      for (const auto& [index, record] : latest_records) {
        const ReleaseInfo& release = *record.release;
        signatures[index] = signatures[index] == true || is_signed(encode_release_statement(record.key, release),
                                                                   release.signature, release.certificate);
      }
      ASSIGN_OR_RETURN(const legacy_log::Index log_index, read_log_summaries(stores_, tenant));
      return start_delivery_conversion(stores_, tenant, log_index, discard_statement).map([](const auto&) {});
    };
    RETURN_IF_ERROR(visit_tenants("checking", check_tenant));
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      RETURN_IF_ERROR(check_space(stores_[index], file_counts[index]));
      if (options_.is_adoption) continue;
      RETURN_IF_ERROR(check_owner(stores_[index], signatures[index]));
      const HistoryHeads& heads = histories_[index].heads;
      if (options_.needs_single_node && stores_[index].is_shareable() && !heads.empty() &&
          heads.begin()->first.node != heads.rbegin()->first.node) {
        return make_error(ErrorCode::InvalidArgument,
                          "several ground nodes have used {}. Set store.catalog to a PostgreSQL URI on each; if they "
                          "all run on this machine, run 'crossflow store migrate' instead",
                          stores_[index].get_blobs().get_location());
      }
    }
    return {};
  }

  /// After the fence, no delivery could free space.
  static Result<> check_space(const LegacyStore& store, std::uint64_t file_count) {
    if (store.get_blobs().is_remote() || store.is_absent()) return {};
    const std::string location = store.get_blobs().get_location();
    ASSIGN_OR_RETURN(const std::uint64_t available_bytes, get_posix_file_system().get_available_bytes(location));
    const std::uint64_t needed_bytes = (2 << 20) + 1500 * file_count;  // The catalog may share the volume.
    if (available_bytes >= needed_bytes) return {};
    return make_error(ErrorCode::NoSpace, "the migration of {} needs {} free bytes, but it has {}", location,
                      needed_bytes, available_bytes);
  }

  [[nodiscard]] bool is_signed(ByteView message, ByteView signature, ByteView certificate) const {
    return options_.credentials->verify(SignaturePurpose::Release, message, signature, certificate).has_value();
  }

  Result<> check_owner(const LegacyStore& store, std::optional<bool> has_signed_release) const {
    if (has_signed_release == true || known_.contains(store.get_record().identity)) return {};
    ASSIGN_OR_RETURN(const auto text, store.read_record("identity/owner"));
    if (!text && !has_signed_release.has_value()) return {};
    std::string_view fields = text ? *text : std::string_view();
    const Bytes signature = parse_hex(take_field(fields, '\n')).value_or(Bytes());
    const Bytes certificate = parse_hex(take_field(fields, '\n')).value_or(Bytes());
    if (is_signed(as_byte_view(std::string_view("crossflow store owner")), signature, certificate)) return {};
    return store.make_refusal("no ground node of this fleet has signed it, and this node does not remember it");
  }

  /// The result has the count of all catalog stores, and replaces the old identity in every node's memory.
  [[nodiscard]] StoreRow draw_store_row(const LegacyStore& store) const {
    const StoreIdentity& previous = store.get_record().identity;
    StoreIdentity identity{
        .index = previous.index,
        .count = kMaxStoreCount,
        .creation_time_ms = static_cast<std::uint64_t>(WallTime::clock::now().time_since_epoch() / 1ms),
        .id = draw_secure_seed()};
    identity.lineage_id = previous.id != 0 ? previous.lineage_id : identity.id;
    for (const LegacyStore& other : stores_)
      identity.generation = std::max(identity.generation, other.get_record().identity.generation + 1);
    for (const auto& [other, heads] : known_) {
      identity.generation = std::max(identity.generation, other.generation + 1);
      if (other.index == identity.index && !known_.contains(previous)) identity.lineage_id = other.lineage_id;
    }
    return {.identity = identity, .location = store.get_blobs().get_location()};
  }

  /// Returns the nonce of the catalog's migration.
  Result<std::uint64_t> register_stores() {
    ASSIGN_OR_RETURN(const bool exists, settings_.find_database ? settings_.find_database() : true);
    if (!exists) RETURN_IF_ERROR(settings_.create_database(options_.is_adoption));
    RETURN_IF_ERROR(create_schema(database_));
    Statements statements{
        make_assertion("NOT EXISTS (SELECT 1 FROM stores)"),
        {"INSERT INTO documents VALUES ('migration', $1)", {as_byte_view(std::to_string(draw_secure_seed()))}}};
    std::uint64_t epoch = 0;
    for (const LegacyStore& store : stores_) {
      statements.push_back(make_store_update(draw_store_row(store)));
      ASSIGN_OR_RETURN(const std::uint64_t recorded_epoch, find_latest_epoch(store.get_blobs()));
      epoch = std::max(epoch, recorded_epoch);
    }
    statements.push_back({"UPDATE catalog_state SET epoch = $1", {epoch}});
    const TransactionResult results = database_.run_write(statements);
    if (!results && results.error().code != ErrorCode::Conflict) RETURN_IF_ERROR(results);
    ASSIGN_OR_RETURN(const auto rows, database_.read_rows({"SELECT body FROM documents WHERE name = 'migration'"}));
    std::string_view text = rows.empty() ? "" : as_string_view(rows[0][0].get_bytes());
    if (std::uint64_t nonce = 0; take_number(text, ' ', nonce)) return nonce;
    return make_error(ErrorCode::Unavailable, "the catalog {} is no longer empty", database_.get_name());
  }

  /// An adoption must not take the stores from a catalog that is in use, and lose the deliveries that it has recorded.
  Result<> check_other_catalog(std::uint64_t nonce) const {
    for (const LegacyStore& store : stores_) {
      ASSIGN_OR_RETURN(const bool is_unfinished, needs_migration(store.get_blobs()));
      if (is_unfinished || !store.has_record() || store.get_record().nonce == nonce) return {};
    }
    return make_error(ErrorCode::InvalidArgument,
                      "{} has been migrated into another catalog, which all ground nodes must share. Stop this node, "
                      "remove its unused catalog {}, and correct store.catalog",
                      stores_[0].get_blobs().get_location(), database_.get_name());
  }

  Result<> import_stores() {
    ASSIGN_OR_RETURN(const std::uint64_t nonce, register_stores());
    RETURN_IF_ERROR(check_other_catalog(nonce));
    ASSIGN_OR_RETURN(state_, read_catalog_state(database_));
    if (state_.stores.size() != stores_.size())
      return stores_[0].make_refusal(fmt::format("the catalog lists {} stores", state_.stores.size()));
    options_.report_progress("fencing the processes of earlier versions");
    for (LegacyStore& store : stores_) RETURN_IF_ERROR(store.bind_catalog(nonce, options_.is_adoption));
    for (LegacyStore& store : stores_) RETURN_IF_ERROR(store.fence_writers());
    RETURN_IF_ERROR(read_histories());
    RETURN_IF_ERROR(start_epoch());
    std::vector<JournalImport> imports;
    for (const StoreRow& row : state_.stores)
      imports.emplace_back(database_, stores_[row.identity.index], row, state_.epoch);
    RETURN_IF_ERROR(visit_tenants("importing", std::bind_front(&Migration::import_tenant, this, std::ref(imports))));
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      RETURN_IF_ERROR(abort_uploads(stores_[index]));
      RETURN_IF_ERROR(record_epoch(database_, settings_.locations[index], state_, index));
      std::string text;
      for (const auto& [chain, number] : histories_[index].heads)
        text += fmt::format("{}-{}\n", get_chain_name(chain), number);
      text += encode_legacy_identity(stores_[index].get_record().identity);
      if (!stores_[index].get_record().is_adopted)
        statements_.push_back(
            {"INSERT INTO documents VALUES ($1, $2)", {fmt::format("migrated-heads/{}", index), as_byte_view(text)}});
    }
    // Without its incarnation, the catalog gets a recovery in a new epoch.
    statements_.insert(statements_.end(), {{"DELETE FROM documents WHERE name = 'migration'"},
                                           {"UPDATE catalog_state SET incarnation = ''"}});
    return flush_statements();
  }

  /// A restart of the database can have lost any earlier write, so each step runs again in a new epoch.
  Result<> start_epoch() {
    ASSIGN_OR_RETURN(state_, read_catalog_state(database_));
    if (!state_.has_same_incarnation) {
      // Nodes can append to the command log once the catalog has its incarnation, so the old entries come first.
      RETURN_IF_ERROR(convert_fleet_records(stores_[0], std::bind_front(&Migration::add_statement, this)));
      statements_.insert(
          statements_.end(),
          {{"INSERT INTO epochs SELECT epoch + 1, $1 FROM catalog_state WHERE incarnation <> get_incarnation()",
            {draw_secure_seed()}},
           {"UPDATE catalog_state SET epoch = epoch + 1, incarnation = get_incarnation()"
            " WHERE incarnation <> get_incarnation()"}});
      RETURN_IF_ERROR(flush_statements());
      ASSIGN_OR_RETURN(state_, read_catalog_state(database_));
    }
    has_epoch_ = true;
    return flush_statements();
  }

  Result<> import_tenant(std::vector<JournalImport>& imports, const std::string& tenant) {
    ASSIGN_OR_RETURN(legacy_log::Index log_index, read_log_summaries(stores_, tenant));
    ASSIGN_OR_RETURN(
        const auto deliveries,
        start_delivery_conversion(stores_, tenant, log_index, std::bind_front(&Migration::add_statement, this)));
    LogIndexWriter log_writer;
    const auto import_batch = [&](std::span<LegacyFile> files) -> Result<> {
      std::vector<std::vector<const LegacyFile*>> store_files(stores_.size());
      for (const LegacyFile& file : files) store_files[file.record.store_index].push_back(&file);
      for (std::size_t index = 0; index < stores_.size(); ++index)
        RETURN_IF_ERROR(imports[index].import_files(store_files[index]));
      RETURN_IF_ERROR(verify_files(imports, files));
      RETURN_IF_ERROR(deliveries->add_files(files));
      return log_writer.add_files(files);
    };
    RETURN_IF_ERROR(visit_files(tenant, import_batch));
    RETURN_IF_ERROR(deliveries->finish_conversion());
    RETURN_IF_ERROR(flush_statements());
    log_index.set_lineage_id(static_cast<std::int64_t>(state_.stores[0].identity.lineage_id));
    log_index.set_epoch(static_cast<std::int64_t>(state_.epoch));
    return log_writer.write_records(stores_[0].get_blobs(), tenant, std::move(log_index));
  }

  /// Compares the catalog's rows with the old records, and sets LegacyFile::sequence.
  Result<> verify_files(std::span<JournalImport> imports, std::span<LegacyFile> files) {
    static const std::string kQuery = fmt::format(
        "SELECT {}, sequence FROM {} LEFT JOIN releases ON releases.file_number = files.file_number"
        " WHERE files.tenant = $1 AND file_id = $2 AND outcome <> 'lost'",
        kFileColumns, kFileTables);
    Statements queries;
    for (const LegacyFile& file : files) {
      const FileKey& key = file.record.key.file;
      queries.push_back(
          {file.is_product ? "SELECT 1 FROM cancelled_products WHERE tenant = $1 AND product = $2" : kQuery,
           {key.tenant, key.file_id}});
    }
    ASSIGN_OR_RETURN(const StatementResults results, database_.run_read(queries));
    for (std::size_t index = 0; index < files.size(); ++index) {
      LegacyFile& file = files[index];
      const LedgerRecord& record = file.record;
      const std::vector<SqlRow>& rows = results[index].rows;
      ASSIGN_OR_RETURN(const bool is_void, rows.empty() ? imports[record.store_index].is_void(file) : false);
      if (rows.empty() ? file.state == LegacyState::Lost || is_void : file.is_product) continue;
      const LedgerRecord row = rows.empty() ? LedgerRecord() : parse_file_row(rows[0]).value_or(FileRow()).record;
      if (row.key != record.key || row.release != record.release || row.attempt_id != record.attempt_id ||
          row.store_index != record.store_index) {
        return make_error(ErrorCode::Corrupt, "the catalog's row of {}/{} differs from its record in {}",
                          record.key.file.tenant, record.key.file.file_id, state_.stores[record.store_index].location);
      }
      file.sequence = rows[0].back().get_integer();
      // After an interruption, a Staged file that the journal has published can seem to be unresolved too.
      if (file.state != LegacyState::Unresolved || !file.log_entry) continue;
      RETURN_IF_ERROR(add_statement(
          {"UPDATE files SET outcome = 'unresolved' WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'",
           {record.key.file.tenant, record.key.file.file_id}}));
    }
    return {};
  }

  /// Sources send partial files again. In a directory, the collector removes them. No complete object is removed.
  static Result<> abort_uploads(const LegacyStore& store) {
    ASSIGN_OR_RETURN(const auto keys,
                     store.get_blobs().is_remote() ? store.list_records("staging") : std::vector<std::string>());
    for (std::string_view key : keys) {
      take_field(key, '/');
      const std::string tenant(take_field(key, '/'));
      const std::size_t separator = key.rfind('.');
      // After an aborted PUT, MinIO can list the prefix staging/TENANT although it has no object.
      if (separator == std::string_view::npos) continue;
      const Attempt attempt{{tenant, std::string(key.substr(0, separator))}, std::string(key.substr(separator + 1))};
      RETURN_IF_ERROR(store.get_blobs().remove_upload(attempt, /*has_lost=*/false));
    }
    return {};
  }

  Result<> add_statement(Statement statement) {
    for (const SqlValue& value : statement.parameters) byte_count_ += value.get_bytes().size();
    statements_.push_back(std::move(statement));
    return statements_.size() < kMigrationBatchSize && byte_count_ < (16 << 20) ? Result<>() : flush_statements();
  }

  Result<> flush_statements() {
    byte_count_ = 0;
    statements_.insert(statements_.begin(), make_assertion(kIsMigrating));
    if (has_epoch_) statements_.insert(statements_.begin(), make_epoch_assertion(state_.epoch));
    const TransactionResult results = database_.run_write(std::exchange(statements_, {}));
    if (results) return {};
    if (results.error().code != ErrorCode::Conflict) return tl::make_unexpected(Error(results.error()));
    return make_error(ErrorCode::Unavailable, "the catalog has changed during the migration: {}",
                      results.error().message);
  }

  const CatalogSettings& settings_;
  Database& database_ = *settings_.database;
  const KnownStores& known_;
  const MigrationOptions& options_;
  std::vector<LegacyStore> stores_;
  std::vector<LegacyHistory> histories_;
  CatalogState state_;
  bool has_epoch_ = false;
  Statements statements_;
  std::size_t byte_count_ = 0;  // Of the documents in statements_.
  std::string progress_;
  LegacyStateCounts counts_;
};

}  // namespace

Result<bool> is_migration_due(const CatalogSettings& settings) {
  const auto read_stage = [&]() -> Result<std::optional<bool>> {
    ASSIGN_OR_RETURN(const bool exists, settings.find_database ? settings.find_database() : true);
    ASSIGN_OR_RETURN(const bool has_schema, exists ? settings.database->has_table("documents") : false);
    if (!has_schema) return std::nullopt;
    ASSIGN_OR_RETURN(const auto rows,
                     settings.database->read_rows({fmt::format("SELECT {} FROM stores LIMIT 1", kIsMigrating)}));
    return rows.empty() ? std::nullopt : std::optional(rows[0][0] != 0);
  };
  ASSIGN_OR_RETURN(std::optional<bool> is_due, read_stage());
  if (is_due) return *is_due;
  for (const CatalogLocation& location : settings.locations) {
    const Result<bool> result = needs_migration(*location.store);
    if (!result)
      return make_error(result.error().code, "store {}: {}", location.store->get_location(), result.error().message);
    if (*result) return true;
  }
  ASSIGN_OR_RETURN(is_due, read_stage());  // Another process may have come as far as its epoch records meanwhile.
  return is_due.value_or(false);
}

Result<LegacyStateCounts> migrate_stores(const CatalogSettings& settings, const KnownStores& known,
                                         const MigrationOptions& options) {
  return Migration(settings, known, options).run_steps();
}

Result<> check_migrated_stores(Database& database, const KnownStores& known, bool is_adoption) {
  if (std::ranges::all_of(known, [](const auto& store) { return store.first.count == kMaxStoreCount; })) return {};
  // The caller's next step reports an error of the catalog.
  if (database.has_table("documents") != true) return {};
  if (is_adoption) RETURN_IF_ERROR(database.run_write({{fmt::format("DELETE FROM {}", kHeadDocuments)}}));
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({fmt::format("SELECT body FROM {}", kHeadDocuments)}));
  for (const SqlRow& row : rows) {
    std::string_view text = as_string_view(row[0].get_bytes());
    HistoryHeads heads;
    for (HistoryChain chain; !text.starts_with("id ") && take_chain_name(text, chain);)
      take_number(text, '\n', heads[chain]);
    const StoreIdentity identity = parse_legacy_identity(std::string(text)).value_or(StoreIdentity());
    if (const Result<> result = compare_with_fleet(known, identity, heads); !result)
      return make_error(ErrorCode::Conflict, "store {} was migrated, but {}", identity.index, result.error().message);
  }
  return {};
}

}  // namespace crossflow
