// The delivery store's primitives on a file system. An attempt's staging entry is a directory with its file.
#include <filesystem>
#include <set>
#include <tuple>

#include "base/file_system/group_sync.hpp"
#include "base/file_system/path_attributes.hpp"
#include "ground/ledger/store_backends/directory_publisher.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/record_pack.hpp"
#include "ground/ledger/store_backends/segment_records.hpp"
#include "ground/store/early_read_back.hpp"
#include "ground/store/staging_space.hpp"

namespace crossflow {
namespace {

/// Bounds the open descriptors of a batch.
constexpr std::size_t kMaxOpenFileCount = 64;

/// Calls `write_file(index)` for each item and syncs the file that it returns, if any. Without `group_sync`, writeback
/// starts for many files before the first sync, so that the device sees one burst instead of one round trip per file.
BatchResults write_and_sync_files(std::size_t item_count, GroupSync* group_sync, const auto& write_file) {
  BatchResults results(item_count);
  if (group_sync != nullptr) {
    results.apply_step([&](std::size_t index) { return write_file(index).map([](auto&&) {}); });
    Result<> sync_result = group_sync->sync_changes();
    results.apply_step([&](std::size_t /*index*/) { return sync_result; });
    return results;
  }
  std::vector<Result<std::unique_ptr<File>>> files;
  results.apply_step([&](std::size_t index) -> Result<> {
    if (index == files.size()) {
      while (files.size() < std::min(item_count, index + kMaxOpenFileCount)) files.push_back(write_file(files.size()));
      for (const auto& file : std::span(files).subspan(index)) {
        if (file && *file) (*file)->start_writeback();
      }
    }
    ASSIGN_OR_RETURN(const auto file, std::move(files[index]));
    return file ? file->sync_data() : Result<>();
  });
  return results;
}

class DirectoryBackend final : public StoreBackend {
 public:
  DirectoryBackend(FileSystem& file_system, std::string root, const DeliveryStoreSettings& settings)
      : file_system_(file_system),
        root_(std::move(root)),
        temporary_names_(settings.seed),
        content_handler_(*settings.content_handler),
        publisher_(*this, file_system, root_, settings) {}

  BatchResults create_records(std::span<const StoreRecord> records) override {
    std::vector<std::string> temporary_paths(records.size());
    // Consecutive records with one text are links to one file, so they share its sync.
    const auto repeats_text = [&](std::size_t index) {
      return index > 0 && !records[index].text.empty() && records[index].text == records[index - 1].text;
    };
    std::vector<std::size_t> source_indices(records.size());
    std::size_t file_count = 0;
    for (std::size_t index = 0; index < records.size(); ++index) {
      source_indices[index] = repeats_text(index) ? source_indices[index - 1] : index;
      if (!repeats_text(index)) ++file_count;
    }
    const auto group_sync = start_batch_sync(file_system_, get_path(kTemporaryArea), file_count);
    BatchResults results =
        write_and_sync_files(records.size(), group_sync.get(), [&](std::size_t index) -> Result<std::unique_ptr<File>> {
          const StoreRecord& record = records[index];
          RETURN_IF_ERROR(create_parent_directories(record.key));
          if (record.text.empty() || repeats_text(index)) return nullptr;
          temporary_paths[index] = get_path(fmt::format("{}/{}", kTemporaryArea, temporary_names_.draw_name()));
          ASSIGN_OR_RETURN(auto file, file_system_.open_file(temporary_paths[index], OpenMode::CreateExclusive));
          mark_store_file(file_system_, temporary_paths[index]);
          // A link inherits no ACL, so the record's directory alone decides who can read it.
          RETURN_IF_ERROR(file->allow_all_readers());
          RETURN_IF_ERROR(file->write_bytes(0, as_byte_view(record.text)));
          return file;
        });
    results.apply_step([&](std::size_t index) { return results[source_indices[index]]; });
    results.apply_step([&](std::size_t index) -> Result<> {
      const std::string path = get_path(records[index].key);
      if (!records[index].text.empty()) return file_system_.link_file(temporary_paths[source_indices[index]], path);
      RETURN_IF_ERROR(file_system_.open_file(path, OpenMode::CreateExclusive));
      return inherit_directory_owner(file_system_, path);
    });
    for (const std::string& path : temporary_paths) {
      if (!path.empty()) std::ignore = file_system_.remove_path(path);
    }
    DirectoryMemo synced;
    results.apply_step([&](std::size_t index) {
      return records[index].text.empty() ? Result<>() : sync_parent(synced, get_path(records[index].key));
    });
    invalidate_missing_directories(results.get_first_failure());
    return results;
  }

