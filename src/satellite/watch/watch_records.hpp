// What a watch knows about its files, beyond the tree itself. Each `name` is relative to the watched directory.
#pragma once

#include "satellite/watch/completion_rules.hpp"
#include "satellite/watch/pending_receipts.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/sidecar.hpp"

namespace crossflow {

struct WatchRecords {
  static Result<WatchRecords> open(const WatchSettings& settings, const WatchEnvironment& environment);

  /// Only the spool can show that a file is safe elsewhere, so this is false for each file that is to be removed.
  bool is_sent(const std::string& name, const struct stat& status);
  bool detect_loss(const std::string& name, const struct stat& status);
  bool is_declared(const std::string& name, const struct stat& status) {
    return declarations.mark_fingerprint(compute_fingerprint(name, status)) != nullptr;
  }
  tl::expected<CompletionStatement, DeferralCause> find_statement(const std::string& name, const struct stat& status);
  /// A marker states that one version of a kept file is finished. After this call, it covers no other version.
  void record_marker_use(const WatchedFile& file);
  /// Returns nullptr unless this version has been read.
  ChecksumMarker* find_checksum_marker(const std::string& name, const struct stat& status);

  const WatchSettings& settings;
  SentFiles sent_files;
  PendingReceipts receipts;
  FingerprintIndex declarations;  ///< Of `fleet send-watched`. Also has the markers that have been ahead of the clock.
  FingerprintIndex marker_times;  ///< From the name of each kept file to the marker_time with which it was sent.
  ChecksumMarkers checksums;
  SidecarClaims sidecars;
  std::set<std::string> damaged_names;  ///< Of the transfers whose spooled copy an original could replace.
};

}  // namespace crossflow
