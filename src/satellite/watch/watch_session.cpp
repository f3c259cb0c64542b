#include "satellite/watch/watch_session.hpp"

#include <sys/inotify.h>

#include "api/common/guarded_file.hpp"
#include "api/common/trusted_path.hpp"
#include "base/naming/names.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/finished_directories.hpp"
#include "satellite/watch/tree_monitor.hpp"
#include "satellite/watch/watch_records.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

/// Concurrent submissions share a sync of the spool.
constexpr std::size_t kThreadCount = 16;
/// A thread that finishes finds its next file queued.
constexpr std::size_t kMaxSubmissions = 4 * kThreadCount;
/// Further files wait for a later scan.
constexpr std::size_t kMaxPendingFiles = 200'000;
/// Spaces the submissions after a refusal, so that a full spool costs the same CPU however many files wait.
constexpr Duration kRefusalSpacing = 5ms;
/// Limits settle_time unless it is the producer's statement. A producer may set attributes after its rename.
constexpr Duration kMaxStatedSettleTime = 1s;
/// A marker is read after this fraction of the settle time, and so before the files that arrive with it are checked.
constexpr int kMarkerSettleDivisor = 4;
constexpr Duration kRootCheckInterval = 1s;

/// A scan adds the entries that need work to pending_. check_entry() decides each one from the disk and the records,
/// once it has been unchanged for the settle time.
class WatchSession {
 public:
  /// `settings.directory` must be a canonical path.
  WatchSession(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
               TreeMonitor& monitor, WatchRecords& records)
      : settings_(settings), environment_(environment), status_(status), monitor_(monitor), records_(records) {}

  ~WatchSession() {
    stop_source_.request_stop();
    status_.erase_entries("");
    status_.pending_count = 0;
  }

  void run(const std::string& configured_path, const std::stop_token& stop_token) {
    const std::stop_callback wake_loop(stop_token, [this] { tasks_.post_task([](TimePoint /*now*/) {}); });
    for (OptionalTime scan_time; !stop_token.stop_requested() && monitor_.has_root_at(configured_path);) {
      tasks_.run_tasks(TimePoint::clock::now());
      resume_submissions();
      const TimePoint read_time = TimePoint::clock::now();
      const bool can_add_skipped_files = has_skipped_files_ && pending_.size() < kMaxPendingFiles / 2;
      const bool has_spool_opened = awaits_spool_ && list_failed_names(environment_, settings_.tenant);
      // The markers of the first scan have been read by now.
      if (scan_time && read_time >= scan_time && !has_skipped_files_) records_.checksums.sweep_records();
      std::optional<DeclarationRequest> request = status_.take_request();
      if (!scan_changes() || request || can_add_skipped_files || has_spool_opened || read_time >= scan_time) {
        request ? request->file_count.set_value(scan_and_declare_files(*request)) : scan_tree();
        scan_time = TimePoint::clock::now() + settings_.rescan_interval;
      }
      while (get_check_time().value_or(TimePoint::max()) <= read_time)
        check_entry(pending_.find(schedule_.begin()->second));
      status_.pending_count = pending_.size();
      tasks_.wait_for_input(std::array{monitor_.get_descriptor()},
                            get_earliest(read_time + kRootCheckInterval, get_check_time()));
    }
  }

 private:
  struct PendingEntry {
    OptionalTime check_time;  ///< nullopt during a submission.
    std::optional<Digest> fingerprint;
    bool is_rewritten = false;  ///< A writer has closed it. A write through a mapping need not change the fingerprint.
    bool has_scanned_files = false;              ///< For a marker.
    std::optional<SentVersion> started_version;  ///< Its record stays through refusals, so that a retry needs no sync.
  };
  using PendingEntries = std::map<std::string, PendingEntry, std::less<>>;
  using Entry = PendingEntries::iterator;

