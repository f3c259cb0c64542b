#include "testbed/fault_trials/acceptance_auditor.hpp"

#include "ground/acceptances/acceptance_table.hpp"
#include "node/satellite/satellite_node.hpp"

namespace crossflow {
namespace {

constexpr double kCheckIntervalSeconds = 0.5;

}  // namespace

struct AcceptanceAuditor::CatalogView {
  std::string history_id;                                      // Empty until the catalog is recovered.
  std::map<FileKey, std::map<std::string, std::string>> rows;  // Each satellite's state.
  std::map<FileKey, std::string> outcomes;                     // As files.outcome, or the reason of a cancellation.
  std::set<FileKey> described_cancellations;
  std::vector<SqlRow> reports;

  [[nodiscard]] bool has_file(const FileKey& key) const { return rows.contains(key) || outcomes.contains(key); }
};

AcceptanceAuditor::AcceptanceAuditor(const OperatorErrorContext& context) : context_(context) {
  Random random(derive_seed(context.scenario.seed, 41));
  if (random.draw_below(2) == 0) declaration_time_s_ = random.draw_fraction() * context.scenario.duration_s;
  for (const char* name : {"acceptances_checked", "acceptances_declared_lost", "acceptances_missing"})
    context.record.counts[name] = 0;
}

AcceptanceAuditor::CatalogView AcceptanceAuditor::read_catalog() const {
  const auto results = context_.simulation.get_catalog().get_database().run_read(
      {{"SELECT get_history_id() FROM catalog_state WHERE is_recovered = 1 AND incarnation = get_incarnation()"},
       {"SELECT tenant, file_id, satellite, state FROM acceptances"},
       {"SELECT tenant, file_id, COALESCE(NULLIF(reason, ''), outcome), outcome = 'cancel' AND satellite <> '' FROM "
        "files"
        " ORDER BY file_number"},
       {"SELECT satellite, stream_id, batch_number, unreported_count, complete_time FROM satellite_reports"}});
  if (!results || (*results)[0].rows.empty()) return {};
  CatalogView view{.history_id = "#" + (*results)[0].rows[0][0].get_text(), .reports = (*results)[3].rows};
  for (const SqlRow& row : (*results)[1].rows)
    view.rows[{row[0].get_text(), row[1].get_text()}][row[2].get_text()] = row[3].get_text();
  for (const SqlRow& row : (*results)[2].rows) {
    view.outcomes[{row[0].get_text(), row[1].get_text()}] = row[2].get_text();
    if (row[3] == 1) view.described_cancellations.insert({row[0].get_text(), row[1].get_text()});
  }
  return view;
}

std::map<FileKey, TransferState> AcceptanceAuditor::list_held_files(const std::string& satellite) const {
  std::map<FileKey, TransferState> files;
  const std::vector<ScenarioNode>& nodes = context_.scenario.nodes;
  const SimulatedHost& host =
      context_.simulation.get_hosts().at(std::ranges::find(nodes, satellite, &ScenarioNode::name) - nodes.begin());
  const auto has_name = [&](const SimulatedHost& other) { return other.get_identity().name == satellite; };
  // With a cloned key, a stream may be that of another host.
  if (host.get_satellite() == nullptr || !has_name(host) ||
      std::ranges::count_if(context_.simulation.get_hosts(), has_name) > 1)
    return files;
  for (const TransferStatus& status : host.get_satellite()->get_sender().list_transfers({}, {.max_count = SIZE_MAX})) {
    if (!has_left_spool(status.state)) files.emplace(status.key, status.state);
  }
  return files;
}

void AcceptanceAuditor::poll() {
  const CatalogView view = read_catalog();
  if (view.history_id.empty()) return;
  if (std::exchange(history_id_, view.history_id) != view.history_id) recorded_files_.clear();
  for (const auto& [key, states] : view.rows) recorded_files_.insert(key);
  std::erase_if(recorded_files_, [&](const FileKey& key) {
    if (!view.has_file(key)) context_.report_violation(Promise::NoLoss, "the catalog has forgotten " + key.file_id);
    return !view.has_file(key);
  });
  for (const SqlRow& report : view.reports) {
    const std::string& satellite = report[0].get_text();
    Sample& sample = samples_[satellite];
    std::map<FileKey, TransferState> files = list_held_files(satellite);
    // A file that leaves the spool and is submitted again is a new acceptance.
    std::erase_if(sample.files, [&](const auto& entry) { return !files.contains(entry.first); });
    // The batch after the next one starts after the sample.
    const bool is_same_stream = report[1] == sample.stream_id && report[2].get_integer() >= sample.batch_number;
    const bool is_complete = report[3] == 0 && report[4] != sample.complete_time;
    if (is_same_stream && (report[2].get_integer() < sample.batch_number + 2 || !is_complete)) continue;
    for (const auto& [key, state] : sample.files) {
      if (!is_same_stream) break;
      ++context_.record.counts["acceptances_checked"];
      if (!view.has_file(key)) {
        context_.report_violation(
            Promise::NoLoss, fmt::format("the catalog claims all files of {}, but lacks {}", satellite, key.file_id));
      }
    }
    sample = {report[1].get_integer(), report[2].get_integer(), report[4].get_integer(), std::move(files)};
  }
  if (declaration_time_s_.value_or(INFINITY) > context_.simulation.get_time_s() || view.rows.empty()) return;
  declaration_time_s_.reset();
  const std::string& satellite = view.rows.begin()->second.begin()->first;
  context_.log_event("declares the files of " + satellite + " lost");
  const auto rows =
      declare_files_lost(context_.simulation.get_catalog().get_database(), satellite, /*is_only_missing=*/false,
                         kSimulatedWallClock.to_wall_time(to_virtual_time(context_.simulation.get_time_s())));
  for (const SqlRow& row : rows.value()) context_.record.counts["acceptances_declared_lost"] += row[1].get_unsigned();
}

std::vector<std::string> AcceptanceAuditor::list_differences() const {
  CatalogView view = read_catalog();
  if (view.history_id.empty()) return {"the catalog is not recovered"};
  std::vector<std::string> differences;
  std::uint64_t missing_count = 0;
  for (const FileKey& key : view.described_cancellations) {
    if (!view.rows.contains(key)) differences.push_back("no event is due for the cancellation of " + key.file_id);
  }
  for (const NodeIndex node : context_.scenario.list_nodes(Role::Satellite)) {
    const std::string& satellite = context_.scenario.nodes[node].name;
    const std::map<FileKey, TransferState> files = list_held_files(satellite);
    for (const auto& [key, state] : files) view.rows[key].try_emplace(satellite, "absent");
    for (const auto& [key, states] : view.rows) {
      if (!states.contains(satellite)) continue;
      const std::string& state = states.at(satellite);
      const std::string outcome = view.outcomes.contains(key) ? view.outcomes.at(key) : "lost";
      const std::string held_state(files.contains(key) ? to_string(files.at(key)) : "missing");
      const bool is_released = outcome == "release" || outcome == "unresolved";
      const std::string expected = is_released         ? (held_state == "conflict" ? held_state : "absent")
                                   : outcome != "lost" ? outcome
                                                       : held_state;
      missing_count += state == "missing" ? 1 : 0;
      if (state != expected && !(expected == "missing" && state == "lost"))
        differences.push_back(
            fmt::format("the catalog lists {} of {} as {}, expected {}", key.file_id, satellite, state, expected));
    }
  }
  context_.record.counts["acceptances_missing"] = missing_count;
  return differences;
}

void AcceptanceAuditor::finish_checks() {
  Simulation& simulation = context_.simulation;
  if (!simulation.get_unfinished_rows().empty()) return;  // That is a violation already.
  declaration_time_s_.reset();
  while (!list_differences().empty() && simulation.get_time_s() < context_.scenario.get_end_s()) {
    for (const double time_s = simulation.get_time_s(); simulation.get_time_s() < time_s + kCheckIntervalSeconds;)
      simulation.run_step();
    poll();
  }
  for (const std::string& difference : list_differences()) context_.report_violation(Promise::NoLoss, difference);
}

}  // namespace crossflow
