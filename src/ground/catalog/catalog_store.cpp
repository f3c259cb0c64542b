#include "ground/catalog/catalog_store.hpp"

#include <tuple>

#include "base/core/field_parser.hpp"
#include "ground/acceptances/acceptance_table.hpp"
#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/session_closer.hpp"
#include "ground/database/schema.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

/// An offer is repeated after a takeover, a revocation, the end of its session or the error of a store.
constexpr int kMaxOfferCount = 5;
constexpr std::size_t kMaxRepeatedOfferCount = 10'000;
/// A collector leaves a claim alone for this many takeover delays, because no file waits for it.
constexpr int kCollectionDelayFactor = 60;
constexpr std::size_t kArchivesPerCollection = 64;

/// The columns that follow kFileColumns are the arguments of parse_session_name(), the entry's number, the session's
/// copy ID, the store's version at the file's last verification, the file's number, and whether it lacks a copy.
Statement make_file_query(const FileKey& key) {
  static const std::string kQuery = fmt::format(
      "SELECT {}, node_id, files.session_id, nonce, entry_number, copy_id,"
      " COALESCE((SELECT store_version FROM verified_files WHERE verified_files.file_number = files.file_number), ''),"
      " file_number, EXISTS (SELECT 1 FROM copies WHERE copies.tenant = $1 AND copies.file_id = $2"
      " AND copies.claim_number = files.claim_number AND copies.state = 'degraded') FROM {} LEFT JOIN sessions"
      " ON sessions.session_id = files.session_id WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'",
      kFileColumns, kFileTables);
  return {kQuery, {key.tenant, key.file_id}};
}

/// Its row is the argument of CatalogGuard::close_stalled_session().
Statement make_pinned_claim_query(const FileKey& key) {
  return {
      "SELECT node_id, session_id, nonce, store_id, claims.claim_number FROM claims JOIN sessions USING (session_id)"
      " WHERE tenant = $1 AND file_id = $2 AND claims.state = 'pinned'",
      {key.tenant, key.file_id}};
}

Offer make_release_offer(const DeliveryKey& key, ReleaseInfo release, Blob blob) {
  release.accept_time = parse_stored_time(encode_stored_time(release.accept_time));
  release.release_time = parse_stored_time(encode_stored_time(release.release_time));
  return {.proposal = {{key, std::move(release)}}, .blob = std::move(blob)};
}

Result<> validate_staged_file(const StagedFile& file) {
  if (file.has_valid_layout()) return validate_file_key(file.key.file);
  return make_error(ErrorCode::InvalidArgument, "size {} and segment_bytes {} do not give 1 to {} segments", file.size,
                    file.segment_bytes, kMaxStoredSegmentCount);
}

Result<std::vector<std::string>> read_names(Database& database, Statement statement) {
  ASSIGN_OR_RETURN(const auto rows, database.read_rows(std::move(statement)));
  std::vector<std::string> names;
  for (const SqlRow& row : rows) names.push_back(row[0].get_text());
  return names;
}

}  // namespace

CatalogStore::CatalogStore(CatalogSettings catalog_settings, const DeliveryStoreSettings& settings, NodeId node)
    : catalog_settings_(std::move(catalog_settings)),
      content_handler_(*settings.content_handler),
      selector_(catalog_settings_.locations.size(), catalog_settings_.read_clock, derive_seed(settings.seed, 2)),
      guard_(catalog_settings_, transactions_, selector_, node, derive_seed(settings.seed, 3)),
      uploads_(database_, transactions_, guard_.get_locations(), selector_, settings, catalog_settings_.read_clock) {}

std::vector<Result<LedgerRecord>> CatalogStore::release_files(std::span<const WholeFile> files) {
  BatchResults checks(files.size());
  std::vector<Offer> offers;
  checks.apply_step([&](std::size_t index) -> Result<> {
    const WholeFile& file = files[index];
    Offer offer = make_release_offer(file.key, file.release, {.content = file.content});
    RETURN_IF_ERROR(validate_record(offer.proposal.record));
    RETURN_IF_ERROR(content_handler_.validate_size(file.content, file.release.size));
    offers.push_back(std::move(offer));
    return {};
  });
  std::vector<Result<LedgerRecord>> records = decide_offers(offers, std::nullopt);
  std::vector<Result<LedgerRecord>> outcomes;
  for (std::size_t index = 0, record_index = 0; index < files.size(); ++index)
    outcomes.push_back(checks[index].and_then([&] { return std::move(records[record_index++]); }));
  return outcomes;
}

