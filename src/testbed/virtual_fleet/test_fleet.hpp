// Fleet agents on simulated disks, joined by reliable channels with a rate and a delay, in virtual time.
#pragma once

#include <deque>
#include <map>

#include "base/core/executor.hpp"
#include "base/core/random.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "testbed/virtual_fleet/virtual_time_driver.hpp"

namespace crossflow {

/// A node's port to a neighbor is that neighbor's index, and its ID is its own index.
struct TestFleetNode final : FleetTransport, Executor {
  static constexpr Duration kDelay = 20ms;
  static constexpr int kJobsPerStep = 20;  // 0.5 ms each.

  struct Channel {
    Rate rate;
    TimePoint idle_time;
    std::deque<std::pair<TimePoint, Bytes>> messages;  // With their arrival times.
    std::size_t queued_bytes = 0;
  };

  explicit TestFleetNode(NodeId node_id) : id(node_id), disk(node_id) { restart(); }

  void restart() {
    disk.lose_power();
    jobs.clear();
    agent.reset();
    file_system = disk.mount_file_system();
    credentials =
        load_credentials ? load_credentials() : make_simulated_credentials({id, role, "node-" + std::to_string(id)});
    policy = std::make_shared<FleetPolicy>(FleetPolicy{{"acme", {}}});
    contacts.clear();
    agent.emplace(FleetAgentSettings{"state/fleet", policy, id + (start_count++ << 32), /*port_count=*/1000},
                  *credentials, *file_system, *this, *this);
  }

  void poll(TimePoint now) {
    for (int count = 0; count < kJobsPerStep && !jobs.empty(); ++count, jobs.pop_front()) {
      jobs.front()->run();
      jobs.front()->complete(now);
      has_input = true;
    }
    // As a driver does, so that a missing deadline stalls the test.
    if (!std::exchange(has_input, false) && agent->get_wake_time().value_or(TimePoint::max()) > now) return;
    FleetChanges changes = agent->poll(now);
    if (changes.policy) policy = changes.policy;
    if (changes.contacts) contacts = std::move(*changes.contacts);
    if (changes.contacts) station_certificates = std::move(changes.station_certificates);
    retired_peer_ids.merge(changes.retired_peer_ids);
  }

  void submit_job(std::unique_ptr<Job> job) override { jobs.push_back(std::move(job)); }

  bool send_fleet_message(PortIndex port, Bytes message, TimePoint now) override {
    CROSSFLOW_CHECK(message.size() <= 64 << 10);
    Channel& channel = channels.at(port);
    channel.idle_time = std::max(channel.idle_time, now) + message.size() / channel.rate;
    channel.queued_bytes += message.size();
    sent_bytes += message.size();
    channel.messages.emplace_back(channel.idle_time + kDelay, std::move(message));
    return true;
  }

  [[nodiscard]] std::size_t get_queued_fleet_bytes(PortIndex port) const override {
    return channels.at(port).queued_bytes;
  }

  [[nodiscard]] std::optional<OperationsLink> get_operations_link(PortIndex port) const override {
    if (!channels.contains(port)) return std::nullopt;
    return OperationsLink{channels.at(port).rate, 2 * kDelay};
  }

  NodeId id;
  Role role = Role::Satellite;                                     // Applies from the next restart.
  std::function<std::unique_ptr<Credentials>()> load_credentials;  // So does this. The default are simulated ones.
  std::uint64_t start_count = 0;
  SimulatedDisk disk;
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::unique_ptr<Credentials> credentials;
  std::optional<FleetAgent> agent;
  std::deque<std::unique_ptr<Job>> jobs;
  std::map<PortIndex, Channel> channels;
  std::shared_ptr<const FleetPolicy> policy;
  std::vector<PlannedContact> contacts;
  StationCertificates station_certificates;
  std::set<NodeId> retired_peer_ids;
  std::size_t sent_bytes = 0;
  bool has_input = true;
};

struct TestFleet : VirtualTimeDriver {
  explicit TestFleet(NodeId node_count) {
    for (NodeId id = 0; id < node_count; ++id) nodes.emplace_back(id);
  }

