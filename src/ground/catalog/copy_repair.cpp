#include "ground/catalog/copy_repair.hpp"

#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/database/schema.hpp"
#include "ground/store/release_content.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kPageRowCount = 256;
constexpr std::uint64_t kMaxPageBytes = 256 << 20;
/// Other nodes leave a page alone for this long, plus the time to copy it at the rate below.
constexpr Duration kLeaseDuration = 15s;
constexpr double kMinCopyBytesPerSecond = 20e6;
constexpr Duration kRetryInterval = 3s;
/// A file is checked again after three times its age, so it costs nine checks and then one a week.
constexpr Duration kMaxCheckInterval = 7 * 24h;
/// The deletion of a whole store can remove its files before its records, which then make it fail its check.
constexpr Duration kRemovalDelay = 1min;
constexpr std::size_t kRequiredCopyCount = 2;

constexpr char kHasKey[] = "tenant = $1 AND file_id = $2";
/// The row may be the only record of its file in an archive, and a damaged object stays for its operator.
constexpr char kCopyLoss[] = "UPDATE copies SET state = 'obsolete', due_time = NULL";

Duration get_age_interval(const LedgerRecord& record, WallTime now) {
  const Duration age = record.release ? now - record.release->release_time : Duration();
  return std::clamp(3 * std::min(age, kMaxCheckInterval), kMinCopyCheckInterval, kMaxCheckInterval);
}

}  // namespace

Result<CopyReport> CopyRepair::check_due_files() {
  const StoreIndices failed_indices = guard_.get_report().list_failed_stores();
  ASSIGN_OR_RETURN(std::vector<DueFile> files, acquire_due_files());
  for (std::size_t index = 0; !files.empty() && index < state_.stores.size(); ++index) {
    const StoreRow& row = state_.stores[index];
    // A store that has failed its check may hang.
    const bool is_usable = row.is_in_service() && !row.is_skipped(state_.epoch) && !failed_indices.contains(index);
    copy_ids_.push_back(is_usable ? get_store(index).read_copy_id()
                                  : make_error(ErrorCode::Unavailable, "store {} does not work", row.location));
  }
  const std::size_t thread_count = std::min<std::size_t>(8, get_store(0).get_max_caller_count());
  BatchResults results =
      run_in_parallel(files.size(), [&](std::size_t index) { return inspect_file(files[index]); }, thread_count);
  results.apply_step([&](std::size_t index) { return verify_stores(files[index]); });
  results = run_in_parallel(
      files.size(),
      [&](std::size_t index) { return results[index].and_then([&] { return remove_objects(files[index]); }); },
      thread_count);
  std::set<std::pair<std::size_t, std::string>> changed_areas;
  std::map<StoreIndices, std::vector<DueFile*>> degraded_files;  // By holders.
  results.apply_step([&](std::size_t index) -> Result<> {
    DueFile& file = files[index];
    for (const Copy& copy : file.garbage) {
      if (!state_.stores[copy.store_index].is_in_service() || copy.attempt_id.empty() ||
          !changed_areas.emplace(copy.store_index, file.key.tenant).second)
        continue;
      const std::string area = fmt::format("{}/{}", kObjectArea, file.key.tenant);
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, get_store(copy.store_index).sync_records(area)));
    }
    update_rows(file);
    const bool has_source = file.has_original || std::ranges::count(file.copies, Presence::Intact, &Copy::presence) > 0;
    if (const StoreIndices holders = list_holders(file);
        has_source && !file.is_newly_absent && holders.size() < kRequiredCopyCount)
      degraded_files[holders].push_back(&file);
    return {};
  });

  CopyReport report;
  const auto get_retry = [&](const FileKey& key, Duration delay) {
    return Statement{fmt::format("UPDATE copies SET due_time = $3 WHERE {} AND due_time IS NOT NULL", kHasKey),
                     {key.tenant, key.file_id, encode_stored_time(now_ + delay)}};
  };
  Statements statements;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (results[index]) {
      report.has_more = true;
      std::ranges::move(files[index].updates, std::back_inserter(statements));
    } else {
      report.error = results[index].error();
      statements.push_back(get_retry(files[index].key, get_retry_interval(files[index])));
    }
  }
  if (!statements.empty()) RETURN_IF_ERROR(write_in_epoch(database_, state_.epoch, std::exchange(statements, {})));
  for (const auto& [holders, group] : degraded_files) {
    const Result<> result = copy_files(group);
    if (!result) report = {.error = result.error()};
    for (DueFile* file : group) {
      std::ranges::move(file->updates, std::back_inserter(statements));
      statements.push_back(get_retry(file->key, result ? 0s : kRetryInterval));
    }
  }
  if (!statements.empty()) RETURN_IF_ERROR(write_in_epoch(database_, state_.epoch, std::move(statements)));
  return report;
}

