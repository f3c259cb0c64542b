#include "satellite/spool/pack_store.hpp"

#include <charconv>
#include <set>
#include <tuple>
#include <utility>

#include "base/file_system/buffer_cursor.hpp"
#include "base/file_system/damaged_file_reader.hpp"

namespace crossflow {
namespace {
/// A pack may exceed this by one group. It bounds what one file pins on a volume that cannot free parts of a file.
constexpr std::uint64_t kTargetPackBytes = 1 << 20;
/// A file is unreadable if it fails this often while the probe succeeds. Random failures do that once in 4 billion.
constexpr int kReadAttemptCount = 16;

Result<> truncate_durably(File& file, std::uint64_t size) {
  return file.set_size(size).and_then([&] { return file.sync_data(); });
}
}  // namespace

std::string format_spool_name(std::uint64_t number, std::string_view suffix) {
  return fmt::format("{:016x}{}", number, suffix);
}

std::optional<std::uint64_t> parse_spool_name(std::string_view name, std::string_view suffix) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number, 16);
  return number != 0 && name == format_spool_name(number, suffix) ? std::optional(number) : std::nullopt;
}

std::string format_version_suffix(std::uint64_t end) { return fmt::format("-{}{}", end, kPackSuffix); }

std::optional<PackVersion> parse_pack_version(std::string_view name) {
  const std::string_view digits = name.substr(name.find('-') + 1);
  std::uint64_t end = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), end);
  const std::optional<std::uint64_t> pack = parse_spool_name(name, format_version_suffix(end));
  return pack ? std::optional(PackVersion{*pack, end}) : std::nullopt;
}

Result<> sync_commit_marker(File& pack_file, std::uint64_t offset) {
  RETURN_IF_ERROR(pack_file.write_bytes(offset, get_commit_marker()));
  return pack_file.sync_data();
}

Result<> check_inline_range(const SpoolHandle& handle, std::uint64_t offset, std::uint64_t size) {
  if (offset <= handle.inline_bytes && size <= handle.inline_bytes - offset) return {};
  return make_error(ErrorCode::Corrupt, "the content of spool record {} is shorter than {} bytes", handle.sequence,
                    offset + size);
}

void PackStore::restore_layouts(std::map<std::uint64_t, PackLayout> layouts, std::uint64_t seed) {
  const std::lock_guard lock(mutex_);
  layouts_ = std::move(layouts);
  random_ = Random(seed);
}

std::string PackStore::get_path(std::uint64_t number, std::string_view suffix) const {
  return directory_ + "/" + format_spool_name(number, suffix);
}

std::string PackStore::get_pack_path(std::uint64_t pack) const {
  const auto position = version_suffixes_.find(pack);
  return get_path(pack, position == version_suffixes_.end() ? kPackSuffix : position->second);
}

Result<std::unique_ptr<File>> PackStore::open_pack(std::uint64_t pack, OpenMode mode) {
  const std::shared_lock lock(name_mutex_);
  return file_system_.open_file(get_pack_path(pack), mode);
}

Result<> PackStore::rename_pack(std::uint64_t pack, std::string_view suffix) {
  const std::lock_guard lock(name_mutex_);
  if (!version_suffixes_.contains(pack)) return {};
  RETURN_IF_ERROR(file_system_.rename_path(get_pack_path(pack), get_path(pack, suffix)));
  version_suffixes_[pack] = suffix;
  if (suffix == kPackSuffix) version_suffixes_.erase(pack);
  return {};
}

void PackStore::remove_pack(std::uint64_t pack) {
  std::unique_lock lock(name_mutex_);
  const std::string path = get_pack_path(pack);
  auto suffix = version_suffixes_.extract(pack);
  lock.unlock();
  if (ignore_error(ErrorCode::NotFound, file_system_.remove_path(path))) return;
  lock.lock();
  version_suffixes_.insert(std::move(suffix));  // The pack still has this name.
}

std::uint64_t PackStore::draw_number() {
  const std::lock_guard lock(mutex_);
  return std::max<std::uint64_t>(random_(), 1);
}

