#include "ground/delivery/delivery_scheduler.hpp"

#include "ground/delivery/ending_events.hpp"
#include "ground/delivery/product_delivery.hpp"
#include "ground/store/products.hpp"

namespace crossflow {
namespace {

constexpr Duration kPollInterval = 100ms;
/// A further pass over new files finds those that another process has left.
constexpr Duration kNewPassInterval = 10s;
constexpr Duration kCleanupInterval = 1min;
/// Another process can change a row once for each state.
constexpr int kMaxTryCount = 5;
constexpr std::size_t kPageRowCount = 512;
/// The limits for each size class, which bound the memory at about 1 GiB for one store.
constexpr std::size_t kMaxJobCounts[] = {384, 16, 3, 2};
constexpr std::size_t kMaxOtherJobCount = 32;

}  // namespace

DeliveryScheduler::DeliveryScheduler(OpenCatalog& catalog, DeliveryTable& table, DeliveryTargets targets,
                                     SchedulerSettings settings)
    : catalog_(catalog),
      table_(table),
      targets_(std::move(targets)),
      settings_(std::move(settings)),
      files_(table, catalog.stores, targets_, settings_.record_timeout) {}

Result<bool> DeliveryScheduler::run_step(TimePoint now, WallTime wall_time) {
  collect_jobs(now);
  has_new_work_ = false;
  // A full catalog queues nothing until files are removed, so the lanes run despite this error.
  if (now >= poll_time_ || has_unqueued_releases_ || (!settings_.repeats_failures && jobs_.empty()))
    poll_result_ = poll_catalog(now);
  if (!reader_) return poll_result_.map([] { return true; });
  const auto is_idle = [&] {
    return !has_unqueued_releases_ &&
           std::ranges::all_of(lanes_, [](const auto& entry) { return entry.second.is_idle(); });
  };
  if (!settings_.repeats_failures && is_idle()) {
    // A job can create work for another lane, so the passes repeat until all of their jobs are deferred.
    if (!std::exchange(needs_further_pass_, false)) return poll_result_.map([] { return false; });
    for (auto& [key, lane] : lanes_) lane.pass_time = TimePoint::min();
  }
  start_passes(now);
  if (const Result<> result = fill_lanes(*reader_, wall_time); !result) {
    reader_.reset();
    poll_result_ = result;
    return tl::make_unexpected(result.error());
  }
  start_jobs(*reader_);
  if (!settings_.repeats_failures) {
    has_new_work_ |= is_idle();
    return true;
  }
  return poll_result_.map([&] { return !is_idle(); });
}

void DeliveryScheduler::wait_for_work(Duration timeout) {
  std::unique_lock lock(mutex_);
  job_ended_.wait_for(lock, timeout, [&] { return has_new_work_ || !ended_jobs_.empty(); });
}

Result<> DeliveryScheduler::poll_catalog(TimePoint now) {
  poll_time_ = now + kPollInterval;
  has_unqueued_releases_ = false;
  const std::int64_t previous_epoch = reader_ ? reader_->get_epoch() : 0;
  reader_.reset();
  ASSIGN_OR_RETURN(reader_, catalog_.start_query());
  add_lanes(*reader_);
  if (targets_.destination != nullptr && now >= cleanup_time_) {
    cleanup_time_ = now + kCleanupInterval;
    std::ignore = files_.discard_stale_copies(*reader_);  // A delivery reports the errors of the destination.
  }
  ASSIGN_OR_RETURN(has_unqueued_releases_, settings_.follows_log ? table_.enqueue_releases(*reader_) : false);
  has_new_work_ |= has_unqueued_releases_;
  for (auto& [key, lane] : lanes_) {
    if (lane.kind != LaneKind::New) continue;
    if (reader_->get_epoch() != previous_epoch) lane.position = {0, 0};  // A restore reuses sequence numbers.
    if (has_unqueued_releases_ && !lane.position.empty()) lane.is_at_end = false;
  }
  return {};
}

void DeliveryScheduler::add_lanes(const CatalogReader& reader) {
  const auto add_lane = [&](LaneKind kind, std::int64_t store_id, std::size_t size_class, std::size_t max_job_count) {
    lanes_.try_emplace(
        {kind, store_id, size_class},
        Lane{kind, store_id, size_class, std::clamp<std::size_t>(settings_.thread_count, 1, max_job_count)});
  };
  add_lane(LaneKind::ProductCompletion, 0, 0, kMaxOtherJobCount);
  if (settings_.follows_log) add_lane(LaneKind::Ending, 0, 0, kMaxOtherJobCount);
  if (settings_.follows_log) add_lane(LaneKind::ProductTimeout, 0, 0, kMaxOtherJobCount);
  for (const auto& [store_id, location] : reader.get_store_locations()) {
    if (settings_.content_retention) add_lane(LaneKind::Removal, store_id, 0, kMaxOtherJobCount);
    for (std::size_t size_class = 0; settings_.follows_log && size_class < std::size(kMaxJobCounts); ++size_class) {
      add_lane(LaneKind::New, store_id, size_class, kMaxJobCounts[size_class]);
      add_lane(LaneKind::Retry, store_id, size_class, (kMaxJobCounts[size_class] + 1) / 2);
    }
  }
}

void DeliveryScheduler::start_passes(TimePoint now) {
  // A queued file may belong to a product that seems overdue. The query itself excludes those with a new file.
  const bool may_time_out = !has_unqueued_releases_ && std::ranges::all_of(lanes_, [](const auto& entry) {
    const Lane& lane = entry.second;
    return lane.kind != LaneKind::Retry || (lane.is_idle() && !lane.position.empty());
  });
  for (auto& [key, lane] : lanes_) {
    if (now < lane.pass_time || !lane.is_at_end || (lane.kind == LaneKind::ProductTimeout && !may_time_out)) continue;
    if (!std::exchange(lane.has_found_rows, false)) lane.backoff.reset_delay();
    const Duration interval = lane.kind == LaneKind::New ? kNewPassInterval : lane.backoff.take_delay();
    lane.pass_time = settings_.repeats_failures ? now + interval : TimePoint::max();
    lane.position = {0, lane.kind <= LaneKind::ProductCompletion ? SqlValue("") : SqlValue(0)};
    lane.is_at_end = false;
    needs_further_pass_ |= lane.kind == LaneKind::Retry && !may_time_out;
  }
}

Statement DeliveryScheduler::make_query(const Lane& lane, WallTime wall_time) const {
  static const std::string kFileQuery = DeliveryTable::make_query(
      "queue = $6 AND deliveries.store_id = $7 AND size_class = $8 AND (ready_time, deliveries.sequence) > ($2, $3)"
      " AND ready_time <= $4 ORDER BY ready_time, deliveries.sequence LIMIT $5");
  const auto make_statement = [&](std::string sql, Duration age, const char* queue = "") {
    const std::int64_t time = to_unix_microseconds(std::max(wall_time - age, WallTime()));
    return Statement{std::move(sql),
                     {table_.get_tenant(), lane.position[0], lane.position[1], time, kPageRowCount, queue,
                      lane.store_id, lane.size_class}};
  };
  switch (lane.kind) {
    case LaneKind::Ending:
      return make_statement(
          "SELECT end_time, file_id FROM acceptances WHERE tenant = $1 AND is_event_due = 1 AND (end_time, file_id) > "
          "($2, $3)"
          " AND end_time >= (SELECT start_time FROM delivery_tenants WHERE tenant = $1) ORDER BY end_time, file_id "
          "LIMIT $5",
          0s);
    case LaneKind::ProductTimeout:
      return make_statement(
          "SELECT last_release_time, product FROM delivery_products WHERE tenant = $1 AND event = 'none'"
          " AND (last_release_time, product) > ($2, $3) AND last_release_time <= $4 AND NOT EXISTS (SELECT 1 FROM "
          "deliveries"
          " WHERE tenant = $1 AND product = delivery_products.product AND product <> '' AND queue || '' = 'new')"
          " ORDER BY last_release_time, product LIMIT $5",
          settings_.product_timeout);
    case LaneKind::ProductCompletion:
      return make_statement(
          "SELECT 0, product FROM delivery_products WHERE tenant = $1 AND product > $3 AND event <> 'completed'"
          " AND arrival_count >= file_count AND arrival_count > checked_count ORDER BY product LIMIT $5",
          0s);
    case LaneKind::Removal:
      return make_statement(kFileQuery, *settings_.content_retention, "removal");
    default:
      return make_statement(kFileQuery, 0s, lane.kind == LaneKind::New ? "new" : "retry");
  }
}

Result<> DeliveryScheduler::fill_lanes(const CatalogReader& reader, WallTime wall_time) {
  std::vector<Lane*> lanes;
  Statements statements;
  for (auto& [key, lane] : lanes_) {
    if (lane.is_at_end || lane.rows.size() >= lane.max_job_count) continue;
    lanes.push_back(&lane);
    statements.push_back(make_query(lane, wall_time));
  }
  if (lanes.empty()) return {};
  ASSIGN_OR_RETURN(StatementResults results, reader.run_read(std::move(statements)));
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    Lane& lane = *lanes[index];
    lane.is_at_end = results[index].rows.size() < kPageRowCount;
    has_new_work_ |= !lane.is_at_end;
    for (SqlRow& row : results[index].rows) {
      lane.position = {row[0], row[1]};
      lane.has_found_rows = true;
      if (blocked_keys_.insert(row[1].get_variant()).second) lane.rows.push_back(std::move(row));
    }
  }
  return {};
}

