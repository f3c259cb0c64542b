// Fetches the contents of upload commands from the ground.
#pragma once

#include <map>

#include "commands/command_runner.hpp"
#include "commands/partial_upload.hpp"

namespace crossflow {

/// The satellite requests each chunk, and the chunk retraces its request. An upload therefore follows every change of
/// route, and the ground keeps no progress that a restart could lose.
class UploadReceiver final : public OperationsEndpoint {
 public:
  /// Without an `upload_directory`, every upload is refused.
  UploadReceiver(OperationsEnvironment environment, std::optional<std::string> upload_directory);

  void start_upload(const VerifiedCommand& command, CommandCallback callback);

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  struct Upload {
    std::string name;
    std::uint64_t size = 0;
    PartialUpload file;
    CommandCallback callback;
    bool has_disk_job = true;
    std::optional<Error> error;

    std::uint64_t stored_bytes = 0;                    // Includes those that the disk job is writing.
    std::map<std::uint64_t, TimePoint> request_times;  // Of the unanswered requests, by offset.
    Duration min_round_trip = Duration::max();
    std::map<std::uint64_t, std::string> chunks;  // By offset.
    double window_chunks = 2;
    TimePoint progress_time;  // Of the last chunk, timeout or request without a path.
    Duration timeout = 1s;
    int timeout_count = 0;  // Since the last chunk.
    bool has_path = true;
  };

  static void update_window(Upload& upload, std::uint64_t offset, TimePoint now);
  void request_chunks(std::uint64_t id, Upload& upload, TimePoint now);
  void store_chunks(Upload& upload);
  void finish_upload(std::uint64_t id, Upload& upload);

  OperationsEnvironment environment_;
  std::optional<std::string> upload_directory_;
  std::map<std::uint64_t, Upload> uploads_;  // By command ID.
};

}  // namespace crossflow