std::vector<Result<LedgerRecord>> CatalogStore::decide_offers(std::span<Offer> offers,
                                                              std::optional<std::size_t> store_index) {
  std::vector<Result<LedgerRecord>> records(
      offers.size(), make_error(ErrorCode::Unavailable, "other nodes keep claiming the file ID"));
  const auto get_record = [&](const Offer* offer) -> Result<LedgerRecord>& { return records[offer - offers.data()]; };
  std::vector<Offer*> pending;
  for (Offer& offer : offers) pending.push_back(&offer);
  const auto fail_offers = [&](std::span<Offer* const> failed, const Error& error) {
    for (const Offer* offer : failed) get_record(offer) = tl::make_unexpected(error);
  };
  const auto call_number = std::make_shared<const std::uint64_t>(++call_count_);
  StoreIndices excluded;
  for (int count = 0; count < kMaxOfferCount && !pending.empty(); ++count) {
    const auto state = guard_.acquire_state();
    if (!state) return fail_offers(pending, state.error()), records;
    const std::optional<std::size_t> index = store_index ? store_index : selector_.choose_store(excluded);
    if (!index || excluded.contains(*index)) break;
    if (const Result<> result = submit_offers(**state, *index, pending); !result) {
      fail_offers(pending, result.error());
      if (result.error().code != ErrorCode::Unavailable || count > 0) excluded.insert(*index);
      continue;
    }
    std::vector<Offer*> losers;
    Statements queries;
    for (Offer* offer : std::exchange(pending, {})) {
      const LedgerRecord& record = offer->proposal.record;
      if (offer->state == Offer::State::Won) {
        get_record(offer) = record;
      } else if (offer->state == Offer::State::Failed) {
        get_record(offer) = tl::make_unexpected(offer->error);
        if (offer->is_store_error) excluded.insert(*index);
        if (offer->is_store_error || offer->error.code == ErrorCode::Unavailable) pending.push_back(offer);
      } else {
        losers.push_back(offer);
        queries.insert(queries.end(), {make_file_query(record.key.file),
                                       make_pinned_claim_query(record.key.file),
                                       {"SELECT 1 FROM cancelled_products WHERE tenant = $1 AND product = $2",
                                        {record.key.file.tenant, get_product_id(record)}}});
      }
    }
    if (losers.empty()) continue;
    const Result<StatementResults> results = database_.run_read(queries);
    if (!results) fail_offers(losers, results.error());
    for (std::size_t position = 0; results && position < losers.size(); ++position) {
      const auto record = explain_loss(**state, *losers[position], std::span(*results).subspan(3 * position, 3));
      if (record && !*record && register_repeated_offer(losers[position]->proposal.record.key.file, call_number))
        pending.push_back(losers[position]);
      if (!record || *record) get_record(losers[position]) = record.map([](const auto& winner) { return *winner; });
    }
  }
  return records;
}

/// A slow call and its hedge would otherwise revoke each other's claims, and write the file up to kMaxOfferCount times
/// each. The earlier call yields only once the later one has returned from a store, because that store may hang.
bool CatalogStore::register_repeated_offer(const FileKey& key,
                                           const std::shared_ptr<const std::uint64_t>& call_number) {
  const std::lock_guard lock(mutex_);
  if (repeating_calls_.size() >= kMaxRepeatedOfferCount) repeating_calls_.clear();
  std::weak_ptr<const std::uint64_t>& entry = repeating_calls_[key];
  if (const auto other_number = entry.lock(); other_number && *other_number > *call_number) return false;
  entry = call_number;
  return true;
}

std::optional<CopyBatch> CatalogStore::stage_copies(const CatalogState& state, std::size_t store_index,
                                                    std::vector<Offer*>& offers) {
  std::vector<CopySource> requests;
  Result<std::unique_ptr<File>> source = nullptr;  // An upload is offered alone.
  for (Offer* offer : offers) {
    offer->proposal.has_copy = state.needs_second_copy(offer->proposal.record.key.file.tenant);
    if (!offer->proposal.has_copy) continue;
    if (offer->blob.upload) source = get_blob_store(store_index).open_upload(*offer->blob.upload);
    requests.push_back({&offer->proposal, offer->blob.content, source ? source->get() : nullptr});
  }
  if (requests.empty()) return std::nullopt;
  Result<CopyBatch> batch =
      source.and_then([&](const auto&) { return CopyBatch::stage(guard_, selector_, state, requests, {store_index}); });
  if (batch) return std::move(*batch);
  std::erase_if(offers, [&](Offer* offer) {
    // Operators must be able to command a fleet that lacks a store.
    if (offer->proposal.record.key.file.tenant == kEventTenant) offer->proposal.has_copy = false;
    if (offer->proposal.has_copy) offer->fail(batch.error(), /*is_caused_by_store=*/false);
    return offer->proposal.has_copy;
  });
  return std::nullopt;
}

