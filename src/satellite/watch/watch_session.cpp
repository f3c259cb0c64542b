#include "satellite/watch/watch_session.hpp"

#include <set>

#include "api/common/guarded_file.hpp"
#include "api/common/trusted_path.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "satellite/watch/declarations.hpp"
#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/pending_receipts.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/temporary_files.hpp"
#include "satellite/watch/tree_monitor.hpp"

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
    "'crossflow fleet send-watched', or set the watch's key completion. rsync needs --times";
constexpr const char* kPartialFileReason =
    "its modification time is 0, or 1980 on FAT, which rsync gives a partial file; finish the copy, or create "
    "NAME.done";
constexpr const char* kAmbiguousMarkerReason =
    "its marker may precede its last write, because their attributes or the clock have changed; create the marker "
    "again, or run 'crossflow fleet send-watched'";

/// Returns true if a volume with timestamps in whole seconds can still give `time` to a write. FAT rounds down to 2 s.
bool is_current_coarse_time(const timespec& time) {
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - to_duration(time);
  return time.tv_nsec == 0 && age >= 0s && age < 2100ms;
}

class WatchSession final : private TreeObserver {
 public:
  /// `settings.directory` must be a canonical path.
  WatchSession(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
               TreeMonitor monitor, SentFiles sent_files, PendingReceipts receipts, FingerprintIndex declaration_index)
      : settings_(settings),
        environment_(environment),
        status_(status),
        monitor_(std::move(monitor)),
        sent_files_(std::move(sent_files)),
        receipts_(std::move(receipts)),
        declarations_(settings, std::move(declaration_index)) {}

  ~WatchSession() override {
    stop_source_.request_stop();
    status_.erase_entries("");
    status_.pending_count = 0;
  }

  void run(const std::string& configured_path, const std::stop_token& stop_token) {
    const std::stop_callback wake_loop(stop_token, [this] { tasks_.post_task([](TimePoint /*now*/) {}); });
    for (TimePoint scan_time; !stop_token.stop_requested() && monitor_.has_root_at(configured_path);) {
      tasks_.run_tasks(TimePoint::clock::now());
      // An entry is checked only after all events up to the end of its settle time have been read.
      const TimePoint read_time = TimePoint::clock::now();
      const bool can_add_skipped_files = has_skipped_files_ && pending_.size() < kMaxPendingFiles / 2;
      const bool has_spool_opened = awaits_spool_ && list_failed_names(environment_, settings_.tenant);
      std::optional<DeclarationRequest> request = status_.take_request();
      if (!read_changes() || request || can_add_skipped_files || has_spool_opened ||
          TimePoint::clock::now() >= scan_time) {
        if (request) {
          request->file_count.set_value(scan_and_declare_files(*request));
        } else {
          scan_tree();
        }
        scan_time = TimePoint::clock::now() + settings_.rescan_interval;
      }
      const TimePoint now = TimePoint::clock::now();
      while (get_check_time().value_or(TimePoint::max()) <= read_time)
        check_entry(pending_.find(schedule_.begin()->second), now);
      status_.pending_count = pending_.size();
      tasks_.wait_for_input(monitor_.get_descriptors(),
                            get_earliest(unsaved_names_.empty() ? now + kRootCheckInterval : now, get_check_time()));
    }
    // The first call finds the last declarations, and the second saves them for the next start.
    read_changes();
    read_changes();
    for (const auto& [name, state] : pending_) save_marker_order(name);
  }

 private:
  struct PendingEntry {
    OptionalTime check_time;  ///< nullopt during a submission.
    Duration settle_time;     ///< How long the entry must keep its fingerprint.
    std::optional<Digest> fingerprint;
    std::optional<Digest> stable_fingerprint;  ///< Of the same version.
    OptionalTime unclosed_write_time;
    bool is_renamed = false;  ///< It was renamed, and not written since.
    /// A marker or an operator has called it finished, and it was not written since.
    bool is_declared = false;
    bool has_scanned_target = false;  ///< For a marker.
    /// A writer has closed it. A write through a mapping need not change the fingerprint.
    bool is_rewritten = false;
    std::optional<FileVersion> declared_version;  ///< What is_renamed and is_declared apply to.
    std::optional<Digest> content_hash;           ///< Of the file with `fingerprint`.
    /// Orders its last write or rename, or a marker's last event, within a clock tick. 0 if none was seen.
    std::uint64_t event_number = 0;
  };
  using PendingEntries = std::map<std::string, PendingEntry, std::less<>>;
  using Entry = PendingEntries::iterator;