void DeliveryScheduler::start_jobs(const CatalogReader& reader) {
  for (auto& [key, lane] : lanes_) {
    for (; !lane.rows.empty() && lane.job_count < lane.max_job_count; lane.rows.pop_front()) {
      const auto job = jobs_.insert(jobs_.end(), {&lane, lane.rows.front()[1].get_variant()});
      const auto run = [this, job, reader, kind = lane.kind, row = std::move(lane.rows.front())] {
        job->outcome = run_job(reader, kind, row);
        const std::lock_guard lock(mutex_);
        ended_jobs_.push_back(job);
        job_ended_.notify_one();
      };
      ++lane.job_count;
      try {
        if (settings_.thread_count > 0) job->thread = std::jthread(run);
      } catch (const std::system_error&) {
        lane.max_job_count = lane.job_count;  // The process has reached its limit of threads.
      }
      if (!job->thread.joinable()) run();
    }
  }
}

void DeliveryScheduler::collect_jobs(TimePoint now) {
  std::unique_lock lock(mutex_);
  const auto ended_jobs = std::exchange(ended_jobs_, {});
  lock.unlock();
  bool has_success = false;
  for (const auto& job : ended_jobs) {
    Lane& lane = *job->lane;
    --lane.job_count;
    const bool is_deferred = job->outcome == JobOutcome::Deferred;
    needs_further_pass_ |= !is_deferred;
    lane.has_deferred_job |= is_deferred;
    has_success |= job->outcome == JobOutcome::Succeeded;
    if (job->outcome != JobOutcome::Failed || settings_.repeats_failures) blocked_keys_.erase(job->key);
    // A success suggests that an outage has ended.
    if (job->outcome == JobOutcome::Succeeded && settings_.repeats_failures && lane.kind != LaneKind::New) {
      lane.backoff.reset_delay();
      lane.pass_time = std::min(lane.pass_time, now + lane.backoff.get_delay());
    }
    jobs_.erase(job);
  }
  for (auto& [key, lane] : lanes_) {
    if (has_success && settings_.repeats_failures && std::exchange(lane.has_deferred_job, false))
      lane.pass_time = std::min(lane.pass_time, now + 1s);
  }
  // The backoff of a rejected event must not delay another product.
  if (settings_.repeats_failures && has_delivered_member_.exchange(false)) {
    TimePoint& pass_time = lanes_.at({LaneKind::ProductCompletion, 0, 0}).pass_time;
    pass_time = std::min(pass_time, now + 1s);
  }
}