auto CopyRepair::acquire_due_files() -> Result<std::vector<DueFile>> {
  static const std::string kFileQuery = fmt::format(
      "SELECT {}, claim_number, file_number, copy_id, entry_number,"
      " EXISTS (SELECT 1 FROM missing_files WHERE missing_files.file_number = files.file_number)"
      " FROM {} LEFT JOIN sessions"
      " ON sessions.session_id = files.session_id WHERE {} AND outcome <> 'lost'",
      kFileColumns, kFileTables, kHasKey);
  static const std::string kCopyQuery = fmt::format(
      "SELECT attempt_id, copies.store_id, claim_number, copies.state, sessions.state = 'closed', session_id, copy_id,"
      " absence_time, session_id / {} < (SELECT loss_epoch FROM catalog_state), scrub_time FROM copies"
      " LEFT JOIN sessions USING (session_id) WHERE {} ORDER BY attempt_id",
      std::uint64_t{1} << kSessionSequenceBits, kHasKey);
  const std::int64_t now = encode_stored_time(now_);
  ASSIGN_OR_RETURN(
      const auto due_rows,
      database_.read_rows({"SELECT tenant, file_id, CASE WHEN state = 'stored' AND due_time > 0 AND scrub_time > $1"
                           " THEN 0 ELSE (SELECT size FROM files WHERE files.tenant = copies.tenant"
                           " AND files.file_id = copies.file_id AND outcome <> 'lost') END FROM copies"
                           " WHERE due_time IS NOT NULL AND due_time <= $1 ORDER BY due_time LIMIT $2",
                           {now, kPageRowCount}}));
  std::set<FileKey> keys;
  std::uint64_t byte_count = 0;
  for (const SqlRow& row : due_rows) {
    if (byte_count < kMaxPageBytes && keys.insert({row[0].get_text(), row[1].get_text()}).second)
      byte_count += row[2].get_unsigned();
  }
  if (keys.empty()) return {};
  const WallTime lease_end =
      now_ + kLeaseDuration + from_seconds(static_cast<double>(byte_count) / kMinCopyBytesPerSecond);
  Statements leases{make_epoch_assertion(state_.epoch)};
  Statements queries;
  for (const auto& [tenant, file_id] : keys) {
    leases.push_back({fmt::format("UPDATE copies SET due_time = $4 WHERE {} AND due_time <= $3", kHasKey),
                      {tenant, file_id, now, encode_stored_time(lease_end)}});
    queries.insert(queries.end(), {{kFileQuery, {tenant, file_id}}, {kCopyQuery, {tenant, file_id}}});
  }
  const TransactionResult acquired = database_.run_write(leases);
  if (!acquired) return make_error(ErrorCode::Unavailable, "{}", acquired.error().message);
  ASSIGN_OR_RETURN(const StatementResults results, database_.run_read(queries));
  std::vector<DueFile> files;
  for (std::size_t index = 0; const FileKey& key : keys) {
    const std::vector<SqlRow>& file_rows = results[2 * index].rows;
    const std::vector<SqlRow>& copy_rows = results[2 * index + 1].rows;
    if ((*acquired)[++index].changed_row_count == 0) continue;
    DueFile& file = files.emplace_back(DueFile{key});
    if (!file_rows.empty()) {
      ASSIGN_OR_RETURN(file.row, parse_file_row(file_rows[0]));
      file.proposal = {.record = file.row->record, .claim_number = file_rows[0][kFileColumnCount].get_unsigned()};
      file.file_number = file_rows[0][kFileColumnCount + 1];
      file.copy_id = file_rows[0][kFileColumnCount + 2].get_text();
      file.is_confirmed = file_rows[0][kFileColumnCount + 3] == 0;
      file.is_in_missing_files = file_rows[0][kFileColumnCount + 4].get_integer() != 0;
    }
    for (const SqlRow& row : copy_rows) {
      Copy copy{row[0].get_text(), row[1].get_unsigned(),     row[2].get_unsigned(),
                row[3].get_text(), row[4].get_integer() != 0, row[5].get_unsigned(),
                row[6].get_text(), row[7].get_integer(),      row[8].get_integer() != 0};
      // A repair reads its source anyway, and must not wait for other hashes.
      file.needs_scrub |= row[9] == 0 || (copy.state == "stored" && row[9].get_integer() <= now);
      if (copy.store_index >= state_.stores.size() || file.proposal.record.store_index >= state_.stores.size())
        return make_error(ErrorCode::Unavailable, "the stores have changed");
      // A journaled copy stays until its file ID is decided, because a recovery could still let it win.
      const bool is_staging = copy.state == "staging";
      const bool is_own = !is_staging && copy.claim_number == file.proposal.claim_number;
      const bool has_lost = is_staging ? copy.is_session_closed : copy.claim_number < file.proposal.claim_number;
      if (copy.state == "obsolete" || has_lost || (!is_own && !state_.stores[copy.store_index].is_in_service())) {
        file.garbage.push_back(std::move(copy));
      } else if (is_own) {
        file.copies.push_back(std::move(copy));
      } else {
        file.has_pending_copy = true;
      }
    }
  }
  return files;
}

