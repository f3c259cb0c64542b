#include "contact_plan/plan_import.hpp"

#include <algorithm>

#include "crypto/certificate_subject.hpp"
#include "text/csv_reader.hpp"
#include "text/csv_writer.hpp"
#include "text/text_file.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPlanFileBytes = std::size_t{4} << 30;

using NodeNames = std::map<DtnNodeNumber, std::string>;

Result<> read_node_table(const std::filesystem::path& path, NodeNames& names, std::set<DtnNodeNumber>& stations) {
  return read_csv_file(path, {{"number", "node"}, {"role"}}, [&](CsvRow& row) {
    const DtnNodeNumber number = row.get_parsed("number", parse_node_number).value_or(0);
    if (row.get_text("number").find('.') != std::string_view::npos && static_cast<std::uint32_t>(number) == 0)
      row.reject_cell("number", "a zero fraction could mean ALLOCATOR.NODE; write the number as an integer");
    if (const Result<> check = check_subject_name(row.get_text("node")); !check)
      row.reject_cell("node", check.error().message);
    if (!names.emplace(number, row.get_text("node")).second) row.reject_cell("number", "the number occurs twice");
    if (row.get_parsed("role", parse_role).value_or(Role::Satellite) != Role::Satellite) stations.insert(number);
  });
}

Result<> add_default_names(const std::set<DtnNodeNumber>& nodes, NodeNames& names) {
  std::set<std::string_view> unique_names;
  for (const DtnNodeNumber number : nodes) {
    const std::string& name = names.try_emplace(number, "node-" + format_node_number(number)).first->second;
    if (!unique_names.insert(name).second)
      return make_error(ErrorCode::InvalidArgument, "two node numbers have the name {}", name);
  }
  return {};
}

Result<DtnPlan> read_dtn_plan(const PlanImportOptions& options) {
  ASSIGN_OR_RETURN(std::string text, read_text_file(options.input_path, kMaxPlanFileBytes));
  std::ranges::replace(text, '\r', text.find('\n') == std::string::npos ? '\n' : ' ');
  const std::size_t first_index = std::min(text.find_first_not_of(" \t\n"), text.size());
  const bool is_json = text[first_index] == '{' || text[first_index] == '[';
  Result<DtnPlan> plan = is_json ? parse_hdtn_plan(text) : parse_ion_plan(text, options.epoch_s);
  if (plan && plan->contact_count > 0) return plan;
  return make_error(ErrorCode::InvalidArgument, "{}: {}", options.input_path.string(),
                    plan ? "no contacts found; expected ION 'a contact' lines or HDTN JSON" : plan.error().message);
}

void add_assumption_notes(const DtnPlan& plan, std::span<const ImportedLink> links, const PlanImportOptions& options,
                          const LinkAssumptions& assumptions, std::vector<std::string>& notes) {
  if (const auto count = std::ranges::count_if(links, &ImportedLink::is_one_way); count > 0) {
    notes.push_back(
        fmt::format("warning: {} links have a contact in one direction only; the other is assumed to carry up to {} "
                    "Mbit/s (--return-rate-mbps)",
                    count, assumptions.return_rate_mbps));
  }
  const auto lacks_range = [](const DtnContact& contact) { return !contact.light_time_s; };
  if (const auto count = std::ranges::count_if(plan.contacts, lacks_range); count > 0 && !options.delay_ms) {
    notes.push_back(
        fmt::format("warning: {} contacts have no range; their delay is assumed to be 0 (--delay-ms)", count));
  }
  std::set<DtnNodeNumber> overloaded_satellites;
  for (const ImportedLink& link : links) {
    for (const ImportedLink::End& end : link.ends) {
      if (end.terminal > kImportedDownlinkTerminal && !assumptions.stations.contains(end.node))
        overloaded_satellites.insert(end.node);
    }
  }
  if (!overloaded_satellites.empty()) {
    notes.push_back(
        fmt::format("warning: {} satellites need more than four crosslinks and one downlink at a time; the others use "
                    "terminal 5 and above",
                    overloaded_satellites.size()));
  }
}

Result<> write_links(std::span<const ImportedLink> links, const NodeNames& names, const PlanImportOptions& options) {
  CsvWriter writer{"start_s",           "end_s",    "node_a", "terminal_a", "node_b", "terminal_b", "rate_mbps",
                   "reverse_rate_mbps", "delay_ms", "loss"};
  for (const ImportedLink& link : links) {
    const auto& [a, b] = link.ends;
    writer.add_row(link.start_s, link.end_s, names.at(a.node), a.terminal, names.at(b.node), b.terminal,
                   a.send_rate_mbps, b.send_rate_mbps, options.delay_ms.value_or(link.light_time_s * 1000.0),
                   options.loss);
  }
  return write_text_file(options.output_path, writer.get_text());
}

}  // namespace

Result<PlanImportReport> import_plan(const PlanImportOptions& options) {
  for (const auto& input_path : {options.input_path, options.node_table_path.value_or("")}) {
    if (std::error_code error; equivalent(input_path, options.output_path, error)) {
      return make_error(ErrorCode::InvalidArgument, "the output would overwrite the input {}", input_path.string());
    }
  }
  NodeNames names;
  LinkAssumptions assumptions = options.assumptions;
  if (options.node_table_path) RETURN_IF_ERROR(read_node_table(*options.node_table_path, names, assumptions.stations));
  ASSIGN_OR_RETURN(DtnPlan plan, read_dtn_plan(options));
  RETURN_IF_ERROR(add_default_names(plan.nodes, names));

  PlanImportReport report{
      .contact_count = plan.contact_count, .range_count = plan.range_count, .node_count = plan.nodes.size()};
  if (plan.has_unix_times && !plan.contacts.empty()) {
    report.epoch_s = options.epoch_s.value_or(std::ranges::min(plan.contacts, {}, &DtnContact::start_s).start_s);
  }
  const std::vector<ImportedLink> links = build_links(plan, report.epoch_s.value_or(0), assumptions);
  report.skipped_count = plan.contact_count - plan.contacts.size();
  report.link_count = links.size();
  for (const ImportedLink& link : links) report.end_s = std::max(report.end_s, link.end_s);
  std::ranges::stable_sort(plan.notes, {}, &DtnPlanNote::position);
  for (const DtnPlanNote& note : plan.notes) {
    report.notes.push_back(fmt::format("{} {}: {}: {}", plan.position_name, note.position,
                                       note.is_skipped ? "skipped" : "warning", note.reason));
  }
  add_assumption_notes(plan, links, options, assumptions, report.notes);
  plan = {};  // Frees memory for the output text.
  RETURN_IF_ERROR(write_links(links, names, options));
  return report;
}

}  // namespace crossflow
