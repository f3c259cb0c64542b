#include "daemon/watch/fingerprint_index.hpp"

#include <algorithm>

namespace crossflow {
namespace {

constexpr std::size_t kEntryBytes = sizeof(Digest);
constexpr std::size_t kMinSweptEntries = 10'000;

}  // namespace

Result<FingerprintIndex> FingerprintIndex::open(FileSystem& file_system, std::string path) {
  RETURN_IF_ERROR(create_directories(file_system, get_parent_path(path)));
  RETURN_IF_ERROR(file_system.open_file(path, OpenMode::Create));
  ASSIGN_OR_RETURN(const Bytes contents, read_whole_file(file_system, path));
  FingerprintIndex index(file_system, std::move(path));
  for (std::size_t offset = 0; offset + kEntryBytes <= contents.size(); offset += kEntryBytes) {
    index.marks_.emplace(*to_digest(ByteView(contents).subspan(offset, kEntryBytes)), false);
  }
  return index;
}

bool FingerprintIndex::mark_fingerprint(const Digest& fingerprint) {
  const auto entry = marks_.find(fingerprint);
  if (entry != marks_.end()) entry->second = true;
  return entry != marks_.end();
}

Result<> FingerprintIndex::add_fingerprint(const Digest& fingerprint) {
  if (!marks_.insert_or_assign(fingerprint, true).second) return {};
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system_->open_file(path_, OpenMode::Create));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  return file->write_bytes(size / kEntryBytes * kEntryBytes, fingerprint);  // Overwrites a torn last entry.
}

Result<> FingerprintIndex::sweep_fingerprints() {
  const auto is_unmarked = [](const auto& entry) { return !entry.second; };
  const auto unmarked_count = static_cast<std::size_t>(std::ranges::count_if(marks_, is_unmarked));
  const bool must_rewrite = unmarked_count >= std::max(kMinSweptEntries, marks_.size() / 2);
  if (must_rewrite) std::erase_if(marks_, is_unmarked);
  for (auto& [fingerprint, is_marked] : marks_) is_marked = false;
  if (!must_rewrite) return {};
  Bytes contents;
  for (const auto& [fingerprint, is_marked] : marks_)
    contents.insert(contents.end(), fingerprint.begin(), fingerprint.end());
  return replace_file(*file_system_, path_, contents);
}

}  // namespace crossflow