  void connect_nodes(NodeId first, NodeId second, double rate_mbps = 10) {
    for (const auto& [local, remote] : {std::pair(first, second), std::pair(second, first)}) {
      nodes[local].channels[remote] = {Rate::from_megabits_per_second(rate_mbps)};
      nodes[local].agent->handle_session_change(remote, nodes[remote].role);
      nodes[local].has_input = true;
    }
  }

  void disconnect_nodes(NodeId first, NodeId second) {
    for (const auto& [local, remote] : {std::pair(first, second), std::pair(second, first)}) {
      nodes[local].channels.erase(remote);
      nodes[local].agent->handle_session_change(remote, std::nullopt);
      nodes[local].has_input = true;
    }
  }

  /// Cuts the node's power and restarts it without links.
  void restart_node(NodeId id) {
    while (!nodes[id].channels.empty()) disconnect_nodes(id, nodes[id].channels.begin()->first);
    nodes[id].restart();
    nodes[id].has_input = true;
    nodes[id].poll(now);
  }

  [[nodiscard]] TimePoint get_time() const override { return now; }
  void run_step() override {
    now += 10ms;
    for (TestFleetNode& node : nodes) {
      for (auto& [port, channel] : node.channels) {
        for (; !channel.messages.empty() && channel.messages.front().first <= now; channel.messages.pop_front()) {
          nodes[port].agent->handle_message(node.id, channel.messages.front().second);
          channel.queued_bytes -= channel.messages.front().second.size();
          node.has_input = nodes[port].has_input = true;
        }
      }
    }
    for (TestFleetNode& node : nodes) node.poll(now);
  }

  /// Returns false if `predicate` does not hold for every node within `timeout`.
  template <typename Predicate>
  bool run_until_all(Duration timeout, Predicate predicate) {
    return run_until([&] { return std::ranges::all_of(nodes, predicate); }, timeout);
  }

  /// `publish` is a publishing member function of FleetAgent.
  template <typename Method>
  Result<> await_publication(NodeId id, Method publish, const std::vector<Bytes>& documents) {
    std::optional<Result<>> outcome;
    std::invoke(publish, *nodes[id].agent, documents, [&](Result<> result) { outcome = std::move(result); });
    nodes[id].has_input = true;
    while (!outcome) run_step();
    return *outcome;
  }
  Result<> publish_policy(NodeId id, const std::vector<Bytes>& documents) {
    return await_publication(id, &FleetAgent::publish_policy_documents, documents);
  }
  Result<> publish_plan(NodeId id, const std::vector<Bytes>& chunks) {
    return await_publication(id, &FleetAgent::publish_plan_chunks, chunks);
  }

  std::deque<TestFleetNode> nodes;
  TimePoint now;
};

inline auto has_active_plan(const SignedPlan& plan) {
  return [id = plan.id](const TestFleetNode& node) { return node.agent->get_status().plan.active_plan == id; };
}

/// About 1,600 links fill a chunk.
inline FleetPlan make_plan(std::size_t link_count, std::uint64_t seed = 1) {
  constexpr std::uint32_t kNodeCount = 30;
  FleetPlan plan;
  for (std::uint32_t index = 0; index < kNodeCount; ++index) plan.node_names.push_back("node-" + std::to_string(index));
  Random random(seed);
  for (std::uint64_t start_ms = 1'800'000'000'000; plan.links.size() < link_count; start_ms += 300) {
    const auto first = static_cast<std::uint32_t>(random.draw_below(kNodeCount));
    const auto second = static_cast<std::uint32_t>((first + 1 + random.draw_below(kNodeCount - 1)) % kNodeCount);
    plan.links.push_back(
        {start_ms, start_ms + 200 + random.draw_below(100), {{{first, 4, 125e6}, {second, first % 4, 31250}}}});
  }
  return plan;
}

}  // namespace crossflow
