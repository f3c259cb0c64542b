#include "ground/delivery/delivery_table.hpp"

#include "base/naming/watch_origin.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/journal.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kStateNames[] = {"waiting", "staged", "published", "finished", "abandoned"};
constexpr std::string_view kFileCondition = "files.tenant = $1 AND files.file_id = $2 AND outcome <> 'lost'";
constexpr std::int64_t kPageReleaseCount = 1000;
/// The columns of make_query() that precede kFileColumns.
constexpr std::size_t kDeliveryColumnCount = 9;

std::string_view get_name(DeliveryState state) { return kStateNames[static_cast<std::size_t>(state)]; }

std::string format_size_class(std::string_view size) {
  return fmt::format("CASE WHEN {0} <= {1} THEN 0 WHEN {0} <= {2} THEN 1 WHEN {0} <= {3} THEN 2 ELSE 3 END", size,
                     kSizeClassLimits[0], kSizeClassLimits[1], kSizeClassLimits[2]);
}

/// Returns the SQL that queues the releases that `condition` selects among those of the tenant $1.
std::string make_insertion(std::string_view condition) {
  return fmt::format(
      "INSERT INTO deliveries SELECT files.tenant, sequence, file_id, product, store_id, {}, 'new', 0, 'waiting', 0, "
      "'', '', '',"
      " NULL, 0 FROM releases JOIN files ON files.file_number = releases.file_number WHERE {} ON CONFLICT DO NOTHING",
      format_size_class("files.size"), condition);
}

Result<std::optional<DeliveryRow>> read_delivery(const CatalogReader& reader, Statement query) {
  ASSIGN_OR_RETURN(const auto rows, reader.read_rows(std::move(query)));
  if (rows.empty()) return std::nullopt;
  return DeliveryTable::parse_delivery(reader, rows[0]);
}

Result<Backlog> read_backlog(const CatalogReader& reader, const std::string& tenant, WallTime now) {
  // The queues and the rest of the log. Before the first release, the start time alone selects that rest.
  ASSIGN_OR_RETURN(
      const StatementResults results,
      reader.run_read(
          {{"SELECT COUNT(*), SUM(size), MIN(release_time), SUM(CASE WHEN queue = 'retry' THEN 1 ELSE 0 END) FROM "
            "deliveries"
            " JOIN releases USING (tenant, sequence) WHERE tenant = $1 AND queue IS NOT NULL AND queue IN ('new', "
            "'retry')",
            {tenant}},
           {"SELECT COUNT(*), SUM(size), MIN(release_time), 0 FROM releases WHERE tenant = $1"
            " AND sequence > COALESCE((SELECT queued_sequence FROM delivery_tenants WHERE tenant = $1), 0)"
            " AND NOT EXISTS (SELECT 1 FROM delivery_tenants WHERE tenant = $1 AND release_time < start_time"
            " AND sequence <= COALESCE(start_sequence, sequence))"
            " AND NOT EXISTS (SELECT 1 FROM deliveries WHERE tenant = $1 AND deliveries.sequence = releases.sequence)",
            {tenant}}}));
  Backlog backlog;
  for (const StatementResult& result : results) {
    const SqlRow& row = result.rows[0];
    backlog.file_count += row[0].get_unsigned();
    backlog.size_bytes += row[1].get_unsigned();
    backlog.failed_count += row[3].get_unsigned();
    const WallTime oldest_time = row[2].is_null() ? now : std::min(now, WallTime(row[2].get_integer() * 1us));
    backlog.age_s = std::max<std::uint64_t>(backlog.age_s, (now - oldest_time) / 1s);
  }
  return backlog;
}

}  // namespace

