#include "daemon/watch/directory_watcher.hpp"

#include <pthread.h>

#include <set>

#include "crypto/sha256.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "daemon/watch/fingerprint_index.hpp"
#include "daemon/watch/tree_monitor.hpp"

namespace crossflow {
namespace {

/// Concurrent submissions share a sync of the spool.
constexpr std::size_t kThreadCount = 16;
/// A thread that finishes finds its next file queued.
constexpr std::size_t kMaxSubmissions = 4 * kThreadCount;
/// Further files wait for a later scan.
constexpr std::size_t kMaxPendingFiles = 200'000;
/// Spaces the submissions after a refusal, so that a full spool costs the same CPU however many files wait.
constexpr Duration kRefusalSpacing = 5ms;
/// A file that was written and not closed counts as open for this long, if the kernel does not say.
constexpr Duration kPresumedWriterTimeout = 1h;

class InotifyWatcher final : public DirectoryWatcher, private TreeObserver {
 public:
  InotifyWatcher(WatchSettings settings, WatchEnvironment environment, TreeMonitor monitor, FingerprintIndex index)
      : settings_(std::move(settings)),
        environment_(std::move(environment)),
        monitor_(std::move(monitor)),
        index_(std::move(index)),
        thread_([this] { watch_directory(); }) {}

  ~InotifyWatcher() override {
    stop_source_.request_stop();
    tasks_.post_task([](TimePoint /*now*/) {});
  }

  void add_counters(IntakeCounters& counters) const override {
    counters.watch_accepted_files += accepted_count_;
    counters.watch_rejected_entries += rejected_count_;
    counters.watch_pending_files += pending_count_;
  }

 private:
  struct PendingFile {
    OptionalTime check_time;  ///< nullopt during a submission.
    std::optional<Digest> fingerprint;
    std::optional<TimePoint> unclosed_write_time;
  };
  using PendingFiles = std::map<std::string, PendingFile, std::less<>>;

  void watch_directory() {
    pthread_setname_np(pthread_self(), "watcher");
    const int descriptor = monitor_.get_descriptor();
    for (TimePoint scan_time; !stop_source_.stop_requested(); tasks_.run_tasks(TimePoint::clock::now())) {
      const bool can_add_skipped_files = has_skipped_files_ && pending_.size() < kMaxPendingFiles / 2;
      if (!monitor_.read_changes(*this) || can_add_skipped_files || TimePoint::clock::now() >= scan_time) {
        scan_tree();
        scan_time = TimePoint::clock::now() + settings_.rescan_interval;
      }
      const TimePoint now = TimePoint::clock::now();
      while (get_check_time().value_or(TimePoint::max()) <= now)
        check_file(pending_.find(schedule_.begin()->second), now);
      pending_count_ = pending_.size();
      tasks_.wait_for_input({&descriptor, 1}, get_earliest(scan_time, get_check_time()));
    }
  }

  void scan_tree() {
    has_skipped_files_ = false;
    if (monitor_.scan_tree(*this)) log_index_error(index_.sweep_fingerprints());
    std::erase_if(reported_errors_,
                  [this](const auto& entry) { return !entry.first.empty() && !read_status(entry.first); });
  }

  void on_entry(const std::string& name, Change change) override {
    if (change == Change::Removed) {
      reported_errors_.erase(name);
      return;
    }
    const TimePoint now = TimePoint::clock::now();
    auto file = pending_.find(name);
    if (file == pending_.end()) {
      const std::optional<struct stat> status = read_status(name);
      if (!status) return;
      const Digest fingerprint = compute_fingerprint(name, *status);
      if (index_.mark_fingerprint(fingerprint)) return;
      if (pending_.size() == kMaxPendingFiles) {
        has_skipped_files_ = true;
        return;
      }
      file = pending_.emplace(name, PendingFile{.fingerprint = fingerprint}).first;
      schedule_check(file, now + settings_.settle_time);
    } else if (change == Change::Closed && file->second.check_time) {
      if (const std::optional<struct stat> status = read_status(name))
        file->second.fingerprint = compute_fingerprint(name, *status);
      schedule_check(file, now + settings_.settle_time);
    }
    if (change == Change::Written) file->second.unclosed_write_time = now;
    if (change == Change::Closed) file->second.unclosed_write_time.reset();
  }

  void on_directory_error(const std::string& name, const Error& error) override { reject_entry(name, error.message); }

