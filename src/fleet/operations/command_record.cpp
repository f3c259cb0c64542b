#include "fleet/operations/command_record.hpp"

#include "base/wire/protobuf_bytes.hpp"

namespace crossflow {

std::string_view to_string(CommandState state) {
  static constexpr std::string_view kNames[] = {"waiting", "running", "succeeded", "failed", "expired", "withdrawn"};
  return kNames[static_cast<std::size_t>(state)];
}

int CommandRecord::get_rank() const {
  constexpr int kStateCount = static_cast<int>(CommandState::Withdrawn) + 1;
  if (state == CommandState::Succeeded) return 2 * kStateCount;
  return is_final(state) ? static_cast<int>(state) + (reply.empty() ? 0 : kStateCount) : static_cast<int>(stage);
}

CommandRecord CommandRecord::copy_status() const {
  return {.command = command,
          .state = state,
          .outcome = outcome,
          .finished_time = finished_time,
          .ledger_state = ledger_state,
          .arrival_index = arrival_index,
          .uploaded_bytes = uploaded_bytes,
          .logged_rank = logged_rank,
          .log_index = log_index,
          .stage = stage};
}

WallTime CommandRecord::get_issue_time() const {
  const std::uint64_t signed_ms = command.body.issue_time_ms();
  return WallTime(
      std::chrono::milliseconds(acceptance.time_ms() == 0 ? signed_ms : std::min(signed_ms, acceptance.time_ms())));
}

Result<std::vector<CommandRecord>> verify_commands(const SignatureVerifier& verifier,
                                                   std::span<const Bytes> documents) {
  std::vector<CommandRecord> records;
  for (const Bytes& document : documents) {
    ASSIGN_OR_RETURN(VerifiedCommand command, verify_command(verifier, document));
    if (command.body.has_upload_file()) RETURN_IF_ERROR(validate_upload(command.body.upload_file()));
    if (document.size() > kMaxCommandBytes - kMaxPermitBytes) {
      return make_error(ErrorCode::InvalidArgument, "the command has {} bytes, expected at most {}", document.size(),
                        kMaxCommandBytes - kMaxPermitBytes);
    }
    if (command.body.has_rollout() &&
        (command.body.rollout().max_active_count() == 0 || get_resource(command.body) == 0))
      return make_error(ErrorCode::InvalidArgument,
                        "a rollout needs a max_active_count, and an action that overwrites state");
    const bool needs_ledger = is_cancellation(command.body);
    if (needs_ledger) RETURN_IF_ERROR(validate_file_key(get_changed_key(command.body)));
    records.push_back({.command = std::move(command),
                       .document = to_field(document),
                       .ledger_state = needs_ledger ? LedgerState::Undecided : LedgerState::Unneeded});
  }
  return records;
}

operations::StoredCommand encode_record(const CommandRecord& record) {
  operations::StoredCommand stored;
  stored.set_document(record.document);
  stored.set_command(record.command.body.SerializeAsString());
  stored.set_signer_name(record.command.signer.name);
  stored.set_id(record.command.id);
  if (is_final(record.state)) stored.set_state(static_cast<std::uint32_t>(record.state));
  stored.set_outcome(record.outcome.SerializeAsString());
  stored.set_reply(record.reply);
  stored.set_finished_time_s(static_cast<std::uint32_t>(record.finished_time.time_since_epoch() / 1s));
  stored.set_ledger_state(static_cast<std::uint32_t>(record.ledger_state));
  stored.set_stage(static_cast<std::uint32_t>(record.stage));
  if (!is_final(record.state)) *stored.mutable_acceptance() = record.acceptance;
  stored.mutable_blocking_ids()->Add(record.blocking_ids.begin(), record.blocking_ids.end());
  return stored;
}

Result<CommandRecord> decode_record(const SignatureVerifier& verifier, const operations::StoredCommand& stored) {
  if (stored.id() == 0 || stored.state() > static_cast<std::uint32_t>(CommandState::Withdrawn) ||
      stored.stage() > static_cast<std::uint32_t>(RolloutStage::Stopped) ||
      stored.ledger_state() > static_cast<std::uint32_t>(LedgerState::Released))
    return make_error(ErrorCode::Corrupt, "the record has no ID or an unknown state");
  CommandRecord record{.command = {.id = stored.id(), .signer = {.name = stored.signer_name()}},
                       .document = stored.document(),
                       .state = static_cast<CommandState>(stored.state()),
                       .reply = stored.reply(),
                       .finished_time = WallTime(std::chrono::seconds(stored.finished_time_s())),
                       .ledger_state = static_cast<LedgerState>(stored.ledger_state()),
                       .arrival_index = stored.arrival_index(),
                       .acceptance = stored.acceptance(),
                       .blocking_ids = {stored.blocking_ids().begin(), stored.blocking_ids().end()},
                       .stage = static_cast<RolloutStage>(stored.stage())};
  ASSIGN_OR_RETURN(record.command.body, parse_protobuf<commands::Command>(as_byte_view(stored.command())));
  ASSIGN_OR_RETURN(record.outcome, parse_protobuf<commands::Outcome>(as_byte_view(stored.outcome())));
  if (is_final(record.state)) return record;
  if (Result<VerifiedCommand> command = verify_command(verifier, as_byte_view(record.document))) {
    record.command = std::move(*command);
    // The files that preceded the command log have no ledger_state.
    if (is_cancellation(record.command.body))
      record.ledger_state = std::max(record.ledger_state, LedgerState::Undecided);
  } else {
    record.state = CommandState::Failed;
    record.outcome = to_outcome(tl::make_unexpected(command.error()));
  }
  return record;
}

}  // namespace crossflow
