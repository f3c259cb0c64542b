#include "satellite/watch/directory_watcher.hpp"

#include <pthread.h>

#include "api/common/node_report.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/periodic_thread.hpp"
#include "satellite/watch/watch_session.hpp"

namespace crossflow {

DirectoryWatcher::DirectoryWatcher(WatchSettings settings, const WatchEnvironment& environment)
    : settings_(std::move(settings)),
      environment_(environment),
      status_(settings_.directory, settings_.tenant),
      thread_([this](const std::stop_token& stop_token) { run_sessions(stop_token); }) {}

void DirectoryWatcher::add_report(NodeReport& report) const {
  const WatchReport& watch = report.watches.emplace_back(status_.get_report());
  report.intake.watch_accepted_files += status_.accepted_count;
  report.intake.watch_rejected_entries += status_.rejection_count;
  report.intake.watch_pending_files += watch.pending_count;
  report.intake.watch_blocked_entries += watch.rejected_count;
  report.intake.watch_ignored_entries += watch.ignored_count;
}

void DirectoryWatcher::run_sessions(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "watcher");
  do {
    const Result<> result = run_watch_session(settings_, environment_, status_, stop_token,
                                              [this] { faults_.record_result("watch", settings_.check_completion()); });
    faults_.record_result("watch", result);
    if (std::optional<DeclarationRequest> request = result ? std::nullopt : status_.take_request())
      request->file_count.set_value(make_error(ErrorCode::NotFound, "{}", result.error().message));
    if (result && !stop_token.stop_requested())
      log_event(LogLevel::Warning, "watch_directory_replaced", {{"directory", settings_.directory}});
  } while (sleep_unless_stopped(kRetryDelay, stop_token));
}

}  // namespace crossflow
