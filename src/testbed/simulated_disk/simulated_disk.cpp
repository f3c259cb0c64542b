#include "testbed/simulated_disk/simulated_disk.hpp"

#include "base/file_system/buffer_cursor.hpp"
#include "base/file_system/group_sync.hpp"
#include "testbed/simulated_disk/disk_state.hpp"

namespace crossflow {
namespace {

/// Selects the faults that apply to an operation.
enum class Access : std::uint8_t { Lookup, Read, Change, Allocate };

class ProcessFileSystem final : public SimulatedFileSystem, public GroupSyncProvider {
 public:
  ProcessFileSystem(std::shared_ptr<DiskState> disk, bool is_observer)
      : disk_(std::move(disk)), is_observer_(is_observer), power_loss_count_(disk_->power_loss_count) {}

  void kill_process() override { is_killed_ = true; }
  [[nodiscard]] bool is_killed() const override {
    return is_killed_ || (!is_observer_ && power_loss_count_ != disk_->power_loss_count);
  }
  void set_operation_hook(OperationHook hook) override { hook_ = std::move(hook); }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  std::unique_ptr<GroupSync> start_group_sync(const std::string& directory) override;

  Result<bool> has_path(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("stat", path, Access::Lookup));
    const auto entry = disk_->find_entry(path);
    return entry && entry->inode;
  }

  Result<PathKind> get_path_kind(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("stat", path, Access::Lookup));
    const auto entry = disk_->find_existing_entry(path);
    if (!entry) return PathKind::Absent;
    return entry->inode->is_directory ? PathKind::Directory : PathKind::Other;
  }

  Result<> link_file(const std::string& path, const std::string& new_path) override {
    RETURN_IF_ERROR(start_operation("link", new_path, Access::Lookup));
    ASSIGN_OR_RETURN(const DirectoryEntry source, disk_->find_existing_entry(path));
    return add_entry(new_path, source.inode);
  }

  Result<> rename_path(const std::string& path, const std::string& new_path) override {
    RETURN_IF_ERROR(start_operation("rename", new_path, Access::Change));
    ASSIGN_OR_RETURN(DirectoryEntry source, disk_->find_existing_entry(path));
    return move_entry(std::move(source), new_path, /*replacement=*/nullptr);
  }

  Result<> rename_directory(const std::string& path, const std::string& new_path, bool leaves_tombstone) override {
    RETURN_IF_ERROR(start_operation("rename", new_path, Access::Change));
    ASSIGN_OR_RETURN(DirectoryEntry source, disk_->find_existing_entry(path));
    if (!source.inode->is_directory) return make_error(ErrorCode::NotFound, "{}: Not a directory", path);
    return move_entry(std::move(source), new_path,
                      leaves_tombstone ? disk_->create_inode(/*is_directory=*/false) : nullptr);
  }