Result<> PackStore::append_files(std::span<NewSpoolFile> files) {
  std::unique_lock lock(mutex_);
  const bool is_leader = !open_group_;
  if (is_leader) open_group_ = std::make_shared<CommitGroup>();
  const std::shared_ptr<CommitGroup> group = open_group_;
  for (NewSpoolFile& file : files) group->files.push_back(&file);
  if (!is_leader) {
    group->completion.wait(lock, [&] { return group->result.has_value(); });
    return *group->result;
  }
  lock.unlock();

  std::unique_lock append_lock(append_mutex_);
  lock.lock();
  open_group_.reset();
  lock.unlock();
  Result<> result = commit_group(group->files);
  append_lock.unlock();

  lock.lock();
  group->result = result;
  lock.unlock();
  group->completion.notify_all();
  return result;
}

Result<> PackStore::commit_group(std::span<NewSpoolFile* const> files) {
  const std::uint64_t new_pack = draw_number();
  std::unique_lock lock(mutex_);
  const std::uint64_t previous_pack = shared_pack_;
  if (!layouts_.contains(shared_pack_) || shared_pack_bytes_ >= kTargetPackBytes) {
    shared_pack_ = new_pack;
    shared_pack_bytes_ = 0;
  }
  // This range keeps the pack while its other entries are erased. The group's first entry replaces it.
  const SpoolHandle placeholder{.pack = shared_pack_, .entry_offset = static_cast<std::uint32_t>(shared_pack_bytes_)};
  layouts_[shared_pack_].live_ranges[shared_pack_bytes_] = UINT64_MAX;
  lock.unlock();

  if (placeholder.pack != previous_pack)
    std::ignore = rename_pack(previous_pack, kPackSuffix);  // Or at the next start.
  const Result<std::uint64_t> end = write_entries(placeholder.pack, placeholder.entry_offset, files, {});
  lock.lock();
  shared_pack_bytes_ = end.value_or(kTargetPackBytes);  // Nothing is appended after bytes in an unknown state.
  lock.unlock();
  if (end) {
    repeat_truncations();  // The volume works again, and this may be the retry of a refused file.
    return {};
  }
  erase_entries({&placeholder, 1});
  const bool is_pack_removed = end.error().code == ErrorCode::NotFound && placeholder.entry_offset > 0;
  if (is_pack_removed) return commit_group(files);  // Starts a new pack.
  return tl::make_unexpected(end.error());
}

Result<> PackStore::describe_content_file(NewSpoolFile& file) {
  RETURN_IF_ERROR(write_entries(file.record.handle.content_file, 0, std::array{&file}, file.move_content));
  return {};
}

Result<> PackStore::write_own_pack(NewSpoolFile& file) {
  RETURN_IF_ERROR(write_entries(file.record.handle.pack, 0, std::array{&file}, {}));
  return {};
}

void PackStore::set_upload_file(std::uint64_t content_file, std::shared_ptr<File> file) {
  const std::lock_guard lock(mutex_);
  upload_files_.erase(content_file);
  if (file) upload_files_.emplace(content_file, std::move(file));
}

Result<std::uint64_t> PackStore::write_entries(std::uint64_t pack, std::uint64_t offset,
                                               std::span<NewSpoolFile* const> files,
                                               const std::function<Result<>()>& finish) {
  std::vector<Bytes> entries;
  std::uint64_t end = offset;
  for (NewSpoolFile* file : files) end += entries.emplace_back(encode_pack_entry(*file, pack, end)).size();

  if (offset == 0) {
    const std::lock_guard lock(name_mutex_);
    version_suffixes_[pack] = format_version_suffix(0);
  }
  const bool can_grow = files.front()->record.handle.content_file == 0;
  const std::string suffix = can_grow ? format_version_suffix(end) : std::string(kPackSuffix);
  // Opened by its path each time, so that no file is accepted into a pack that has been removed or replaced.
  ASSIGN_OR_RETURN(const auto pack_file, open_pack(pack, offset == 0 ? OpenMode::CreateExclusive : OpenMode::Write));
  Result<> result = pack_file->write_vectored(offset, std::vector<ByteView>(entries.begin(), entries.end()));
  if (result) result = rename_pack(pack, suffix);  // Recovery accepts either name.
  if (result) result = pack_file->sync_data();
  // Also after an append: under its previous name, a restored backup could overwrite the pack.
  if (result) result = file_system_.sync_directory(directory_);
  if (result && finish) result = finish();
  if (!result) {
    // Until the truncation succeeds, the refused files can reappear at the next start, intact.
    const Result<> truncation = truncate_durably(*pack_file, offset);
    if (offset == 0) remove_pack(pack);
    const std::lock_guard lock(mutex_);
    if (!truncation && pack == shared_pack_) refused_offsets_[pack] = offset;
    return tl::make_unexpected(result.error());
  }
  const Result<> marker_result = sync_commit_marker(*pack_file, end);
  for (NewSpoolFile* file : files) file->marker_result = marker_result;

  const std::lock_guard lock(mutex_);
  PackLayout& layout = layouts_[pack];
  for (const NewSpoolFile* file : files)
    layout.live_ranges[file->record.handle.entry_offset] = get_entry_end(file->record.handle);
  layout.committed_bytes = end;
  return end + kPackUnitBytes;
}

