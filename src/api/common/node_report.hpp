// The response of GET /v1/node.
#pragma once

#include "api/common/driver_statistics.hpp"
#include "api/common/watch_report.hpp"
#include "node/common/node_statistics.hpp"

namespace crossflow {

struct NodeReport {
  NodeIdentity identity;
  NodeStatistics node;  ///< The API carries the members that api/common/statistic_fields.cpp lists.
  ProcessStatistics process;
  LoopStatistics loop;
  NetworkCounters network;
  DriverCounters driver;
  IntakeCounters intake;
  std::vector<WatchReport> watches;
  std::vector<std::string> tenants;  ///< The tenants of the node's policy that the caller may act for.
};

}  // namespace crossflow