  /// Returns false if the kernel has dropped events.
  bool read_changes() {
    std::set<std::string> names = std::exchange(unsaved_names_, {});
    applied_markers_.clear();
    declarations_.write_missing_entries();
    temporary_files_.record_read_time();
    const bool is_complete = monitor_.read_changes(*this);
    if (!is_complete) {
      log_event(LogLevel::Warning, "watch_events_dropped", {{"directory", settings_.directory}});
      // Any file can have been written. A saved declaration remains, because it names a fingerprint.
      for (auto& [name, state] : pending_) state.is_renamed = state.is_declared = false;
      temporary_files_.erase_all_files();
      finished_directories_.clear();
    }
    for (const std::string& name : names) {
      if (has_observed_declaration(name) && !unsaved_names_.contains(name)) {
        const PendingEntry& state = pending_.at(name);
        if (state.fingerprint) declarations_.add_fingerprint(*state.fingerprint);
        if (state.fingerprint && state.stable_fingerprint) declarations_.add_fingerprint(*state.stable_fingerprint);
      }
    }
    return is_complete;
  }

  void scan_tree() {
    has_skipped_files_ = false;
    if (!settings_.removes_files) {
      const Result<std::set<std::string>> failed_names = list_failed_names(environment_, settings_.tenant);
      damaged_names_ = failed_names.value_or(damaged_names_);
      awaits_spool_ = !failed_names;
    }
    if (monitor_.scan_entry("", *this)) {
      if (sent_files_.sweep_files()) receipts_.sweep_files();
      declarations_.sweep_fingerprints();
    }
    temporary_files_.erase_absent_files();
    for (const std::string& name : status_.list_names()) {
      if (!read_entry_status(settings_, name)) status_.erase_entry(name);
    }
  }

  Result<std::size_t> scan_and_declare_files(const DeclarationRequest& request) {
    const std::map<std::string, Digest> files = status_.select_files(request, [this] { scan_tree(); });
    for (const auto& [name, fingerprint] : files) {
      declarations_.add_fingerprint(fingerprint);
      const std::optional<struct stat> status = read_entry_status(settings_, name);
      if (status && compute_fingerprint(name, *status) == fingerprint) declare_finished(name);
    }
    if (const Result<> result = files.empty() ? Result<>() : declarations_.sync_entries(); !result) {
      return make_error(ErrorCode::Io, "the watch now treats {} files as finished, but only until a restart: {}",
                        files.size(), result.error().message);
    }
    return files.size();
  }

  void on_entry(const std::string& name, Change change) override {
    temporary_files_.record_change(name, change);
    if (change == Change::Created) reopen_directories(name);
    if (change == Change::Removed) {
      erase_finished_directories(name);
      status_.erase_entry(name);
      return status_.erase_entries(name + '/');
    }
    status_.erase_entry(get_parent_name(name));  // That directory is not empty.
    if (change == Change::Found) {
      if (observed_marker_time_ &&
          find_write_time(settings_, name).value_or(Duration::max()) <= *observed_marker_time_ &&
          !find_marker_target(settings_, name) && !(is_marker_moved_ && follows_markers(name)))
        return has_observed_declaration(name) ? void() : declare_finished(name);
      // This also keeps the records of a pending file through the next sweep.
      if (!needs_processing(name, read_entry_status(settings_, name)) && !pending_.contains(name)) return;
    }
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    PendingEntry& state = entry->second;
    const TimePoint now = TimePoint::clock::now();
    if (change == Change::Created || change == Change::Written || renews_marker(name, change))
      state.event_number = ++event_count_;
    // A write costs no system call here. The next close or check finds the new fingerprint.
    if (change == Change::Written) return record_write(state, now);
    if (change == Change::Created) state.is_renamed = state.is_declared = false;
    if (change == Change::Closed) {
      state.unclosed_write_time.reset();
      erase_declaration(state);
      state.fingerprint.reset();
      state.is_rewritten = true;
    }
    restart_if_changed(entry, read_entry_status(settings_, name), now);
    if (change == Change::Closed) apply_new_marker(name, find_write_time(settings_, name));
  }

