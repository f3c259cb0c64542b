#include "satellite/watch/watch_records.hpp"

#include <bit>

#include "satellite/watch/entry_rules.hpp"

namespace crossflow {
namespace {

Bytes encode_time(Duration time) { return to_bytes(std::bit_cast<std::array<std::uint8_t, sizeof(Duration)>>(time)); }

}  // namespace

Result<WatchRecords> WatchRecords::open(const WatchSettings& settings, const WatchEnvironment& environment) {
  const std::string path = environment.index_directory + '/' + to_hex(compute_watch_digest(settings));
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(SentFiles sent_files, SentFiles::open(path, environment.node_name));
  ASSIGN_OR_RETURN(PendingReceipts receipts, PendingReceipts::open(path + ".receipts", settings.tenant, environment));
  ASSIGN_OR_RETURN(FingerprintIndex declarations, FingerprintIndex::open(file_system, path + ".declared"));
  ASSIGN_OR_RETURN(FingerprintIndex listed_files,
                   FingerprintIndex::open(file_system, path + ".listed", ChecksumMarkers::kRecordBytes));
  ASSIGN_OR_RETURN(FingerprintIndex marker_times,
                   FingerprintIndex::open(file_system, path + ".markers", sizeof(Duration)));
  ASSIGN_OR_RETURN(FingerprintIndex claims,
                   FingerprintIndex::open(file_system, path + ".sidecars", SidecarClaims::kClaimBytes));
  return WatchRecords{settings,
                      std::move(sent_files),
                      std::move(receipts),
                      std::move(declarations),
                      std::move(marker_times),
                      ChecksumMarkers(settings, std::move(listed_files)),
                      SidecarClaims(std::move(claims))};
}

bool WatchRecords::is_sent(const std::string& name, const struct stat& status) {
  const bool is_lost = detect_loss(name, status);
  marker_times.mark_fingerprint(compute_sha256(as_byte_view(name)));
  return sent_files.has_file(name, status) && !settings.removes_files && !is_lost && !damaged_names.contains(name);
}

bool WatchRecords::detect_loss(const std::string& name, const struct stat& status) {
  const std::optional<SentVersion> version = sent_files.find_version(name, status);
  return version && receipts.detect_loss(version->file_id);
}

tl::expected<CompletionStatement, DeferralCause> WatchRecords::find_statement(const std::string& name,
                                                                              const struct stat& status) {
  if (is_declared(name, status)) return CompletionStatement{"it was declared finished"};
  auto statement = find_producer_statement(settings, checksums, declarations, name, status);
  if (!statement || !statement->marker_name || settings.removes_files) return statement;
  const Bytes* const used_time = marker_times.mark_fingerprint(compute_sha256(as_byte_view(name)));
  if (used_time == nullptr || *used_time != encode_time(statement->marker_time)) return statement;
  return tl::make_unexpected(DeferralCause{
      EntryState::Blocked, *statement->marker_name + " has covered an earlier version of it; touch that marker"});
}

void WatchRecords::record_marker_use(const WatchedFile& file) {
  if (!file.statement || !file.statement->marker_name || find_marker_target(settings, file.name)) return;
  log_index_error(
      marker_times.add_fingerprint(compute_sha256(as_byte_view(file.name)), encode_time(file.statement->marker_time)));
}

ChecksumMarker* WatchRecords::find_checksum_marker(const std::string& name, const struct stat& status) {
  ChecksumMarker* const marker = checksums.find_marker(name);
  return marker != nullptr && marker->fingerprint == compute_fingerprint(name, status) ? marker : nullptr;
}

}  // namespace crossflow
