#include "satellite/watch/watch_records.hpp"

namespace crossflow {

Result<WatchRecords> WatchRecords::open(const WatchSettings& settings, const WatchEnvironment& environment) {
  const std::string path = environment.index_directory + '/' + to_hex(compute_watch_digest(settings));
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(SentFiles sent_files, SentFiles::open(path, environment.node_name));
  ASSIGN_OR_RETURN(PendingReceipts receipts, PendingReceipts::open(path + ".receipts", settings.tenant, environment));
  ASSIGN_OR_RETURN(FingerprintIndex declarations, FingerprintIndex::open(file_system, path + ".declared"));
  ASSIGN_OR_RETURN(FingerprintIndex listed_files,
                   FingerprintIndex::open(file_system, path + ".listed", ChecksumMarkers::kRecordBytes));
  return WatchRecords{settings, std::move(sent_files), std::move(receipts), std::move(declarations),
                      ChecksumMarkers(settings, std::move(listed_files))};
}

bool WatchRecords::is_sent(const std::string& name, const struct stat& status) {
  const bool is_lost = detect_loss(name, status);
  return sent_files.has_file(name, status) && !settings.removes_files && !is_lost && !damaged_names.contains(name);
}

bool WatchRecords::detect_loss(const std::string& name, const struct stat& status) {
  const std::optional<SentVersion> version = sent_files.find_version(name, status);
  return version && receipts.detect_loss(version->file_id);
}

ChecksumMarker* WatchRecords::find_checksum_marker(const std::string& name, const struct stat& status) {
  ChecksumMarker* const marker = checksums.find_marker(name);
  return marker != nullptr && marker->fingerprint == compute_fingerprint(name, status) ? marker : nullptr;
}

}  // namespace crossflow