std::string CopyRepair::get_original_path(const DueFile& file) const {
  const LedgerRecord& record = file.proposal.record;
  return get_store(record.store_index).get_release_path({file.key, record.attempt_id}, record.release->name);
}

auto CopyRepair::probe_object(std::size_t store_index, const std::string& path, const DueFile& file)
    -> Result<Presence> {
  if (!state_.stores[store_index].is_in_service()) return Presence::Absent;
  RETURN_IF_ERROR(copy_ids_[store_index]);
  const ReleaseInfo& release = *file.proposal.record.release;
  const auto stored_size =
      get_store(store_index).open_release(path).and_then([&](const std::unique_ptr<File>& content) {
        return file.needs_scrub ? verify_content(*content, release).map([&] { return release.size; })
                                : content->get_size();
      });
  if (stored_size) return *stored_size == release.size ? Presence::Intact : Presence::Damaged;
  if (stored_size.error().code == ErrorCode::NotFound) return Presence::Absent;
  if (stored_size.error().code == ErrorCode::Corrupt) return Presence::Damaged;
  return tl::make_unexpected(stored_size.error());
}

auto CopyRepair::probe_original(const DueFile& file) -> Result<Presence> {
  const LedgerRecord& record = file.proposal.record;
  ASSIGN_OR_RETURN(const Presence presence, probe_object(record.store_index, get_original_path(file), file));
  BlobStore& store = get_store(record.store_index);
  if (presence != Presence::Absent || store.is_remote() || !state_.stores[record.store_index].is_in_service())
    return presence;
  // A quarantined file must not count as taken, even if the catalog has no record of its damage.
  ASSIGN_OR_RETURN(const bool is_quarantined,
                   store.has_record(Attempt{file.key, record.attempt_id}.get_key(kDamageArea)));
  return is_quarantined ? Presence::Damaged : Presence::Absent;
}

