// The streams that a ground node holds, within a memory limit: it spills them to scratch files and expires them.
#pragma once

#include <set>
#include <unordered_map>

#include "base/file_system/file_system.hpp"
#include "transfer/ground/stream_assembly.hpp"

namespace crossflow {

/// A stream that receives neither data nor a query for this long is abandoned. It exceeds one orbit, so a satellite
/// that had no path keeps its progress.
inline constexpr Duration kStreamIdleTimeout = 2h;
/// Applies instead while no query has named the stream, as for late data whose segment another node has stored.
inline constexpr Duration kUnclaimedStreamTimeout = 5min;

class AssemblyTable {
 public:
  struct Entry {
    std::shared_ptr<StreamAssembly> assembly;
    std::uint64_t serial_number = 0;  ///< Increases in the order of creation.
    TimePoint activity_time;
    bool is_queried = false;
    bool is_urgent = false;  ///< The scheduler has been told so.
    // The rest is maintained by the table.
    std::optional<Digest> file_digest;
    std::uint64_t counted_bytes = 0;
    bool is_counted_as_backlog = false;
    bool is_queued_on_disk = false;  ///< It is decoded, and all of it is in its scratch file.
    bool has_scratch_file = false;
    TimePoint idle_report_time;
  };

  AssemblyTable(const ReceiverSettings& settings, FileSystem& scratch, Executor& executor, ReceiverObserver* observer,
                ReceiverCounters& counters, TimePoint now);

  Entry* find_entry(std::uint64_t stream_id);
  /// Returns null if the stream is new and the table is full.
  Entry* find_or_add_entry(std::uint64_t stream_id, TimePoint now);
  /// Call it after each change to the assembly.
  void update_entry(Entry& entry);
  /// Ignores an unknown `stream_id`.
  void remove_entry(std::uint64_t stream_id);
  [[nodiscard]] std::vector<std::uint64_t> list_file_streams(const Digest& file_digest) const;
  [[nodiscard]] std::size_t get_stream_count() const { return entries_.size(); }
  [[nodiscard]] std::string get_scratch_path(const Entry& entry) const;

  /// Returns how many bytes of decoded segments fit the scratch disk, including those that are there.
  [[nodiscard]] std::uint64_t get_queue_capacity() const {
    return scratch_error_ ? std::min(queue_capacity_, counters_.store_queue_bytes) : queue_capacity_;
  }
  /// Returns the error of the last scratch job, as long as segments need the scratch disk.
  [[nodiscard]] std::optional<Error> find_scratch_error() const;
  /// Returns the memory of the decoded segments that are in no store job.
  [[nodiscard]] std::uint64_t get_waiting_memory_bytes() const;
  /// `byte_count` is that of the segments in store jobs.
  void set_running_bytes(std::uint64_t byte_count) { running_bytes_ = byte_count; }

  /// Returns the files of streams that have become idle. They may have been released or cancelled at another node.
  [[nodiscard]] std::set<DeliveryKey> poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct Spill {
    std::shared_ptr<StreamAssembly> assembly;
    std::string path;
    SpillSelection selection;
    bool is_decoded = false;
  };
  /// One runs at a time, so a removal never overtakes a write to the same file.
  struct ScratchJob {
    bool resets_directory = false;
    std::vector<std::string> removed_paths;
    std::vector<Spill> spills;
    bool is_queue_full = false;                    ///< A decoded segment had to be spilled, but none could be.
    std::optional<std::uint64_t> available_bytes;  ///< Of the volume, after the job.
  };

  std::uint64_t& get_byte_gauge(const Entry& entry);
  [[nodiscard]] OptionalTime get_scratch_job_time() const;
  /// Returns the streams that are not decoded, oldest first.
  std::vector<Entry*> list_incomplete_entries();
  void select_incomplete_spills(std::vector<Spill>& spills);
  [[nodiscard]] bool needs_decoded_spill() const;
  void select_decoded_spills(std::vector<Spill>& spills);
  void start_scratch_job();
  [[nodiscard]] Result<> run_scratch_job(ScratchJob& job) const;
  void finish_scratch_job(ScratchJob job, const Result<>& result, TimePoint now);
  void drop_excess_entries();
  std::set<DeliveryKey> expire_entries(TimePoint now);

  const ReceiverSettings settings_;
  FileSystem& scratch_;
  Executor& executor_;
  ReceiverObserver* observer_;
  ReceiverCounters& counters_;
  std::unordered_map<std::uint64_t, Entry> entries_;
  std::set<std::pair<Digest, std::uint64_t>> file_streams_;
  std::uint64_t next_serial_number_ = 0;
  TimePoint expiry_check_time_;
  bool is_directory_ready_ = false;
  std::optional<Error> scratch_error_;  ///< Of the last job.
  std::uint64_t queue_capacity_ = 0;
  TimePoint earliest_decoded_spill_time_;
  std::uint64_t running_bytes_ = 0;
  std::vector<std::string> obsolete_paths_;
  OptionalTime earliest_scratch_job_time_;  ///< nullopt while a job runs.
};

}  // namespace crossflow
