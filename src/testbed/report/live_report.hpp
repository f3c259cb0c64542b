// Serves the report of a run in progress, and then its final verdict.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/core/time.hpp"
#include "testbed/report/report_data.hpp"

namespace crossflow {

class PageServer;

/// Listens on loopback only, and costs nothing while no browser has the page open.
class LiveReport {
 public:
  /// Writes the record of the run so far into the run directory. It runs on a server thread, one call at a time.
  using RecordWriter = std::function<Result<>()>;

  explicit LiveReport(std::filesystem::path run_directory);
  ~LiveReport();

  /// Returns the page's URL. `port` 0 selects a free port.
  Result<std::string> start_serving(std::uint16_t port, RecordWriter write_record);
  /// After this call, the RecordWriter is not used, and requests wait for publish_outcome().
  void stop_recording();
  /// Call it once the final record is written. Returns when the open pages have had time to fetch it. `abort_reason` is
  /// empty unless an error has ended the run.
  void publish_outcome(std::string abort_reason);

 private:
  using Renderer = Result<std::string> (*)(const ReportSource&);

  /// Waits for `delay` first, or until the run ends.
  Result<std::string> render_record(Renderer render, Duration delay);

  std::mutex mutex_;  // Guards the record's files and all members but server_.
  std::condition_variable has_changed_;
  ReportSource source_;
  RecordWriter write_record_;
  TimePoint next_write_time_;
  std::size_t request_count_ = 0;  // In progress.
  /// The pages that have a response and have not yet sent their next request, and when to stop expecting it.
  std::size_t drawing_page_count_ = 0;
  TimePoint drawing_deadline_;
  std::unique_ptr<PageServer> server_;
};

}  // namespace crossflow
