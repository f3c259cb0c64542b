#include "migration/store_format_2/legacy_store.hpp"

#include <isa-l/igzip_lib.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/field_parser.hpp"
#include "base/file_system/path_attributes.hpp"
#include "ground/catalog/epoch_records.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr const char* kMigrationKey = "migration";
constexpr const char* kIdentityKey = "identity/current";
constexpr std::string_view kFormatLines[] = {"crossflow delivery store, format 1\n",
                                             "crossflow delivery store, format 2\n"};
/// In a directory, a regular file replaces each of these areas, so that no process can create a record there.
constexpr std::string_view kFencedAreas[] = {"ledger", "history", "deliveries"};
constexpr const char* kMovedSuffix = ".migrated";
constexpr std::string_view kFenceText = "This store has a catalog, and needs version 0.4.0 or later.\n";

bool is_legacy_format(std::string_view format) {
  return std::ranges::any_of(kFormatLines, [&](std::string_view line) { return format.starts_with(line); });
}

/// A pack is a gzip file that has, for each record, the line "SIZE NAME" and SIZE bytes. Each record links to it.
std::optional<std::string> find_packed_record(std::string& file, std::string_view name) {
  constexpr std::size_t kMaxTextBytes = 17 << 20;
  if (!file.starts_with("\x1f\x8b") || file.size() < 4 || file.size() > kMaxTextBytes) return std::nullopt;
  std::size_t size = 0;  // A gzip file ends with it, in little-endian order.
  for (std::size_t index = 1; index <= 4; ++index) size = size << 8 | as_byte_view(file)[file.size() - index];
  if (size > kMaxTextBytes) return std::nullopt;
  Bytes text(size);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = reinterpret_cast<std::uint8_t*>(file.data());
  state->avail_in = static_cast<std::uint32_t>(file.size());
  state->next_out = text.data();
  state->avail_out = static_cast<std::uint32_t>(size);
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK || state->avail_out != 0) return std::nullopt;
  for (std::string_view fields = as_string_view(text); take_number(fields, ' ', size); fields.remove_prefix(size)) {
    const bool is_match = take_field(fields, '\n') == name;
    if (size > fields.size()) break;
    if (is_match) return std::string(fields.substr(0, size));
  }
  return std::nullopt;
}

std::string encode_migration_record(const MigrationRecord& record) {
  return fmt::format("{} {:d} {:d}\n{}", record.nonce, record.has_copied_format, record.is_adopted,
                     encode_legacy_identity(record.identity));
}

std::optional<MigrationRecord> parse_migration_record(const std::string& text) {
  MigrationRecord record;
  std::istringstream(text) >> record.nonce >> record.has_copied_format >> record.is_adopted;
  record.identity = parse_legacy_identity(text.substr(text.find('\n') + 1)).value_or(StoreIdentity());
  return encode_migration_record(record) == text ? std::optional(record) : std::nullopt;
}

/// Adds the files of a history entry. Returns how many entries, up to itself, it covers, or 0 if it is damaged.
std::uint64_t add_history_files(const std::string& text, std::vector<FileKey>& files) {
  try {
    const Json json = Json::parse(text);
    for (const Json& file : json.at("files")) files.push_back({file.at(0), file.at(1)});
    return json.at("span");
  } catch (const Json::exception&) {
    return 0;
  }
}

}  // namespace

std::string encode_legacy_identity(const StoreIdentity& identity) {
  return fmt::format("id {:016x}\nlineage_id {:016x}\ngeneration {}\ncreation_time_ms {}\nindex {}\ncount {}\n",
                     identity.id, identity.lineage_id, identity.generation, identity.creation_time_ms, identity.index,
                     identity.count);
}

std::optional<StoreIdentity> parse_legacy_identity(const std::string& text) {
  StoreIdentity identity;
  std::string label;
  std::istringstream(text) >> std::hex >> label >> identity.id >> label >> identity.lineage_id >> std::dec >> label >>
      identity.generation >> label >> identity.creation_time_ms >> label >> identity.index >> label >> identity.count;
  return encode_legacy_identity(identity) == text ? std::optional(identity) : std::nullopt;
}

Result<bool> needs_migration(BlobStore& store) {
  ASSIGN_OR_RETURN(const auto format, store.read_record(kFormatKey));
  if (format != kCatalogStoreFormat) {
    // Without its format, a ledger must not pass for a new store.
    ASSIGN_OR_RETURN(const bool has_identity, format ? false : store.has_record(kIdentityKey));
    return has_identity || is_legacy_format(format.value_or(""));
  }
  ASSIGN_OR_RETURN(const bool has_begun, store.has_record(kMigrationKey));
  ASSIGN_OR_RETURN(const std::uint64_t epoch, has_begun ? find_latest_epoch(store) : 1);
  return epoch == 0;
}

