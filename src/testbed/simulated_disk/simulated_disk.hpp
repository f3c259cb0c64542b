// An in-memory, deterministic disk with the weakest guarantees that the FileSystem contract allows.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/file_system/file_system.hpp"

namespace crossflow {

struct DiskFaults {
  bool is_full = false;                  ///< Every write, create and link fails with NoSpace.
  double write_failure_probability = 0;  ///< A write stores a prefix and fails with Io, or a directory change fails.
  /// A sync fails with Io. As on Linux, a file's unsynced data then stays readable, but no later sync stores it.
  double sync_failure_probability = 0;
  double read_failure_probability = 0;
  bool ignores_sync = false;  ///< Syncs succeed and do nothing. This breaks the promises, and shows that checks fail.
  bool allows_overwrites = false;  ///< Exempts writes inside a file from `is_full`, as without copy-on-write.
};

/// One process's access to a SimulatedDisk. It must outlive its open files.
class SimulatedFileSystem : public FileSystem {
 public:
  /// Called before each operation of this process, such as "write" or "sync_directory". It may run operations of other
  /// processes (an interleaving), call kill_process() or lose_power() (a crash), or return an error to inject.
  using OperationHook = std::function<Result<>(std::string_view operation, const std::string& path)>;

  /// As SIGKILL: every later operation fails and the process's locks are released, while unsynced data stays in the
  /// disk's cache. Call it before destroying a node, so that the destructors write nothing.
  virtual void kill_process() = 0;
  [[nodiscard]] virtual bool is_killed() const = 0;
  virtual void set_operation_hook(OperationHook hook) = 0;
};

/// A disk and its file systems belong to one thread at a time. Relative paths start at the root.
///
/// Holes use no memory. Neither does generated content: a run of consecutive little-endian outputs of one Random
/// (base/core/random.hpp), at any alignment, is recognized when it is written and stored as the generator's state.
class SimulatedDisk {
 public:
  /// Called after each rename, which is how the directory store publishes a file.
  using RenameObserver = std::function<void(const std::string& new_path)>;

  explicit SimulatedDisk(std::uint64_t seed);

  /// Starts a process. The file system keeps the disk's contents alive.
  std::unique_ptr<SimulatedFileSystem> mount_file_system();
  /// For checkers: never fails by an injected fault, and survives lose_power().
  std::unique_ptr<FileSystem> mount_observer();

  /// Kills every process. Each unsynced directory change is kept or undone, and each unsynced write is kept, dropped or
  /// torn at sector boundaries.
  void lose_power();
  void set_faults(const DiskFaults& faults);
  void set_rename_observer(RenameObserver observer);
  /// Durably inverts one random bit of the file. Fails if it is absent or empty.
  Result<> flip_bit(const std::string& path);
  /// Returns an independent disk with the contents that are visible now, all durable. Mounting it later is a restart on
  /// an old disk.
  [[nodiscard]] SimulatedDisk take_snapshot() const;

  /// Returns whether `path` exists, and its content and every entry that leads to it would survive a power loss.
  [[nodiscard]] bool is_durable(const std::string& path) const;
  /// Returns the number of operations that DiskFaults have made fail.
  [[nodiscard]] std::uint64_t get_fault_count() const;
  /// Returns the bytes of file content that occupy memory.
  [[nodiscard]] std::uint64_t get_resident_bytes() const;

 private:
  std::shared_ptr<struct DiskState> state_;
};

}  // namespace crossflow
