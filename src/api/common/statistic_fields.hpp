// The name, kind and description of each statistic. The JSON report and the Prometheus metrics derive from these.
#pragma once

#include <span>
#include <variant>

#include "api/common/node_report.hpp"

namespace crossflow {

enum class StatisticKind : std::uint8_t { Counter, Gauge };

template <typename Record>
struct StatisticField {
  const char* name;
  StatisticKind kind;
  std::variant<std::uint64_t Record::*, double Record::*, bool Record::*, Duration Record::*, Rate Record::*> member;
  const char* description;
};

template <typename Record>
using StatisticFields = std::span<const StatisticField<Record>>;

StatisticFields<NodeStatistics> get_statistic_fields(const NodeStatistics&);
StatisticFields<ControlCounters> get_statistic_fields(const ControlCounters&);
StatisticFields<ForwarderCounters> get_statistic_fields(const ForwarderCounters&);
StatisticFields<SenderCounters> get_statistic_fields(const SenderCounters&);
StatisticFields<SpoolUsage> get_statistic_fields(const SpoolUsage&);
StatisticFields<ReceiverCounters> get_statistic_fields(const ReceiverCounters&);
StatisticFields<PortStatistics> get_statistic_fields(const PortStatistics&);
StatisticFields<LinkStatus> get_statistic_fields(const LinkStatus&);
StatisticFields<LinkCounters> get_statistic_fields(const LinkCounters&);
StatisticFields<FlowStatistics> get_statistic_fields(const FlowStatistics&);
StatisticFields<ProcessStatistics> get_statistic_fields(const ProcessStatistics&);
StatisticFields<LoopStatistics> get_statistic_fields(const LoopStatistics&);
StatisticFields<NetworkCounters> get_statistic_fields(const NetworkCounters&);
StatisticFields<FleetStatus> get_statistic_fields(const FleetStatus&);
StatisticFields<IntakeCounters> get_statistic_fields(const IntakeCounters&);

/// Converts a duration to seconds and a rate to bytes a second, and leaves other values unchanged.
inline double to_plain_value(Duration value) { return to_seconds(value); }
inline double to_plain_value(Rate value) { return value.to_bytes_per_second(); }
auto to_plain_value(auto value) { return value; }

/// Calls `visitor(name, record)` for each record of a NodeReport that occurs once and applies to the node's role.
void visit_statistic_groups(auto& report, const auto& visitor) {
  visitor("node", report.node);
  if (report.identity.role == Role::Ground) {
    visitor("receiver", report.node.receiver);
  } else {
    visitor("control", report.node.control);
  }
  if (report.identity.role == Role::Satellite) {
    visitor("forwarder", report.node.forwarder);
    visitor("sender", report.node.sender);
    visitor("spool", report.node.spool);
    visitor("intake", report.intake);
  }
  visitor("fleet", report.node.fleet);
  visitor("network", report.network);
  visitor("loop", report.loop);
  visitor("process", report.process);
}

/// Calls `visitor(record)` for each record of a PortStatistics.
void visit_port_groups(auto& port, const auto& visitor) {
  visitor(port);
  visitor(port.status);
  visitor(port.counters);
}

}  // namespace crossflow
