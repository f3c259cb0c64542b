// Watches the simulated delivery store as its tenants would, and checks that acknowledged files are durable.
#pragma once

#include <map>
#include <set>

#include "testbed/simulator/simulated_host.hpp"

namespace crossflow {

/// Reads each file in the instant of its publication, and removes it after a random delay. The removal is synced, as
/// docs/guarantees.md requires of tenants.
class StoreAuditor {
 public:
  StoreAuditor(const HostEnvironment& environment, bool has_payload);

  /// Call before each step, and again before check_acknowledgement(). Audits the store if it has lost power, and
  /// removes the files that are due.
  void audit_store(TimePoint now);
  /// Records a violation unless the file would survive a power loss now, or its tenant has taken it.
  void check_acknowledgement(const FileKey& key);

  [[nodiscard]] bool is_released(const FileKey& key) const {
    return publications_.contains(key) || removed_keys_.contains(key);
  }
  [[nodiscard]] bool is_durably_released(const FileKey& key) const;
  /// Returns the total size of the files that are staged and not published.
  [[nodiscard]] std::uint64_t get_staging_bytes() const;

 private:
  struct Publication {
    ObservedRelease release;
    bool is_acknowledged = false;
  };

  void handle_rename(std::string_view path);
  /// Returns nullopt if the file's directory is absent.
  std::optional<ObservedRelease> read_release(const FileKey& key);
  void check_unchanged(const ObservedRelease& release);
  void remove_release(const FileKey& key);
  void report_violation(Promise promise, const FileKey& key, std::string_view problem);

  HostEnvironment environment_;
  bool has_payload_;
  Random random_;
  TimePoint now_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<SimulatedFileSystem> power_loss_detector_;
  std::map<FileKey, Publication> publications_;
  std::multimap<TimePoint, FileKey> removals_;
  std::set<FileKey> removed_keys_;
};

}  // namespace crossflow
