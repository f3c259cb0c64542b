// What a simulated disk holds, and which part of it would survive a power loss.
#pragma once

#include <map>
#include <vector>

#include "base/core/random.hpp"
#include "testbed/simulated_disk/extent_map.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {

struct Inode {
  std::uint64_t number = 0;
  bool is_directory = false;

  std::map<std::string, std::shared_ptr<Inode>, std::less<>> entries;
  /// For each name, the keys of its changes in DiskState::unsynced_changes, oldest first.
  std::map<std::string, std::vector<std::uint64_t>> unsynced_names;

  ExtentMap content;
  std::uint64_t size = 0;
  ChangeTime change_time = 0;           ///< Counts the writes.
  std::uint64_t last_write_number = 0;  ///< DiskState::write_count after the last write.
  ExtentMap durable_content;
  std::uint64_t durable_size = 0;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> dirty_ranges;  ///< Begin and end.
  bool has_failed_sync = false;  ///< Then the two contents can differ outside dirty_ranges.
  std::weak_ptr<const SimulatedFileSystem*> lock_holder;
};

using InodePointer = std::shared_ptr<Inode>;

/// Binds `name` in `directory` to `inode`, or to nothing if that is null.
struct DirectoryEntry {
  InodePointer directory;
  std::string name;
  InodePointer inode;
};

struct DiskState {
  explicit DiskState(std::uint64_t seed) : random(seed), root(create_inode(/*is_directory=*/true)) {}

  InodePointer create_inode(bool is_directory);
  /// Fails if the parent of `path` is not a directory. The entry's inode is null if the last component is absent.
  [[nodiscard]] Result<DirectoryEntry> find_entry(const std::string& path) const;
  /// As find_entry(), but fails with NotFound if the last component is absent.
  [[nodiscard]] Result<DirectoryEntry> find_existing_entry(const std::string& path) const;

  /// Applies `edits` as one change, which a power loss keeps or undoes as a whole.
  void change_entries(std::vector<DirectoryEntry> edits);
  /// Makes a change durable, with the earlier changes to the same names.
  void persist_change(std::uint64_t change_number);
  void sync_directory(Inode& directory);

  void mark_dirty(const InodePointer& file, std::uint64_t begin, std::uint64_t end);
  void sync_file(Inode& file);
  /// Makes a random part of the dirty ranges durable, and forgets that the rest is dirty.
  void tear_dirty_ranges(Inode& file);
  void lose_power();

  Random random;
  std::uint64_t next_number = 0;
  std::uint64_t write_count = 0;
  InodePointer root;
  std::uint64_t power_loss_count = 0;
  DiskFaults faults;
  std::uint64_t fault_count = 0;
  SimulatedDisk::RenameObserver rename_observer;
  /// Each change is stored as the edits that undo it.
  std::map<std::uint64_t, std::vector<DirectoryEntry>> unsynced_changes;
  std::map<std::uint64_t, std::weak_ptr<Inode>> unsynced_files;
};

}  // namespace crossflow
