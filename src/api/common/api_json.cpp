#include "api/common/api_json.hpp"

#include <nlohmann/json.hpp>

#include "api/common/statistic_fields.hpp"
#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

template <typename Value, typename = void>
struct CheckedSerializer : nlohmann::adl_serializer<Value> {};

/// The library's conversion casts any number, so it wraps -1 and is undefined for 1e308.
template <std::unsigned_integral Value>
  requires(!std::same_as<Value, bool>)
struct CheckedSerializer<Value> : nlohmann::adl_serializer<Value> {
  static void from_json(const auto& json, Value& value) {
    const auto* number = json.template get_ptr<const std::uint64_t*>();
    if (number == nullptr || !std::in_range<Value>(*number)) {
      throw std::range_error(fmt::format("expected an integer from 0 to {}", std::numeric_limits<Value>::max()));
    }
    value = static_cast<Value>(*number);
  }
};

using Json = nlohmann::basic_json<nlohmann::ordered_map, std::vector, std::string, bool, std::int64_t, std::uint64_t,
                                  double, std::allocator, CheckedSerializer>;

std::string dump_line(const Json& json) { return dump_json(json) + '\n'; }

/// `convert` may throw, as Json::at() and Result::value() do.
template <typename Convert>
auto decode_json(std::string_view text, Convert convert) -> Result<decltype(convert(Json()))> {
  try {
    return convert(Json::parse(text));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::Corrupt, "the node's response is malformed: {}", exception.what());
  }
}

Json to_text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
std::string get_text_or_empty(const Json& json) { return json.is_null() ? "" : json.get<std::string>(); }
Digest get_digest(const Json& json) { return to_digest(parse_hex(json.get<std::string>()).value()).value(); }

Json make_transfer_json(const TransferStatus& status, const std::string& wait_reason = "") {
  return {{"tenant", status.key.tenant},
          {"file_id", status.key.file_id},
          {"name", status.name},
          {"priority", to_string(status.priority)},
          {"state", to_string(status.state)},
          {"wait_reason", to_text_or_null(wait_reason)},
          {"size_bytes", status.size},
          {"sent_bytes", status.sent_bytes},
          {"confirmed_bytes", status.confirmed_bytes},
          {"sha256", to_hex(status.content_hash)},
          {"manifest_hash", to_hex(status.manifest_hash)},
          {"accepted_time", format_timestamp(status.accepted_time)},
          {"deadline", status.deadline ? Json(format_timestamp(*status.deadline)) : Json()},
          {"is_evictable", status.removal.is_evictable},
          {"expire", to_text_or_null(format_expiry(status.removal))},
          {"finished_time", status.finished_time ? Json(format_timestamp(*status.finished_time)) : Json()},
          {"product", to_text_or_null(status.product.id)},
          {"product_file_count", status.product.file_count},
          {"failure_reason", to_text_or_null(status.failure_reason)}};
}

TransferReport get_transfer_report(const Json& json) {
  TransferStatus status{.key = {json.at("tenant"), json.at("file_id")},
                        .name = json.at("name"),
                        .priority = parse_priority(json.at("priority").get<std::string>()).value(),
                        .state = parse_transfer_state(json.at("state").get<std::string>()).value(),
                        .size = json.at("size_bytes"),
                        .sent_bytes = json.at("sent_bytes"),
                        .confirmed_bytes = json.at("confirmed_bytes"),
                        .content_hash = get_digest(json.at("sha256")),
                        .manifest_hash = get_digest(json.at("manifest_hash")),
                        .accepted_time = parse_timestamp(json.at("accepted_time")).value(),
                        .failure_reason = get_text_or_empty(json.at("failure_reason"))};
  if (const Json& time = json.at("finished_time"); !time.is_null())
    status.finished_time = parse_timestamp(time).value();
  if (const Json time = json.value("deadline", Json()); !time.is_null())
    status.deadline = parse_timestamp(time).value();
  if (const Json expiry = json.value("expire", Json()); !expiry.is_null())
    status.removal = parse_expiry(expiry).value();
  status.removal.is_evictable = json.value("is_evictable", false);
  status.product = {get_text_or_empty(json.value("product", Json())),
                    json.value("product_file_count", std::uint64_t{0})};
  return {std::move(status), get_text_or_empty(json.at("wait_reason"))};
}

template <typename Record>
Json add_fields(const Record& record, Json json = Json::object()) {
  for (const StatisticField<Record>& field : get_statistic_fields(record)) {
    std::visit([&](auto member) { json[field.name] = to_plain_value(record.*member); }, field.member);
  }
  return json;
}

