// Below .crossflow, a blob is publishing/TENANT/ATTEMPT/NAME, and an upload is staging/TENANT/FILE_ID.ATTEMPT/. The
// blob of an upload is a hard link, so revoking it loses no segment. A complete upload first moves to publishing/, so
// that nothing that happens to staging/ harms a release.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <atomic>
#include <filesystem>
#include <set>
#include <tuple>

#include "base/file_system/group_sync.hpp"
#include "base/file_system/path_attributes.hpp"
#include "ground/content/blob_store.hpp"
#include "ground/store/early_read_back.hpp"
#include "ground/store/release_content.hpp"
#include "ground/store/staging_space.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRevokedSuffix = "-revoked";
constexpr const char* kContentName = "/content";
/// Concurrent syncs share the commits of the volume's journal.
constexpr std::size_t kMaxSyncThreadCount = 32;
constexpr std::size_t kMaxFailedComparisonCount = 1000;
constexpr std::uint64_t kCopyChunkBytes = 4 << 20;
constexpr std::size_t kCopyThreadCount = 4;

/// Names an empty file in an upload's directory, which precedes every write of the segment.
std::string get_intent_name(std::uint32_t index, const Digest& hash) {
  return fmt::format("{}.{}", index, to_hex(hash));
}

class DirectoryBlobStore final : public BlobStore {
 public:
  DirectoryBlobStore(FileSystem& file_system, std::string root, const DeliveryStoreSettings& settings)
      : file_system_(file_system),
        root_(std::move(root)),
        names_(settings.seed),
        content_handler_(*settings.content_handler) {}

  [[nodiscard]] std::string get_location() const override { return root_; }
  [[nodiscard]] bool is_remote() const override { return false; }
  [[nodiscard]] std::size_t get_max_caller_count() const override { return is_posix_ ? kMaxSyncThreadCount : 1; }

