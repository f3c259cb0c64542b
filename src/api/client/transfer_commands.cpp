#include "api/client/transfer_commands.hpp"

#include "api/client/remote_status.hpp"
#include "api/client/report_text.hpp"
#include "api/client/transfer_export.hpp"
#include "api/client/transfer_waiter.hpp"
#include "api/common/api_json.hpp"
#include "api/common/node_report.hpp"

namespace crossflow {
namespace {

Result<TransferKey> find_in_any_tenant(ApiClient& client, const std::string& file_id) {
  std::optional<TransferKey> match;
  for (TransferPage page{.max_count = 1};;) {
    ASSIGN_OR_RETURN(const std::vector<TransferReport> reports, client.list_transfers({}, page));
    if (reports.empty()) break;
    const TransferKey key{reports.front().status.key.tenant, file_id};
    page.after = TransferKey{key.tenant, kLastFileId};
    const Result<TransferReport> report = client.get_transfer(key);
    if (!report && report.error().code == ErrorCode::NotFound) continue;
    RETURN_IF_ERROR(report);
    if (match) {
      return make_error(ErrorCode::InvalidArgument, R"(tenants "{}" and "{}" both have a transfer "{}"; add --tenant)",
                        match->tenant, key.tenant, file_id);
    }
    match = key;
  }
  if (!match) return make_error(ErrorCode::NotFound, "this node has no transfer \"{}\"", file_id);
  return *match;
}

/// A command that changes a transfer never searches several tenants, because a mistyped file ID could then select the
/// transfer of another tenant.
Result<TransferKey> resolve_key(ApiClient& client, TransferAction action, const std::string& tenant,
                                const std::string& text) {
  if (Result<TransferKey> key = parse_transfer_key(text)) return key;
  if (!tenant.empty()) return TransferKey{tenant, text};
  if (action == TransferAction::Show) return find_in_any_tenant(client, text);
  ASSIGN_OR_RETURN(const NodeReport report, client.get_node_report());
  if (report.tenants.size() == 1) return TransferKey{report.tenants.front(), text};
  return make_error(
      ErrorCode::InvalidArgument,
      "this user acts for {1} tenants on the node, so \"{0}\" needs one; write TENANT/{0} or add --tenant", text,
      report.tenants.size());
}

class TransferCommand {
 public:
  TransferCommand(const ClientOptions& client_options, const TransferOptions& options, CommandOutput& output)
      : client_options_(client_options),
        options_(options),
        output_(output),
        deadline_(get_deadline(options.timeout_seconds)),
        client_(client_options.socket_path, 30s, deadline_) {}

  Result<> print_overview() {
    TransferFilter filter;
    if (!client_options_.tenant.empty()) filter.tenant = client_options_.tenant;
    if (options_.state) {
      ASSIGN_OR_RETURN(filter.state, parse_transfer_state(*options_.state));
    }
    ASSIGN_OR_RETURN(const NodeReport node, client_.get_node_report());
    std::vector<TransferReport> reports;
    if (node.identity.role == Role::Satellite && !options_.describes_only_node) {
      ASSIGN_OR_RETURN(reports, client_.list_all_transfers(filter));
    }
    if (client_options_.prints_json) {
      output_.print_text(encode_json(node, reports));
      return {};
    }
    // The open transfers and the node come last, where a terminal still shows them.
    std::ranges::sort(reports, {}, [](const TransferReport& report) {
      return std::pair(!has_left_spool(report.status.state), report.status.accepted_time);
    });
    std::string table;
    for (const TransferReport& report : reports) table += format_transfer_row(report);
    if (!table.empty()) output_.print_text(format_transfer_heading() + table + '\n');
    output_.print_text(format_node_report(node));
    return {};
  }

  Result<> apply_to_transfers(TransferAction action) {
    const Result<EventPage> latest = client_.poll_events("latest", 0s);
    if (!latest && latest.error().code == ErrorCode::InvalidArgument && action == TransferAction::Show) {
      ASSIGN_OR_RETURN(const NodeReport node, client_.get_node_report());
      if (node.identity.role == Role::Ground) {
        print_remote_status(client_options_, options_, output_);
        return {};
      }
    }
    ASSIGN_OR_RETURN(const EventPage start, latest);
    std::vector<TransferStatus> awaited;
    for (const std::string& text : options_.transfers) {
      const Result<TransferReport> report = apply_action(action, text);
      if (!report) {
        output_.print_error(report.error());
      } else if (options_.waits) {
        awaited.push_back(report->status);
      } else {
        print_report(*report);
      }
    }
    return wait_for_transfers(client_, start.cursor, awaited, deadline_, output_.get_progress(),
                              [&](const TransferStatus& status) {
                                print_report({status});
                                output_.print_if_error(action == TransferAction::Cancel ? check_cancelled(status)
                                                                                        : check_deliverable(status));
                              });
  }

 private:
  Result<TransferReport> apply_action(TransferAction action, const std::string& text) {
    ASSIGN_OR_RETURN(const TransferKey key, resolve_key(client_, action, client_options_.tenant, text));
    switch (action) {
      case TransferAction::Cancel:
        return client_.change_transfer(key, options_.discards ? "discard" : "cancel");
      case TransferAction::Pause:
        return client_.change_transfer(key, "pause");
      case TransferAction::Resume:
        return client_.change_transfer(key, "resume");
      case TransferAction::SetPriority:
        return parse_priority(options_.priority).and_then([&](Priority priority) {
          return client_.set_priority(key, priority);
        });
      case TransferAction::Export:
        return client_.get_transfer(key).and_then([&](const TransferReport& report) {
          return export_transfer(client_, report.status, options_.output_path).map([&] { return report; });
        });
      case TransferAction::Show:
        break;
    }
    return client_.get_transfer(key);
  }

  static Result<> check_cancelled(const TransferStatus& status) {
    if (is_cancelled(status.state)) return {};
    return make_error(ErrorCode::Conflict, "transfer {}/{} reached the state {} before the cancellation",
                      status.key.tenant, status.key.file_id, to_string(status.state));
  }

  void print_report(const TransferReport& report) {
    output_.print_text(client_options_.prints_json ? encode_json(report) : format_transfer_details(report));
  }

  const ClientOptions& client_options_;
  const TransferOptions& options_;
  CommandOutput& output_;
  OptionalTime deadline_;
  ApiClient client_;
};

}  // namespace

CommandOutcome run_transfer_command(const ClientOptions& client_options, TransferAction action,
                                    const TransferOptions& options) {
  CommandOutput output(client_options.prints_json);
  TransferCommand command(client_options, options, output);
  output.print_if_error(options.transfers.empty() ? command.print_overview() : command.apply_to_transfers(action));
  return output.get_outcome();
}

}  // namespace crossflow