  Result<> remove_path(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("remove", path, Access::Change));
    ASSIGN_OR_RETURN(DirectoryEntry entry, disk_->find_existing_entry(path));
    RETURN_IF_ERROR(check_empty(*entry.inode, path));
    entry.inode = nullptr;
    disk_->change_entries({std::move(entry)});
    return {};
  }

  Result<> create_directory(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("create_directory", path, Access::Lookup));
    return add_entry(path, disk_->create_inode(/*is_directory=*/true));
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("list_directory", path, Access::Read));
    ASSIGN_OR_RETURN(const DirectoryEntry entry, disk_->find_existing_entry(path));
    if (!entry.inode->is_directory) return make_error(ErrorCode::Io, "{}: Not a directory", path);
    std::vector<std::string> names;
    for (const auto& [name, inode] : entry.inode->entries) names.push_back(name);
    return names;
  }

  Result<> sync_directory(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("sync_directory", path, Access::Lookup));
    ASSIGN_OR_RETURN(const DirectoryEntry entry, disk_->find_existing_entry(path));
    RETURN_IF_ERROR(draw_failure(disk_->faults.sync_failure_probability, path));
    if (is_observer_ || !disk_->faults.ignores_sync) disk_->sync_directory(*entry.inode);
    return {};
  }

  Result<std::uint64_t> get_available_bytes(const std::string& path) override {
    RETURN_IF_ERROR(start_operation("statfs", path, Access::Lookup));
    RETURN_IF_ERROR(disk_->find_existing_entry(path));
    return disk_->faults.is_full ? 0 : std::uint64_t{1} << 60;
  }

 private:
  class OpenFile;
  class DiskSync;

  Result<> start_operation(std::string_view operation, const std::string& path, Access access) {
    if (hook_ && !is_killed()) RETURN_IF_ERROR(hook_(operation, path));
    if (is_killed()) return make_error(ErrorCode::Io, "{}: the process has been killed", path);
    return inject_faults(path, access);
  }

  Result<> inject_faults(const std::string& path, Access access) {
    const DiskFaults& faults = disk_->faults;
    if (access == Access::Lookup || is_observer_) return {};
    if (access == Access::Allocate && faults.is_full) {
      ++disk_->fault_count;
      return make_error(ErrorCode::NoSpace, "{}: No space left on device", path);
    }
    return draw_failure(access == Access::Read ? faults.read_failure_probability : faults.write_failure_probability,
                        path);
  }

  Result<> draw_failure(double probability, const std::string& path) {
    if (is_observer_ || probability == 0 || disk_->random.draw_fraction() >= probability) return {};
    ++disk_->fault_count;
    return make_error(ErrorCode::Io, "{}: Input/output error", path);
  }

  void finish_sync(Inode& file, const Result<>& result) {
    if (!result) {
      file.has_failed_sync = true;
      disk_->tear_dirty_ranges(file);
    } else if (is_observer_ || !disk_->faults.ignores_sync) {
      disk_->sync_file(file);
    }
  }

  static Result<> check_empty(const Inode& inode, const std::string& path) {
    if (inode.entries.empty()) return {};
    return make_error(ErrorCode::AlreadyExists, "{}: Directory not empty", path);
  }

  Result<> move_entry(DirectoryEntry source, const std::string& new_path, InodePointer replacement) {
    ASSIGN_OR_RETURN(DirectoryEntry target, disk_->find_entry(new_path));
    if (target.inode == source.inode) return {};
    if (target.inode && target.inode->is_directory != source.inode->is_directory) {
      return make_error(ErrorCode::Io, "only one of {} and {} is a directory", source.name, new_path);
    }
    if (target.inode) RETURN_IF_ERROR(check_empty(*target.inode, new_path));
    target.inode = std::exchange(source.inode, std::move(replacement));
    disk_->change_entries({std::move(source), std::move(target)});
    if (disk_->rename_observer) disk_->rename_observer(new_path);
    return {};
  }

  Result<> add_entry(const std::string& path, InodePointer inode) {
    ASSIGN_OR_RETURN(DirectoryEntry entry, disk_->find_entry(path));
    if (entry.inode) return make_error(ErrorCode::AlreadyExists, "{}: File exists", path);
    RETURN_IF_ERROR(inject_faults(path, Access::Allocate));
    entry.inode = std::move(inode);
    disk_->change_entries({std::move(entry)});
    return {};
  }

  const std::shared_ptr<DiskState> disk_;
  const bool is_observer_;
  const std::uint64_t power_loss_count_;
  bool is_killed_ = false;
  OperationHook hook_;
};

class ProcessFileSystem::OpenFile final : public File {
 public:
  OpenFile(ProcessFileSystem& process, InodePointer inode, std::string path)
      : process_(process), disk_(*process.disk_), inode_(std::move(inode)), path_(std::move(path)) {}

  Result<> acquire_lock() {
    if (const auto holder = inode_->lock_holder.lock(); holder && !(*holder)->is_killed()) {
      return make_error(ErrorCode::Conflict, "another process has locked {}", path_);
    }
    inode_->lock_holder = lock_ = std::make_shared<const SimulatedFileSystem*>(&process_);
    return {};
  }

  Result<std::uint64_t> get_size() override {
    RETURN_IF_ERROR(process_.start_operation("stat", path_, Access::Lookup));
    return inode_->size;
  }

