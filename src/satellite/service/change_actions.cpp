#include "satellite/service/change_actions.hpp"

#include "satellite/service/transfer_service.hpp"
#include "satellite/spool/spool.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

Result<TransferService::Change> parse_change(const commands::ChangeTransfer& request) {
  using Change = TransferService::Change;
  if (request.change() == "pause") return Change(&Sender::pause_transfer);
  if (request.change() == "resume") return Change(&Sender::resume_transfer);
  if (request.change() == "cancel") return Change(&Sender::cancel_transfer);
  if (request.change() == "discard") return Change(&Sender::discard_transfer);
  if (request.change() != "priority")
    return make_error(ErrorCode::UnsupportedFormat, "this version has no change \"{}\"", request.change());
  ASSIGN_OR_RETURN(const Priority priority, parse_priority(request.priority()));
  return Change([priority](Sender& sender, const TransferKey& key, Sender::ChangeCallback callback, TimePoint now) {
    sender.set_priority(key, priority, std::move(callback), now);
  });
}

/// An interrupted attempt may have had its effect, so a repetition must not undo what has changed since it started.
Result<> check_repetition(Spool& spool, const CommandAttempt& attempt, const commands::ChangeTransfer& request,
                          const TransferStatus& status) {
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> record, spool.find_record(status.key));
  if (!record || is_final(status.state)) return {};
  const bool is_unchanged =
      record->status.update_time < attempt.start_time && attempt.start_time <= WallTime::clock::now();
  const bool is_in_effect = request.change() == "priority" ? request.priority() == to_string(status.priority)
                                                           : record->status.is_paused == (request.change() == "pause");
  if (is_unchanged || is_in_effect) return {};
  return make_error(
      ErrorCode::Conflict,
      "the command was interrupted and may have run, and {}/{} has changed since; issue it again if it is "
      "still needed",
      status.key.tenant, status.key.file_id);
}

Result<> check_change(Spool& spool, const CommandAttempt& attempt, const commands::ChangeTransfer& request,
                      const TransferStatus& status) {
  const auto& [tenant, file_id] = status.key;
  if (is_cancellation(attempt.command.body)) {
    if (has_left_spool(status.state)) return {};
    // The guard might have refused this deletion for any unfinished file, such as a resent copy in a product.
    if (attempt.command.body.needs_deletion_guard() && !attempt.is_guarded)
      return check_ordered_deletion(attempt, fmt::format("{}/{}", tenant, file_id));
    // Only a transfer that cannot be delivered can be the source of a recovery.
    if (status.state != TransferState::Conflict && status.state != TransferState::Failed) return {};
    // The ledger can report a cancellation to its transfer before the command arrives.
    if (attempt.is_guarded && status.failure_reason == kGroundCancellationReason) return {};
    return check_ordered_deletion(attempt, fmt::format("{}/{}", tenant, file_id));
  }
  if (attempt.superseded_resources.contains(get_file_resource({tenant, file_id})) ||
      attempt.superseded_resources.contains(get_product_resource({tenant, status.product.id}))) {
    return make_error(ErrorCode::Conflict,
                      "a newer command has superseded this one for {}/{}; issue it again if it is still needed", tenant,
                      file_id);
  }
  return attempt.is_resumed ? check_repetition(spool, attempt, request, status) : Result<>();
}

}  // namespace

std::string describe_transfer(const TransferStatus& status) {
  return fmt::format("{}/{} is {}, priority {}", status.key.tenant, status.key.file_id, to_string(status.state),
                     to_string(status.priority));
}

Result<> check_ordered_deletion(const CommandAttempt& attempt, const std::string& content_name) {
  const commands::Command& command = attempt.command.body;
  if (command.is_unordered()) {
    return make_error(ErrorCode::Conflict,
                      "{} was kept, because the command was signed without the command log, which may hold an earlier "
                      "command that copies it; issue this one again once the delivery store is available",
                      content_name);
  }
  if (attempt.is_guarded || (command.has_needs_deletion_guard() && !command.needs_deletion_guard())) return {};
  return make_error(ErrorCode::Conflict,
                    "{} was kept, because no ground node has checked whether an earlier command copies it; issue this "
                    "one again with an upgraded program, through an upgraded ground node that has its delivery store",
                    content_name);
}

Result<std::vector<TransferReport>> list_product_transfers(TransferService& transfers, const FileKey& product) {
  std::vector<TransferReport> members;
  for (TransferPage page;; page.after = members.back().status.key) {
    ASSIGN_OR_RETURN(auto reports,
                     transfers.list_transfers({.tenant = product.tenant, .product_id = product.file_id}, page));
    if (reports.empty()) return members;
    std::ranges::move(reports, std::back_inserter(members));
  }
}

Result<std::string> run_transfer_change(const CommandResources& resources, const CommandAttempt& attempt) {
  const commands::ChangeTransfer& request = attempt.command.body.change_transfer();
  const TransferKey key{request.tenant(), request.file_id()};
  ASSIGN_OR_RETURN(const TransferService::Change change, parse_change(request));
  ASSIGN_OR_RETURN(TransferReport report, resources.transfers.wait_for_transfer(key, TimePoint()));
  RETURN_IF_ERROR(check_change(resources.spool, attempt, request, report.status));
  ASSIGN_OR_RETURN(report, resources.transfers.change_transfer(key, change));
  return describe_transfer(report.status);
}

Result<std::string> run_product_change(const CommandResources& resources, const CommandAttempt& attempt) {
  const commands::ChangeTransfer& request = attempt.command.body.change_product();
  TransferService& transfers = resources.transfers;
  ASSIGN_OR_RETURN(const TransferService::Change change, parse_change(request));
  ASSIGN_OR_RETURN(const auto reports, list_product_transfers(transfers, get_changed_key(attempt.command.body)));
  std::map<std::string_view, std::size_t> state_counts;
  Result<> refusal;
  for (const TransferReport& report : reports) {
    if (Result<> checked = check_change(resources.spool, attempt, request, report.status); !checked) {
      refusal = std::move(checked);
      continue;
    }
    Result<TransferReport> changed = transfers.change_transfer(report.status.key, change);
    if (!changed && changed.error().code == ErrorCode::Conflict)
      changed = transfers.wait_for_transfer(report.status.key, TimePoint());
    RETURN_IF_ERROR(changed);
    ++state_counts[to_string(changed->status.state)];
  }
  RETURN_IF_ERROR(refusal);
  std::string text = fmt::format("product {}/{}", request.tenant(), request.file_id());
  if (state_counts.empty()) return make_error(ErrorCode::NotFound, "the satellite has no file of {}", text);
  for (const auto& [state, count] : state_counts) text += fmt::format(", {} {}", count, state);
  return text;
}

}  // namespace crossflow
