// Exclusive use of a run's output directory.
#pragma once

#include <filesystem>

#include "base/core/posix.hpp"

namespace crossflow {

/// Subdirectories of a run directory: the delivery store, and the nodes' keys, configurations, logs and state.
inline constexpr std::string_view kStoreDirectoryName = "store";
inline constexpr std::string_view kNodesDirectoryName = "nodes";
/// The observations of one host of a run across several hosts.
inline constexpr std::string_view kPartialRecordFileName = "partial_record.cbor";
inline constexpr std::string_view kReportFileName = "report.html";
inline constexpr std::string_view kUserFilesFileName = "user_files.csv";
inline constexpr std::string_view kUserProgressFileName = "user_progress.csv";
inline constexpr std::string_view kHeapFileName = "heap.csv";

/// Creates `directory`, or removes the files of an earlier run from it, and locks it until the returned descriptor is
/// closed. Refuses a directory that another run is using, and one in which it would replace an entry that is not
/// marked.
Result<FileDescriptor> claim_run_directory(const std::filesystem::path& directory);
/// Only locks an existing directory.
Result<FileDescriptor> lock_run_directory(const std::filesystem::path& directory);
/// Lets the next run remove the entry `name`, unless it changes until then. It must hold only data that a run
/// generated. Does nothing in a directory that no run has claimed.
Result<> mark_run_entry(const std::filesystem::path& directory, std::string_view name);
/// Writes and marks the entry `name`.
Result<> write_run_file(const std::filesystem::path& directory, std::string_view name, std::string_view text);

}  // namespace crossflow