  /// Returns false if the kernel has dropped events.
  bool scan_changes() {
    const std::optional<TreeMonitor::Changes> changes = monitor_.read_changes();
    if (!changes) {
      log_event(LogLevel::Warning, "watch_events_dropped", {{"directory", settings_.directory}});
      directories_.forget_renames();
      return false;
    }
    for (const auto& [name, mask] : *changes) {
      scan_entry(name, /*is_rewritten=*/(mask & IN_CLOSE_WRITE) != 0);
      if (const std::optional<std::string> target = find_sidecar_target(settings_, name)) scan_entry(*target);
      directories_.record_change(name, mask, /*has_files=*/has_entry_within(pending_, name, name));
    }
    return true;
  }

  void scan_tree() {
    has_skipped_files_ = false;
    if (!settings_.removes_files) {
      const Result<std::set<std::string>> failed_names = list_failed_names(environment_, settings_.tenant);
      records_.damaged_names = failed_names.value_or(records_.damaged_names);
      awaits_spool_ = !failed_names;
    }
    std::ignore = records_.declarations.write_missing_entries();
    records_.checksums.erase_absent_markers("");
    if (scan_entry("")) {
      if (records_.sent_files.sweep_files()) {
        records_.receipts.sweep_files();
        log_index_error(records_.marker_times.sweep_fingerprints());
      }
      log_index_error(records_.declarations.sweep_fingerprints());
      records_.sidecars.sweep_claims(settings_);
    }
    for (const std::string& name : status_.list_names()) {
      if (!read_entry_status(settings_, name)) status_.erase_entry(name);
    }
    directories_.erase_absent_directories();
    std::erase_if(content_hashes_, [&](const auto& entry) { return !read_entry_status(settings_, entry.first); });
  }

  Result<std::size_t> scan_and_declare_files(const DeclarationRequest& request) {
    const std::map<std::string, Digest> files = status_.select_files(request, [this] { scan_tree(); });
    for (const auto& [name, fingerprint] : files) {
      log_index_error(records_.declarations.add_fingerprint(fingerprint));
      scan_entry(name);
    }
    if (const Result<> result = files.empty() ? Result<>() : records_.declarations.sync_entries(); !result) {
      return make_error(ErrorCode::Io, "the watch now treats {} files as finished, but only until a restart: {}",
                        files.size(), result.error().message);
    }
    return files.size();
  }

  /// Examines `name` and everything below it. Returns false if a directory could not be read.
  bool scan_entry(const std::string& name, bool is_rewritten = false) {
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    if (!status) {
      status_.erase_entry(name);
      status_.erase_entries(name + '/');
      records_.checksums.erase_absent_markers(name);
      return !name.empty();
    }
    status_.erase_entry(get_parent_name(name));  // That directory is not empty.
    if (settings_.removes_files && is_deleted_file(name) &&
        finish_interrupted_deletion(settings_.directory + '/' + name))
      return true;
    const bool is_directory = S_ISDIR(status->st_mode);
    if (!name.empty() && (is_directory ? is_ignored_directory(settings_, name) : is_ignored(settings_, name))) {
      status_.record_entry(name, EntryState::Ignored, "its name matches a pattern of the key ignore");
    } else if (is_directory) {
      return scan_directory(name);
    } else if (const std::optional<std::string> target = find_sidecar_target(settings_, name)) {
      records_.sidecars.mark_claim(*target, *status);
      status_.record_entry(name, EntryState::Ignored, "it is a sidecar");
    } else if (needs_check(name, *status) || is_rewritten || pending_.contains(name)) {
      add_entry(name, *status, is_rewritten);
    }
    return true;
  }

