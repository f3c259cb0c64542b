#include "fleet/operations/fleet_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <sstream>

#include "api/client/text_table.hpp"
#include "base/core/format_units.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

/// Returns "-" for null.
std::string get_cell(const Json& object, const char* field) {
  const Json& value = object.at(field);
  if (value.is_number_unsigned()) return std::to_string(value.get<std::uint64_t>());
  return value.is_null() ? "-" : value.get<std::string>();
}

std::string get_rate_cell(const Json& object, const char* field) {
  return format_rate(Rate::from_bytes_per_second(object.at(field)));
}

std::string get_duration_cell(const Json& object, const char* field) {
  if (object.at(field).is_null()) return "-";
  const double seconds = object.at(field);
  if (seconds < 120) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 1 : 0);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.0f} h", seconds / 3600);
}

std::string get_percent_cell(const Json& object, const char* part_field, const char* whole_field) {
  if (object.at(whole_field).is_null() || object.at(whole_field) == 0) return "-";
  return fmt::format("{:.0f}%", std::floor(100 * object.value(part_field, 0.0) / object.value(whole_field, 0.0)));
}

/// Stations with the same fault share a line, because each reports a slow or silent ground node.
std::string format_faults(const Json& nodes) {
  constexpr std::size_t kMaxListedNameCount = 3;
  std::vector<std::pair<std::string, std::vector<std::string>>> faults;
  std::map<std::pair<std::string, std::string>, std::size_t> indices;
  for (const Json& node : nodes) {
    for (const Json& fault : node.at("faults")) {
      const std::string text = get_cell(fault, "component") + ": " + get_cell(fault, "message");
      const auto [entry, is_new] =
          indices.try_emplace({text, node.at("role") == "station" ? "" : get_cell(node, "name")}, faults.size());
      if (is_new) faults.push_back({text, {}});
      faults[entry->second].second.push_back(get_cell(node, "name"));
    }
  }
  std::string lines;
  for (const auto& [text, names] : faults) {
    const auto listed = std::span(names).first(std::min(names.size(), kMaxListedNameCount));
    const std::string others =
        listed.size() < names.size() ? fmt::format(" and {} more", names.size() - listed.size()) : "";
    lines += mask_control_characters(fmt::format("FAULT {}{} {}", fmt::join(listed, ", "), others, text)) + '\n';
  }
  return lines;
}

/// A ground node of an earlier version omits the field.
std::string format_encryption(const Json& nodes) {
  std::string text;
  for (const auto& [state, label] : {std::pair("unsupported", "Upgrade these nodes for end-to-end encryption"),
                                     std::pair("off", "End-to-end encryption is off on"),
                                     std::pair("installation", "Without the ground's rotating keys")}) {
    std::string names;
    for (const Json& node : nodes) {
      // Any node can hold the keys back, but only a satellite encrypts.
      const bool is_relevant = node.at("role") == "satellite" || std::string_view(state) == "unsupported";
      if (is_relevant && node.value("encryption", "") == state) names += ' ' + get_cell(node, "name");
    }
    if (!names.empty()) text += mask_control_characters(fmt::format("{}:{}", label, names)) + '\n';
  }
  return text;
}

/// Empty until a node reports a replacement of the CA. A majority is only counted.
std::string format_authorities(const Json& nodes) {
  std::map<std::string, std::vector<std::string>> groups;
  for (const Json& node : nodes) {
    const std::string step = node.value("ca_step", "unsupported");
    std::string label = step == "original" ? "The first CA on" : "Upgrade these nodes to replace the CA";
    if (!node.value("ca_id", Json()).is_null()) label = fmt::format("CA {} {} on", get_cell(node, "ca_id"), step);
    groups[label].push_back(get_cell(node, "name"));
  }
  if (groups.empty() || !groups.begin()->first.starts_with("CA")) return "";
  std::string text;
  for (const auto& [label, names] : groups) {
    const bool is_counted = label.starts_with("CA") && names.size() > std::max<std::size_t>(1, nodes.size() / 2);
    text += mask_control_characters(is_counted ? fmt::format("{} {} nodes", label, names.size())
                                               : fmt::format("{}: {}", label, fmt::join(names, " "))) +
            '\n';
  }
  return text;
}