bool PackStore::repeat_truncations() {
  std::unique_lock lock(mutex_);
  auto offsets = std::exchange(refused_offsets_, {});
  lock.unlock();
  std::erase_if(offsets, [this](const auto& entry) {
    const auto file = open_pack(entry.first, OpenMode::Write);
    return file ? truncate_durably(**file, entry.second).has_value() : file.error().code == ErrorCode::NotFound;
  });
  lock.lock();
  refused_offsets_.merge(offsets);
  return refused_offsets_.empty();
}

Result<> PackStore::rewrite_entry(const SpoolHandle& handle) {
  Bytes entry(get_entry_end(handle) - handle.entry_offset);
  RETURN_IF_ERROR(read_entry(handle, handle.entry_offset, std::array{MutableByteView(entry)}));
  ASSIGN_OR_RETURN(const auto file, open_pack(handle.pack, OpenMode::Write));
  RETURN_IF_ERROR(file->write_bytes(handle.entry_offset, entry));
  RETURN_IF_ERROR(file->sync_data());
  std::unique_lock lock(mutex_);
  const std::uint64_t marker_offset = layouts_.at(handle.pack).committed_bytes;
  lock.unlock();
  return marker_offset > handle.entry_offset ? sync_commit_marker(*file, marker_offset) : Result<>();
}

bool PackStore::has_unreadable_status(const SpoolHandle& handle) {
  Bytes slots(get_description_offset(handle) - handle.entry_offset);
  const Result<> result =
      read_entry(handle, handle.entry_offset, std::array{MutableByteView(slots)}, /*allows_full_volume=*/true);
  return !result && result.error().code == ErrorCode::Corrupt;
}

Result<> PackStore::probe_volume() { return ignore_error(ErrorCode::NoSpace, write_probe_file()); }

Result<> PackStore::write_probe_file() {
  // A read alone would not reach the device. A start removes this file as an interrupted upload.
  const std::string path = get_path(draw_number(), kPartialSuffix);
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::CreateExclusive));
  Bytes byte(1);
  Result<> result = sync_commit_marker(*file, 0).and_then([&] { return file->read_bytes(0, byte); });
  std::ignore = file_system_.remove_path(path);
  return result;
}

Result<> PackStore::retry_read(const std::function<Result<>()>& read, bool allows_full_volume) {
  for (int attempt = 1;; ++attempt) {
    Result<> result = read();
    if (result || result.error().code != ErrorCode::Io) return result;
    if (!(allows_full_volume ? probe_volume() : write_probe_file())) return result;
    if (attempt == kReadAttemptCount)
      return make_error(ErrorCode::Corrupt, "{}{}", kPersistentReadErrorText, result.error().message);
  }
}

Result<> PackStore::read_entry(const SpoolHandle& handle, std::uint64_t pack_offset,
                               std::span<const MutableByteView> buffers, bool allows_full_volume) {
  // A file that cannot be opened, as with a wrong owner, is not damaged.
  ASSIGN_OR_RETURN(const auto file, open_pack(handle.pack, OpenMode::Read));
  RETURN_IF_ERROR(retry_read([&] { return file->read_vectored(pack_offset, buffers); }, allows_full_volume));
  // Checked after the read, because an erased entry reads as zeros.
  const std::lock_guard lock(mutex_);
  const auto layout = layouts_.find(handle.pack);
  if (layout != layouts_.end() && layout->second.live_ranges.contains(handle.entry_offset)) return {};
  return make_error(ErrorCode::NotFound, "the spool has no content for record {}", handle.sequence);
}

