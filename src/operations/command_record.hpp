// What the ground knows about one command.
#pragma once

#include "commands/signed_command.hpp"
#include "operations/operations.pb.h"

namespace crossflow {

/// The values are stored.
enum class CommandState : std::uint8_t { Waiting, Running, Succeeded, Failed, Expired, Withdrawn };

/// Returns the stable name that the API uses.
std::string_view to_string(CommandState state);
constexpr bool is_final(CommandState state) { return state >= CommandState::Succeeded; }

/// The ledger's decision on the file ID that a cancellation names.
enum class LedgerOutcome : std::uint8_t { Cancelled, Released };

struct CommandRecord {
  VerifiedCommand command;
  std::string document;  ///< Empty once the state is final.
  CommandState state = CommandState::Waiting;
  commands::Outcome outcome;
  std::string reply;  ///< The encoded commands::Reply with the satellite's signature, if there is one.
  WallTime finished_time;
  // The rest is not stored.
  std::uint64_t arrival_index = 0;
  std::uint64_t uploaded_bytes = 0;  ///< The offset of the latest chunk request.
  std::optional<int> logged_rank;    ///< nullopt until the command log has the command.
  std::optional<LedgerOutcome>
      ledger_outcome;  ///< nullopt until this node has proposed the cancellation to the ledger.

  /// Returns true if the command cancels or discards a single file.
  [[nodiscard]] bool is_file_cancellation() const {
    return command.body.has_change_transfer() && is_cancellation(command.body);
  }
  [[nodiscard]] bool needs_ledger_record() const {
    return is_file_cancellation() && !is_final(state) && !ledger_outcome;
  }
  [[nodiscard]] bool is_confirmed() const { return logged_rank && !needs_ledger_record(); }

  /// Of two versions of a record, every ground node keeps the one with the higher rank. It is 0 until the state is
  /// final.
  [[nodiscard]] int get_rank() const;
};

/// Checks the signatures of `documents`, which takes too long for the node's thread.
Result<std::vector<CommandRecord>> verify_commands(const SignatureVerifier& verifier, std::span<const Bytes> documents);
operations::StoredCommand encode_record(const CommandRecord& record);
/// A record that is not final is verified again.
Result<CommandRecord> decode_record(const SignatureVerifier& verifier, const operations::StoredCommand& stored);

}  // namespace crossflow
