#include "fleet/operations/operations_json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <unordered_map>

#include "base/core/json_text.hpp"
#include "base/core/text_search.hpp"
#include "base/core/timestamp.hpp"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/documents/signed_document.hpp"
#include "fleet/operations/split_domains.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {
namespace {

using NodeNames = std::unordered_map<NodeId, std::string_view>;

/// Appends to one text. A tree of JSON values for 6,000 nodes would take several times as long to build and free.
class JsonWriter {
 public:
  void add_number(std::string_view key, auto value) { fmt::format_to(start_value(key), "{}", value); }
  void add_seconds(std::string_view key, Duration value) { add_number(key, static_cast<double>(value / 1ms) / 1000); }
  void add_bool(std::string_view key, bool value) { add_number(key, value); }
  void add_null(std::string_view key) { add_number(key, "null"); }
  void add_number_if(bool is_present, std::string_view key, auto value) {
    is_present ? add_number(key, value) : add_null(key);
  }
  void add_text(std::string_view key, std::string_view text) {
    const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
    start_value(key);
    if (std::ranges::all_of(text, is_plain)) {
      text_.append(1, '"').append(text).append(1, '"');
    } else {
      text_ += dump_json(nlohmann::json(text));
    }
  }
  void add_text_or_null(std::string_view key, std::string_view text) {
    text.empty() ? add_null(key) : add_text(key, text);
  }
  /// `key` is empty for the root and for an element of an array.
  void add_object(std::string_view key, const auto& add_members) { add_container(key, "{}", add_members); }
  void add_array(std::string_view key, const auto& add_elements) { add_container(key, "[]", add_elements); }
  void add_objects(std::string_view key, const auto& range, const auto& add_members) {
    add_array(key, [&] {
      for (const auto& element : range) add_object("", [&] { add_members(element); });
    });
  }
  std::string take_line() { return std::move(text_) + '\n'; }

 private:
  std::back_insert_iterator<std::string> start_value(std::string_view key) {
    if (!text_.empty() && text_.back() != '{' && text_.back() != '[') text_ += ',';
    if (!key.empty()) text_.append(1, '"').append(key).append("\":");
    return std::back_inserter(text_);
  }
  void add_container(std::string_view key, std::string_view brackets, const auto& add_contents) {
    start_value(key) = brackets.front();
    add_contents();
    text_ += brackets.back();
  }