  /// Unlike `touch`, a `chmod` leaves the modification time behind the change time.
  [[nodiscard]] bool renews_marker(const std::string& name, Change change) const {
    if (change == Change::Found || !find_marker_target(settings_, name)) return false;
    const std::optional<FileTimes> times = change == Change::Touched ? read_file_times(settings_, name) : std::nullopt;
    return !times || times->modification_time == times->change_time;
  }

  void on_renamed_entry(const std::string& name, const std::string& previous_name, bool is_ancestor_renamed) override {
    // The renames of GuardedFile say nothing about the producer.
    if (find_path_before_removal(name)) return;
    if (find_path_before_removal(previous_name)) return on_entry(name, Change::Touched);
    reopen_directories(name);
    status_.erase_entry(get_parent_name(name));
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    const auto previous = is_ancestor_renamed ? pending_.end() : pending_.find(previous_name);
    entry->second = {
        .check_time = entry->second.check_time,
        .settle_time = get_settle_time(),
        .unclosed_write_time = previous == pending_.end() ? std::nullopt : previous->second.unclosed_write_time,
        .is_renamed = is_ancestor_renamed || settings_.completion != CompletionMode::Observed ||
                      !temporary_files_.record_rename(name, previous_name),
        .event_number = is_ancestor_renamed ? get_event_number(previous_name) : ++event_count_};
    if (entry->second.event_number == 0 && find_marker_target(settings_, name))
      entry->second.event_number = ++event_count_;
    const TimePoint now = TimePoint::clock::now();
    if (previous != pending_.end() && previous->second.check_time && !read_entry_status(settings_, previous_name))
      schedule_check(previous, now);
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    restart_if_changed(entry, status, now);
    // The move of an existing marker is no new declaration.
    const bool creates_marker =
        !is_ancestor_renamed && !previous_name.empty() && !find_marker_target(settings_, previous_name);
    is_marker_moved_ = is_ancestor_renamed;
    if (status && S_ISREG(status->st_mode))
      apply_new_marker(name, creates_marker ? to_duration(status->st_ctim) : find_write_time(settings_, name));
    is_marker_moved_ = false;
  }

  /// It follows the markers that the rename has brought. Its order with another later entry is unknown.
  void on_later_entry(const std::string& name) override {
    if (!settings_.accepts_markers() || find_marker_target(settings_, name)) return;
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    entry->second.event_number = ++event_count_;
    entry->second.is_declared = false;
  }

  void on_ignored_file(const std::string& name) override { temporary_files_.record_ignored_file(name); }

  /// A directory that arrives with files, from where the watch sends nothing, is finished as a renamed file is.
  void on_renamed_directory(const std::string& name, const std::string& previous_name) override {
    reopen_directories(name);
    erase_finished_directories(name);
    const bool accepts_renames =
        settings_.completion == CompletionMode::Observed || settings_.completion == CompletionMode::Rename;
    if (settings_.removes_files && accepts_renames &&
        (previous_name.empty() || is_ignored_directory(settings_, previous_name)) && !pending_.contains(name) &&
        has_entry_within(pending_, name, ""))
      finished_directories_.insert(name + '/');
  }

  /// A producer that adds `name` still uses its directories.
  void reopen_directories(std::string_view name) {
    while (!finished_directories_.empty() && !(name = get_parent_name(name)).empty())
      finished_directories_.erase(std::string(name) + '/');
  }

  /// Forgets `name` and the directories below it.
  void erase_finished_directories(const std::string& name) {
    const std::string prefix = name + '/';
    auto entry = finished_directories_.lower_bound(prefix);
    while (entry != finished_directories_.end() && entry->starts_with(prefix))
      entry = finished_directories_.erase(entry);
  }

