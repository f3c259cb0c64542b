#include "ground/store/ledger_record.hpp"

#include <boost/json.hpp>
#include <nlohmann/json.hpp>

#include "base/core/field_parser.hpp"
#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr int kRecordFormatVersion = 1;

Json make_key_json(const DeliveryKey& key) {
  return {{"format_version", kRecordFormatVersion},
          {"tenant", key.file.tenant},
          {"file_id", key.file.file_id},
          {"manifest_hash", to_hex(key.manifest_hash)}};
}

Json make_statement_json(const DeliveryKey& key, const ReleaseInfo& release) {
  Json json = make_key_json(key);
  json["state"] = "released";
  json["name"] = release.name;
  json["size"] = release.size;
  json["sha256"] = to_hex(release.sha256);
  json["satellite"] = release.satellite;
  json["accept_time"] = format_timestamp(release.accept_time);
  json["release_time"] = format_timestamp(release.release_time);
  json["metadata"] = release.metadata;
  return json;
}

std::string_view get_text_field(const boost::json::value& json, const char* name) {
  const boost::json::value* const field = json.is_object() ? json.get_object().if_contains(name) : nullptr;
  if (field == nullptr || !field->is_string()) throw std::invalid_argument(fmt::format("{} is not a string", name));
  return field->get_string();
}

Result<Bytes> get_hex_field(const boost::json::value& json, const char* name) {
  return parse_hex(get_text_field(json, name));
}

Result<ReleaseInfo> parse_release(const boost::json::value& json) {
  ReleaseInfo release;
  release.name = get_text_field(json, "name");
  RETURN_IF_ERROR(validate_file_name(release.name));
  boost::json::error_code error;
  release.size = json.at("size").to_number<std::uint64_t>(error);
  if (error || json.at("size").is_double()) return make_error(ErrorCode::Corrupt, "size is not an unsigned integer");
  release.satellite = get_text_field(json, "satellite");
  for (const auto& [key, value] : json.at("metadata").as_object()) release.metadata.emplace(key, value.as_string());
  ASSIGN_OR_RETURN(release.sha256, get_hex_field(json, "sha256").and_then(to_digest));
  ASSIGN_OR_RETURN(release.accept_time, parse_timestamp(std::string(get_text_field(json, "accept_time"))));
  ASSIGN_OR_RETURN(release.release_time, parse_timestamp(std::string(get_text_field(json, "release_time"))));
  if (json.as_object().contains("deadline")) {
    ASSIGN_OR_RETURN(release.deadline, parse_timestamp(std::string(get_text_field(json, "deadline"))));
  }
  ASSIGN_OR_RETURN(release.signature, get_hex_field(json.at("receipt"), "signature"));
  ASSIGN_OR_RETURN(release.certificate, get_hex_field(json.at("receipt"), "certificate"));
  return release;
}

Result<LedgerRecord> parse_fields(const boost::json::value& json) {
  LedgerRecord record;
  record.key.file.tenant = get_text_field(json, "tenant");
  record.key.file.file_id = get_text_field(json, "file_id");
  RETURN_IF_ERROR(validate_file_key(record.key.file));
  ASSIGN_OR_RETURN(record.key.manifest_hash, get_hex_field(json, "manifest_hash").and_then(to_digest));
  const std::string_view state = get_text_field(json, "state");
  if (state == "cancelled") return record;
  if (state != "released") return make_error(ErrorCode::Corrupt, "state is not released or cancelled");
  ASSIGN_OR_RETURN(record.release, parse_release(json));
  record.attempt_id = get_text_field(json, "attempt");
  if (!validate_file_id(record.attempt_id)) return make_error(ErrorCode::Corrupt, "attempt is not an attempt ID");
  record.path = get_text_field(json, "path");
  if (!json.as_object().contains("log")) return record;
  std::string_view fields = get_text_field(json, "log");
  LogPosition& position = record.log_position.emplace();
  if (!take_number(fields, '-', position.store_id) || !take_chain_name(fields, position.chain) ||
      !take_number(fields, '-', position.entry_count)) {
    return make_error(ErrorCode::Corrupt, "log is not a position in a release log");
  }
  return record;
}

}  // namespace

std::string get_chain_name(const HistoryChain& chain) {
  return fmt::format("{}-{}-{}", chain.node, chain.start_time_ms, chain.nonce);
}

bool take_chain_name(std::string_view& text, HistoryChain& chain) {
  return take_number(text, '-', chain.node) && take_number(text, '-', chain.start_time_ms) &&
         take_number(text, '-', chain.nonce);
}

Bytes encode_release_statement(const DeliveryKey& key, const ReleaseInfo& release) {
  return to_bytes(as_byte_view(dump_json(make_statement_json(key, release))));
}

std::string encode_ledger_record(const LedgerRecord& record) {
  Json json = record.release ? make_statement_json(record.key, *record.release) : make_key_json(record.key);
  if (record.release) {
    json["attempt"] = record.attempt_id;
    json["path"] = record.path;
    if (record.release->deadline) json["deadline"] = format_timestamp(*record.release->deadline);
    if (const auto& position = record.log_position)
      json["log"] = fmt::format("{}-{}-{}", position->store_id, get_chain_name(position->chain), position->entry_count);
    json["receipt"] = {{"signature", to_hex(record.release->signature)},
                       {"certificate", to_hex(record.release->certificate)}};
  } else {
    const Cancellation& cancellation = record.cancellation;
    json["state"] = "cancelled";
    if (cancellation != Cancellation()) {
      json.update({{"reason", to_string(cancellation.reason)},
                   {"name", cancellation.name},
                   {"size", cancellation.size},
                   {"satellite", cancellation.satellite},
                   {"cancel_time", format_timestamp(cancellation.time)}});
    }
  }
  return dump_json(json) + "\n";
}

Result<LedgerRecord> parse_ledger_json(const boost::json::value& json) try {
  if (const auto version = json.at("format_version").to_number<double>(); version != kRecordFormatVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "the ledger record has format version {}, expected {}", version,
                      kRecordFormatVersion);
  }
  auto record = parse_fields(json);
  if (!record) return make_error(ErrorCode::Corrupt, "invalid ledger record: {}", record.error().message);
  return record;
} catch (const std::exception& exception) {
  return make_error(ErrorCode::Corrupt, "invalid ledger record: {}", exception.what());
}

Result<LedgerRecord> parse_ledger_record(std::string_view text) {
  // Queries parse thousands of records, for which nlohmann::json is too slow (journal/record-packs.md).
  boost::json::monotonic_resource memory(2 * text.size());
  boost::json::error_code error;
  const boost::json::value json = boost::json::parse(text, error, &memory);
  if (error) return make_error(ErrorCode::Corrupt, "invalid ledger record: {}", error.message());
  return parse_ledger_json(json);
}

}  // namespace crossflow