void read_value(const Json& json, Duration& value) { value = from_seconds(json.get<double>()); }
void read_value(const Json& json, Rate& value) { value = Rate::from_bytes_per_second(json.get<double>()); }
void read_value(const Json& json, auto& value) { json.get_to(value); }

/// Skips absent fields, so that a client can read the report of another release.
template <typename Record>
void read_fields(const Json& json, Record& record) {
  for (const StatisticField<Record>& field : get_statistic_fields(record)) {
    const auto entry = json.find(field.name);
    if (entry == json.end() || entry->is_null()) continue;
    std::visit([&](auto member) { read_value(*entry, record.*member); }, field.member);
  }
}

Json make_identity_json(const NodeIdentity& identity) {
  return {{"name", identity.name}, {"role", to_string(identity.role)}, {"id", identity.id}};
}

NodeIdentity get_identity(const Json& json) {
  return {json.at("id"), parse_role(json.at("role").get<std::string>()).value(), json.at("name")};
}

Json make_watch_json(const WatchReport& watch) {
  Json entries = Json::array();
  for (const WatchEntryReport& entry : watch.entries)
    entries.push_back({{"name", entry.name}, {"state", entry.state}, {"reason", entry.reason}});
  return {{"directory", watch.directory},         {"tenant", watch.tenant},
          {"pending_count", watch.pending_count}, {"rejected_count", watch.rejected_count},
          {"ignored_count", watch.ignored_count}, {"entries", std::move(entries)}};
}

WatchReport get_watch_report(const Json& json) {
  WatchReport watch{json.at("directory"), json.at("tenant"), json.at("pending_count"), json.at("rejected_count"),
                    json.at("ignored_count")};
  for (const Json& entry : json.at("entries"))
    watch.entries.push_back({entry.at("name"), entry.at("state"), entry.at("reason")});
  return watch;
}

Json make_node_json(const NodeReport& report) {
  Json json = make_identity_json(report.identity);
  json["hop_distance"] = report.node.hop_distance ? Json(*report.node.hop_distance) : Json();
  visit_statistic_groups(report, [&](const char* name, const auto& group) { json[name] = add_fields(group); });
  if (!report.driver.empty()) json["driver"] = report.driver;
  json["faults"] = Json::array();
  for (const ComponentFault& fault : report.node.faults)
    json["faults"].push_back({{"component", fault.component}, {"message", fault.message}});
  json["ports"] = Json::array();
  for (const PortStatistics& port : report.node.ports) {
    Json entry{{"peer", port.status.peer ? make_identity_json(*port.status.peer) : Json()}};
    visit_port_groups(port, [&](const auto& group) { entry = add_fields(group, std::move(entry)); });
    if (!port.status.connection_error.empty()) entry["connection_error"] = port.status.connection_error;
    json["ports"].push_back(std::move(entry));
  }
  json["flows"] = Json::array();
  for (const FlowStatistics& flow : report.node.flows)
    json["flows"].push_back(add_fields(flow, {{"tenant", flow.tenant}}));
  json["tenants"] = report.tenants;
  json["watches"] = Json::array();
  for (const WatchReport& watch : report.watches) json["watches"].push_back(make_watch_json(watch));
  json["spool_tenant_bytes"] = report.node.spool.tenant_bytes;
  return json;
}

NodeReport get_node_report(const Json& json) {
  NodeReport report{.identity = get_identity(json)};
  if (!json.at("hop_distance").is_null()) report.node.hop_distance = json.at("hop_distance").get<unsigned>();
  visit_statistic_groups(report, [&](const char* name, auto& group) { read_fields(json.value(name, Json()), group); });
  for (const Json& entry : json.value("faults", Json::array()))
    report.node.faults.push_back({entry.at("component"), entry.at("message")});
  for (const Json& entry : json.at("ports")) {
    PortStatistics& port = report.node.ports.emplace_back();
    if (!entry.at("peer").is_null()) port.status.peer = get_identity(entry.at("peer"));
    port.status.connection_error = entry.value("connection_error", "");
    visit_port_groups(port, [&](auto& group) { read_fields(entry, group); });
  }
  for (const Json& entry : json.at("flows")) {
    read_fields(entry, report.node.flows.emplace_back(FlowStatistics{entry.at("tenant")}));
  }
  report.driver = json.value("driver", DriverCounters());
  report.tenants = json.value("tenants", std::vector<std::string>());
  for (const Json& entry : json.value("watches", Json::array())) report.watches.push_back(get_watch_report(entry));
  for (const auto& [tenant, bytes] : json.at("spool_tenant_bytes").items())
    report.node.spool.tenant_bytes[tenant] = bytes;
  return report;
}

}  // namespace

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
    case ErrorCode::UnsupportedFormat:
      return 400;
    case ErrorCode::Unauthenticated:
      return 403;
    case ErrorCode::NotFound:
      return 404;
    case ErrorCode::AlreadyExists:
    case ErrorCode::Conflict:
      return 409;
    case ErrorCode::Unavailable:
      return 503;
    case ErrorCode::NoSpace:
      return 507;
    default:
      return 500;
  }
}