  /// If `name` is a marker, declares the files finished that were written up to `time`. From now on, events tell a
  /// write from a change of attributes, which the timestamps cannot.
  void apply_new_marker(const std::string& name, const std::optional<Duration>& time) {
    const std::optional<std::string> target = find_marker_target(settings_, name);
    const std::optional<struct stat> status = target ? read_entry_status(settings_, name) : std::nullopt;
    if (!target || !status || declarations_.is_future_marker(name, *status)) return;
    // The timestamps already include all events of one read.
    if (!applied_markers_.insert(name).second) return;
    observed_marker_time_ = time;
    monitor_.scan_entry(*target, *this);
    observed_marker_time_.reset();
  }

  void on_directory(const std::string& name, const Result<>& result, bool is_new_and_empty) override {
    if (result) {
      status_.erase_entry(name + '/');
    } else {
      status_.record_entry(name + '/', EntryState::Rejected, result.error().message);
    }
    status_.erase_entry(get_parent_name(name));
    if ((is_new_and_empty && !name.empty()) || is_removal_directory(name)) on_entry(name, Change::Touched);
  }

  void declare_finished(const std::string& name) {
    const auto entry = add_entry(name);
    if (entry == pending_.end()) return;
    entry->second.is_declared = true;
    entry->second.declared_version.reset();
    entry->second.fingerprint.reset();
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

  void erase_declaration(const PendingEntry& state) {
    if (state.fingerprint) declarations_.erase_fingerprint(*state.fingerprint);
    if (state.stable_fingerprint) declarations_.erase_fingerprint(*state.stable_fingerprint);
  }

  void record_write(PendingEntry& state, TimePoint now) {
    erase_declaration(state);
    state.unclosed_write_time = now;
    state.is_renamed = state.is_declared = false;
    state.settle_time = get_settle_time();
  }

  /// Starts the settle time again, and returns true, if the entry has a new fingerprint.
  bool restart_if_changed(Entry entry, const std::optional<struct stat>& status, TimePoint now) {
    if (!status || !entry->second.check_time) return false;
    const Digest fingerprint = compute_fingerprint(entry->first, *status);
    PendingEntry& state = entry->second;
    if (std::exchange(state.fingerprint, fingerprint) == fingerprint) return false;
    state.stable_fingerprint = compute_stable_fingerprint(settings_, entry->first, *status);
    state.has_scanned_target = false;
    state.content_hash.reset();
    verify_declaration(entry->first, state, FileVersion::from_status(*status));
    if (state.is_renamed || state.is_declared) unsaved_names_.insert(entry->first);
    if (find_marker_target(settings_, entry->first)) declarations_.is_future_marker(entry->first, *status);
    schedule_check(entry, now + state.settle_time);
    return true;
  }

  /// A declaration applies to one version. No event reports a write from another machine or through another link.
  void verify_declaration(const std::string& name, PendingEntry& state, const FileVersion& version) const {
    const FileVersion declared = std::exchange(state.declared_version, version).value_or(version);
    if (declared != version) state.is_declared = false;
    // A producer may set the modification time after its rename.
    if (declared.inode != version.inode || declared.size != version.size || is_partial_copy(name, version))
      state.is_renamed = false;
  }

  /// An interrupted `rsync --partial` renames its incomplete file to the final name.
  [[nodiscard]] bool is_partial_copy(const std::string& name, const FileVersion& version) const {
    return settings_.completion == CompletionMode::Observed &&
           is_partial_copy_time(settings_, name, version.modification_time);
  }

  /// Returns false if the entry is absent, ignored, already sent or not declared finished, and records the reason.
  bool needs_processing(const std::string& name, const std::optional<struct stat>& status) {
    if (!status) return false;
    // Only the spool can show that a file is safe elsewhere, so the records never justify a removal.
    const auto entry = pending_.find(name);
    const bool is_lost = detect_loss(name, *status);
    if (sent_files_.has_file(name, *status) && !settings_.removes_files)
      return is_lost || damaged_names_.contains(name) || (entry != pending_.end() && entry->second.is_rewritten);
    if (S_ISDIR(status->st_mode) ? is_ignored_directory(settings_, name) : is_ignored(settings_, name)) {
      status_.record_entry(name, EntryState::Ignored, "its name matches a pattern of the key ignore");
      return false;
    }
    if (is_declared_finished(name, *status) || sent_files_.find_version(name, *status)) return true;
    if (find_marker_coverage(name, *status) == MarkerCoverage::Ambiguous) {
      status_.record_entry(name, EntryState::Ambiguous, kAmbiguousMarkerReason);
    } else if (is_partial_copy(name, FileVersion::from_status(*status))) {
      status_.record_entry(name, EntryState::Undeclared, kPartialFileReason);
    } else if (settings_.completion == CompletionMode::Observed) {
      status_.record_entry(name, EntryState::Undeclared, kUndeclaredReason);
    } else {
      status_.record_entry(name, EntryState::Waiting,
                           fmt::format("no marker {} has been created since its last write", settings_.marker));
    }
    return false;
  }

  bool detect_loss(const std::string& name, const struct stat& status) {
    const std::optional<SentVersion> version = sent_files_.find_version(name, status);
    return version && receipts_.detect_loss(version->file_id);
  }

  /// Also returns true for an entry that needs no declaration.
  bool is_declared_finished(const std::string& name, const struct stat& status) {
    if (!settings_.accepts_markers() || !S_ISREG(status.st_mode) || find_marker_target(settings_, name) ||
        find_path_before_removal(name))
      return true;
    // Timestamps say nothing about contents that have replaced the accepted ones without changing them.
    const Digest fingerprint = compute_fingerprint(name, status);
    if (sent_files_.has_fingerprint(fingerprint)) return has_observed_declaration(name);
    if (const std::optional<Digest> stable_fingerprint = compute_stable_fingerprint(settings_, name, status);
        stable_fingerprint && declarations_.has_fingerprint(*stable_fingerprint))
      return true;
    return declarations_.has_fingerprint(fingerprint) || has_observed_declaration(name) ||
           find_marker_coverage(name, status) == MarkerCoverage::Complete;
  }

  MarkerCoverage find_marker_coverage(const std::string& name, const struct stat& status) {
    return declarations_.find_marker_coverage(name, status, make_earlier_marker_filter(name));
  }

  bool follows_markers(const std::string& name) {
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    return status && find_marker_coverage(name, *status) == MarkerCoverage::None;
  }

  /// Call it before the entry is erased, and only once the events of its clock tick have been read.
  void save_marker_order(const std::string& name) {
    if (!settings_.accepts_markers() || get_event_number(name) == 0 || has_observed_declaration(name)) return;
    if (const std::optional<struct stat> status = read_entry_status(settings_, name))
      declarations_.save_marker_order(name, *status, make_earlier_marker_filter(name));
  }

  /// A marker without an event is not earlier: its event can be unread or dropped.
  [[nodiscard]] Declarations::MarkerFilter make_earlier_marker_filter(const std::string& name) const {
    return [this, number = get_event_number(name)](const std::string& marker_name) {
      const std::uint64_t marker_number = get_event_number(marker_name);
      return marker_number > 0 && marker_number < number;
    };
  }

  [[nodiscard]] std::uint64_t get_event_number(const std::string& name) const {
    const auto entry = pending_.find(name);
    return entry == pending_.end() ? 0 : entry->second.event_number;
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
    if (status && S_ISDIR(status->st_mode) && !is_ignored_directory(settings_, name)) {
      if (settings_.removes_files && is_removal_directory(name) && !has_changed &&
          remove_empty_directory(settings_, name))
        return erase_entry(entry);
      if (std::error_code error; !has_changed && std::filesystem::is_empty(settings_.directory + '/' + name, error))
        status_.record_entry(name, EntryState::Ignored, "an empty directory is not sent");
      return erase_entry(entry);
    }
    if (has_changed) return;
    if (!status || !needs_processing(name, status)) {
      save_marker_order(name);
      return erase_entry(entry);
    }
    if (S_ISLNK(status->st_mode)) return reject_entry(entry, "symbolic links are not followed");
    if (!S_ISREG(status->st_mode)) return reject_entry(entry, "it is not a regular file");
    if (const std::optional<std::string> original = find_path_before_removal(name)) {
      const Result<> result =
          rename_without_replacing(settings_.directory + '/' + name, settings_.directory + '/' + *original);
      if (!result) return reject_entry(entry, "its removal was interrupted: " + result.error().message);
      declare_finished(*original);  // Only a finished file gets such a name.
      if (const std::string parent(get_parent_name(name)); parent != get_parent_name(*original))
        remove_empty_directory(settings_, parent);
      return erase_entry(entry);
    }
    if (const std::optional<std::string> target = find_marker_target(settings_, name)) {
      // A marker goes last, so that it still exists after a restart for the files that remain.
      schedule_check(entry, now + get_declared_settle_time());
      if (!std::exchange(entry->second.has_scanned_target, true)) monitor_.scan_entry(*target, *this);
      if (has_skipped_files_ || has_entry_within(pending_, *target, name)) return;
      if (is_current_coarse_time(status->st_mtim)) return;  // Only its event_number orders a file with this time.
      if (status_.has_rejected_entry(*target, name)) return erase_entry(entry);
    }
    start_submission(entry, *status, now);
  }

  void start_submission(Entry entry, const struct stat& status, TimePoint now) {
    PendingEntry& state = entry->second;
    const auto file =
        std::make_shared<WatchedFile>(WatchedFile{.name = entry->first,
                                                  .status = status,
                                                  .is_declared = is_declared_finished(entry->first, status),
                                                  .sent_version = sent_files_.find_version(entry->first, status),
                                                  .is_lost = detect_loss(entry->first, status),
                                                  .content_hash = state.content_hash});
    // The declaration must outlast a change of attributes during a delay, and the renames of a failed move.
    if (file->is_declared && settings_.accepts_markers()) state.is_declared = true;
    if (state.is_renamed || state.is_declared || settings_.completion != CompletionMode::Close)
      file->presumed_writer = WriterState::Absent;
    if (state.unclosed_write_time && now - *state.unclosed_write_time < kPresumedWriterTimeout)
      file->presumed_writer = WriterState::Present;
    schedule_check(entry, std::nullopt);
    ++submission_count_;
    workers_.submit_work(
        [this, file] { return submit_watched_file(settings_, environment_, *file, stop_source_.get_token()); },
        std::bind_front(&WatchSession::finish_submission, this, entry, file));
  }

  void finish_submission(Entry entry, const std::shared_ptr<WatchedFile>& file, const Result<WatchOutcome>& outcome,
                         TimePoint now) {
    --submission_count_;
    const std::string& name = entry->first;
    schedule_check(entry, now + kRetryDelay);
    entry->second.content_hash = outcome == WatchOutcome::Unfinished ? std::nullopt : file->content_hash;
    if (!outcome && is_retryable(outcome.error().code)) return delay_submissions(name, outcome.error(), now);
    if (outcome == WatchOutcome::Unfinished)
      return status_.record_entry(name, EntryState::Waiting, "it is open for writing, or has just changed");
    if (outcome == WatchOutcome::Undeclared) return sent_files_.erase_file(name, file->status);
    if (outcome) {
      is_delayed_ = false;
      if (outcome != WatchOutcome::Skipped) ++status_.accepted_count;
      damaged_names_.erase(name);
      temporary_files_.erase_file(name);
      status_.erase_entry(name);
      if (settings_.removes_files) {
        remove_finished_directories(name);
      } else if (file->sent_version) {
        if (outcome != WatchOutcome::Skipped) receipts_.add_file(file->sent_version->file_id);
        sent_files_.add_file(name, file->status, *file->sent_version);
      }
    }
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    if (!outcome && status) status_.record_entry(name, EntryState::Rejected, outcome.error().message);
    if (restart_if_changed(entry, status, now)) return;
    // A scan would not know of the declaration.
    if (!outcome && status && has_observed_declaration(name))
      return schedule_check(entry, now + settings_.rescan_interval);
    if (outcome) {
      declarations_.erase_fingerprint(compute_fingerprint(name, file->status));
      if (const auto& fingerprint = entry->second.stable_fingerprint) declarations_.erase_fingerprint(*fingerprint);
    }
    erase_entry(entry);
  }

  /// Removes the directories that the removal of `name` has emptied, as far as a marker or a rename has finished them.
  void remove_finished_directories(const std::string& name) {
    std::size_t marked_length = std::string::npos;
    for (std::string parent(get_parent_name(name)); !parent.empty(); parent.resize(get_parent_name(parent).size())) {
      const bool has_marker = settings_.accepts_markers() && (pending_.contains(parent + settings_.marker) ||
                                                              pending_.contains(parent + '/' + settings_.marker));
      if (has_marker || finished_directories_.contains(parent + '/')) marked_length = parent.size();
    }
    std::string parent(get_parent_name(name));
    while (parent.size() >= marked_length && remove_empty_directory(settings_, parent))
      parent.resize(get_parent_name(parent).size());
  }

  void delay_submissions(const std::string& name, const Error& refusal, TimePoint now) {
    resume_time_ = std::max(resume_time_, now) + kRefusalSpacing;
    status_.record_entry(name, EntryState::Waiting, refusal.message);
    if (std::exchange(is_delayed_, true)) return;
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
  SentFiles sent_files_;
  PendingReceipts receipts_;
  Declarations declarations_;
  TemporaryFiles temporary_files_{settings_};
  std::set<std::string> unsaved_names_;  // Their declarations are saved once the next events show no later write.
  std::optional<Duration> observed_marker_time_;  // Set during the scan of a new marker's target.
  std::set<std::string> applied_markers_;         // Since the last read of events.
  std::set<std::string> damaged_names_;           // Of the transfers whose spooled copy an original could replace.
  std::set<std::string> finished_directories_;    // Each name ends with '/'.
  PendingEntries pending_;
  std::set<std::pair<TimePoint, std::string_view>> schedule_;  // The names are keys of pending_.
  std::size_t submission_count_ = 0;
  std::uint64_t event_count_ = 0;
  TimePoint resume_time_;
  bool has_skipped_files_ = false;
  bool is_marker_moved_ = false;  // The marker of observed_marker_time_ has only moved with its directory.
  bool is_delayed_ = false;
  bool awaits_spool_ = false;  // The last scan could not look for damaged and lost copies.

  std::stop_source stop_source_;
  TaskQueue tasks_;
  WorkerPool workers_{kThreadCount, tasks_};
};

}  // namespace

Result<> run_watch_session(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
                           const std::stop_token& stop_token, const std::function<void()>& on_open) {
  RETURN_IF_ERROR(settings.check_ignore_patterns());
  WatchSettings resolved = settings;
  ASSIGN_OR_RETURN(resolved.directory, resolve_trusted_links(settings.directory));
  ASSIGN_OR_RETURN(TreeMonitor monitor,
                   TreeMonitor::open(resolved.directory, std::bind_front(is_ignored_directory, std::cref(resolved))));
  const std::string index_name = to_hex(compute_watch_digest(resolved));
  const std::string index_path = environment.index_directory + '/' + index_name;
  ASSIGN_OR_RETURN(SentFiles sent_files, SentFiles::open(index_path, environment.node_name));
  ASSIGN_OR_RETURN(PendingReceipts receipts,
                   PendingReceipts::open(index_path + ".receipts", resolved.tenant, environment));
  ASSIGN_OR_RETURN(FingerprintIndex declarations,
                   FingerprintIndex::open(get_posix_file_system(), index_path + ".declared"));
  std::ignore = get_posix_file_system().remove_path(index_path + ".names");  // Earlier versions wrote it.
  std::optional<WatchSession> session;
  try {
    session.emplace(resolved, environment, status, std::move(monitor), std::move(sent_files), std::move(receipts),
                    std::move(declarations));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::Unavailable, "cannot start a thread for {}: {}", settings.directory, error.what());
  }
  on_open();
  session->run(settings.directory, stop_token);
  return {};
}

}  // namespace crossflow