Result<> CopyRepair::inspect_file(DueFile& file) {
  const LedgerRecord& record = file.proposal.record;
  if (!file.copies.empty() && file.copies[0].state == "single") {
    const bool is_needed =
        file.copies.size() == 1 && !file.row->lacks_original && state_.needs_second_copy(file.key.tenant);
    ASSIGN_OR_RETURN(const Presence presence,
                     is_needed ? probe_object(record.store_index, get_original_path(file), file) : Presence::Absent);
    // Without a copy, the repair has nothing to decide about an absent file.
    if (presence != Presence::Intact) {
      file.garbage.push_back(std::move(file.copies[0]));
      file.copies.erase(file.copies.begin());
    }
  }
  if (file.copies.empty()) return {};
  // A delivery or an operator has confirmed a file that was listed at its copy, whatever its own store holds.
  file.is_taken = !record.release || (file.is_confirmed && file.is_in_missing_files) ||
                  std::ranges::count(file.copies, "removed", &Copy::state) > 0;
  if (file.is_taken) return {};
  if (file.row->lacks_original) {
    file.has_damaged_original = file.needs_scrub && probe_original(file) == Presence::Damaged;
  } else {
    ASSIGN_OR_RETURN(const Presence presence, probe_original(file));
    file.has_damaged_original = presence == Presence::Damaged;
    // A restored store can lack a file that nobody has taken. A proof in this copy of it also covers a later absence.
    const bool needs_proof = presence == Presence::Absent || copy_ids_[record.store_index] != file.copy_id ||
                             file.row->outcome != FileOutcome::Release;
    ASSIGN_OR_RETURN(const bool is_proven, presence != Presence::Damaged && needs_proof ? prove_release_(file.key)
                                                                                        : presence == Presence::Intact);
    file.has_original = is_proven && presence == Presence::Intact;
    file.is_taken = is_proven && presence == Presence::Absent;
    if (file.is_taken && (file.is_confirmed || !state_.stores[record.store_index].is_in_service())) return {};
  }
  for (Copy& copy : file.copies) {
    if (copy.attempt_id.empty()) continue;
    ASSIGN_OR_RETURN(copy.presence, probe_object(copy.store_index, get_copy_path({file.key, copy.attempt_id}), file));
  }
  if (file.is_taken) {
    file.is_newly_absent = std::ranges::any_of(file.copies, [&](const Copy& copy) {
      return copy.presence == Presence::Intact && state_.stores[copy.store_index].use == StoreUse::Active &&
             (copy.absence_time == 0 || now_ < parse_stored_time(copy.absence_time) + kRemovalDelay);
    });
    file.is_taken = !file.is_newly_absent;
    return {};
  }
  // After a rebuild, the journal names copies that were removed together with their file. Any other absence is a loss.
  const auto is_removed = [&](const Copy& copy) {
    return copy.presence == Presence::Absent && (copy.precedes_loss || copy.absence_time != 0) &&
           copy_ids_[copy.store_index] == copy.copy_id &&
           !state_.stores[copy.store_index].may_lack_session(copy.session_id);
  };
  file.is_taken = file.row->lacks_original && std::ranges::all_of(file.copies, is_removed);
  return {};
}

Result<> CopyRepair::verify_stores(const DueFile& file) {
  StoreIndices indices;
  if (!file.copies.empty() && file.proposal.record.release && (!file.row->lacks_original || file.has_damaged_original))
    indices.insert(file.proposal.record.store_index);
  for (const std::vector<Copy>* copies : {&file.copies, &file.garbage}) {
    for (const Copy& copy : *copies) indices.insert(copy.store_index);
  }
  for (const std::size_t index : indices) {
    if (!state_.stores[index].is_in_service()) continue;
    RETURN_IF_ERROR(copy_ids_[index]);
    const auto [check, is_new] = store_checks_.try_emplace(index);
    if (std::optional<EntryName> latest_entry; is_new) {
      check->second = check_store(database_, get_store(index), state_.stores[index], latest_entry);
      if (check->second && get_store(index).read_copy_id() != *copy_ids_[index])
        check->second = make_error(ErrorCode::Unavailable, "{} has changed", state_.stores[index].location);
    }
    RETURN_IF_ERROR(check->second);
  }
  return {};
}

Result<> CopyRepair::remove_objects(DueFile& file) {
  // A failure must not delay the repair. The next scrub repeats the call.
  if (const LedgerRecord& record = file.proposal.record;
      file.has_damaged_original && std::ranges::count(file.copies, Presence::Intact, &Copy::presence) > 0)
    std::ignore = get_store(record.store_index).quarantine_release({file.key, record.attempt_id});
  if (file.is_taken) {
    for (Copy& copy : file.copies) copy.state = "removed";
    std::ranges::move(std::exchange(file.copies, {}), std::back_inserter(file.garbage));
  }
  for (const Copy& copy : file.garbage) {
    if (!state_.stores[copy.store_index].is_in_service() || copy.attempt_id.empty()) continue;
    BlobStore& store = get_store(copy.store_index);
    const Attempt attempt{file.key, copy.attempt_id};
    if (copy.claim_number == 0) RETURN_IF_ERROR(store.remove_upload(attempt, /*has_lost=*/false));
    RETURN_IF_ERROR(store.remove_record(attempt.get_key(kObjectArea)));
  }
  return {};
}

