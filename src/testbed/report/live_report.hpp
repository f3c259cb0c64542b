// Serves the report of a run in progress.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "base/error.hpp"
#include "base/time.hpp"

namespace crossflow {

class HttpServer;

/// Listens on loopback only, and costs nothing while no browser has the page open.
class LiveReport {
 public:
  /// Writes the record of the run so far into the run directory. It runs on a server thread, one call at a time.
  using RecordWriter = std::function<Result<>()>;

  /// `port` 0 selects a free port. Destroy the result before writing the final record.
  static Result<std::unique_ptr<LiveReport>> start(std::uint16_t port, std::filesystem::path run_directory,
                                                   RecordWriter write_record);
  ~LiveReport();

  [[nodiscard]] const std::string& get_url() const { return url_; }

 private:
  using Renderer = Result<std::string> (*)(const std::filesystem::path&);

  LiveReport(std::filesystem::path run_directory, RecordWriter write_record);
  Result<std::string> render_record(Renderer render);

  std::filesystem::path run_directory_;
  RecordWriter write_record_;
  std::string url_;
  std::mutex mutex_;  // Guards the record's files and next_write_time_.
  TimePoint next_write_time_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace crossflow
