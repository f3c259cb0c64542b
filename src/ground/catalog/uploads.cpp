#include "ground/catalog/uploads.hpp"

#include <fmt/ranges.h>

#include <cstring>
#include <tuple>

#include "base/core/arithmetic.hpp"
#include "base/core/field_parser.hpp"
#include "ground/catalog/file_rows.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxCachedUploadCount = 10'000;
/// An upload counts as load on its store for this long after its latest segment, since shorter files preempt it.
constexpr Duration kLoadDuration = 5min;
/// What an upload may wait for its store, besides the time to send its stored bytes again.
constexpr Duration kMinStallDuration = 2s;
/// New files avoid a stalled store for this long after the last report.
constexpr Duration kStallAvoidanceDuration = 30s;
/// If every store is slow, a file must still finish in one of them.
constexpr int kMaxMoveCount = 2;

constexpr char kColumns[] =
    "upload_id, uploads.tenant, uploads.file_id, handle, uploads.store_id, uploads.size, segment_bytes, "
    "remaining_bytes,"
    " lease_time, manifest IS NOT NULL";
constexpr std::size_t kColumnCount = 10;
// The first parameters of these are a tenant, a file ID and a staging hash.
constexpr char kHasKey[] = "uploads.tenant = $1 AND uploads.file_id = $2 AND staging_hash = $3";
constexpr char kIsUndecided[] =
    "NOT EXISTS (SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost')";

/// Makes the next segment start another upload.
constexpr char kAbandonment[] = "UPDATE uploads SET staging_hash = NULL, manifest = NULL, remaining_bytes = 0 WHERE ";

Statement make_key_statement(std::string sql, const DeliveryKey& key, std::initializer_list<SqlValue> parameters = {}) {
  Statement statement{std::move(sql), {key.file.tenant, key.file.file_id, key.manifest_hash}};
  statement.parameters.insert(statement.parameters.end(), parameters);
  return statement;
}

Statement make_upload_query(const DeliveryKey& key) {
  return make_key_statement(fmt::format("SELECT {} FROM uploads WHERE {}", kColumns, kHasKey), key);
}

Statement make_segment_query(const DeliveryKey& key, std::string_view columns) {
  return make_key_statement(fmt::format("SELECT {} FROM uploads JOIN segments USING (upload_id) WHERE {}"
                                        " ORDER BY segment_index",
                                        columns, kHasKey),
                            key);
}

std::string get_attempt_id(std::uint64_t upload_id) {
  return fmt::format("{}{:016x}", Attempt::kRegisteredPrefix, upload_id);
}

UploadRow parse_upload_row(const SqlRow& row) {
  const std::uint64_t id = row[0].get_unsigned();
  return {id,
          {{{row[1].get_text(), row[2].get_text()}, get_attempt_id(id)}, row[3].get_text()},
          row[4].get_unsigned(),
          row[5].get_unsigned(),
          row[6].get_unsigned(),
          row[7].get_unsigned(),
          parse_stored_time(row[8].get_integer()),
          row[9].get_integer() != 0};
}

std::optional<UploadRow> parse_optional_row(const StatementResult& result) {
  return result.rows.empty() ? std::nullopt : std::optional(parse_upload_row(result.rows[0]));
}

DeliveryKey make_upload_lock_key(const FileKey& file, std::uint64_t upload_id) {
  DeliveryKey key{file};
  std::memcpy(key.manifest_hash.data(), &upload_id, sizeof(upload_id));
  return key;
}

Statement make_stalled_store_query(WallTime now) {
  return {"SELECT store_id FROM stalled_stores WHERE end_time > $1", {encode_stored_time(now)}};
}

bool has_layout(const UploadRow& row, const StagedFile& file) {
  return row.size == file.size && row.segment_bytes == file.segment_bytes;
}

SqlValue encode_hash_step(const std::optional<HashStep>& step) {
  if (!step) return {};
  Bytes bytes = to_bytes(step->input);
  bytes.insert(bytes.end(), step->output.begin(), step->output.end());
  return bytes;
}

