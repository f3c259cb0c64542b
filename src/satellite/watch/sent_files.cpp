#include "satellite/watch/sent_files.hpp"

#include "daemon/runtime/log.hpp"
#include "migration/satellite_ids/legacy_ids.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kVersionBytes = sizeof(Digest) + kWatchedFileIdLength;

}  // namespace

Result<SentFiles> SentFiles::open(const std::string& index_path, std::string node_name) {
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(FingerprintIndex fingerprints, FingerprintIndex::open(file_system, index_path));
  ASSIGN_OR_RETURN(FingerprintIndex versions,
                   FingerprintIndex::open(file_system, index_path + ".versions", kVersionBytes));
  return SentFiles(std::move(fingerprints), std::move(versions), std::move(node_name));
}

std::optional<SentVersion> SentFiles::find_version(const std::string& name, const struct stat& status) {
  if (const Bytes* value = versions_.mark_fingerprint(compute_version_key(name, status))) {
    has_used_record_ = true;
    if (value->back() == 0) return std::nullopt;
    return SentVersion{{value->begin() + sizeof(Digest), value->end()},
                       to_digest(ByteView(*value).first(sizeof(Digest))).value_or(Digest{})};
  }
  // Versions up to 0.2.0 recorded only the fingerprint.
  if (!has_fingerprint(compute_fingerprint(name, status))) return std::nullopt;
  const FileVersion file = FileVersion::from_status(status);
  SentVersion version{derive_legacy_file_id(node_name_, name, file.size, file.modification_time)};
  add_file(name, status, version);
  return version;
}

bool SentFiles::has_file(const std::string& name, const struct stat& status) {
  return find_version(name, status) && has_fingerprint(compute_fingerprint(name, status));
}

void SentFiles::add_file(const std::string& name, const struct stat& status, const SentVersion& version) {
  has_used_record_ = true;
  Bytes value = to_bytes(version.content_hash);
  std::ranges::copy(version.file_id, std::back_inserter(value));
  log_index_error(versions_.add_fingerprint(compute_version_key(name, status), value));
  log_index_error(fingerprints_.add_fingerprint(compute_fingerprint(name, status)));
}

void SentFiles::erase_file(const std::string& name, const struct stat& status) {
  log_index_error(versions_.add_fingerprint(compute_version_key(name, status), Bytes(kVersionBytes)));
}

bool SentFiles::sweep_files() {
  // An empty mount point does not show that the files are gone.
  if (!std::exchange(has_used_record_, false)) return false;
  log_index_error(fingerprints_.sweep_fingerprints());
  log_index_error(versions_.sweep_fingerprints());
  return true;
}

void log_index_error(const Result<>& result) {
  if (!result) log_event(LogLevel::Warning, "watch_index_failed", {{"error", result.error().message}});
}

}  // namespace crossflow
