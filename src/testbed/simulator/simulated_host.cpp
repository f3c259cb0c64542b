#include "testbed/simulator/simulated_host.hpp"

#include <charconv>
#include <cmath>

#include "base/wire/packet.hpp"
#include "node/ground/ground_node.hpp"
#include "node/ground/station_node.hpp"
#include "node/satellite/satellite_node.hpp"
#include "testbed/baselines/baselines.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "testbed/simulator/charged_content.hpp"
#include "testbed/simulator/omitted_content.hpp"
#include "testbed/simulator/omitted_payload.hpp"

namespace crossflow {
namespace {

/// A service manager starts a node again this long after it has failed to start.
constexpr Duration kStartRetryInterval = 1s;
/// The default of `socket_buffer_bytes` for ports that are fast enough to overload a processor.
constexpr double kSocketBufferBytes = 64 << 20;
/// Control messages do not shrink with the scale.
constexpr ByteCount kMinSocketBufferBytes = 256 << 10;

}  // namespace

struct SimulatedHost::Process {
  Duration clock_offset;  ///< From virtual time to the monotonic clock of this process.
  std::unique_ptr<Credentials> credentials;
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::unique_ptr<SimulatedFileSystem> store_file_system;
  std::unique_ptr<ContentHandler> content_handler;
  std::unique_ptr<Node> node;
  std::unique_ptr<VirtualExecutor> executor;  ///< Last, because its jobs refer to the node.

