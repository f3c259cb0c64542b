#include "testbed/emulator/user_file_tracker.hpp"

#include <cmath>

#include "base/text/csv_writer.hpp"
#include "testbed/emulator/spool_audit.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {

void UserFileTracker::start_polling() {
  const std::vector<NodeIndex> satellites = context_.scenario.list_nodes(Role::Satellite);
  const double interval_s = get_sample_interval_s(context_.scenario);
  for (std::size_t index = 0; index < satellites.size(); ++index) {
    const auto poll_if_needed = [this, node = satellites[index]] {
      // A listing costs CPU time, which would distort the measurements of a run without users.
      if (!is_stopped_ && !is_polling_[node] && has_users(node)) poll_satellite(node);
    };
    context_.loop.schedule_periodic_task(interval_s * index / satellites.size(), interval_s, poll_if_needed);
  }
}

const IntakeHistory& UserFileTracker::read_intake_history(NodeIndex node) {
  IntakeLog& log = intake_logs_.try_emplace(node, IntakeLog{{context_.scenario, node}}).first->second;
  if (!context_.deployment.is_local(node)) return log.history;
  // After an error, the next call continues at the same offset.
  std::ignore = read_intake_log(
      context_.deployment.get_node_directory(node) / kNodeIntakeLogName, log.offset,
      [&](const IntakeEvent& event) { log.history.add_event(event, context_.loop.to_run_seconds(event.time)); });
  return log.history;
}

bool UserFileTracker::has_users(NodeIndex node) {
  const std::lock_guard lock(mutex_);
  return !read_intake_history(node).get_uploads().empty();
}

void UserFileTracker::stop_polling() {
  is_stopped_ = true;
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite)) poll_satellite(node);
}

void UserFileTracker::poll_satellite(NodeIndex node) {
  if (!context_.deployment.is_local(node)) return;
  is_polling_[node] = true;
  ++pending_count_;
  const auto store_statuses = [this, node, is_last = is_stopped_](const Result<std::vector<TransferReport>>& reports) {
    is_polling_[node] = false;
    --pending_count_;
    if (!reports) return;  // The node is down, and the next poll repeats the request.
    if (is_last) listed_nodes_.insert(node);
    for (const TransferReport& report : *reports) record_status(node, report.status);
  };
  clients_.call_node(node, [](ApiClient& client) { return client.list_all_transfers({}); }, store_statuses);
}

void UserFileTracker::read_unlisted_spools() {
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite)) {
    if (!context_.deployment.is_local(node) || listed_nodes_.contains(node)) continue;
    const auto records = open_spool(context_.scenario, context_.deployment.get_node_directory(node) / kNodeStateName)
                             .and_then([](const auto& spool) { return spool->list_records({.limit = SIZE_MAX}); });
    if (!records) continue;  // The cleanup reports such a spool, and keeps it.
    for (const SpoolRecord& record : *records) record_status(node, to_transfer_status(record));
  }
}

void UserFileTracker::record_status(NodeIndex node, const TransferStatus& status) {
  if (context_.scenario.find_row(status.key.tenant, status.key.file_id)) return;
  const std::lock_guard lock(mutex_);
  UserFile& file = files_[{context_.scenario.nodes[node].name, status.key}];
  if (!file.status || file.status->finished_time != status.finished_time) file.finished_s = context_.loop.get_time_s();
  file.status = status;
  file.node = node;
  file.start_s = std::min(file.start_s, context_.loop.to_run_seconds(status.accepted_time));
  if (status.state == TransferState::Acknowledged && !file.first_receipt_time)
    file.first_receipt_time = status.finished_time;
  file.was_paused |= status.state == TransferState::Paused;
}

void UserFileTracker::record_decode(const DecodedRange& range, double time_s) {
  if (context_.scenario.find_row(range.tenant, range.file_id)) return;
  const SourceKey key{range.source_name, FileKey{std::string(range.tenant), std::string(range.file_id)}};
  const auto interval = boost::icl::interval<std::uint64_t>::right_open(range.offset, range.offset + range.length);
  const std::lock_guard lock(mutex_);
  UserFile& file = files_[key];
  const std::uint64_t known_bytes = boost::icl::length(file.decoded_ranges);
  file.decoded_ranges += interval;
  file.decoded_bytes[static_cast<std::int32_t>(std::max(0.0, time_s))] +=
      boost::icl::length(file.decoded_ranges) - known_bytes;
  file.start_s = std::min(file.start_s, time_s);
}

