#include "testbed/emulator/host_sampler.hpp"

#include <cmath>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

constexpr double kMaxSampleCount = 120;

/// Returns the words of each line. The field numbers in this file are those of proc(5) and the kernel's iostats.rst.
std::vector<std::vector<std::string>> read_fields(const std::string& path) {
  std::vector<std::vector<std::string>> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    lines.emplace_back(std::istream_iterator<std::string>(words), std::istream_iterator<std::string>());
  }
  return lines;
}

double sum_tick_fields(const std::vector<std::string>& fields, std::initializer_list<std::size_t> numbers) {
  double tick_count = 0;
  for (const std::size_t number : numbers) tick_count += number <= fields.size() ? std::stod(fields[number - 1]) : 0;
  return tick_count / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

/// Includes the children that these processes have waited for.
std::map<std::string, double> read_program_cpu_seconds(const std::vector<std::string>& names) {
  std::map<std::string, double> totals;
  if (names.empty()) return totals;
  for (const std::string& entry :
       get_posix_file_system().list_directory("/proc").value_or(std::vector<std::string>())) {
    if (std::isdigit(entry.front()) == 0) continue;
    for (const std::vector<std::string>& fields : read_fields("/proc/" + entry + "/stat")) {
      const auto name = std::ranges::find_if(
          names, [&](const std::string& text) { return fields.size() > 1 && fields[1] == '(' + text + ')'; });
      if (name != names.end()) totals[*name] += sum_tick_fields(fields, {14, 15, 16, 17});
    }
  }
  return totals;
}

struct HostCounters {
  HostSample sample;
  std::map<std::string, double> disk_busy_s;
};

HostCounters read_counters(const RunContext& context, const NodeProcesses& processes) {
  HostCounters counters{{context.options.hosts.index, context.loop.get_time_s()}};
  std::map<std::string, double>& parts = counters.sample.cpu_parts_s;
  parts = read_program_cpu_seconds(context.options.sampled_programs);
  for (const auto& [role, cpu_s] : processes.get_role_cpu_seconds()) parts[std::string(to_string(role))] = cpu_s;
  parts["launcher"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;

  std::vector<std::vector<std::string>> statistics = read_fields("/proc/stat");
  statistics.resize(1);
  const std::vector<std::string>& cpu = statistics.front();
  parts["idle"] = sum_tick_fields(cpu, {5});
  parts["idle, waiting for a disk"] = sum_tick_fields(cpu, {6});
  parts["taken by the hypervisor"] = sum_tick_fields(cpu, {9});
  // Many kernels count an interrupt for the interrupted process too, so only the remainder is free of overlap.
  double other_s = counters.sample.total_cpu_s = sum_tick_fields(cpu, {2, 3, 4, 5, 6, 7, 8, 9});
  for (const auto& [part, cpu_s] : parts) other_s -= cpu_s;
  parts["other programs and interrupts"] = other_s;

  for (const std::vector<std::string>& disk : read_fields("/proc/diskstats")) {
    if (disk.size() >= 13) counters.disk_busy_s[disk[2]] = std::stod(disk[12]) / 1000;
  }
  return counters;
}

}  // namespace

void start_host_sampling(const RunContext& context, const NodeProcesses& processes) {
  const auto record_sample = [context, &processes, first = std::optional<HostCounters>()]() mutable {
    if (context.loop.get_time_s() > context.scenario.get_end_s()) return;
    auto [sample, disk_busy_s] = read_counters(context, processes);
    if (!first) first = {sample, disk_busy_s};
    sample.total_cpu_s -= first->sample.total_cpu_s;
    for (auto& [part, cpu_s] : sample.cpu_parts_s) cpu_s -= first->sample.cpu_parts_s[part];
    for (const auto& [disk, busy_s] : disk_busy_s)
      sample.disk_busy_s = std::max(sample.disk_busy_s, busy_s - first->disk_busy_s[disk]);
    context.recorder.record_host_sample(std::move(sample));
  };
  context.loop.schedule_periodic_task(0, std::ceil(context.scenario.get_end_s() / kMaxSampleCount), record_sample);
}

}  // namespace crossflow