std::string DeliveryTable::make_query(std::string_view condition) {
  return fmt::format(
      "SELECT ready_time, deliveries.sequence, state, repetition_count, destination, path, handle, session_id,"
      // The catalog can have been restored since OpenCatalog::start_query().
      " (SELECT CASE WHEN complete_history_id = get_history_id() THEN loss_epoch ELSE epoch + 1 END"
      " FROM catalog_state), {}, "
      "location FROM "
      "deliveries"
      " JOIN releases ON releases.tenant = deliveries.tenant AND releases.sequence = deliveries.sequence"
      " JOIN files ON files.file_number = releases.file_number"
      " LEFT JOIN certificates ON certificates.certificate_id = files.certificate_id WHERE deliveries.tenant = $1 AND "
      "{}",
      kFileColumns, condition);
}

Result<DeliveryRow> DeliveryTable::parse_delivery(const CatalogReader& reader, const SqlRow& row) {
  DeliveryRow delivery{
      .sequence = row[1].get_integer(),
      .state = static_cast<DeliveryState>(std::ranges::find(kStateNames, row[2].get_text()) - kStateNames),
      .repetition_count = row[3].get_integer(),
      .copy = {row[4].get_text(), row[5].get_text(), row[6].get_text()},
      .precedes_loss = get_session_epoch(row[7].get_unsigned()) < row[8].get_unsigned()};
  ASSIGN_OR_RETURN(delivery.release, reader.parse_release(SqlRow(row.begin() + kDeliveryColumnCount, row.end())));
  return delivery;
}

Result<> DeliveryTable::register_start(std::optional<WallTime> start_time) {
  // The read lets a run start, and remove files, while the catalog's volume is full.
  ASSIGN_OR_RETURN(const auto rows, catalog_.database->read_rows({"SELECT start_time FROM delivery_tenants"
                                                                  " WHERE tenant = $1 AND start_time IS NOT NULL",
                                                                  {tenant_}}));
  const std::int64_t time = to_unix_microseconds(start_time.value_or(WallTime()));
  if (!rows.empty() && (!start_time || rows[0][0].get_integer() <= time)) return {};
  RETURN_IF_ERROR(
      run_write({{"INSERT INTO delivery_tenants (tenant, start_time) VALUES ($1, $2) ON CONFLICT (tenant) DO UPDATE"
                  " SET start_time = $2 WHERE delivery_tenants.queued_sequence IS NULL",
                  {tenant_, time}}}));
  return {};
}

Result<> DeliveryTable::register_refusal() {
  RETURN_IF_ERROR(run_write({{"INSERT INTO delivery_tenants (tenant) VALUES ($1) ON CONFLICT DO NOTHING", {tenant_}}}));
  return {};
}

Result<bool> DeliveryTable::enqueue_releases(const CatalogReader& reader) {
  static const std::string kQuery =
      fmt::format("SELECT start_time, queued_sequence, {} FROM delivery_tenants WHERE tenant = $1", kLastSequenceSql);
  static const std::string kInsertion = make_insertion(
      "releases.tenant = $1 AND sequence > $2 AND sequence <= $3 AND EXISTS (SELECT 1 FROM delivery_tenants WHERE "
      "tenant = $1"
      " AND queued_sequence = $2 AND (sequence > start_sequence OR releases.release_time >= start_time))");
  ASSIGN_OR_RETURN(const auto rows, reader.read_rows({kQuery, {tenant_}}));
  // A restored or rebuilt catalog can lack the row. The next run's --since then sets the start.
  if (rows.empty() || rows[0][0].is_null())
    return make_error(ErrorCode::NotFound, "the catalog has lost the deliveries of tenant {}; restart this command",
                      tenant_);
  if (rows[0][1].is_null()) {
    ASSIGN_OR_RETURN(const auto start,
                     reader.read_rows({fmt::format("SELECT {}", kStartSequenceSql), {tenant_, rows[0][0]}}));
    if (start[0][0].is_null()) return false;
    RETURN_IF_ERROR(run_write({{fmt::format("UPDATE delivery_tenants SET queued_sequence = {}, start_sequence = {}"
                                            " WHERE tenant = $1 AND queued_sequence IS NULL",
                                            kStartSequenceSql, kLastSequenceSql),
                                {tenant_, rows[0][0]}}}));
    return true;
  }
  const std::int64_t sequence = rows[0][1].get_integer();
  const std::int64_t end_sequence = std::min(sequence + kPageReleaseCount, rows[0][2].get_integer());
  if (end_sequence <= sequence) return false;
  // The conditions hold only in the catalog that was read, and not after a restore in between.
  const std::string is_logged = fmt::format("{} >= $3", kLastSequenceSql);
  RETURN_IF_ERROR(run_write(
      {{kInsertion, {tenant_, sequence, end_sequence}},
       {"UPDATE delivery_tenants SET queued_sequence = $3 WHERE tenant = $1 AND queued_sequence = $2 AND " + is_logged,
        {tenant_, sequence, end_sequence}}}));
  return true;
}