  bool scan_directory(const std::string& name) {
    const std::string prefix = name.empty() ? "" : name + '/';
    if (static_cast<std::size_t>(std::ranges::count(prefix, '/')) >= kMaxFileNameDepth) {
      status_.record_entry(prefix, EntryState::Rejected,
                           fmt::format("a name has at most {} components", kMaxFileNameDepth));
      return true;
    }
    // A symbolic link can have replaced the directory or an ancestor.
    const Result<FileDescriptor> directory = open_canonical_directory(settings_.directory + '/' + name);
    if (!directory) return false;
    // The inotify watch precedes the listing, so that no entry is missed by both.
    const std::string path = get_descriptor_path(directory->get());
    Result<bool> is_new = monitor_.add_directory(name, path);
    bool is_complete = true;
    std::error_code error;
    fs::directory_iterator entry(path, error);
    const bool is_empty = entry == fs::directory_iterator();
    for (; entry != fs::directory_iterator(); entry.increment(error))
      is_complete &= scan_entry(prefix + entry->path().filename().string());
    if (error && error != std::errc::no_such_file_or_directory)
      is_new = make_error(ErrorCode::Io, "cannot read the directory: {}", error.message());
    is_new ? status_.erase_entry(name + '/')
           : status_.record_entry(name + '/', EntryState::Rejected, is_new.error().message);
    if ((is_new.value_or(false) && is_empty && !name.empty()) || is_removal_directory(name)) {
      if (const std::optional<struct stat> status = read_entry_status(settings_, name)) add_entry(name, *status);
    }
    return is_complete && !error;
  }

  /// Records the reason if a file waits. It also keeps the file's records through the next sweep.
  bool needs_check(const std::string& name, const struct stat& status) {
    if (!S_ISREG(status.st_mode) || find_path_before_removal(name)) return true;
    const bool is_unsent = !records_.is_sent(name, status);
    if (settings_.needs_checksums() && find_marker_target(settings_, name) &&
        !records_.find_checksum_marker(name, status))
      return true;
    if (!is_unsent) return false;
    const auto statement = records_.find_statement(name, status);
    if (statement || records_.sent_files.find_version(name, status)) return true;
    status_.record_entry(name, statement.error().state, statement.error().reason);
    return false;
  }

  void add_entry(const std::string& name, const struct stat& status, bool is_rewritten = false) {
    if (pending_.size() == kMaxPendingFiles && !pending_.contains(name)) {
      has_skipped_files_ = true;
      return;
    }
    const auto [entry, is_new] = pending_.try_emplace(name);
    if (is_new) schedule_check(entry, TimePoint());
    if (is_rewritten) {
      entry->second.is_rewritten = true;
      entry->second.fingerprint.reset();
      content_hashes_.erase(name);
      if (ChecksumMarker* const marker = records_.checksums.find_marker(name)) marker->fingerprint = {};
    }
    restart_if_changed(entry, status);
  }

  /// Starts the settle time again, and returns true, if the entry has a new fingerprint.
  bool restart_if_changed(Entry entry, const struct stat& status) {
    const Digest fingerprint = compute_fingerprint(entry->first, status);
    if (!entry->second.check_time || std::exchange(entry->second.fingerprint, fingerprint) == fingerprint) return false;
    entry->second.has_scanned_files = false;
    cancel_submission(entry);
    const int divisor = find_marker_target(settings_, entry->first) ? kMarkerSettleDivisor : 1;
    schedule_check(entry, TimePoint::clock::now() + get_settle_time() / divisor);
    return true;
  }