  std::string text_;
};

std::string encode_object(const std::function<void(JsonWriter&)>& add_members) {
  JsonWriter json;
  json.add_object("", [&] { add_members(json); });
  return json.take_line();
}

std::string format_unix_time(std::uint64_t time_ms) {
  return format_timestamp(WallTime(std::chrono::milliseconds(std::min(time_ms, kMaxPlanTimeMs))));
}

NodeNames get_node_names(const FleetSnapshot& snapshot) {
  NodeNames names;
  for (const NodeTelemetry& node : snapshot.nodes) names.emplace(node.summary->id(), node.name);
  return names;
}

/// Indexed by StreamKeyKind.
constexpr const char* kStreamKeyNames[] = {"unsupported", "off", "installation", "daily", "reserve", "unknown"};

void add_node_summary(JsonWriter& json, const NodeTelemetry& node, TimePoint now) {
  const telemetry::Summary& summary = *node.summary;
  json.add_text("name", node.name);
  json.add_number("id", summary.id());
  json.add_text("role", to_string(static_cast<Role>(summary.role())));
  json.add_text("version", summary.version());
  json.add_text_or_null("domain", summary.domain());
  json.add_seconds("age_s", now - node.summary_time);
  json.add_bool("is_stale", now > node.stale_time);
  json.add_number("uptime_s", summary.uptime_s());
  json.add_number_if(summary.has_hop_distance(), "hop_distance", summary.hop_distance());
  json.add_number("spool_capacity_bytes", summary.spool_capacity_bytes());
  json.add_number("spool_used_bytes", summary.spool_used_bytes());
  json.add_number_if(summary.has_seconds_until_full(), "seconds_until_full", summary.seconds_until_full());
  json.add_number("open_transfers", summary.open_transfers());
  json.add_number("undeliverable_transfers", summary.undeliverable_transfers());
  json.add_array("full_quotas", [&] {
    for (const telemetry::Summary::Tenant& tenant : summary.tenants()) {
      if (!tenant.has_spool_limit_bytes()) continue;
      json.add_object("", [&] {
        json.add_text("tenant", tenant.name());
        json.add_number("spool_bytes", tenant.spool_bytes());
        json.add_number("limit_bytes", tenant.spool_limit_bytes());
        json.add_bool("is_refused", tenant.is_refused());
      });
    }
  });
  json.add_bool("is_store_down", summary.is_store_down());
  json.add_number("port_count", summary.links_size());
  json.add_number("session_count", std::count_if(summary.links().begin(), summary.links().end(),
                                                 std::mem_fn(&telemetry::Summary::Link::is_usable)));
  json.add_number("policy_version", summary.policy_version());
  json.add_number("plan_version", summary.plan_version());
  json.add_number("revocation_count", summary.revocations());
  json.add_text("ca_step", get_authority_step_name(summary.authority_step()));
  json.add_text_or_null("ca_id", summary.authority_id() == 0 ? "" : format_short_hash(summary.authority_id()));
  json.add_text("encryption",
                kStreamKeyNames[std::min<std::size_t>(summary.stream_key(), std::size(kStreamKeyNames) - 1)]);
  json.add_text_or_null("journal_id", summary.journal_id() == 0 ? "" : format_short_hash(summary.journal_id()));
  json.add_objects("faults", summary.faults(), [&](const telemetry::Summary::Fault& fault) {
    json.add_text("component", fault.component());
    json.add_text("message", fault.message());
  });
}

void add_tenant(JsonWriter& json, const telemetry::Summary::Tenant& tenant) {
  json.add_text("tenant", tenant.name());
  json.add_number("spool_bytes", tenant.spool_bytes());
  json.add_number("unsent_bytes", tenant.unsent_bytes());
  json.add_number("share_bytes_per_second", tenant.share());
  json.add_number("sent_bytes_per_second", tenant.send_rate());
}

struct TenantTotals {
  telemetry::Summary::Tenant sums;
  std::size_t satellite_count = 0;
  std::optional<std::uint64_t> oldest_open_time_s;
};

std::map<std::string_view, TenantTotals> sum_tenant_telemetry(const FleetSnapshot& snapshot) {
  std::map<std::string_view, TenantTotals> tenants;
  for (const auto& [name, counters] : snapshot.tenant_counters) tenants.try_emplace(name);
  for (const NodeTelemetry& node : snapshot.nodes) {
    const bool is_stale = snapshot.time > node.stale_time;
    for (const telemetry::Summary::Tenant& tenant : node.summary->tenants()) {
      TenantTotals& totals = tenants[tenant.name()];
      ++totals.satellite_count;
      totals.sums.set_spool_bytes(totals.sums.spool_bytes() + tenant.spool_bytes());
      totals.sums.set_unsent_bytes(totals.sums.unsent_bytes() + tenant.unsent_bytes());
      if (is_stale) continue;  // A satellite that is cut off keeps its data, but sends none.
      totals.sums.set_share(totals.sums.share() + tenant.share());
      totals.sums.set_send_rate(totals.sums.send_rate() + tenant.send_rate());
    }
    for (const telemetry::TransferEntry& entry : node.details->transfers()) {
      if (parse_transfer_state(entry.state()).map(has_left_spool).value_or(false)) continue;
      std::optional<std::uint64_t>& oldest_time_s = tenants[entry.tenant()].oldest_open_time_s;
      oldest_time_s = std::min<std::uint64_t>(oldest_time_s.value_or(UINT64_MAX), entry.accepted_time_s());
    }
  }
  for (auto& [name, totals] : tenants) totals.sums.set_name(std::string(name));
  return tenants;
}

void add_node_details(JsonWriter& json, const NodeTelemetry& node, const NodeNames& names) {
  json.add_objects("links", node.summary->links(), [&](const telemetry::Summary::Link& link) {
    const auto peer = link.has_peer_id() ? names.find(link.peer_id()) : names.end();
    json.add_number_if(link.has_peer_id(), "peer_id", link.peer_id());
    json.add_text_or_null("peer", peer == names.end() ? "" : peer->second);
    json.add_bool("is_usable", link.is_usable());
    json.add_number("capacity_bytes_per_second", link.capacity());
    json.add_number("sent_bytes_per_second", link.send_rate());
    json.add_number("loss_ratio", link.loss_per_mille() / 1e3);
    json.add_number("round_trip_seconds", link.round_trip_us() / 1e6);
  });
  json.add_objects("tenants", node.summary->tenants(), std::bind_front(add_tenant, std::ref(json)));
  json.add_array("errors", [&] {
    for (const std::string& line : node.details->errors()) json.add_text("", line);
  });
}

void add_transfer(JsonWriter& json, const NodeTelemetry& node, const telemetry::TransferEntry& entry, TimePoint now) {
  json.add_text("node", node.name);
  json.add_seconds("age_s", now - node.details_time);
  json.add_text("tenant", entry.tenant());
  json.add_text("file_id", entry.file_id());
  json.add_text("name", entry.name().empty() ? entry.file_id() : entry.name());
  json.add_text_or_null("product", entry.product());
  json.add_text("priority", entry.priority());
  json.add_text("state", entry.state());
  json.add_text_or_null("wait_reason", entry.wait_reason());
  json.add_number("size_bytes", entry.size_bytes());
  json.add_number("sent_bytes", entry.sent_bytes());
  json.add_number("confirmed_bytes", entry.confirmed_bytes());
  json.add_text("accepted_time", format_unix_time(std::uint64_t{1000} * entry.accepted_time_s()));
  json.add_text_or_null("deadline", entry.has_deadline_ms() ? format_unix_time(entry.deadline_ms()) : "");
  const Result<TransferState> state = parse_transfer_state(entry.state());
  const bool is_overdue = state && !is_final(*state) && entry.has_deadline_ms() &&
                          std::cmp_less(entry.deadline_ms(), WallTime::clock::now().time_since_epoch() / 1ms);
  json.add_bool("is_late", entry.is_late() || is_overdue);
  json.add_text_or_null("failure_reason", entry.failure_reason());
}

bool matches_filter(const telemetry::TransferEntry& entry, const FleetTransferFilter& filter) {
  return (!filter.tenant || entry.tenant() == *filter.tenant) && (!filter.state || entry.state() == *filter.state) &&
         matches_search({entry.file_id(), entry.name(), entry.product()}, filter.text);
}

void add_command(JsonWriter& json, const CommandRecord& record) {
  const commands::Command& body = record.command.body;
  const Result<std::string> result = to_result(record.outcome);
  const bool has_succeeded = record.state == CommandState::Succeeded;
  json.add_text("id", format_short_hash(record.command.id));
  json.add_text("node", body.node_name());
  json.add_text("description", describe_command(body));
  json.add_text("signer", record.command.signer.name);
  json.add_text("state", to_string(record.state));
  json.add_bool("is_confirmed", record.is_confirmed());
  json.add_text_or_null("rollout_id", body.has_rollout() ? format_short_hash(body.nonce()) : "");
  json.add_bool("is_held", record.is_held());
  json.add_bool("is_canary", record.stage == RolloutStage::Canary);
  json.add_text_or_null("ledger_outcome", record.ledger_state <= LedgerState::Undecided  ? ""
                                          : record.ledger_state == LedgerState::Released ? "released"
                                                                                         : "cancelled");
  json.add_text("issue_time", format_unix_time(body.issue_time_ms()));
  json.add_text("expiry_time", format_unix_time(body.expiry_time_ms()));
  json.add_text_or_null("finished_time", is_final(record.state) ? format_timestamp(record.finished_time) : "");
  json.add_text_or_null("output", result.value_or(""));
  if (result) {
    json.add_null("error");
  } else {
    json.add_object("error", [&] {
      json.add_text("code", to_string(result.error().code));
      json.add_text("message", result.error().message);
    });
  }
  json.add_number_if(body.has_upload_file(), "size_bytes", body.upload_file().size());
  json.add_number_if(body.has_upload_file(), "uploaded_bytes",
                     has_succeeded ? body.upload_file().size() : record.uploaded_bytes);
}

void add_rollout(JsonWriter& json, const Rollout& rollout) {
  const VerifiedCommand& command = rollout.commands.front().command;
  json.add_text("id", format_short_hash(rollout.id));
  json.add_text("description", describe_command(command.body));
  json.add_text("signer", command.signer.name);
  json.add_text("issue_time", format_unix_time(command.body.issue_time_ms()));
  json.add_text("state", rollout.get_state());
  json.add_text_or_null("stop_reason", rollout.get_stop_reason());
  json.add_number("canaries", rollout.get_limits().canary_count());
  json.add_number("max_active", rollout.get_limits().max_active_count());
  json.add_number("max_failures", rollout.get_limits().max_failure_count());
  json.add_object("counts", [&] {
    json.add_number("held", std::ranges::count_if(rollout.commands, &CommandRecord::is_held));
    json.add_number("active", rollout.count_active_commands());
    for (const CommandState state :
         {CommandState::Succeeded, CommandState::Failed, CommandState::Expired, CommandState::Withdrawn})
      json.add_number(to_string(state), rollout.count_commands(state));
  });
}

}  // namespace