std::string format_node_table(const Json& nodes) {
  TextRows rows{{"NODE", "ROLE", "AGE", "HOPS", "LINKS", "SPOOL", "USED", "FULL_IN", "OPEN", "VERSION"}};
  for (const Json& node : nodes) {
    const bool is_satellite = node.at("role") == "satellite";
    rows.push_back({get_cell(node, "name"), get_cell(node, "role"),
                    get_duration_cell(node, "age_s") + (node.at("is_stale") ? " STALE" : ""),
                    get_cell(node, "hop_distance"),
                    get_cell(node, "session_count") + '/' + get_cell(node, "port_count"),
                    is_satellite ? format_bytes(node.at("spool_used_bytes")) : "-",
                    get_percent_cell(node, "spool_used_bytes", "spool_capacity_bytes"),
                    get_duration_cell(node, "seconds_until_full"),
                    is_satellite ? get_cell(node, "open_transfers") : "-", get_cell(node, "version")});
  }
  return format_text_table(rows) + format_encryption(nodes) + format_authorities(nodes) + format_faults(nodes);
}

std::string format_counts(const Json& rollout) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : rollout.at("counts").items()) {
    if (count != 0) parts.push_back(count.dump() + ' ' + name);
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

/// Gives one time for the satellites in contact, and one for each silent satellite that the list concerns.
std::string format_coverage(const Json& response) {
  if (const Json error = response.value("catalog_error", Json()); error.is_string())
    return mask_control_characters("WARNING only telemetry is listed: " + error.get<std::string>()) + '\n';
  std::set<std::string> listed_nodes;
  for (const Json& transfer : response.at("transfers")) listed_nodes.insert(transfer.at("node"));
  const Json satellites = response.value("satellites", Json::array());
  std::string text;
  std::set<std::string> times;
  std::size_t silent_count = 0;
  std::vector<std::string> unreported_names;
  for (const Json& satellite : satellites) {
    const std::string name = get_cell(satellite, "node");
    if (satellite.at("complete_time").is_null()) {
      unreported_names.push_back(name);
    } else if (!satellite.at("is_silent")) {
      times.insert(satellite.at("complete_time"));
    } else if (listed_nodes.contains(name) || satellites.size() == 1) {
      text +=
          fmt::format("{} is silent. Its files are complete as of {}.\n", name, get_cell(satellite, "complete_time"));
    } else {
      ++silent_count;
    }
  }
  if (silent_count > 0)
    text += fmt::format("{} silent satellites had no such file when they last reported.\n", silent_count);
  if (!times.empty()) {
    text.insert(0, fmt::format("{} as of {}.\n",
                               unreported_names.empty() ? "Complete" : "The other satellites' files are complete",
                               *times.begin()));
  }
  if (unreported_names.empty()) return text;
  return fmt::format("The catalog has no complete list of {}.\n{}", fmt::join(unreported_names, ", "), text);
}

std::string format_links(const Json& links) {
  TextRows rows{{"PORT", "PEER", "STATE", "CAPACITY", "SENDING", "LOSS", "ROUND_TRIP"}};
  for (const Json& link : links) {
    const std::string port = std::to_string(rows.size() - 1);
    if (link.at("peer_id").is_null()) {
      rows.push_back({port, "-", "down", "-", "-", "-", "-"});
      continue;
    }
    rows.push_back({port, link.at("peer").is_null() ? "id:" + get_cell(link, "peer_id") : get_cell(link, "peer"),
                    link.at("is_usable") ? "up" : "unusable", get_rate_cell(link, "capacity_bytes_per_second"),
                    get_rate_cell(link, "sent_bytes_per_second"),
                    fmt::format("{:.1f}%", 100 * link.value("loss_ratio", 0.0)),
                    fmt::format("{:.1f} ms", 1000 * link.value("round_trip_seconds", 0.0))});
  }
  return format_text_table(rows);
}

}  // namespace

std::string format_fleet_nodes(const Json& response) {
  std::string text = format_node_table(response.at("nodes"));
  for (const Json& domain : response.value("split_domains", Json::array())) {
    text += mask_control_characters("WARNING domain " + domain.get<std::string>()) +
            ": its own crosslinks do not connect it. If that lasts, give neighbors the same domain\n";
  }
  return text;
}

std::string format_fleet_node(const Json& node) {
  std::string text = format_node_table(Json::array({node}));
  text += fmt::format("\nID {}, running for {}, policy version {}, plan version {}, {} revocations\n\n",
                      get_cell(node, "id"), get_duration_cell(node, "uptime_s"), get_cell(node, "policy_version"),
                      get_cell(node, "plan_version"), get_cell(node, "revocation_count"));
  text += format_links(node.at("links"));
  if (!node.at("tenants").empty()) text += '\n' + format_fleet_tenants(node);
  if (!node.at("errors").empty()) text += "\nRecent errors:\n";
  for (const Json& line : node.at("errors")) text += mask_control_characters(line) + '\n';
  return text;
}