  void check_entry(Entry entry) {
    const std::string& name = entry->first;
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    if (!status) return erase_entry(entry);
    if (restart_if_changed(entry, *status)) return;
    if (S_ISDIR(status->st_mode)) {
      const bool is_removed = settings_.removes_files && is_removal_directory(name) &&
                              remove_empty_directory(settings_, name, "an interrupted removal has left it");
      if (std::error_code error; !is_removed && fs::is_empty(settings_.directory + '/' + name, error))
        status_.record_entry(name, EntryState::Ignored, "an empty directory is not sent");
      return erase_entry(entry);
    }
    if (S_ISLNK(status->st_mode)) return defer_entry(entry, {EntryState::Rejected, "symbolic links are not followed"});
    if (!S_ISREG(status->st_mode)) return defer_entry(entry, {EntryState::Rejected, "it is not a regular file"});
    if (const std::optional<std::string> original = find_path_before_removal(name))
      return restore_name(entry, *original);
    const std::optional<std::string> target = find_marker_target(settings_, name);
    if (target && !std::exchange(entry->second.has_scanned_files, true)) return scan_files(entry, *status, *target);
    if (!entry->second.is_rewritten && records_.is_sent(name, *status)) return erase_entry(entry);

    const auto file = std::make_shared<WatchedFile>(name, *status);
    file->sent_version = records_.sent_files.find_version(name, *status);
    const auto statement = records_.find_statement(name, *status);
    if (!statement && !file->sent_version) return defer_entry(entry, statement.error());
    if (statement) file->statement = *statement;
    if (!target && !settings_.sidecar_suffix.empty()) {
      Result<Sidecar> sidecar = records_.sidecars.read_unused_sidecar(settings_, *file);
      if (sidecar) file->sidecar = std::move(*sidecar);
      if (!sidecar && !records_.is_declared(name, *status))
        return defer_entry(entry, {EntryState::Blocked, sidecar.error().message});
    }
    // A marker goes last, so that it still exists after a restart for the files that remain.
    if (ChecksumMarker* const marker = records_.find_checksum_marker(name, *status)) {
      if (const ChecksumLine* const awaited =
              records_.is_declared(name, *status) ? nullptr : find_awaited_file(*marker)) {
        if (pending_.contains(awaited->name)) return erase_entry(entry);  // Its end adds the marker again.
        if (!file->sent_version || settings_.removes_files)
          return defer_entry(entry, {EntryState::Blocked, fmt::format("it waits for {:?}", awaited->name)});
        file->statement.reset();  // Only its attributes may have changed since it was sent.
      }
      std::string_view ancestor = *target;
      for (const ChecksumLine& listed : marker->files) {
        while (!is_within(listed.name, ancestor)) ancestor = get_parent_name(ancestor);
      }
      file->covered_name = ancestor;
      file->listed_files = marker->files;
    } else if (target && !settings_.needs_checksums()) {
      if (has_skipped_files_ || has_entry_within(pending_, *target, name))
        return schedule_check(entry, TimePoint::clock::now() + get_settle_time());
      if (status_.has_blocked_entry(*target, name)) return erase_entry(entry);
      file->covered_name = target;
    }
    start_submission(entry, file);
  }

  void restore_name(Entry entry, const std::string& original_name) {
    if (const auto original = pending_.find(original_name); original != pending_.end() && !original->second.check_time)
      return schedule_check(entry, TimePoint::clock::now() + kRetryDelay);  // The removal is still running.
    const std::string& root = settings_.directory;
    if (const Result<> result = rename_without_replacing(root + '/' + entry->first, root + '/' + original_name);
        !result)
      return defer_entry(entry, {EntryState::Rejected, "its removal was interrupted: " + result.error().message});
    if (const std::string parent(get_parent_name(entry->first)); parent != get_parent_name(original_name))
      remove_empty_directory(settings_, parent, "an interrupted removal has left it");
    records_.checksums.erase_marker_record(original_name);
    scan_entry(original_name);
    erase_entry(entry);
  }

  /// Adds the files of a marker, and checks the marker again after them.
  void scan_files(Entry entry, const struct stat& status, const std::string& target) {
    const std::string& name = entry->first;
    if (!settings_.needs_checksums()) {
      scan_entry(target);
    } else if (!records_.find_checksum_marker(name, status)) {
      if (const Result<> result = records_.checksums.load_marker(name); result) {
        for (const ChecksumLine& file : records_.checksums.find_marker(name)->files) scan_entry(file.name);
      } else if (records_.sent_files.has_file(name, status)) {
        records_.checksums.add_empty_marker(name, compute_fingerprint(name, status));  // Another mode has sent it.
      } else if (!records_.is_declared(name, status) && records_.checksums.list_listings(name).empty()) {
        const bool is_incomplete = result.error().code == ErrorCode::Unavailable;
        return defer_entry(entry, {is_incomplete ? EntryState::Blocked : EntryState::Rejected,
                                   "it is no valid checksum marker: " + result.error().message});
      }
    }
    if (entry->second.has_scanned_files) schedule_check(entry, TimePoint::clock::now() + get_settle_time());
  }

