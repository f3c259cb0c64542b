// The summary that `emulate` and `simulate` print.
#include <fmt/format.h>

#include "base/core/format_units.hpp"
#include "testbed/run_record/fleet_figures.hpp"
#include "testbed/run_record/promise_checker.hpp"
#include "testbed/run_record/run_record.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPrintedViolationsPerPromise = 3;

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<10} {}\n", label, text);
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_setup(const RunRecord& record) {
  const Scenario& scenario = record.scenario;
  const RunDescription& description = record.description;
  const auto is_in_run = [&](double time_s) {
    return time_s > 0 && time_s < std::min(description.end_s, scenario.get_end_s());
  };
  const std::size_t change_count = std::ranges::count_if(scenario.links, is_in_run, &ScenarioLink::start_s) +
                                   std::ranges::count_if(scenario.links, is_in_run, &ScenarioLink::end_s);
  const std::size_t fault_count =
      std::ranges::count_if(scenario.faults,
                            [&](const ScenarioFault& fault) { return fault.at_s < description.end_s; }) +
      std::ranges::count_if(scenario.slow_faults,
                            [&](const SlowFault& fault) { return fault.at_s < description.end_s; });
  std::string text =
      fmt::format("Scenario \"{}\" at scale {}, {:.1f} s\n", scenario.name, scenario.scale, description.end_s);
  text += format_line("Fleet", fmt::format("{}, {} and {}, in {} process{}",
                                           format_count(scenario.list_nodes(Role::Satellite).size(), "satellite"),
                                           format_count(scenario.list_nodes(Role::Station).size(), "station"),
                                           format_count(scenario.list_nodes(Role::Ground).size(), "ground node"),
                                           description.process_count, description.process_count == 1 ? "" : "es"));
  text += format_line("Events",
                      format_count(change_count, "link change") + " and " + format_count(fault_count, "node fault"));
  if (description.protocol.is_baseline()) {
    text += format_line("Baseline", fmt::format("routing {}, coding {}", to_string(description.protocol.routing),
                                                to_string(description.protocol.coding)));
  }
  if (!description.has_payload) text += format_line("Payload", "none: file bytes, hashes and ciphers were skipped");
  return text;
}

std::string format_latency(const LatencyScore& latency, std::string_view event) {
  const std::string files = format_count(latency.file_count, std::string(latency.file_class) + " file");
  if (!latency.p50_s) return fmt::format("{}: at least half were not yet {}", files, event);
  if (!latency.p99_s) return fmt::format("{}: half {} within {:.2f} s, some not yet", files, event, *latency.p50_s);
  return fmt::format("{}: half {} within {:.2f} s, 99% within {:.2f} s", files, event, *latency.p50_s, *latency.p99_s);
}

std::string format_resources(const RunRecord& record) {
  const FleetFigures figures = compute_fleet_figures(record.observations.reports);
  std::string text = fmt::format("{:.1f} CPU seconds; largest relay buffer {}",
                                 record.description.cpu_seconds.value_or(figures.cpu_seconds),
                                 format_bytes(figures.max_relay_buffer_bytes));
  if (figures.max_satellite_rss_bytes)
    text += "; largest satellite process " + format_bytes(*figures.max_satellite_rss_bytes);
  text = format_line("Resources", text);
  if (!figures.real_delay_s) return text;
  return text +
         format_line(
             "Network",
             fmt::format(
                 "the real network lost {:.2f}% of the packets, took {:.2f} ms on average, and delivered {:.2f}% late",
                 100 * figures.real_loss_fraction.value_or(0), 1000 * *figures.real_delay_s,
                 100 * figures.real_late_fraction.value_or(0)));
}