std::optional<HashStep> parse_hash_step(ByteView bytes) {
  if (bytes.size() != 2 * sizeof(Digest)) return std::nullopt;
  return HashStep{*to_digest(bytes.first(sizeof(Digest))), *to_digest(bytes.last(sizeof(Digest)))};
}

}  // namespace

Uploads::Uploads(Database& database, TransactionGroup& transactions, const StoreTable& locations,
                 StoreSelector& selector, const DeliveryStoreSettings& settings, Clock read_clock)
    : database_(database),
      transactions_(transactions),
      locations_(locations),
      selector_(selector),
      settings_(settings),
      read_clock_(std::move(read_clock)),
      random_(settings.seed) {}

Result<bool> Uploads::write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                    ContentPieces content, WallTime now) {
  const std::uint64_t size = file.get_segment_size(index);
  // The second try follows the end of the first upload.
  for (int count = 0; count < 2; ++count) {
    ASSIGN_OR_RETURN(const auto row, acquire_upload(file, now));
    if (!row) return false;
    const Result<StoredSegment> segment = selector_.measure_write(row->store_index, size, 1, [&] {
      return get_store(*row).write_segment(row->upload, file, index, hash, content);
    });
    if (!segment) {
      forget_upload(file.key.file);
      if (const Error error = explain_error(*row, segment.error()); error.code != ErrorCode::NotFound) {
        record_store_error(file.key, row->store_index);
        return tl::make_unexpected(error);
      }
      // Another node may be committing a complete upload, or finds its loss then.
      ASSIGN_OR_RETURN(const auto current_row, read_upload(file.key));
      if (current_row && current_row->id == row->id && current_row->remaining_bytes == 0) return false;
      RETURN_IF_ERROR(abandon_upload(*row));
      continue;
    }
    ASSIGN_OR_RETURN(
        const StatementResults results,
        transactions_.run_row_write(
            {{"UPDATE uploads SET lease_time = $2 WHERE upload_id = $1", {row->id, encode_stored_time(now)}},
             {std::string(kAbandonment) +
                  "upload_id = $1 AND EXISTS"
                  " (SELECT 1 FROM segments WHERE upload_id = $1 AND segment_index = $2 AND sha256 <> $3)",
              {row->id, index, hash}},
             make_key_statement(
                 fmt::format("UPDATE uploads SET remaining_bytes = remaining_bytes - CASE WHEN EXISTS"
                             " (SELECT 1 FROM segments WHERE upload_id = $4 AND segment_index = $5) THEN 0 ELSE $6 END"
                             " WHERE upload_id = $4 AND staging_hash = $3 RETURNING remaining_bytes > 0 AND {}",
                             kIsUndecided),
                 file.key, {row->id, index, size}),
             {"INSERT INTO segments SELECT upload_id, $2, $3, $4, $5, $6 FROM uploads WHERE upload_id = $1"
              " ON CONFLICT (upload_id, segment_index) DO UPDATE SET checksum = excluded.checksum,"
              " hash_step = excluded.hash_step, entity_tag = excluded.entity_tag",
              {row->id, index, segment->checksum.value_or(0), hash, encode_hash_step(file.hash_step).get_bytes(),
               segment->entity_tag}}}));
    if (!results[2].rows.empty()) return results[2].rows[0][0].get_integer() != 0;
    forget_upload(file.key.file);
    if (results[1].changed_row_count == 1) return abandon_upload(*row).map([] { return false; });  // Two hashes.
  }
  return false;
}

Result<bool> Uploads::write_manifest(const StagedFile& file, ByteView manifest, WallTime now) {
  for (int count = 0; count < 2; ++count) {
    ASSIGN_OR_RETURN(const auto row, acquire_upload(file, now));
    if (!row) return false;
    ASSIGN_OR_RETURN(const StatementResults results,
                     transactions_.run_row_write({make_key_statement(
                         fmt::format("UPDATE uploads SET manifest = $4 WHERE {} AND {}", kHasKey, kIsUndecided),
                         file.key, {manifest})}));
    if (results[0].changed_row_count == 1) return true;
    forget_upload(file.key.file);
  }
  return false;
}