  /// Returns the first file of `marker` that the watch has not taken with the listed contents, or nullptr.
  const ChecksumLine* find_awaited_file(ChecksumMarker& marker) {
    for (; marker.taken_count < marker.files.size(); ++marker.taken_count) {
      const ChecksumLine& file = marker.files[marker.taken_count];
      if (find_sidecar_target(settings_, file.name)) continue;
      if (pending_.contains(file.name)) return &file;
      const std::optional<struct stat> status = read_entry_status(settings_, file.name);
      const std::optional<SentVersion> sent =
          status ? records_.sent_files.find_version(file.name, *status) : std::nullopt;
      const bool is_taken = status ? sent && records_.is_sent(file.name, *status) &&
                                         (sent->content_hash == file.hash || sent->content_hash == Digest{})
                                   : records_.checksums.has_record(file);
      if (!is_taken) return &file;
    }
    return nullptr;
  }

  void start_submission(Entry entry, const std::shared_ptr<WatchedFile>& file) {
    file->is_lost = records_.detect_loss(file->name, file->status);
    file->earlier_file_ids = records_.checksums.list_submitted_ids(file->name);
    if (const auto known = content_hashes_.extract(file->name);
        known && known.mapped().first == entry->second.fingerprint)
      file->content_hash = known.mapped().second;
    entry->second.is_rewritten = false;
    file->needs_records =
        file->sidecar || !file->listed_files.empty() || !records_.checksums.list_listings(file->name).empty();
    schedule_check(entry, std::nullopt);
    ++submission_count_;
    run_submission(entry, file);
  }

  /// The identified files share one sync of their records.
  void resume_submissions() {
    if (identified_files_.empty()) return;
    records_.checksums.sync_records();
    records_.sidecars.sync_claims();
    for (const auto& [entry, file] : std::exchange(identified_files_, {})) run_submission(entry, file);
  }

  void run_submission(Entry entry, const std::shared_ptr<WatchedFile>& file) {
    workers_.submit_work(
        [this, file] { return submit_watched_file(settings_, environment_, *file, stop_source_.get_token()); },
        std::bind_front(&WatchSession::finish_submission, this, entry, file));
  }

  void finish_submission(Entry entry, const std::shared_ptr<WatchedFile>& file, const Result<WatchOutcome>& outcome,
                         TimePoint now) {
    const std::string& name = entry->first;
    if (outcome == WatchOutcome::Identified) {
      if (entry->second.started_version != file->sent_version) cancel_submission(entry);
      records_.checksums.start_submission(
          name, entry->second.started_version.emplace(file->sent_version.value_or(SentVersion())));
      records_.sidecars.start_submission(*file);
      return identified_files_.push_back({entry, file});
    }
    --submission_count_;
    records_.sidecars.end_submission(*file);
    schedule_check(entry, now + kRetryDelay);
    if (outcome == WatchOutcome::Unfinished) {
      entry->second.is_rewritten = true;
      return status_.record_entry(name, EntryState::Waiting, "it is open for writing, or has just changed");
    }
    if (outcome && outcome != WatchOutcome::Unstated) {
      record_acceptance(*file, *outcome);
    } else if (file->content_hash && entry->second.fingerprint) {
      content_hashes_[name] = {*entry->second.fingerprint, *file->content_hash};
    }
    if (!outcome && is_retryable(outcome.error().code)) return delay_submissions(name, outcome.error(), now);
    if (outcome == WatchOutcome::Unstated && file->sent_version) records_.sent_files.erase_file(name, file->status);
    const std::optional<struct stat> status = read_entry_status(settings_, name);
    if (status && !outcome) status_.record_entry(name, EntryState::Rejected, outcome.error().message);
    if (status && restart_if_changed(entry, *status)) return;
    if (status && outcome == WatchOutcome::Unstated) {
      if (file->sidecar && file->sidecar->content_hash && file->sidecar->content_hash != file->content_hash)
        return defer_entry(entry, {EntryState::Blocked, describe_used_sidecar(settings_, name)});
      // The check without the erased record finds the reason. A marker can also have been read meanwhile.
      const auto statement = records_.find_statement(name, *status);
      if (!statement || !file->statement || statement->hashes != file->statement->hashes) return;
      return defer_entry(entry, {EntryState::Blocked, "its contents differ from the SHA-256 that its marker lists"});
    }
    erase_entry(entry);
  }