Result<> CatalogStore::submit_offers(const CatalogState& state, std::size_t store_index, std::vector<Offer*> offers) {
  std::optional<CopyBatch> copies = stage_copies(state, store_index, offers);
  if (offers.empty()) return {};
  std::uint64_t byte_count = 0;
  for (const Offer* offer : offers) {
    if (offer->proposal.record.release && !offer->blob.upload) byte_count += offer->proposal.record.release->size;
  }
  const Result<> result = selector_.measure_write(store_index, byte_count, offers.size(), [&]() -> Result<> {
    const auto session = guard_.acquire_session(state, store_index);
    if (!session) return tl::make_unexpected(guard_.record_store_error(store_index, session.error()));
    // A later epoch can have other copy counts.
    if (get_session_epoch(get_session_id((*session)->get_name())) != state.epoch)
      return make_error(ErrorCode::Unavailable, "epoch {} of the catalog has ended", state.epoch);
    (*session)->decide_offers(offers, [&](auto proposals) { return copies->record_copies(proposals, "stored"); });
    guard_.record_batch(state.stores[store_index], **session);
    if (std::ranges::any_of(
            offers, [](const Offer* offer) { return offer->state == Offer::State::Failed && offer->is_store_error; }))
      selector_.record_error(store_index);
    return {};
  });
  if (copies) copies->discard_unrecorded_copies();
  return result;
}

Result<std::optional<LedgerRecord>> CatalogStore::explain_loss(const CatalogState& state, Offer& offer,
                                                               std::span<const StatementResult> results) {
  const DeliveryKey key = offer.proposal.record.key;
  if (!results[0].rows.empty()) return confirm_record(state, key, results[0].rows[0]);
  if (!results[1].rows.empty()) {
    ASSIGN_OR_RETURN(const bool is_closed,
                     guard_.close_stalled_session(state, results[1].rows[0], catalog_settings_.takeover_delay));
    if (!is_closed)
      return make_error(ErrorCode::Unavailable, "another call is publishing {}/{}", key.file.tenant, key.file.file_id);
  }
  if (!results[2].rows.empty()) offer = {.proposal = {{key}}};
  return std::nullopt;
}

Result<FileRow> CatalogStore::parse_row(const SqlRow& row) const {
  ASSIGN_OR_RETURN(FileRow file, parse_file_row(row));
  LedgerRecord& record = file.record;
  if (record.store_index >= get_content_store_count())
    return make_error(ErrorCode::Unavailable, "{} is in the unknown store {}", record.key.file.file_id,
                      record.store_index);
  if (record.release)
    record.path =
        get_blob_store(record.store_index).get_release_path({record.key.file, record.attempt_id}, record.release->name);
  return file;
}

Result<LedgerRecord> CatalogStore::confirm_record(const CatalogState& state, const DeliveryKey& key,
                                                  const SqlRow& row) {
  ASSIGN_OR_RETURN(FileRow file, parse_row(row));
  LedgerRecord& record = file.record;
  ASSIGN_OR_RETURN(const bool is_proven, prove_release(state, file, row, /*may_write=*/true));
  if (!is_proven || (may_be_same_file(record.key, key) && state.needs_second_copy(key.file.tenant)))
    RETURN_IF_ERROR(check_copies(file, row, is_proven));
  record.lacks_publication = !is_proven;
  // A cancellation by an operator has no manifest hash.
  const bool is_operator = key.manifest_hash == Digest{};
  if (is_proven || (!is_operator && !may_be_same_file(record.key, key))) return record;
  const auto error =
      make_error(ErrorCode::Conflict, "{} is absent or damaged, and nothing shows whether its tenant has had it",
                 get_location(record));
  if (is_operator) return error;  // No satellite waits for a resolution.
  // Another node may have verified the file meanwhile.
  RETURN_IF_ERROR(transactions_.run_write(
      {{"UPDATE files SET outcome = 'unresolved' WHERE file_number = $1 AND outcome = 'release' AND entry_number <> 0"
        " AND NOT EXISTS (SELECT 1 FROM verified_files WHERE file_number = $1 AND store_version <> $2)",
        {row[kFileColumnCount + 6], row[kFileColumnCount + 5]}}}));
  return error;
}