Result<Bytes> Uploads::read_manifest(const DeliveryKey& key) {
  ASSIGN_OR_RETURN(const auto rows,
                   database_.read_rows(make_key_statement(
                       fmt::format("SELECT manifest FROM uploads WHERE {} AND manifest IS NOT NULL", kHasKey), key)));
  if (!rows.empty()) return rows[0][0].get_bytes();
  return make_error(ErrorCode::NotFound, "no manifest is staged for {}/{}", key.file.tenant, key.file.file_id);
}

Result<std::optional<UploadRow>> Uploads::acquire_upload(const StagedFile& file, WallTime now) {
  std::unique_lock lock(mutex_);
  if (const auto entry = started_uploads_.find(file.key);
      entry != started_uploads_.end() && has_layout(entry->second, file) && !entry->second.upload.upload_id.empty())
    return entry->second;
  lock.unlock();
  Error error{ErrorCode::Unavailable, fmt::format("other nodes keep changing the upload of {}/{}", file.key.file.tenant,
                                                  file.key.file.file_id)};
  StoreIndices excluded;
  for (std::size_t count = 0; count <= locations_.size() && !selector_.list_candidates(excluded).empty(); ++count) {
    ASSIGN_OR_RETURN(
        auto row, registration_locks_.run_exclusively(file.key, [&] { return register_upload(file, excluded, now); }));
    if (!row) return row;
    if (has_layout(*row, file)) {
      const Result<bool> is_started = start_upload_once(file.key, *row);
      if (is_started == true) return row;
      if (is_started) continue;
      error = is_started.error();
      excluded.insert(row->store_index);
    }
    RETURN_IF_ERROR(abandon_upload(*row));
  }
  // An interrupted submission of the file can hold the space that its repetition needs.
  if (error.code == ErrorCode::NoSpace) {
    const std::vector<SqlValue> key{file.key.file.tenant, file.key.file.file_id};
    const char* const has_file_id = "uploads.tenant = $1 AND uploads.file_id = $2";
    RETURN_IF_ERROR(
        transactions_.run_write({{fmt::format("{}{} AND manifest IS NULL", kAbandonment, has_file_id), key}}));
    std::ignore = remove_uploads(has_file_id, key);  // A collector repeats this.
  }
  return tl::make_unexpected(error);
}

Result<bool> Uploads::start_upload_once(const DeliveryKey& key, UploadRow& row) {
  const auto find_cached_row = [&]() -> UploadRow* {
    const auto entry = started_uploads_.find(key);
    return entry != started_uploads_.end() && entry->second.id == row.id ? &entry->second : nullptr;
  };
  if (!row.upload.upload_id.empty()) return true;
  return start_locks_.run_exclusively(make_upload_lock_key(key.file, row.id), [&]() -> Result<bool> {
    std::unique_lock lock(mutex_);
    const UploadRow* const earlier_row = find_cached_row();
    if (earlier_row != nullptr) row = *earlier_row;
    lock.unlock();
    if (earlier_row == nullptr || !row.upload.upload_id.empty()) return earlier_row != nullptr;
    RETURN_IF_ERROR(start_upload(row));
    lock.lock();
    if (UploadRow* const cached_row = find_cached_row()) *cached_row = row;
    lock.unlock();
    return true;
  });
}

Result<std::optional<UploadRow>> Uploads::register_upload(const StagedFile& file, const StoreIndices& excluded,
                                                          WallTime now) {
  std::unique_lock lock(mutex_);
  if (const auto entry = started_uploads_.find(file.key); entry != started_uploads_.end()) return entry->second;
  lock.unlock();
  Statements statements{make_upload_query(file.key), make_stalled_store_query(now)};
  statements[0].sql += fmt::format(" AND {}", kIsUndecided);
  // All but one node find the row, and need not wait for the write lock.
  ASSIGN_OR_RETURN(StatementResults results, database_.run_read(statements));
  StoreIndices stalled_indices;
  for (const SqlRow& row : results[1].rows) stalled_indices.insert(row[0].get_unsigned());
  selector_.set_stalled_stores(stalled_indices, kStallAvoidanceDuration);
  if (results[0].rows.empty()) {
    ASSIGN_OR_RETURN(results, transactions_.run_write({make_insertion(file, excluded, now), statements[0]}));
    results.erase(results.begin());
  }
  std::optional<UploadRow> row = parse_optional_row(results[0]);
  lock.lock();
  if (started_uploads_.size() == kMaxCachedUploadCount) started_uploads_.clear();
  // Before the store is called, so that find_store_index() names it even if that call hangs.
  if (row) started_uploads_[file.key] = *row;
  return row;
}