  Result<ChangeTime> get_change_time() override {
    RETURN_IF_ERROR(process_.start_operation("stat", path_, Access::Lookup));
    return inode_->change_time;
  }

  Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) override {
    RETURN_IF_ERROR(process_.start_operation("read", path_, Access::Read));
    for (const MutableByteView buffer : buffers) {
      if (!buffer.empty() && offset + buffer.size() > inode_->size) {
        return make_error(ErrorCode::Corrupt, "{} is shorter than {} bytes", path_, offset + buffer.size());
      }
      inode_->content.read_bytes(offset, buffer);
      offset += buffer.size();
    }
    return {};
  }

  Result<> write_vectored(std::uint64_t offset, std::span<const ByteView> buffers) override {
    RETURN_IF_ERROR(process_.start_operation("write", path_, Access::Lookup));
    BufferCursor cursor(buffers);
    std::uint64_t size = cursor.get_remaining_bytes();
    const bool has_blocks = disk_.faults.allows_overwrites && offset + size <= inode_->size;
    Result<> result = process_.inject_faults(path_, has_blocks ? Access::Change : Access::Allocate);
    if (!result) size = result.error().code == ErrorCode::NoSpace ? 0 : disk_.random.draw_below(size + 1);
    if (size == 0) return result;
    const std::uint64_t end = offset + size;
    disk_.mark_dirty(inode_, offset, end);
    inode_->size = std::max(inode_->size, end);
    while (offset < end) {
      const ByteView piece = cursor.take_piece(end - offset);
      inode_->content.write_bytes(offset, piece);
      offset += piece.size();
    }
    return result;
  }

  Result<> set_size(std::uint64_t size) override {
    RETURN_IF_ERROR(process_.start_operation("resize", path_, size > inode_->size ? Access::Allocate : Access::Change));
    inode_->content.erase_range(size, inode_->size);
    disk_.mark_dirty(inode_, std::min(size, inode_->size), std::max(size, inode_->size));
    inode_->size = size;
    return {};
  }

  Result<> allocate_range(std::uint64_t offset, std::uint64_t length) override {
    return offset + length > inode_->size ? set_size(offset + length) : Result<>();
  }

  Result<> erase_range(std::uint64_t offset, std::uint64_t length) override {
    RETURN_IF_ERROR(process_.start_operation("erase", path_, Access::Change));
    const std::uint64_t end = std::min(offset + length, inode_->size);
    inode_->content.erase_range(offset, end);
    if (offset < end) disk_.mark_dirty(inode_, offset, end);
    return {};
  }

  Result<> sync_data() override {
    Result<> result = process_.start_operation("sync", path_, Access::Lookup);
    if (process_.is_killed()) return result;
    if (result) result = process_.draw_failure(disk_.faults.sync_failure_probability, path_);
    process_.finish_sync(*inode_, result);
    return result;
  }

 private:
  ProcessFileSystem& process_;
  DiskState& disk_;
  const InodePointer inode_;
  const std::string path_;
  std::shared_ptr<const SimulatedFileSystem*> lock_;
};

class ProcessFileSystem::DiskSync final : public GroupSync {
 public:
  DiskSync(ProcessFileSystem& process, std::string directory)
      : process_(process), disk_(*process.disk_), directory_(std::move(directory)) {}

  /// Earlier changes stay unsynced, because the kernel may have reported the failure of their writeback to others.
  Result<> sync_changes() override {
    Result<> result = process_.start_operation("sync_group", directory_, Access::Lookup);
    if (process_.is_killed()) return result;
    if (result) result = process_.draw_failure(disk_.faults.sync_failure_probability, directory_);
    for (const auto& [number, weak_file] : std::map(disk_.unsynced_files)) {
      if (const InodePointer file = weak_file.lock(); file && file->last_write_number > write_count_)
        process_.finish_sync(*file, result);
    }
    if (!result || (!process_.is_observer_ && disk_.faults.ignores_sync)) return result;
    while (!disk_.unsynced_changes.empty() && disk_.unsynced_changes.rbegin()->first >= first_change_number_)
      disk_.persist_change(disk_.unsynced_changes.rbegin()->first);
    return {};
  }

 private:
  ProcessFileSystem& process_;
  DiskState& disk_;
  const std::string directory_;
  const std::uint64_t write_count_ = disk_.write_count;
  const std::uint64_t first_change_number_ = disk_.next_number;
};

std::unique_ptr<GroupSync> ProcessFileSystem::start_group_sync(const std::string& directory) {
  if (!disk_->find_existing_entry(directory)) return nullptr;
  return std::make_unique<DiskSync>(*this, directory);
}