std::string encode_fleet_nodes(const FleetSnapshot& snapshot, bool has_details) {
  const NodeNames names = has_details ? get_node_names(snapshot) : NodeNames();
  return encode_object([&](JsonWriter& json) {
    json.add_objects("nodes", snapshot.nodes, [&](const NodeTelemetry& node) {
      add_node_summary(json, node, snapshot.time);
      if (has_details) add_node_details(json, node, names);
    });
    json.add_array("split_domains", [&] {
      for (const std::string& domain : find_split_domains(snapshot)) json.add_text("", domain);
    });
  });
}

Result<std::string> encode_fleet_node(const FleetSnapshot& snapshot, std::string_view name) {
  const auto node = std::ranges::find(snapshot.nodes, name, &NodeTelemetry::name);
  if (node == snapshot.nodes.end())
    return make_error(ErrorCode::NotFound, "this ground node has not heard from a node {:?}", name);
  return encode_object([&](JsonWriter& json) {
    add_node_summary(json, *node, snapshot.time);
    add_node_details(json, *node, get_node_names(snapshot));
  });
}

std::string encode_fleet_links(const FleetSnapshot& snapshot) {
  return encode_object([&](JsonWriter& json) {
    json.add_array("links", [&] {
      for (const NodeTelemetry& node : snapshot.nodes) {
        if (snapshot.time > node.stale_time) continue;
        for (const telemetry::Summary::Link& link : node.summary->links()) {
          if (!link.is_usable()) continue;
          // The capacity is net of loss and framing, and the send rate is not.
          const std::uint64_t lost_rate = link.send_rate() / 1000 * std::min(link.loss_per_mille(), 1000U);
          const std::uint64_t rate = std::min<std::uint64_t>(link.send_rate() - lost_rate, link.capacity());
          const std::uint64_t values[] = {node.summary->id(), link.peer_id(), rate, link.capacity()};
          json.add_array("", [&] {
            for (const std::uint64_t value : values) json.add_number("", value);
          });
        }
      }
    });
  });
}

