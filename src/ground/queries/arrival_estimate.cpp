#include "ground/queries/arrival_estimate.hpp"

#include "base/core/units.hpp"
#include "ground/acceptances/acceptance_table.hpp"

namespace crossflow {

std::vector<std::optional<WallTime>> estimate_arrivals(const AcceptanceList& backlog, WallTime now) {
  struct QueuedFile {
    std::tuple<int, WallTime, std::uint64_t, WallTime> send_order;
    std::size_t index;
    Rate tenant_share;
    Rate link_share;  // An equal part of the satellite's links.
  };
  std::vector<QueuedFile> files;
  for (std::size_t index = 0; index < backlog.rows.size(); ++index) {
    const AcceptanceRow& row = backlog.rows[index];
    const auto report = backlog.reports.find(row.satellite);
    if (report == backlog.reports.end() || now - report->second.time > kSatelliteSilenceTimeout) continue;
    const acceptances::Progress::Flow* flow = report->second.find_flow(row.key.tenant);
    if (flow == nullptr || flow->tenant_share() == 0 || report->second.progress.link_capacity() == 0) continue;
    const std::uint64_t unsent_bytes = row.size - std::min(row.size, report->second.get_sent_bytes(row.key));
    const acceptances::Progress& progress = report->second.progress;
    files.push_back(
        {{-static_cast<int>(row.priority), row.deadline.value_or(WallTime::max()), unsent_bytes, row.accept_time},
         index,
         Rate::from_bytes_and_duration(flow->tenant_share(), 1s),
         Rate::from_bytes_and_duration(progress.link_capacity(), 1s) / progress.flows_size()});
  }
  std::ranges::sort(files, {}, &QueuedFile::send_order);
  std::vector<std::optional<WallTime>> times(backlog.rows.size());
  std::uint64_t byte_count = 0;
  std::map<std::string_view, std::uint64_t> satellite_bytes;
  for (const QueuedFile& file : files) {
    const std::uint64_t unsent_bytes = std::get<2>(file.send_order);
    byte_count += unsent_bytes;
    const std::uint64_t local_bytes = satellite_bytes[backlog.rows[file.index].satellite] += unsent_bytes;
    times[file.index] = now + std::max(byte_count / file.tenant_share, local_bytes / file.link_share);
  }
  return times;
}

}  // namespace crossflow
