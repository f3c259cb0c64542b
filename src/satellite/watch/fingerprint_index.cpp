#include "satellite/watch/fingerprint_index.hpp"

#include <algorithm>
#include <functional>

namespace crossflow {
namespace {

constexpr std::size_t kMinSweptEntries = 10'000;

void append_entry(const Digest& fingerprint, const Bytes& value, Bytes& contents) {
  std::ranges::copy(fingerprint, std::back_inserter(contents));
  std::ranges::copy(value, std::back_inserter(contents));
}

}  // namespace

Result<FingerprintIndex> FingerprintIndex::open(FileSystem& file_system, std::string path, std::size_t value_bytes) {
  RETURN_IF_ERROR(create_directories(file_system, get_parent_path(path)));
  RETURN_IF_ERROR(file_system.open_file(path, OpenMode::Create));
  ASSIGN_OR_RETURN(const Bytes contents, read_whole_file(file_system, path));
  FingerprintIndex index(file_system, std::move(path), value_bytes);
  for (ByteView rest = contents; rest.size() >= index.entry_bytes_; rest = rest.subspan(index.entry_bytes_)) {
    index.entries_[*to_digest(rest.first(sizeof(Digest)))].value = to_bytes(rest.subspan(sizeof(Digest), value_bytes));
    ++index.file_entry_count_;
  }
  return index;
}

const Bytes* FingerprintIndex::mark_fingerprint(const Digest& fingerprint) {
  const auto entry = entries_.find(fingerprint);
  if (entry == entries_.end()) return nullptr;
  entry->second.is_marked = true;
  return &entry->second.value;
}

Result<> FingerprintIndex::add_fingerprint(const Digest& fingerprint, const Bytes& value) {
  if (const Bytes* known = mark_fingerprint(fingerprint); known != nullptr && *known == value) return {};
  entries_[fingerprint] = {value, true};
  needs_sync_ = true;
  ++file_entry_count_;
  append_entry(fingerprint, value, unwritten_entries_);
  return write_missing_entries();
}

Result<> FingerprintIndex::write_missing_entries() {
  if (unwritten_entries_.empty()) return {};
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system_->open_file(path_, OpenMode::Create));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  // This overwrites a torn last entry.
  RETURN_IF_ERROR(file->write_bytes(size / entry_bytes_ * entry_bytes_, unwritten_entries_));
  unwritten_entries_.clear();
  return {};
}

Result<> FingerprintIndex::sync_entries() {
  if (!needs_sync_) return {};
  RETURN_IF_ERROR(write_missing_entries());
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system_->open_file(path_, OpenMode::Create));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(ignore_error(ErrorCode::Unavailable, file_system_->sync_directory(get_parent_path(path_))));
  needs_sync_ = false;
  return {};
}

Result<> FingerprintIndex::sweep_fingerprints() {
  const auto is_marked = [](const auto& entry) { return entry.second.is_marked; };
  const auto marked_count = static_cast<std::size_t>(std::ranges::count_if(entries_, is_marked));
  const bool must_rewrite = file_entry_count_ - marked_count >= std::max(kMinSweptEntries, file_entry_count_ / 2);
  if (must_rewrite) std::erase_if(entries_, std::not_fn(is_marked));
  for (auto& [fingerprint, entry] : entries_) entry.is_marked = false;
  if (!must_rewrite) return {};
  Bytes contents;
  for (const auto& [fingerprint, entry] : entries_) append_entry(fingerprint, entry.value, contents);
  RETURN_IF_ERROR(replace_file(*file_system_, path_, contents));
  file_entry_count_ = entries_.size();
  unwritten_entries_.clear();
  return {};
}

}  // namespace crossflow
