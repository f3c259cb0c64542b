#include "testbed/emulator/progress_display.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "base/core/format_units.hpp"
#include "testbed/run_record/run_directory.hpp"

namespace crossflow {
namespace {

constexpr double kLogPeriodSeconds = 5;
constexpr std::size_t kMaxAnnouncedFaults = 20;
constexpr std::size_t kMaxSocketPathBytes = 107;

std::string quote_for_shell(const std::string& word) {
  const auto is_plain = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view("/._-").find(byte) != std::string_view::npos;
  };
  return std::ranges::all_of(word, is_plain) ? word : "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

}  // namespace

void ProgressDisplay::print_message(std::string_view message) const {
  if (context_.options.run.is_quiet) return;
  clear_status();
  std::fputs(fmt::format("{}\n", message).c_str(), stderr);
}

void ProgressDisplay::start_updates() {
  if (context_.options.run.is_quiet || context_.options.keeps_running) return;
  const double period_s = is_terminal_ ? 1 : kLogPeriodSeconds;
  context_.loop.schedule_periodic_task(period_s, period_s, [this] { print_status(); });
  if (context_.scenario.faults.size() > kMaxAnnouncedFaults) return;
  for (const ScenarioFault& fault : context_.scenario.faults) {
    context_.loop.schedule_task(fault.at_s, [this, &fault] {
      if (is_stopped_) return;
      print_message(fmt::format("{:5.0f} s  fault: {} {} for {} s", fault.at_s, to_string(fault.action),
                                context_.scenario.nodes[fault.node].name, fault.duration_s));
    });
  }
}

void ProgressDisplay::print_status() {
  if (is_stopped_) return;
  const RunProgress progress = context_.recorder.get_progress();
  const double time_s = context_.loop.get_time_s();
  const ByteCount new_bytes = progress.decoded_bytes - std::exchange(previous_decoded_bytes_, progress.decoded_bytes);
  const Rate rate =
      Rate::from_bytes_and_duration(new_bytes, from_seconds(time_s - std::exchange(previous_time_s_, time_s)));
  clear_status();
  const std::string status = fmt::format("{:5.0f} s  {:>11}  files: {} accepted, {} delivered, {} acknowledged{}",
                                         time_s, format_rate(rate), progress.accepted_rows, progress.released_files,
                                         progress.acknowledged_files, is_terminal_ ? "" : "\n");
  std::fputs(status.c_str(), stderr);
}

void ProgressDisplay::clear_status() const {
  if (is_terminal_ && !context_.options.run.is_quiet) std::fputs("\r\033[K", stderr);
}

void print_send_instructions(const RunContext& context) {
  const Scenario& scenario = context.scenario;
  const NodeIndex satellite = scenario.list_nodes(Role::Satellite).front();
  std::string socket_path = context.deployment.get_node_directory(satellite) / kNodeSocketName;
  if (socket_path.size() > kMaxSocketPathBytes) {
    socket_path =
        boost::replace_first_copy(context.deployment.get_socket_path(satellite), "self", std::to_string(::getpid()));
  }
  const std::string tenant = scenario.policy.empty() ? "TENANT" : scenario.policy.begin()->first;
  fmt::print(
      "The constellation is running. In another terminal, send a file from satellite {}:\n\n"
      "  {} send --socket {} --tenant={} --wait FILE\n\n"
      "Delivered files appear under {}. Press Ctrl-C to stop.\n",
      scenario.nodes[satellite].name,
      quote_for_shell(std::filesystem::read_symlink("/proc/self/exe").replace_filename("crossflow")),
      quote_for_shell(socket_path), quote_for_shell(tenant), context.deployment.store_locations.front());
  std::fflush(stdout);
}

}  // namespace crossflow
