// Observes directory stores with inotify. The kernel queues an event inside the rename that publishes a file, so the
// event is readable before any receipt for the file exists.
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <set>

#include "ground/store/delivery_store.hpp"
#include "testbed/emulator/store_observer.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// Returns nothing for a path that is no directory, or that has been removed meanwhile.
std::vector<std::string> list_entries(const fs::path& directory) {
  return get_posix_file_system().list_directory(directory).value_or(std::vector<std::string>());
}

std::uint64_t sum_allocated_bytes(const fs::path& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return status.st_blocks * S_BLKSIZE;
  std::uint64_t total = 0;
  for (const std::string& name : list_entries(path)) total += sum_allocated_bytes(path / name);
  return total;
}

/// A release that cannot be read has no hash, which the promise checker reports.
void inspect_release(const fs::path& directory, ObservedRelease& release) {
  release.name = fmt::to_string(fmt::join(list_entries(directory), ", "));
  if (const auto file = get_posix_file_system().open_file(directory / release.name, OpenMode::Read)) {
    std::ignore = hash_released_file(**file, release);
  }
}

/// The usual case locks the tenant's directory, which the ground nodes need too, only once.
Result<> remove_release(const fs::path& directory, const std::string& name) {
  if (::unlink((directory / name).c_str()) == 0 && ::rmdir(directory.c_str()) == 0) return {};
  return remove_tree(get_posix_file_system(), directory);
}

class DirectoryObserver final : public StoreObserver {
 public:
  explicit DirectoryObserver(const RunContext& context) : context_(context) {}

  Result<> watch_tenants() {
    inotify_ = FileDescriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    if (!inotify_) return make_errno_error(ErrorCode::Io, "cannot create an inotify instance");
    for (const fs::path location : context_.deployment.store_locations) {
      for (const auto& [tenant, policy] : context_.scenario.policy) {
        const fs::path directory = location / tenant;
        // A ground node may not have created `location` yet.
        RETURN_IF_ERROR(create_directories(get_posix_file_system(), directory));
        const int watch = ::inotify_add_watch(inotify_.get(), directory.c_str(), IN_CREATE | IN_MOVED_TO);
        if (watch < 0) return make_errno_error(ErrorCode::Io, "cannot watch {} with inotify", directory.string());
        tenant_directories_[watch] = directory;
      }
    }
    return {};
  }

  void start_observing() override {
    context_.loop.watch_descriptor(inotify_.get(), [this] { read_events(); });
    context_.loop.schedule_periodic_task(0, get_sample_interval_s(context_.scenario), [this] {
      if (context_.loop.get_time_s() < context_.scenario.get_end_s()) sample_staging();
    });
  }

  void find_release(RowIndex /*row*/) override { read_events(); }

  void scan_store() override {
    for (const fs::path location : context_.deployment.store_locations) {
      for (const std::string& tenant : list_entries(location)) {
        if (tenant == kStoreStateDirectory) continue;
        for (const std::string& file_id : list_entries(location / tenant)) handle_release(location / tenant / file_id);
      }
    }
    sample_staging();
  }

  [[nodiscard]] bool is_idle() const override { return pending_count_ == 0; }

 private:
  void read_events() {
    alignas(inotify_event) char buffer[16 << 10];
    for (ssize_t size = 0; (size = ::read(inotify_.get(), buffer, sizeof(buffer))) > 0;) {
      for (const char* cursor = buffer; cursor < buffer + size;) {
        const auto* event = reinterpret_cast<const inotify_event*>(cursor);
        if ((event->mask & IN_Q_OVERFLOW) != 0) scan_store();
        if (event->len > 0) handle_release(tenant_directories_.at(event->wd) / event->name);
        cursor += sizeof(inotify_event) + event->len;
      }
    }
  }

  /// A scan and an event may both report one release, the second possibly after its removal.
  void handle_release(const fs::path& directory) {
    if (std::error_code error; !fs::exists(directory, error) || !known_directories_.insert(directory).second) return;
    const ObservedRelease sighting{{directory.parent_path().filename(), directory.filename()},
                                   context_.loop.get_time_s()};
    if (context_.options.keeps_running && !context_.scenario.find_row(sighting.key.tenant, sighting.key.file_id)) {
      for (const std::string& name : list_entries(directory))
        fmt::print("Delivered: {}\n", (directory / name).string());
      std::fflush(stdout);
      return;
    }
    ++pending_count_;
    context_.loop.get_disk_executor().submit_work(
        [this, directory, sighting] { return consume_release(directory, sighting); },
        [this, directory, sighting](const Result<>& result, TimePoint /*now*/) {
          --pending_count_;
          if (!result) return context_.loop.abort_run(result.error());
          if (!context_.is_release_removable(sighting.key)) return;
          known_directories_.erase(directory);
          handle_release(directory);  // Finds a second release that followed the removal.
        });
  }

  /// Runs on a worker.
  [[nodiscard]] Result<> consume_release(const fs::path& directory, ObservedRelease release) const {
    const bool keeps_files = !context_.is_release_removable(release.key);
    inspect_release(directory, release);
    if (keeps_files) release.path = (directory / release.name).lexically_relative(context_.deployment.output_directory);
    context_.recorder.record_release(release);
    return keeps_files ? Result<>() : remove_release(directory, release.name);
  }

  void sample_staging() {
    ++pending_count_;
    const auto measure_staging = [this, time_s = context_.loop.get_time_s()] {
      StagingSample sample{time_s};
      for (const fs::path location : context_.deployment.store_locations) {
        sample.staging_bytes += sum_allocated_bytes(location / kStoreStateDirectory / "staging");
      }
      return sample;
    };
    context_.loop.get_disk_executor().submit_work(measure_staging, [this](StagingSample sample, TimePoint /*now*/) {
      --pending_count_;
      context_.recorder.record_staging(sample);
    });
  }

  RunContext context_;
  FileDescriptor inotify_;
  std::map<int, fs::path> tenant_directories_;
  std::set<std::string> known_directories_;  // Seen, and not yet removed.
  std::size_t pending_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<StoreObserver>> open_directory_observer(const RunContext& context) {
  auto observer = std::make_unique<DirectoryObserver>(context);
  RETURN_IF_ERROR(observer->watch_tenants());
  return observer;
}

}  // namespace crossflow
