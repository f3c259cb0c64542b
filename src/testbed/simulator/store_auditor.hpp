// Watches the simulated delivery store as its tenants would, and checks that acknowledged files are durable.
#pragma once

#include <functional>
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
  /// Makes check_acknowledgement() also require a durable copy in another store.
  void require_second_copies() { requires_second_copies_ = true; }

  [[nodiscard]] bool is_released(const FileKey& key) const { return first_releases_.contains(key); }
  [[nodiscard]] bool is_durably_released(const FileKey& key) const;
  /// Returns whether the tenant has taken the file, or can see it now.
  [[nodiscard]] bool has_reached_tenant(const FileKey& key) const;
  /// Returns the total size of the files that are staged and not published.
  [[nodiscard]] std::uint64_t get_staging_bytes() const;

  /// `listener` receives the store's directory and the key, in the instant of each publication.
  using ReleaseListener = std::function<void(std::string_view, const FileKey&)>;
  void set_release_listener(ReleaseListener listener) { release_listener_ = std::move(listener); }
  /// Runs `change`, with which an operator hides or brings back published files. A hidden file still justifies an
  /// acknowledgement, because its receipt may be in transit.
  void change_volume(const std::function<void()>& change);
  /// From now on, an acknowledgement of a hidden file needs a new release.
  void expire_hidden_releases();
  /// Without its ledger record, a file ID may have a second outcome.
  void set_record_lost(const FileKey& key, bool is_lost);
  [[nodiscard]] bool is_record_lost(const FileKey& key) const { return lost_records_.contains(key); }

 private:
  struct Publication {
    std::string directory;
    bool is_acknowledged = false;
    bool is_hidden = false;
  };

  void handle_rename(const std::string& path);
  /// Returns nullopt if the file's directory is absent.
  std::optional<ObservedRelease> read_release(const FileKey& key, const std::string& directory);
  [[nodiscard]] bool has_second_copy(const FileKey& key, const Publication& publication) const;
  void check_unchanged(const ObservedRelease& release);
  void remove_release(const FileKey& key);
  void report_violation(Promise promise, const FileKey& key, std::string_view problem);

  HostEnvironment environment_;
  bool has_payload_;
  bool requires_second_copies_ = false;
  Random random_;
  TimePoint now_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<SimulatedFileSystem> power_loss_detector_;
  ReleaseListener release_listener_;
  std::map<FileKey, ObservedRelease> first_releases_;
  std::map<FileKey, Publication> publications_;
  std::multimap<TimePoint, FileKey> removals_;
  std::set<FileKey> removed_keys_;
  std::map<FileKey, std::size_t> lost_records_;  // With the number of releases since the loss.
};

}  // namespace crossflow