std::string encode_json(const Error& error) {
  return dump_line({{"error", {{"code", to_string(error.code)}, {"message", error.message}}}});
}

std::string encode_json(const TransferReport& report) {
  return dump_line(make_transfer_json(report.status, report.wait_reason));
}

std::string encode_json(const std::vector<TransferReport>& reports) {
  Json transfers = Json::array();
  for (const TransferReport& report : reports)
    transfers.push_back(make_transfer_json(report.status, report.wait_reason));
  return dump_line({{"transfers", std::move(transfers)}});
}

std::string encode_json(const SubmitResponse& response) {
  Json json = make_transfer_json(response.status);
  json["is_duplicate"] = response.is_duplicate;
  return dump_line(json);
}

std::string encode_json(const EventPage& page) {
  Json events = Json::array();
  for (const TransferStatus& status : page.events) events.push_back(make_transfer_json(status));
  return dump_line({{"events", std::move(events)}, {"cursor", page.cursor}, {"has_gap", page.has_gap}});
}

std::string encode_json(const NodeReport& report) { return dump_line(make_node_json(report)); }

std::string encode_json(const NodeReport& node, const std::vector<TransferReport>& transfers) {
  // Element by element, because a tree of 100,000 transfers would take several times the memory of its text.
  std::string text = R"({"node":)" + dump_json(make_node_json(node)) + R"(,"transfers":[)";
  for (const TransferReport& report : transfers) {
    if (&report != &transfers.front()) text += ',';
    text += dump_json(make_transfer_json(report.status, report.wait_reason));
  }
  return std::move(text) + "]}\n";
}

std::string encode_json(WriterState state) {
  return dump_line({{"has_writer", state == WriterState::Unknown ? Json() : Json(state == WriterState::Present)}});
}

std::string encode_json(const ProtectedPaths& paths) {
  return dump_line({{"paths", paths.paths}, {"nameable_paths", paths.nameable_paths}});
}

Error decode_error(std::string_view text) {
  const Result<Error> decoded = decode_json(text, [](const Json& json) {
    Error error{ErrorCode::Io, json.at("error").at("message")};
    const std::string code_name = json.at("error").at("code");
    for (int value = 0; value <= static_cast<int>(ErrorCode::UnsupportedFormat); ++value) {
      if (to_string(static_cast<ErrorCode>(value)) == code_name) error.code = static_cast<ErrorCode>(value);
    }
    return error;
  });
  return decoded ? *decoded : decoded.error();
}

Result<TransferReport> decode_transfer_report(std::string_view text) { return decode_json(text, get_transfer_report); }

Result<std::vector<TransferReport>> decode_transfer_reports(std::string_view text) {
  return decode_json(text, [](const Json& json) {
    std::vector<TransferReport> reports;
    for (const Json& entry : json.at("transfers")) reports.push_back(get_transfer_report(entry));
    return reports;
  });
}

Result<SubmitResponse> decode_submit_response(std::string_view text) {
  return decode_json(
      text, [](const Json& json) { return SubmitResponse{get_transfer_report(json).status, json.at("is_duplicate")}; });
}

Result<EventPage> decode_event_page(std::string_view text) {
  return decode_json(text, [](const Json& json) {
    EventPage page{.cursor = json.at("cursor"), .has_gap = json.at("has_gap")};
    for (const Json& entry : json.at("events")) page.events.push_back(get_transfer_report(entry).status);
    return page;
  });
}

Result<NodeReport> decode_node_report(std::string_view text) { return decode_json(text, get_node_report); }

Result<WriterState> decode_writer_state(std::string_view text) {
  return decode_json(text, [](const Json& json) {
    if (json.at("has_writer").is_null()) return WriterState::Unknown;
    return json.at("has_writer").get<bool>() ? WriterState::Present : WriterState::Absent;
  });
}

Result<ProtectedPaths> decode_paths(std::string_view text) {
  return decode_json(text, [](const Json& json) {
    return ProtectedPaths{json.at("paths"), json.value("nameable_paths", std::vector<std::string>())};
  });
}

}  // namespace crossflow
