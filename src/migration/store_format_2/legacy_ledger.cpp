// Below ledger/TENANT, FILE_ID.json decides a file ID, and the markers .FILE_ID.ATTEMPT.KIND describe its publication.
#include "migration/store_format_2/legacy_ledger.hpp"

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/file_rows.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRecordSuffix = ".json";
constexpr int kMaxReplacementCount = 1000;

class LedgerReader {
 public:
  LedgerReader(const LegacyStore& store, const std::string& tenant, const std::stop_token& stop_token)
      : store_(store), tenant_(tenant), stop_token_(stop_token) {}

  /// Adds a key to `order` for each file ID: its release time, the ID and the store's index, separated by spaces.
  Result<> index_files(TemporaryMap& history_files, TemporaryMap& order) {
    // A running node writes a ledger record before its log entry, so this order finds the record of each entry.
    RETURN_IF_ERROR(store_.visit_entries("log/" + tenant_, std::bind_front(&LedgerReader::index_log_entries, this)));
    ASSIGN_OR_RETURN(all_names_, store_.index_entries("ledger/" + tenant_));
    ASSIGN_OR_RETURN(intents_, store_.list_entries("ledger/.intents"));
    ASSIGN_OR_RETURN(workspaces_, store_.list_entries("publishing/" + tenant_));
    RETURN_IF_ERROR(add_record_names(history_files, tenant_ + "/"));
    if (store_.get_record().is_adopted) RETURN_IF_ERROR(add_record_names(log_index_, ""));
    return all_names_.visit_batches("", [&](std::span<const TemporaryMap::Entry> entries) -> Result<> {
      std::vector<std::string> file_ids;
      for (const auto& [name, value] : entries) {
        if (!name.starts_with('.') && name.ends_with(kRecordSuffix))
          file_ids.push_back(name.substr(0, name.size() - kRecordSuffix.size()));
      }
      ASSIGN_OR_RETURN(const auto times, read_release_times(file_ids));
      for (std::size_t index = 0; index < file_ids.size(); ++index) {
        RETURN_IF_ERROR(order.set_value(
            fmt::format("{:020} {} {}", times[index], file_ids[index], store_.get_record().identity.index),
            file_ids[index]));
      }
      return {};
    });
  }

  /// Sets the `files`, whose records have only their file IDs so far.
  Result<> read_files(std::span<LegacyFile* const> files) {
    names_.clear();
    std::vector<std::vector<LoggedRelease>> logged_releases;
    for (const LegacyFile* file : files) {
      const std::string& file_id = file->record.key.file.file_id;
      ASSIGN_OR_RETURN(const auto markers, all_names_.read_entries("." + file_id + "."));
      for (const auto& [name, value] : markers) names_.insert(name);
      ASSIGN_OR_RETURN(logged_releases.emplace_back(), find_logged_releases(file_id));
    }
    RETURN_IF_ERROR(
        read_all(files.size(), [&](std::size_t index) { return read_file(logged_releases[index], *files[index]); }));
    // This step can write, and one thread keeps the order of the writes repeatable.
    for (LegacyFile* file : files) {
      if (file->record.release && !store_.get_blobs().is_remote())
        RETURN_IF_ERROR(set_state(*file, classify_file(file->record)));
    }
    return {};
  }

  Result<> add_products(std::vector<LegacyFile>& files) const {
    ASSIGN_OR_RETURN(const auto names, store_.list_entries("ledger/.products"));
    for (const std::string& name : names) {
      if (name.substr(0, name.rfind('.')) != tenant_) continue;
      ASSIGN_OR_RETURN(const auto text, store_.read_record("ledger/.products/" + name));
      const FileKey product{tenant_, text ? text->substr(0, text->find('\n')) : ""};
      const std::string hash = to_hex(compute_sha256(as_byte_view(product.file_id))).substr(0, 32);
      if (name.ends_with(hash) && validate_file_key(product)) {
        files.push_back({{.key = {product}, .store_index = store_.get_record().identity.index}});
        files.back().is_product = true;
      } else if (!store_.get_record().is_adopted) {
        return store_.make_refusal(fmt::format("its record .crossflow/ledger/.products/{} is damaged", name));
      }
    }
    return {};
  }