void UserFileTracker::add_observations(RunObservations& observations) {
  const std::lock_guard lock(mutex_);
  // A resumed run must not inherit an infinite interval.
  const auto append_intervals = [this](auto& target, const auto& intervals) {
    for (const auto& interval : intervals)
      target.emplace_back(interval).end_s = std::min(interval.end_s, context_.loop.get_time_s());
  };
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite)) {
    const IntakeHistory& history = read_intake_history(node);
    append_intervals(observations.user_uploads, history.get_uploads());
    append_intervals(observations.changed_limits, history.get_changed_limits());
  }
  add_progress(observations.user_progress);
  add_accepted_files(observations.user_files);
}

void UserFileTracker::add_accepted_files(std::vector<ObservedUserFile>& files) const {
  std::map<std::pair<NodeIndex, FileKey>, ObservedUserFile> accepted_files;
  for (const auto& [key, file] : files_) {
    if (!file.status) continue;
    const TransferState state = file.status->state;
    const bool is_finished = has_left_spool(state);
    accepted_files[{file.node, key.second}] = {file.node, key.second, file.status->size,
                                               is_finished ? std::optional(file.finished_s) : std::nullopt};
  }
  // No listing may have followed the latest acceptance.
  for (const auto& [node, log] : intake_logs_) {
    for (const auto& [key, upload] : log.history.get_acceptances()) {
      ObservedUserFile& file = accepted_files[{node, key}];
      if (file.finished_s < upload.start_s) file = {node, key, upload.size_bytes.value_or(0)};
    }
  }
  for (const auto& [key, file] : accepted_files) files.push_back(file);
}

void UserFileTracker::add_progress(std::vector<UserProgress>& progress) const {
  std::map<std::string_view, NodeIndex> satellites;
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite))
    satellites.emplace(context_.scenario.nodes[node].name, node);
  for (const auto& [key, file] : files_) {
    if (!satellites.contains(key.first)) continue;
    const NodeIndex node = satellites.at(key.first);
    for (const auto& [second, bytes] : file.decoded_bytes) progress.push_back({second, node, key.second.tenant, bytes});
    if (!file.status || file.was_paused) continue;
    std::uint64_t waiting_bytes = boost::icl::length(file.decoded_ranges);
    auto decoded = file.decoded_bytes.begin();
    const double accepted_s = std::max(0.0, context_.loop.to_run_seconds(file.status->accepted_time));
    for (auto second = static_cast<std::int32_t>(std::ceil(accepted_s)); second < context_.scenario.duration_s;
         ++second) {
      for (; decoded != file.decoded_bytes.end() && decoded->first <= second; ++decoded)
        waiting_bytes -= decoded->second;
      if (waiting_bytes == 0) break;
      progress.push_back({second, node, key.second.tenant, 0, waiting_bytes});
    }
  }
}

Result<> UserFileTracker::write_tables() const {
  const std::lock_guard lock(mutex_);
  if (files_.empty()) return {};
  CsvWriter files{"node",  "tenant",     "file_id",       "name",    "priority",
                  "state", "size_bytes", "decoded_bytes", "start_s", "finished_s"};
  for (const auto& [key, file] : files_) {
    if (!file.status) continue;
    const TransferStatus& status = *file.status;
    std::optional<double> finished_s;
    const std::optional<WallTime> finished_time =
        status.state == TransferState::Acknowledged ? file.first_receipt_time : status.finished_time;
    if (finished_time) finished_s = context_.loop.to_run_seconds(*finished_time);
    files.add_row(key.first, status.key.tenant, status.key.file_id, status.name, to_string(status.priority),
                  to_string(status.state), status.size, boost::icl::length(file.decoded_ranges), file.start_s,
                  finished_s);
  }
  CsvWriter progress{"second", "node", "tenant", "decoded_bytes"};
  std::map<std::tuple<std::int32_t, std::string, std::string>, std::uint64_t> totals;
  for (const auto& [key, file] : files_) {
    for (const auto& [second, bytes] : file.decoded_bytes) totals[{second, key.first, key.second.tenant}] += bytes;
  }
  for (const auto& [key, bytes] : totals) progress.add_row(get<0>(key), get<1>(key), get<2>(key), bytes);
  const std::filesystem::path& directory = context_.deployment.output_directory;
  RETURN_IF_ERROR(write_run_file(directory, kUserProgressFileName, progress.get_text()));
  return write_run_file(directory, kUserFilesFileName, files.get_text());
}

}  // namespace crossflow
