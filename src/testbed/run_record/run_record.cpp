#include "testbed/run_record/run_record.hpp"

#include <cmath>
#include <set>

#include "base/text/csv_writer.hpp"
#include "base/text/text_file.hpp"
#include "testbed/run_record/promise_checker.hpp"
#include "testbed/run_record/refusal_checker.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "testbed/run_record/summary_json.hpp"
#include "testbed/run_record/time_table.hpp"
#include "testbed/run_record/traffic_tables.hpp"
#include "testbed/scenario/scenario_writer.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kSummaryFileName = "summary.json";
constexpr std::string_view kPositionsFileName = "positions.csv";

CsvWriter format_deliveries(const RunRecord& record) {
  CsvWriter table{"row",         "file_id",        "size_bytes",    "sha256",   "accepted_s",
                  "released_s",  "acknowledged_s", "refusal_count", "path",     "node",
                  "tenant",      "start_s",        "duplicate_of",  "priority", "refusal_reason",
                  "is_rejected", "first_decode_s", "last_decode_s"};
  for (RowIndex row = 0; row < record.deliveries.size(); ++row) {
    const Delivery& delivery = record.deliveries[row];
    const ScenarioTransfer& transfer = record.scenario.transfers[row];
    table.add_row(row, record.scenario.get_file_key(row).file_id, transfer.size_bytes,
                  delivery.sha256 ? to_hex(*delivery.sha256) : "", delivery.accepted_s, delivery.released_s,
                  delivery.acknowledged_s, delivery.refusal_count, delivery.path,
                  record.scenario.nodes[transfer.node].name, transfer.tenant, transfer.start_s, transfer.duplicate_of,
                  to_string(transfer.priority), delivery.refusal_reason, delivery.is_rejected ? 1 : 0,
                  delivery.first_decode_s, delivery.last_decode_s);
  }
  return table;
}

CsvWriter format_progress(const RunRecord& record) {
  CsvWriter table{"second", "node", "tenant", "decoded_bytes"};
  for (const auto& [second, node, tenant_index, decoded_bytes] : record.scores.progress) {
    table.add_row(second, record.scenario.nodes[node].name, record.scores.tenants[tenant_index], decoded_bytes);
  }
  return table;
}

CsvWriter format_goodput(const RunRecord& record) {
  CsvWriter table{"second", "demand_bytes", "bound_bytes", "decoded_bytes"};
  for (std::size_t second = 0; second < record.scores.seconds.size(); ++second) {
    const TenantSecond total = sum_tenants(record.scores.seconds[second]);
    table.add_row(second, std::round(total.demand), std::round(total.share), total.decoded);
  }
  return table;
}

CsvWriter format_shares(const RunRecord& record) {
  CsvWriter table{"second", "tenant", "demand_bytes", "share_bytes", "decoded_bytes", "reachable_demand_bytes"};
  for (std::size_t second = 0; second < record.scores.seconds.size(); ++second) {
    for (std::size_t tenant = 0; tenant < record.scores.tenants.size(); ++tenant) {
      const auto [demand, share, decoded, reachable_demand] = record.scores.seconds[second][tenant];
      if (demand == 0) continue;
      table.add_row(second, record.scores.tenants[tenant], std::round(demand), std::round(share), decoded,
                    std::round(reachable_demand));
    }
  }
  return table;
}

CsvWriter format_violations(const RunRecord& record) {
  CsvWriter table{"promise", "message"};
  for (const auto& [promise, message] : record.violations)
    table.add_row(promise == Promise::Drain ? "must_drain" : std::to_string(static_cast<int>(promise)), message);
  return table;
}

std::string_view to_string(WaitCause cause) {
  constexpr std::string_view kNames[] = {"", "no_path", "slow_store", "store_down"};
  return static_cast<std::size_t>(cause) < std::size(kNames) ? kNames[static_cast<std::size_t>(cause)] : "";
}

CsvWriter format_resources(const RunRecord& record) {
  CsvWriter table{"time_s",      "node",      "cpu_seconds", "rss_bytes", "open_descriptors", "relay_buffer_bytes",
                  "spool_bytes", "wait_cause"};
  for (const ResourceSample& sample : record.observations.resources) {
    table.add_row(sample.time_s, record.scenario.nodes[sample.node].name, sample.cpu_seconds, sample.rss_bytes,
                  sample.open_descriptors, sample.relay_buffer_bytes, sample.spool_bytes, to_string(sample.wait_cause));
  }
  return table;
}

CsvWriter format_staging(const RunRecord& record) {
  CsvWriter table{"time_s", "staging_bytes"};
  for (const auto& [time_s, staging_bytes] : record.observations.staging) table.add_row(time_s, staging_bytes);
  return table;
}

