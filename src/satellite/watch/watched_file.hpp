// Submits one file of a watched directory.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <set>
#include <stop_token>

#include "api/common/api_types.hpp"
#include "api/common/protected_files.hpp"
#include "api/common/read_lease.hpp"
#include "satellite/watch/file_ids.hpp"
#include "satellite/watch/watch_settings.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

struct WatchEnvironment {
  std::string node_name;
  std::string index_directory;
  ProtectedFiles& protected_files;
  // All are blocking and thread-safe.
  std::function<Result<TransferReport>(const TransferKey&)> get_transfer;
  std::function<Result<SubmitResponse>(const SubmitRequest&, ContentReader&)> submit_file;
  std::function<Result<std::vector<SpoolRecord>>(const SpoolQuery&)> list_records;
  std::function<Result<std::optional<SpoolRecord>>(const FileKey&)> find_record;
};

struct WatchedFile {
  std::string name;    ///< Relative to the watched directory.
  struct stat status;  ///< From when the file was found to be unchanged.
  /// What the producer's actions show. It applies if the kernel does not say whether the file has a writer.
  WriterState presumed_writer = WriterState::Unknown;
  bool is_declared = false;  ///< If false, only contents that the spool has accepted before are submitted.
  /// What was accepted with the file's version key. A submission sets it to what it has submitted.
  std::optional<SentVersion> sent_version;
  bool is_lost = false;  ///< The spool may have lost sent_version before its receipt.
  /// A submission sets it, so that a retry after a refusal need not read the file.
  std::optional<Digest> content_hash;
};

enum class WatchOutcome : std::uint8_t {
  Accepted,
  Duplicate,   ///< The spool had accepted this version before.
  Skipped,     ///< The file is an empty marker, or was delivered before and is to be kept.
  Unfinished,  ///< The file has a writer, or has changed.
  Undeclared   ///< The file has new contents, and no declaration.
};

/// Identifies a watch across restarts. `settings.directory` must be a canonical path.
Digest compute_watch_digest(const WatchSettings& settings);

/// Returns the names of the transfers whose spooled copy is damaged.
Result<std::set<std::string>> list_failed_names(const WatchEnvironment& environment, const std::string& tenant);

/// Blocks. Fails with Unavailable if a stop is requested.
Result<WatchOutcome> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                                         WatchedFile& file, const std::stop_token& stop_token);

}  // namespace crossflow
