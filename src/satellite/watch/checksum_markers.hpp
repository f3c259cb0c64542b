// The contents of a tree's checksum markers, and which of their files a watch has taken.
#pragma once

#include "satellite/watch/checksum_format.hpp"
#include "satellite/watch/file_ids.hpp"
#include "satellite/watch/fingerprint_index.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

struct ChecksumMarker {
  Digest fingerprint{};
  std::vector<ChecksumLine> files;  ///< By their names in the tree, without ignored ones and the marker itself.
  std::size_t taken_count = 0;      ///< So many files at the start are known to be taken.
};

/// A marker can arrive before its files, and a moved file is absent too. Only a record distinguishes the two. A marker
/// whose record is lost waits, and is reported, so write errors are only logged.
class ChecksumMarkers {
 public:
  struct Listing {
    std::string marker_name;
    Digest hash{};
  };

  /// The state of a record, and the file ID. A marker has one under the hash 0 during its submission, with its
  /// fingerprint.
  static constexpr std::size_t kRecordBytes = 1 + kWatchedFileIdLength;

  ChecksumMarkers(const WatchSettings& settings, FingerprintIndex records)
      : settings_(settings), records_(std::move(records)) {}

  /// Replaces the marker's previous contents. Fails with Unavailable if it is incomplete.
  Result<> load_marker(const std::string& name);
  void add_empty_marker(const std::string& name, const Digest& fingerprint) {
    markers_.try_emplace(name, ChecksumMarker{fingerprint});
  }
  ChecksumMarker* find_marker(const std::string& name);
  void erase_marker(const std::string& name);
  /// Forgets the markers at or below `name` that are no longer on the disk.
  void erase_absent_markers(const std::string& name);
  [[nodiscard]] std::vector<Listing> list_listings(const std::string& name) const;

  /// Records that `version` is about to be submitted. The spool can remove it before record_acceptance() is called.
  void start_submission(const std::string& name, const SentVersion& version);
  /// Makes each earlier start_submission() durable.
  void sync_records() { log_index_error(records_.sync_entries()); }
  void record_acceptance(const std::string& name, const SentVersion& version);
  /// Undoes start_submission() unless the version has been accepted.
  void cancel_submission(const std::string& name, const SentVersion& version);
  /// Call it if the marker that was being submitted has kept its contents, but not its fingerprint.
  void erase_marker_record(const std::string& name);
  /// Returns the IDs under which `name` was submitted for the markers that still wait.
  std::vector<std::string> list_submitted_ids(const std::string& name);
  bool has_record(const ChecksumLine& file);
  /// Call it once the marker is taken, so that a later one with the same lines waits for its own files.
  void erase_records(const std::string& marker_name, const std::vector<ChecksumLine>& files);
  /// Can drop the records that no loaded marker uses.
  void sweep_records();

 private:
  enum class Record : std::uint8_t { None, Started, Accepted };

  Record get_record(const ChecksumLine& file);
  void set_record(const ChecksumLine& file, Record record, std::string_view file_id = "");

  const WatchSettings& settings_;
  FingerprintIndex records_;
  std::map<std::string, ChecksumMarker> markers_;
  std::multimap<std::string, Listing> listings_;  // By the file's name.
};

}  // namespace crossflow
