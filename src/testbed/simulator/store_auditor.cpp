#include "testbed/simulator/store_auditor.hpp"

#include "storage/file_system/file_hash.hpp"
#include "storage/store/store_backend.hpp"

namespace crossflow {
namespace {

constexpr double kMaxRemovalDelaySeconds = 20;

std::string get_release_directory(const FileKey& key) {
  return fmt::format("{}/{}/{}", kSimulatedStoreDirectory, key.tenant, key.file_id);
}

std::uint64_t sum_file_sizes(FileSystem& file_system, const std::string& path) {
  if (const auto file = file_system.open_file(path, OpenMode::Read)) return *(*file)->get_size();
  std::uint64_t size = 0;
  for (const std::string& name : file_system.list_directory(path).value_or(std::vector<std::string>())) {
    size += sum_file_sizes(file_system, path + "/" + name);
  }
  return size;
}

}  // namespace

StoreAuditor::StoreAuditor(const HostEnvironment& environment, bool has_payload)
    : environment_(environment),
      has_payload_(has_payload),
      random_(environment.scenario.seed),
      file_system_(environment.store_disk.mount_observer()),
      power_loss_detector_(environment.store_disk.mount_file_system()) {
  environment.store_disk.set_rename_observer([this](const std::string& path) { handle_rename(path); });
}

void StoreAuditor::audit_store(TimePoint now) {
  now_ = now;
  if (power_loss_detector_->is_killed()) {
    power_loss_detector_ = environment_.store_disk.mount_file_system();
    for (const auto& [key, publication] : publications_) {
      if (const std::optional<ObservedRelease> release = read_release(key)) {
        check_unchanged(*release);
      } else if (publication.is_acknowledged) {
        report_violation(Promise::VerifiedDelivery, key, "was acknowledged, and lost in a power loss of the store");
      }
    }
  }
  while (!removals_.empty() && removals_.begin()->first <= now)
    remove_release(removals_.extract(removals_.begin()).mapped());
}

void StoreAuditor::check_acknowledgement(const FileKey& key) {
  if (!is_durably_released(key)) {
    report_violation(Promise::VerifiedDelivery, key, "is acknowledged, but is not durable in the store");
  }
  if (const auto entry = publications_.find(key); entry != publications_.end()) entry->second.is_acknowledged = true;
}

bool StoreAuditor::is_durably_released(const FileKey& key) const {
  if (removed_keys_.contains(key)) return true;
  const auto entry = publications_.find(key);
  return entry != publications_.end() &&
         environment_.store_disk.is_durable(get_release_directory(key) + "/" + entry->second.release.name);
}

std::uint64_t StoreAuditor::get_staging_bytes() const {
  return sum_file_sizes(*file_system_,
                        fmt::format("{}/{}/{}", kSimulatedStoreDirectory, kStoreStateDirectory, kStagingArea));
}

void StoreAuditor::handle_rename(std::string_view path) {
  path.remove_prefix(path.find('/') + 1);
  if (path.starts_with(kStoreStateDirectory)) return;
  const std::size_t separator = path.find('/');
  const FileKey key{std::string(path.substr(0, separator)), std::string(path.substr(separator + 1))};
  const ObservedRelease release = read_release(key).value();
  if (publications_.emplace(key, Publication{release}).second) {
    environment_.recorder.record_release(release);
  } else {
    // A power loss undid the first rename before the tenant took the file, so this completes the same release.
    check_unchanged(release);
  }
  removals_.emplace(now_ + from_seconds(kMaxRemovalDelaySeconds * random_.draw_fraction() * random_.draw_fraction()),
                    key);
}

std::optional<ObservedRelease> StoreAuditor::read_release(const FileKey& key) {
  const std::string directory = get_release_directory(key);
  const auto names = file_system_->list_directory(directory);
  if (!names) return std::nullopt;
  ObservedRelease release{key, to_run_seconds(now_)};
  if (names->size() != 1) {
    report_violation(Promise::IntactSingleRelease, key, fmt::format("has a directory of {} entries", names->size()));
    return release;
  }
  release.name = names->front();
  const std::unique_ptr<File> file = file_system_->open_file(directory + "/" + release.name, OpenMode::Read).value();
  release.size_bytes = *file->get_size();
  if (has_payload_) release.sha256 = compute_file_sha256(*file, 0, release.size_bytes).value();
  return release;
}

void StoreAuditor::check_unchanged(const ObservedRelease& release) {
  const ObservedRelease& expected = publications_.at(release.key).release;
  if (release.name != expected.name || release.size_bytes != expected.size_bytes || release.sha256 != expected.sha256) {
    report_violation(Promise::IntactSingleRelease, release.key, "changed in the store after its release");
  }
}

void StoreAuditor::remove_release(const FileKey& key) {
  const std::string directory = get_release_directory(key);
  if (!*file_system_->has_path(directory)) return;
  CROSSFLOW_CHECK(remove_tree(*file_system_, directory));
  CROSSFLOW_CHECK(file_system_->sync_directory(get_parent_path(directory)));
  publications_.erase(key);
  removed_keys_.insert(key);
}

void StoreAuditor::report_violation(Promise promise, const FileKey& key, std::string_view problem) {
  environment_.recorder.record_violation(
      promise, fmt::format("at {:.2f} s, {}/{} {}", to_run_seconds(now_), key.tenant, key.file_id, problem));
}

}  // namespace crossflow