  [[nodiscard]] bool has_crashed() const {
    return file_system->is_killed() || (store_file_system && store_file_system->is_killed());
  }
  void kill_file_systems() const {
    file_system->kill_process();
    if (store_file_system) store_file_system->kill_process();
  }
};

SimulatedHost::SimulatedHost(HostSettings settings, const HostEnvironment& environment, std::uint64_t seed)
    : interface_(std::move(settings.ports), seed, settings.node.symbol_format.has_payload),
      client_(environment.scenario, std::move(settings.submissions)),
      settings_(std::move(settings)),
      random_(seed),
      disk_(random_()),
      environment_(environment),
      control_profile_(
          *environment.round_cache,
          {environment.scenario.core_slowdown, settings_.node.poll_interval, environment.summary_codec.get()}, seed),
      memory_faults_{settings_.node.symbol_format.get_symbol_bytes(), Random(random_())},
      processor_(environment.scenario, settings_.identity.role, settings_.node.poll_interval) {
  if (const std::optional<ByteCount> step_bytes = processor_.get_receive_limit()) {
    const auto capacity_bytes = static_cast<ByteCount>(kSocketBufferBytes * environment.scenario.scale);
    interface_.get_receive_buffer().set_size_limits(std::max(capacity_bytes, kMinSocketBufferBytes), *step_bytes);
  }
}

SimulatedHost::~SimulatedHost() {
  if (process_) process_->kill_file_systems();
}

void SimulatedHost::run_step(TimePoint now, BurstPool& pool) {
  now_ = now;
  // Another ground node or a fault may have cut the power of the store.
  if (process_ && process_->store_file_system && process_->has_crashed()) kill_process();
  // The datagrams of a paused process wait, as in a socket buffer.
  if (process_ && conditions_.is_paused) return;
  const auto datagrams = interface_.receive_datagrams(now, pool);
  if (!process_ && !conditions_.is_stopped && now >= restart_time_) {
    start_error_.reset();
    if (Result<> started = start_process(now); !started) {
      start_error_ = std::move(started.error());
      process_.reset();
      restart_time_ = now + kStartRetryInterval;
    }
  }
  if (process_) run_process(datagrams, pool);
  if (!process_) wake_time_ = conditions_.is_stopped ? TimePoint::max() : restart_time_;
}

void SimulatedHost::run_process(std::span<const NetworkInterface::ReceivedDatagram> datagrams, BurstPool& pool) {
  const Duration offset = process_->clock_offset;
  const TimePoint process_time = now_ + offset;
  Node& node = *process_->node;
  client_.set_time(now_);
  control_profile_.advance_time(now_);
  while (process_->executor->advance_job(process_time)) {
    if (process_->has_crashed()) return kill_process();
  }
  StepWork work;
  for (const auto& [port, arrival, bytes, wire_bytes] : datagrams) {
    if (is_data_packet(bytes)) work.received_bytes += wire_bytes;
    node.handle_datagram(port, bytes, arrival + offset, process_time);
  }
  client_.send_requests(process_time, get_wall_clock(*process_).to_wall_time(process_time));
  const std::uint64_t sent_count = interface_.get_counters().sent_datagrams;
  const ByteCount source_bytes = get_source_bytes();
  node.poll(process_time, interface_.start_sending(now_, pool));
  work.sent_bytes = interface_.finish_sending();
  work.source_bytes = get_source_bytes() - source_bytes;
  processor_.charge_step(work, now_);
  coalescer_.record_step(now_, datagrams.size() + interface_.get_counters().sent_datagrams - sent_count,
                         node.tolerates_late_steps());

  OptionalTime node_wake_time = node.get_wake_time();
  if (node_wake_time) node_wake_time = std::max(*node_wake_time, std::max(now_, coalescer_.get_end_time()) + offset);
  const OptionalTime wake_time = get_earliest(node_wake_time, process_->executor->get_wake_time());
  wake_time_ = std::min({wake_time ? *wake_time - offset : TimePoint::max(),
                         client_.get_wake_time().value_or(TimePoint::max()), control_profile_.get_wake_time()});
}

ByteCount SimulatedHost::get_source_bytes() const {
  SatelliteNode* const satellite = get_satellite();
  if (satellite == nullptr) return 0;
  const SenderCounters& counters = satellite->get_sender().get_counters();
  return (counters.original_symbols + counters.repair_symbols) * settings_.node.symbol_format.get_symbol_bytes();
}

Result<> SimulatedHost::start_process(TimePoint now) {
  const NodeSettings& settings = settings_.node;
  process_ = std::make_unique<Process>();
  Process& process = *process_;
  // A multiple of poll_interval, so that all processes share one grid, as they do under the daemon.
  process.clock_offset = settings.poll_interval * ((1h + random_.draw_below(1'000'000) * 1s) / settings.poll_interval);
  const TimePoint process_time = now + process.clock_offset;
  process.credentials =
      make_simulated_credentials(settings_.identity, {.has_payload = settings.symbol_format.has_payload,
                                                      .authority_id = settings_.authority_id,
                                                      .has_installation_key = settings_.has_installation_key});
  if (settings.symbol_format.has_payload)
    process.credentials = add_memory_faults(std::move(process.credentials), memory_faults_);
  process.file_system = mount_disk(disk_);
  const Scenario& scenario = environment_.scenario;
  process.executor = std::make_unique<VirtualExecutor>(
      random_(), process_time, settings_.identity.role == Role::Ground ? scenario.store_speed : scenario.spool_speed,
      process.clock_offset);
  process.executor->set_limit(speed_limit_, process_time);
  process.executor->set_max_delay(settings_.max_job_delay + conditions_.extra_job_delay);
  const NodeEnvironment environment{
      *process.credentials,    *process.executor, *process.file_system, kSimulatedStateDirectory,          random_(),
      get_wall_clock(process), &control_profile_, &control_profile_,    /*memory_limit_bytes=*/UINT64_MAX, &kBaselines};

  if (settings_.identity.role == Role::Satellite) {
    ASSIGN_OR_RETURN(process.node,
                     SatelliteNode::open(settings, environment, process_time,
                                         environment_.omitted_payload->select_handler(settings.symbol_format)));
  } else if (settings_.identity.role == Role::Station) {
    ASSIGN_OR_RETURN(process.node, StationNode::open(settings, environment, process_time));
  } else {
    process.store_file_system = mount_disk(environment_.store_disk);
    DeliveryStoreSettings store_settings{.seed = random_()};
    store_settings.size_factor = std::max(1L, std::lround(1 / scenario.scale));
    process.content_handler = std::make_unique<ChargedContentHandler>(
        select_content_handler(settings.symbol_format.has_payload), *process.executor);
    store_settings.content_handler = process.content_handler.get();
    const GroundStores stores{connect_catalog(store_settings), store_settings};
    ASSIGN_OR_RETURN(process.node, GroundNode::open(settings, environment, stores, this, process_time));
  }
  if (process.has_crashed()) return make_error(ErrorCode::Io, "the process crashed while it started");
  if (SatelliteNode* satellite = get_satellite()) client_.connect_node(*satellite, *process.executor);
  return {};
}

std::unique_ptr<SimulatedFileSystem> SimulatedHost::mount_disk(SimulatedDisk& disk) {
  std::unique_ptr<SimulatedFileSystem> file_system = disk.mount_file_system();
  file_system->set_operation_hook([this, &disk](std::string_view operation, const std::string& path) {
    has_disk_changed_ |= operation != "read" && operation != "open" && operation != "stat";
    if (process_ && operation.starts_with("sync")) process_->executor->charge_sync(find_store_speed(path));
    count_operation(&disk);
    return Result<>();
  });
  return file_system;
}

void SimulatedHost::count_operation(SimulatedDisk* disk) {
  if (!armed_crash_ || armed_crash_->remaining_operations-- != 0) return;
  process_->kill_file_systems();
  if (armed_crash_->loses_power) (disk != nullptr ? *disk : environment_.store_disk).lose_power();
  ++crash_counts_[armed_crash_->loses_power];
  restart_time_ = now_ + armed_crash_->restart_delay;
  armed_crash_.reset();
}

CatalogSettings SimulatedHost::connect_catalog(const DeliveryStoreSettings& store_settings) {
  const auto hook = [this](std::string_view operation) -> Result<> {
    if (operation == "write") process_->executor->charge_sync(nullptr);
    count_operation(nullptr);
    return process_->has_crashed() ? make_error(ErrorCode::Unavailable, "the process is killed") : Result<>();
  };
  std::vector<std::string> directories;
  for (std::size_t index = 0; index < environment_.store_count; ++index)
    directories.push_back(get_simulated_store_directory(index));
  return make_simulated_settings(environment_.catalog->connect(hook), *process_->store_file_system, directories,
                                 store_settings, [this] { return now_; });
}

SharedStoreSpeed* SimulatedHost::find_store_speed(std::string_view path) const {
  if (!path.starts_with(kSimulatedStorePrefix)) return nullptr;
  std::size_t index = SIZE_MAX;
  std::from_chars(path.data() + kSimulatedStorePrefix.size(), path.data() + path.size(), index);
  return index < environment_.store_speeds.size() ? &environment_.store_speeds[index] : nullptr;
}

void SimulatedHost::set_conditions(const HostConditions& conditions, TimePoint now) {
  const bool has_clock_changed = conditions.clock_skew != conditions_.clock_skew;
  conditions_ = conditions;
  wake_time_ = now;
  interface_.set_isolated(conditions.is_isolated);
  disk_.set_faults(conditions.disk);
  memory_faults_.flip_probability = conditions.memory_flip_probability;
  if (conditions.is_stopped) kill_process();
  if (!process_) return;
  process_->executor->set_max_delay(settings_.max_job_delay + conditions.extra_job_delay);
  if (has_clock_changed) process_->node->set_wall_clock(get_wall_clock(*process_), now + process_->clock_offset);
}

void SimulatedHost::set_speed_limit(const SpeedLimit& limit, TimePoint now) {
  speed_limit_ = limit;
  wake_time_ = now;
  interface_.get_receive_buffer().set_rate(limit.receive_rate);
  if (process_) process_->executor->set_limit(limit, now + process_->clock_offset);
}

void SimulatedHost::kill_process() {
  if (!process_) return;
  process_->kill_file_systems();
  exit_reports_.push_back(*get_report());
  interface_.reset_counters();
  control_profile_.discard_rounds();
  process_.reset();
  client_.disconnect_node();
  has_disk_changed_ = true;
  wake_time_ = now_;
}

void SimulatedHost::replace_disk(SimulatedDisk disk) {
  kill_process();
  disk_ = std::move(disk);
  disk_.set_faults(conditions_.disk);
}

SatelliteNode* SimulatedHost::get_satellite() const {
  return process_ && settings_.identity.role == Role::Satellite ? static_cast<SatelliteNode*>(process_->node.get())
                                                                : nullptr;
}

GroundNode* SimulatedHost::get_ground_node() const {
  return settings_.identity.role == Role::Ground ? static_cast<GroundNode*>(get_node()) : nullptr;
}

Node* SimulatedHost::get_node() const { return process_ ? process_->node.get() : nullptr; }

std::optional<NodeReport> SimulatedHost::get_report() const {
  if (!process_) return std::nullopt;
  return NodeReport{.identity = settings_.identity,
                    .node = process_->node->get_statistics(),
                    .network = interface_.get_counters(),
                    .driver = {{"link_down_bytes", interface_.get_link_down_bytes()}}};
}

WallClock SimulatedHost::get_wall_clock(const Process& process) const {
  return {kSimulatedWallClock.offset - process.clock_offset + conditions_.clock_skew};
}

void SimulatedHost::on_decoded(const DecodedRange& range) {
  environment_.recorder.record_decode(range, to_run_seconds(range.decode_time - process_->clock_offset));
}

}  // namespace crossflow