Result<> CatalogStore::check_copies(const FileRow& file, const SqlRow& row, bool is_proven) {
  const bool is_degraded = row[kFileColumnCount + 7].get_integer() != 0;
  const bool is_complete = is_proven && file.copies.size() + (file.lacks_original ? 0 : 1) >= 2;
  if (!file.record.release || (!is_degraded && (file.copies.empty() || is_complete))) return {};
  const FileKey& key = file.record.key.file;
  RETURN_IF_ERROR(transactions_.run_write({make_copy_check(key)}));
  const bool is_unresolved = !is_proven && file.outcome == FileOutcome::Unresolved;
  return make_error(ErrorCode::Unavailable, "{}/{} {}", key.tenant, key.file_id,
                    is_unresolved ? "has an unresolved publication" : "waits for the repair of its second copy");
}

Result<CopyReport> CatalogStore::repair_copies(WallTime now) {
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  const auto prove_file = [&](const FileKey& key) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto rows, database_.read_rows(make_file_query(key)));
    if (rows.empty())
      return make_error(ErrorCode::Unavailable, "{}/{} has just been resolved", key.tenant, key.file_id);
    ASSIGN_OR_RETURN(FileRow file, parse_row(rows[0]));
    file.is_missing = file.lacks_original;  // A copy proves nothing about the original.
    return prove_release(*state, file, rows[0], /*may_write=*/true);
  };
  const std::set<std::size_t> failed_indices = guard_.get_report().list_failed_stores();
  BatchResults store_results(state->stores.size());
  store_results.apply_step([&](std::size_t index) -> Result<> {
    return failed_indices.contains(index) ? make_error(ErrorCode::Unavailable, "store {} has failed", index)
                                          : Result<>();
  });
  RETURN_IF_ERROR(
      import_orphaned_copies(database_, guard_.get_locations(), *state, store_results, /*is_recovery=*/false));
  ASSIGN_OR_RETURN(const bool has_unmarked_files, mark_single_files(database_, *state, now));
  ASSIGN_OR_RETURN(CopyReport report,
                   CopyRepair(database_, guard_, selector_, *state, prove_file, now).check_due_files());
  report.has_more |= has_unmarked_files;
  // The count reads every degraded file, so it may take only a tenth of a repair's time.
  if (const TimePoint start_time = catalog_settings_.read_clock(); start_time >= next_count_time_.load()) {
    ASSIGN_OR_RETURN(degraded_file_count_, count_degraded_files(database_, failed_indices));
    next_count_time_ = start_time + 10 * (catalog_settings_.read_clock() - start_time);
  }
  report.degraded_file_count = degraded_file_count_;
  return report;
}

Result<bool> CatalogStore::prove_release(const CatalogState& state, const FileRow& file, const SqlRow& row,
                                         bool may_write) {
  const LedgerRecord& record = file.record;
  if (record.store_index >= state.stores.size()) return make_error(ErrorCode::Unavailable, "the stores have changed");
  const StoreRow& store = state.stores[record.store_index];
  const std::span<const SqlValue> columns = std::span(row).subspan(kFileColumnCount);
  const EntryName entry{parse_session_name(columns), columns[3].get_unsigned()};
  const bool is_release = file.outcome == FileOutcome::Release;
  if (file.outcome == FileOutcome::Cancel || (is_release && entry.number == 0))
    return guard_.record_head(store, entry), true;
  if (!store.is_in_service() || (file.lacks_original && !file.is_missing)) return is_release && !file.is_missing;
  RETURN_IF_ERROR(guard_.get_store_status(record.store_index));
  BlobStore& blob_store = get_blob_store(record.store_index);
  const bool is_journaled = is_release && !store.may_lack_session(get_session_id(entry.session));
  // A store that was restored without this entry lacks the file too.
  const Result<> presence = is_journaled ? check_entry(blob_store, entry.session, entry.number) : Result<>();
  const Result<std::string> copy_id = presence.and_then([&] { return blob_store.read_copy_id(); });
  if (!copy_id) return tl::make_unexpected(guard_.record_store_error(record.store_index, copy_id.error()));
  if (is_journaled) guard_.record_head(store, entry);
  // The backup of a running store can have the entry without the file.
  const std::string store_version = fmt::format("generation {}, {}", store.identity.generation, *copy_id);
  if ((is_journaled && columns[4] == *copy_id) || (is_release && columns[5] == store_version)) return true;
  ASSIGN_OR_RETURN(const bool is_intact, has_intact_release(record));
  if (blob_store.read_copy_id() != *copy_id)
    return make_error(ErrorCode::Unavailable, "{} has changed", blob_store.get_location());
  if (!is_intact || !may_write) return is_intact && is_release;
  const SqlValue& file_number = columns[6];
  const auto results = transactions_.run_write(
      {make_assertion("SELECT outcome <> 'lost' FROM files WHERE file_number = $1", {file_number}),
       {"UPDATE files SET outcome = 'release' WHERE file_number = $1", {file_number}},
       make_late_release_insertion(record.key.file),
       {"INSERT INTO verified_files VALUES ($1, $2) ON CONFLICT (file_number) DO UPDATE SET store_version = $2",
        {file_number, store_version}},
       {"DELETE FROM missing_files WHERE file_number = $1", {file_number}},
       is_release && !file.lacks_original ? Statement{"SELECT 1"} : make_archive_invalidation(record.key.file)});
  return results ? Result<bool>(true) : make_error(ErrorCode::Unavailable, "{}", results.error().message);
}

