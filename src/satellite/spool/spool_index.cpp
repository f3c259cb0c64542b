#include "satellite/spool/spool_index.hpp"

#include <tuple>

namespace crossflow {
namespace {
/// The step of an allocation, and the margin for concurrent commits and for changes of a state that are not final.
constexpr std::uint64_t kAllocationBytes = 64 << 10;
}  // namespace

void SpoolIndex::load_records(ByteView contents, const std::function<void(StoredRecord)>& visit_record) {
  const std::lock_guard lock(mutex_);
  file_.reset();
  frame_count_ = 0;
  // A copy of the file may be sparse, so its size does not show what is allocated.
  allocated_bytes_ = end_ = scan_index(contents, [&](StoredRecord stored) {
    ++frame_count_;
    visit_record(std::move(stored));
  });
}

Result<> SpoolIndex::open_file() {
  if (file_) return {};
  ASSIGN_OR_RETURN(auto file, file_system_.open_file(path_, OpenMode::Create));
  RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path_)));
  file_ = std::move(file);
  return {};
}

Result<> SpoolIndex::reserve_space(std::uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t needed_bytes = end_ + byte_count + kAllocationBytes;
  if (needed_bytes <= allocated_bytes_) return {};
  RETURN_IF_ERROR(open_file());
  RETURN_IF_ERROR(file_->allocate_range(allocated_bytes_, needed_bytes + kAllocationBytes - allocated_bytes_));
  allocated_bytes_ = needed_bytes + kAllocationBytes;
  return {};
}

Result<> SpoolIndex::append_frames(const std::vector<Bytes>& frame_list) {
  Bytes frames;
  for (const Bytes& frame : frame_list) frames.insert(frames.end(), frame.begin(), frame.end());
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(open_file());
  Result<> result = file_->write_bytes(end_, frames);
  // A copy-on-write volume needs new blocks even for allocated bytes, so it gets the allocation back.
  if (!result && result.error().code == ErrorCode::NoSpace && end_ + frames.size() <= allocated_bytes_ &&
      file_->set_size(end_)) {
    allocated_bytes_ = end_;
    result = file_->write_bytes(end_, frames);
  }
  RETURN_IF_ERROR(result);
  end_ += frames.size();
  allocated_bytes_ = std::max(allocated_bytes_, end_);
  frame_count_ += frame_list.size();
  return {};
}

Result<> SpoolIndex::commit_records(std::span<const StoredRecord> records) {
  std::vector<Bytes> frames;
  for (const StoredRecord& stored : records) append_index_frame(stored, frames.emplace_back());
  return group_commit_.commit_items(frames, [this](const std::vector<Bytes>& group_frames) {
    const std::lock_guard sync_lock(sync_mutex_);
    return append_frames(group_frames).and_then([this] { return file_->sync_data(); });
  });
}

Result<> SpoolIndex::replace_records(std::uint64_t frame_count, const std::function<Bytes()>& encode_frames) {
  const std::scoped_lock lock(sync_mutex_, mutex_);
  const Bytes frames = encode_frames();
  Result<> result = replace_file(file_system_, path_, frames);
  file_.reset();
  frame_count_ = frame_count;  // After a failure, this postpones the next attempt.
  if (!result) std::ignore = file_system_.remove_path(path_ + ".tmp");
  // After a failure, path_ can name either file. A gap of zeros is harmless.
  allocated_bytes_ = end_ = result ? frames.size() : std::max<std::uint64_t>(end_, frames.size());
  return result;
}

std::uint64_t SpoolIndex::get_allocated_bytes() const {
  const std::lock_guard lock(mutex_);
  return allocated_bytes_;
}

std::uint64_t SpoolIndex::get_frame_count() const {
  const std::lock_guard lock(mutex_);
  return frame_count_;
}

}  // namespace crossflow
