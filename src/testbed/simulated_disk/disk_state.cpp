#include "testbed/simulated_disk/disk_state.hpp"

#include <ranges>

namespace crossflow {
namespace {

constexpr std::uint64_t kSectorBytes = 512;
/// Older changes become durable by themselves, as background writeback makes them. This frees deleted files.
constexpr std::size_t kMaxUnsyncedChangeCount = 1024;

/// Applies `edit`, and turns it into the edit that undoes it.
void exchange_entry(DirectoryEntry& edit) {
  const auto entry = edit.directory->entries.try_emplace(edit.name).first;
  std::swap(entry->second, edit.inode);
  if (!entry->second) edit.directory->entries.erase(entry);
}

}  // namespace

InodePointer DiskState::create_inode(bool is_directory) {
  return std::make_shared<Inode>(Inode{.number = next_number++, .is_directory = is_directory});
}

Result<DirectoryEntry> DiskState::find_entry(const std::string& path) const {
  const InodePointer* directory = &root;
  const InodePointer* inode = &root;
  std::string_view name;
  for (std::size_t begin = 0, end = 0; begin < path.size(); begin = end + 1) {
    end = std::min(path.find('/', begin), path.size());
    const std::string_view component = std::string_view(path).substr(begin, end - begin);
    if (component.empty() || component == ".") continue;
    if (inode == nullptr) return make_error(ErrorCode::NotFound, "{}: No such file or directory", path);
    if (!(*inode)->is_directory) return make_error(ErrorCode::Io, "{}: Not a directory", path);
    directory = inode;
    name = component;
    const auto entry = (*directory)->entries.find(name);
    inode = entry == (*directory)->entries.end() ? nullptr : &entry->second;
  }
  return DirectoryEntry{*directory, std::string(name), inode != nullptr ? *inode : nullptr};
}

Result<DirectoryEntry> DiskState::find_existing_entry(const std::string& path) const {
  auto entry = find_entry(path);
  if (entry && !entry->inode) return make_error(ErrorCode::NotFound, "{}: No such file or directory", path);
  return entry;
}

void DiskState::change_entries(std::vector<DirectoryEntry> edits) {
  const std::uint64_t change_number = next_number++;
  for (DirectoryEntry& edit : edits) {
    exchange_entry(edit);
    edit.directory->unsynced_names[edit.name].push_back(change_number);
  }
  unsynced_changes.emplace(change_number, std::move(edits));
  if (unsynced_changes.size() > kMaxUnsyncedChangeCount) persist_change(unsynced_changes.begin()->first);
}

void DiskState::persist_change(std::uint64_t change_number) {
  const auto change = unsynced_changes.extract(change_number);
  for (const DirectoryEntry& edit : change.mapped()) {
    std::vector<std::uint64_t>& numbers = edit.directory->unsynced_names.at(edit.name);
    while (numbers.front() != change_number) persist_change(numbers.front());
    numbers.erase(numbers.begin());
    if (numbers.empty()) edit.directory->unsynced_names.erase(edit.name);
  }
}

void DiskState::sync_directory(Inode& directory) {
  while (!directory.unsynced_names.empty()) persist_change(directory.unsynced_names.begin()->second.front());
}

void DiskState::mark_dirty(const InodePointer& file, std::uint64_t begin, std::uint64_t end) {
  ++file->change_time;
  file->last_write_number = ++write_count;
  if (file->dirty_ranges.empty()) unsynced_files.emplace(file->number, file);
  if (!file->dirty_ranges.empty() && file->dirty_ranges.back().second == begin) {
    file->dirty_ranges.back().second = end;
  } else {
    file->dirty_ranges.emplace_back(begin, end);
  }
}

void DiskState::sync_file(Inode& file) {
  for (const auto& [begin, end] : file.dirty_ranges) file.durable_content.copy_range(file.content, begin, end);
  file.dirty_ranges.clear();
  file.durable_size = file.size;
  if (!file.has_failed_sync) unsynced_files.erase(file.number);
}

void DiskState::tear_dirty_ranges(Inode& file) {
  for (auto [begin, end] : file.dirty_ranges) {
    const bool is_torn = random.draw_below(2) == 0;
    while (begin < end) {
      const std::uint64_t boundary = ((begin + random.draw_below(end - begin)) / kSectorBytes + 1) * kSectorBytes;
      const std::uint64_t piece_end = is_torn ? std::min(end, boundary) : end;
      if (random.draw_below(2) == 0) file.durable_content.copy_range(file.content, begin, piece_end);
      begin = piece_end;
    }
  }
  file.dirty_ranges.clear();
}

void DiskState::lose_power() {
  ++power_loss_count;
  for (const auto& [number, weak_file] : std::exchange(unsynced_files, {})) {
    const InodePointer file = weak_file.lock();
    if (!file) continue;
    tear_dirty_ranges(*file);
    const auto [min_size, max_size] = std::minmax({file->size, file->durable_size});
    const std::uint64_t sector_boundary = random.draw_below(max_size / kSectorBytes + 1) * kSectorBytes;
    const std::uint64_t sizes[] = {min_size, max_size, std::max(min_size, sector_boundary)};
    file->size = file->durable_size = sizes[random.draw_below(3)];
    file->durable_content.erase_range(file->size, UINT64_MAX);
    file->content = file->durable_content;
  }

  const double keep_probability = random.draw_fraction();
  for (auto change = unsynced_changes.begin(); change != unsynced_changes.end();) {
    const std::uint64_t change_number = (change++)->first;
    if (random.draw_fraction() < keep_probability) persist_change(change_number);
  }
  for (auto& [number, edits] : std::views::reverse(unsynced_changes)) {
    for (DirectoryEntry& edit : edits) {
      exchange_entry(edit);
      edit.directory->unsynced_names.clear();
    }
  }
  unsynced_changes.clear();
}

}  // namespace crossflow
