// Derives the identities of a watched file (docs/sending.md).
#pragma once

#include "api/common/file_reader.hpp"

namespace crossflow {

inline constexpr std::size_t kWatchedFileIdLength = 32;

/// The contents that the spool has accepted under one name, size and modification time.
struct SentVersion {
  std::string file_id;
  Digest content_hash{};  ///< Zeros if version 0.2.0 or older has sent the file.

  bool operator==(const SentVersion&) const = default;
};

/// Changes with every change to the file or its attributes.
Digest compute_fingerprint(std::string_view name, const struct stat& status);

/// Omits the inode, the change time and fractions of a second, so a file keeps it through chmod or a restore.
Digest compute_version_key(std::string_view name, const struct stat& status);

std::string derive_file_id(std::string_view node_name, std::string_view path, Duration modification_time,
                           const Digest& content_hash);

}  // namespace crossflow
