#include "api/client/remote_status.hpp"

#include <nlohmann/json.hpp>
#include <thread>

#include "api/client/http_client.hpp"
#include "api/client/progress_text.hpp"
#include "api/client/report_text.hpp"
#include "api/client/text_table.hpp"
#include "api/common/url_encoding.hpp"
#include "base/core/format_units.hpp"
#include "base/core/json_text.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kProgressInterval = 1s;

/// A state of a later version counts as open.
TransferStatus get_status(const Json& transfer) {
  if (transfer.value("state", "") == "lost")
    return {.key = {transfer.at("tenant"), transfer.at("file_id")},
            .state = TransferState::Failed,
            .failure_reason = "it is declared lost"};
  return {.key = {transfer.at("tenant"), transfer.at("file_id")},
          .state = parse_transfer_state(transfer.value("state", "")).value_or(TransferState::Queued),
          .failure_reason = transfer.at("failure_reason").is_null() ? "" : transfer.value("failure_reason", "")};
}

std::string format_details(const Json& transfer) {
  const TransferStatus status = get_status(transfer);
  const std::string heading = mask_control_characters(status.key.tenant + '/' + status.key.file_id) + '\n';
  // The ledger's record of a cancellation has no other field.
  if (transfer.value("node", "").empty()) return heading + fmt::format("  state  {}\n", to_string(status.state));
  TextRows rows;
  rows.push_back({"satellite", fmt::format("{}, as of {:.1f} s ago", transfer.value("node", ""),
                                           transfer.at("age_s").get<double>())});
  for (const char* field : {"name", "state"}) rows.push_back({field, transfer.value(field, "")});
  if (!status.failure_reason.empty()) {
    rows.push_back({"reason", status.failure_reason});
  } else if (transfer.at("wait_reason").is_string()) {
    rows.push_back({"reason", std::string(describe_wait_reason(transfer.value("wait_reason", "")))});
  }
  if (!transfer.value("priority", "").empty()) rows.push_back({"priority", transfer.value("priority", "")});
  rows.push_back(
      {"size", fmt::format("{} ({} sent, {} confirmed)", format_bytes(transfer.at("size_bytes")),
                           format_bytes(transfer.at("sent_bytes")), format_bytes(transfer.at("confirmed_bytes")))});
  rows.push_back({"accepted", transfer.value("accepted_time", "")});
  if (const Json deadline = transfer.value("deadline", Json()); deadline.is_string())
    rows.push_back({"deadline", deadline.get<std::string>() + (transfer.value("is_late", false) ? ", missed" : "")});
  return heading + format_text_table(rows, "  ");
}

FileKey split_key(const std::string& default_tenant, const std::string& text) {
  const std::size_t separator = text.find('/');
  return {separator == std::string::npos ? default_tenant : text.substr(0, separator), text.substr(separator + 1)};
}

Result<> print_progress(const std::function<Result<Json>()>& fetch_progress, bool prints_json,
                        OptionalTime wait_deadline, CommandOutput& output) {
  ASSIGN_OR_RETURN(Json progress, fetch_progress());
  const std::string name = progress.value("tenant", "") + '/' + progress.value("id", "");
  const auto is_open = [](const Json& file) { return file.at("report_time").is_string(); };
  while (wait_deadline && std::any_of(progress.at("files").begin(), progress.at("files").end(), is_open)) {
    if (TimePoint::clock::now() >= *wait_deadline)
      return make_error(ErrorCode::Unavailable, "--timeout has passed, and {} is still open", name);
    std::this_thread::sleep_for(kProgressInterval);
    progress = fetch_progress().value_or(progress);
  }
  ASSIGN_OR_RETURN(const std::string text, prints_json ? dump_json(progress) + '\n' : format_progress(progress));
  output.print_text(text);
  if (!wait_deadline || progress.at("released_count") >= progress.at("file_count")) return {};
  return make_error(ErrorCode::Conflict, "{} is {}", name, progress.value("state", ""));
}

Result<> print_transfer(HttpClient& client, const ClientOptions& client_options, const std::string& text,
                        OptionalTime wait_deadline, CommandOutput& output) {
  const FileKey key = split_key(client_options.tenant, text);
  Result<Json> matches = find_remote_transfers(client, client_options.tenant, text);
  // The ID may be a product's, and a tenant may not ask the satellites.
  const bool is_tenant = !matches && matches.error().code == ErrorCode::Unauthenticated;
  if (!key.tenant.empty() && (is_tenant || (!matches && matches.error().code == ErrorCode::NotFound))) {
    const std::string target = make_progress_target(key.tenant, key.file_id);
    const auto fetch_progress = [&] { return client.send_get(target).and_then(parse_json_object); };
    if (is_tenant || fetch_progress().value_or(Json::object()).value("kind", "") == "product")
      return print_progress(fetch_progress, client_options.prints_json, wait_deadline, output);
  }
  ASSIGN_OR_RETURN(Json transfers, std::move(matches));
  const auto is_open = [](const Json& transfer) { return !is_final(get_status(transfer).state); };
  while (wait_deadline && std::any_of(transfers.begin(), transfers.end(), is_open)) {
    if (TimePoint::clock::now() >= *wait_deadline)
      return make_error(ErrorCode::Unavailable, "--timeout has passed, and the satellite continues {}", text);
    std::this_thread::sleep_for(kRetryDelay);
    // An outage of the satellite or of the ground node does not end the wait.
    if (Result<Json> update = find_remote_transfers(client, client_options.tenant, text))
      transfers = std::move(*update);
  }
  for (const Json& transfer : transfers) {
    output.print_text(client_options.prints_json ? dump_json(transfer) + '\n' : format_details(transfer));
    if (wait_deadline) output.print_if_error(check_deliverable(get_status(transfer)));
  }
  return {};
}

}  // namespace

Result<Json> parse_json_object(const std::string& text) {
  Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::Corrupt, "the node's response is not a JSON object");
  return json;
}

Result<Json> find_remote_transfers(HttpClient& client, const std::string& default_tenant, const std::string& text) {
  const FileKey key = split_key(default_tenant, text);
  const std::string target = fmt::format("/v1/fleet/transfers/{}?tenant={}", encode_url_component(key.file_id),
                                         encode_url_component(key.tenant));
  ASSIGN_OR_RETURN(const Json response, client.send_get(target).and_then(parse_json_object));
  if (!response.at("transfers").empty()) return response.at("transfers");
  return make_error(ErrorCode::NotFound, "no satellite that is in contact has a transfer \"{}\"", text);
}

void print_remote_status(const ClientOptions& client_options, const TransferOptions& options, CommandOutput& output) {
  HttpClient client(client_options.socket_path, 30s);
  OptionalTime wait_deadline;
  if (options.waits) wait_deadline = get_deadline(options.timeout_seconds).value_or(TimePoint::max());
  for (const std::string& text : options.transfers)
    output.print_if_error(print_transfer(client, client_options, text, wait_deadline, output));
}

}  // namespace crossflow