Statement Uploads::make_insertion(const StagedFile& file, const StoreIndices& excluded, WallTime now) {
  std::unique_lock lock(mutex_);
  const std::uint64_t id = random_() >> 1;
  lock.unlock();
  // The choice is made under the catalog's lock, so that concurrent files of different nodes see each other.
  return make_key_statement(
      fmt::format(
          "INSERT INTO uploads SELECT $4, $1, $2, $3, store_id, NULL, $5, $6, $5, NULL, $7 FROM stores"
          " WHERE state = 'active' AND $8 LIKE '%,' || store_id || ',%' AND {} AND NOT EXISTS (SELECT 1 FROM uploads "
          "WHERE {})"
          " ORDER BY (SELECT COALESCE(SUM(remaining_bytes), 0) FROM uploads"
          " WHERE uploads.store_id = stores.store_id AND lease_time > $9), (store_id + $4 % 1000) % $10 LIMIT 1",
          kIsUndecided, kHasKey),
      file.key,
      {id, file.size, file.segment_bytes, encode_stored_time(now),
       fmt::format(",{},", fmt::join(selector_.list_candidates(excluded), ",")),
       encode_stored_time(now - kLoadDuration), locations_.size()});
}

Result<> Uploads::start_upload(UploadRow& row) {
  const Statement reservation{"SELECT SUM(remaining_bytes) FROM uploads WHERE store_id = $1 AND upload_id <> $2",
                              {row.store_index, row.id}};
  BlobStore& store = get_store(row);
  ASSIGN_OR_RETURN(const auto sums,
                   store.is_remote() ? std::vector<SqlRow>(1, SqlRow(1)) : database_.read_rows(reservation));
  const Result<std::string> handle = store.start_upload(row.upload.attempt, row.size, sums[0][0].get_unsigned());
  if (!handle && handle.error().code != ErrorCode::NoSpace) selector_.record_error(row.store_index);
  RETURN_IF_ERROR(handle);
  ASSIGN_OR_RETURN(const StatementResults results,
                   transactions_.run_write({{"UPDATE uploads SET handle = COALESCE(handle, $2) WHERE upload_id = $1"
                                             " RETURNING handle",
                                             {row.id, *handle}}}));
  if (results[0].rows.empty()) std::ignore = store.remove_upload(row.upload.attempt, /*has_lost=*/false);
  row.upload.upload_id = results[0].rows.empty() ? *handle : results[0].rows[0][0].get_text();
  return {};
}

Result<std::optional<UploadRow>> Uploads::read_upload(const DeliveryKey& key) {
  ASSIGN_OR_RETURN(const StatementResults results, database_.run_read({make_upload_query(key)}));
  return parse_optional_row(results[0]);
}

