// A TestFleet whose nodes report telemetry and run commands.
#pragma once

#include "api/common/node_report.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/channel/operations_router.hpp"
#include "fleet/commands/command_runner.hpp"
#include "fleet/operations/command_queue.hpp"
#include "fleet/operations/fleet_table.hpp"
#include "fleet/telemetry/telemetry_reporter.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "testbed/virtual_fleet/test_fleet.hpp"

namespace crossflow {

/// The endpoints of one start of a node. It also records the routes that reach a ground node.
struct OperatedProcess final : OperationsEndpoint {
  explicit OperatedProcess(OperationsRouter& node_router) : router(node_router), reporter(router) {
    router.add_endpoint(*this);
  }
  void handle_message(const OperationsMessage& message, TimePoint /*now*/) override {
    routes[message.route.node_name] = message.route;
  }

  OperationsRouter& router;
  TelemetryReporter reporter;
  std::optional<CommandRunner> runner;
  std::optional<FleetTable> table;
  std::optional<CommandQueue> queue;
  std::map<std::string, NodeRoute> routes;
  WallClock wall_clock;
  bool reaches_store = true;
};

/// The satellites have the lowest IDs, and the ground nodes the highest, from `ground_id` on.
struct OperatedFleet : VirtualTimeDriver {
  static constexpr WallClock kWallClock{1'800'000'000s};

  OperatedFleet(NodeId satellites, NodeId stations, NodeId ground_count = 1)
      : satellite_count(satellites),
        ground_id(satellites + stations),
        mesh(ground_id + ground_count),
        processes(ground_id + ground_count) {
    recover_catalog();
    for (NodeId id = 0; id < processes.size(); ++id) {
      mesh.nodes[id].role = id >= ground_id ? Role::Ground : id < satellite_count ? Role::Satellite : Role::Station;
      restart_node(id);
      for (NodeId station = satellite_count; id >= ground_id && station < ground_id; ++station)
        mesh.connect_nodes(station, id, /*rate_mbps=*/10'000);
    }
  }

  /// As a ground node's check, and as the operator if the store has seen a later state of the catalog.
  void recover_catalog() {
    if (store->get_guard().check_catalog()) return;
    CROSSFLOW_CHECK(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
    CROSSFLOW_CHECK(store->get_guard().check_catalog());
  }

  Result<> access_store(OperatedProcess& process, const RecordAccessor& access) {
    if (!process.reaches_store) return make_error(ErrorCode::Unavailable, "the store is unreachable");
    return access_catalog_records(*database, access);
  }

  /// Cuts the node's power, calls `change_disk`, and starts the node with the same neighbors.
  void restart_node(NodeId id, const std::function<void(SimulatedDisk&)>& change_disk = {}) {
    TestFleetNode& node = mesh.nodes[id];
    const auto channels = node.channels;
    processes[id].reset();
    node.disk.lose_power();
    if (change_disk) change_disk(node.disk);
    mesh.restart_node(id);
    std::ignore = create_directories(*node.file_system, "state/uploads");
    OperatedProcess& process = processes[id].emplace(node.agent->get_operations_router());
    const OperationsEnvironment environment{
        process.router, *node.credentials, *node.file_system, node, "state", random(), [this](const Error& error) {
          errors.push_back(error.message);
        }};
    if (node.role == Role::Ground) {
      process.wall_clock = kWallClock;
      process.table.emplace(environment, process.wall_clock, mesh.now);
      process.queue.emplace(environment, std::bind_front(&OperatedFleet::access_store, this, std::ref(process)),
                            std::ref(cancel_in_ledger), process.wall_clock);
    } else if (node.role == Role::Satellite) {
      process.runner.emplace(environment, "state/uploads",
                             [this](const CommandAttempt& attempt, const CommandCallback& finish) {
                               attempts.push_back(attempt);
                               finish("done");
                             });
    }
    for (const auto& [peer, channel] : channels) mesh.connect_nodes(id, peer, channel.rate.to_megabits_per_second());
    if (!channels.empty()) update_routes();
  }

  /// Stands in for the control plane.
  void update_routes() {
    std::vector<std::optional<PortIndex>> next_hops(satellite_count);
    std::deque<NodeId> reached;
    for (NodeId id = satellite_count; id < ground_id; ++id) reached.push_back(id);
    for (; !reached.empty(); reached.pop_front()) {
      for (const auto& [peer, channel] : mesh.nodes[reached.front()].channels) {
        if (peer >= satellite_count || next_hops[peer]) continue;
        next_hops[peer] = reached.front();
        reached.push_back(peer);
      }
    }
    for (NodeId id = 0; id < satellite_count; ++id) {
      mesh.nodes[id].agent->get_operations_router().set_port_to_ground(next_hops[id]);
      mesh.nodes[id].has_input = true;
    }
  }

  [[nodiscard]] TimePoint get_time() const override { return mesh.now; }
  void run_step() override {
    constexpr NodeId kStepsPerReport = TelemetryReporter::kInterval / 10ms;
    for (NodeId id = mesh.now.time_since_epoch() / 10ms % kStepsPerReport; id < satellite_count;
         id += kStepsPerReport) {
      report.identity = mesh.nodes[id].credentials->get_identity();
      input.journal_id = processes[id]->runner->get_journal_id();
      input.command_sequence = processes[id]->runner->find_latest_sequence();
      processes[id]->reporter.send_report(report, input, mesh.now);
      mesh.nodes[id].has_input = true;
    }
    mesh.run_step();
  }

  CommandState wait_for_command(std::uint64_t id, Duration timeout) {
    run_until([&] { return is_final(get_state(id)); }, timeout);
    return get_state(id);
  }

  OperatedProcess& get_ground() { return *processes[selected_ground_id]; }
  CommandState get_state(std::uint64_t id) {
    if (!get_ground().queue->get_command(id)) std::ignore = synchronize_log();  // As the API does.
    return get_ground().queue->get_command(id).value().state;
  }
  FleetSnapshot get_snapshot() { return get_ground().table->get_snapshot(mesh.now); }
  /// Returns Duration::max() while a satellite is missing.
  Duration get_max_age() {
    const FleetSnapshot snapshot = get_snapshot();
    if (snapshot.nodes.size() < satellite_count) return Duration::max();
    return mesh.now - std::ranges::min_element(snapshot.nodes, {}, &NodeTelemetry::summary_time)->summary_time;
  }

  /// Gives every satellite five busy links, three tenants and `transfer_count` open transfers.
  void set_load(std::size_t transfer_count) {
    PortStatistics port;
    port.status = {
        .peer = NodeIdentity{500}, .is_usable = true, .capacity = 1000_mbps, .loss = 0.05, .round_trip = 20ms};
    port.counters.sent_packets = 90'000'000;
    port.counters.lost_packets = 4'000'000;
    report.node.ports.assign(5, port);
    report.node.spool.capacity_bytes = 512'000'000'000;
    report.node.spool.used_bytes = 60'000'000'000;
    for (const char* tenant : {"tenant-01", "tenant-02", "tenant-03"}) {
      report.node.spool.tenant_bytes[tenant] = 20'000'000'000;
      report.node.flows.push_back({.tenant = tenant, .unsent_bytes = 15'000'000'000, .share = 100_mbps});
    }
    report.node.sender.open_transfers = transfer_count;
    input = {.version = "0.1.0", .domain = "plane-10"};
    for (std::size_t index = 0; index < transfer_count; ++index) {
      const TransferKey key{"tenant-01", fmt::format("{:032}", index)};
      input.open_transfers.push_back({{.key = key, .name = "scene.tif", .size = 5'000'000'000}, "share"});
    }
  }

  commands::Command make_command(NodeId satellite) {
    commands::Command command;
    command.set_node_name(mesh.nodes[satellite].credentials->get_identity().name);
    command.set_journal_id(processes[satellite]->runner->get_journal_id());
    command.set_issue_time_ms(kWallClock.to_wall_time(mesh.now).time_since_epoch() / 1ms);
    command.set_expiry_time_ms(command.issue_time_ms() + 1h / 1ms);
    command.set_nonce(random());
    command.mutable_create_key();
    return command;
  }

  /// Stores `contents` on the ground node.
  commands::Command make_upload(NodeId satellite, ByteView contents) {
    struct Reader final : ContentReader {
      Result<std::size_t> read_bytes(MutableByteView buffer) override {
        const std::size_t size = std::min(buffer.size(), rest.size());
        std::ranges::copy(std::exchange(rest, rest.subspan(size)).first(size), buffer.begin());
        return size;
      }
      ByteView rest;
    } reader;
    reader.rest = contents;
    commands::Command command = make_command(satellite);
    commands::UploadFile& upload = *command.mutable_upload_file();
    upload.set_name("file");
    upload.set_size(contents.size());
    upload.set_sha256(to_field(get_ground().queue->get_table().get_uploads().add_contents(reader, random()).value()));
    return command;
  }

  /// Runs until `start` has called back, as a request to the selected ground node does.
  Result<> await_request(const std::function<void(CommandQueue&, CommandTable::Callback)>& start) {
    std::optional<Result<>> result;
    start(*get_ground().queue, [&](Result<> answer) { result = std::move(answer); });
    mesh.nodes[selected_ground_id].has_input = true;
    while (!result) run_step();
    return *result;
  }
  Result<> synchronize_log() {
    return await_request([](CommandQueue& queue, const auto& finish) { queue.get_table().synchronize_log(finish); });
  }

  /// Takes the sequence number from the ground node, as CommandClient does.
  Result<std::uint64_t> submit_ordered_command(commands::Command command) {
    RETURN_IF_ERROR(synchronize_log());
    get_ground().queue->update_targets(get_snapshot());
    for (const operations::CommandTarget& target : get_ground().queue->list_targets()) {
      command.set_sequence(target.sequence() + 1);
      if (target.name() == command.node_name()) return submit_command(command);
    }
    return make_error(ErrorCode::NotFound, "the ground does not know {}", command.node_name());
  }

  /// Returns the command's ID once the ground node has answered.
  Result<std::uint64_t> submit_command(const commands::Command& command) {
    ASSIGN_OR_RETURN(const auto records, verify_commands(*signer, std::array{sign_command(*signer, command)}));
    std::optional<Result<std::vector<CommandRecord>>> result;
    get_ground().queue->submit_commands(records, [&](auto accepted) { result = std::move(accepted); }, mesh.now);
    mesh.nodes[selected_ground_id].has_input = true;
    while (!result) run_step();
    return result->map([](const auto& accepted) { return accepted.front().command.id; });
  }

  const NodeId satellite_count;
  const NodeId ground_id;
  NodeId selected_ground_id = ground_id;  // The one that the operator uses.
  SimulatedCatalog catalog;
  const std::shared_ptr<Database> database = catalog.connect();
  const std::unique_ptr<FileSystem> store_file_system = SimulatedDisk(0).mount_observer();
  const std::unique_ptr<CatalogStore> store = open_simulated_store(database, *store_file_system, {"store"});
  const std::unique_ptr<Credentials> signer =
      make_simulated_credentials({900'001, Role::Ground, "operator"}, {.is_operator = true});
  CancellationRecorder::CancelFunction cancel_in_ledger = [](const commands::Command&, const auto& finish) {
    finish(LedgerState::Cancelled);
  };
  Random random{1};
  TestFleet mesh;
  std::vector<std::optional<OperatedProcess>> processes;
  NodeReport report;  // Every satellite reports these two.
  TelemetryInput input;
  std::vector<CommandAttempt> attempts;  // Without those of uploads.
  std::vector<std::string> errors;
};

}  // namespace crossflow