  void record_acceptance(const WatchedFile& file, WatchOutcome outcome) {
    const std::string& name = file.name;
    is_delayed_ = false;
    if (outcome != WatchOutcome::Skipped) ++status_.accepted_count;
    records_.damaged_names.erase(name);
    status_.erase_entry(name);
    records_.declarations.erase_fingerprint(compute_fingerprint(name, file.status));
    if (file.sent_version) records_.checksums.record_acceptance(name, *file.sent_version);
    if (settings_.removes_files) {
      directories_.remove_emptied_directories(file);
    } else if (file.sent_version) {
      if (outcome != WatchOutcome::Skipped) records_.receipts.add_file(file.sent_version->file_id);
      records_.sent_files.add_file(name, file.status, *file.sent_version);
      records_.record_marker_use(file);
    }
    records_.checksums.erase_records(name, file.listed_files);
    if (settings_.removes_files) records_.checksums.erase_marker(name);
    // A blocked file can have held its marker back.
    if (file.statement && file.statement->marker_name && !pending_.contains(*file.statement->marker_name))
      scan_entry(*file.statement->marker_name);
  }

  void delay_submissions(const std::string& name, const Error& refusal, TimePoint now) {
    resume_time_ = std::max(resume_time_, now) + kRefusalSpacing;
    status_.record_entry(name, EntryState::Waiting, refusal.message);
    if (std::exchange(is_delayed_, true)) return;
    log_event(LogLevel::Warning, "watch_delayed", {{"directory", settings_.directory}, {"reason", refusal.message}});
  }

  /// Leaves the entry to a later scan.
  void defer_entry(Entry entry, const DeferralCause& cause) {
    status_.record_entry(entry->first, cause.state, cause.reason);
    erase_entry(entry);
  }

  void cancel_submission(Entry entry) {
    if (const auto version = std::exchange(entry->second.started_version, std::nullopt))
      records_.checksums.cancel_submission(entry->first, *version);
  }

  void erase_entry(Entry entry) {
    cancel_submission(entry);
    schedule_check(entry, std::nullopt);
    const std::string name = std::move(pending_.extract(entry).key());
    // Unsent markers that list each other would otherwise add each other for ever.
    if (const auto status = records_.checksums.find_marker(name) ? read_entry_status(settings_, name) : std::nullopt;
        status && !records_.is_sent(name, *status))
      return;
    for (const auto& [marker_name, hash] : records_.checksums.list_listings(name)) {
      if (!pending_.contains(marker_name)) scan_entry(marker_name);
    }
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
    return settings_.completion == CompletionMode::Close ? settings_.settle_time
                                                         : std::min(settings_.settle_time, kMaxStatedSettleTime);
  }

  const WatchSettings& settings_;
  const WatchEnvironment& environment_;
  WatchStatus& status_;
  TreeMonitor& monitor_;
  WatchRecords& records_;
  FinishedDirectories directories_{settings_};
  PendingEntries pending_;
  std::set<std::pair<TimePoint, std::string_view>> schedule_;  // The names are keys of pending_.
  /// The fingerprint and SHA-256 of each file that was read but not accepted, so that a retry need not read it.
  std::map<std::string, std::pair<Digest, Digest>> content_hashes_;
  std::vector<std::pair<Entry, std::shared_ptr<WatchedFile>>> identified_files_;
  std::size_t submission_count_ = 0;
  TimePoint resume_time_;
  bool has_skipped_files_ = false;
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
  ASSIGN_OR_RETURN(resolved.directory, settings.resolve_directory());
  ASSIGN_OR_RETURN(TreeMonitor monitor, TreeMonitor::open(resolved.directory));
  ASSIGN_OR_RETURN(WatchRecords records, WatchRecords::open(resolved, environment));
  std::optional<WatchSession> session;
  try {
    session.emplace(resolved, environment, status, monitor, records);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::Unavailable, "cannot start a thread for {}: {}", settings.directory, error.what());
  }
  on_open();
  session->run(settings.directory, stop_token);
  return {};
}

}  // namespace crossflow
