// Applies timed faults to simulated hosts and to the delivery store. Link faults are part of the link model.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "testbed/simulator/constellation.hpp"

namespace crossflow {

enum class FaultKind : std::uint8_t {
  // The faults of the scenario format.
  Kill,
  Pause,
  Isolate,
  Wipe,
  PowerLoss,
  DiskFull,
  ClockSkew,  ///< `magnitude` is in seconds.
  // Further faults of a host.
  KillInOperation,       ///< After `magnitude` storage operations, if they happen within the duration.
  PowerLossInOperation,  ///< Likewise.
  OldDisk,               ///< At the end, the node restarts on its disk as it was at the start.
  WriteErrors,           ///< `magnitude` is the probability for each operation.
  SyncErrors,            ///< Likewise.
  ReadErrors,            ///< Likewise.
  SlowDisk,              ///< `magnitude` is the maximum delay of a job in seconds.
  MemoryBitFlip,         ///< `magnitude` is the probability for each received symbol.
  SpoolBitFlip,          ///< One bit of one spooled file.
  // Faults of the delivery store, which ignore `node_index`.
  StorePowerLoss,  ///< Also kills the ground nodes.
  StoreFull,
  StoreWriteErrors,
  StoreReadErrors,
  StoreSyncErrors
};
inline constexpr std::size_t kFaultKindCount = static_cast<std::size_t>(FaultKind::StoreSyncErrors) + 1;

std::string_view to_string(FaultKind kind);
constexpr bool is_store_fault(FaultKind kind) { return kind >= FaultKind::StorePowerLoss; }

struct SimulatedFault {
  FaultKind kind = FaultKind::Kill;
  NodeIndex node_index = 0;
  TimePoint start;
  Duration duration{};
  double magnitude = 0;
};

/// How often each fault took effect, by name.
using FaultCounts = std::map<std::string, std::uint64_t, std::less<>>;

/// Learns of the two faults that may destroy an accepted file, just after they have happened.
class FaultObserver {
 public:
  virtual ~FaultObserver() = default;
  virtual void on_old_disk(NodeIndex node) = 0;
  virtual void on_spool_damage(NodeIndex node, const std::string& path) = 0;
};

/// Faults may overlap.
class FaultInjector {
 public:
  FaultInjector(std::vector<SimulatedFault> faults, Constellation& constellation, FaultObserver& observer,
                std::uint64_t seed);

  /// Starts and ends the faults that are due.
  void apply_faults(TimePoint now);
  /// Includes the impairments of the links.
  [[nodiscard]] FaultCounts get_counts() const;

 private:
  struct Transition {
    std::size_t fault_index;
    bool is_start;
  };

  void start_fault(std::size_t fault_index);
  void end_fault(std::size_t fault_index);
  void update_conditions(const SimulatedFault& changed_fault, TimePoint now);
  void flip_spool_bit(NodeIndex node_index);
  SimulatedDisk& get_disk(const SimulatedFault& fault);
  void add_count(FaultKind kind, std::uint64_t count = 1) { counts_[std::string(to_string(kind))] += count; }

  std::vector<SimulatedFault> faults_;
  Constellation& constellation_;
  FaultObserver& observer_;
  Random random_;
  std::multimap<TimePoint, Transition> transitions_;
  std::map<std::size_t, std::uint64_t> active_faults_;  // With the disk's count of failed operations at the start.
  std::map<std::size_t, SimulatedDisk> snapshots_;
  FaultCounts counts_;
};

}  // namespace crossflow
