// The delivery store's primitives on a file system. An attempt's staging entry is the directory that becomes
// TENANT/FILE_ID, so one rename publishes it.
#include <map>
#include <set>
#include <tuple>

#include "storage/store/publication_verifier.hpp"
#include "storage/store/store_backend.hpp"

namespace crossflow {
namespace {

/// Bounds the open descriptors of a batch.
constexpr std::size_t kMaxOpenFileCount = 64;

/// Runs an operation once for each distinct directory of one step of a batch.
class DirectoryMemo {
 public:
  Result<> run_once(const std::string& directory, const auto& operation) {
    auto [entry, is_new] = results_.try_emplace(directory);
    if (is_new) entry->second = operation(directory);
    return entry->second;
  }

 private:
  std::map<std::string, Result<>> results_;
};

/// Calls `write_file(index)` for each item and syncs the file that it returns, if any. Writeback starts for many files
/// before the first sync, so that the device sees one burst instead of one round trip per file.
BatchResults write_and_sync_files(std::size_t item_count, const auto& write_file) {
  std::vector<Result<std::unique_ptr<File>>> files;
  BatchResults results(item_count);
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
        verifier_(settings.read_back_bytes_per_call) {}

  BatchResults create_records(std::span<const StoreRecord> records) override {
    std::vector<std::string> temporary_paths(records.size());
    BatchResults results =
        write_and_sync_files(records.size(), [&](std::size_t index) -> Result<std::unique_ptr<File>> {
          const StoreRecord& record = records[index];
          RETURN_IF_ERROR(create_parent_directories(record.key));
          if (record.text.empty()) return nullptr;
          temporary_paths[index] = get_path(fmt::format("{}/{}", kTemporaryArea, temporary_names_.draw_name()));
          ASSIGN_OR_RETURN(auto file, file_system_.open_file(temporary_paths[index], OpenMode::CreateExclusive));
          // A link inherits no ACL, so the record's directory alone decides who can read it.
          RETURN_IF_ERROR(file->allow_all_readers());
          RETURN_IF_ERROR(file->write_bytes(0, as_byte_view(record.text)));
          return file;
        });
    results.apply_step([&](std::size_t index) -> Result<> {
      const std::string path = get_path(records[index].key);
      if (!records[index].text.empty()) return file_system_.link_file(temporary_paths[index], path);
      RETURN_IF_ERROR(file_system_.open_file(path, OpenMode::CreateExclusive));
      return {};
    });
    for (const std::string& path : temporary_paths) {
      if (!path.empty()) std::ignore = file_system_.remove_path(path);
    }
    DirectoryMemo synced;
    results.apply_step([&](std::size_t index) {
      return records[index].text.empty() ? Result<>() : sync_parent(synced, get_path(records[index].key));
    });
    return results;
  }

  Result<> replace_record(const std::string& key, const std::string& text) override {
    const std::string temporary_key = fmt::format("{}/{}", kTemporaryArea, temporary_names_.draw_name());
    RETURN_IF_ERROR(create_record(temporary_key, text));
    RETURN_IF_ERROR(create_parent_directories(key));
    RETURN_IF_ERROR(file_system_.rename_path(get_path(temporary_key), get_path(key)));
    return file_system_.sync_directory(get_parent_path(get_path(key)));
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    const auto bytes = read_whole_file(file_system_, get_path(key));
    if (!bytes && bytes.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(bytes);
    return std::string(as_string_view(*bytes));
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

  Result<> remove_record(const std::string& key) override {
    return ignore_error(ErrorCode::NotFound, file_system_.remove_path(get_path(key)));
  }

  Result<> remove_directory(const std::string& directory) override {
    return remove_tree(file_system_, get_path(directory));
  }

  BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files) override {
    BatchResults results = write_and_sync_files(files.size(), [&](std::size_t index) -> Result<std::unique_ptr<File>> {
      const WholeFile& input = *files[index];
      ASSIGN_OR_RETURN(auto file, create_staged_file(attempts[index], input.release.name));
      RETURN_IF_ERROR(input.content.empty() ? file->set_size(input.release.size)
                                            : file->write_vectored(0, input.content));
      return file;
    });
    DirectoryMemo synced;
    results.apply_step(
        [&](std::size_t index) { return sync_staged_path(synced, attempts[index], files[index]->release.name); });
    return results;
  }

  /// The file's name is not known yet, so the upload ID is its provisional name.
  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size) override {
    ASSIGN_OR_RETURN(const auto file, create_staged_file(attempt, attempt.id));
    RETURN_IF_ERROR(file->set_size(size));
    RETURN_IF_ERROR(file->write_tracked(0, {}));  // Otherwise the creation would count as a foreign write.
    RETURN_IF_ERROR(file->sync_data());
    DirectoryMemo synced;
    RETURN_IF_ERROR(sync_staged_path(synced, attempt, attempt.id));
    return attempt.id;
  }

  Result<> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                         ContentPieces content) override {
    ASSIGN_OR_RETURN(const auto output, file_system_.open_file(get_upload_path(upload), OpenMode::Write));
    // A write would extend a truncated file, and leave zeros where segments were.
    RETURN_IF_ERROR(check_staged_size(*output, upload.attempt, file.size, ErrorCode::NotFound));
    RETURN_IF_ERROR(output->write_tracked(index * file.segment_bytes, content));
    return output->sync_data();
  }