Result<std::optional<CompleteUpload>> Uploads::verify_upload(const StagedFile& file,
                                                             std::span<const Digest> segment_hashes,
                                                             const ReleaseInfo& release, WallTime now) {
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database_.run_read({make_upload_query(file.key),
                          make_segment_query(file.key, "segment_index, sha256, checksum, entity_tag, hash_step")}));
  const std::optional<UploadRow> row = parse_optional_row(results[0]);
  if (!row) return std::nullopt;
  const auto abandon = [&] { return abandon_upload(*row).map([] { return std::optional<CompleteUpload>(); }); };
  if (!has_layout(*row, file)) return abandon();
  StoredSegments segments;
  FileHashCheck check{.sha256 = release.sha256, .steps = {file.size}};
  for (const SqlRow& segment : results[1].rows) {
    const auto index = static_cast<std::uint32_t>(segment[0].get_unsigned());
    if (index >= segment_hashes.size() || segment[1] != segment_hashes[index]) return abandon();
    segments[index] = {.hash = segment_hashes[index], .entity_tag = segment[3].get_text()};
    if (!get_store(*row).is_remote()) segments[index].checksum = segment[2].get_unsigned();
    if (const auto step = parse_hash_step(segment[4].get_bytes()))
      check.steps.steps.emplace(compute_segment_id(segment_hashes[index], index * file.segment_bytes, file.size),
                                *step);
  }
  if (segments.size() < segment_hashes.size()) return std::nullopt;
  const auto change_time = read_back_upload(*row, file, segments, std::move(check), release, now);
  if (change_time) return CompleteUpload{*row, *change_time};
  const Error error = explain_error(*row, change_time.error());
  const ErrorCode code = error.code;
  if (code == ErrorCode::NotFound) return abandon();
  // The caller still gets the error, because the operator must learn that the store damages data.
  if (code == ErrorCode::Corrupt) RETURN_IF_ERROR(abandon());
  if (code != ErrorCode::Corrupt && code != ErrorCode::Conflict) record_store_error(file.key, row->store_index);
  return tl::make_unexpected(error);
}

Error Uploads::explain_error(const UploadRow& row, const Error& error) const {
  if (error.code != ErrorCode::NotFound || has_catalog_store(get_store(row)) != false) return error;
  return {ErrorCode::Unavailable, fmt::format("{} holds no delivery store", get_store(row).get_location())};
}

Result<std::optional<ChangeTime>> Uploads::read_back_upload(const UploadRow& row, const StagedFile& file,
                                                            const StoredSegments& segments, FileHashCheck check,
                                                            const ReleaseInfo& release, WallTime now) {
  BlobStore& store = get_store(row);
  const Attempt& attempt = row.upload.attempt;
  // A file that must wait for its tenant's directory is not read again at each query.
  RETURN_IF_ERROR(store.check_destination(attempt.file, release));
  ASSIGN_OR_RETURN(std::unique_ptr<File> content, store.complete_upload(row.upload, file, segments));
  std::vector<ContentRange> ranges;
  for (const auto& [index, segment] : segments)
    ranges.push_back({index * file.segment_bytes, file.get_segment_size(index), segment.checksum, *segment.hash});
  check.are_segments_verified = !content;
  const bool is_hashed = !settings_.content_handler->has_payload() || ReadBack::has_known_hash(ranges, check);
  if (!content && is_hashed) return ChangeTime{};
  if (!content) {
    ASSIGN_OR_RETURN(content, store.open_release(store.get_release_path(attempt, release.name)));
  }
  ASSIGN_OR_RETURN(const ChangeTime change_time, content->get_change_time());
  if (store.take_early_read_back(attempt, ranges.size()) && is_hashed) return change_time;
  return read_back_.verify_segments(attempt, *content, ranges, now, is_hashed ? nullptr : &check);
}

void Uploads::add_progress_queries(const DeliveryKey& key, Statements& statements) {
  statements.insert(statements.end(), {make_upload_query(key), make_segment_query(key, "segment_index")});
}

DeliveryStatus Uploads::parse_progress(const DeliveryKey& key, std::span<const StatementResult> results, WallTime now) {
  const std::optional<UploadRow> row = parse_optional_row(results[0]);
  if (!row) return {};
  if (now - row->lease_time > settings_.lease_duration / 16) {
    std::ignore = transactions_.run_row_write({make_key_statement(
        fmt::format("UPDATE uploads SET lease_time = $4 WHERE {}", kHasKey), key, {encode_stored_time(now)})});
  }
  DeliveryStatus status{.has_manifest = row->has_manifest};
  for (const SqlRow& segment : results[1].rows) status.stored_segments.push_back(segment[0].get_unsigned());
  return status;
}