StoreIndices CopyRepair::list_holders(const DueFile& file) const {
  StoreIndices holders;
  if (file.has_original) holders.insert(file.proposal.record.store_index);
  for (const Copy& copy : file.copies) {
    if (copy.presence == Presence::Intact && state_.stores[copy.store_index].use == StoreUse::Active &&
        !selector_.add_stores_of_same_volumes(holders).contains(copy.store_index))
      holders.insert(copy.store_index);
  }
  return holders;
}

Duration CopyRepair::get_retry_interval(const DueFile& file) const {
  // The files of a store that is down must not keep the others from their checks.
  const bool is_routine =
      file.garbage.empty() && !file.is_confirmed && std::ranges::all_of(file.copies, [&](const Copy& copy) {
        return copy.state == "stored" && state_.stores[copy.store_index].use == StoreUse::Active;
      });
  return is_routine ? get_age_interval(file.proposal.record, now_) : kMinCopyCheckInterval;
}

bool CopyRepair::has_store_loss(const DueFile& file) const {
  const std::size_t index = file.proposal.record.store_index;
  const StoreRow& store = state_.stores[index];
  return file.has_damaged_original || !store.is_in_service() ||
         (file.proposal.claim_number >> kClaimSequenceBits) < store.adoption_epoch ||
         copy_ids_[index].value_or(file.copy_id) != file.copy_id;
}

void CopyRepair::update_rows(DueFile& file) const {
  const auto& [tenant, file_id] = file.key;
  const auto update_row = [&](const Copy& copy, const char* sql, std::initializer_list<SqlValue> values = {}) {
    Statement& statement = file.updates.emplace_back(
        Statement{fmt::format("{} WHERE {} AND attempt_id = $3", sql, kHasKey), {tenant, file_id, copy.attempt_id}});
    statement.parameters.insert(statement.parameters.end(), values);
  };
  if (file.has_pending_copy) {
    file.updates.push_back({fmt::format("UPDATE copies SET due_time = $3 WHERE {} AND due_time IS NOT NULL", kHasKey),
                            {tenant, file_id, encode_stored_time(now_ + kMinCopyCheckInterval)}});
  }
  for (const Copy& copy : file.garbage)
    update_row(copy, file.is_taken && copy.state == "removed" && copy.claim_number == file.proposal.claim_number
                         ? "UPDATE copies SET state = 'removed', due_time = NULL"
                         : "DELETE FROM copies");
  if (file.is_newly_absent) {
    for (const Copy& copy : file.copies) {
      const WallTime absence_time = copy.absence_time != 0 ? parse_stored_time(copy.absence_time) : now_;
      update_row(copy, "UPDATE copies SET absence_time = $4, due_time = $5, state = $6",
                 {encode_stored_time(absence_time), encode_stored_time(absence_time + kRemovalDelay),
                  copy.presence == Presence::Intact ? "stored" : "obsolete"});
      file.updates.back().sql += " AND state IN ('stored', 'degraded')";
    }
  }
  if (file.copies.empty() || file.is_newly_absent) return;

  const bool has_intact_copy = std::ranges::count(file.copies, Presence::Intact, &Copy::presence) > 0;
  // In an intact store, a copy does not show whether the tenant has had the file, so an operator must decide.
  const bool needs_operator = has_intact_copy && file.row->outcome == FileOutcome::Unresolved && !has_store_loss(file);
  if (!file.has_original && !file.row->lacks_original && !needs_operator) {
    file.updates.insert(file.updates.end(),
                        {{"INSERT INTO missing_files VALUES ($1) ON CONFLICT DO NOTHING", {file.file_number}},
                         make_archive_invalidation(file.key)});
  }
  // The file is listed at its copy, which is no second publication.
  if (!file.has_original && has_intact_copy && file.row->outcome == FileOutcome::Unresolved && !needs_operator) {
    file.updates.insert(
        file.updates.end(),
        {{"UPDATE files SET outcome = 'release' WHERE file_number = $1 AND outcome = 'unresolved'", {file.file_number}},
         make_late_release_insertion(file.key),
         make_archive_invalidation(file.key)});
  }
  const StoreIndices holders = list_holders(file);
  const bool is_complete = holders.size() >= kRequiredCopyCount;
  StoreIndices kept_indices;
  if (file.has_original) kept_indices.insert(file.proposal.record.store_index);
  for (const Copy& copy : file.copies) {
    const bool is_intact = copy.presence == Presence::Intact;
    const bool is_needed = is_intact && holders.contains(copy.store_index) &&
                           kept_indices.size() < kRequiredCopyCount && kept_indices.insert(copy.store_index).second;
    if (is_complete) {
      if (file.needs_scrub || copy.state == "degraded")
        update_row(copy, "UPDATE copies SET scrub_time = $4", {encode_stored_time(now_ + kCopyScrubInterval)});
      update_row(copy, "UPDATE copies SET state = $4, due_time = $5, absence_time = 0",
                 {is_needed ? "stored" : "obsolete",
                  is_needed ? encode_stored_time(now_ + get_age_interval(file.proposal.record, now_)) : 0});
      file.updates.back().sql += " AND state IN ('stored', 'degraded')";
    } else if (!file.has_original && !has_intact_copy) {
      update_row(copy, kCopyLoss);
    } else if (copy.state == "single") {
      continue;
    } else if (!is_intact) {
      update_row(copy,
                 has_intact_copy ? "UPDATE copies SET state = 'obsolete'" : "UPDATE copies SET state = 'degraded'");
      // A check of its size alone would count it again.
      if (copy.presence == Presence::Damaged) update_row(copy, "UPDATE copies SET scrub_time = 0");
    } else if (state_.stores[copy.store_index].use == StoreUse::Active) {
      update_row(copy, "UPDATE copies SET state = 'degraded'");
      file.updates.back().sql += " AND state = 'stored'";
    }
  }
}

