#include "storage/spool/spool.hpp"

#include <set>
#include <tuple>

#include "base/random.hpp"
#include "storage/file_system/buffer_cursor.hpp"
#include "storage/spool/spool_index.hpp"
#include "storage/spool/spool_space.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kWriteChunkBytes = 1 << 20;
/// Free space that admission leaves on the volume, because the commit that frees a file needs space itself.
constexpr std::uint64_t kVolumeReserveBytes = 16 << 20;

std::string format_content_name(std::uint64_t content_file) { return fmt::format("{:016x}", content_file); }

class DiskSpool final : public Spool {
 public:
  DiskSpool(FileSystem& file_system, SpoolSettings settings)
      : file_system_(file_system),
        settings_(std::move(settings)),
        content_directory_(get_spool_content_directory(settings_.directory)),
        index_(file_system, settings_.max_final_record_count),
        space_(settings_.capacity_bytes, settings_.max_file_count),
        random_(settings_.seed) {}

  Result<> recover_state() {
    RETURN_IF_ERROR(create_directories(file_system_, content_directory_));
    ASSIGN_OR_RETURN(lock_file_, file_system_.open_file(settings_.directory + "/lock", OpenMode::Lock));
    ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(content_directory_));
    RETURN_IF_ERROR(index_.open_file(settings_.directory + "/spool.db", /*may_create=*/names.empty()));
    std::set<std::string_view> orphans(names.begin(), names.end());
    RETURN_IF_ERROR(index_.visit_contents([&](const SpooledContent& content) {
      space_.restore_file(content.tenant, content.size);
      orphans.erase(format_content_name(content.content_file));
    }));
    for (const std::string_view name : orphans) {
      std::ignore = file_system_.remove_path(fmt::format("{}/{}", content_directory_, name));
    }
    return {};
  }

  Result<std::unique_ptr<SpoolWriter>> create_writer(const std::string& tenant,
                                                     std::optional<std::uint64_t> size) override;

  Result<std::optional<SpoolRecord>> find_record(const FileKey& key) override { return index_.find_record(key); }
  Result<std::vector<SpoolRecord>> list_records(const SpoolQuery& query) override { return index_.list_records(query); }
  Result<Bytes> read_manifest(const SpoolHandle& handle) override { return index_.read_manifest(handle.sequence); }

  Result<> read_content(const SpoolHandle& handle, std::uint64_t offset,
                        std::span<const MutableByteView> buffers) override {
    if (handle.content_file != 0) {
      ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_content_path(handle.content_file), OpenMode::Read));
      return file->read_vectored(offset, buffers);
    }
    ASSIGN_OR_RETURN(const Bytes content, index_.read_inline_content(handle.sequence));
    BufferCursor cursor(buffers);
    const std::size_t size = cursor.get_remaining_bytes();
    if (offset > content.size() || size > content.size() - offset) {
      return make_error(ErrorCode::Corrupt, "the content of spool record {} is shorter than {} bytes", handle.sequence,
                        offset + size);
    }
    cursor.scatter_bytes(ByteView(content).subspan(offset, size));
    return {};
  }

  Result<> update_records(std::span<const SpoolUpdate> updates) override {
    ASSIGN_OR_RETURN(const auto freed_contents, index_.update_records(updates));
    for (const SpooledContent& content : freed_contents) {
      // An unlinked file keeps its blocks until it is closed.
      std::unique_ptr<File> file;
      if (content.size >= kMinDeferredReclaimBytes)
        file = file_system_.open_file(get_content_path(content.content_file), OpenMode::Read).value_or(nullptr);
      free_content(content);
      const std::lock_guard lock(mutex_);
      if (file) unlinked_files_.push_back(std::move(file));
    }
    return {};
  }

  void reclaim_space() override {
    const std::lock_guard reclaim_lock(reclaim_mutex_);
    std::unique_lock lock(mutex_);
    auto files = std::exchange(unlinked_files_, {});
    lock.unlock();
    files.clear();
  }

  void set_quotas(TenantQuotas quotas) override { space_.set_quotas(std::move(quotas)); }
  [[nodiscard]] SpoolUsage get_usage() const override { return space_.get_usage(); }

 private:
  class Writer;

  [[nodiscard]] std::string get_content_path(std::uint64_t content_file) const {
    return content_directory_ + "/" + format_content_name(content_file);
  }

  std::uint64_t draw_content_file() {
    const std::lock_guard lock(mutex_);
    return std::max<std::uint64_t>(random_(), 1);
  }

  /// A file that cannot be removed is an orphan, which the next start removes.
  void remove_content_file(std::uint64_t content_file) {
    if (content_file != 0) std::ignore = file_system_.remove_path(get_content_path(content_file));
  }

  void free_content(const SpooledContent& content) {
    remove_content_file(content.content_file);
    space_.release_file(content.tenant, content.size);
  }

  /// A failed commit can still be in the log, so its content file must outlive it.
  void defer_removal(std::span<const std::uint64_t> content_files) {
    const std::lock_guard lock(mutex_);
    deferred_removals_.insert(deferred_removals_.end(), content_files.begin(), content_files.end());
  }

  void remove_deferred_files() {
    std::unique_lock lock(mutex_);
    const std::vector<std::uint64_t> content_files = std::exchange(deferred_removals_, {});
    lock.unlock();
    if (content_files.empty()) return;
    if (!index_.invalidate_failed_commits()) return defer_removal(content_files);
    for (const std::uint64_t content_file : content_files) remove_content_file(content_file);
  }

  Result<> check_volume_space(std::uint64_t size) {
    ASSIGN_OR_RETURN(const std::uint64_t available_bytes, file_system_.get_available_bytes(content_directory_));
    if (available_bytes >= kVolumeReserveBytes && available_bytes - kVolumeReserveBytes >= size) return {};
    return make_error(ErrorCode::NoSpace,
                      "the spool's volume is full: {} bytes are free, {} must stay free, and the file needs {}",
                      available_bytes, kVolumeReserveBytes, size);
  }

  Result<> ensure_volume_space(std::uint64_t size) {
    Result<> result = check_volume_space(size);
    if (result || result.error().code != ErrorCode::NoSpace) return result;
    reclaim_space();
    return check_volume_space(size);
  }

  FileSystem& file_system_;
  const SpoolSettings settings_;
  const std::string content_directory_;
  std::unique_ptr<File> lock_file_;  // Declared before index_, so that the lock outlives the connection.
  SpoolIndex index_;
  SpoolSpace space_;

  std::mutex reclaim_mutex_;  // Makes reclaim_space() wait for the files that a concurrent call is closing.
  std::mutex mutex_;
  Random random_;
  std::vector<std::uint64_t> deferred_removals_;
  std::vector<std::unique_ptr<File>> unlinked_files_;
};

