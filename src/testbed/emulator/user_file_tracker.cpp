#include "testbed/emulator/user_file_tracker.hpp"

#include <cmath>

#include "testbed/run_record/run_directory.hpp"
#include "text/csv_writer.hpp"

namespace crossflow {

void UserFileTracker::start_polling() {
  if (!context_.options.keeps_running) return;
  const std::vector<NodeIndex> satellites = context_.scenario.list_nodes(Role::Satellite);
  const double interval_s = get_sample_interval_s(context_.scenario);
  for (std::size_t index = 0; index < satellites.size(); ++index) {
    context_.loop.schedule_periodic_task(interval_s * index / satellites.size(), interval_s,
                                         [this, node = satellites[index]] {
                                           if (!is_stopped_ && !is_polling_[node]) poll_satellite(node);
                                         });
  }
}

void UserFileTracker::stop_polling() {
  is_stopped_ = true;
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite)) poll_satellite(node);
}

void UserFileTracker::poll_satellite(NodeIndex node) {
  if (!context_.deployment.is_local(node)) return;
  is_polling_[node] = true;
  ++pending_count_;
  const auto store_statuses = [this, node](const Result<std::vector<TransferReport>>& reports) {
    is_polling_[node] = false;
    --pending_count_;
    if (!reports) return;  // The node is down, and the next poll repeats the request.
    const std::lock_guard lock(mutex_);
    for (const auto& [status, wait_reason] : *reports) {
      if (context_.scenario.find_row(status.key.tenant, status.key.file_id)) continue;
      UserFile& file = files_[{context_.scenario.nodes[node].name, status.key}];
      file.status = status;
      file.was_paused |= status.state == TransferState::Paused;
    }
  };
  clients_.call_node(node, [](ApiClient& client) { return client.list_all_transfers({}); }, store_statuses);
}

void UserFileTracker::record_decode(const DecodedRange& range, double time_s) {
  if (context_.scenario.find_row(range.tenant, range.file_id)) return;
  const SourceKey key{range.source_name, FileKey{std::string(range.tenant), std::string(range.file_id)}};
  const auto interval = boost::icl::interval<std::uint64_t>::right_open(range.offset, range.offset + range.length);
  const std::lock_guard lock(mutex_);
  UserFile& file = files_[key];
  file.decoded_bytes[static_cast<std::int32_t>(std::max(0.0, time_s))] +=
      range.length - boost::icl::length(file.decoded_ranges & interval);
  file.decoded_ranges += interval;
}

std::set<FileKey> UserFileTracker::list_accepted_keys() const {
  std::set<FileKey> keys;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, file] : files_) {
    if (file.status) keys.insert(key.second);
  }
  return keys;
}

std::vector<UserProgress> UserFileTracker::list_progress() const {
  std::map<std::string_view, NodeIndex> satellites;
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite))
    satellites.emplace(context_.scenario.nodes[node].name, node);
  std::vector<UserProgress> progress;
  const std::lock_guard lock(mutex_);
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
  return progress;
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
    if (status.finished_time) finished_s = context_.loop.to_run_seconds(*status.finished_time);
    files.add_row(key.first, status.key.tenant, status.key.file_id, status.name, to_string(status.priority),
                  to_string(status.state), status.size, boost::icl::length(file.decoded_ranges),
                  context_.loop.to_run_seconds(status.accepted_time), finished_s);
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