Result<bool> CatalogStore::verify_release_hash(const LedgerRecord& record) {
  const ReleaseInfo& release = record.release.value();
  ASSIGN_OR_RETURN(const auto content, open_release(record));
  ASSIGN_OR_RETURN(const std::uint64_t size, content->get_size());
  if (size != release.size) return false;
  return content_handler_.verify_range(*content, {.size = size, .sha256 = release.sha256});
}

Result<bool> CatalogStore::has_intact_release(const LedgerRecord& record) {
  std::unique_lock lock(mutex_);
  // A satellite repeats its query during a long hash.
  if (!hashed_files_.insert(record.key.file).second)
    return make_error(ErrorCode::Unavailable, "{} is being verified", get_location(record));
  lock.unlock();
  const Result<bool> is_intact = verify_release_hash(record);
  lock.lock();
  hashed_files_.erase(record.key.file);
  unreadable_files_.erase(record.key.file);
  if (!is_intact && (is_intact.error().code == ErrorCode::NotFound || is_intact.error().code == ErrorCode::Corrupt))
    return false;
  if (!is_intact) unreadable_files_.insert(record.key.file);
  return is_intact;
}

Result<std::optional<LedgerRecord>> CatalogStore::read_proven_record(const FileKey& key) {
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows(make_file_query(key)));
  if (rows.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(FileRow file, parse_row(rows[0]));
  ASSIGN_OR_RETURN(const bool is_proven, file.outcome == FileOutcome::Unresolved
                                             ? false
                                             : prove_release(*state, file, rows[0], /*may_write=*/false));
  return is_proven ? std::optional(std::move(file.record)) : std::nullopt;
}

Result<DeliveryStatus> CatalogStore::write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                                   ContentPieces content, WallTime now) {
  RETURN_IF_ERROR(validate_staged_file(file));
  if (index >= file.get_segment_count())
    return make_error(ErrorCode::InvalidArgument, "segment index {} is not below {}", index, file.get_segment_count());
  RETURN_IF_ERROR(content_handler_.validate_size(content, file.get_segment_size(index)));
  RETURN_IF_ERROR(guard_.acquire_state());
  ASSIGN_OR_RETURN(const bool is_incomplete, uploads_.write_segment(file, index, hash, content, now));
  return is_incomplete ? DeliveryStatus() : get_status(file.key, now);
}

Result<DeliveryStatus> CatalogStore::write_manifest(const StagedFile& file, ByteView manifest, WallTime now) {
  RETURN_IF_ERROR(validate_staged_file(file));
  RETURN_IF_ERROR(guard_.acquire_state());
  ASSIGN_OR_RETURN(const bool is_stored, uploads_.write_manifest(file, manifest, now));
  return is_stored ? DeliveryStatus{.has_manifest = true} : get_status(file.key, now);
}

