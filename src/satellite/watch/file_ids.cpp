#include "satellite/watch/file_ids.hpp"

namespace crossflow {

Digest compute_fingerprint(std::string_view name, const struct stat& status) {
  const FileVersion version = FileVersion::from_status(status);
  return compute_sha256(
      as_byte_view(fmt::format("{} {} {} {}.{} {}", version.inode, version.size, version.modification_time.count(),
                               status.st_ctim.tv_sec, status.st_ctim.tv_nsec, name)));
}

Digest compute_version_key(std::string_view name, const struct stat& status) {
  return compute_sha256(as_byte_view(fmt::format("{}\n{}\n{}", status.st_size, status.st_mtim.tv_sec, name)));
}

std::string derive_file_id(std::string_view node_name, std::string_view path, Duration modification_time,
                           const Digest& content_hash) {
  const std::string key =
      fmt::format("{}\n{}\n{}\n{}", node_name, path, modification_time.count(), to_hex(content_hash));
  return to_hex(compute_sha256(as_byte_view(key))).substr(0, kWatchedFileIdLength);
}

}  // namespace crossflow