 private:
  struct LoggedRelease {
    std::string attempt_id;
    std::string entry_name;
    LegacyLogEntry entry;
    std::uint64_t release_time = 0;
  };

  Result<> read_all(std::size_t count, const std::function<Result<>(std::size_t)>& read) const {
    return store_.read_in_parallel(count, [&](std::size_t index) -> Result<> {
      return stop_token_.stop_requested() ? make_error(ErrorCode::Unavailable, "the node is stopping") : read(index);
    });
  }

  static bool parse_entry_name(std::string_view name, LegacyLogEntry& entry) {
    return take_chain_name(name, entry.chain) && take_number(name, '-', entry.number);
  }

  /// The log is only an index, so a release whose entry is damaged counts as not logged.
  Result<std::vector<LedgerRecord>> read_log_entry(const std::string& name) const {
    ASSIGN_OR_RETURN(const auto text, store_.read_record(fmt::format("log/{}/{}", tenant_, name)));
    std::vector<LedgerRecord> records;
    std::string_view lines = text ? *text : std::string_view();
    for (take_field(lines, '\n'); !lines.empty();) {
      Result<LedgerRecord> record = parse_ledger_record(take_field(lines, '\n'));
      if (record && record->release && record->key.file.tenant == tenant_ && validate_record(*record))
        records.push_back(std::move(*record));
    }
    return records;
  }

  Result<> index_log_entries(const std::vector<std::string>& names) {
    std::mutex mutex;
    return read_all(names.size(), [&](std::size_t index) -> Result<> {
      if (LegacyLogEntry entry; !parse_entry_name(names[index], entry)) return {};
      ASSIGN_OR_RETURN(const auto records, read_log_entry(names[index]));
      const std::lock_guard lock(mutex);
      for (const LedgerRecord& record : records) {
        RETURN_IF_ERROR(
            log_index_.set_value(fmt::format("{}/{}/{}", record.key.file.file_id, record.attempt_id, names[index]),
                                 std::to_string(get_sort_time(record))));
      }
      return {};
    });
  }

  /// Returns them in the order of their entries. Only a restore or version 0.2.0 can have logged a file ID twice.
  Result<std::vector<LoggedRelease>> find_logged_releases(const std::string& file_id) {
    ASSIGN_OR_RETURN(const auto entries, log_index_.read_entries(file_id + "/"));
    std::vector<LoggedRelease> releases;
    for (const auto& [key, value] : entries) {
      std::string_view fields = std::string_view(key).substr(file_id.size() + 1);
      LoggedRelease& release = releases.emplace_back();
      release.attempt_id = take_field(fields, '/');
      release.entry_name = fields;
      parse_entry_name(fields, release.entry);
      take_number(fields = value, ' ', release.release_time);
    }
    std::ranges::sort(releases, {}, [](const LoggedRelease& release) {
      return std::pair(release.entry.chain.start_time_ms, release.entry.number);
    });
    return releases;
  }

  /// The keys of `index` have `prefix`, and then a file ID up to an optional '/'. Their records must exist.
  Result<> add_record_names(TemporaryMap& index, const std::string& prefix) {
    return index.visit_batches(prefix, [&](std::span<const TemporaryMap::Entry> entries) -> Result<> {
      for (const auto& [key, value] : entries) {
        std::string_view fields = std::string_view(key).substr(prefix.size());
        RETURN_IF_ERROR(all_names_.set_value(fmt::format("{}{}", take_field(fields, '/'), kRecordSuffix)));
      }
      return {};
    });
  }

