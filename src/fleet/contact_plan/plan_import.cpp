#include "fleet/contact_plan/plan_import.hpp"

#include <algorithm>
#include <unordered_map>

#include "base/crypto/certificate_subject.hpp"
#include "base/text/csv_reader.hpp"
#include "base/text/csv_writer.hpp"
#include "base/text/text_file.hpp"
#include "base/text/text_file_buffer.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPlanFileBytes = std::size_t{4} << 30;
/// Half of the longest round trip that a link supports (docs/configuration.md).
constexpr double kMaxDelayMs = 1000;

using NodeNames = std::unordered_map<DtnNodeNumber, std::string>;

/// Where the import needed an assumption.
struct AssumptionUsage {
  std::size_t one_way_link_count = 0;
  std::size_t missing_range_count = 0;
  std::size_t long_link_count = 0;
  std::set<DtnNodeNumber> overloaded_satellites;
};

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
  TextFileBuffer buffer(options.input_path, kMaxPlanFileBytes);
  const std::string_view first_chunk = buffer.peek_chunk();
  const std::size_t first_index = first_chunk.find_first_not_of(" \t\r\n");
  const bool is_json = first_index < first_chunk.size() && first_index == first_chunk.find_first_of("{[");
  const bool has_only_carriage_returns =
      first_chunk.find('\r') < first_chunk.size() - 1 && first_chunk.find('\n') == std::string_view::npos;
  std::istream input(&buffer);
  input.exceptions(std::ios::badbit);  // Otherwise a failed allocation would end the input silently.
  Result<DtnPlan> plan = is_json ? parse_hdtn_plan(input)
                                 : parse_ion_plan(input, has_only_carriage_returns ? '\r' : '\n', options.epoch_s);
  RETURN_IF_ERROR(buffer.get_result());
  if (plan && plan->contact_count > 0) return plan;
  return make_error(ErrorCode::InvalidArgument, "{}: {}", options.input_path.string(),
                    plan ? "no contacts found; expected ION 'a contact' lines or HDTN JSON" : plan.error().message);
}

std::int64_t find_first_start(const DtnPlan& plan) {
  std::int64_t start_s = INT64_MAX;
  for (const auto& [nodes, contacts] : plan.contacts) {
    start_s = std::min(start_s, std::ranges::min(contacts, {}, &DtnContact::start_s).start_s);
  }
  return start_s;
}

void add_assumption_notes(const AssumptionUsage& usage, const PlanImportOptions& options,
                          std::vector<std::string>& notes) {
  if (usage.one_way_link_count > 0) {
    notes.push_back(
        fmt::format("warning: {} links have a contact in one direction only; the other is assumed to carry up to {} "
                    "Mbit/s (--return-rate-mbps)",
                    usage.one_way_link_count, options.assumptions.return_rate_mbps));
  }
  if (usage.missing_range_count > 0 && !options.delay_ms) {
    notes.push_back(fmt::format("warning: {} contacts have no range; their delay is assumed to be 0 (--delay-ms)",
                                usage.missing_range_count));
  }
  if (usage.long_link_count > 0) {
    notes.push_back(fmt::format(
        "warning: {} links have a one-way delay of {} ms or more, at which no session can be established (--delay-ms)",
        usage.long_link_count, kMaxDelayMs));
  }
  if (!usage.overloaded_satellites.empty()) {
    notes.push_back(
        fmt::format("warning: {} satellites need more than four crosslinks and one downlink at a time; the others use "
                    "terminal 5 and above",
                    usage.overloaded_satellites.size()));
  }
}

Result<> write_links(DtnPlan& plan, const NodeNames& names, const PlanImportOptions& options,
                     const LinkAssumptions& assumptions, PlanImportReport& report, AssumptionUsage& usage) {
  return write_text_chunks(options.output_path, [&](const TextSink& append_text) {
    CsvWriter writer{"start_s",           "end_s",    "node_a", "terminal_a", "node_b", "terminal_b", "rate_mbps",
                     "reverse_rate_mbps", "delay_ms", "loss"};
    append_text(writer.get_text());
    visit_links(plan, assumptions, [&](const ImportedLink& link) {
      const auto& [a, b] = link.ends;
      const double delay_ms = options.delay_ms.value_or(link.light_time_s * 1000.0);
      if (delay_ms >= kMaxDelayMs) ++usage.long_link_count;
      writer.clear_text();
      writer.add_row(link.start_s, link.end_s, names.at(a.node), a.terminal, names.at(b.node), b.terminal,
                     a.send_rate_mbps, b.send_rate_mbps, delay_ms, options.loss);
      append_text(writer.get_text());
      ++report.link_count;
      report.end_s = std::max(report.end_s, link.end_s);
      if (link.is_one_way) ++usage.one_way_link_count;
      for (const ImportedLink::End& end : link.ends) {
        if (end.terminal > kImportedDownlinkTerminal && !assumptions.stations.contains(end.node))
          usage.overloaded_satellites.insert(end.node);
      }
    });
  });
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
    report.epoch_s = options.epoch_s.value_or(find_first_start(plan));
  }
  normalize_contacts(plan, report.epoch_s.value_or(0), assumptions);
  AssumptionUsage usage;
  report.skipped_count = plan.contact_count;
  for (const auto& [nodes, contacts] : plan.contacts) {
    report.skipped_count -= contacts.size();
    for (const DtnContact& contact : contacts) usage.missing_range_count += contact.has_light_time ? 0 : 1;
  }
  RETURN_IF_ERROR(write_links(plan, names, options, assumptions, report, usage));
  std::ranges::stable_sort(plan.notes, {}, &DtnPlanNote::position);
  for (const DtnPlanNote& note : plan.notes) {
    report.notes.push_back(fmt::format("{} {}: {}: {}", plan.position_name, note.position,
                                       note.is_skipped ? "skipped" : "warning", note.reason));
  }
  add_assumption_notes(usage, options, report.notes);
  return report;
}

}  // namespace crossflow