std::string format_verdict(const RunRecord& record, Promise promise) {
  const PromiseVerdict verdict = get_verdict(record, promise);
  if (promise == Promise::Drain && verdict.checked_count + verdict.violation_count == 0) return "";
  const std::string number = promise == Promise::Drain ? "  " : fmt::format("{}.", static_cast<int>(promise));
  std::string text = fmt::format("  {} {:<62}", number, verdict.statement);
  if (promise == Promise::FairShare && verdict.checked_count == 0 && record.scores.worst_window)
    return text + (find_share_violation(record.scores) ? "below 80%, not enforced\n" : "met, not enforced\n");
  if (verdict.violation_count == 0) {
    return text + (verdict.checked_count == 0
                       ? "not tested\n"
                       : fmt::format("kept ({}: {})\n", verdict.checked_unit, verdict.checked_count));
  }
  text += fmt::format("VIOLATED ({})\n", format_count(verdict.violation_count, "time"));
  const auto first = std::ranges::find(record.violations, promise, &Violation::promise);
  for (const Violation& violation :
       std::span(first, std::min(verdict.violation_count, kMaxPrintedViolationsPerPromise))) {
    text += fmt::format("       {}\n", violation.message);
  }
  return text;
}

}  // namespace

std::string format_run_results(const RunRecord& record) {
  const RunScores& scores = record.scores;
  const DeliveryTotals totals = sum_deliveries(record.scenario, record.deliveries);
  std::string text = format_line(
      "Files", fmt::format("{} of {} delivered ({} of {}), {} acknowledged, {}", totals.released_count,
                           totals.file_count, format_bytes(totals.released_bytes), format_bytes(totals.file_bytes),
                           totals.acknowledged_count, format_count(totals.refusal_count, "refusal")));
  if (scores.efficiency) {
    text +=
        format_line("Goodput", fmt::format("{} of the {} that links and backlog allowed (efficiency {:.3f})",
                                           format_rate(scores.goodput), format_rate(scores.bound), *scores.efficiency));
    text += format_line("", fmt::format("{} in released files", format_rate(scores.released_rate)));
  }
  const std::optional<ShareWindow>& window = scores.worst_window;
  text += format_line(
      "Fairness",
      window ? fmt::format("every tenant got at least {:.3f} of its share (lowest: {}, from {} s)", window->ratio,
                           scores.tenants[window->tenant_index], window->start_s)
             : fmt::format("not scored: no tenant had a lasting backlog in any {} s window", kShareWindowSeconds));
  if (const std::optional<IdealScores>& ideal = record.ideal_scores; ideal && ideal->efficiency) {
    const std::string ratio =
        ideal->min_share_ratio ? fmt::format(" and {:.3f} of every share", *ideal->min_share_ratio) : "";
    text += format_line(
        "Ideal", fmt::format("a protocol that knows every share gets efficiency {:.3f}{}", *ideal->efficiency, ratio));
  }
  std::string_view label = "Latency";
  for (const LatencyScore& latency : scores.latencies) {
    if (latency.file_count > 0) text += format_line(std::exchange(label, ""), format_latency(latency, "delivered"));
  }
  label = "Receipts";
  if (const LatencyScore& small = scores.receipt_latencies.front(); small.file_count > 0)
    text += format_line(std::exchange(label, ""), format_latency(small, "acknowledged"));
  if (scores.last_receipt_s)
    text += format_line(label, fmt::format("the last one at {:.1f} s", *scores.last_receipt_s));
  const FleetFigures figures = compute_fleet_figures(record.observations.reports);
  if (figures.non_innovative_fraction && figures.mean_hop_count) {
    text += format_line("Packets", fmt::format("{:.1f} hops on average; {:.2f}% were redundant on arrival",
                                               *figures.mean_hop_count, 100 * *figures.non_innovative_fraction));
  }
  return text;
}

std::string format_run_summary(const RunRecord& record) {
  std::string text = format_setup(record) + format_run_results(record) + format_resources(record) + "\nPromises\n";
  for (const Promise promise : kAllPromises) text += format_verdict(record, promise);
  text += '\n';
  for (const std::string& warning : record.description.warnings) text += fmt::format("Warning: {}\n", warning);
  if (record.has_passed()) return text + "PASSED: no promise was violated.\n";
  return text + fmt::format("FAILED: {}.\n", format_count(record.violations.size(), "violation"));
}

}  // namespace crossflow