std::string format_fleet_tenants(const Json& response) {
  TextRows rows{{"TENANT", "SPOOL", "UNSENT", "SHARE", "SENDING"}};
  for (const Json& tenant : response.at("tenants")) {
    rows.push_back({get_cell(tenant, "tenant"), format_bytes(tenant.at("spool_bytes")),
                    format_bytes(tenant.at("unsent_bytes")), get_rate_cell(tenant, "share_bytes_per_second"),
                    get_rate_cell(tenant, "sent_bytes_per_second")});
  }
  return format_text_table(rows);
}

std::string format_fleet_transfers(const Json& response) {
  TextRows rows{{"NODE", "AGE", "STATE", "SIZE", "SENT", "PRIORITY", "WAIT_REASON", "TENANT/FILE_ID", "NAME"}};
  for (const Json& transfer : response.at("transfers")) {
    rows.push_back({get_cell(transfer, "node"), get_duration_cell(transfer, "age_s"), get_cell(transfer, "state"),
                    format_bytes(transfer.at("size_bytes")), get_percent_cell(transfer, "sent_bytes", "size_bytes"),
                    get_cell(transfer, "priority"), get_cell(transfer, "wait_reason"),
                    get_cell(transfer, "tenant") + '/' + get_cell(transfer, "file_id"), get_cell(transfer, "name")});
  }
  std::string text = format_text_table(rows);
  if (response.at("match_count") != response.at("transfers").size())
    text += fmt::format("{} transfers match; raise --limit to list all.\n", get_cell(response, "match_count"));
  if (response.at("unlisted_count") != 0) {
    text += fmt::format(
        "The catalog lacks, and telemetry has no room for, {} open transfers of all tenants and states, so up to that "
        "many more match; 'crossflow status FILE_ID' finds each.\n",
        get_cell(response, "unlisted_count"));
  }
  return text + format_coverage(response);
}

std::string format_lost_files(const Json& response) {
  TextRows rows{{"TENANT", "LOST_FILES", "SIZE"}};
  for (const Json& tenant : response.at("tenants"))
    rows.push_back({get_cell(tenant, "tenant"), get_cell(tenant, "file_count"), format_bytes(tenant.at("size_bytes"))});
  if (response.at("complete_time").is_null())
    return format_text_table(rows) + "It had not reported all of its files.\n";
  return format_text_table(rows) + fmt::format("A file that {} accepted after {} may be unknown.\n",
                                               get_cell(response, "node"), get_cell(response, "complete_time"));
}

std::string format_commands(const Json& response) {
  TextRows rows{{"ID", "NODE", "STATE", "UPLOADED", "ISSUED", "SIGNER", "COMMAND"}};
  for (const Json& command : response.at("commands")) {
    rows.push_back({get_cell(command, "id"), get_cell(command, "node"),
                    command.value("is_held", false) ? "held" : get_cell(command, "state"),
                    get_percent_cell(command, "uploaded_bytes", "size_bytes"), get_cell(command, "issue_time"),
                    get_cell(command, "signer"), get_cell(command, "description")});
  }
  return format_text_table(rows);
}

std::string format_rollouts(const Json& response) {
  TextRows rows{{"ID", "STATE", "SATELLITES", "ISSUED", "SIGNER", "COMMAND"}};
  for (const Json& rollout : response.at("rollouts")) {
    rows.push_back({get_cell(rollout, "id"), get_cell(rollout, "state"), format_counts(rollout),
                    get_cell(rollout, "issue_time"), get_cell(rollout, "signer"), get_cell(rollout, "description")});
  }
  return format_text_table(rows);
}

std::string format_rollout_progress(const Json& rollout) {
  return fmt::format("rollout {} {}: {}\n", get_cell(rollout, "id"), get_cell(rollout, "state"),
                     format_counts(rollout));
}

std::string format_rollout(const Json& rollout) {
  std::string text;
  for (const Json& command : rollout.at("commands")) {
    const bool is_active = command.at("finished_time").is_null() && !command.at("is_held");
    if (!is_active && command.at("state") != "failed") continue;
    text += fmt::format("{}{}: {}\n", get_cell(command, "node"), command.at("is_canary") ? " (canary)" : "",
                        is_active ? "command " + get_cell(command, "id") + " is active"
                                  : mask_control_characters(command.at("error").at("message")));
  }
  return text + format_rollout_progress(rollout);
}

std::string format_command_result(const Json& status) {
  if (status.at("output").is_null()) {
    return fmt::format("{}: command {} {}\n", get_cell(status, "node"), get_cell(status, "id"),
                       get_cell(status, "state"));
  }
  std::string text;
  std::istringstream lines(get_cell(status, "output"));
  for (std::string line; std::getline(lines, line);)
    text += fmt::format("{}: {}\n", get_cell(status, "node"), mask_control_characters(line));
  return text;
}

}  // namespace crossflow