  Result<> replace_record(const std::string& key, const std::string& text) override {
    const std::string temporary_key = fmt::format("{}/{}", kTemporaryArea, temporary_names_.draw_name());
    RETURN_IF_ERROR(create_record(temporary_key, text));
    const Result<> result = create_parent_directories(key).and_then(
        [&] { return file_system_.rename_path(get_path(temporary_key), get_path(key)); });
    invalidate_missing_directories(result);
    RETURN_IF_ERROR(result);
    return file_system_.sync_directory(get_parent_path(get_path(key)));
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    const auto bytes = read_whole_file(file_system_, get_path(key));
    if (!bytes && bytes.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(bytes);
    // A damaged pack reads as a damaged record.
    auto packed_text = find_packed_record(as_string_view(*bytes), key);
    return packed_text ? std::move(*packed_text) : std::string(as_string_view(*bytes));
  }

  Result<> sync_records(const std::string& directory) override {
    return file_system_.sync_directory(get_path(directory));
  }

  Result<bool> has_entry(const std::string& key) override { return file_system_.has_path(get_path(key)); }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    auto names = file_system_.list_directory(get_path(directory));
    if (!names && names.error().code == ErrorCode::NotFound) return {};
    return names;
  }

  Result<> visit_entries(const std::string& directory, const EntryVisitor& visit) override {
    if (&file_system_ != &get_posix_file_system()) {
      ASSIGN_OR_RETURN(const auto names, list_entries(directory));
      for (const std::string& name : names) RETURN_IF_ERROR(visit(name));
      return {};
    }
    std::error_code error;
    for (std::filesystem::directory_iterator entry(get_path(directory), error), end; entry != end;
         entry.increment(error))
      RETURN_IF_ERROR(visit(entry->path().filename().native()));
    if (!error || error == std::errc::no_such_file_or_directory) return {};
    return make_error(ErrorCode::Io, "cannot list {}: {}", get_path(directory), error.message());
  }

  /// Each rename is atomic and changes no text, so a crash at any point leaves every record readable.
  Result<> write_pack(std::span<const StoreRecord> records) override {
    ASSIGN_OR_RETURN(std::string pack, encode_record_pack(records));
    const std::string pack_key = fmt::format("{}/{}", kTemporaryArea, temporary_names_.draw_name());
    RETURN_IF_ERROR(create_record(pack_key, std::move(pack)));
    const std::string link_path = get_path(pack_key) + "-link";
    for (const StoreRecord& record : records) {
      RETURN_IF_ERROR(file_system_.link_file(get_path(pack_key), link_path));
      RETURN_IF_ERROR(file_system_.rename_path(link_path, get_path(record.key)));
    }
    RETURN_IF_ERROR(remove_record(pack_key));
    return sync_records(get_parent_path(records[0].key));
  }

  Result<> remove_record(const std::string& key) override {
    return ignore_error(ErrorCode::NotFound, file_system_.remove_path(get_path(key)));
  }

  Result<> remove_directory(const std::string& directory) override {
    return remove_tree(file_system_, get_path(directory));
  }

  [[nodiscard]] bool has_free_reads() const override { return true; }
  Result<std::string> read_copy_id() override { return publisher_.read_copy_id(); }
  void update_origin_time() override { publisher_.update_origin_time(); }
  Result<> check_reserve() override { return space_.check_space(0); }

