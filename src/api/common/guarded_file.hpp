// Reads and removes a file only on proof that it is finished and unchanged (journal/unfinished-files.md).
#pragma once

#include <functional>

#include "api/common/file_reader.hpp"
#include "api/common/leaving_writer_watch.hpp"
#include "api/common/read_lease.hpp"

namespace crossflow {

/// Between its last check and its removal, a file has this prefix on its name, or is alone in a new subdirectory with
/// this prefix. It stays there if the process dies then.
inline constexpr std::string_view kRemovalPrefix = ".crossflow-removing.";

/// Returns the original path of the regular file `path`, if an interrupted removal has left it there.
std::optional<std::string> find_path_before_removal(std::string_view path);

/// Returns true if the last component of the directory `path` has kRemovalPrefix.
bool is_removal_directory(std::string_view path);
/// Returns true for the name under which NFS or libfuse keeps a deleted file while it is open, and for the last name of
/// a file during its removal.
bool is_deleted_file(std::string_view path);
/// Unlinks `path` and returns true if it has the latter name.
bool finish_interrupted_deletion(const std::string& path);

class GuardedFile final : public ContentReader {
 public:
  /// `reader` must have a regular file. `detect_writer` is asked at each check if the kernel grants no lease. Without
  /// it, the state is then Unknown.
  explicit GuardedFile(FileReader& reader, std::function<WriterState()> detect_writer = nullptr);

  /// With a lease, the result stays Present after a writer has closed the file again.
  [[nodiscard]] WriterState get_writer_state() const;
  /// Fails with Conflict unless the file has no writer and has not changed since it was opened.
  [[nodiscard]] Result<> check_finished() const;
  /// Withholds the last bytes unless check_finished() succeeds after they were read.
  Result<std::size_t> read_bytes(MutableByteView buffer) override;

  /// Fails if the directory's permissions will make remove_file() fail.
  [[nodiscard]] Result<> check_removable() const;
  /// Removes the file's name, unless it now belongs to another file or check_finished() fails. Fails with Conflict
  /// also if a full volume prevents the rename that precedes the removal. It can close the reader.
  [[nodiscard]] Result<> remove_file();
  /// As remove_file(), but durably renames the file to `new_path`, and fails with NotFound if its name is gone.
  /// Afterwards, only this process's user can open it.
  [[nodiscard]] Result<> move_file(const std::string& new_path);
  /// Takes kRemovalPrefix off the name, if another process has left it there.
  void restore_name();
  /// Returns false once the path by which the file was opened no longer leads to it.
  [[nodiscard]] bool has_original_path() const;
  [[nodiscard]] int get_descriptor() const { return reader_.get_descriptor(); }

 private:
  [[nodiscard]] std::string get_private_path() const;
  [[nodiscard]] Result<> check_entry(int directory, const std::string& name) const;
  /// Gives the entry its `name` back if it fails check_entry().
  [[nodiscard]] Result<> unlink_private_entry(int directory, const std::string& private_name, const std::string& name,
                                              const std::string& final_name = "");
  [[nodiscard]] Result<> remove_through_subdirectory(int directory, const std::string& name);

  FileReader& reader_;
  std::function<WriterState()> detect_writer_;
  WriterState lease_result_;
  /// Without a lease, only this reveals a writer that has restored the modification time and left.
  std::optional<Duration> change_time_;
  /// Set without a lease if a writer can come and leave between two checks, and change no timestamp.
  std::optional<LeavingWriterWatch> writer_events_;
};

}  // namespace crossflow