Result<std::optional<DeliveryRow>> DeliveryTable::find_delivery(const CatalogReader& reader,
                                                                const std::string& file_id) const {
  return read_delivery(reader, {make_query(kFileCondition), {tenant_, file_id}});
}

Result<std::optional<DeliveryRow>> DeliveryTable::find_delivery(const CatalogReader& reader,
                                                                std::int64_t sequence) const {
  return read_delivery(reader, {make_query("deliveries.sequence = $2"), {tenant_, sequence}});
}

Result<bool> DeliveryTable::has_waiting_covered_file(const CatalogReader& reader, const DeliveryRow& delivery) const {
  const std::optional<ReleaseInfo>& marker = delivery.release.record.release;
  if (!marker || !marker->metadata.contains(kCoveredNameKey) || delivery.state != DeliveryState::Waiting) return false;
  // The nearest row is the likeliest. '0' follows '/' in ASCII.
  return reader
      .read_rows(
          {"SELECT 1 FROM deliveries WHERE tenant = $1 AND sequence < $2 AND location IS NULL"
           " AND queue IS NOT NULL AND EXISTS (SELECT 1 FROM files WHERE files.tenant = $1"
           " AND files.file_id = deliveries.file_id AND outcome <> 'lost' AND satellite = $3"
           " AND ($4 = '' OR name = $4 OR name > $4 || '/' AND name < $4 || '0')) ORDER BY sequence DESC LIMIT 1",
           {tenant_, delivery.sequence, marker->satellite, marker->metadata.at(kCoveredNameKey)}})
      .map([](const auto& rows) { return !rows.empty(); });
}

Result<DeliveryRow> DeliveryTable::enqueue_file(const CatalogReader& reader, const std::string& file_id) {
  RETURN_IF_ERROR(run_write({{make_insertion(kFileCondition), {tenant_, file_id}}}));
  ASSIGN_OR_RETURN(std::optional<DeliveryRow> delivery, find_delivery(reader, file_id));
  if (delivery) return std::move(*delivery);
  return make_error(ErrorCode::NotFound, "file ID {:?} of tenant {:?} has not been released", file_id, tenant_);
}

Result<bool> DeliveryTable::set_state(DeliveryRow& delivery, DeliveryState state, DeliveryCopy copy,
                                      bool ignores_handle) {
  return update_row(delivery, state, std::move(copy), ignores_handle,
                    state == DeliveryState::Abandoned ? ", queue = NULL" : "", {});
}

Result<bool> DeliveryTable::finish_delivery(DeliveryRow& delivery, const std::string& location,
                                            std::optional<Statement> product_update) {
  // Only a copy permits the removal from the store.
  const SqlValue queue = delivery.state == DeliveryState::Published ? "removal" : SqlValue();
  return update_row(delivery, DeliveryState::Finished, {}, false,
                    ", location = $11, queue = $12, ready_time = $13, size_class = 0",
                    {location, queue, to_unix_microseconds(delivery.release.record.release->release_time)},
                    std::move(product_update));
}

Result<bool> DeliveryTable::restart_delivery(DeliveryRow& delivery, bool is_repetition) {
  const std::int64_t repetition_count = delivery.repetition_count + (is_repetition ? 1 : 0);
  ASSIGN_OR_RETURN(
      const bool is_updated,
      update_row(delivery, DeliveryState::Waiting, delivery.copy, false,
                 ", queue = 'new', ready_time = 0, repetition_count = $11, size_class = " + format_size_class("$12"),
                 {repetition_count, delivery.release.record.release->size}));
  if (is_updated) delivery.repetition_count = repetition_count;
  return is_updated;
}

