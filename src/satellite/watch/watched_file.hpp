// Submits one file of a watched directory.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <set>
#include <stop_token>

#include "api/common/api_types.hpp"
#include "api/common/file_reader.hpp"
#include "api/common/protected_files.hpp"
#include "satellite/watch/checksum_format.hpp"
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

/// Why a file counts as finished.
struct CompletionStatement {
  std::string reason;                      ///< The log of the file's removal has it.
  std::vector<Digest> hashes;              ///< Unless empty, the contents must have one of these.
  std::optional<std::string> marker_name;  ///< Of the marker without checksums that covers the file.
  Duration marker_time{};                  ///< When the newest such marker was written.
};

struct Sidecar {
  FileVersion version;
  std::optional<Priority> priority;
  std::optional<bool> is_evictable;
  std::optional<RemovalTerms> expiry;
  FileMetadata metadata;
  std::optional<Digest> content_hash;  ///< Of the file that it has described before.
  // A submission sets these.
  bool is_used = false;  ///< The spool has accepted its file.
  bool is_removed = false;
};

enum class WatchOutcome : std::uint8_t {
  Accepted,
  Duplicate,   ///< The spool had accepted this version before.
  Skipped,     ///< The file is an empty marker, or was delivered before and is to be kept.
  Unfinished,  ///< The file has a writer, or has changed.
  Unstated,    ///< The file has new contents, to which no statement applies, or which its sidecar does not describe.
  Identified   ///< sent_version is set. The next submit_watched_file() passes the file, which stays open, to the spool.
};

struct WatchedFile {
  WatchedFile(std::string file_name, const struct stat& file_status)
      : name(std::move(file_name)), status(file_status) {}

  std::string name;    ///< Relative to the watched directory.
  struct stat status;  ///< From when the file was found to be unchanged.
  /// Without one, only contents that the spool has accepted before are submitted.
  std::optional<CompletionStatement> statement;
  /// For a marker: a prefix of its name. It leaves the satellite after the earlier files at or below that.
  std::optional<std::string> covered_name;
  std::vector<ChecksumLine> listed_files;  ///< For a checksum marker.
  /// What was accepted with the file's version key. A submission sets it to what it has submitted.
  std::optional<SentVersion> sent_version;
  /// Of earlier copies for the same checksum marker. A producer that retries its copy can give it another timestamp.
  std::vector<std::string> earlier_file_ids;
  std::optional<Sidecar> sidecar;
  bool is_lost = false;  ///< The spool may have lost sent_version before its receipt.
  /// A submission sets it, so that a retry after a refusal need not read the file.
  std::optional<Digest> content_hash;
  bool needs_records = false;  ///< Of its ID and hash, before the spool can remove it. See WatchOutcome::Identified.
  std::function<Result<WatchOutcome>()> resume_submission;
};

/// Identifies a watch across restarts. `settings.directory` must be a canonical path.
Digest compute_watch_digest(const WatchSettings& settings);

/// Returns the names of the transfers whose spooled copy is damaged.
Result<std::set<std::string>> list_failed_names(const WatchEnvironment& environment, const std::string& tenant);

/// Follows no symbolic link.
Result<FileReader> open_watched_file(const WatchSettings& settings, const std::string& name);

/// Blocks. Fails with Unavailable if a stop is requested.
Result<WatchOutcome> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                                         WatchedFile& file, const std::stop_token& stop_token);

}  // namespace crossflow
