// Connects each port as soon as its addresses resolve and can be bound, and looks its host names up again while it has
// no session. The other ports work meanwhile.
#pragma once

#include <map>
#include <thread>

#include "daemon/runtime/fault_table.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "daemon/udp/udp_network.hpp"

namespace crossflow {

class PortConnector {
 public:
  /// Construct it on the thread that owns `network` and `tasks`, and close `tasks` before destroying it. Ports with
  /// numeric addresses are tried at once. Host names are resolved on another thread, because a resolver can block.
  /// The first of `ports` has the index `first_port`.
  PortConnector(std::span<const PortEndpoints> ports, UdpNetwork& network, TaskQueue& tasks, FaultTable& faults,
                PortIndex first_port = 0);

 private:
  struct Port {
    PortEndpoints endpoints;
    TimePoint attempt_time = TimePoint::min();  ///< Of the next one.
  };

  /// Returns true if the port is connected.
  bool record_attempt(PortIndex port, const Result<>& result);
  /// Runs on thread_. Returns true if the port needs no further attempt.
  bool retry_port(PortIndex index, Port& port);

  UdpNetwork& network_;
  TaskQueue& tasks_;
  FaultTable& faults_;
  std::map<PortIndex, Port> retried_ports_;
  std::jthread thread_;
};

}  // namespace crossflow