Result<LegacyStore> LegacyStore::open(BlobStore& store, std::uint32_t index, std::uint32_t count, bool is_adoption) {
  LegacyStore legacy(store);
  if (store.is_remote()) {
    ASSIGN_OR_RETURN(S3Settings settings, read_s3_settings(store.get_location()));
    legacy.client_ = std::make_unique<S3Client>(std::move(settings));
  }
  // The record is read last, because it precedes the fence of a concurrent migration.
  legacy.record_.is_adopted = is_adoption;
  const Result<> identification = legacy.read_identity(index, count);
  ASSIGN_OR_RETURN(const auto text, store.read_record(kMigrationKey));
  legacy.has_record_ = text.has_value();
  if (!text) RETURN_IF_ERROR(identification);
  if (const auto record = parse_migration_record(text.value_or(""))) {
    legacy.record_ = *record;
    legacy.record_.is_adopted |= is_adoption;
  } else if (text && !is_adoption) {
    return legacy.make_refusal("its record .crossflow/migration is damaged");
  }
  if (legacy.record_.identity.index != index || legacy.record_.identity.count != count) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} was created as store {} of {}, but is listed as store {} of {}; keep store.locations "
                      "unchanged until the migration has finished",
                      store.get_location(), legacy.record_.identity.index + 1, legacy.record_.identity.count, index + 1,
                      count);
  }
  RETURN_IF_ERROR(legacy.read_copy_id());
  return legacy;
}

Result<> LegacyStore::read_identity(std::uint32_t index, std::uint32_t count) {
  StoreIdentity& identity = record_.identity = {.index = index, .count = count};
  ASSIGN_OR_RETURN(format_, blobs_->read_record(kFormatKey));
  if (format_ && !is_legacy_format(*format_)) {
    return make_error(ErrorCode::UnsupportedFormat, "{} is a {:?}, but the other stores have an earlier format",
                      blobs_->get_location(), format_->substr(0, format_->find('\n')));
  }
  if (format_) {
    std::string label;
    std::istringstream(format_->substr(kFormatLines[0].size())) >> label >> identity.index >> label >> identity.count;
    --identity.index;
    ASSIGN_OR_RETURN(record_.has_copied_format, has_copied_format());
  }
  ASSIGN_OR_RETURN(const auto text, blobs_->read_record(kIdentityKey));
  ASSIGN_OR_RETURN(const auto chains, list_entries("history"));
  const std::optional<StoreIdentity> stored_identity = parse_legacy_identity(text.value_or(""));
  if (stored_identity) identity = *stored_identity;
  if (!format_ && text && record_.is_adopted) format_ = "";
  if (record_.is_adopted) return {};
  if (!format_) return make_refusal(text ? ".crossflow/format has disappeared" : "it holds no delivery store");
  if (!stored_identity && (text || !chains.empty()))
    return make_refusal(".crossflow/identity/current is missing or damaged");
  return {};
}

/// Judges a store of a version before 0.3.0, which has no record `origin`.
Result<bool> LegacyStore::has_copied_format() const {
  constexpr std::uint64_t kMaxFormatDelayMs = 10'000;  // From the start of a store's first session.
  std::uint64_t creation_time_ms = 0;
  if (client_) {
    ASSIGN_OR_RETURN(const S3Response format, fetch_object(kFormatKey));
    creation_time_ms = format.modification_time_s * 1000;
  } else {
    ASSIGN_OR_RETURN(const bool has_copied_time, has_copied_modification_time(get_path(kFormatKey)));
    if (has_copied_time) return true;
    ASSIGN_OR_RETURN(creation_time_ms, read_creation_time_ms(get_path(kFormatKey)));
  }
  ASSIGN_OR_RETURN(const auto chains, list_entries("history"));
  return std::ranges::any_of(chains, [&](std::string_view name) {
    std::uint64_t start_time_ms = 0;  // A session could start before its node had read the clock.
    return take_number(name, '-', start_time_ms) && start_time_ms > kMaxFormatDelayMs &&
           start_time_ms + kMaxFormatDelayMs < creation_time_ms;
  });
}

/// In the original, the record `origin` names its own inode, or `origin-time` names its Last-Modified.
Result<> LegacyStore::read_copy_id() {
  ASSIGN_OR_RETURN(const auto origin, blobs_->read_record("origin"));
  if (record_.is_adopted || !origin) {
    copy_id_ = record_.is_adopted || record_.has_copied_format ? "unknown" : "";
  } else if (client_) {
    ASSIGN_OR_RETURN(const S3Response response, fetch_object("origin"));
    ASSIGN_OR_RETURN(const auto original_time, blobs_->read_record("origin-time"));
    copy_id_ = std::to_string(response.modification_time_s);
    if (origin->empty() && original_time == copy_id_) copy_id_.clear();
  } else {
    ASSIGN_OR_RETURN(copy_id_, read_inode_identity(get_path("origin")));
    if (origin == copy_id_) copy_id_.clear();
  }
  return {};
}

