#include "daemon/watch/watch_session.hpp"

#include <set>

#include "crypto/sha256.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "daemon/watch/entry_rules.hpp"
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
/// A file that is declared finished, but was written and not closed, counts as open for this long if the kernel does
/// not say. The limit exists because truncate(2) is a write without a close.
constexpr Duration kPresumedWriterTimeout = 1h;
/// Limits settle_time for a file that its producer has renamed or marked.
constexpr Duration kDeclaredSettleTime = 1s;
constexpr Duration kRootCheckInterval = 1s;
constexpr const char* kUndeclaredReason =
    "the node has seen neither a rename nor a marker since its last write; rename it, create NAME.done, run "
    "'crossflow fleet send-watched', or set the watch's key completion";

class WatchSession final : private TreeObserver {
 public:
  /// `settings.directory` must be a canonical path.
  WatchSession(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
               TreeMonitor monitor, FingerprintIndex index)
      : settings_(settings),
        environment_(environment),
        status_(status),
        monitor_(std::move(monitor)),
        index_(std::move(index)) {}

  ~WatchSession() override {
    stop_source_.request_stop();
    status_.erase_entries("");
    status_.pending_count = 0;
  }

  void run(const std::string& configured_path, const std::stop_token& stop_token) {
    const std::stop_callback wake_loop(stop_token, [this] { tasks_.post_task([](TimePoint /*now*/) {}); });
    const int descriptor = monitor_.get_descriptor();
    for (TimePoint scan_time; !stop_token.stop_requested() && monitor_.has_root_at(configured_path);) {
      tasks_.run_tasks(TimePoint::clock::now());
      for (const std::string& name : status_.take_declared_names()) declare_finished(name);
      const bool can_add_skipped_files = has_skipped_files_ && pending_.size() < kMaxPendingFiles / 2;
      if (!monitor_.read_changes(*this) || can_add_skipped_files || TimePoint::clock::now() >= scan_time) {
        scan_tree();
        scan_time = TimePoint::clock::now() + settings_.rescan_interval;
      }
      const TimePoint now = TimePoint::clock::now();
      while (get_check_time().value_or(TimePoint::max()) <= now)
        check_entry(pending_.find(schedule_.begin()->second), now);
      status_.pending_count = pending_.size();
      tasks_.wait_for_input({&descriptor, 1}, get_earliest(now + kRootCheckInterval, get_check_time()));
    }
  }

 private:
  struct PendingEntry {
    OptionalTime check_time;  ///< nullopt during a submission.
    Duration settle_time;     ///< How long the entry must keep its fingerprint.
    std::optional<Digest> fingerprint;
    OptionalTime unclosed_write_time;
    bool is_renamed = false;          ///< It was renamed, and not written since.
    bool is_declared = false;         ///< An operator has called it finished, and it was not written since.
    bool has_scanned_target = false;  ///< For a marker.
  };
  using PendingEntries = std::map<std::string, PendingEntry, std::less<>>;
  using Entry = PendingEntries::iterator;

  void scan_tree() {
    has_skipped_files_ = false;
    if (!settings_.removes_files) damaged_names_ = environment_.list_failed_names(settings_.tenant);
    if (monitor_.scan_entry("", *this) && !settings_.removes_files) log_index_error(index_.sweep_fingerprints());
    for (const std::string& name : status_.list_names()) {
      if (!read_entry_status(settings_, name)) status_.erase_entry(name);
    }
  }

  void on_entry(const std::string& name, Change change) override {
    if (change == Change::Removed) {
      status_.erase_entry(name);
      return status_.erase_entries(name + '/');
    }
    status_.erase_entry(get_parent_name(name));  // That directory is not empty.
    if (change == Change::Found && !pending_.contains(name) &&
        !needs_processing(name, read_entry_status(settings_, name)))
      return;
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    PendingEntry& state = entry->second;
    const TimePoint now = TimePoint::clock::now();
    // A write costs no system call here. The next close or check finds the new fingerprint.
    if (change == Change::Written) return record_write(state, now);
    if (change == Change::Closed) {
      state.unclosed_write_time.reset();
      state.fingerprint.reset();
    }
    restart_if_changed(entry, read_entry_status(settings_, name), now);
  }