  static std::uint64_t get_sort_time(const LedgerRecord& record) {
    return record.release ? std::max<std::int64_t>(0, encode_stored_time(record.release->release_time)) : 0;
  }

  [[nodiscard]] std::string get_record_key(const std::string& file_id) const {
    return fmt::format("ledger/{}/{}{}", tenant_, file_id, kRecordSuffix);
  }

  /// The log saves nearly all reads of the records.
  Result<std::vector<std::uint64_t>> read_release_times(const std::vector<std::string>& file_ids) {
    std::vector<std::uint64_t> times(file_ids.size());
    std::vector<std::size_t> unknown_indices;
    for (std::size_t index = 0; index < file_ids.size(); ++index) {
      ASSIGN_OR_RETURN(const auto releases, find_logged_releases(file_ids[index]));
      if (!releases.empty()) times[index] = releases.back().release_time;
      if (releases.size() != 1) unknown_indices.push_back(index);
    }
    RETURN_IF_ERROR(read_all(unknown_indices.size(), [&](std::size_t number) -> Result<> {
      const std::size_t index = unknown_indices[number];
      ASSIGN_OR_RETURN(const auto text, store_.read_record(get_record_key(file_ids[index])));
      if (const auto record = parse_ledger_record(text.value_or(""))) times[index] = get_sort_time(*record);
      return {};
    }));
    return times;
  }

  /// Clears the tenant of `file` if an adopted store has no copy of the record.
  Result<> read_file(std::span<const LoggedRelease> logged_releases, LegacyFile& file) const {
    const FileKey key{tenant_, file.record.key.file.file_id};
    ASSIGN_OR_RETURN(const auto text, store_.read_record(get_record_key(key.file_id)));
    file.record = parse_ledger_record(text.value_or("")).value_or(LedgerRecord());
    if (file.record.key.file != key || !validate_record(file.record)) {
      file.record = {};
      // A missing record indicates an incomplete restore, which can lack other records too.
      const bool is_adopted = store_.get_record().is_adopted;
      if (is_adopted ? !logged_releases.empty() : text && logged_releases.size() == 1) {
        ASSIGN_OR_RETURN(const auto records, read_log_entry(logged_releases.back().entry_name));
        for (const LedgerRecord& record : records) {
          if (record.key.file == key) file.record = record;
        }
      }
      if (!file.record.release && !is_adopted) {
        return store_.make_refusal(
            fmt::format("its record .crossflow/{} is {}", get_record_key(key.file_id), text ? "damaged" : "missing"));
      }
    }
    file.record.store_index = store_.get_record().identity.index;
    if (!file.record.release) return {};
    const auto logged = std::ranges::find(logged_releases, file.record.attempt_id, &LoggedRelease::attempt_id);
    if (logged != logged_releases.end()) file.log_entry = logged->entry;
    return store_.get_blobs().is_remote() ? set_state(file, classify_object(file.record)) : Result<>();
  }

  static Result<> set_state(LegacyFile& file, const Result<LegacyState>& state) {
    ASSIGN_OR_RETURN(file.state, state);
    if (file.state == LegacyState::Cancelled)
      file.record = {.key = file.record.key, .store_index = file.record.store_index};
    return {};
  }

  static std::string get_marker_name(const Attempt& attempt, std::string_view kind) {
    return fmt::format(".{}.{}.{}", attempt.file.file_id, attempt.id, kind);
  }
  [[nodiscard]] bool has_marker(const Attempt& attempt, std::string_view kind) const {
    return names_.contains(get_marker_name(attempt, kind));
  }
  Result<std::optional<std::string>> read_marker(const std::string& name) const {
    return names_.contains(name) ? store_.read_record(fmt::format("ledger/{}/{}", tenant_, name)) : std::nullopt;
  }

  /// Returns the ID of the copy of the store in which a node has last refused to confirm `attempt`.
  Result<std::optional<std::string>> read_refusal(const Attempt& attempt) const {
    ASSIGN_OR_RETURN(const auto text, read_marker(fmt::format(".{}.unresolved", attempt.file.file_id)));
    if (!text || !text->starts_with(attempt.id + " ")) return std::nullopt;
    return text->substr(attempt.id.size() + 1);
  }

