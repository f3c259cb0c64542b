// The signatures of commands and of their outcomes.
#pragma once

#include <functional>

#include "base/crypto/credentials.hpp"
#include "base/naming/names.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

inline constexpr std::size_t kMaxCommandBytes = 16 << 10;
inline constexpr std::size_t kMaxPermitBytes = 1 << 10;  ///< They count toward kMaxCommandBytes.
inline constexpr std::size_t kMaxIdempotencyKeyBytes = 128;
inline constexpr std::size_t kMaxOutcomeTextBytes = 32 << 10;
inline constexpr std::size_t kUploadChunkBytes = 8 << 10;
inline constexpr std::uint64_t kMaxUploadBytes = std::uint64_t{4} << 30;

/// Receives a failure from which its caller recovers by itself.
using ErrorListener = std::function<void(const Error&)>;

struct VerifiedCommand {
  std::uint64_t id = 0;
  NodeIdentity signer;
  commands::Command body;
};

Bytes sign_command(const Credentials& signer, const commands::Command& command);
/// Succeeds if an operator that is not revoked signed `document` as a command.
Result<VerifiedCommand> verify_command(const SignatureVerifier& verifier, ByteView document);
/// Returns the bytes that a ground node appends to a command's document, so that the command can start in one
/// `instance` of its satellite. No restored state directory has that instance, so a recorded copy cannot run again.
std::string sign_permit(const Credentials& ground_node, std::uint64_t command_id, std::uint32_t instance,
                        Duration command_age = {});
/// Returns the command's age.
Result<Duration> verify_permit(const SignatureVerifier& verifier, ByteView document, std::uint64_t command_id,
                               std::uint32_t instance);
/// Returns the bytes that follow a deletion's permit if the ground node has checked it against all earlier copy
/// commands of the log.
std::string sign_deletion_guard(const Credentials& ground_node, std::uint64_t command_id);
Result<> verify_deletion_guard(const SignatureVerifier& verifier, ByteView document, std::uint64_t command_id);
/// Returns the bytes that follow a permit if the satellite's journal has had the command.
std::string encode_start_mark();
bool has_start_mark(ByteView document);
/// Returns true if the effect of `command` depends on the time of its signature, by the satellite's clock.
bool needs_issue_time(const commands::Command& command);
/// Returns the bytes that follow the permit of such a command. The ground has sent this copy at `time` or later, by the
/// satellite's monotonic clock. TimePoint() requests a commands::ClockReading instead of starting the command.
std::string encode_min_send_time(TimePoint time);
std::optional<TimePoint> find_min_send_time(ByteView document);
/// Limits `microseconds`, which come from another node, so that no arithmetic on the result overflows.
TimePoint decode_time_point(std::uint64_t microseconds);
/// Returns true if later commands need only wait for the start of `command`, not for its end.
bool is_long_running(const commands::Command& command);
/// Returns true if `command` cancels or discards a transfer or a product.
bool is_cancellation(const commands::Command& command);
/// Returns true if `command` is a cancellation, or removes unidentified content.
bool is_deletion(const commands::Command& command);
/// Returns true if `command` spools a copy of content that the spool cannot deliver.
bool is_recovery_copy(const commands::Command& command);
bool is_spool_adoption(const commands::Command& command);
/// Returns null unless `command` sends a file.
const commands::SendFile* find_send_request(const commands::Command& command);
/// Returns the transfer or the product that `command` changes.
FileKey get_changed_key(const commands::Command& command);

/// A hash of the state that a command overwrites. It is 0 if the command's effect does not depend on its order.
using CommandResource = std::uint64_t;
CommandResource get_resource(const commands::Command& command);
CommandResource get_file_resource(const FileKey& key);
/// Narrower than get_resource() of the product's command, which covers all transfers of its tenant.
CommandResource get_product_resource(const FileKey& product);
bool have_common_state(CommandResource first, CommandResource second);

/// Returns one line for people.
std::string describe_command(const commands::Command& command);
/// Returns the suffix of a resend's output. An empty `product_id` means that the copy is in no product.
std::string describe_copy_product(std::string_view product_id);
/// Also returns true if `resend_outcome` lacks the suffix of describe_copy_product().
bool may_be_in_product(const commands::Outcome& resend_outcome, std::string_view product_id);
/// Returns false only if may_be_in_product() is false for every product.
bool may_be_in_any_product(const commands::Outcome& resend_outcome);
/// An upload's name is one path component that does not start with a dot.
Result<> validate_upload_name(const std::string& name);
Result<> validate_upload(const commands::UploadFile& upload);
Result<> validate_activation(const commands::ActivateSoftware& activation);

commands::Outcome to_outcome(const Result<std::string>& result);
Result<std::string> to_result(const commands::Outcome& outcome);
commands::Reply sign_outcome(const Credentials& satellite, std::uint64_t command_id, commands::Outcome outcome);
Result<NodeIdentity> verify_reply_signer(const SignatureVerifier& verifier, const commands::Reply& reply);
/// Succeeds if the satellite `node_name` signed the outcome of the command `command_id`.
Result<commands::Outcome> verify_outcome(const SignatureVerifier& verifier, const commands::Reply& reply,
                                         std::string_view node_name, std::uint64_t command_id);

}  // namespace crossflow