class DiskSpool::Writer final : public SpoolWriter {
 public:
  /// Takes over a reservation of one file of `declared_size` bytes.
  Writer(DiskSpool& spool, const std::string& tenant, std::optional<std::uint64_t> declared_size)
      : spool_(spool), reservation_{tenant, declared_size.value_or(0)}, is_size_known_(declared_size.has_value()) {}
  ~Writer() override {
    if (!is_committed_) spool_.free_content(reservation_);
  }

  Result<> append_bytes(ByteView bytes) override {
    if (state_) state_ = reserve_bytes(bytes.size());
    if (state_) state_ = buffer_bytes(bytes);
    return state_;
  }

  Result<> append_zeros(std::uint64_t count) override {
    if (state_) state_ = reserve_bytes(count);
    if (state_) state_ = flush_buffer();
    if (state_) state_ = file_->set_size(written_bytes_ += count);
    return state_;
  }

  Result<SpoolCommit> commit_file(SpoolRecord record, ByteView manifest) override {
    RETURN_IF_ERROR(std::exchange(state_, make_error(ErrorCode::InvalidArgument, "the spool writer is closed")));
    CROSSFLOW_CHECK(record.key.tenant == reservation_.tenant && !is_final(record.status.state));
    RETURN_IF_ERROR(validate_file_id(record.key.file_id));
    RETURN_IF_ERROR(validate_file_name(record.name));
    record.size = get_size();
    if (record.size != reservation_.size) {
      return make_error(ErrorCode::InvalidArgument, "the content ended after {} of the declared {} bytes", record.size,
                        reservation_.size);
    }
    if (file_ || record.size > spool_.settings_.max_inline_bytes) {
      RETURN_IF_ERROR(flush_buffer());
      RETURN_IF_ERROR(file_->sync_data());
      RETURN_IF_ERROR(spool_.file_system_.sync_directory(spool_.content_directory_));
    }
    record.handle.content_file = reservation_.content_file;
    auto commit = spool_.index_.insert_record(std::move(record), manifest, buffer_);
    if (!commit) spool_.defer_removal({{std::exchange(reservation_.content_file, 0)}});
    is_committed_ = commit && commit->is_new;
    return commit;
  }

