#include "satellite/spool/upload_writer.hpp"

#include <tuple>

#include "base/core/content_reader.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kWriteChunkBytes = 1 << 20;

/// Covers the buffers of the connection, the reader and the writer, and the record that follows them.
std::uint64_t estimate_upload_memory_bytes(std::optional<std::uint64_t> size) {
  return (128 << 10) + 2 * std::min<std::uint64_t>(size.value_or(kWriteChunkBytes), kWriteChunkBytes);
}

class UploadWriter final : public SpoolWriter {
 public:
  UploadWriter(const UploadEnvironment& environment, std::string tenant, std::optional<std::uint64_t> declared_size,
               std::uint64_t replaced_bytes, EvictionRight right, std::uint64_t overdraft_bytes)
      : spool_(environment),
        tenant_(std::move(tenant)),
        reserved_bytes_(declared_size.value_or(0)),
        replaced_bytes_(replaced_bytes),
        right_(right),
        is_size_known_(declared_size.has_value()),
        memory_bytes_(estimate_upload_memory_bytes(declared_size)) {
    add_overdraft(overdraft_bytes);
  }
  ~UploadWriter() override {
    if (content_file_ != 0) spool_.packs.set_upload_file(content_file_, nullptr);
    spool_.volume.release_bytes(unwritten_bytes_);
    spool_.space.release_amount(tenant_, {.memory_bytes = memory_bytes_});
    spool_.space.change_priority_overdraft(tenant_, right_.priority, -static_cast<std::int64_t>(overdraft_bytes_));
    if (is_committed_) return;
    // If this fails, the next start removes the file.
    if (content_file_ != 0 && spool_.file_system.remove_path(get_partial_path())) spool_.volume.refill_reserve();
    spool_.space.release_amount(tenant_, {.bytes = reserved_bytes_, .file_count = 1});
    spool_.space.end_overdraft(tenant_, overdraft_bytes_);
  }

  void allow_replacement(std::int64_t sequence) override { replaced_sequence_ = sequence; }

  /// Selects a rename, a reflink or a copy, and reserves the blocks that this needs. `file` may be null.
  Result<> prepare_content(ImportableFile* file) {
    if (file == nullptr) return reserve_volume_space(reserved_bytes_, is_size_known_ ? right_ : EvictionRight());
    // The copy of a small file costs less than a further sync.
    if (reserved_bytes_ >= kWriteChunkBytes) {
      if (prepare_move(*file)) return {};
      RETURN_IF_ERROR(flush_buffer());
      is_imported_ = file->clone_file(get_partial_path());
    }
    const std::uint64_t copied_bytes = is_imported_ ? 0 : reserved_bytes_;
    Result<> result = reserve_volume_space(copied_bytes);
    if (result || result.error().code != ErrorCode::NoSpace) return result;
    if (!file->is_removed_from_volume(spool_.packs.get_directory())) return reserve_volume_space(copied_bytes, right_);
    // Only the delivery of such files frees a volume that their producer has filled.
    return !file_ && prepare_move(*file) ? Result<>()
                                         : reserve_volume_space(copied_bytes, right_, /*keeps_margin=*/false);
  }

  Result<SpoolHandle> share_content() override {
    if (state_) state_ = flush_buffer();
    RETURN_IF_ERROR(state_);
    spool_.packs.set_upload_file(content_file_, file_);
    return SpoolHandle{.content_file = content_file_};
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
    release_written_space();
    return state_;
  }

  Result<SpoolCommit> commit_file(SpoolRecord record, ByteView manifest) override {
    RETURN_IF_ERROR(std::exchange(state_, make_error(ErrorCode::InvalidArgument, "the spool writer is closed")));
    CROSSFLOW_CHECK(record.key.tenant == tenant_ && !is_final(record.status.state));
    RETURN_IF_ERROR(validate_file_id(record.key.file_id));
    RETURN_IF_ERROR(validate_file_name(record.name));
    record.size = get_size();
    if (record.size != reserved_bytes_) {
      return make_error(ErrorCode::InvalidArgument, "the content ended after {} of the declared {} bytes", record.size,
                        reserved_bytes_);
    }
    if (file_ || !spool_.target.should_inline(record.size)) {
      RETURN_IF_ERROR(flush_buffer());
      // Frees the blocks that XFS preallocates beyond the end, which would hide the blocks that an eviction has freed.
      if (!is_imported_) RETURN_IF_ERROR(spool_.target.explain_error(file_->set_size(record.size)));
      RETURN_IF_ERROR(spool_.target.explain_error(file_->sync_data()));
    }
    record.handle.content_file = content_file_;
    record.overdraft_bytes = overdraft_bytes_;
    record.is_clone = record.removal.is_evictable && is_imported_ && moved_file_ == nullptr;
    NewSpoolFile file{std::move(record), to_bytes(manifest), std::move(buffer_), [this] { return move_content(); }};
    auto commit = spool_.target.commit_upload(file, replaced_sequence_);
    is_committed_ = file.is_stored;
    if (!commit && commit.error().code == ErrorCode::NotFound && moved_file_ == nullptr) {
      // The missing path is the spool's, not the client's, so a retry can succeed.
      return make_error(ErrorCode::Unavailable, "the upload was removed from the spool: {}", commit.error().message);
    }
    return commit;
  }

 private:
  [[nodiscard]] std::uint64_t get_size() const { return written_bytes_ + buffer_.size(); }
  [[nodiscard]] std::string get_partial_path() const { return spool_.packs.get_path(content_file_, kPartialSuffix); }