bool LegacyStore::is_shareable() const {
  constexpr std::uint32_t kLocalTypes[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                           TMPFS_MAGIC,      OVERLAYFS_SUPER_MAGIC, 0x2fc12fc1 /* ZFS */};
  struct statfs volume{};
  return client_ || ::statfs(blobs_->get_location().c_str(), &volume) != 0 ||
         std::ranges::count(kLocalTypes, static_cast<std::uint32_t>(volume.f_type)) == 0;
}

Result<> LegacyStore::bind_catalog(std::uint64_t nonce, bool is_adoption) {
  if (is_absent()) RETURN_IF_ERROR(blobs_->create_store());
  record_.nonce = nonce;
  const std::string text = encode_migration_record(record_);
  if (is_adoption) return blobs_->replace_record(kMigrationKey, text);
  if (!has_record_) RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, blobs_->create_record(kMigrationKey, text)));
  RETURN_IF_ERROR(blobs_->sync_records(""));
  ASSIGN_OR_RETURN(const auto stored_text, blobs_->read_record(kMigrationKey));
  if (parse_migration_record(stored_text.value_or("")).value_or(MigrationRecord()).nonce == nonce) return {};
  return make_refusal("its migration has begun with another catalog, and all ground nodes must share one");
}

Result<> LegacyStore::fence_writers() {
  // A process that starts reads the format. One that runs compares the identity, and the history before each receipt.
  for (const auto& [key, text] : {std::pair(kFormatKey, kCatalogStoreFormat), std::pair(kIdentityKey, kFenceText)}) {
    ASSIGN_OR_RETURN(const auto stored_text, blobs_->read_record(key));
    if (stored_text != text && (stored_text || key == std::string_view(kFormatKey)))
      RETURN_IF_ERROR(blobs_->replace_record(key, text));
  }
  if (client_) RETURN_IF_ERROR(move_history_objects());
  for (const std::string_view area : kFencedAreas) {
    if (!client_) RETURN_IF_ERROR(move_area(std::string(area)));
  }
  is_fenced_ = true;
  return blobs_->sync_records("");
}

Result<> LegacyStore::move_area(const std::string& area) {
  FileSystem& file_system = get_posix_file_system();
  const Result<> result =
      file_system.rename_directory(get_path(area), get_path(area + kMovedSuffix), /*leaves_tombstone=*/true);
  // Where the tombstone is not atomic with the rename, a running process can have created the area again.
  if (!result && result.error().code == ErrorCode::AlreadyExists) {
    return make_error(ErrorCode::Io, "{} exists again; stop all processes of earlier versions, and remove it",
                      get_path(area));
  }
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, result));
  return blobs_->replace_record(area, kFenceText);
}

/// A bucket cannot refuse a write. But a node signs a receipt only if, after the write of its history entry, an earlier
/// entry or the identity still exists. So once the history is empty, each receipt's ledger record is visible.
Result<> LegacyStore::move_history_objects() {
  for (bool is_empty = false; !std::exchange(is_empty, true);) {
    ASSIGN_OR_RETURN(const auto chains, blobs_->list_entries("history"));
    for (const std::string& chain : chains) {
      const auto move_entries = [&](const std::vector<std::string>& names) {
        is_empty &= names.empty();
        return read_in_parallel(names.size(), [&](std::size_t index) -> Result<> {
          const std::string key = fmt::format("history/{}/{}", chain, names[index]);
          ASSIGN_OR_RETURN(const auto text, blobs_->read_record(key));
          if (text)
            RETURN_IF_ERROR(
                blobs_->replace_record(fmt::format("history{}/{}/{}", kMovedSuffix, chain, names[index]), *text));
          return blobs_->remove_record(key);
        });
      };
      RETURN_IF_ERROR(blobs_->visit_entries("history/" + chain, move_entries));
    }
  }
  return {};
}

Result<S3Response> LegacyStore::fetch_object(const std::string& key) const {
  return client_->send_request(
      {.method = "GET", .key = fmt::format("{}{}/{}", client_->get_settings().prefix, kStoreStateDirectory, key)});
}

std::string LegacyStore::resolve_key(const std::string& key) const {
  const std::string area = key.substr(0, key.find('/'));
  const bool is_moved = is_fenced_ && (client_ ? area == "history" : std::ranges::count(kFencedAreas, area) > 0);
  return is_moved ? area + kMovedSuffix + key.substr(area.size()) : key;
}

