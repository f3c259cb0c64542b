#include "storage/spool/copy_repair.hpp"

#include <tuple>

namespace crossflow {
namespace {
/// Whole blocks, so that overwriting a bad one needs no read.
constexpr std::uint64_t kChunkBytes = 1 << 20;
}  // namespace

CopyRepair::~CopyRepair() {
  if (patch_file_) std::ignore = spool_.file_system.remove_path(patch_path_);  // Or at the next start.
}

Result<> CopyRepair::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView piece = bytes.first(std::min<std::uint64_t>(bytes.size(), kChunkBytes - chunk_.size()));
    chunk_.insert(chunk_.end(), piece.begin(), piece.end());
    bytes = bytes.subspan(piece.size());
    if (chunk_.size() < kChunkBytes && chunk_offset_ + chunk_.size() < failed_.size) continue;
    RETURN_IF_ERROR(compare_chunk());
    chunk_offset_ += chunk_.size();
    chunk_.clear();
  }
  return {};
}

Result<> CopyRepair::compare_chunk() {
  // An equal chunk is written again, because it may be only in the page cache after an earlier repair's failed sync.
  if (Bytes stored(chunk_.size()); content_->read_bytes(chunk_offset_, stored) && stored == chunk_)
    return write_chunk(*content_, chunk_offset_);
  if (!patch_file_) {
    patch_path_ = spool_.packs.get_path(spool_.packs.draw_number(), kPartialSuffix);
    ASSIGN_OR_RETURN(patch_file_, spool_.file_system.open_file(patch_path_, OpenMode::CreateExclusive));
  }
  RETURN_IF_ERROR(write_chunk(*patch_file_, patch_offsets_.size() * kChunkBytes));
  patch_offsets_.push_back(chunk_offset_);
  return {};
}

Result<> CopyRepair::write_chunk(File& file, std::uint64_t offset) {
  RETURN_IF_ERROR(spool_.target.reserve_volume_space(failed_.key.tenant, chunk_.size(), /*keeps_margin=*/true));
  Result<> result = file.write_bytes(offset, chunk_);
  spool_.volume.release_bytes(chunk_.size());
  return result;
}

Result<std::uint64_t> CopyRepair::apply_patches(const SpoolRecord& upload) {
  if (upload.key != failed_.key || upload.sha256 != failed_.sha256)
    return make_error(ErrorCode::Conflict, "file ID '{}' already has other contents", failed_.key.file_id);
  if (patch_file_) RETURN_IF_ERROR(patch_file_->sync_data());  // Reports a write that has failed.
  for (std::size_t index = 0; index < patch_offsets_.size(); ++index) {
    chunk_.resize(std::min(kChunkBytes, failed_.size - patch_offsets_[index]));
    RETURN_IF_ERROR(patch_file_->read_bytes(index * kChunkBytes, chunk_));
    RETURN_IF_ERROR(write_chunk(*content_, patch_offsets_[index]));
  }
  RETURN_IF_ERROR(content_->sync_data());
  // The failed record keeps its name for the file until the new record is durable.
  const std::uint64_t content_file = spool_.packs.draw_number();
  const std::string link_path = spool_.packs.get_path(content_file, kPartialSuffix);
  const Result<> result = spool_.file_system.link_file(spool_.packs.get_path(failed_.handle.content_file), link_path);
  if (result) return content_file;
  return make_error(ErrorCode::Unavailable, "cannot link the repaired copy, so submit the file again: {}",
                    result.error().message);
}

}  // namespace crossflow
