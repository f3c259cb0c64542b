// What the ground knows about one command.
#pragma once

#include "fleet/commands/signed_command.hpp"
#include "fleet/operations/operations.pb.h"

namespace crossflow {

/// The values are stored.
enum class CommandState : std::uint8_t { Waiting, Running, Succeeded, Failed, Expired, Withdrawn };

/// Returns the stable name that the API uses.
std::string_view to_string(CommandState state);
constexpr bool is_final(CommandState state) { return state >= CommandState::Succeeded; }

/// The ledger's decision on the file or product that a cancellation names. The values are stored.
enum class LedgerState : std::uint8_t { Unneeded, Undecided, Cancelled, Released };

/// How far a command of a rollout has come. It only rises. The values are stored.
enum class RolloutStage : std::uint8_t { Held, Released, Canary, Stopped };

struct CommandRecord {
  VerifiedCommand command;
  std::string document;  ///< Empty once the state is final.
  CommandState state = CommandState::Waiting;
  commands::Outcome outcome;
  std::string reply;  ///< The encoded commands::Reply with the satellite's signature, if there is one.
  WallTime finished_time;
  LedgerState ledger_state = LedgerState::Unneeded;
  // The next three are not stored.
  std::uint64_t arrival_index = 0;
  std::uint64_t uploaded_bytes = 0;  ///< The offset of the latest chunk request.
  std::optional<int> logged_rank;    ///< nullopt until the command log has the command.
  operations::Acceptance acceptance;
  std::vector<std::uint64_t> blocking_ids;  ///< The copy commands for which check_deletion() has refused this one.
  bool has_requested_chunk = false;         ///< Not stored. A satellite does that only once its journal has the upload.
  OptionalTime arrival_time;                ///< Not stored. When this process first checked the expiry.
  std::uint64_t log_index = 0;  ///< Not stored. The first entry of the log in which this process has read it.
  RolloutStage stage = RolloutStage::Held;  ///< Only for a command of a rollout.

  [[nodiscard]] bool is_held() const {
    return command.body.has_rollout() && stage == RolloutStage::Held && !is_final(state);
  }
  /// Orders the commands of one satellite.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> get_order_key() const {
    return {command.body.sequence(), arrival_index};
  }
  /// Omits `document`, `reply` and what else a listing does not show.
  [[nodiscard]] CommandRecord copy_status() const;

  /// The satellite's answer or an expiry does not end the need, but the revocation of the signer does.
  [[nodiscard]] bool needs_ledger_record() const {
    return ledger_state == LedgerState::Undecided &&
           outcome.error_code() != static_cast<std::uint32_t>(ErrorCode::Unauthenticated);
  }
  /// Returns the time of the signature, or that of the acceptance if the signer's clock was ahead.
  [[nodiscard]] WallTime get_issue_time() const;
  [[nodiscard]] bool is_confirmed() const { return logged_rank && ledger_state != LedgerState::Undecided; }

  /// Of two versions of a record, every ground node keeps the one with the higher rank. It is below kMinFinalRank
  /// until the state is final.
  static constexpr int kMinFinalRank = static_cast<int>(CommandState::Failed);
  [[nodiscard]] int get_rank() const;
};

/// Checks the signatures of `documents`, which takes too long for the node's thread.
Result<std::vector<CommandRecord>> verify_commands(const SignatureVerifier& verifier, std::span<const Bytes> documents);
operations::StoredCommand encode_record(const CommandRecord& record);
/// A record that is not final is verified again.
Result<CommandRecord> decode_record(const SignatureVerifier& verifier, const operations::StoredCommand& stored);

}  // namespace crossflow
