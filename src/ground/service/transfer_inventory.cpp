#include "ground/service/transfer_inventory.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"
#include "ground/acceptances/acceptance_table.hpp"

namespace crossflow {
namespace {

/// A satellite that holds unsent files reports more often.
constexpr Duration kContactTimeout = 15s;

telemetry::TransferEntry to_entry(const AcceptanceRow& row, const SatelliteReport& report) {
  const std::uint64_t sent_bytes = row.end_time ? 0 : std::min(row.size, report.get_sent_bytes(row.key));
  telemetry::TransferEntry entry;
  entry.set_tenant(row.key.tenant);
  entry.set_file_id(row.key.file_id);
  entry.set_name(row.name);
  entry.set_product(row.product.id);
  entry.set_priority(std::string(to_string(row.priority)));
  entry.set_state(row.state == "queued" && sent_bytes > 0 ? "sending" : row.state);
  entry.set_size_bytes(row.size);
  entry.set_sent_bytes(sent_bytes);
  entry.set_accepted_time_s(static_cast<std::uint32_t>(row.accept_time.time_since_epoch() / 1s));
  if (row.deadline) entry.set_deadline_ms(row.deadline->time_since_epoch() / 1ms);
  entry.set_failure_reason(row.failure_reason);
  return entry;
}

}  // namespace

TransferCoverage merge_acceptances(const AcceptanceList& list, const std::optional<std::string>& node, WallTime now,
                                   FleetSnapshot& snapshot) {
  std::set<std::pair<std::string, FileKey>> listed_files;
  std::set<FileKey> lost_keys;  // A store can lose a file after its receipt.
  for (const AcceptanceRow& row : list.rows) {
    if (row.state == "lost") lost_keys.insert(row.key);
  }
  TransferCoverage coverage{.min_match_count = list.rows.size() < list.match_count ? list.match_count : 0};
  for (NodeTelemetry& telemetry : snapshot.nodes) {
    const auto report = list.reports.find(telemetry.name);
    if (report == list.reports.end() && telemetry.summary_time != TimePoint::min() &&
        static_cast<Role>(telemetry.summary->role()) == Role::Satellite &&
        node.value_or(telemetry.name) == telemetry.name)
      coverage.satellites.push_back({telemetry.name, std::nullopt, snapshot.time > telemetry.stale_time});
    // Telemetry continues without batches after a rollback to 0.3.0.
    const bool is_recorded =
        report != list.reports.end() && report->second.complete_time &&
        (snapshot.time > telemetry.stale_time || now - report->second.time <= kSatelliteSilenceTimeout);
    if (is_recorded && snapshot.time > std::max(telemetry.stale_time, telemetry.details_time + kContactTimeout))
      telemetry.details = std::make_shared<telemetry::Details>();
    const auto is_lost = [&](const telemetry::TransferEntry& entry) {
      return entry.state() == to_string(TransferState::Acknowledged) &&
             lost_keys.contains({entry.tenant(), entry.file_id()});
    };
    if (std::ranges::any_of(telemetry.details->transfers(), is_lost)) {
      const auto details = std::make_shared<telemetry::Details>(*telemetry.details);
      auto& entries = *details->mutable_transfers();
      entries.erase(std::remove_if(entries.begin(), entries.end(), is_lost), entries.end());
      telemetry.details = details;
    }
    telemetry.has_recorded_files = is_recorded;
    if (!std::ranges::binary_search(list.rows, telemetry.name, {}, &AcceptanceRow::satellite)) continue;
    for (const telemetry::TransferEntry& entry : telemetry.details->transfers())
      listed_files.insert({telemetry.name, {entry.tenant(), entry.file_id()}});
  }
  std::map<std::string, telemetry::Details> additions;
  for (const auto& [name, report] : list.reports) {
    if (node && name != *node) continue;
    coverage.satellites.push_back({name, report.complete_time, now - report.time > kSatelliteSilenceTimeout});
    if (report.complete_time && report.unreported_count > 0)
      additions[name].set_unlisted_count(report.unreported_count);
  }
  const SatelliteReport absent_report{.time = now};
  const auto get_report = [&](const std::string& name) -> const SatelliteReport& {
    return list.reports.contains(name) ? list.reports.at(name) : absent_report;
  };
  for (const AcceptanceRow& row : list.rows) {
    if (!listed_files.contains({row.satellite, row.key}))
      *additions[row.satellite].add_transfers() = to_entry(row, get_report(row.satellite));
  }
  for (auto& [name, details] : additions) {
    snapshot.nodes.push_back({.name = name,
                              .details = std::make_shared<telemetry::Details>(std::move(details)),
                              .details_time = snapshot.time - std::max<Duration>(now - get_report(name).time, 0s)});
  }
  std::ranges::stable_sort(snapshot.nodes, {}, &NodeTelemetry::name);
  return coverage;
}

Result<std::string> declare_satellite_loss(const CatalogReader& reader, Database& database,
                                           const std::string& satellite, bool is_heard, WallTime now) {
  ASSIGN_OR_RETURN(const AcceptanceList list, list_acceptances(reader, {.satellite = satellite, .max_count = 0}));
  const auto report = list.reports.find(satellite);
  if (report == list.reports.end())
    return make_error(ErrorCode::NotFound, "no satellite {:?} has reported its files to the catalog", satellite);
  const bool is_in_contact = is_heard || now - report->second.time < kContactTimeout;
  ASSIGN_OR_RETURN(const std::vector<SqlRow> rows, declare_files_lost(database, satellite, is_in_contact, now));
  if (is_in_contact && rows.empty()) {
    return make_error(ErrorCode::Conflict, "{} is in contact and lacks no file; cancel the files that it must not send",
                      satellite);
  }
  nlohmann::ordered_json response{
      {"node", satellite}, {"complete_time", nullptr}, {"tenants", nlohmann::ordered_json::array()}};
  if (const auto& time = report->second.complete_time) response["complete_time"] = format_timestamp(*time);
  for (const SqlRow& row : rows) {
    response["tenants"].push_back(
        {{"tenant", row[0].get_text()}, {"file_count", row[1].get_unsigned()}, {"size_bytes", row[2].get_unsigned()}});
  }
  return dump_json(response) + '\n';
}

}  // namespace crossflow