  /// An upload has all its blocks. A store that counted as full would stop it, and with it the only way to free space.
  Result<std::uint64_t> get_probe_size(std::uint64_t byte_count) override {
    const Result<> result = byte_count > 1 ? space_.check_space(byte_count) : Result<>();
    if (result) return byte_count;
    ASSIGN_OR_RETURN(const bool is_receiving, has_upload());
    if (is_receiving) return 1;
    return tl::make_unexpected(result.error());
  }

  BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files,
                           std::span<ChangeTime> verified_change_times) override {
    // Two tenants' directories can be on different volumes.
    const std::string& tenant = attempts.front().file.tenant;
    const bool has_one_tenant =
        std::ranges::all_of(attempts, [&](const Attempt& attempt) { return attempt.file.tenant == tenant; });
    const auto group_sync =
        has_one_tenant
            ? start_batch_sync(file_system_, get_parent_path(get_staging_path(attempts.front())), files.size())
            : nullptr;
    BatchResults results =
        write_and_sync_files(files.size(), group_sync.get(), [&](std::size_t index) -> Result<std::unique_ptr<File>> {
          const WholeFile& input = *files[index];
          ASSIGN_OR_RETURN(auto file, create_staged_file(attempts[index], input.release.name, input.release.size));
          RETURN_IF_ERROR(content_handler_.write_file(*file, input.content, input.release.size));
          backdate_coarse_timestamp(file_system_, get_staging_path(attempts[index]) + "/" + input.release.name);
          return file;
        });
    DirectoryMemo synced;
    results.apply_step([&](std::size_t index) {
      return group_sync ? Result<>() : sync_staged_path(synced, attempts[index], files[index]->release.name);
    });
    results.apply_step([&](std::size_t index) {
      return read_back_file(attempts[index], *files[index], verified_change_times[index]);
    });
    return results;
  }

  /// The file's name is not known yet, so the attempt's ID is its provisional name.
  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size) override {
    ASSIGN_OR_RETURN(const auto file, create_staged_file(attempt, attempt.id, size));
    if (&file_system_ == &get_posix_file_system())
      early_read_back_.watch_upload(attempt, get_upload_path({attempt}), size);
    RETURN_IF_ERROR(file->set_size(size));
    RETURN_IF_ERROR(file->sync_data());
    DirectoryMemo synced;
    RETURN_IF_ERROR(sync_staged_path(synced, attempt, attempt.id));
    return attempt.id;
  }