  Result<> create_store() override {
    RETURN_IF_ERROR(create_directories(file_system_, root_));
    const std::string path = fmt::format("{}/{}", root_, kStoreStateDirectory);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(path)));
    RETURN_IF_ERROR(inherit_directory_owner(file_system_, path));
    return file_system_.sync_directory(root_);
  }

  Result<std::string> read_copy_id() override { return is_posix_ ? read_inode_identity(get_path(kFormatKey)) : ""; }

  std::string read_volume_id() override {
    struct stat status{};
    return is_posix_ && ::stat(get_path(kFormatKey).c_str(), &status) == 0 ? std::to_string(status.st_dev) : "";
  }

  void refresh_copy_id() override {
    if (is_posix_) ::utimensat(AT_FDCWD, get_path(kFormatKey).c_str(), nullptr, 0);
  }

  Result<> create_area(const std::string& directory) override {
    const std::string path = get_path(directory);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_directory(path)));
    RETURN_IF_ERROR(inherit_directory_owner(file_system_, path));
    return file_system_.sync_directory(get_parent_path(path));
  }

  Result<> create_record(const std::string& key, std::string_view text) override {
    return store_record(key, text, &FileSystem::link_file);
  }

  Result<> replace_record(const std::string& key, std::string_view text) override {
    return store_record(key, text, &FileSystem::rename_path);
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    const auto bytes = read_whole_file(file_system_, get_path(key));
    if (!bytes && bytes.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(bytes);
    return std::string(as_string_view(*bytes));
  }

  Result<bool> has_record(const std::string& key) override { return file_system_.has_path(get_path(key)); }

  Result<> sync_records(const std::string& directory) override {
    return file_system_.sync_directory(get_path(directory));
  }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    auto names = file_system_.list_directory(get_path(directory));
    if (!names && names.error().code == ErrorCode::NotFound) return {};
    return names;
  }

  Result<> remove_record(const std::string& key) override { return remove_path(get_path(key)); }

  Result<> probe_write_access(std::uint64_t byte_count) override {
    if (byte_count > 1) RETURN_IF_ERROR(space_.check_space(byte_count));
    RETURN_IF_ERROR(create_area(std::string(kTemporaryArea)));
    const std::string path = get_path(fmt::format("{}/{}", kTemporaryArea, names_.draw_name()));
    const Result<> result = write_record(path, std::string(byte_count, ' '));
    std::ignore = file_system_.remove_path(path);
    return result;
  }

  bool has_space(std::uint64_t byte_count) override {
    if (is_posix_) return space_.check_space(byte_count).has_value();
    return file_system_.get_available_bytes(root_).value_or(0) >= byte_count;
  }

  Result<> check_destination(const FileKey& key, const ReleaseInfo& release) override {
    RETURN_IF_ERROR(check_tenant_directory(key.tenant));
    return check_vacancy(key, release);
  }

  BatchResults stage_blobs(std::span<Blob* const> blobs) override {
    BatchResults results(blobs.size());
    apply_to_tenants(results, blobs, fmt::format("{}/", kPublicationArea), [&](const std::string& tenant) {
      return check_tenant_directory(tenant).and_then([&] { return prepare_area(kPublicationArea, tenant); });
    });
    std::uint64_t byte_count = 0;
    results.apply_step([&](std::size_t index) -> Result<> {
      const Blob& blob = *blobs[index];
      RETURN_IF_ERROR(check_vacancy(blob.attempt.file, *blob.release));
      if (blob.upload) return {};
      RETURN_IF_ERROR(space_.check_space(byte_count + blob.release->size));
      byte_count += blob.release->size;
      return {};
    });
    const auto group_sync = start_sync(blobs);
    apply_in_parallel(results, blobs.size(), group_sync ? 1 : get_max_caller_count(),
                      [&](std::size_t index) { return write_blob(*blobs[index], /*needs_sync=*/!group_sync); });
    sync_directories(results, blobs, group_sync.get(),
                     [&](const Attempt& attempt) { return get_parent_path(get_blob_path(attempt)); });
    results.apply_step([&](std::size_t index) {
      Blob& blob = *blobs[index];
      return blob.upload ? Result<>() : read_back_blob(blob, compute_content_checksum(blob.content));
    });
    forget_areas(results.get_first_failure());
    return results;
  }

  Result<> verify_blob(Blob& blob) override { return read_back_blob(blob, std::nullopt); }

  BatchResults publish_blobs(std::span<Blob* const> blobs) override {
    BatchResults results(blobs.size());
    const auto group_sync = start_sync(blobs);
    apply_to_tenants(results, blobs, root_ + "/", std::bind_front(&DirectoryBlobStore::create_tenant_directory, this));
    results.apply_step([&](std::size_t index) -> Result<> {
      const Blob& blob = *blobs[index];
      ASSIGN_OR_RETURN(const auto content, file_system_.open_file(get_content_path(blob), OpenMode::Read));
      ASSIGN_OR_RETURN(const ChangeTime change_time, content->get_change_time());
      if (change_time != blob.verified_change_time) return make_change_error(get_content_path(blob));
      const Result<> result = file_system_.rename_directory(
          get_blob_path(blob.attempt), get_published_path(blob.attempt.file), /*leaves_tombstone=*/true);
      if (!result && result.error().code == ErrorCode::AlreadyExists) return publish_identical_file(blob);
      return result.and_then([&] { return check_published_content(blob, *content); });
    });
    forget_areas(results.get_first_failure());
    // After a sync of only the tenant's directory, Btrfs would replay the rename without its tombstone.
    sync_directories(results, blobs, group_sync.get(),
                     [&](const Attempt& attempt) { return get_parent_path(get_blob_path(attempt)); });
    if (group_sync) return results;
    sync_directories(results, blobs, nullptr, [&](const Attempt& attempt) { return get_tenant_path(attempt.file); });
    return results;
  }

  Result<BlobState> revoke_blob(const Attempt& attempt) override {
    const std::string path = get_blob_path(attempt);
    const std::string revoked_path = path + std::string(kRevokedSuffix);
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound,
                                 file_system_.rename_directory(path, revoked_path, /*leaves_tombstone=*/false)));
    ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(path));
    ASSIGN_OR_RETURN(const bool is_revoked, file_system_.has_path(revoked_path));
    if (kind != PathKind::Other && !is_revoked) return BlobState::Missing;
    RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path)));
    if (kind != PathKind::Other) return BlobState::Revoked;
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.sync_directory(get_tenant_path(attempt.file))));
    return BlobState::Published;
  }

  Result<> remove_blob(const Attempt& attempt) override {
    const std::string path = get_blob_path(attempt);
    if (file_system_.remove_path(path)) return {};  // Nearly always a tombstone.
    RETURN_IF_ERROR(remove_path(path));
    return remove_path(path + std::string(kRevokedSuffix));
  }

  Result<std::vector<Attempt>> list_blobs() override {
    std::vector<Attempt> attempts;
    RETURN_IF_ERROR(add_attempts(kPublicationArea, attempts));
    std::erase_if(attempts, [](const Attempt& attempt) { return !attempt.file.file_id.empty(); });
    return attempts;
  }

  Result<> store_copies(std::span<Blob> blobs) override {
    std::set<std::string> directories;
    std::uint64_t byte_count = 0;
    for (const Blob& blob : blobs) {
      directories.insert(get_parent_path(get_path(blob.attempt.get_key(kObjectArea))));
      byte_count += blob.release->size;
      RETURN_IF_ERROR(prepare_area(kObjectArea, blob.attempt.file.tenant));
    }
    RETURN_IF_ERROR(space_.check_space(byte_count));
    const auto group_sync =
        has_several_volumes_ ? nullptr : start_batch_sync(file_system_, get_path(kObjectArea), blobs.size());
    std::vector<std::vector<ContentRange>> ranges(blobs.size());
    const auto write_blob = [&](std::size_t index) { return write_copy(blobs[index], !group_sync, ranges[index]); };
    Result<> result =
        run_in_parallel(blobs.size(), write_blob, group_sync ? 1 : get_max_caller_count()).get_first_failure();
    forget_areas(result);
    RETURN_IF_ERROR(result);
    const std::vector<std::string> paths(directories.begin(), directories.end());
    const auto sync_path = [&](std::size_t index) { return file_system_.sync_directory(paths[index]); };
    RETURN_IF_ERROR(group_sync ? group_sync->sync_changes()
                               : run_in_parallel(paths.size(), sync_path, get_max_caller_count()).get_first_failure());
    for (std::size_t index = 0; index < blobs.size(); ++index)
      RETURN_IF_ERROR(read_back_copy(blobs[index], ranges[index]));
    return {};
  }

  Result<std::unique_ptr<File>> open_upload(const Attempt& attempt) override {
    return file_system_.open_file(get_complete_upload_path(attempt) + kContentName, OpenMode::Read);
  }

  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size, std::uint64_t reserved_bytes) override {
    const Result<> result = create_upload(attempt, size, reserved_bytes);
    forget_areas(result);
    return result.map([&] { return attempt.id; });
  }

  Result<StoredSegment> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                      const Digest& hash, ContentPieces content) override {
    const std::string directory = get_upload_path(upload.attempt);
    RETURN_IF_ERROR(file_system_.open_file(directory + "/" + get_intent_name(index, hash), OpenMode::Create));
    ASSIGN_OR_RETURN(const auto output, file_system_.open_file(directory + kContentName, OpenMode::Write));
    // The read-back would find a truncation too, but only after the rest of the file had been sent.
    RETURN_IF_ERROR(check_staged_size(*output, upload.attempt, file.size));
    const ContentRange range{index * file.segment_bytes, file.get_segment_size(index),
                             compute_content_checksum(content), hash};
    early_read_back_.set_verified(upload.attempt, index, /*is_verified=*/false);
    RETURN_IF_ERROR(output->write_vectored(range.offset, content));
    RETURN_IF_ERROR(sync_upload(upload.attempt, *output));
    if (early_read_back_.is_watched(upload.attempt))
      early_read_back_.set_verified(upload.attempt, index, content_handler_.verify_range(*output, range) == true);
    return StoredSegment{.hash = hash, .checksum = range.checksum};
  }

  /// No writer can open the content after its rename, and each one that has opened it has left its intent before.
  Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                const StoredSegments& segments) override {
    const std::string directory = get_complete_upload_path(upload.attempt);
    const std::string path = directory + kContentName;
    RETURN_IF_ERROR(prepare_area(kPublicationArea, upload.attempt.file.tenant));
    // A late start_upload() can have created the upload again, which does not replace the complete one.
    const Result<> result =
        file_system_.rename_directory(get_upload_path(upload.attempt), directory, /*leaves_tombstone=*/false);
    forget_areas(result);
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, ignore_error(ErrorCode::AlreadyExists, result)));
    RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(directory)));
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound,
                                 file_system_.sync_directory(get_parent_path(get_upload_path(upload.attempt)))));
    std::set<std::string> expected_names;
    for (const auto& [index, segment] : segments) expected_names.insert(get_intent_name(index, segment.hash.value()));
    ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory));
    for (const std::string& name : names) {
      if (name.find('.') != std::string::npos && !expected_names.contains(name))
        return make_error(ErrorCode::NotFound, "{} has had a write of segment {}, which has another hash", path, name);
    }
    ASSIGN_OR_RETURN(auto content, file_system_.open_file(path, OpenMode::Read));
    RETURN_IF_ERROR(check_staged_size(*content, upload.attempt, file.size));
    return content;
  }

  bool take_early_read_back(const Attempt& attempt, std::uint64_t segment_count) override {
    return early_read_back_.finish_upload(attempt, segment_count);
  }

  Result<bool> remove_upload(const Attempt& attempt, bool /*has_lost*/) override {
    RETURN_IF_ERROR(remove_path(get_upload_path(attempt)));
    return remove_path(get_complete_upload_path(attempt)).map([] { return true; });
  }

  Result<std::vector<Attempt>> list_uploads() override {
    std::vector<Attempt> attempts;
    for (const std::string_view area : {kStagingArea, kPublicationArea}) RETURN_IF_ERROR(add_attempts(area, attempts));
    std::erase_if(attempts, [](const Attempt& attempt) { return attempt.file.file_id.empty(); });
    return attempts;
  }

  [[nodiscard]] std::string get_release_path(const Attempt& attempt, const std::string& name) const override {
    return fmt::format("{}/{}/{}", attempt.file.tenant, attempt.file.file_id, name);
  }

  Result<std::unique_ptr<File>> open_release(const std::string& release_path) override {
    if (release_path.starts_with(fmt::format("{}/", kStoreStateDirectory)))
      return file_system_.open_file(root_ + "/" + release_path, OpenMode::Read);
    const std::size_t separator = release_path.find('/');  // The tenant controls the rest of the path.
    auto file = file_system_.open_untrusted_file(root_ + "/" + release_path.substr(0, separator),
                                                 release_path.substr(separator + 1));
    if (file || file.error().code != ErrorCode::NotFound) return file;
    const std::string directory = root_ + "/" + release_path.substr(0, release_path.find('/', separator + 1));
    if (file_system_.has_path(directory) != true) return file;
    return make_error(ErrorCode::Corrupt, "{} has lost its file; if the file was taken, remove this directory too",
                      directory);
  }

  /// The rename is atomic for the tenant. After a crash, a collector removes the result as an upload without a row.
  Result<> remove_release(const Attempt& attempt) override {
    const std::string path = draw_removal_path(attempt.file);
    ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(get_published_path(attempt.file)));
    if (kind == PathKind::Directory) {
      forget_areas(check_writable_directory(file_system_, get_parent_path(path)));
      RETURN_IF_ERROR(prepare_area(kPublicationArea, attempt.file.tenant));
      const Result<> result =
          file_system_.rename_directory(get_published_path(attempt.file), path, /*leaves_tombstone=*/false);
      if (!result && file_system_.has_path(get_published_path(attempt.file)) != false)
        return forget_areas(result), result;
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.sync_directory(get_tenant_path(attempt.file))));
    return remove_path(path);
  }

  Result<> quarantine_release(const Attempt& attempt) override {
    const std::string path = get_path(attempt.get_key(kDamageArea));
    RETURN_IF_ERROR(prepare_area(kDamageArea, attempt.file.tenant));
    RETURN_IF_ERROR(file_system_.rename_directory(get_published_path(attempt.file), path, /*leaves_tombstone=*/false));
    RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path)));
    return file_system_.sync_directory(get_tenant_path(attempt.file));
  }

  Result<std::vector<std::string>> list_releases(const std::string& tenant) override {
    ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(get_tenant_path({tenant})));
    // It can be a symbolic link, which publications follow.
    return kind == PathKind::Absent ? std::vector<std::string>()
                                    : file_system_.list_directory(get_tenant_path({tenant}));
  }

  Result<std::vector<std::string>> list_tenants() override { return file_system_.list_directory(root_); }

 private:
  [[nodiscard]] std::string get_path(std::string_view key) const {
    return fmt::format("{}/{}/{}", root_, kStoreStateDirectory, key);
  }
  [[nodiscard]] std::string get_blob_path(const Attempt& attempt) const {
    return get_path(fmt::format("{}/{}/{}", kPublicationArea, attempt.file.tenant, attempt.id));
  }
  [[nodiscard]] std::string get_content_path(const Blob& blob) const {
    return get_blob_path(blob.attempt) + "/" + blob.release->name;
  }
  [[nodiscard]] std::string get_upload_path(const Attempt& attempt) const {
    return get_path(attempt.get_key(kStagingArea));
  }
  [[nodiscard]] std::string get_complete_upload_path(const Attempt& attempt) const {
    return get_path(attempt.get_key(kPublicationArea));
  }
  /// Its parent exists since the file's publication, so a full volume needs no new directory.
  std::string draw_removal_path(const FileKey& key) {
    return get_complete_upload_path({key, "removed-" + names_.draw_name()});
  }
  [[nodiscard]] std::string get_tenant_path(const FileKey& key) const { return root_ + "/" + key.tenant; }
  [[nodiscard]] std::string get_published_path(const FileKey& key) const {
    return get_tenant_path(key) + "/" + key.file_id;
  }

  static Result<> make_change_error(const std::string& path) {
    return make_error(ErrorCode::Corrupt, "{} has changed since its read-back", path);
  }

  /// As BatchResults::apply_step().
  static void apply_in_parallel(BatchResults& results, std::size_t item_count, std::size_t thread_count,
                                const auto& step) {
    results = run_in_parallel(
        item_count, [&](std::size_t index) { return results[index].and_then([&] { return step(index); }); },
        thread_count);
  }

  Result<> remove_path(const std::string& path) {
    if (!is_posix_) return remove_tree(file_system_, path);
    // A tenant may still have a removed release open. This call follows no link that it creates meanwhile.
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (!error || error == std::errc::no_such_file_or_directory) return {};
    return make_error(ErrorCode::Io, "cannot remove {}: {}", path, error.message());
  }

  Result<> write_record(const std::string& path, std::string_view text) {
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::CreateExclusive));
    RETURN_IF_ERROR(file->allow_all_readers());  // The record's directory alone decides who can read it.
    RETURN_IF_ERROR(file->write_bytes(0, as_byte_view(text)));
    return file->sync_data();
  }

  Result<> store_record(const std::string& key, std::string_view text, auto assign_name) {
    const std::string path = get_path(key);
    const std::string temporary_path = fmt::format("{}/.{}", get_parent_path(path), names_.draw_name());
    const Result<> result =
        write_record(temporary_path, text).and_then([&] { return (file_system_.*assign_name)(temporary_path, path); });
    std::ignore = file_system_.remove_path(temporary_path);
    RETURN_IF_ERROR(result);
    return file_system_.sync_directory(get_parent_path(path));
  }

  /// A blob's name has no file ID.
  Result<> add_attempts(std::string_view area, std::vector<Attempt>& attempts) {
    ASSIGN_OR_RETURN(const auto tenants, list_entries(std::string(area)));
    for (const std::string& tenant : tenants) {
      ASSIGN_OR_RETURN(auto names, list_entries(fmt::format("{}/{}", area, tenant)));
      for (std::string& name : names) {
        if (name.ends_with(kRevokedSuffix)) name.resize(name.size() - kRevokedSuffix.size());
        const std::size_t separator = name.rfind('.');
        attempts.push_back(
            {{tenant, separator == std::string::npos ? "" : name.substr(0, separator)}, name.substr(separator + 1)});
      }
    }
    return {};
  }

  /// Creates `area`/`tenant`, where a new file inherits the access and the quota project of the tenant's directory.
  Result<> prepare_area(std::string_view area, const std::string& tenant) {
    const std::string directory = fmt::format("{}/{}", area, tenant);
    std::unique_lock lock(mutex_);
    if (prepared_areas_.contains(directory)) return {};
    lock.unlock();
    for (const std::string& path : {std::string(area), directory}) {
      // A tenant may enter this area, but only its own directory there.
      if (area == kObjectArea)
        RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(get_path(path))));
      RETURN_IF_ERROR(create_area(path));
    }
    if (area != kObjectArea)
      RETURN_IF_ERROR(initialize_default_acl(file_system_, get_tenant_path({tenant}), get_path(directory)));
    // If this is both necessary and impossible, the rename to the tenant reports it.
    std::ignore = copy_quota_project(file_system_, get_tenant_path({tenant}), get_path(directory));
    struct stat area_status{};
    struct stat root_status{};
    if (is_posix_ && ::stat(get_path(directory).c_str(), &area_status) == 0 &&
        ::stat(get_path("").c_str(), &root_status) == 0 && area_status.st_dev != root_status.st_dev)
      has_several_volumes_ = true;
    lock.lock();
    prepared_areas_.insert(directory);
    return {};
  }

  /// Lets the retry of a failed call create the directories that an operator has removed or changed.
  void forget_areas(const Result<>& result) {
    if (result || result.error().code == ErrorCode::Conflict || result.error().code == ErrorCode::NoSpace) return;
    const std::lock_guard lock(mutex_);
    prepared_areas_.clear();
  }

  Result<> check_tenant_directory(const std::string& tenant) {
    Result<> result =
        ignore_error(ErrorCode::NotFound, check_writable_directory(file_system_, get_tenant_path({tenant})));
    // Conflict tells the caller that the store itself works.
    if (!result && check_writable_directory(file_system_, get_path(""))) result.error().code = ErrorCode::Conflict;
    return result;
  }

  /// An identical file does not occupy the path.
  Result<> check_vacancy(const FileKey& key, const ReleaseInfo& release) {
    const std::string path = get_published_path(key);
    ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(path));
    if (kind == PathKind::Absent) return {};
    // The rename replaces an empty directory.
    if (kind == PathKind::Directory && file_system_.list_directory(path) == std::vector<std::string>()) return {};
    return open_identical_file(key, release).map([](const auto&) {});
  }

  /// Opens the file at the path of `release`, which the backup of a running store can hold without its journal entry.
  /// Fails with Conflict unless it has the content of `release`.
  Result<std::unique_ptr<File>> open_identical_file(const FileKey& key, const ReleaseInfo& release) {
    const auto conflict =
        make_error(ErrorCode::Conflict, "cannot publish {}, because that path is occupied", get_published_path(key));
    const std::string path = get_release_path({key}, release.name);
    auto content = open_release(path);
    if (!content) return conflict;
    ASSIGN_OR_RETURN(const ChangeTime change_time, (*content)->get_change_time());
    const std::tuple comparison{path, change_time, release.sha256};
    std::unique_lock lock(mutex_);
    if (failed_comparisons_.contains(comparison)) return conflict;
    lock.unlock();
    ASSIGN_OR_RETURN(const bool is_identical, is_intact({.release = &release}, **content, std::nullopt));
    if (is_identical) return content;
    lock.lock();
    if (failed_comparisons_.size() == kMaxFailedComparisonCount) failed_comparisons_.clear();
    failed_comparisons_.insert(comparison);
    return conflict;
  }

  /// Makes the file that occupies the blob's path its release. The blob's rename competes with revoke_blob().
  Result<> publish_identical_file(const Blob& blob) {
    const FileKey& key = blob.attempt.file;
    ASSIGN_OR_RETURN(const auto content, open_identical_file(key, *blob.release));
    RETURN_IF_ERROR(content->sync_data());
    const std::string path = root_ + "/" + get_release_path(blob.attempt, blob.release->name);
    for (std::size_t end = get_tenant_path(key).size(); end != std::string::npos; end = path.find('/', end + 1))
      RETURN_IF_ERROR(file_system_.sync_directory(path.substr(0, end)));
    const std::string removed_path = draw_removal_path(key);
    RETURN_IF_ERROR(
        file_system_.rename_directory(get_blob_path(blob.attempt), removed_path, /*leaves_tombstone=*/true));
    std::ignore = remove_path(removed_path);  // A collector repeats this.
    return {};
  }

  /// The directory must be durable before the rename, or a power loss could leave only the tombstone.
  Result<> create_tenant_directory(const std::string& tenant) {
    const std::string path = get_tenant_path({tenant});
    // The kernel resolves this path at once, so it creates nothing in a mount point whose volume has just vanished.
    const std::string state_path = fmt::format("{}/{}", root_, kStoreStateDirectory);
    std::error_code error;
    const bool has_parent_entry = is_posix_ && !std::filesystem::is_symlink(state_path, error);
    const Result<> creation = file_system_.create_private_directory(has_parent_entry ? get_path("../" + tenant) : path);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, creation));
    std::unique_lock lock(mutex_);
    if (creation) prepared_areas_.erase(path);
    if (prepared_areas_.contains(path)) return {};
    lock.unlock();
    if (creation)
      RETURN_IF_ERROR(restore_access_acl(file_system_, get_path(fmt::format("{}/{}", kPublicationArea, tenant)), path));
    RETURN_IF_ERROR(file_system_.sync_directory(root_));
    lock.lock();
    prepared_areas_.insert(path);
    return {};
  }

  std::unique_ptr<GroupSync> start_sync(std::span<Blob* const> blobs) {
    return has_several_volumes_ ? nullptr : start_batch_sync(file_system_, get_path(kPublicationArea), blobs.size());
  }

  /// Syncs the whole volume if `group_sync` is not null, and otherwise `get_directory(attempt)` of each blob.
  void sync_directories(BatchResults& results, std::span<Blob* const> blobs, GroupSync* group_sync,
                        const auto& get_directory) {
    if (group_sync != nullptr) {
      Result<> result = group_sync->sync_changes();
      return results.apply_step([&](std::size_t /*index*/) { return result; });
    }
    apply_to_groups(
        results, [&](std::size_t index) { return get_directory(blobs[index]->attempt); },
        std::bind_front(&FileSystem::sync_directory, &file_system_), get_max_caller_count());
  }

  /// The first use of a tenant's directory takes syncs, which run concurrently. prepared_areas_ then has it with
  /// `prefix`.
  void apply_to_tenants(BatchResults& results, std::span<Blob* const> blobs, const std::string& prefix,
                        const auto& step) {
    std::unique_lock lock(mutex_);
    const bool are_prepared = std::ranges::all_of(
        blobs, [&](const Blob* blob) { return prepared_areas_.contains(prefix + blob->attempt.file.tenant); });
    lock.unlock();
    apply_to_groups(
        results, [&](std::size_t index) { return blobs[index]->attempt.file.tenant; }, step,
        are_prepared ? 1 : get_max_caller_count());
  }

  /// Calls `step(key)` once for the items that have the same `get_key(index)`.
  static void apply_to_groups(BatchResults& results, const auto& get_key, const auto& step, std::size_t thread_count) {
    std::map<std::string, std::size_t> indices;
    std::vector<std::string> keys;
    results.apply_step([&](std::size_t index) {
      const auto [position, is_new] = indices.try_emplace(get_key(index), indices.size());
      if (is_new) keys.push_back(position->first);
      return Result<>();
    });
    const BatchResults outcomes =
        run_in_parallel(keys.size(), [&](std::size_t index) { return step(keys[index]); }, thread_count);
    results.apply_step([&](std::size_t index) { return outcomes[indices.at(get_key(index))]; });
  }

  Result<> write_blob(Blob& blob, bool needs_sync) {
    const std::string path = get_content_path(blob);
    std::vector<std::string> directories;
    for (std::size_t end = get_blob_path(blob.attempt).size(); end != std::string::npos; end = path.find('/', end + 1))
      RETURN_IF_ERROR(file_system_.create_directory(directories.emplace_back(path.substr(0, end))));
    if (blob.upload) {
      RETURN_IF_ERROR(link_upload(blob, path));
    } else {
      ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::CreateExclusive));
      RETURN_IF_ERROR(content_handler_.write_file(*file, blob.content, blob.release->size));
      backdate_coarse_timestamp(file_system_, path);
      if (needs_sync) RETURN_IF_ERROR(file->sync_data());
    }
    if (!needs_sync) return {};
    for (const std::string& directory : directories) RETURN_IF_ERROR(file_system_.sync_directory(directory));
    return {};
  }

  /// Sets `ranges` to what a read-back must find.
  Result<> write_copy(const Blob& blob, bool needs_sync, std::vector<ContentRange>& ranges) {
    const std::uint64_t size = blob.release->size;
    ASSIGN_OR_RETURN(const auto file,
                     file_system_.open_file(get_path(blob.attempt.get_key(kObjectArea)), OpenMode::CreateExclusive));
    RETURN_IF_ERROR(file->allow_all_readers());  // Its directory alone decides who can read it.
    if (blob.source == nullptr) {
      ranges = {{0, size, compute_content_checksum(blob.content)}};
      RETURN_IF_ERROR(content_handler_.write_file(*file, blob.content, size));
    } else {
      ranges.resize(size / kCopyChunkBytes + 1, {.checksum = 0});
      const auto write_chunk = [&](std::uint64_t offset, ByteView chunk) {
        ranges[offset / kCopyChunkBytes] = {offset, chunk.size(), compute_content_checksum({&chunk, 1})};
        return chunk.empty() ? Result<>() : file->write_bytes(offset, chunk);
      };
      RETURN_IF_ERROR(verify_content_in_parallel(*blob.source, *blob.release, kCopyChunkBytes,
                                                 std::min(kCopyThreadCount, get_max_caller_count()), write_chunk));
    }
    return needs_sync ? file->sync_data() : Result<>();
  }

  Result<> read_back_copy(const Blob& blob, std::span<const ContentRange> ranges) {
    const std::string path = get_path(blob.attempt.get_key(kObjectArea));
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::Read));
    const auto verify_range = [&](std::size_t index) -> Result<> {
      ASSIGN_OR_RETURN(const bool is_intact, content_handler_.verify_range(*file, ranges[index]));
      return is_intact ? Result<>()
                       : make_error(ErrorCode::Corrupt, "{} does not hold the bytes that were written", path);
    };
    return run_in_parallel(ranges.size(), verify_range, std::min(kCopyThreadCount, get_max_caller_count()))
        .get_first_failure();
  }

  /// After an I/O error, the page cache can hold bytes that no later sync stores, in any segment that was written
  /// twice. A read-back could accept them, so the upload is removed.
  Result<> sync_upload(const Attempt& attempt, File& content) {
    Result<> result = content.sync_data();
    if (!result && result.error().code == ErrorCode::Io) std::ignore = remove_upload(attempt, /*has_lost=*/false);
    return result;
  }

  /// A link alters the change time, so the modification time shows that no write came between.
  Result<> link_upload(Blob& blob, const std::string& path) {
    const std::string source = get_complete_upload_path(*blob.upload) + kContentName;
    ASSIGN_OR_RETURN(const std::uint64_t previous_time, read_modification_time(file_system_, source));
    ASSIGN_OR_RETURN(const auto content, file_system_.open_file(source, OpenMode::Read));
    ASSIGN_OR_RETURN(const ChangeTime change_time, content->get_change_time());
    if (change_time != blob.verified_change_time) return make_change_error(source);
    // The read-back may have seen unsynced bytes of an interrupted duplicate write.
    RETURN_IF_ERROR(sync_upload(*blob.upload, *content));
    RETURN_IF_ERROR(file_system_.link_file(source, path));
    ASSIGN_OR_RETURN(blob.verified_change_time, content->get_change_time());
    ASSIGN_OR_RETURN(const std::uint64_t modification_time, read_modification_time(file_system_, path));
    return modification_time == previous_time ? Result<>() : make_change_error(source);
  }

  /// A tenant that takes the file at once also alters the change time, but not the bytes. A write may have preceded the
  /// rename, so it costs the blob its tombstone, and the publication becomes unresolved.
  Result<> check_published_content(const Blob& blob, File& content) {
    if (content.get_change_time().value_or(blob.verified_change_time) == blob.verified_change_time) return {};
    if (is_intact(blob, content, std::nullopt) != false) return {};
    const std::string path = get_blob_path(blob.attempt);
    RETURN_IF_ERROR(remove_path(path));
    RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path)));
    return make_change_error(get_published_path(blob.attempt.file));
  }

  Result<bool> is_intact(const Blob& blob, File& content, std::optional<std::uint64_t> checksum) {
    ASSIGN_OR_RETURN(const std::uint64_t size, content.get_size());
    if (size != blob.release->size) return false;
    return content_handler_.verify_range(content, {0, size, checksum, blob.release->sha256});
  }

  Result<> read_back_blob(Blob& blob, std::optional<std::uint64_t> checksum) {
    const std::string path = get_content_path(blob);
    ASSIGN_OR_RETURN(const auto content, file_system_.open_file(path, OpenMode::Read));
    ASSIGN_OR_RETURN(blob.verified_change_time, content->get_change_time());
    ASSIGN_OR_RETURN(const bool has_written_bytes, is_intact(blob, *content, checksum));
    if (has_written_bytes) return {};
    return make_error(ErrorCode::Corrupt, "{} does not hold the bytes that were written", path);
  }

  Result<> create_upload(const Attempt& attempt, std::uint64_t size, std::uint64_t reserved_bytes) {
    const std::string directory = get_upload_path(attempt);
    const std::string path = directory + kContentName;
    RETURN_IF_ERROR(prepare_area(kStagingArea, attempt.file.tenant));
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_directory(directory)));
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::Create));
    ASSIGN_OR_RETURN(const std::uint64_t current_size, file->get_size());
    if (current_size != size) {  // Otherwise another node has started this upload too.
      // On tmpfs, an allocation clears every page, which takes as long as writing it.
      if (struct statfs volume{}; is_posix_ && (::statfs(path.c_str(), &volume) != 0 || volume.f_type != TMPFS_MAGIC ||
                                                !space_.check_space(2 * (size + reserved_bytes))))
        RETURN_IF_ERROR(space_.allocate_file(*file, size));
      RETURN_IF_ERROR(file->set_size(size));
      if (is_posix_) early_read_back_.watch_upload(attempt, path, size);
    }
    RETURN_IF_ERROR(file->sync_data());
    RETURN_IF_ERROR(file_system_.sync_directory(directory));
    return file_system_.sync_directory(get_parent_path(directory));
  }

  FileSystem& file_system_;
  const bool is_posix_ = &file_system_ == &get_posix_file_system();
  const std::string root_;
  RandomNames names_;
  const ContentHandler& content_handler_;
  EarlyReadBack early_read_back_;
  StagingSpace space_{file_system_, root_};
  std::atomic<bool> has_several_volumes_ = false;
  std::mutex mutex_;
  std::set<std::string> prepared_areas_;
  /// The path, change time and expected hash of each file that blocks a release, so that no retry reads it again.
  std::set<std::tuple<std::string, ChangeTime, Digest>> failed_comparisons_;
};

}  // namespace

std::unique_ptr<BlobStore> open_directory_blob_store(FileSystem& file_system, const std::string& directory,
                                                     const DeliveryStoreSettings& settings) {
  return std::make_unique<DirectoryBlobStore>(file_system, directory.substr(0, directory.find_last_not_of('/') + 1),
                                              settings);
}

}  // namespace crossflow