  /// Submits the file if it has not changed since its previous check.
  void check_file(PendingFiles::iterator file, TimePoint now) {
    schedule_check(file, std::nullopt);
    const std::optional<struct stat> status = read_status(file->first);
    const Digest fingerprint = status ? compute_fingerprint(file->first, *status) : Digest();
    if (!status || index_.mark_fingerprint(fingerprint)) {
      pending_.erase(file);
    } else if (!S_ISREG(status->st_mode)) {
      reject_entry(file->first,
                   S_ISLNK(status->st_mode) ? "symbolic links are not followed" : "it is not a regular file");
      pending_.erase(file);
    } else if (std::exchange(file->second.fingerprint, fingerprint) != fingerprint) {
      schedule_check(file, now + settings_.settle_time);
    } else {
      const std::optional<TimePoint> write_time = file->second.unclosed_write_time;
      const WatchedFile watched{file->first, fingerprint, write_time && now - *write_time < kPresumedWriterTimeout};
      ++submission_count_;
      workers_.submit_work(
          [this, watched] { return submit_watched_file(settings_, environment_, watched, stop_source_.get_token()); },
          std::bind_front(&InotifyWatcher::finish_submission, this, file));
    }
  }

  void finish_submission(PendingFiles::iterator file, const Result<>& result, TimePoint now) {
    --submission_count_;
    if (!result && result.error().code == ErrorCode::NoSpace) {
      resume_time_ = std::max(resume_time_, now) + kRefusalSpacing;
      if (!std::exchange(is_spool_full_, true)) {
        log_event(LogLevel::Warning, "watch_delayed",
                  {{"directory", settings_.directory}, {"reason", result.error().message}});
      }
    }
    if (!result && is_retryable(result.error().code)) return schedule_check(file, now + kRetryDelay);

    if (result) {
      is_spool_full_ = false;
      ++accepted_count_;
      reported_errors_.erase(file->first);
      if (!settings_.removes_files) log_index_error(index_.add_fingerprint(*file->second.fingerprint));
    }
    const std::optional<struct stat> status = read_status(file->first);
    const bool has_new_version = status && compute_fingerprint(file->first, *status) != file->second.fingerprint;
    if (has_new_version) return schedule_check(file, now);
    if (!result && status) reject_entry(file->first, result.error().message);
    pending_.erase(file);
  }

  /// Each scan tries the entry again, but one error is logged only once.
  void reject_entry(const std::string& name, const std::string& reason) {
    if (reported_errors_.size() < kMaxPendingFiles && std::exchange(reported_errors_[name], reason) == reason) return;
    ++rejected_count_;
    log_event(LogLevel::Error, "watch_entry_rejected",
              {{"path", settings_.directory + '/' + name}, {"reason", reason}});
  }

  void schedule_check(PendingFiles::iterator file, OptionalTime time) {
    if (file->second.check_time) schedule_.erase({*file->second.check_time, file->first});
    file->second.check_time = time;
    if (time) schedule_.emplace(*time, file->first);
  }

  [[nodiscard]] OptionalTime get_check_time() const {
    if (schedule_.empty() || submission_count_ == kMaxSubmissions) return std::nullopt;
    return std::max(schedule_.begin()->first, resume_time_);
  }

  [[nodiscard]] std::optional<struct stat> read_status(const std::string& name) const {
    struct stat status{};
    return lstat((settings_.directory + '/' + name).c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
  }

  static void log_index_error(const Result<>& result) {
    if (!result) log_event(LogLevel::Warning, "watch_index_failed", {{"error", result.error().message}});
  }

  const WatchSettings settings_;
  const WatchEnvironment environment_;
  TreeMonitor monitor_;
  FingerprintIndex index_;
  PendingFiles pending_;
  std::set<std::pair<TimePoint, std::string_view>> schedule_;  // The names are keys of pending_.
  std::map<std::string, std::string> reported_errors_;
  std::size_t submission_count_ = 0;
  TimePoint resume_time_;
  bool has_skipped_files_ = false;
  bool is_spool_full_ = false;
  std::atomic<std::uint64_t> accepted_count_ = 0;
  std::atomic<std::uint64_t> rejected_count_ = 0;
  std::atomic<std::uint64_t> pending_count_ = 0;

  std::stop_source stop_source_;
  TaskQueue tasks_;
  WorkerPool workers_{kThreadCount, tasks_};
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<DirectoryWatcher>> DirectoryWatcher::start(const WatchSettings& settings,
                                                                  const WatchEnvironment& environment) {
  const std::string index_name = to_hex(compute_sha256(as_byte_view(settings.tenant + '/' + settings.directory)));
  ASSIGN_OR_RETURN(FingerprintIndex index,
                   FingerprintIndex::open(get_posix_file_system(), environment.index_directory + '/' + index_name));
  ASSIGN_OR_RETURN(TreeMonitor monitor, TreeMonitor::open(settings.directory, settings.ignore_patterns));
  return std::make_unique<InotifyWatcher>(settings, environment, std::move(monitor), std::move(index));
}

}  // namespace crossflow
