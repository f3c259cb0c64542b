// One simulated computer: a disk, a network interface, a client, and the node process that runs on them.
#pragma once

#include <memory>
#include <utility>

#include "api/common/node_report.hpp"
#include "node/common/node_settings.hpp"
#include "node/common/step_coalescer.hpp"
#include "testbed/run_record/run_recorder.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "testbed/simulator/control_profile.hpp"
#include "testbed/simulator/memory_faults.hpp"
#include "testbed/simulator/network_interface.hpp"
#include "testbed/simulator/omitted_payload.hpp"
#include "testbed/simulator/processor.hpp"
#include "testbed/simulator/scaled_summary_codec.hpp"
#include "testbed/simulator/simulated_client.hpp"
#include "testbed/simulator/virtual_executor.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

struct DeliveryStoreSettings;
class GroundNode;
class Node;

inline constexpr char kSimulatedStateDirectory[] = "state";
inline constexpr std::string_view kSimulatedStorePrefix = "store-";

inline std::string get_simulated_store_directory(std::size_t index) {
  return std::string(kSimulatedStorePrefix) + std::to_string(index);
}

struct HostSettings {
  NodeIdentity identity;
  std::uint64_t authority_id = 0;  ///< The CA that issued the node's certificate.
  bool has_installation_key = true;
  NodeSettings node;
  std::vector<SimulatedPort> ports;
  std::vector<Submission> submissions;
  Duration max_job_delay{};  ///< See VirtualExecutor.
};

/// The combined effect of the faults that are active on a host.
struct HostConditions {
  bool is_stopped = false;
  bool is_paused = false;
  bool is_isolated = false;
  DiskFaults disk;
  Duration clock_skew{};
  Duration extra_job_delay{};
  double memory_flip_probability = 0;
};

/// A crash between two storage operations of one job.
struct ArmedCrash {
  std::uint64_t remaining_operations = 0;
  bool loses_power = false;  ///< The disk of the interrupted operation, local or store, loses power too.
  Duration restart_delay{};
};

/// What all hosts of a simulation share. It must outlive them.
struct HostEnvironment {
  const Scenario& scenario;
  SimulatedDisk& store_disk;
  RunRecorder& recorder;  ///< Only ground nodes use it during a step.
  std::shared_ptr<const OmittedPayload> omitted_payload = std::make_shared<OmittedPayload>();
  std::size_t store_count = 1;
  std::shared_ptr<RoundCache> round_cache = std::make_shared<RoundCache>();
  std::shared_ptr<SummaryCodec> summary_codec = make_summary_codec(scenario);
  std::span<SharedStoreSpeed> store_speeds;  ///< Of the first stores; further ones are unlimited.
  SimulatedCatalog* catalog = nullptr;
};

/// Different hosts may step on different threads, except that ground nodes share the store's disk. All times are
/// virtual time; each process sees a monotonic clock with its own random origin.
class SimulatedHost final : private ReceiverObserver {
 public:
  SimulatedHost(HostSettings settings, const HostEnvironment& environment, std::uint64_t seed);
  ~SimulatedHost() override;

  /// Starts the process if it is due, delivers datagrams, client requests and job completions, and polls the node.
  void run_step(TimePoint now, BurstPool& pool);
  /// Returns the time before which run_step() has nothing to do.
  [[nodiscard]] TimePoint get_wake_time() const {
    return std::max(std::min(wake_time_, std::max(interface_.get_next_arrival(), coalescer_.get_end_time())),
                    processor_.get_next_step_time());
  }

  void set_conditions(const HostConditions& conditions, TimePoint now);
  /// Also makes the next step recompute when the writes to each store end.
  void set_speed_limit(const SpeedLimit& limit, TimePoint now);
  /// As SIGKILL. The next step starts a new process, unless HostConditions::is_stopped.
  void kill_process();
  void replace_disk(SimulatedDisk disk);
  /// Applies to the next process.
  void set_identity(NodeIdentity identity) { settings_.identity = std::move(identity); }
  void arm_crash(std::optional<ArmedCrash> crash) { armed_crash_ = crash; }

  [[nodiscard]] const NodeIdentity& get_identity() const { return settings_.identity; }
  /// Returns whether a process or a fault may have changed the local disk since the last call.
  bool take_disk_change() { return std::exchange(has_disk_changed_, false); }
  SimulatedDisk& get_disk() { return disk_; }
  NetworkInterface& get_interface() { return interface_; }
  SimulatedClient& get_client() { return client_; }
  /// The last report of each process that has died. The caller clears the list.
  std::vector<NodeReport>& get_exit_reports() { return exit_reports_; }
  /// Returns null unless a satellite's process is running.
  [[nodiscard]] SatelliteNode* get_satellite() const;
  /// Returns null unless a ground node's process is running.
  [[nodiscard]] GroundNode* get_ground_node() const;
  /// Returns null unless a process is running.
  [[nodiscard]] Node* get_node() const;
  /// Returns nullopt unless a process is running.
  [[nodiscard]] std::optional<NodeReport> get_report() const;
  /// Returns why the last attempt to start a process failed, or nullopt if it succeeded.
  [[nodiscard]] const std::optional<Error>& get_start_error() const { return start_error_; }
  [[nodiscard]] const ControlProfile& get_control_profile() const { return control_profile_; }
  [[nodiscard]] const Processor& get_processor() const { return processor_; }
  [[nodiscard]] std::uint64_t get_memory_flip_count() const { return memory_faults_.flip_count; }
  [[nodiscard]] std::uint64_t get_crash_count(bool loses_power) const { return crash_counts_[loses_power]; }

 private:
  struct Process;

  Result<> start_process(TimePoint now);
  std::unique_ptr<SimulatedFileSystem> mount_disk(SimulatedDisk& disk);
  /// Returns null unless `path` is in a store's directory.
  [[nodiscard]] SharedStoreSpeed* find_store_speed(std::string_view path) const;
  /// Kills the process if its armed crash is due. `disk` is that of the operation, or null for a transaction.
  void count_operation(SimulatedDisk* disk);
  CatalogSettings connect_catalog(const DeliveryStoreSettings& store_settings);
  void run_process(std::span<const NetworkInterface::ReceivedDatagram> datagrams, BurstPool& pool);
  /// Returns the bytes that the process has read from its spool to send them.
  [[nodiscard]] ByteCount get_source_bytes() const;
  [[nodiscard]] WallClock get_wall_clock(const Process& process) const;
  void on_decoded(const DecodedRange& range) override;
  [[nodiscard]] ByteView get_omitted_prefix(std::uint64_t stream_id) const override {
    return environment_.omitted_payload->get_prefix(stream_id);
  }
  void on_released(const ReleasedFile& /*file*/, TimePoint /*now*/) override {}

  TimePoint wake_time_ = TimePoint::min();
  NetworkInterface interface_;
  SimulatedClient client_;
  std::vector<NodeReport> exit_reports_;
  HostSettings settings_;
  StepCoalescer coalescer_{settings_.node.poll_interval};
  Random random_;
  SimulatedDisk disk_;
  bool has_disk_changed_ = false;
  HostEnvironment environment_;
  ControlProfile control_profile_;

  HostConditions conditions_;
  SpeedLimit speed_limit_;
  MemoryFaults memory_faults_;
  Processor processor_;
  std::optional<ArmedCrash> armed_crash_;
  std::uint64_t crash_counts_[2] = {};

  TimePoint now_;
  TimePoint restart_time_ = TimePoint::min();
  std::optional<Error> start_error_;
  std::unique_ptr<Process> process_;
};

}  // namespace crossflow