auto DeliveryScheduler::run_job(const CatalogReader& reader, LaneKind kind, const SqlRow& row) -> JobOutcome {
  using enum JobOutcome;
  if (kind == LaneKind::Ending) {
    const Result<> result = announce_ending(reader, table_, targets_, row[1].get_text());
    if (!result) settings_.report_failure("event", row[1].get_text(), result.error());
    return result ? Succeeded : Failed;
  }
  if (kind <= LaneKind::ProductCompletion) {
    const std::string& product = row[1].get_text();
    const auto event = announce_product(reader, table_, targets_, product, kind == LaneKind::ProductTimeout);
    if (!event) settings_.report_failure("product", product, event.error());
    if (event && *event) settings_.report_product(product, **event);
    return event ? Succeeded : Failed;
  }
  Result<DeliveryRow> delivery = DeliveryTable::parse_delivery(reader, row);
  const Result<JobOutcome> result = delivery.and_then([&](DeliveryRow& parsed) -> Result<JobOutcome> {
    if (kind == LaneKind::Removal) return remove_file(parsed).map([] { return Succeeded; });
    ASSIGN_OR_RETURN(const bool must_wait, table_.has_waiting_covered_file(reader, parsed));
    if (must_wait) return Deferred;
    return deliver_file(parsed).map([](bool is_finished) { return is_finished ? Succeeded : Failed; });
  });
  if (result) return *result;
  settings_.report_failure(kind == LaneKind::Removal ? "removal" : "",
                           delivery ? delivery->release.record.key.file.file_id : "*", result.error());
  return Failed;
}