Result<std::unique_ptr<File>> ProcessFileSystem::open_file(const std::string& path, OpenMode mode) {
  RETURN_IF_ERROR(start_operation("open", path, Access::Lookup));
  const bool must_exist = mode == OpenMode::Read || mode == OpenMode::Write;
  ASSIGN_OR_RETURN(DirectoryEntry entry, must_exist ? disk_->find_existing_entry(path) : disk_->find_entry(path));
  if (!entry.inode || mode == OpenMode::CreateExclusive) {
    entry.inode = disk_->create_inode(/*is_directory=*/false);
    RETURN_IF_ERROR(add_entry(path, entry.inode));
  }
  if (entry.inode->is_directory) return make_error(ErrorCode::Io, "{}: Is a directory", path);
  auto file = std::make_unique<OpenFile>(*this, std::move(entry.inode), path);
  if (mode == OpenMode::Lock) RETURN_IF_ERROR(file->acquire_lock());
  return file;
}

InodePointer copy_tree(const Inode& source, DiskState& disk) {
  InodePointer copy = disk.create_inode(source.is_directory);
  copy->content = copy->durable_content = source.content;
  copy->size = copy->durable_size = source.size;
  for (const auto& [name, child] : source.entries) copy->entries.emplace(name, copy_tree(*child, disk));
  return copy;
}

/// An unsynced write of the bytes that are already durable is harmless, and a failed sync may have dropped any range.
bool has_durable_content(const Inode& file) {
  const auto is_range_durable = [&file](std::pair<std::uint64_t, std::uint64_t> range) {
    Bytes cached(range.second - range.first);
    Bytes durable(cached.size());
    file.content.read_bytes(range.first, cached);
    file.durable_content.read_bytes(range.first, durable);
    return cached == durable;
  };
  return file.size == file.durable_size &&
         (file.has_failed_sync ? is_range_durable({0, file.size})
                               : std::ranges::all_of(file.dirty_ranges, is_range_durable));
}

std::uint64_t count_resident_bytes(const Inode& inode) {
  std::uint64_t size = inode.content.get_resident_bytes();
  for (const auto& [name, child] : inode.entries) size += count_resident_bytes(*child);
  return size;
}

}  // namespace

SimulatedDisk::SimulatedDisk(std::uint64_t seed) : state_(std::make_shared<DiskState>(seed)) {}

std::unique_ptr<SimulatedFileSystem> SimulatedDisk::mount_file_system() {
  return std::make_unique<ProcessFileSystem>(state_, /*is_observer=*/false);
}

std::unique_ptr<FileSystem> SimulatedDisk::mount_observer() {
  return std::make_unique<ProcessFileSystem>(state_, /*is_observer=*/true);
}

void SimulatedDisk::lose_power() { state_->lose_power(); }
void SimulatedDisk::set_faults(const DiskFaults& faults) { state_->faults = faults; }
void SimulatedDisk::set_rename_observer(RenameObserver observer) { state_->rename_observer = std::move(observer); }

Result<> SimulatedDisk::flip_bit(const std::string& path) {
  ASSIGN_OR_RETURN(const DirectoryEntry entry, state_->find_existing_entry(path));
  Inode& file = *entry.inode;
  if (file.size == 0) return make_error(ErrorCode::InvalidArgument, "{} has no bit to flip", path);
  const std::uint64_t offset = state_->random.draw_below(file.size);
  std::uint8_t byte = 0;
  file.content.read_bytes(offset, {&byte, 1});
  byte ^= 1U << state_->random.draw_below(8);
  file.content.write_bytes(offset, {&byte, 1});
  file.durable_content.copy_range(file.content, offset, offset + 1);
  return {};
}

SimulatedDisk SimulatedDisk::take_snapshot() const {
  SimulatedDisk snapshot(state_->random());
  snapshot.state_->root = copy_tree(*state_->root, *snapshot.state_);
  return snapshot;
}

bool SimulatedDisk::is_durable(const std::string& path) const {
  const auto entry = state_->find_existing_entry(path);
  if (!entry) return false;
  if (entry->inode == state_->root) return true;
  return has_durable_content(*entry->inode) && !entry->directory->unsynced_names.contains(entry->name) &&
         is_durable(get_parent_path(path));
}

std::uint64_t SimulatedDisk::get_fault_count() const { return state_->fault_count; }
std::uint64_t SimulatedDisk::get_resident_bytes() const { return count_resident_bytes(*state_->root); }

}  // namespace crossflow