  void on_renamed_entry(const std::string& name, const std::string& previous_name) override {
    // The renames of GuardedFile say nothing about the producer.
    if (find_name_before_removal(name)) return;
    if (find_name_before_removal(previous_name)) return on_entry(name, Change::Touched);
    status_.erase_entry(get_parent_name(name));
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    const auto previous = pending_.find(previous_name);
    entry->second = {
        .check_time = entry->second.check_time,
        .settle_time = get_declared_settle_time(),
        .unclosed_write_time = previous == pending_.end() ? std::nullopt : previous->second.unclosed_write_time,
        .is_renamed = true};
    const TimePoint now = TimePoint::clock::now();
    if (previous != pending_.end() && previous->second.check_time && !read_entry_status(settings_, previous_name))
      schedule_check(previous, now);
    restart_if_changed(entry, read_entry_status(settings_, name), now);
  }

  void on_directory(const std::string& name, const Result<>& result, bool is_new_and_empty) override {
    if (result) {
      status_.erase_entry(name + '/');
    } else {
      status_.record_entry(name + '/', EntryState::Rejected, result.error().message);
    }
    status_.erase_entry(get_parent_name(name));
    if (is_new_and_empty && !name.empty()) on_entry(name, Change::Touched);
  }

  void declare_finished(const std::string& name) {
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    entry->second.is_declared = true;
    restart_if_changed(entry, read_entry_status(settings_, name), TimePoint::clock::now());
  }

  /// Returns the existing or the new entry, or pending_.end() if there is no room.
  Entry add_entry(const std::string& name) {
    if (const auto entry = pending_.find(name); entry != pending_.end()) return entry;
    if (pending_.size() == kMaxPendingFiles) {
      has_skipped_files_ = true;
      return pending_.end();
    }
    const Duration settle_time = get_settle_time();
    const auto entry = pending_.emplace(name, PendingEntry{.settle_time = settle_time}).first;
    schedule_check(entry, TimePoint::clock::now() + settle_time);
    return entry;
  }

  void record_write(PendingEntry& state, TimePoint now) const {
    state.unclosed_write_time = now;
    state.is_renamed = state.is_declared = false;
    state.settle_time = get_settle_time();
  }

  /// Starts the settle time again, and returns true, if the entry has a new fingerprint.
  bool restart_if_changed(Entry entry, const std::optional<struct stat>& status, TimePoint now) {
    if (!status || !entry->second.check_time) return false;
    const Digest fingerprint = compute_fingerprint(entry->first, *status);
    if (std::exchange(entry->second.fingerprint, fingerprint) == fingerprint) return false;
    entry->second.has_scanned_target = false;
    schedule_check(entry, now + entry->second.settle_time);
    return true;
  }

  /// Returns false if the entry is absent, ignored, already sent or not declared finished, and records the reason.
  bool needs_processing(const std::string& name, const std::optional<struct stat>& status) {
    if (!status) return false;
    if (!settings_.removes_files && index_.mark_fingerprint(compute_fingerprint(name, *status)))
      return damaged_names_.contains(name);
    if (is_ignored(settings_, name)) {
      status_.record_entry(name, EntryState::Ignored, "its name matches a pattern of the key ignore");
      return false;
    }
    if (!settings_.accepts_markers() || !S_ISREG(status->st_mode) || find_marker_target(settings_, name) ||
        find_name_before_removal(name) || has_observed_declaration(name) ||
        has_current_marker(settings_, name, *status))
      return true;
    if (settings_.completion == CompletionMode::Observed) {
      status_.record_entry(name, EntryState::Undeclared, kUndeclaredReason);
    } else {
      status_.record_entry(name, EntryState::Waiting,
                           fmt::format("no marker {} has been created since its last write", settings_.marker));
    }
    return false;
  }