std::string LegacyStore::get_path(const std::string& key) const {
  return fmt::format("{}/{}/{}", blobs_->get_location(), kStoreStateDirectory, resolve_key(key));
}

tl::unexpected<Error> LegacyStore::make_refusal(const std::string& cause) const {
  return make_error(ErrorCode::Conflict, "cannot migrate {}: {}", blobs_->get_location(), cause);
}

Result<std::optional<std::string>> LegacyStore::read_record(const std::string& key) const {
  ASSIGN_OR_RETURN(std::optional<std::string> text, blobs_->read_record(resolve_key(key)));
  if (!text || key.starts_with("commands/")) return text;  // Those are binary, and never packed.
  std::optional<std::string> packed_text = find_packed_record(*text, std::string_view(key).substr(key.rfind('/') + 1));
  return packed_text ? packed_text : text;
}

Result<std::set<std::string>> LegacyStore::list_entries(const std::string& directory) const {
  ASSIGN_OR_RETURN(auto names, blobs_->list_entries(resolve_key(directory)));
  return std::set(std::move_iterator(names.begin()), std::move_iterator(names.end()));
}

Result<> LegacyStore::visit_entries(const std::string& directory, const BlobStore::EntryVisitor& visit) const {
  if (client_) return blobs_->visit_entries(resolve_key(directory), visit);
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_path(directory), error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
    if (names.size() == kMigrationBatchSize) RETURN_IF_ERROR(visit(std::exchange(names, {})));
  }
  if (!error || error == std::errc::no_such_file_or_directory) return visit(names);
  return make_error(ErrorCode::Io, "cannot list {}: {}", get_path(directory), error.message());
}

Result<TemporaryMap> LegacyStore::index_entries(const std::string& directory) const {
  TemporaryMap index;
  const auto add_names = [&](const std::vector<std::string>& names) -> Result<> {
    for (const std::string& name : names) RETURN_IF_ERROR(index.set_value(name));
    return {};
  };
  RETURN_IF_ERROR(visit_entries(directory, add_names));
  return index;
}

Result<std::vector<std::string>> LegacyStore::list_records(const std::string& directory) const {
  std::vector<std::string> keys;
  ASSIGN_OR_RETURN(const auto names, list_entries(directory));
  for (const std::string& name : names) {
    const std::string key = fmt::format("{}/{}", directory, name);
    ASSIGN_OR_RETURN(const PathKind kind,
                     client_ ? PathKind::Absent : get_posix_file_system().get_path_kind(get_path(key)));
    ASSIGN_OR_RETURN(const auto children, kind == PathKind::Other ? std::vector<std::string>() : list_records(key));
    if (children.empty() && kind != PathKind::Directory) keys.push_back(key);
    keys.insert(keys.end(), children.begin(), children.end());
  }
  return keys;
}

Result<LegacyHistory> LegacyStore::read_history() const {
  LegacyHistory history;
  ASSIGN_OR_RETURN(const auto chains, list_entries("history"));
  for (const std::string& name : chains) {
    HistoryChain chain;
    char separator = 0;
    std::uint64_t store_id = 0;
    std::istringstream(name) >> chain.start_time_ms >> separator >> chain.node >> separator >> std::hex >>
        chain.nonce >> separator >> store_id;
    if (store_id == 0 || store_id != record_.identity.id) continue;
    std::uint64_t& head = history.heads[chain];
    RETURN_IF_ERROR(visit_entries("history/" + name, [&](const std::vector<std::string>& entries) {
      for (std::string_view entry : entries) {
        if (std::uint64_t number = 0; take_number(entry, '.', number)) head = std::max(head, number);
      }
      return Result<>();
    }));
    for (std::uint64_t number = record_.is_adopted ? 0 : head; number > 0;) {
      const std::string key = fmt::format("history/{}/{:012}", name, number);
      ASSIGN_OR_RETURN(const auto text, read_record(key));
      std::vector<FileKey> files;
      const std::uint64_t span = add_history_files(text.value_or(""), files);
      if (span == 0 || span > number) return make_refusal(fmt::format(".crossflow/{} is missing or damaged", key));
      number -= span;
      for (const FileKey& file : files) {
        history.tenants.insert(file.tenant);
        RETURN_IF_ERROR(history.files.set_value(file.tenant + "/" + file.file_id));
      }
    }
  }
  return history;
}

Result<> LegacyStore::read_in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& read) const {
  return run_in_parallel(count, read, client_ ? 32 : 8).get_first_failure();
}

}  // namespace crossflow