  Result<> complete_upload(const Upload& upload, const StagedFile& file, const std::string& name) override {
    const std::string path = get_staging_path(upload.attempt) + "/" + name;
    RETURN_IF_ERROR(create_name_directories(upload.attempt, name));
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.rename_path(get_upload_path(upload), path)));
    ASSIGN_OR_RETURN(const auto content, open_completed_upload(upload.attempt, name));
    RETURN_IF_ERROR(check_staged_size(*content, upload.attempt, file.size, ErrorCode::NotFound));
    DirectoryMemo synced;
    return sync_staged_path(synced, upload.attempt, name);
  }

  Result<std::unique_ptr<File>> open_completed_upload(const Attempt& attempt, const std::string& name) override {
    return file_system_.open_file(get_staging_path(attempt) + "/" + name, OpenMode::Read);
  }

  Result<bool> has_foreign_write(const Attempt& attempt, const std::string& name) override {
    ASSIGN_OR_RETURN(const auto content, find_staged_file(attempt, name));
    return content ? content->has_untracked_write() : false;
  }

  Result<> check_unpublished_content(const Attempt& attempt, const ReleaseInfo& release,
                                     const std::string& record_key) override {
    ASSIGN_OR_RETURN(const auto content, find_staged_file(attempt, release.name));
    if (!content) return {};  // Already published.
    RETURN_IF_ERROR(check_staged_size(*content, attempt, release.size, ErrorCode::Corrupt));
    ASSIGN_OR_RETURN(const auto record, file_system_.open_file(get_path(record_key), OpenMode::Read));
    ASSIGN_OR_RETURN(const WallTime commit_time, record->get_modification_time());
    ASSIGN_OR_RETURN(const WallTime modification_time, content->get_modification_time());
    if (modification_time <= commit_time) return {};
    return verifier_.verify_content(attempt, release, *content, modification_time);
  }

  BatchResults publish_attempts(std::span<const Attempt> attempts) override {
    BatchResults results(attempts.size());
    DirectoryMemo created;
    results.apply_step([&](std::size_t index) { return move_to_tenant(created, attempts[index]); });
    DirectoryMemo synced;
    results.apply_step([&](std::size_t index) -> Result<> {
      // The tenant may have removed its directory since the publication.
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, sync_parent(synced, get_published_path(attempts[index]))));
      return sync_parent(synced, get_staging_path(attempts[index]));
    });
    return results;
  }

  Result<> discard_attempt(const Attempt& attempt) override {
    return remove_tree(file_system_, get_staging_path(attempt));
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

  [[nodiscard]] std::string get_location() const override { return root_; }

  [[nodiscard]] std::string get_path(std::string_view key) const {
    return fmt::format("{}/{}{}{}", root_, kStoreStateDirectory, key.empty() ? "" : "/", key);
  }

 private:
  [[nodiscard]] std::string get_staging_path(const Attempt& attempt) const {
    return get_path(attempt.get_key(kStagingArea));
  }
  [[nodiscard]] std::string get_upload_path(const Upload& upload) const {
    return get_staging_path(upload.attempt) + "/" + upload.upload_id;
  }
  [[nodiscard]] std::string get_published_path(const Attempt& attempt) const {
    return fmt::format("{}/{}/{}", root_, attempt.file.tenant, attempt.file.file_id);
  }

  /// Returns null if the file is absent.
  Result<std::unique_ptr<File>> find_staged_file(const Attempt& attempt, const std::string& name) {
    auto content = open_completed_upload(attempt, name);
    if (!content && content.error().code == ErrorCode::NotFound) return nullptr;
    return content;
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
      RETURN_IF_ERROR(++depth <= 2 ? create_permanent_directory(path)
                                   : ignore_error(ErrorCode::AlreadyExists, file_system_.create_directory(path)));
    }
    return {};
  }

  Result<> create_permanent_directory(const std::string& path) {
    std::unique_lock lock(mutex_);
    if (permanent_directories_.contains(path)) return {};
    lock.unlock();
    RETURN_IF_ERROR(create_durable_directory(file_system_, path));
    lock.lock();
    permanent_directories_.insert(path);
    return {};
  }

  Result<std::unique_ptr<File>> create_staged_file(const Attempt& attempt, const std::string& name) {
    RETURN_IF_ERROR(create_parent_directories(attempt.get_key(kStagingArea)));
    RETURN_IF_ERROR(file_system_.create_directory(get_staging_path(attempt)));
    RETURN_IF_ERROR(create_name_directories(attempt, name));
    return file_system_.open_file(get_staging_path(attempt) + "/" + name, OpenMode::CreateExclusive);
  }

  /// Never creates the staging directory itself, which would make a consumed attempt publishable again.
  Result<> create_name_directories(const Attempt& attempt, const std::string& name) {
    for (std::size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
      const std::string path = get_staging_path(attempt) + "/" + name.substr(0, end);
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system_.create_directory(path)));
    }
    return {};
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

  Result<> move_to_tenant(DirectoryMemo& created, const Attempt& attempt) {
    const std::string staging_path = get_staging_path(attempt);
    const std::string published_path = get_published_path(attempt);
    ASSIGN_OR_RETURN(bool is_staged, file_system_.has_path(staging_path));
    if (!is_staged) return {};
    RETURN_IF_ERROR(created.run_once(get_parent_path(published_path), [&](const std::string& directory) {
      return ignore_error(ErrorCode::AlreadyExists, file_system_.create_private_directory(directory)).and_then([&] {
        return file_system_.sync_directory(get_parent_path(directory));
      });
    }));
    const Result<> result = file_system_.rename_path(staging_path, published_path);
    if (result) return {};
    // NotFound alone does not show that another node was faster: the tenant's directory may be what is missing.
    ASSIGN_OR_RETURN(is_staged, file_system_.has_path(staging_path));
    return is_staged ? result : Result<>();
  }

  FileSystem& file_system_;
  const std::string root_;
  RandomNames temporary_names_;
  PublicationVerifier verifier_;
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
  return backend;
}

Result<std::unique_ptr<DeliveryStore>> open_directory_store(FileSystem& file_system, const std::string& directory,
                                                            const DeliveryStoreSettings& settings) {
  ASSIGN_OR_RETURN(auto backend, open_directory_backend(file_system, directory, settings));
  return open_backend_store(std::move(backend), settings);
}

}  // namespace crossflow