Result<DeliveryStatus> CatalogStore::commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                                 const ReleaseInfo& release, WallTime now) {
  RETURN_IF_ERROR(validate_staged_file(file));
  RETURN_IF_ERROR(validate_record({file.key, release}));
  if (segment_hashes.size() != file.get_segment_count() || release.size != file.size) {
    return make_error(ErrorCode::InvalidArgument, "the manifest has {} segments and {} bytes, expected {} and {}",
                      segment_hashes.size(), release.size, file.get_segment_count(), file.size);
  }
  RETURN_IF_ERROR(guard_.acquire_state());
  return commit_locks_.run_exclusively(uploads_.make_lock_key(file.key), [&]() -> Result<DeliveryStatus> {
    const auto upload = uploads_.verify_upload(file, segment_hashes, release, now);
    Result<> result = upload.map([](const auto&) {});
    if (upload && *upload && (*upload)->verified_change_time) {
      const UploadRow& row = (*upload)->row;
      Offer offer =
          make_release_offer(file.get_ledger_key(), release,
                             {.upload = row.upload.attempt, .verified_change_time = *(*upload)->verified_change_time});
      Result<LedgerRecord> record = std::move(decide_offers({&offer, 1}, row.store_index)[0]);
      if (record) {
        std::ignore = uploads_.remove_decided_uploads(file.key.file);  // A collector repeats this.
        return DeliveryStatus{.record = std::move(*record)};
      }
      if (!guard_.get_store_status(row.store_index) || offer.is_store_error)
        uploads_.record_store_error(file.key, row.store_index);
      // A write or a link since the read-back only calls for another one.
      if (record.error().code != ErrorCode::Corrupt) result = tl::make_unexpected(record.error());
    }
    // Another node's commit can be the cause of an error.
    Result<DeliveryStatus> status = get_status(file.key, now);
    if (status && status->record) return status;
    RETURN_IF_ERROR(result);
    if (status) status->is_reading_back = upload->has_value();
    return status;
  });
}

Result<DeliveryStatus> CatalogStore::get_status(const DeliveryKey& key, WallTime now) {
  RETURN_IF_ERROR(validate_file_key(key.file));
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  Statements queries{make_file_query(key.file), make_pinned_claim_query(key.file)};
  Uploads::add_progress_queries(key, queries);
  ASSIGN_OR_RETURN(StatementResults results, database_.run_read(queries));
  if (results[0].rows.empty() && !results[1].rows.empty()) {
    ASSIGN_OR_RETURN(const bool is_closed,
                     guard_.close_stalled_session(*state, results[1].rows[0], catalog_settings_.takeover_delay));
    if (is_closed) {
      ASSIGN_OR_RETURN(results, database_.run_read(queries));
    }
  }
  if (results[0].rows.empty()) return uploads_.parse_progress(key, std::span(results).subspan(2), now);
  ASSIGN_OR_RETURN(LedgerRecord record, confirm_record(*state, key, results[0].rows[0]));
  if (!results[2].rows.empty()) std::ignore = uploads_.remove_decided_uploads(key.file);
  return DeliveryStatus{.record = std::move(record)};
}

Result<LedgerRecord> CatalogStore::cancel_file(const DeliveryKey& key, const Cancellation& cancellation) {
  RETURN_IF_ERROR(validate_file_key(key.file));
  Offer offer{.proposal = {{key}}};
  ASSIGN_OR_RETURN(offer.proposal.record.cancellation, parse_cancellation(encode_cancellation(cancellation)));
  ASSIGN_OR_RETURN(LedgerRecord record, std::move(decide_offers({&offer, 1}, std::nullopt)[0]));
  std::ignore = uploads_.remove_decided_uploads(key.file);
  return record;
}

Result<> CatalogStore::cancel_product(const FileKey& product) {
  RETURN_IF_ERROR(validate_file_key(product));
  Offer offer{.proposal = {.record = {{product}}, .is_product = true}};
  const std::vector<Result<LedgerRecord>> records = decide_offers({&offer, 1}, std::nullopt);
  RETURN_IF_ERROR(records[0]);
  // No file of the product gets a claim any more. A recovery cannot tell whether an earlier claim has won, so each of
  // those needs a later one. While the catalog recovers, it can lack them.
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database_.run_read(
          {{"SELECT 1 FROM catalog_state WHERE is_recovered = 1 AND incarnation = get_incarnation()"},
           {"SELECT file_id FROM claims WHERE tenant = $1 AND product = $2 UNION SELECT file_id FROM copies"
            " WHERE tenant = $1 AND product = $2 AND product <> '' AND NOT EXISTS (SELECT 1 FROM files"
            " WHERE tenant = $1 AND files.file_id = copies.file_id AND outcome <> 'lost')",
            {product.tenant, product.file_id}}}));
  if (results[0].rows.empty()) return make_error(ErrorCode::Unavailable, "the catalog is recovering");
  for (const SqlRow& row : results[1].rows) RETURN_IF_ERROR(cancel_file({{product.tenant, row[0].get_text()}}));
  return {};
}

