// What one node needs to run in virtual time.
#pragma once

#include "base/wire/datagram_sink.hpp"
#include "node/common/node.hpp"
#include "node/common/node_settings.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "testbed/simulator/virtual_executor.hpp"
#include "tests/fuzz/targets/plaintext_credentials.hpp"

namespace crossflow {

struct FuzzHost final : DatagramSink {
  static constexpr Duration kPollInterval = 10ms;

  FuzzHost(NodeId index, Role role) : credentials({index + 1, role, fmt::format("node-{}", index)}) {}

  NodeEnvironment make_environment() { return {credentials, executor, *file_system, "state", random()}; }

  void run_jobs(TimePoint now) {
    while (executor.advance_job(now)) {
    }
  }

  MutableByteView append_datagram(PortIndex port, std::size_t size) override {
    return sent_datagrams.emplace_back(port, Bytes(size)).second;
  }

  NodeSettings settings{.domain = "domain",
                        .ports = {{1.6_mbps, 1.6_mbps}, {1.6_mbps, 1.6_mbps}},
                        .policy = std::make_shared<FleetPolicy>(FleetPolicy{{"tenant", {}}}),
                        .generation_size = 8,
                        .round_period = 50ms,
                        .poll_interval = kPollInterval,
                        .express_file_bytes = 10'000,
                        .min_segment_bytes = 32 << 10};
  PlaintextCredentials credentials;
  Random random{credentials.get_identity().id};
  SimulatedDisk disk{random()};
  std::unique_ptr<SimulatedFileSystem> file_system = disk.mount_file_system();
  VirtualExecutor executor{random(), TimePoint()};
  std::vector<std::pair<PortIndex, Bytes>> sent_datagrams;
};

}  // namespace crossflow