std::string encode_fleet_tenants(const FleetSnapshot& snapshot) {
  return encode_object([&](JsonWriter& json) {
    json.add_objects("tenants", sum_tenant_telemetry(snapshot), [&](const auto& entry) {
      const TenantTotals& totals = entry.second;
      add_tenant(json, totals.sums);
      json.add_number("satellite_count", totals.satellite_count);
      json.add_text_or_null("oldest_open_time",
                            totals.oldest_open_time_s ? format_unix_time(1000 * *totals.oldest_open_time_s) : "");
    });
  });
}

std::string encode_fleet_transfers(const FleetSnapshot& snapshot, const FleetTransferFilter& filter,
                                   const TransferCoverage& coverage) {
  return encode_object([&](JsonWriter& json) {
    std::size_t match_count = 0;
    std::uint64_t unlisted_count = 0;
    json.add_array("transfers", [&] {
      for (const NodeTelemetry& node : snapshot.nodes) {
        if (filter.node && node.name != *filter.node) continue;
        const auto& tenants = node.details->unlisted_tenants();
        if (!node.has_recorded_files &&
            (!filter.tenant || tenants.empty() || std::ranges::count(tenants, *filter.tenant) > 0))
          unlisted_count += node.details->unlisted_count();
        for (const telemetry::TransferEntry& entry : node.details->transfers()) {
          if (matches_filter(entry, filter) && match_count++ < filter.max_count)
            json.add_object("", [&] { add_transfer(json, node, entry, snapshot.time); });
        }
      }
    });
    json.add_number("match_count", std::max(match_count, coverage.min_match_count));
    json.add_number("unlisted_count", unlisted_count);
    json.add_objects("satellites", coverage.satellites, [&](const TransferCoverage::Satellite& satellite) {
      json.add_text("node", satellite.name);
      json.add_text_or_null("complete_time", satellite.complete_time ? format_timestamp(*satellite.complete_time) : "");
      json.add_bool("is_silent", satellite.is_silent);
    });
    json.add_text_or_null("catalog_error", coverage.catalog_error);
  });
}

std::string encode_command(const CommandRecord& record) {
  return encode_object([&](JsonWriter& json) {
    add_command(json, record);
    json.add_text_or_null("signed_reply", to_hex(as_byte_view(record.reply)));
  });
}

std::string encode_rollout(const Rollout& rollout) {
  return encode_object([&](JsonWriter& json) {
    add_rollout(json, rollout);
    json.add_objects("commands", rollout.commands, std::bind_front(add_command, std::ref(json)));
  });
}

std::string encode_rollouts(std::span<const Rollout> rollouts) {
  return encode_object(
      [&](JsonWriter& json) { json.add_objects("rollouts", rollouts, std::bind_front(add_rollout, std::ref(json))); });
}

std::string encode_commands(std::span<const CommandRecord> records) {
  return encode_object(
      [&](JsonWriter& json) { json.add_objects("commands", records, std::bind_front(add_command, std::ref(json))); });
}

}  // namespace crossflow