Result<> CatalogStore::discard_upload(const DeliveryKey& upload_key) {
  RETURN_IF_ERROR(validate_file_key(upload_key.file));
  RETURN_IF_ERROR(guard_.acquire_state());
  return uploads_.discard_upload(upload_key);
}

Result<std::size_t> CatalogStore::collect_staging(WallTime now) {
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  const CatalogReport report = guard_.get_report();
  std::size_t count = 0;
  BatchResults results(report.stores.size());
  results.apply_step([&](std::size_t index) -> Result<> {
    if (index >= state->stores.size() || !state->stores[index].is_in_service()) return {};
    if (report.stores[index].fault) return {};  // It may hang, and its check reports it.
    return collect_store(*state, index, now).map([&](std::size_t store_count) { count += store_count; });
  });
  return results.get_first_failure().map([&] { return count; });
}

Result<std::size_t> CatalogStore::collect_store(const CatalogState& state, std::size_t store_index, WallTime now) {
  BlobStore& store = get_blob_store(store_index);
  // Nothing may be removed from another fleet's store.
  std::optional<EntryName> latest_entry;
  if (const Result<> result = check_store(database_, store, state.stores[store_index], latest_entry); !result)
    return tl::make_unexpected(guard_.record_store_error(store_index, result.error()));
  ASSIGN_OR_RETURN(const auto claims,
                   database_.read_rows({"SELECT node_id, session_id, nonce, store_id, MIN(claims.claim_number)"
                                        " FROM claims JOIN sessions USING (session_id) WHERE store_id = $1"
                                        " GROUP BY node_id, session_id, nonce, store_id",
                                        {store_index}}));
  for (const SqlRow& row : claims)
    RETURN_IF_ERROR(
        guard_.close_stalled_session(state, row, kCollectionDelayFactor * catalog_settings_.takeover_delay));
  // A writer can stage a blob after the closure of its session, and a lost transaction can have had its claim.
  ASSIGN_OR_RETURN(const auto blobs, store.list_blobs());
  std::map<std::uint64_t, bool> is_closed;  // By session ID.
  std::size_t count = 0;
  for (const Attempt& blob : blobs) {
    std::string_view fields = std::string_view(blob.id).substr(1);
    std::uint64_t session_id = 0;
    if (!take_number(fields, '-', session_id)) continue;
    if (!is_closed.contains(session_id)) {
      ASSIGN_OR_RETURN(
          const auto rows,
          database_.read_rows({"SELECT 1 FROM sessions WHERE session_id = $1 AND state = 'closed'", {session_id}}));
      is_closed[session_id] = !rows.empty();
    }
    if (!is_closed[session_id]) continue;
    RETURN_IF_ERROR(store.remove_blob(blob));
    ++count;
  }
  ASSIGN_OR_RETURN(const auto names, store.list_entries(std::string(kTemporaryArea)));
  for (const std::string& name : names)
    RETURN_IF_ERROR(store.remove_record(fmt::format("{}/{}", kTemporaryArea, name)));
  ASSIGN_OR_RETURN(const std::size_t upload_count, uploads_.collect_uploads(store_index, now));
  RETURN_IF_ERROR(update_archives(database_, guard_.get_locations(), state, store_index, now, kArchivesPerCollection));
  return count + upload_count;
}

Result<> CatalogStore::resolve_publication(const FileKey& key, std::optional<bool> was_published) {
  RETURN_IF_ERROR(validate_file_key(key));
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  if (was_published) {
    ASSIGN_OR_RETURN(const auto rows, database_.read_rows(make_file_query(key)));
    ASSIGN_OR_RETURN(const FileRow file, rows.empty() ? FileRow() : parse_row(rows[0]));
    bool is_missing = *was_published ? file.lacks_original : file.is_missing;
    // In a restored store, a file that cannot be read never becomes unresolved, because the error may end.
    if (!rows.empty() && !is_missing && file.outcome == FileOutcome::Release &&
        !prove_release(*state, file, rows[0], /*may_write=*/false)) {
      std::unique_lock lock(mutex_);
      is_missing = unreadable_files_.erase(key) > 0;
      const bool has_running_hash = hashed_files_.contains(key);
      lock.unlock();
      if (!is_missing && has_running_hash) is_missing = !verify_release_hash(file.record).value_or(false);
    }
    Statements statements{make_archive_invalidation(key),
                          {"UPDATE files SET outcome = $3, entry_number = 0 WHERE tenant = $1 AND file_id = $2"
                           " AND outcome <> 'lost' AND (outcome = 'unresolved' OR file_number = $4)",
                           {key.tenant, key.file_id, *was_published ? "release" : "lost",
                            is_missing ? rows[0][kFileColumnCount + 6] : SqlValue(0)}},
                          make_late_release_insertion(key),
                          make_copy_check(key)};
    if (!*was_published && file.record.release) {
      add_release_loss(statements, rows[0][kFileColumnCount + 6], file.outcome == FileOutcome::Release,
                       find_product(*file.record.release).value_or(Product()).file_count, guard_.get_wall_time());
    }
    ASSIGN_OR_RETURN(const StatementResults results, transactions_.run_write(std::move(statements)));
    if (results[1].changed_row_count == 0)
      return make_error(ErrorCode::Conflict, "{}/{} has no unresolved publication", key.tenant, key.file_id);
  }
  return guard_.check_catalog();
}