  /// Returns whether the marker exists, and was written in this copy of the store.
  Result<bool> has_original_marker(const Attempt& attempt, std::string_view kind) const {
    if (store_.get_copy_id().empty()) return has_marker(attempt, kind);
    return read_marker(get_marker_name(attempt, kind)).map([&](const auto& text) {
      return text == store_.get_copy_id();
    });
  }

  /// An object's ledger record is its publication.
  Result<LegacyState> classify_object(const LedgerRecord& record) const {
    const Attempt attempt{record.key.file, record.attempt_id};
    ASSIGN_OR_RETURN(const auto resolution, read_marker(get_marker_name(attempt, "resolution")));
    if (resolution == "lost") return LegacyState::Cancelled;
    if (resolution == "published") return LegacyState::Published;
    ASSIGN_OR_RETURN(const auto refusal, read_refusal(attempt));
    if (refusal) return LegacyState::Unresolved;
    ASSIGN_OR_RETURN(const bool is_proved, store_.get_copy_id().empty() ? true : has_original_marker(attempt, "copy"));
    return is_proved ? LegacyState::Published : LegacyState::Unproved;
  }

  /// Follows the replacements of attempts whose content was lost.
  Result<LegacyState> classify_file(const LedgerRecord& record) const {
    Attempt attempt{record.key.file, record.attempt_id};
    for (int count = 0; count < kMaxReplacementCount; ++count) {
      if (has_marker(attempt, "published")) return classify_proved_file(attempt);
      if (!has_marker(attempt, "lost")) return classify_pending_file(record, attempt);
      ASSIGN_OR_RETURN(const auto replacement, read_marker(get_marker_name(attempt, "replacement")));
      if (replacement == "" && !has_marker(attempt, "workspace-lost")) return classify_pending_file(record, attempt);
      if (!replacement || replacement->empty()) return LegacyState::Lost;
      if (replacement == "cancelled") return LegacyState::Cancelled;
      if (!validate_file_id(*replacement)) break;
      attempt.id = *replacement;
    }
    return LegacyState::Unresolved;
  }

  Result<LegacyState> classify_proved_file(const Attempt& attempt) const {
    ASSIGN_OR_RETURN(const bool is_original, has_original_marker(attempt, "published"));
    ASSIGN_OR_RETURN(const auto refusal, read_refusal(attempt));
    if (is_original || !refusal) return is_original ? LegacyState::Published : LegacyState::Unproved;
    // An operator's answer writes the ID of its copy of the store into the proof.
    ASSIGN_OR_RETURN(const auto proof, read_marker(get_marker_name(attempt, "published")));
    ASSIGN_OR_RETURN(const bool is_present,
                     file_system_.has_path(
                         fmt::format("{}/{}/{}", store_.get_blobs().get_location(), tenant_, attempt.file.file_id)));
    return proof == refusal || is_present ? LegacyState::Unproved : LegacyState::Unresolved;
  }

