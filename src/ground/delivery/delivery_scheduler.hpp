// Runs one tenant's deliveries, removals and events. Each kind of work, store and size class is a lane with
// threads of its own, so neither a large file nor a failed store nor a retry delays the others.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <set>
#include <thread>

#include "base/core/backoff.hpp"
#include "ground/delivery/file_delivery.hpp"

namespace crossflow {

struct SchedulerSettings {
  /// These run on any thread.
  std::function<void(const LedgerRecord& record, const std::string& location)> report_delivery;
  std::function<void(const std::string& product, std::string_view event)> report_product;
  std::function<void(std::string_view step, const std::string& subject, const Error& error)> report_failure;
  bool repeats_failures = true;  ///< Otherwise each job is tried once.
  bool follows_log = true;       ///< Otherwise only deliver_named_file() delivers.
  /// For the smallest files of one store. With 0, every job runs on the calling thread, as in a simulation.
  std::size_t thread_count = 0;
  Duration record_timeout{};  ///< As for FileDelivery.
  // These count from a file's release.
  std::optional<Duration> content_retention;
  Duration product_timeout = std::chrono::days(1);
};

/// Blocking. It reads no clock. The referenced objects must outlive it, and its destructor waits for the running jobs.
class DeliveryScheduler {
 public:
  DeliveryScheduler(OpenCatalog& catalog, DeliveryTable& table, DeliveryTargets targets, SchedulerSettings settings);

  /// Starts the jobs that are due. Returns false once there is no work, which without repeats_failures is final. After
  /// an error, a later call continues.
  Result<bool> run_step(TimePoint now, WallTime wall_time);
  /// Returns at once if run_step() has something to do, and otherwise when a job ends, or after `timeout`.
  void wait_for_work(Duration timeout);
  /// Thread-safe.
  Result<> deliver_named_file(const std::string& file_id, bool should_repeat);
  Result<> abandon_named_file(const std::string& file_id);
  /// As FileDelivery::stop_publications(). Thread-safe.
  Result<> stop_publications() { return files_.stop_publications(); }

 private:
  enum class LaneKind : std::uint8_t { Ending, ProductTimeout, ProductCompletion, New, Retry, Removal };

  enum class JobOutcome : std::uint8_t {
    Succeeded,
    Failed,   ///< The job has reported that, or another process has it.
    Deferred  ///< It is a marker, and a later pass tries it again.
  };

  /// Makes passes over the rows of one query, whose first two columns order them. The second identifies the job.
  struct Lane {
    LaneKind kind = LaneKind::New;
    std::int64_t store_id = 0;
    std::size_t size_class = 0;
    std::size_t max_job_count = 1;
    std::size_t job_count = 0;
    std::deque<SqlRow> rows;
    SqlRow position;  // The first two columns of the last row that was read.
    bool is_at_end = true;
    bool has_found_rows = false;             // In this pass.
    bool has_deferred_job = false;           // Since the last success in any lane.
    TimePoint pass_time = TimePoint::min();  // Of the next pass.
    Backoff backoff{1s, 50s};                // That leaves slack, so that each file is tried once a minute.

    [[nodiscard]] bool is_idle() const { return is_at_end && rows.empty() && job_count == 0; }
  };

  struct Job {
    Lane* lane = nullptr;
    SqlValue::Variant key;
    JobOutcome outcome = JobOutcome::Failed;
    std::jthread thread;
  };

  Result<> poll_catalog(TimePoint now);
  void add_lanes(const CatalogReader& reader);
  void start_passes(TimePoint now);
  Result<> fill_lanes(const CatalogReader& reader, WallTime wall_time);
  [[nodiscard]] Statement make_query(const Lane& lane, WallTime wall_time) const;
  void start_jobs(const CatalogReader& reader);
  void collect_jobs(TimePoint now);
  JobOutcome run_job(const CatalogReader& reader, LaneKind kind, const SqlRow& row);
  Result<bool> deliver_file(DeliveryRow& delivery);
  Result<> remove_file(const DeliveryRow& delivery);

  OpenCatalog& catalog_;
  DeliveryTable& table_;
  const DeliveryTargets targets_;
  const SchedulerSettings settings_;
  FileDelivery files_;
  std::optional<CatalogReader> reader_;  // nullopt after an error.
  TimePoint poll_time_ = TimePoint::min();
  TimePoint cleanup_time_ = TimePoint::min();
  Result<> poll_result_;
  std::atomic<bool> has_delivered_member_ = false;  // Of a product, since the last step.
  bool has_unqueued_releases_ = false;
  bool has_new_work_ = true;  // The last step, or a job since the passes started, may have created some.
  bool needs_further_pass_ = true;
  std::map<std::tuple<LaneKind, std::int64_t, std::size_t>, Lane> lanes_;
  std::set<SqlValue::Variant> blocked_keys_;  // Read and not ended, or failed without repeats_failures.
  std::mutex mutex_;
  std::condition_variable job_ended_;
  std::vector<std::list<Job>::iterator> ended_jobs_;  // Guarded by mutex_.
  std::list<Job> jobs_;
};

}  // namespace crossflow