Result<Bytes> PackStore::read_manifest(const SpoolHandle& handle) {
  Bytes frames(std::size_t{2} * handle.frame_bytes);
  // The descriptions are read separately, because a bad sector fails a whole read.
  Result<> read_result;
  for (const std::size_t offset : {0U, handle.frame_bytes}) {
    const MutableByteView frame = MutableByteView(frames).subspan(offset, handle.frame_bytes);
    if (Result<> result = read_entry(handle, get_description_offset(handle) + offset, {&frame, 1}); !result) {
      read_result = std::move(result);
    } else if (Result<Bytes> manifest = parse_entry_manifest(frames, handle)) {
      return manifest;
    }
  }
  RETURN_IF_ERROR(read_result);
  return parse_entry_manifest(frames, handle);
}

Result<> PackStore::read_content(const SpoolHandle& handle, std::uint64_t offset,
                                 std::span<const MutableByteView> buffers) {
  if (handle.content_file != 0) {
    std::unique_lock lock(mutex_);
    const auto upload = upload_files_.find(handle.content_file);
    const std::shared_ptr<File> upload_file = upload == upload_files_.end() ? nullptr : upload->second;
    lock.unlock();
    if (upload_file) return upload_file->read_vectored(offset, buffers);
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(handle.content_file), OpenMode::Read));
    return retry_read([&] { return file->read_vectored(offset, buffers); });
  }
  RETURN_IF_ERROR(check_inline_range(handle, offset, BufferCursor(buffers).get_remaining_bytes()));
  return read_entry(handle, get_inline_offset(handle) + offset, buffers);
}

Result<> PackStore::write_statuses(std::span<const StoredRecord> records) {
  std::map<std::uint64_t, std::vector<const StoredRecord*>> records_by_pack;
  for (const StoredRecord& stored : records) records_by_pack[stored.record.handle.pack].push_back(&stored);
  for (const auto& [pack, pack_records] : records_by_pack) {
    const auto file = open_pack(pack, OpenMode::Write);
    if (!file && file.error().code == ErrorCode::NotFound) continue;  // The index alone records what became of them.
    RETURN_IF_ERROR(file);
    for (const StoredRecord* stored : pack_records)
      RETURN_IF_ERROR((*file)->write_bytes(stored->record.handle.entry_offset, encode_status_slots(*stored)));
    RETURN_IF_ERROR((*file)->sync_data());
  }
  return {};
}

void PackStore::erase_inline_content(const SpoolHandle& handle) {
  if (handle.inline_bytes == 0) return;
  if (const auto file = open_pack(handle.pack, OpenMode::Write))
    std::ignore = (*file)->erase_range(get_inline_offset(handle), handle.inline_bytes);
}

void PackStore::erase_entries(std::span<const SpoolHandle> handles) {
  std::vector<std::uint64_t> empty_packs;
  std::set<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>> gaps;  // Pack, offset and end.
  std::unique_lock lock(mutex_);
  // A pack without a layout was missing at the start. If it exists now, its other entries are unknown.
  for (const SpoolHandle& handle : handles) {
    if (const auto layout = layouts_.find(handle.pack); layout != layouts_.end())
      layout->second.live_ranges.erase(handle.entry_offset);
  }
  for (const SpoolHandle& handle : handles) {
    const auto layout = layouts_.find(handle.pack);
    if (layout == layouts_.end()) continue;
    const auto& [live_ranges, committed_bytes] = layout->second;
    if (live_ranges.empty()) {
      empty_packs.push_back(handle.pack);
      layouts_.erase(layout);
      continue;
    }
    // The whole gap is erased, because entries share blocks.
    const auto next = live_ranges.upper_bound(handle.entry_offset);
    const std::uint64_t offset = next == live_ranges.begin() ? 0 : std::prev(next)->second;
    const std::uint64_t end =
        next == live_ranges.end() ? std::max(committed_bytes, get_entry_end(handle)) : next->first;
    if (offset < end) gaps.emplace(handle.pack, offset, end);
  }
  lock.unlock();

  for (const std::uint64_t pack : empty_packs) remove_pack(pack);
  for (const auto& [pack, offset, end] : gaps) {
    if (const auto file = open_pack(pack, OpenMode::Write)) std::ignore = (*file)->erase_range(offset, end - offset);
  }
}

}  // namespace crossflow
