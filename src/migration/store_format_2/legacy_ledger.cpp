// Below ledger/TENANT, FILE_ID.json decides a file ID, and the markers .FILE_ID.ATTEMPT.KIND describe its publication.
#include "migration/store_format_2/legacy_ledger.hpp"

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/file_rows.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRecordSuffix = ".json";
/// Its cancellations only advanced the history.
constexpr std::string_view kEventTenant = "crossflow-history-events";
constexpr int kMaxReplacementCount = 1000;

class LedgerReader {
 public:
  LedgerReader(const LegacyStore& store, const std::string& tenant, const std::stop_token& stop_token)
      : store_(store), tenant_(tenant), stop_token_(stop_token) {}

  Result<std::vector<LegacyFile>> read_files(const std::set<std::string>& receipt_ids) {
    // A running node writes a ledger record before its log entry, so this order finds the record of each entry.
    RETURN_IF_ERROR(read_log());
    ASSIGN_OR_RETURN(names_, store_.list_entries("ledger/" + tenant_));
    ASSIGN_OR_RETURN(intents_, store_.list_entries("ledger/.intents"));
    ASSIGN_OR_RETURN(workspaces_, store_.list_entries("publishing/" + tenant_));
    std::set<std::string> file_ids = receipt_ids;
    for (const std::string& name : names_) {
      if (!name.starts_with('.') && name.ends_with(kRecordSuffix))
        file_ids.insert(name.substr(0, name.size() - kRecordSuffix.size()));
    }
    for (const auto& [file_id, record] : logged_records_) file_ids.insert(file_id);
    const std::vector ordered_ids(file_ids.begin(), file_ids.end());
    std::vector<LegacyFile> files(ordered_ids.size());
    RETURN_IF_ERROR(
        read_all(files.size(), [&](std::size_t index) { return read_file(ordered_ids[index], files[index]); }));
    std::erase_if(files, [&](const LegacyFile& file) { return file.record.key.file.tenant.empty(); });
    if (tenant_ == kEventTenant) files.clear();
    // This step can write, and one thread keeps the order of the writes repeatable.
    for (LegacyFile& file : files) {
      if (file.record.release && !store_.get_blobs().is_remote())
        RETURN_IF_ERROR(set_state(file, classify_file(file.record)));
    }
    return add_products(files).map([&] { return std::move(files); });
  }

 private:
  Result<> read_all(std::size_t count, const std::function<Result<>(std::size_t)>& read) const {
    return store_.read_in_parallel(count, [&](std::size_t index) -> Result<> {
      return stop_token_.stop_requested() ? make_error(ErrorCode::Unavailable, "the node is stopping") : read(index);
    });
  }

  /// The log is only an index, so a release whose entry is damaged counts as not logged.
  Result<> read_log() {
    ASSIGN_OR_RETURN(const auto listed_names, store_.list_entries("log/" + tenant_));
    const std::vector names(listed_names.begin(), listed_names.end());
    std::mutex mutex;
    return read_all(names.size(), [&](std::size_t index) -> Result<> {
      LegacyLogEntry entry;
      std::string_view fields = names[index];
      if (!take_chain_name(fields, entry.chain) || !take_number(fields, '-', entry.number)) return {};
      ASSIGN_OR_RETURN(const auto text, store_.read_record(fmt::format("log/{}/{}", tenant_, names[index])));
      fields = text ? *text : std::string_view();
      for (take_field(fields, '\n'); !fields.empty();) {
        Result<LedgerRecord> record = parse_ledger_record(take_field(fields, '\n'));
        if (!record || record->key.file.tenant != tenant_) continue;
        const std::lock_guard lock(mutex);
        LegacyLogEntry& first =
            entries_.try_emplace({record->key.file.file_id, record->attempt_id}, entry).first->second;
        if (std::tie(entry.chain.start_time_ms, entry.number) < std::tie(first.chain.start_time_ms, first.number))
          first = entry;
        if (store_.get_record().is_adopted) logged_records_[record->key.file.file_id] = *record;
      }
      return {};
    });
  }

  /// Leaves `file` empty if an adopted store has no copy of the record.
  Result<> read_file(const std::string& file_id, LegacyFile& file) const {
    const std::string key = fmt::format("ledger/{}/{}{}", tenant_, file_id, kRecordSuffix);
    ASSIGN_OR_RETURN(const auto text, store_.read_record(key));
    Result<LedgerRecord> record = parse_ledger_record(text.value_or(""));
    if (!record || record->key.file != FileKey{tenant_, file_id} || !validate_record(*record)) {
      if (!store_.get_record().is_adopted)
        return store_.make_refusal(fmt::format("its record .crossflow/{} is {}", key, text ? "damaged" : "missing"));
      if (!logged_records_.contains(file_id) || !validate_record(logged_records_.at(file_id))) return {};
      record = logged_records_.at(file_id);
    }
    file.record = std::move(*record);
    file.record.store_index = store_.get_record().identity.index;
    if (!file.record.release) return {};
    if (const auto entry = entries_.find({file_id, file.record.attempt_id}); entry != entries_.end())
      file.log_entry = entry->second;
    return store_.get_blobs().is_remote() ? set_state(file, classify_object(file.record)) : Result<>();
  }

  static Result<> set_state(LegacyFile& file, const Result<LegacyState>& state) {
    ASSIGN_OR_RETURN(file.state, state);
    if (file.state == LegacyState::Cancelled)
      file.record = {.key = file.record.key, .store_index = file.record.store_index};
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
    bool has_tombstone = false;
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
      has_tombstone |= kind == PathKind::Other;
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
    const auto intent = intents_.lower_bound(attempt.id + "-");
    const bool has_intent = intent != intents_.end() && intent->starts_with(attempt.id + "-");
    if (has_tombstone && has_intent && store_.get_copy_id().empty()) return LegacyState::Published;
    ASSIGN_OR_RETURN(const bool was_unpublished, has_original_marker(attempt, "unpublished"));
    const bool was_claimed = has_tombstone || has_intent || has_workspace;
    return was_unpublished && !was_claimed ? LegacyState::Lost : LegacyState::Unresolved;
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
  std::set<std::string> names_;
  std::set<std::string> intents_;
  std::set<std::string> workspaces_;
  std::map<std::pair<std::string, std::string>, LegacyLogEntry> entries_;  // By file ID and attempt ID.
  std::map<std::string, LedgerRecord> logged_records_;                     // Only of an adopted store.
};

}  // namespace

Result<std::set<std::string>> list_legacy_tenants(const LegacyStore& store, const LegacyHistory& history) {
  ASSIGN_OR_RETURN(auto tenants, store.list_entries("ledger"));
  ASSIGN_OR_RETURN(auto logged_tenants, store.list_entries("log"));
  tenants.merge(logged_tenants);
  ASSIGN_OR_RETURN(const auto products, store.list_entries("ledger/.products"));
  for (const std::string& name : products) tenants.insert(name.substr(0, name.rfind('.')));
  for (const auto& [tenant, file_ids] : history.file_ids) tenants.insert(tenant);
  std::erase_if(tenants, [](const std::string& name) { return !validate_tenant_name(name); });
  return tenants;
}

Result<std::vector<LegacyFile>> read_legacy_files(const LegacyStore& store, const LegacyHistory& history,
                                                  const std::string& tenant, const std::stop_token& stop_token) {
  static const std::set<std::string> kNoIds;
  return LedgerReader(store, tenant, stop_token)
      .read_files(history.file_ids.contains(tenant) ? history.file_ids.at(tenant) : kNoIds);
}

}  // namespace crossflow
