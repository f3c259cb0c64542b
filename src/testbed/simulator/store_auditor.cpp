#include "testbed/simulator/store_auditor.hpp"

#include "base/file_system/file_hash.hpp"
#include "ground/content/blob_store.hpp"

namespace crossflow {
namespace {

constexpr double kMaxRemovalDelaySeconds = 20;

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
      if (publication.is_hidden) continue;
      if (const std::optional<ObservedRelease> release = read_release(key, publication.directory)) {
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
  const auto entry = publications_.find(key);
  if (entry == publications_.end()) return;
  entry->second.is_acknowledged = true;
  if (requires_second_copies_ && !has_second_copy(key, entry->second))
    report_violation(Promise::VerifiedDelivery, key, "is acknowledged, but has no durable second copy");
}

bool StoreAuditor::has_second_copy(const FileKey& key, const Publication& publication) const {
  for (std::size_t index = 0; index < environment_.store_count; ++index) {
    const std::string store = get_simulated_store_directory(index);
    if (publication.directory.starts_with(store + "/")) continue;
    const std::string area = fmt::format("{}/{}/{}/{}/", store, kStoreStateDirectory, kObjectArea, key.tenant);
    for (const std::string& name : file_system_->list_directory(area).value_or(std::vector<std::string>())) {
      if (!name.starts_with(key.file_id + ".") || !environment_.store_disk.is_durable(area + name)) continue;
      const std::unique_ptr<File> file = file_system_->open_file(area + name, OpenMode::Read).value();
      if (compute_file_sha256(*file, 0, *file->get_size()).value() == first_releases_.at(key).sha256) return true;
    }
  }
  return false;
}

bool StoreAuditor::is_durably_released(const FileKey& key) const {
  if (removed_keys_.contains(key)) return true;
  const auto entry = publications_.find(key);
  return entry != publications_.end() &&
         (entry->second.is_hidden ||
          environment_.store_disk.is_durable(entry->second.directory + "/" + first_releases_.at(key).name));
}

bool StoreAuditor::has_reached_tenant(const FileKey& key) const {
  const auto entry = publications_.find(key);
  return removed_keys_.contains(key) ||
         (entry != publications_.end() && *file_system_->has_path(entry->second.directory));
}

std::uint64_t StoreAuditor::get_staging_bytes() const {
  std::uint64_t size = 0;
  for (std::size_t index = 0; index < environment_.store_count; ++index) {
    size += sum_file_sizes(*file_system_, fmt::format("{}/{}/{}", get_simulated_store_directory(index),
                                                      kStoreStateDirectory, kStagingArea));
  }
  return size;
}

void StoreAuditor::change_volume(const std::function<void()>& change) {
  std::set<FileKey> visible_keys;
  for (const auto& [key, publication] : publications_) {
    if (*file_system_->has_path(publication.directory)) visible_keys.insert(key);
  }
  change();
  for (auto& [key, publication] : publications_) {
    const bool is_visible = *file_system_->has_path(publication.directory);
    if (is_visible == visible_keys.contains(key)) continue;
    publication.is_hidden = !is_visible;
    if (is_visible) removals_.emplace(now_, key);
  }
}

void StoreAuditor::expire_hidden_releases() {
  std::erase_if(publications_, [](const auto& entry) { return entry.second.is_hidden; });
}

void StoreAuditor::set_record_lost(const FileKey& key, bool is_lost) {
  lost_records_.erase(key);
  if (is_lost) lost_records_.emplace(key, 0);
}

void StoreAuditor::handle_rename(const std::string& path) {
  // Only a release has the form STORE/TENANT/FILE_ID.
  if (std::ranges::count(path, '/') != 2 || path.find(kStoreStateDirectory) != std::string::npos) return;
  const std::size_t first = path.find('/');
  const std::size_t second = path.rfind('/');
  const FileKey key{path.substr(first + 1, second - first - 1), path.substr(second + 1)};
  if (release_listener_) release_listener_(std::string_view(path).substr(0, first), key);
  const ObservedRelease release = read_release(key, path).value();
  const bool is_first = first_releases_.emplace(key, release).second;
  Publication& publication = publications_[key];
  // If a power loss undid a rename before the tenant took the file, this one completes the same release.
  const bool is_new = publication.directory != path || publication.is_hidden;
  if (is_new) publication = {path};
  if (is_first || (is_new && !(is_record_lost(key) && ++lost_records_[key] == 1))) {
    environment_.recorder.record_release(release);
  } else {
    check_unchanged(release);
  }
  removals_.emplace(now_ + from_seconds(kMaxRemovalDelaySeconds * random_.draw_fraction() * random_.draw_fraction()),
                    key);
}

std::optional<ObservedRelease> StoreAuditor::read_release(const FileKey& key, const std::string& directory) {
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
  const ObservedRelease& expected = first_releases_.at(release.key);
  if (release.name != expected.name || release.size_bytes != expected.size_bytes || release.sha256 != expected.sha256) {
    report_violation(Promise::IntactSingleRelease, release.key, "changed in the store after its release");
  }
}

void StoreAuditor::remove_release(const FileKey& key) {
  if (!publications_.contains(key)) return;
  const std::string directory = publications_.at(key).directory;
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
