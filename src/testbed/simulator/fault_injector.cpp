#include "testbed/simulator/fault_injector.hpp"

#include "node/satellite/satellite_node.hpp"

namespace crossflow {
namespace {

constexpr Duration kCrashRestartDelay = 200ms;

void add_condition(const SimulatedFault& fault, HostConditions& conditions) {
  using enum FaultKind;
  const FaultKind kind = fault.kind;
  conditions.is_stopped |= kind == Kill || kind == Wipe || kind == PowerLoss;
  conditions.is_paused |= kind == Pause;
  conditions.is_isolated |= kind == Isolate;
  conditions.disk.is_full |= kind == DiskFull || kind == StoreFull;
  if (kind == WriteErrors || kind == StoreWriteErrors) conditions.disk.write_failure_probability = fault.magnitude;
  if (kind == SyncErrors || kind == StoreSyncErrors) conditions.disk.sync_failure_probability = fault.magnitude;
  if (kind == ReadErrors || kind == StoreReadErrors) conditions.disk.read_failure_probability = fault.magnitude;
  if (kind == ClockSkew) conditions.clock_skew = from_seconds(fault.magnitude);
  if (kind == SlowDisk) conditions.extra_job_delay = from_seconds(fault.magnitude);
  if (kind == MemoryBitFlip) conditions.memory_flip_probability = fault.magnitude;
}

bool fails_disk_operations(FaultKind kind) {
  using enum FaultKind;
  return kind == DiskFull || kind == WriteErrors || kind == SyncErrors || kind == ReadErrors || kind >= StoreFull;
}

}  // namespace

std::string_view to_string(FaultKind kind) {
  static constexpr std::string_view kNames[] = {"kill",
                                                "pause",
                                                "isolate",
                                                "wipe",
                                                "power_loss",
                                                "disk_full",
                                                "clock_skew",
                                                "kill_in_operation",
                                                "power_loss_in_operation",
                                                "old_disk",
                                                "write_errors",
                                                "sync_errors",
                                                "read_errors",
                                                "slow_disk",
                                                "memory_bit_flip",
                                                "spool_bit_flip",
                                                "store_power_loss",
                                                "store_full",
                                                "store_write_errors",
                                                "store_read_errors",
                                                "store_sync_errors"};
  static_assert(std::size(kNames) == kFaultKindCount);
  return kNames[static_cast<std::size_t>(kind)];
}

FaultInjector::FaultInjector(std::vector<SimulatedFault> faults, Constellation& constellation, FaultObserver& observer,
                             std::uint64_t seed)
    : faults_(std::move(faults)), constellation_(constellation), observer_(observer), random_(seed) {
  for (std::size_t index = 0; index < faults_.size(); ++index) {
    transitions_.emplace(faults_[index].start, Transition{index, true});
    transitions_.emplace(faults_[index].start + faults_[index].duration, Transition{index, false});
  }
  for (std::size_t kind = 0; kind < kFaultKindCount; ++kind) add_count(static_cast<FaultKind>(kind), 0);
}

void FaultInjector::apply_faults(TimePoint now) {
  while (!transitions_.empty() && transitions_.begin()->first <= now) {
    const auto [fault_index, is_start] = transitions_.extract(transitions_.begin()).mapped();
    if (is_start) {
      start_fault(fault_index);
    } else {
      end_fault(fault_index);
    }
    update_conditions(faults_[fault_index], now);
  }
}

FaultCounts FaultInjector::get_counts() const {
  FaultCounts counts = counts_;
  for (SimulatedHost& host : constellation_.get_hosts()) {
    counts.find(to_string(FaultKind::KillInOperation))->second += host.get_crash_count(/*loses_power=*/false);
    counts.find(to_string(FaultKind::PowerLossInOperation))->second += host.get_crash_count(/*loses_power=*/true);
    counts.find(to_string(FaultKind::MemoryBitFlip))->second += host.get_memory_flip_count();
    const ImpairmentCounters& counters = host.get_interface().get_impairments();
    counts["packets_lost"] += counters.lost_packets;
    counts["packets_corrupted"] += counters.corrupted_packets;
    counts["packets_duplicated"] += counters.duplicated_packets;
    counts["packets_reordered"] += counters.reordered_packets;
  }
  return counts;
}

void FaultInjector::start_fault(std::size_t fault_index) {
  using enum FaultKind;
  const SimulatedFault& fault = faults_[fault_index];
  SimulatedHost& host = constellation_.get_hosts()[fault.node_index];
  active_faults_.emplace(fault_index, get_disk(fault).get_fault_count());
  switch (fault.kind) {
    case KillInOperation:
    case PowerLossInOperation:
      return host.arm_crash(ArmedCrash{static_cast<std::uint64_t>(fault.magnitude), fault.kind == PowerLossInOperation,
                                       kCrashRestartDelay});
    case OldDisk:
      snapshots_.emplace(fault_index, host.get_disk().take_snapshot());
      return;
    case SpoolBitFlip:
      return flip_spool_bit(fault.node_index);
    case MemoryBitFlip:
      return;
    case Wipe:
      host.replace_disk(SimulatedDisk(random_()));
      break;
    case PowerLoss:
    case StorePowerLoss:
      get_disk(fault).lose_power();
      break;
    default:
      break;
  }
  if (!fails_disk_operations(fault.kind)) add_count(fault.kind);
}

void FaultInjector::end_fault(std::size_t fault_index) {
  using enum FaultKind;
  const SimulatedFault& fault = faults_[fault_index];
  SimulatedHost& host = constellation_.get_hosts()[fault.node_index];
  const bool has_failed_operation = get_disk(fault).get_fault_count() > active_faults_.extract(fault_index).mapped();
  if (fails_disk_operations(fault.kind) && has_failed_operation) add_count(fault.kind);
  if (fault.kind == KillInOperation || fault.kind == PowerLossInOperation) host.arm_crash(std::nullopt);
  if (fault.kind == OldDisk) {
    host.replace_disk(std::move(snapshots_.extract(fault_index).mapped()));
    observer_.on_old_disk(fault.node_index);
    add_count(fault.kind);
  }
}

void FaultInjector::update_conditions(const SimulatedFault& changed_fault, TimePoint now) {
  HostConditions conditions;
  for (const auto& [index, fault_count] : active_faults_) {
    if (&get_disk(faults_[index]) == &get_disk(changed_fault)) add_condition(faults_[index], conditions);
  }
  if (is_store_fault(changed_fault.kind)) {
    constellation_.get_store_disk().set_faults(conditions.disk);
  } else {
    constellation_.get_hosts()[changed_fault.node_index].set_conditions(conditions, now);
  }
}

void FaultInjector::flip_spool_bit(NodeIndex node_index) {
  SimulatedDisk& disk = constellation_.get_hosts()[node_index].get_disk();
  const std::string directory = get_spool_content_directory(get_spool_directory(kSimulatedStateDirectory));
  const auto names = disk.mount_observer()->list_directory(directory);
  if (!names || names->empty()) return;
  const std::string path = directory + "/" + (*names)[random_.draw_below(names->size())];
  if (!disk.flip_bit(path)) return;
  observer_.on_spool_damage(node_index, path);
  add_count(FaultKind::SpoolBitFlip);
}

SimulatedDisk& FaultInjector::get_disk(const SimulatedFault& fault) {
  return is_store_fault(fault.kind) ? constellation_.get_store_disk()
                                    : constellation_.get_hosts()[fault.node_index].get_disk();
}

}  // namespace crossflow