void Uploads::record_store_error(const DeliveryKey& key, std::size_t store_index) {
  selector_.record_error(store_index);
  if (!selector_.has_alternative(store_index)) return;
  const std::optional<UploadRow> row = read_upload(key).value_or(std::nullopt);
  if (!row || row->store_index != store_index) return;
  // If two nodes each lack the other's store, they must not move the upload back and forth.
  std::unique_lock lock(mutex_);
  if (move_counts_.size() >= kMaxCachedUploadCount) move_counts_.clear();
  const int delay_factor = 1 << (3 * std::min(move_counts_[key.file], kMaxMoveCount));
  lock.unlock();
  const auto stall =
      stall_meter_.record_stall(row->id, {{row->id, settings_.size_factor * (row->size - row->remaining_bytes)}},
                                selector_.estimate_best_rate(store_index), read_clock_());
  if (!stall || !should_move_upload(*row, *stall, delay_factor * kMinStallDuration)) return;
  lock.lock();
  ++move_counts_[key.file];
  lock.unlock();
  // A collector removes it, because the store may hang.
  std::ignore = transactions_.run_write({{std::string(kAbandonment) + "upload_id = $1", {row->id}}});
  forget_upload(key.file);
}

bool Uploads::should_move_upload(const UploadRow& row, const StallMeter::Stall& stall, Duration min_duration) {
  if (!stall.justifies_move(settings_.size_factor * (row.size - row.remaining_bytes),
                            settings_.size_factor * row.remaining_bytes, min_duration))
    return false;
  return std::ranges::any_of(selector_.list_candidates({row.store_index}),
                             [&](std::size_t index) { return locations_[index].store->has_space(row.size); });
}

Result<StallVerdict> Uploads::report_stalled_store(std::size_t store_index, const std::set<FileKey>& files,
                                                   WallTime now) {
  ASSIGN_OR_RETURN(
      const auto upload_rows,
      database_.read_rows(
          {fmt::format("SELECT {} FROM uploads WHERE store_id = $1 AND staging_hash IS NOT NULL", kColumns),
           {store_index}}));
  std::vector<UploadRow> rows;
  StallMeter::Progress progress;
  for (const SqlRow& columns : upload_rows) {
    const UploadRow& row = rows.emplace_back(parse_upload_row(columns));
    progress[row.id] = settings_.size_factor * (row.size - row.remaining_bytes);
  }
  const auto stall = stall_meter_.record_stall(store_index, progress, selector_.estimate_best_rate(store_index),
                                               read_clock_(), transactions_.get_recent_latency());
  const bool is_slow = stall && stall->duration >= kMinStallDuration;
  if (is_slow) {
    RETURN_IF_ERROR(transactions_.run_write(
        {{"INSERT INTO stalled_stores VALUES ($1, $2) ON CONFLICT (store_id) DO UPDATE SET end_time = $2",
          {store_index, encode_stored_time(now + kStallAvoidanceDuration)}}}));
    selector_.record_error(store_index);
  }
  const bool has_alternative = selector_.has_alternative(store_index);
  std::set<FileKey> moved_files = files;  // A file without a row here has been moved by another node.
  for (const UploadRow& row : rows) {
    const FileKey& file = row.upload.attempt.file;
    if (!files.contains(file)) continue;
    std::unique_lock lock(mutex_);
    const bool may_move = has_alternative && move_counts_[file] < kMaxMoveCount;
    lock.unlock();
    if (may_move && stall && should_move_upload(row, *stall, kMinStallDuration)) {
      RETURN_IF_ERROR(transactions_.run_write({{std::string(kAbandonment) + "upload_id = $1", {row.id}}}));
    } else {
      moved_files.erase(file);
    }
  }
  for (const FileKey& file : moved_files) forget_upload(file);
  const std::lock_guard lock(mutex_);
  if (move_counts_.size() >= kMaxCachedUploadCount) move_counts_.clear();
  for (const FileKey& file : moved_files) ++move_counts_[file];
  return StallVerdict{is_slow, std::move(moved_files)};
}

DeliveryKey Uploads::make_lock_key(const DeliveryKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = started_uploads_.find(key);
  return entry == started_uploads_.end() ? key : make_upload_lock_key(key.file, entry->second.id);
}

Result<> Uploads::abandon_upload(const UploadRow& row) {
  forget_upload(row.upload.attempt.file);
  RETURN_IF_ERROR(transactions_.run_write({{std::string(kAbandonment) + "upload_id = $1", {row.id}}}));
  std::ignore = remove_uploads("upload_id = $1", {row.id});  // A collector repeats this.
  return {};
}