  void add_overdraft(std::uint64_t byte_count) {
    overdraft_bytes_ += byte_count;
    spool_.space.change_priority_overdraft(tenant_, right_.priority, static_cast<std::int64_t>(byte_count));
  }

  bool prepare_move(ImportableFile& file) {
    if (const std::optional<std::string> path = file.prepare_move(spool_.packs.get_directory()))
      file_ = spool_.file_system.open_file(*path, OpenMode::Read).value_or(nullptr);
    if (!file_) return false;
    moved_file_ = &file;
    content_file_ = spool_.packs.draw_number();
    is_imported_ = true;
    return true;
  }

  Result<> reserve_volume_space(std::uint64_t byte_count, EvictionRight right = {}, bool keeps_margin = true) {
    RETURN_IF_ERROR(spool_.target.reserve_volume_space(tenant_, byte_count, keeps_margin, right));
    unwritten_bytes_ += byte_count;
    return {};
  }

  void release_written_space() {
    const std::uint64_t remaining_bytes = std::min(unwritten_bytes_, reserved_bytes_ - written_bytes_);
    spool_.volume.release_bytes(std::exchange(unwritten_bytes_, remaining_bytes) - remaining_bytes);
  }

  Result<> move_content() {
    const std::string path = spool_.packs.get_path(content_file_);
    // The rename of a partial file needs no sync, because recovery repeats it for a file that has a description.
    return moved_file_ != nullptr ? moved_file_->move_file(path)
                                  : spool_.file_system.rename_path(get_partial_path(), path);
  }

  Result<> reserve_bytes(std::uint64_t count) {
    if (count <= reserved_bytes_ - get_size()) return {};
    if (is_size_known_) {
      return make_error(ErrorCode::InvalidArgument, "the content exceeds the declared {} bytes", reserved_bytes_);
    }
    RETURN_IF_ERROR(reserve_volume_space(count));
    ASSIGN_OR_RETURN(const std::uint64_t overdraft_bytes,
                     spool_.space.reserve_amount(tenant_, {.bytes = count}, reserved_bytes_, replaced_bytes_,
                                                 spool_.target.count_evictable_bytes(tenant_, right_)));
    add_overdraft(overdraft_bytes);
    reserved_bytes_ += count;
    return {};
  }

  /// Writes whole chunks, which are aligned and large enough to bypass the page cache, and keeps the rest.
  Result<> buffer_bytes(ByteView bytes) {
    if (is_imported_) {
      written_bytes_ += bytes.size();
      return {};
    }
    if (const std::size_t pending_bytes = buffer_.size() + bytes.size(); pending_bytes >= kWriteChunkBytes) {
      const std::size_t remainder = pending_bytes % kWriteChunkBytes;
      RETURN_IF_ERROR(flush_buffer(bytes.first(bytes.size() - remainder)));
      bytes = bytes.last(remainder);
    }
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
    return {};
  }

  Result<> flush_buffer(ByteView suffix = {}) {
    while (!file_)
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, spool_.target.explain_error(spool_.volume.run_with_reserve(
                                                                 [this] { return create_content_file(); }))));
    std::vector<ByteView> pieces{buffer_, suffix};
    std::erase_if(pieces, [](ByteView piece) { return piece.empty(); });
    if (!pieces.empty()) RETURN_IF_ERROR(spool_.target.explain_error(file_->write_vectored(written_bytes_, pieces)));
    written_bytes_ += buffer_.size() + suffix.size();
    buffer_.clear();
    release_written_space();
    return {};
  }

  Result<> create_content_file() {
    const std::uint64_t content_file = spool_.packs.draw_number();
    ASSIGN_OR_RETURN(file_, spool_.file_system.open_file(spool_.packs.get_path(content_file, kPartialSuffix),
                                                         OpenMode::CreateExclusive));
    content_file_ = content_file;
    return {};
  }

  const UploadEnvironment spool_;
  const std::string tenant_;
  std::uint64_t reserved_bytes_;
  std::uint64_t content_file_ = 0;
  std::optional<std::int64_t> replaced_sequence_;
  const std::uint64_t replaced_bytes_;
  const EvictionRight right_;
  std::uint64_t overdraft_bytes_ = 0;
  const bool is_size_known_;
  const std::uint64_t memory_bytes_;
  std::uint64_t unwritten_bytes_ = 0;  ///< Reserved on the volume.
  bool is_committed_ = false;
  Result<> state_;
  std::shared_ptr<File> file_;
  bool is_imported_ = false;  ///< file_ has had all bytes from the start.
  ImportableFile* moved_file_ = nullptr;
  std::uint64_t written_bytes_ = 0;
  Bytes buffer_;
};

}  // namespace

Result<std::unique_ptr<SpoolWriter>> create_upload_writer(const UploadEnvironment& environment,
                                                          const std::string& tenant,
                                                          std::optional<std::uint64_t> declared_size,
                                                          ImportableFile* file, std::uint64_t replaced_bytes,
                                                          EvictionRight right) {
  ASSIGN_OR_RETURN(const std::uint64_t overdraft_bytes,
                   environment.space.reserve_amount(tenant,
                                                    {.bytes = declared_size.value_or(0),
                                                     .file_count = 1,
                                                     .memory_bytes = estimate_upload_memory_bytes(declared_size)},
                                                    /*old_size=*/0, replaced_bytes,
                                                    environment.target.count_evictable_bytes(tenant, right)));
  auto writer =
      std::make_unique<UploadWriter>(environment, tenant, declared_size, replaced_bytes, right, overdraft_bytes);
  RETURN_IF_ERROR(writer->prepare_content(file));
  return writer;
}

}  // namespace crossflow