  /// The content moves from staging/ to a workspace, and from either to its tenant or to its blob. The steps follow
  /// that order, so they cannot miss it.
  Result<LegacyState> classify_pending_file(const LedgerRecord& record, const Attempt& attempt) const {
    const std::string blob_path = store_.get_path(fmt::format("publishing/{}/{}", tenant_, record.attempt_id));
    bool is_staged = false;
    std::string tombstone_path;
    std::vector<std::string> unclaimed_intents;  // Of the workspaces that can never have had the content.
    bool is_damaged = false;
    bool has_workspace = false;
    const auto inspect_path = [&](const std::string& path) -> Result<> {
      ASSIGN_OR_RETURN(PathKind kind, file_system_.get_path_kind(path));
      if (kind == PathKind::Directory && store_.is_fenced() && path != blob_path) {
        RETURN_IF_ERROR(move_to_blob(path, blob_path));
        ASSIGN_OR_RETURN(kind, file_system_.get_path_kind(path));
      }
      ASSIGN_OR_RETURN(const bool has_damaged_copy, file_system_.has_path(path + "-damaged"));
      is_staged |= kind == PathKind::Directory;
      if (kind == PathKind::Other) tombstone_path = path;
      is_damaged |= has_damaged_copy;
      return {};
    };
    RETURN_IF_ERROR(inspect_path(store_.get_path(attempt.get_key("staging"))));
    const std::string prefix = fmt::format("{}.{}-", attempt.file.file_id, attempt.id);
    for (auto name = workspaces_.lower_bound(prefix); name != workspaces_.end() && name->starts_with(prefix); ++name) {
      const std::string workspace = store_.get_path(fmt::format("publishing/{}/{}", tenant_, *name));
      ASSIGN_OR_RETURN(const bool is_claimed, file_system_.has_path(workspace + "/claim"));
      if (is_claimed) RETURN_IF_ERROR(inspect_path(workspace + "/release"));
      has_workspace |= is_claimed;
      ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(workspace + "/release"));
      if (!is_claimed && kind == PathKind::Directory)
        unclaimed_intents.push_back(attempt.id + name->substr(name->rfind('-')));
    }
    RETURN_IF_ERROR(inspect_path(blob_path));
    ASSIGN_OR_RETURN(const auto refusal, read_refusal(attempt));
    if (is_format_1_release(record) && attempt.id == record.attempt_id && !is_staged && !is_damaged && !refusal &&
        !has_marker(attempt, "unpublished"))
      return LegacyState::Unproved;
    // The backup of a running store can hold a file both before and after its rename.
    ASSIGN_OR_RETURN(const bool is_intact, has_intact_release(record));
    if (is_intact) return LegacyState::Published;
    if (is_staged) return LegacyState::Staged;
    if (is_damaged) return LegacyState::Lost;
    std::set<std::string> intent_names;
    for (auto name = intents_.lower_bound(attempt.id + "-");
         name != intents_.end() && name->starts_with(attempt.id + "-");)
      intent_names.insert(*name++);
    for (const std::string& name : intent_names) {
      if (tombstone_path.empty()) break;
      // An intent shows in which copy of the store the tombstone was created.
      ASSIGN_OR_RETURN(const bool is_original, is_original_intent(name));
      if (is_original) return sync_publication(tombstone_path).map([] { return LegacyState::Published; });
    }
    ASSIGN_OR_RETURN(bool was_unpublished, has_original_marker(attempt, "unpublished"));
    for (const std::string& name : unclaimed_intents) {
      ASSIGN_OR_RETURN(const bool is_original, intent_names.contains(name) ? is_original_intent(name) : false);
      was_unpublished |= is_original && intent_names.erase(name) > 0;
    }
    const bool was_claimed = !tombstone_path.empty() || !intent_names.empty() || has_workspace;
    return was_unpublished && !was_claimed ? LegacyState::Lost : LegacyState::Unresolved;
  }

  Result<bool> is_original_intent(const std::string& name) const {
    if (store_.get_copy_id().empty()) return true;
    return store_.read_record("ledger/.intents/" + name).map([&](const auto& text) {
      return text == store_.get_copy_id();
    });
  }

  /// The publisher may have been killed between its rename and its syncs.
  Result<> sync_publication(const std::string& tombstone_path) const {
    for (const std::string& path : {get_parent_path(tombstone_path), store_.get_blobs().get_location() + "/" + tenant_})
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.sync_directory(path)));
    return {};
  }

  /// Competes with the publication by a node that still runs. The closure of a session verifies and publishes the blob.
  Result<> move_to_blob(const std::string& path, const std::string& blob_path) const {
    for (const std::string& area : {std::string("publishing"), "publishing/" + tenant_})
      RETURN_IF_ERROR(store_.get_blobs().create_area(area));
    const Result<> result = file_system_.rename_directory(path, blob_path, /*leaves_tombstone=*/false);
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, ignore_error(ErrorCode::AlreadyExists, result)));
    return ignore_error(ErrorCode::NotFound, file_system_.sync_directory(get_parent_path(path)));
  }

  Result<bool> has_intact_release(const LedgerRecord& record) const {
    const ReleaseInfo& release = record.release.value();
    BlobStore& blobs = store_.get_blobs();
    const auto content = blobs.open_release(blobs.get_release_path({record.key.file}, release.name));
    if (!content) return false;  // The tenant controls that path, so any error only means that it proves nothing.
    ASSIGN_OR_RETURN(const std::uint64_t size, (*content)->get_size());
    if (size != release.size) return false;
    RETURN_IF_ERROR((*content)->sync_data());
    RETURN_IF_ERROR(file_system_.sync_directory(blobs.get_location() + "/" + tenant_));
    return get_default_content_handler().verify_range(**content, {.size = size, .sha256 = release.sha256});
  }

  FileSystem& file_system_ = get_posix_file_system();
  const LegacyStore& store_;
  const std::string& tenant_;
  const std::stop_token& stop_token_;
  TemporaryMap all_names_;       // In the tenant's ledger.
  TemporaryMap log_index_;       // From FILE_ID/ATTEMPT_ID/ENTRY_NAME to the release time.
  std::set<std::string> names_;  // The markers of the current batch.
  std::set<std::string> intents_;
  std::set<std::string> workspaces_;
};

}  // namespace