  [[nodiscard]] bool has_observed_declaration(const std::string& name) const {
    const auto entry = pending_.find(name);
    if (entry == pending_.end()) return false;
    return entry->second.is_declared || (settings_.completion == CompletionMode::Observed && entry->second.is_renamed);
  }

  /// Runs once the entry's settle time has passed.
  void check_entry(Entry entry, TimePoint now) {
    const std::string& name = entry->first;
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    const bool has_changed = restart_if_changed(entry, status, now);
    if (status && S_ISDIR(status->st_mode) && !is_ignored(settings_, name)) {
      if (std::error_code error; !has_changed && std::filesystem::is_empty(settings_.directory + '/' + name, error))
        status_.record_entry(name, EntryState::Ignored, "an empty directory is not sent");
      return erase_entry(entry);
    }
    if (has_changed) return;
    if (!status || !needs_processing(name, status)) return erase_entry(entry);
    if (S_ISLNK(status->st_mode)) return reject_entry(entry, "symbolic links are not followed");
    if (!S_ISREG(status->st_mode)) return reject_entry(entry, "it is not a regular file");
    if (const std::optional<std::string> original = find_name_before_removal(name)) {
      const Result<> result =
          rename_without_replacing(settings_.directory + '/' + name, settings_.directory + '/' + *original);
      if (result) on_renamed_entry(*original, "");  // Only a finished file gets such a name.
      return result ? erase_entry(entry)
                    : reject_entry(entry, "its removal was interrupted: " + result.error().message);
    }
    if (const std::optional<std::string> target = find_marker_target(settings_, name)) {
      // A marker goes last, so that it still exists after a restart for the files that remain.
      schedule_check(entry, now + get_declared_settle_time());
      if (!std::exchange(entry->second.has_scanned_target, true)) monitor_.scan_entry(*target, *this);
      if (has_skipped_files_ || has_entry_within(pending_, *target, name)) return;
      if (status_.has_rejected_entry(*target, name)) return erase_entry(entry);
    }
    start_submission(entry, compute_fingerprint(name, *status), now);
  }

  void start_submission(Entry entry, const Digest& fingerprint, TimePoint now) {
    const PendingEntry& state = entry->second;
    WatchedFile file{entry->first, fingerprint, find_marker_target(settings_, entry->first).has_value()};
    if (state.is_renamed || state.is_declared || settings_.completion != CompletionMode::Close)
      file.presumed_writer = WriterState::Absent;
    if (state.unclosed_write_time && now - *state.unclosed_write_time < kPresumedWriterTimeout)
      file.presumed_writer = WriterState::Present;
    schedule_check(entry, std::nullopt);
    ++submission_count_;
    workers_.submit_work(
        [this, file] { return submit_watched_file(settings_, environment_, file, stop_source_.get_token()); },
        std::bind_front(&WatchSession::finish_submission, this, entry, fingerprint));
  }

  void finish_submission(Entry entry, const Digest& fingerprint, const Result<WatchOutcome>& outcome, TimePoint now) {
    --submission_count_;
    const std::string& name = entry->first;
    schedule_check(entry, now + kRetryDelay);
    if (!outcome && is_retryable(outcome.error().code)) return delay_submissions(name, outcome.error(), now);
    if (outcome == WatchOutcome::Unfinished)
      return status_.record_entry(name, EntryState::Waiting, "it is open for writing, or has just changed");
    if (outcome) {
      is_delayed_ = false;
      if (outcome != WatchOutcome::Skipped) ++status_.accepted_count;
      damaged_names_.erase(name);
      status_.erase_entry(name);
      if (!settings_.removes_files) log_index_error(index_.add_fingerprint(fingerprint));
    }
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    entry->second.fingerprint = fingerprint;
    if (!outcome && status) status_.record_entry(name, EntryState::Rejected, outcome.error().message);
    if (restart_if_changed(entry, status, now)) return;
    // A scan would not know of the declaration.
    if (!outcome && status && has_observed_declaration(name))
      return schedule_check(entry, now + settings_.rescan_interval);
    erase_entry(entry);
  }