Result<> CopyRepair::open_source(DueFile& file, std::unique_ptr<File>& source, bool verifies_content) {
  const auto try_source = [&](std::size_t store_index, const std::string& path, Statement damage_update) -> Result<> {
    ASSIGN_OR_RETURN(source, get_store(store_index).open_release(path));
    const Result<> result = verifies_content ? verify_content(*source, *file.proposal.record.release) : Result<>();
    if (result || result.error().code != ErrorCode::Corrupt) return result;
    file.updates.insert(file.updates.end(), {std::move(damage_update), make_archive_invalidation(file.key)});
    return result;
  };
  Result<> result;
  if (file.has_original) {
    result = try_source(file.proposal.record.store_index, get_original_path(file),
                        {"INSERT INTO missing_files VALUES ($1) ON CONFLICT DO NOTHING", {file.file_number}});
    if (result) return result;
  }
  for (const Copy& copy : file.copies) {
    if (copy.presence != Presence::Intact) continue;
    result = try_source(copy.store_index, get_copy_path({file.key, copy.attempt_id}),
                        {fmt::format("{} WHERE {} AND attempt_id = $3", kCopyLoss, kHasKey),
                         {file.key.tenant, file.key.file_id, copy.attempt_id}});
    if (result) break;
  }
  return result;
}

Result<> CopyRepair::copy_files(std::span<DueFile* const> files) {
  const StoreIndices holders = list_holders(*files.front());
  for (DueFile* file : files) file->updates.clear();
  Result<> outcome;
  // One damaged source fails the whole batch, so the second pass reads each source first.
  for (const bool verifies_content : {false, true}) {
    outcome = {};
    if (selector_.list_candidates(selector_.add_stores_of_same_volumes(holders)).empty())
      return make_error(ErrorCode::Unavailable, "no other store works and takes new files");
    std::vector<std::unique_ptr<File>> sources(files.size());
    std::vector<CopySource> requests;
    std::vector<const Proposal*> proposals;
    for (std::size_t index = 0; index < files.size(); ++index) {
      const Result<> result = open_source(*files[index], sources[index], verifies_content);
      if (!result) outcome = result;
      if (result) requests.push_back({proposals.emplace_back(&files[index]->proposal), {}, sources[index].get()});
    }
    if (requests.empty()) break;
    Result<CopyBatch> batch = CopyBatch::stage(guard_, selector_, state_, requests, holders);
    if (batch) return batch->record_copies(proposals, "degraded").and_then([&] { return outcome; });
    outcome = tl::make_unexpected(batch.error());
    if (batch.error().code != ErrorCode::Corrupt) break;
  }
  return outcome;
}

}  // namespace crossflow