Result<bool> DeliveryTable::update_row(DeliveryRow& delivery, DeliveryState state, DeliveryCopy copy,
                                       bool ignores_handle, std::string_view assignments, std::vector<SqlValue> values,
                                       std::optional<Statement> companion) {
  // The file ID tells apart a release that has got this sequence number after a restore.
  Statements statements{
      {fmt::format("UPDATE deliveries SET state = $7, destination = $8, path = $9, handle = $10{} WHERE tenant = $1"
                   " AND sequence = $2 AND file_id = $3 AND repetition_count = $4 AND state = $5{}",
                   assignments, ignores_handle ? "" : " AND handle = $6"),
       {tenant_, delivery.sequence, delivery.release.record.key.file.file_id, delivery.repetition_count,
        get_name(delivery.state), delivery.copy.handle, get_name(state), copy.destination, copy.path, copy.handle}}};
  std::ranges::move(values, std::back_inserter(statements[0].parameters));
  if (companion) statements.push_back(std::move(*companion));
  ASSIGN_OR_RETURN(const std::int64_t changed_row_count, run_write(std::move(statements)));
  if (changed_row_count == 0) return false;
  delivery.state = state;
  delivery.copy = std::move(copy);
  return true;
}

Result<> DeliveryTable::change_queue(const DeliveryRow& delivery, const char* queue, SqlValue next_queue) {
  RETURN_IF_ERROR(run_write(
      {{"UPDATE deliveries SET queue = $5 WHERE tenant = $1 AND sequence = $2 AND file_id = $3 AND queue = $4",
        {tenant_, delivery.sequence, delivery.release.record.key.file.file_id, queue, std::move(next_queue)}}}));
  return {};
}

Result<> DeliveryTable::record_removal(const DeliveryRow& delivery) {
  const std::vector<SqlValue> parameters{tenant_, delivery.release.record.key.file.file_id, delivery.sequence};
  RETURN_IF_ERROR(run_write(
      {{"UPDATE deliveries SET queue = NULL WHERE tenant = $1 AND sequence = $3 AND file_id = $2 AND queue = 'removal'",
        parameters},
       {fmt::format("UPDATE files SET entry_number = 0 WHERE {} AND outcome = 'release'", kFileCondition), parameters},
       make_copy_check(delivery.release.record.key.file)}));
  return {};
}

Result<std::int64_t> DeliveryTable::run_write(Statements statements) {
  PendingWrite write{std::move(statements)};
  PendingWrite* const items[] = {&write};
  RETURN_IF_ERROR(group_commit_.commit_items(items, [&](const std::vector<PendingWrite*>& writes) -> Result<> {
    Statements group;
    for (PendingWrite* pending : writes) std::ranges::move(pending->statements, std::back_inserter(group));
    ASSIGN_OR_RETURN(const StatementResults results, catalog_.database->run_write(group));
    for (std::size_t index = 0; PendingWrite * pending : writes) {
      pending->changed_row_count = results[index].changed_row_count;
      index += pending->statements.size();
    }
    return {};
  }));
  return write.changed_row_count;
}

Result<std::map<std::string, Backlog>> read_backlogs(const CatalogReader& reader,
                                                     const std::optional<std::string>& tenant, WallTime now) {
  if (tenant) RETURN_IF_ERROR(validate_tenant_name(*tenant));
  ASSIGN_OR_RETURN(const auto rows, tenant ? std::vector<SqlRow>{SqlRow{*tenant}}
                                           : reader.read_rows({"SELECT tenant FROM delivery_tenants"}));
  std::map<std::string, Backlog> backlogs;
  for (const SqlRow& row : rows) {
    ASSIGN_OR_RETURN(backlogs[row[0].get_text()], read_backlog(reader, row[0].get_text(), now));
  }
  return backlogs;
}

}  // namespace crossflow
