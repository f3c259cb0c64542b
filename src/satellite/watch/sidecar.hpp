// The JSON file beside a watched file that gives its priority, product and metadata (docs/sending.md).
#pragma once

#include "satellite/watch/fingerprint_index.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {

/// Returns the name of the file that `name` describes, or nullopt if `name` is no sidecar.
std::optional<std::string> find_sidecar_target(const WatchSettings& settings, std::string_view name);

std::string describe_used_sidecar(const WatchSettings& settings, const std::string& name);
/// Keeps a sidecar that has changed since it was read, because it may describe the next file of that name.
bool remove_sidecar(const WatchSettings& settings, const WatchedFile& file);

/// A sidecar describes one accepted file, also if it outlasts that file in a keeping watch or through a crash.
class SidecarClaims {
 public:
  static constexpr std::size_t kClaimBytes = 2 * sizeof(Digest);

  explicit SidecarClaims(FingerprintIndex index) : index_(std::move(index)) {}

  /// An error says why the file must wait.
  Result<Sidecar> read_unused_sidecar(const WatchSettings& settings, const WatchedFile& file);
  /// Records which contents the sidecar of `file` describes.
  void start_submission(const WatchedFile& file);
  void sync_claims() { log_index_error(index_.sync_entries()); }
  void end_submission(const WatchedFile& file);
  /// Keeps the claim on the sidecar of the file `name` through the next sweep.
  void mark_claim(const std::string& name, const struct stat& sidecar_status);
  void sweep_claims(const WatchSettings& settings);

 private:
  FingerprintIndex index_;  // From a sidecar's version to the version and the hash of its file, or to zeros.
  std::set<std::string> unaccepted_names_;  // Their claims can pass to another version of the file.
};

}  // namespace crossflow