 private:
  [[nodiscard]] std::uint64_t get_size() const { return written_bytes_ + buffer_.size(); }

  Result<> reserve_bytes(std::uint64_t count) {
    if (count <= reservation_.size - get_size()) return {};
    if (is_size_known_) {
      return make_error(ErrorCode::InvalidArgument, "the content exceeds the declared {} bytes", reservation_.size);
    }
    RETURN_IF_ERROR(spool_.ensure_volume_space(count));
    RETURN_IF_ERROR(spool_.space_.extend_file(reservation_.tenant, reservation_.size, count));
    reservation_.size += count;
    return {};
  }

  /// Writes whole chunks, which are aligned and large enough to bypass the page cache, and keeps the rest.
  Result<> buffer_bytes(ByteView bytes) {
    if (const std::size_t pending_bytes = buffer_.size() + bytes.size(); pending_bytes >= kWriteChunkBytes) {
      const std::size_t remainder = pending_bytes % kWriteChunkBytes;
      RETURN_IF_ERROR(flush_buffer(bytes.first(bytes.size() - remainder)));
      bytes = bytes.last(remainder);
    }
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
    return {};
  }

  Result<> flush_buffer(ByteView suffix = {}) {
    while (!file_) RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, create_content_file()));
    const ByteView pieces[] = {buffer_, suffix};
    RETURN_IF_ERROR(file_->write_vectored(written_bytes_, std::span(pieces, suffix.empty() ? 1 : 2)));
    written_bytes_ += buffer_.size() + suffix.size();
    buffer_.clear();
    return {};
  }

  Result<> create_content_file() {
    const std::uint64_t content_file = spool_.draw_content_file();
    ASSIGN_OR_RETURN(file_,
                     spool_.file_system_.open_file(spool_.get_content_path(content_file), OpenMode::CreateExclusive));
    reservation_.content_file = content_file;
    return {};
  }

  DiskSpool& spool_;
  SpooledContent reservation_;
  const bool is_size_known_;
  bool is_committed_ = false;
  Result<> state_;
  std::unique_ptr<File> file_;
  std::uint64_t written_bytes_ = 0;
  Bytes buffer_;
};

Result<std::unique_ptr<SpoolWriter>> DiskSpool::create_writer(const std::string& tenant,
                                                              std::optional<std::uint64_t> size) {
  RETURN_IF_ERROR(validate_tenant_name(tenant));
  remove_deferred_files();
  RETURN_IF_ERROR(space_.reserve_file(tenant, size.value_or(0)));
  auto writer = std::make_unique<Writer>(*this, tenant, size);
  RETURN_IF_ERROR(ensure_volume_space(size.value_or(0)));
  return writer;
}

}  // namespace

Result<std::unique_ptr<Spool>> Spool::open(FileSystem& file_system, SpoolSettings settings) {
  auto spool = std::make_unique<DiskSpool>(file_system, std::move(settings));
  RETURN_IF_ERROR(spool->recover_state());
  return spool;
}

std::string get_spool_content_directory(const std::string& spool_directory) { return spool_directory + "/content"; }

}  // namespace crossflow