Result<> Uploads::discard_upload(const DeliveryKey& key) {
  ASSIGN_OR_RETURN(const auto row, read_upload(key));
  return row ? abandon_upload(*row) : Result<>();
}

Result<> Uploads::remove_decided_uploads(const FileKey& key) {
  forget_upload(key);
  // An abandoned upload is left to a collector, because its store may hang.
  RETURN_IF_ERROR(remove_uploads("uploads.tenant = $1 AND uploads.file_id = $2 AND staging_hash IS NOT NULL",
                                 {key.tenant, key.file_id}));
  return {};
}

Result<std::size_t> Uploads::collect_uploads(std::size_t store_index, WallTime now) {
  BlobStore& store = *locations_[store_index].store;
  // A row precedes its upload, so the store is listed first.
  ASSIGN_OR_RETURN(std::vector<Attempt> attempts, store.list_uploads());
  ASSIGN_OR_RETURN(const StatementResults results,
                   transactions_.run_write({{std::string(kAbandonment) + "store_id = $1 AND lease_time < $2",
                                             {store_index, encode_stored_time(now - settings_.lease_duration)}},
                                            {"SELECT upload_id FROM uploads WHERE store_id = $1", {store_index}}}));
  std::set<std::string> attempt_ids;
  for (const SqlRow& row : results[1].rows) attempt_ids.insert(get_attempt_id(row[0].get_unsigned()));
  std::erase_if(attempts, [&](const Attempt& attempt) { return attempt_ids.contains(attempt.id); });
  for (const Attempt& attempt : attempts) RETURN_IF_ERROR(store.remove_upload(attempt, /*has_lost=*/false));
  ASSIGN_OR_RETURN(const std::size_t count, remove_uploads("uploads.store_id = $1", {store_index}));
  return count + attempts.size();
}

Result<std::size_t> Uploads::remove_uploads(const char* condition, std::vector<SqlValue> parameters) {
  ASSIGN_OR_RETURN(
      const auto rows,
      database_.read_rows(
          {fmt::format("SELECT {}, attempt_id FROM uploads LEFT JOIN files ON files.tenant = uploads.tenant"
                       " AND files.file_id = uploads.file_id AND outcome <> 'lost' WHERE {}"
                       " AND (staging_hash IS NULL OR outcome IN ('release', 'cancel'))",
                       kColumns, condition),
           std::move(parameters)}));
  std::size_t count = 0;
  for (const SqlRow& columns : rows) {
    const UploadRow row = parse_upload_row(columns);
    const SqlValue& winning_attempt_id = columns[kColumnCount];
    const bool has_won = winning_attempt_id == row.upload.attempt.id;
    ASSIGN_OR_RETURN(
        const bool is_gone,
        get_store(row).remove_upload(row.upload.attempt, /*has_lost=*/!has_won && !winning_attempt_id.is_null()));
    // The row of an object that a paused node could still propose stays until its file ID is decided.
    if (!is_gone && !has_won) continue;
    RETURN_IF_ERROR(transactions_.run_write({{"DELETE FROM uploads WHERE upload_id = $1", {row.id}},
                                             {"DELETE FROM segments WHERE upload_id = $1", {row.id}}}));
    ++count;
  }
  return count;
}

Result<bool> Uploads::has_upload(std::size_t store_index) {
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows({"SELECT 1 FROM uploads WHERE store_id = $1"
                                                         " AND handle IS NOT NULL AND staging_hash IS NOT NULL LIMIT 1",
                                                         {store_index}}));
  return !rows.empty();
}

void Uploads::forget_upload(const FileKey& key) {
  const std::lock_guard lock(mutex_);
  auto entry = started_uploads_.lower_bound({key});
  while (entry != started_uploads_.end() && entry->first.file == key) entry = started_uploads_.erase(entry);
}

std::optional<std::size_t> Uploads::find_store_index(const FileKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = started_uploads_.lower_bound({key});
  if (entry == started_uploads_.end() || entry->first.file != key) return std::nullopt;
  return entry->second.store_index;
}

}  // namespace crossflow