  Result<SegmentWrite> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                     const Digest& hash, ContentPieces content) override {
    Result<SegmentWrite> write = write_staged_range(upload, file, index, hash, content);
    return !write && write.error().code == ErrorCode::NotFound ? SegmentWrite{WriteOutcome::UploadEnded} : write;
  }

  Result<bool> may_have_segment(const Attempt& attempt, std::uint64_t index) override {
    return has_segment_claim(*this, attempt, index);
  }

  Result<StoredSegments> list_segments(const Upload& /*upload*/, const StagedFile& /*file*/,
                                       std::span<const std::string> progress_names) override {
    return parse_segment_markers(progress_names);
  }

  Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                const StoredSegments& /*segments*/, const std::string& name) override {
    return publisher_.classify_failure(get_staging_path(upload.attempt), rename_upload(upload, file, name));
  }

  bool take_early_read_back(const Attempt& attempt, std::uint64_t segment_count) override {
    return early_read_back_.finish_upload(attempt, segment_count);
  }

  std::vector<std::string> create_unpublished_markers(std::span<const Attempt> attempts) override {
    return publisher_.create_unpublished_markers(attempts);
  }

  std::vector<Result<PublicationState>> publish_attempts(std::span<const CommittedAttempt> attempts) override {
    const BatchResults results = publisher_.publish_attempts(attempts);
    std::vector<Result<PublicationState>> states;
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      states.push_back(ignore_error(ErrorCode::NotFound, results[index]).map([&] {
        return results[index] ? PublicationState::Complete : PublicationState::Pending;
      }));
    }
    return states;
  }
  Result<Publication> finish_publication(const CommittedAttempt& attempt) override {
    return publisher_.finish_publication(attempt);
  }
  Result<> resolve_publication(const Attempt& attempt, bool was_published) override {
    return publisher_.resolve_publication(attempt, was_published);
  }
  Result<> replace_attempt(const Attempt& lost_attempt, const std::optional<std::string>& attempt_id) override {
    return publisher_.replace_attempt(lost_attempt, attempt_id);
  }
  Result<bool> is_published(const Attempt& attempt) override { return publisher_.is_published(attempt); }

  Result<> remove_staging_entry(const Attempt& attempt) override { return discard_attempt(attempt); }

  Result<> discard_attempt(const Attempt& attempt) override {
    RETURN_IF_ERROR(publisher_.discard_attempt(attempt));
    return abort_attempt(attempt);
  }

  Result<> abort_attempt(const Attempt& attempt) override {
    const std::string path = get_staging_path(attempt);
    if (&file_system_ != &get_posix_file_system()) return remove_tree(file_system_, path);
    // A tenant may still have a removed release open. This call follows no link that it creates meanwhile.
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (!error || error == std::errc::no_such_file_or_directory) return {};
    return make_error(ErrorCode::Io, "cannot remove {}: {}", path, error.message());
  }

  [[nodiscard]] std::string get_release_path(const Attempt& attempt, const std::string& name) const override {
    return fmt::format("{}/{}/{}", attempt.file.tenant, attempt.file.file_id, name);
  }

  Result<std::unique_ptr<File>> open_release(const std::string& release_path) override {
    const std::size_t separator = release_path.find('/');  // The tenant controls the rest of the path.
    auto file = file_system_.open_untrusted_file(root_ + "/" + release_path.substr(0, separator),
                                                 release_path.substr(separator + 1));
    if (file || file.error().code != ErrorCode::NotFound) return file;
    const std::string directory = root_ + "/" + release_path.substr(0, release_path.find('/', separator + 1));
    if (file_system_.has_path(directory) != true) return file;
    return make_error(ErrorCode::Corrupt, "{} has lost its file; if the file was taken, remove this directory too",
                      directory);
  }

  /// The rename is atomic for the tenant, and a collector finishes the removal after a crash.
  Result<> remove_release(const Attempt& attempt) override {
    const Attempt removed{attempt.file, "removed-" + attempt.id};
    const std::string tenant_path = root_ + "/" + attempt.file.tenant;
    const std::string release_path = tenant_path + "/" + attempt.file.file_id;
    // An operator may have removed the staging area.
    invalidate_missing_directories(check_writable_directory(file_system_, get_parent_path(get_staging_path(removed))));
    RETURN_IF_ERROR(create_parent_directories(removed.get_key(kStagingArea)));
    // Without the proof, a later query only needs an operator's answer, so a full store can still drain.
    std::ignore = publisher_.renew_proof(attempt);
    const Result<> result =
        file_system_.rename_directory(release_path, get_staging_path(removed), /*leaves_tombstone=*/false);
    // NotFound can follow a call that failed after its rename, so the remaining steps run in both cases.
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, result));
    if (!result) {
      // The absent path can also be the parent of the rename's target.
      ASSIGN_OR_RETURN(const PathKind kind, file_system_.get_path_kind(release_path));
      if (kind == PathKind::Directory)
        return make_error(ErrorCode::Io, "cannot remove {}: {}", release_path, result.error().message);
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.sync_directory(tenant_path)));
    return abort_attempt(removed);
  }

  [[nodiscard]] std::string get_location() const override { return root_; }

  [[nodiscard]] std::string get_path(std::string_view key) const {
    return fmt::format("{}/{}{}{}", root_, kStoreStateDirectory, key.empty() ? "" : "/", key);
  }

 private:
  [[nodiscard]] std::string get_staging_path(const Attempt& attempt) const {
    return get_path(attempt.get_key(kStagingArea));
  }
  [[nodiscard]] std::string get_upload_path(const Upload& upload) const {
    return get_staging_path(upload.attempt) + "/" + upload.attempt.id;
  }

  Result<SegmentWrite> write_staged_range(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                          const Digest& hash, ContentPieces content) {
    ASSIGN_OR_RETURN(const bool is_claimed, claim_segment(*this, upload.attempt, index, hash));
    if (!is_claimed) return SegmentWrite{WriteOutcome::HashConflict};
    ASSIGN_OR_RETURN(const auto output,
                     publisher_.classify_failure(get_staging_path(upload.attempt),
                                                 file_system_.open_file(get_upload_path(upload), OpenMode::Write)));
    // The read-back would find a truncation too, but only after the rest of the file had been sent.
    RETURN_IF_ERROR(check_staged_size(*output, upload.attempt, file.size));
    const ContentRange range{index * file.segment_bytes, file.get_segment_size(index),
                             compute_content_checksum(content), hash};
    // A failed duplicate write could leave bytes in the page cache that pass the read-back, but are not durable.
    ASSIGN_OR_RETURN(const bool is_stored, has_segment_marker(*this, upload.attempt, index, range));
    if (is_stored) return {};
    early_read_back_.set_verified(upload.attempt, index, /*is_verified=*/false);
    RETURN_IF_ERROR(output->write_vectored(range.offset, content));
    RETURN_IF_ERROR(output->sync_data());
    RETURN_IF_ERROR(create_segment_marker(*this, upload.attempt, index, range));
    if (early_read_back_.is_watched(upload.attempt))
      early_read_back_.set_verified(upload.attempt, index, content_handler_.verify_range(*output, range) == true);
    return {};
  }

  Result<std::unique_ptr<File>> rename_upload(const Upload& upload, const StagedFile& file, const std::string& name) {
    const std::string path = get_staging_path(upload.attempt) + "/" + name;
    RETURN_IF_ERROR(create_name_directories(file_system_, get_staging_path(upload.attempt), name));
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.rename_path(get_upload_path(upload), path)));
    ASSIGN_OR_RETURN(auto content, file_system_.open_file(path, OpenMode::Read));
    RETURN_IF_ERROR(check_staged_size(*content, upload.attempt, file.size));
    DirectoryMemo synced;
    RETURN_IF_ERROR(sync_staged_path(synced, upload.attempt, name));
    return content;
  }

  Result<> read_back_file(const Attempt& attempt, const WholeFile& file, ChangeTime& change_time) {
    const std::string path = get_staging_path(attempt) + "/" + file.release.name;
    ASSIGN_OR_RETURN(const auto content, file_system_.open_file(path, OpenMode::Read));
    ASSIGN_OR_RETURN(change_time, content->get_change_time());
    ASSIGN_OR_RETURN(
        const bool is_intact,
        content_handler_.verify_range(*content, {0, file.release.size, compute_content_checksum(file.content)}));
    if (is_intact) return {};
    return make_error(ErrorCode::Corrupt, "{} does not hold the bytes that were just written", path);
  }

  /// Lets the retry of a call that has failed with NotFound create the directories that an operator has removed.
  void invalidate_missing_directories(const Result<>& result) {
    if (result || result.error().code != ErrorCode::NotFound) return;
    std::ignore = create_owned_directory(get_path(kTemporaryArea));
    const std::lock_guard lock(mutex_);
    permanent_directories_.clear();
  }

  Result<> sync_parent(DirectoryMemo& synced, const std::string& path) {
    return synced.run_once(get_parent_path(path),
                           [&](const std::string& directory) { return file_system_.sync_directory(directory); });
  }

  /// AREA and AREA/TENANT are durable and never removed. Deeper directories hold only revocable progress.
  Result<> create_parent_directories(const std::string& key) {
    int depth = 0;
    for (std::size_t end = key.find('/'); end != std::string::npos; end = key.find('/', end + 1)) {
      const std::string path = get_path(std::string_view(key).substr(0, end));
      RETURN_IF_ERROR(++depth <= 2 ? create_permanent_directory(path) : create_owned_directory(path));
    }
    return {};
  }

  Result<> create_owned_directory(const std::string& path) {
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_directory(path)));
    return inherit_directory_owner(file_system_, path);
  }

  Result<> create_permanent_directory(const std::string& path) {
    std::unique_lock lock(mutex_);
    if (permanent_directories_.contains(path)) return {};
    lock.unlock();
    RETURN_IF_ERROR(create_owned_directory(path));
    RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path)));
    // A release inherits its tenant's access in the staging area, which an operator may have removed.
    if (get_parent_path(path) == get_path(kStagingArea))
      RETURN_IF_ERROR(initialize_default_acl(file_system_, root_ + path.substr(path.rfind('/')), path));
    lock.lock();
    permanent_directories_.insert(path);
    return {};
  }

  Result<bool> has_upload() {
    ASSIGN_OR_RETURN(const auto tenants, list_entries(std::string(kStagingArea)));
    for (const std::string& tenant : tenants) {
      ASSIGN_OR_RETURN(const auto names, list_entries(fmt::format("{}/{}", kStagingArea, tenant)));
      for (const std::string& name : names) {
        if (Attempt{.id = name.substr(name.rfind('.') + 1)}.is_registered()) return true;
      }
    }
    return false;
  }

  Result<std::unique_ptr<File>> create_staged_file(const Attempt& attempt, const std::string& name,
                                                   std::uint64_t size) {
    const Result<> result = create_parent_directories(attempt.get_key(kStagingArea)).and_then([&] {
      return file_system_.create_directory(get_staging_path(attempt));
    });
    invalidate_missing_directories(result);
    RETURN_IF_ERROR(result);
    RETURN_IF_ERROR(create_name_directories(file_system_, get_staging_path(attempt), name));
    const std::string path = get_staging_path(attempt) + "/" + name;
    ASSIGN_OR_RETURN(auto file, file_system_.open_file(path, OpenMode::CreateExclusive));
    mark_store_file(file_system_, path);
    const Result<> allocation = space_.allocate_file(*file, size);
    if (allocation) return file;
    std::ignore = abort_attempt(attempt);  // No other node knows it yet.
    return tl::make_unexpected(allocation.error());
  }

  /// Syncs the entry of the staged file `name`, and of each directory above it up to the attempt's own.
  Result<> sync_staged_path(DirectoryMemo& synced, const Attempt& attempt, const std::string& name) {
    const std::string staging_path = get_staging_path(attempt);
    for (std::string path = staging_path + "/" + name; path.size() >= staging_path.size();
         path = get_parent_path(path)) {
      RETURN_IF_ERROR(sync_parent(synced, path));
    }
    return {};
  }

  FileSystem& file_system_;
  const std::string root_;
  RandomNames temporary_names_;
  const ContentHandler& content_handler_;
  DirectoryPublisher publisher_;
  EarlyReadBack early_read_back_;
  StagingSpace space_{file_system_, root_};
  std::mutex mutex_;
  std::set<std::string> permanent_directories_;
};

}  // namespace

Result<std::unique_ptr<StoreBackend>> open_directory_backend(FileSystem& file_system, const std::string& directory,
                                                             const DeliveryStoreSettings& settings) {
  if (directory.empty()) return make_error(ErrorCode::InvalidArgument, "the delivery store's directory name is empty");
  auto backend = std::make_unique<DirectoryBackend>(file_system,
                                                    directory.substr(0, directory.find_last_not_of('/') + 1), settings);
  if (settings.is_read_only) return backend;
  RETURN_IF_ERROR(create_directories(file_system, backend->get_location()));
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system.create_private_directory(backend->get_path(""))));
  RETURN_IF_ERROR(create_directories(file_system, backend->get_path(kTemporaryArea)));
  RETURN_IF_ERROR(inherit_directory_owner(file_system, backend->get_path(kTemporaryArea)));
  // The record must precede every backup. A full store must still open, and each publication repeats this step.
  std::ignore = StoreOrigin(file_system, backend->get_location(), settings.seed).read_copy_id();
  return backend;
}

}  // namespace crossflow
