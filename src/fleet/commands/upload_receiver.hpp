// Fetches the contents of upload commands from the ground.
#pragma once

#include <map>

#include "base/core/serial_executor.hpp"
#include "fleet/commands/chunk_cache.hpp"
#include "fleet/commands/operations_environment.hpp"
#include "fleet/commands/partial_upload.hpp"

namespace crossflow {

inline Error make_abandonment_error() { return {ErrorCode::Conflict, "the ground has abandoned the upload"}; }

/// The satellite requests each chunk, and the chunk retraces its request. An upload therefore follows every change of
/// route, and the ground keeps no progress that a restart could lose.
class UploadReceiver {
 public:
  /// Records durably that the upload is about to be renamed to `path`, and then calls `publish`.
  using CommitFunction = std::function<void(const std::string& path, std::function<void()> publish)>;

  /// Without an `upload_directory`, every upload is refused.
  UploadReceiver(OperationsEnvironment environment, std::optional<std::string> upload_directory)
      : environment_(std::move(environment)), upload_directory_(std::move(upload_directory)) {}

  /// Blocks, and may run on any thread. See recover_uploads().
  [[nodiscard]] commands::Journal recover_journal(commands::Journal journal) const;
  void start_upload(const VerifiedCommand& command, CommitFunction commit, CommandCallback callback);
  /// Removes all other partial files, before any later upload opens its own.
  void keep_partial_files(std::vector<std::uint64_t> partial_ids);

  void handle_chunk(commands::Chunk chunk, TimePoint now);
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct Upload {
    std::string name;
    std::uint64_t size = 0;
    std::uint64_t content_id = 0;
    PartialUpload file;
    CommitFunction commit;
    CommandCallback callback;
    bool has_disk_job = true;
    bool is_committed = false;
    std::optional<Error> error;
    NodeId server_id = 0;  // The ground node that has answered first since the last timeout.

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
  void commit_upload(Upload& upload);
  void publish_upload(std::uint64_t id, Upload& upload);

  OperationsEnvironment environment_;
  std::optional<std::string> upload_directory_;
  ChunkCache cache_{environment_.router};
  SerialExecutor executor_{environment_.executor};
  std::map<std::uint64_t, Upload> uploads_;  // By command ID.
};

}  // namespace crossflow
