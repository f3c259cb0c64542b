// A satellite's durable record of the commands that it has started.
#pragma once

#include "base/file_system/file_system.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

/// Returns true if `newer` follows `older`, and may have changed the same state.
bool may_supersede(const commands::Journal::Entry& newer, const commands::Journal::Entry& older);
/// Removes old outcome texts and entries until `journal` fits its file. Unfinished entries are removed last.
void trim_journal(commands::Journal& journal);

/// Blocking; calls must not overlap. The file has two copies of the journal, which are overwritten in turn. A torn
/// write thus leaves the previous version, and a full disk refuses no write unless it copies on write.
class JournalFile {
 public:
  JournalFile(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  /// If the file is absent or has no valid copy, starts an empty journal with `new_id`. Each command names the ID, so
  /// none that a lost journal recorded can run again.
  Result<commands::Journal> open_journal(std::uint64_t new_id);
  /// `journal` must be trimmed.
  Result<> store_journal(commands::Journal journal);

 private:
  FileSystem& file_system_;
  std::string directory_;
  std::unique_ptr<File> file_;
  std::uint64_t generation_ = 0;
};

}  // namespace crossflow