CsvWriter format_hosts(const RunRecord& record) {
  CsvWriter table{"host", "time_s", "part", "cumulative_s"};
  for (const HostSample& sample : record.observations.host_samples) {
    table.add_row(sample.host_index, sample.time_s, "disk busy", sample.disk_busy_s);
    for (const auto& [part, cpu_s] : sample.cpu_parts_s) table.add_row(sample.host_index, sample.time_s, part, cpu_s);
  }
  return table;
}

CsvWriter format_nodes(const RunRecord& record) {
  CsvWriter table{"node", "role", "domain"};
  for (const auto& [name, role, domain, region] : record.scenario.nodes) table.add_row(name, to_string(role), domain);
  return table;
}

CsvWriter format_faults(const RunRecord& record) {
  return format_fault_table(record.scenario, record.description.end_s);
}

CsvWriter format_crashes(const RunRecord& record) {
  CsvWriter table{"at_s", "node", "duration_s"};
  for (const auto& [node, time_s, duration_s] : record.observations.crashes)
    table.add_row(time_s, record.scenario.nodes[node].name, duration_s);
  return table;
}

constexpr std::pair<std::string_view, CsvWriter (*)(const RunRecord&)> kTables[] = {
    {"deliveries.csv", format_deliveries},
    {"progress.csv", format_progress},
    {"goodput.csv", format_goodput},
    {"shares.csv", format_shares},
    {"link_traffic.csv", format_link_traffic},
    {"backhaul.csv", format_backhaul},
    {"resources.csv", format_resources},
    {"staging.csv", format_staging},
    {"hosts.csv", format_hosts},
    {"nodes.csv", format_nodes},
    {"faults.csv", format_faults},
    {"crashes.csv", format_crashes},
    {"violations.csv", format_violations}};

/// Makes the record independent of the order in which threads and hosts reported.
void sort_observations(RunObservations& observations) {
  std::ranges::stable_sort(observations.submissions, {},
                           [](const ObservedSubmission& entry) { return std::tie(entry.row, entry.start_s); });
  std::ranges::sort(observations.releases, {},
                    [](const ObservedRelease& entry) { return std::tie(entry.time_s, entry.key); });
  std::ranges::stable_sort(observations.outcomes, {},
                           [](const ObservedOutcome& entry) { return std::tie(entry.row, entry.time_s); });
  std::ranges::sort(observations.violations, {}, &Violation::message);
  std::ranges::stable_sort(observations.resources, {},
                           [](const ResourceSample& entry) { return std::tie(entry.time_s, entry.node); });
  std::ranges::sort(observations.traffic, {},
                    [](const TrafficSample& entry) { return std::tie(entry.end_s, entry.sender); });
  std::ranges::sort(observations.host_samples, {},
                    [](const HostSample& entry) { return std::tie(entry.host_index, entry.time_s); });
}

void remove_user_releases(RunObservations& observations) {
  std::set<FileKey> keys;
  for (const ObservedUserFile& file : observations.user_files) keys.insert(file.key);
  std::erase_if(observations.releases, [&](const ObservedRelease& release) { return keys.contains(release.key); });
}

}  // namespace

RunRecord evaluate_run(const Scenario& scenario, RunDescription description, RunObservations observations) {
  remove_user_releases(observations);
  sort_observations(observations);
  const double scored_s =
      description.is_finished ? scenario.duration_s : std::clamp(description.end_s, 0.0, scenario.duration_s);
  RunRecord record{scenario, std::move(description), std::move(observations)};
  record.deliveries = tabulate_deliveries(scenario, record.observations);
  record.scores = compute_scores(scenario, record.deliveries, record.observations.decodes,
                                 static_cast<std::size_t>(scored_s), record.observations.user_progress);
  record.violations = check_promises(record);
  if (const std::size_t unchecked_count = count_unchecked_submissions(scenario, record.observations, record.deliveries);
      unchecked_count > 0) {
    record.description.warnings.push_back(fmt::format(
        "{} of {} submissions are not checked, because they met changed limits or an upload of undeclared size.",
        unchecked_count, record.observations.submissions.size()));
  }
  return record;
}

Result<> write_run_record(const RunRecord& record, const std::filesystem::path& directory) {
  for (const auto& [name, format_table] : kTables) {
    RETURN_IF_ERROR(write_run_file(directory, name, format_table(record).get_text()));
  }
  if (record.scenario.positions_path) {
    ASSIGN_OR_RETURN(const std::string positions, read_text_file(*record.scenario.positions_path));
    RETURN_IF_ERROR(write_run_file(directory, kPositionsFileName, positions));
  }
  RETURN_IF_ERROR(write_run_file(directory, kTimeTableFileName, format_time_table(record)));
  return write_run_file(directory, kSummaryFileName, encode_run_summary(record));
}

std::vector<std::string_view> list_record_file_names() {
  std::vector<std::string_view> names{kSummaryFileName, kPositionsFileName, kTimeTableFileName};
  for (const auto& table : kTables) names.push_back(table.first);
  return names;
}

}  // namespace crossflow
