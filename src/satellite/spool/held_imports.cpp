#include "satellite/spool/held_imports.hpp"

#include "base/file_system/buffer_cursor.hpp"
#include "satellite/spool/pack_store.hpp"

namespace crossflow {
namespace {

std::uint64_t estimate_memory_bytes(const NewSpoolFile& file) {
  return file.record.estimate_memory_bytes() + file.manifest.size() + file.inline_content.size();
}

}  // namespace

bool HeldImports::is_full() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_ >= max_bytes_;
}

void HeldImports::add_file(NewSpoolFile file) {
  const std::uint64_t pack = file.record.handle.pack;
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = files_.emplace(pack, std::make_shared<const NewSpoolFile>(std::move(file)));
  if (is_new) used_bytes_ += estimate_memory_bytes(*position->second);
}

void HeldImports::remove_file(std::uint64_t pack) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = files_.extract(pack)) used_bytes_ -= estimate_memory_bytes(*entry.mapped());
}

std::shared_ptr<const NewSpoolFile> HeldImports::find_file(std::uint64_t pack) const {
  const std::lock_guard lock(mutex_);
  const auto position = files_.find(pack);
  return position == files_.end() ? nullptr : position->second;
}

std::shared_ptr<const NewSpoolFile> HeldImports::find_any_file() const {
  const std::lock_guard lock(mutex_);
  return files_.empty() ? nullptr : files_.begin()->second;
}

Result<> read_inline_content(const NewSpoolFile& file, std::uint64_t offset, std::span<const MutableByteView> buffers) {
  BufferCursor cursor(buffers);
  RETURN_IF_ERROR(check_inline_range(file.record.handle, offset, cursor.get_remaining_bytes()));
  cursor.scatter_bytes(ByteView(file.inline_content).subspan(offset, cursor.get_remaining_bytes()));
  return {};
}

}  // namespace crossflow