Result<> DeliveryScheduler::remove_file(const DeliveryRow& delivery) {
  const ListedRelease& release = delivery.release;
  // The path of a lost release may belong to a later release of its file ID.
  if (release.outcome == FileOutcome::Lost) return table_.change_queue(delivery, "removal", {});
  // A backup or another fleet's store can have a file at the same path.
  RETURN_IF_ERROR(catalog_.check_store(release));
  RETURN_IF_ERROR(catalog_.stores.remove_release(release));
  // The file is also absent if its volume has been replaced since the check.
  RETURN_IF_ERROR(catalog_.check_store(release));
  return table_.record_removal(delivery);
}

Result<bool> DeliveryScheduler::deliver_file(DeliveryRow& delivery) {
  auto location = files_.deliver_file(delivery);
  // The process that has changed the row may have been killed since.
  for (int count = 1; count < kMaxTryCount && location && delivery.state < DeliveryState::Finished; ++count) {
    ASSIGN_OR_RETURN(const CatalogReader reader, catalog_.start_query());
    ASSIGN_OR_RETURN(auto current, table_.find_delivery(reader, delivery.sequence));
    if (!current) return false;
    delivery = std::move(*current);
    location = files_.deliver_file(delivery);
  }
  if (!location) {
    std::ignore = table_.change_queue(delivery, "new", "retry");  // Otherwise the next pass over new files finds it.
    return tl::make_unexpected(location.error());
  }
  if (find_product(*delivery.release.record.release)) has_delivered_member_ = true;
  if (*location) settings_.report_delivery(delivery.release.record, **location);
  return delivery.state >= DeliveryState::Finished;
}

Result<> DeliveryScheduler::deliver_named_file(const std::string& file_id, bool should_repeat) {
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog_.start_query());
  ASSIGN_OR_RETURN(const ListedRelease release, find_release(reader, {table_.get_tenant(), file_id}));
  // A file whose content has been removed would stay in the queue.
  const auto check_content = [&] {
    return targets_.destination == nullptr ? Result<>() : catalog_.stores.open_release(release).map([](auto&&) {});
  };
  ASSIGN_OR_RETURN(std::optional<DeliveryRow> delivery, table_.find_delivery(reader, file_id));
  const bool needs_restart = delivery && (should_repeat || delivery->state == DeliveryState::Abandoned);
  if (!delivery || needs_restart) RETURN_IF_ERROR(check_content());
  if (!delivery) {
    ASSIGN_OR_RETURN(delivery, table_.enqueue_file(reader, file_id));
  }
  if (needs_restart || should_repeat) {
    const DeliveryCopy copy = delivery->copy;
    ASSIGN_OR_RETURN(const bool is_restarted, table_.restart_delivery(*delivery, should_repeat));
    if (!is_restarted)
      return make_error(ErrorCode::Unavailable, "another process is delivering {}; repeat the command", file_id);
    RETURN_IF_ERROR(files_.discard_copy(copy));
  }
  if (const Result<bool> result = deliver_file(*delivery); !result)
    settings_.report_failure("", file_id, result.error());
  return {};
}

Result<> DeliveryScheduler::abandon_named_file(const std::string& file_id) {
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog_.start_query());
  RETURN_IF_ERROR(validate_file_id(file_id));
  ASSIGN_OR_RETURN(DeliveryRow delivery, table_.enqueue_file(reader, file_id));
  if (delivery.state >= DeliveryState::Finished) return {};
  const DeliveryCopy copy = delivery.copy;
  ASSIGN_OR_RETURN(const bool is_abandoned, table_.set_state(delivery, DeliveryState::Abandoned, copy));
  if (is_abandoned) return files_.discard_copy(copy);
  return make_error(ErrorCode::Unavailable, "another process is delivering {}; repeat the command", file_id);
}

}  // namespace crossflow