Result<std::set<std::string>> list_legacy_tenants(const LegacyStore& store, const LegacyHistory& history) {
  ASSIGN_OR_RETURN(auto tenants, store.list_entries("ledger"));
  ASSIGN_OR_RETURN(auto logged_tenants, store.list_entries("log"));
  tenants.merge(logged_tenants);
  ASSIGN_OR_RETURN(const auto products, store.list_entries("ledger/.products"));
  for (const std::string& name : products) tenants.insert(name.substr(0, name.rfind('.')));
  tenants.insert(history.tenants.begin(), history.tenants.end());
  std::erase_if(tenants, [](const std::string& name) { return !validate_tenant_name(name); });
  return tenants;
}

Result<> visit_legacy_files(std::span<const LegacyStore> stores, std::span<LegacyHistory> histories,
                            const std::string& tenant, const std::stop_token& stop_token,
                            const LegacyFileVisitor& visit) {
  std::vector<LedgerReader> readers;
  TemporaryMap order;
  std::vector<LegacyFile> files;  // The first batch also has the cancelled products.
  for (std::size_t index = 0; index < stores.size(); ++index) {
    RETURN_IF_ERROR(readers.emplace_back(stores[index], tenant, stop_token).index_files(histories[index].files, order));
    RETURN_IF_ERROR(readers[index].add_products(files));
  }
  const auto visit_batch = [&](std::span<const TemporaryMap::Entry> entries) -> Result<> {
    files.reserve(files.size() + entries.size());
    std::vector<std::vector<LegacyFile*>> store_files(stores.size());
    for (const auto& [key, file_id] : entries) {
      files.emplace_back().record.key.file.file_id = file_id;
      store_files[std::stoul(key.substr(key.rfind(' ')))].push_back(&files.back());
    }
    for (std::size_t index = 0; index < stores.size(); ++index)
      RETURN_IF_ERROR(readers[index].read_files(store_files[index]));
    std::erase_if(
        files, [&](const LegacyFile& file) { return file.record.key.file.tenant.empty() || tenant == kEventTenant; });
    return visit(files).map([&] { files.clear(); });
  };
  RETURN_IF_ERROR(order.visit_batches("", visit_batch));
  return files.empty() ? Result<>() : visit(files);
}

}  // namespace crossflow
