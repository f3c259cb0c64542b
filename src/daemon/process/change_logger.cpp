#include "daemon/process/change_logger.hpp"

#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

/// More than corruption causes between two comparisons on a link that carries no data.
constexpr std::uint64_t kMinRejectedPackets = 10;
constexpr Duration kConnectionErrorRepeatInterval = 1min;

void log_port_changes(std::size_t port, const PortStatistics& previous, const PortStatistics& current) {
  const bool has_new_session = current.counters.sessions_established != previous.counters.sessions_established;
  if (previous.status.peer && (has_new_session || !current.status.peer)) {
    log_event(LogLevel::Info, "link_down", {{"port", port}, {"peer", previous.status.peer->name}});
  }
  if (current.status.peer && has_new_session)
    log_event(LogLevel::Info, "link_up", {{"port", port}, {"peer", current.status.peer->name}});
  const std::uint64_t rejected_count = current.counters.rejected_packets - previous.counters.rejected_packets;
  const std::uint64_t data_count = current.counters.received_data_packets - previous.counters.received_data_packets;
  if (current.status.peer && !has_new_session && rejected_count >= kMinRejectedPackets && data_count == 0) {
    log_event(
        LogLevel::Warning, "packets_rejected",
        {{"port", port}, {"count", rejected_count}, {"fix", "check whether the path corrupts or truncates datagrams"}});
  }
}

void log_increase(std::string_view event, std::uint64_t previous, std::uint64_t current) {
  if (current > previous) log_event(LogLevel::Warning, event, {{"count", current - previous}});
}

void log_fleet_changes(const FleetStatus& previous, const FleetStatus& current) {
  if (current.policy_hash != previous.policy_hash) {
    log_event(LogLevel::Info, "policy_changed",
              {{"version", current.policy_version}, {"revocations", current.revocation_count}});
  }
  if (current.plan.active_plan != previous.plan.active_plan) {
    log_event(LogLevel::Info, "plan_changed",
              {{"version", current.plan_version}, {"contacts", current.plan.contact_count}});
  }
  if (current.error_count > previous.error_count)
    log_event(LogLevel::Warning, "fleet_error", {{"error", current.last_error}});
}

}  // namespace

void ChangeLogger::log_fault_changes(const std::vector<ComponentFault>& faults, TimePoint now) {
  std::map<std::string, std::set<std::string>> current;
  for (const ComponentFault& fault : faults) {
    current[fault.component].insert(fault.message);
    logged_faults_.try_emplace(fault.component);
  }
  for (auto& [component, logged] : logged_faults_) {
    const std::set<std::string>& messages = current[component];
    std::ptrdiff_t cleared_count = std::ssize(logged.messages) - std::ssize(messages);
    if (messages == logged.messages || (cleared_count == 0 && now < logged.next_time)) continue;
    for (const std::string& message : logged.messages) {
      if (!messages.contains(message) && cleared_count-- > 0)
        log_event(LogLevel::Info, "fault_cleared", {{"component", component}, {"error", message}});
    }
    for (const std::string& message : messages) {
      if (!logged.messages.contains(message))
        log_event(LogLevel::Error, "fault_raised", {{"component", component}, {"error", message}});
    }
    logged.messages = messages;
    logged.next_time = now + logged.backoff.take_delay();
  }
  std::erase_if(logged_faults_, [](const auto& entry) { return entry.second.messages.empty(); });
}

void ChangeLogger::log_connection_error(std::size_t port, const PortStatistics& current, TimePoint now) {
  const LinkCounters& previous = previous_.ports[port].counters;
  const bool has_mtu_mismatch = current.counters.mtu_mismatches > previous.mtu_mismatches;
  const bool has_version_mismatch = current.counters.version_mismatches > previous.version_mismatches;
  const std::string& error = current.status.connection_error;
  if (error.empty() ||
      (!has_mtu_mismatch && !has_version_mismatch && current.counters.handshakes_failed == previous.handshakes_failed))
    return;
  if (!error_repeat_times_.try_emplace({port, error}, now + kConnectionErrorRepeatInterval).second) return;
  if (has_mtu_mismatch) {
    log_event(LogLevel::Error, "mtu_mismatch",
              {{"port", port}, {"error", error}, {"fix", "configure the same mtu on every node"}});
  } else if (has_version_mismatch) {
    log_event(LogLevel::Error, "version_mismatch",
              {{"port", port}, {"error", error}, {"fix", "upgrade the node with the lower version"}});
  } else {
    log_event(LogLevel::Warning, "handshake_failed",
              {{"port", port},
               {"error", error},
               {"fix", "if this repeats, check that both nodes have unrevoked certificates of one CA"}});
  }
}

void ChangeLogger::log_changes(const std::function<NodeStatistics()>& get_statistics, TimePoint now) {
  if (now < next_comparison_) return;
  next_comparison_ = now + 1s;
  NodeStatistics current = get_statistics();
  log_fault_changes(current.faults, now);
  std::erase_if(error_repeat_times_, [&](const auto& entry) { return entry.second <= now; });
  previous_.ports.resize(current.ports.size());
  for (std::size_t port = 0; port < current.ports.size(); ++port) {
    log_port_changes(port, previous_.ports[port], current.ports[port]);
    log_connection_error(port, current.ports[port], now);
  }
  if (current.hop_distance && !previous_.hop_distance)
    log_event(LogLevel::Info, "path_found", {{"hops", *current.hop_distance}});
  if (!current.hop_distance && previous_.hop_distance) log_event(LogLevel::Warning, "path_lost");
  if (current.receiver.is_store_down && !previous_.receiver.is_store_down) log_event(LogLevel::Error, "store_down");
  if (!current.receiver.is_store_down && previous_.receiver.is_store_down) log_event(LogLevel::Info, "store_up");
  if (const std::uint64_t count = current.receiver.store_errors - previous_.receiver.store_errors) {
    log_event(LogLevel::Warning, "store_errors", {{"count", count}, {"error", current.receiver.last_store_error}});
  }
  log_increase("scratch_errors", previous_.receiver.scratch_errors, current.receiver.scratch_errors);
  log_increase("corrupt_segments", previous_.receiver.corrupt_segments, current.receiver.corrupt_segments);
  log_increase("unknown_key_segments", previous_.receiver.unknown_key_segments, current.receiver.unknown_key_segments);
  log_increase("deferred_segments", previous_.receiver.deferred_segments, current.receiver.deferred_segments);
  log_increase("spool_errors", previous_.sender.spool_errors, current.sender.spool_errors);
  log_increase("rejected_replies", previous_.sender.rejected_replies, current.sender.rejected_replies);
  log_fleet_changes(previous_.fleet, current.fleet);
  previous_ = std::move(current);
}

}  // namespace crossflow