bool CatalogStore::is_remote() const {
  for (std::size_t index = 0; index < get_content_store_count(); ++index) {
    if (get_blob_store(index).is_remote()) return true;
  }
  return false;
}

Result<> CatalogStore::probe_write_access(std::uint64_t byte_count) {
  ASSIGN_OR_RETURN(const auto state, guard_.acquire_state());
  if (const auto results = transactions_.run_write(
          {make_epoch_assertion(state->epoch), {"UPDATE catalog_state SET claim_number = claim_number + 1"}});
      !results) {
    guard_.request_check();
    return make_error(results.error().code == ErrorCode::Conflict ? ErrorCode::Unavailable : results.error().code, "{}",
                      results.error().message);
  }
  Result<> result;
  StoreIndices excluded;
  // Otherwise the files that need a second store are retried, and the others go on.
  const bool needs_two_stores =
      state->needs_second_copy("") &&
      std::ranges::all_of(state->copy_counts, [](const auto& entry) { return entry.second > 1; });
  bool has_working_store = false;
  while (const std::optional<std::size_t> index = selector_.choose_store(excluded)) {
    excluded.insert(*index);
    const Result<> probe = probe_store(*index, byte_count);
    if (!probe) result = probe;
    if (probe && (!needs_two_stores || std::exchange(has_working_store, true))) return {};
  }
  if (!has_working_store) return result;
  return make_error(result ? ErrorCode::Unavailable : result.error().code,
                    "files need two copies, but only one store works{}", result ? "" : ": " + result.error().message);
}

Result<> CatalogStore::probe_store(std::size_t store_index, std::uint64_t byte_count) {
  RETURN_IF_ERROR(guard_.get_store_status(store_index));
  BlobStore& store = get_blob_store(store_index);
  Result<> result = store.probe_write_access(byte_count);
  // An upload has all its blocks. A store that counted as full would stop it, and with it the only way to free space.
  if (!result && result.error().code == ErrorCode::NoSpace && !store.is_remote() &&
      uploads_.has_upload(store_index) == true)
    return store.probe_write_access(1);
  return result;
}

Result<std::vector<std::string>> CatalogStore::list_tenants() {
  return read_names(database_, {"SELECT tenant FROM tenants ORDER BY tenant"});
}

Result<std::vector<std::string>> CatalogStore::list_file_ids(const std::string& tenant) {
  RETURN_IF_ERROR(validate_tenant_name(tenant));
  return read_names(database_,
                    {"SELECT file_id FROM files WHERE tenant = $1 AND outcome <> 'lost' ORDER BY file_id", {tenant}});
}

Result<std::optional<LedgerRecord>> CatalogStore::read_record(const FileKey& key) {
  RETURN_IF_ERROR(validate_file_key(key));
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows(make_file_query(key)));
  if (rows.empty()) return std::nullopt;
  return parse_row(rows[0]).map([](FileRow file) { return std::optional(std::move(file.record)); });
}

Result<std::unique_ptr<File>> CatalogStore::open_release(const LedgerRecord& record) {
  return get_blob_store(record.store_index).open_release(record.path);
}

Result<> CatalogStore::remove_release(const LedgerRecord& record) {
  return get_blob_store(record.store_index).remove_release({record.key.file, record.attempt_id});
}

std::string CatalogStore::get_location(const LedgerRecord& record) const {
  return get_blob_store(record.store_index).get_location() + "/" + record.path;
}

}  // namespace crossflow