  void delay_submissions(const std::string& name, const Error& refusal, TimePoint now) {
    resume_time_ = std::max(resume_time_, now) + kRefusalSpacing;
    if (std::exchange(is_delayed_, true)) return;
    status_.record_entry(name, EntryState::Waiting, refusal.message);
    log_event(LogLevel::Warning, "watch_delayed", {{"directory", settings_.directory}, {"reason", refusal.message}});
  }

  void reject_entry(Entry entry, const std::string& reason) {
    status_.record_entry(entry->first, EntryState::Rejected, reason);
    erase_entry(entry);
  }

  void erase_entry(Entry entry) {
    schedule_check(entry, std::nullopt);
    pending_.erase(entry);
  }

  void schedule_check(Entry entry, OptionalTime time) {
    if (entry->second.check_time) schedule_.erase({*entry->second.check_time, entry->first});
    entry->second.check_time = time;
    if (time) schedule_.emplace(*time, entry->first);
  }

  [[nodiscard]] OptionalTime get_check_time() const {
    if (schedule_.empty() || submission_count_ == kMaxSubmissions) return std::nullopt;
    return std::max(schedule_.begin()->first, resume_time_);
  }

  [[nodiscard]] Duration get_settle_time() const {
    return settings_.completion == CompletionMode::Close ? settings_.settle_time : get_declared_settle_time();
  }

  [[nodiscard]] Duration get_declared_settle_time() const {
    return std::min(settings_.settle_time, kDeclaredSettleTime);
  }

  static void log_index_error(const Result<>& result) {
    if (!result) log_event(LogLevel::Warning, "watch_index_failed", {{"error", result.error().message}});
  }

  const WatchSettings& settings_;
  const WatchEnvironment& environment_;
  WatchStatus& status_;
  TreeMonitor monitor_;
  FingerprintIndex index_;  // Unused if files are removed, because only the spool can show that one is safe elsewhere.
  std::set<std::string> damaged_names_;  // Of the transfers whose spooled copy an original could replace.
  PendingEntries pending_;
  std::set<std::pair<TimePoint, std::string_view>> schedule_;  // The names are keys of pending_.
  std::size_t submission_count_ = 0;
  TimePoint resume_time_;
  bool has_skipped_files_ = false;
  bool is_delayed_ = false;

  std::stop_source stop_source_;
  TaskQueue tasks_;
  WorkerPool workers_{kThreadCount, tasks_};
};

}  // namespace

Result<> run_watch_session(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
                           const std::stop_token& stop_token, const std::function<void()>& on_open) {
  WatchSettings resolved = settings;
  resolved.directory = resolve_links(settings.directory);
  ASSIGN_OR_RETURN(TreeMonitor monitor,
                   TreeMonitor::open(resolved.directory, std::bind_front(is_ignored, std::cref(resolved))));
  const std::string index_name = to_hex(compute_sha256(as_byte_view(resolved.tenant + '/' + resolved.directory)));
  const std::string index_path = environment.index_directory + '/' + index_name;
  ASSIGN_OR_RETURN(FingerprintIndex index, FingerprintIndex::open(get_posix_file_system(), index_path));
  std::ignore = get_posix_file_system().remove_path(index_path + ".names");  // Earlier versions wrote it.
  std::optional<WatchSession> session;
  try {
    session.emplace(resolved, environment, status, std::move(monitor), std::move(index));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::Unavailable, "cannot start a thread for {}: {}", settings.directory, error.what());
  }
  on_open();
  session->run(settings.directory, stop_token);
  return {};
}

}  // namespace crossflow
