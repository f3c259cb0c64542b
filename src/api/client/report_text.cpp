#include "api/client/report_text.hpp"

#include <algorithm>

#include "api/client/text_table.hpp"
#include "api/common/node_report.hpp"
#include "base/core/format_units.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<16} {:>9} {:>4} {:<8} {:<14} {:<42} {}\n";

std::string describe_port(const PortStatistics& port) {
  const LinkStatus& status = port.status;
  if (status.peer) {
    const char* condition = status.is_usable ? "up" : status.is_silent ? "no feedback" : "draining";
    return fmt::format("{} {}, {}, capacity {}, loss {:.1f}%, round trip {:.1f} ms", to_string(status.peer->role),
                       status.peer->name, condition, format_rate(status.capacity), 100 * status.loss,
                       1000 * to_seconds(status.round_trip));
  }
  if (port.counters.received_packets == 0) return "down, nothing received";
  return fmt::format("down, {} failed handshakes, {} rejected packets{}", port.counters.handshakes_failed,
                     port.counters.rejected_packets,
                     status.connection_error.empty() ? "" : "; last error: " + status.connection_error);
}

std::string format_watch_report(const WatchReport& watch) {
  std::string text = fmt::format("watch {}: {} pending", watch.directory, watch.pending_count);
  if (watch.rejected_count > 0) text += fmt::format(", {} blocked", watch.rejected_count);
  if (watch.ignored_count > 0) text += fmt::format(", {} ignored", watch.ignored_count);
  for (const WatchEntryReport& entry : watch.entries) {
    text += "\n  " + mask_control_characters(fmt::format("{} {}: {}", entry.state, entry.name, entry.reason));
  }
  return text + '\n';
}

}  // namespace

std::string_view describe_wait_reason(std::string_view reason) {
  static constexpr std::pair<std::string_view, std::string_view> kDescriptions[] = {
      {"transmit_start", "the configured transmit_start is in the future"},
      {"no_feedback", "a link is up, but its peer sends no feedback"},
      {"no_path", "no path to a ground station"},
      {"store_down", "the delivery store is down"},
      {"ground_silent", "the ground does not answer"},
      {"share", "sending at the tenant's share"},
      {"other_files", "waiting for the tenant's more urgent or shorter files"},
      {"receipt", "waiting for the ground's signed answer"}};
  for (const auto& [name, description] : kDescriptions) {
    if (name == reason) return description;
  }
  return reason;
}

std::string format_transfer_heading() {
  return fmt::format(kRowFormat, "STATE", "SIZE", "SENT", "PRIORITY", "WAIT_REASON", "TENANT/FILE_ID", "NAME");
}

std::string format_transfer_row(const TransferReport& report) {
  const TransferStatus& status = report.status;
  const std::string sent = status.size == 0 ? "-" : fmt::format("{}%", 100 * status.sent_bytes / status.size);
  return fmt::format(kRowFormat, to_string(status.state), format_bytes(status.size), sent, to_string(status.priority),
                     report.wait_reason.empty() ? "-" : report.wait_reason,
                     status.key.tenant + '/' + status.key.file_id, status.name);
}

std::string format_transfer_details(const TransferReport& report) {
  const TransferStatus& status = report.status;
  std::string text = fmt::format("{}/{}\n", status.key.tenant, status.key.file_id);
  const auto add_line = [&](std::string_view label, std::string_view value) {
    if (!value.empty()) text += fmt::format("  {:<9} {}\n", label, mask_control_characters(std::string(value)));
  };
  add_line("name", status.name);
  add_line("state", to_string(status.state));
  add_line("reason", status.failure_reason.empty() ? describe_wait_reason(report.wait_reason) : status.failure_reason);
  add_line("priority", to_string(status.priority));
  add_line("size", fmt::format("{} ({} sent, {} confirmed)", format_bytes(status.size), format_bytes(status.sent_bytes),
                               format_bytes(status.confirmed_bytes)));
  add_line("sha256", to_hex(status.content_hash));
  add_line("accepted", format_timestamp(status.accepted_time));
  if (status.deadline) add_line("deadline", format_timestamp(*status.deadline));
  if (status.removal.is_evictable) add_line("evictable", "yes");
  add_line("expire", format_expiry(status.removal));
  if (status.finished_time) add_line("finished", format_timestamp(*status.finished_time));
  return text;
}

std::string format_node_report(const NodeReport& report) {
  const NodeStatistics& node = report.node;
  std::string text = fmt::format("{} {}, running for {} s\n", to_string(report.identity.role), report.identity.name,
                                 report.process.uptime / 1s);
  for (const ComponentFault& fault : node.faults)
    text += fmt::format("FAULT {}: {}\n", fault.component, mask_control_characters(fault.message));
  if (report.identity.role == Role::Ground) {
    text += fmt::format("store: {}, {} files released, {} waiting\n", node.receiver.is_store_down ? "down" : "up",
                        node.receiver.released_files, format_bytes(node.receiver.store_backlog_bytes));
  } else if (report.identity.role == Role::Station) {
    text += fmt::format("ground nodes: {}\n", node.hop_distance ? "reachable" : "none answers");
  } else {
    text += fmt::format("hops to a station: {}\n", node.hop_distance ? std::to_string(*node.hop_distance) : "no path");
    text += fmt::format("spool: {} of {}, files: {}\n", format_bytes(node.spool.used_bytes),
                        format_bytes(node.spool.capacity_bytes), node.spool.file_count);
  }
  for (std::size_t port = 0; port < node.ports.size(); ++port)
    text += fmt::format("port {}: {}\n", port, describe_port(node.ports[port]));
  for (const WatchReport& watch : report.watches) text += format_watch_report(watch);
  for (const FlowStatistics& flow : node.flows) {
    if (flow.unsent_bytes == 0) continue;
    text += fmt::format("tenant {}: {} unsent, share {}\n", flow.tenant, format_bytes(flow.unsent_bytes),
                        format_rate(flow.share));
  }
  return text;
}

}  // namespace crossflow
