#include "fleet/commands/signed_command.hpp"

#include "base/crypto/certificate_subject.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

/// The high bits of a CommandResource name a scope. These name one item of it, or all items if they are 0.
constexpr CommandResource kItemMask = (CommandResource{1} << 40) - 1;

constexpr std::string_view kProductSeparator = ", in ";

CommandResource make_resource(const std::string& scope, const std::string& item = "") {
  return ((compute_short_hash(as_byte_view(scope)) | (kItemMask + 1)) & ~kItemMask) |
         (item.empty() ? 0 : compute_short_hash(as_byte_view(item)) & kItemMask);
}

const commands::ChangeTransfer& get_change(const commands::Command& command) {
  return command.has_change_product() ? command.change_product() : command.change_transfer();
}

std::string encode_permit_statement(std::uint64_t command_id, std::uint32_t instance) {
  return fmt::format("{:016x} {:08x}", command_id, instance);
}

std::string encode_guard_statement(std::uint64_t command_id) { return fmt::format("{:016x} guarded", command_id); }

}  // namespace

Bytes sign_command(const Credentials& signer, const commands::Command& command) {
  fleet::DocumentBody body;
  body.set_command(command.SerializeAsString());
  return sign_document(signer, body);
}

Result<VerifiedCommand> verify_command(const SignatureVerifier& verifier, ByteView document) {
  if (document.size() > kMaxCommandBytes) {
    return make_error(ErrorCode::InvalidArgument, "the command has {} bytes, expected at most {}", document.size(),
                      kMaxCommandBytes);
  }
  fleet::DocumentBody body;
  ASSIGN_OR_RETURN(DocumentOrigin origin, verify_document(verifier, document, body));
  if (!body.has_command()) return make_error(ErrorCode::InvalidArgument, "the document is not a command");
  ASSIGN_OR_RETURN(auto command, fleet::decode_message<commands::Command>(as_byte_view(body.command())));
  RETURN_IF_ERROR(check_subject_name(command.node_name()));
  if (std::max(command.issue_time_ms(), command.expiry_time_ms()) > kMaxPlanTimeMs)
    return make_error(ErrorCode::InvalidArgument, "the command's times must be before the year 2200");
  if (command.sequence() > kMaxDocumentVersion || command.idempotency_key().size() > kMaxIdempotencyKeyBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "the command's sequence is {} and its idempotency_key has {} bytes, expected at most {} and {}",
                      command.sequence(), command.idempotency_key().size(), kMaxDocumentVersion,
                      kMaxIdempotencyKeyBytes);
  }
  return VerifiedCommand{origin.document_id, std::move(origin.signer), std::move(command)};
}

std::string sign_permit(const Credentials& ground_node, std::uint64_t command_id, std::uint32_t instance,
                        Duration command_age) {
  commands::Permit permit;
  permit.set_command_age_ms(std::max(command_age, Duration()) / 1ms);
  permit.set_signature(to_field(
      ground_node.sign(SignaturePurpose::CommandPermit, as_byte_view(encode_permit_statement(command_id, instance)))));
  permit.set_certificate(to_field(ground_node.get_certificate()));
  return permit.SerializeAsString();
}

Result<Duration> verify_permit(const SignatureVerifier& verifier, ByteView document, std::uint64_t command_id,
                               std::uint32_t instance) {
  ASSIGN_OR_RETURN(const auto permit, parse_protobuf<commands::Permit>(document));
  RETURN_IF_ERROR(verifier.verify(SignaturePurpose::CommandPermit,
                                  as_byte_view(encode_permit_statement(command_id, instance)),
                                  as_byte_view(permit.signature()), as_byte_view(permit.certificate())));
  return std::chrono::milliseconds(std::min(permit.command_age_ms(), kMaxPlanTimeMs));
}

std::string sign_deletion_guard(const Credentials& ground_node, std::uint64_t command_id) {
  commands::Permit permit;
  permit.set_guard_signature(
      to_field(ground_node.sign(SignaturePurpose::CommandPermit, as_byte_view(encode_guard_statement(command_id)))));
  return permit.SerializeAsString();
}

Result<> verify_deletion_guard(const SignatureVerifier& verifier, ByteView document, std::uint64_t command_id) {
  ASSIGN_OR_RETURN(const auto permit, parse_protobuf<commands::Permit>(document));
  RETURN_IF_ERROR(verifier.verify(SignaturePurpose::CommandPermit, as_byte_view(encode_guard_statement(command_id)),
                                  as_byte_view(permit.guard_signature()), as_byte_view(permit.certificate())));
  return {};
}

std::string encode_start_mark() {
  commands::Permit permit;
  permit.set_has_started(true);
  return permit.SerializeAsString();
}

bool has_start_mark(ByteView document) {
  return parse_protobuf<commands::Permit>(document).value_or(commands::Permit()).has_started();
}

bool needs_issue_time(const commands::Command& command) { return command.recover_spool().step() == "send-watched"; }

std::string encode_min_send_time(TimePoint time) {
  commands::Permit permit;
  permit.set_min_send_time_us(time.time_since_epoch() / 1us);
  return permit.SerializeAsString();
}

std::optional<TimePoint> find_min_send_time(ByteView document) {
  const commands::Permit permit = parse_protobuf<commands::Permit>(document).value_or(commands::Permit());
  if (!permit.has_min_send_time_us()) return std::nullopt;
  return decode_time_point(permit.min_send_time_us());
}

TimePoint decode_time_point(std::uint64_t microseconds) {
  constexpr std::uint64_t kMaxMicroseconds = std::uint64_t{1} << 51;  // 71 years.
  return TimePoint(std::chrono::microseconds(std::min(microseconds, kMaxMicroseconds)));
}

bool is_long_running(const commands::Command& command) {
  return find_send_request(command) != nullptr || command.has_upload_file() || is_recovery_copy(command);
}

bool is_cancellation(const commands::Command& command) {
  return get_change(command).change() == "cancel" || get_change(command).change() == "discard";
}

bool is_deletion(const commands::Command& command) {
  return is_cancellation(command) || command.recover_spool().step() == "remove-unidentified";
}

bool is_recovery_copy(const commands::Command& command) {
  const std::string& step = command.recover_spool().step();
  return step == "resend" || step == "export" || step == "send-unidentified";
}

bool is_spool_adoption(const commands::Command& command) { return command.recover_spool().step() == "adopt-spool"; }

const commands::SendFile* find_send_request(const commands::Command& command) {
  if (command.has_send_annotated_file()) return &command.send_annotated_file();
  return command.has_send_file() ? &command.send_file() : nullptr;
}

FileKey get_changed_key(const commands::Command& command) {
  return {get_change(command).tenant(), get_change(command).file_id()};
}

CommandResource get_file_resource(const FileKey& key) { return make_resource("transfers/" + key.tenant, key.file_id); }

CommandResource get_product_resource(const FileKey& product) {
  return make_resource("products/" + product.tenant, product.file_id);
}

CommandResource get_resource(const commands::Command& command) {
  if (is_cancellation(command)) return 0;
  if (command.has_change_transfer() || command.has_change_product())
    return get_file_resource({get_change(command).tenant(), command.change_transfer().file_id()});
  if (command.has_upload_file()) return make_resource("uploads", command.upload_file().name());
  if (command.has_remove_upload()) return make_resource("uploads", command.remove_upload().name());
  if (command.has_activate_software()) return make_resource("software");
  if (command.has_create_key() || command.has_install_certificate()) return make_resource("key");
  return command.has_change_settings() ? make_resource("settings") : 0;
}

bool have_common_state(CommandResource first, CommandResource second) {
  const bool has_all_items = (first & kItemMask) == 0 || (second & kItemMask) == 0;
  return first != 0 && (has_all_items ? (first ^ second) <= kItemMask : first == second);
}

std::string describe_command(const commands::Command& command) {
  using commands::Command;
  switch (command.action_case()) {
    case Command::kChangeTransfer:
    case Command::kChangeProduct: {
      const commands::ChangeTransfer& change = get_change(command);
      return fmt::format("{} {}{}/{}{}{}", change.change(), command.has_change_product() ? "product " : "",
                         change.tenant(), change.file_id(), change.priority().empty() ? "" : " ", change.priority());
    }
    case Command::kSendFile:
    case Command::kSendAnnotatedFile:
      return fmt::format("send {} for {}", find_send_request(command)->path(), find_send_request(command)->tenant());
    case Command::kRecoverSpool: {
      const commands::RecoverSpool& recovery = command.recover_spool();
      return recovery.step() + (recovery.name().empty() ? "" : ' ' + recovery.name()) +
             (recovery.tenant().empty() ? "" : " for " + recovery.tenant());
    }
    case Command::kFetchLogs:
      return "logs";
    case Command::kChangeSettings: {
      std::string text = "set";
      for (const auto& assignment : command.change_settings().assignments())
        text += fmt::format(" {}={}", assignment.key(), assignment.value());
      return text;
    }
    case Command::kCreateKey:
      return "create key";
    case Command::kInstallCertificate:
      return "install certificate";
    case Command::kUploadFile:
      return "upload " + command.upload_file().name();
    case Command::kListUploads:
      return "list-uploads";
    case Command::kRemoveUpload:
      return "remove-upload " + command.remove_upload().name();
    case Command::kActivateSoftware:
      return (command.activate_software().is_rollback() ? "roll-back " : "activate ") +
             command.activate_software().name();
    case Command::ACTION_NOT_SET:
      break;
  }
  return "an action of a later version";
}

std::string describe_copy_product(std::string_view product_id) {
  return fmt::format("{}{}{}", kProductSeparator, product_id.empty() ? "no product" : "product ", product_id);
}

bool may_be_in_product(const commands::Outcome& resend_outcome, std::string_view product_id) {
  const std::string& text = resend_outcome.text();
  return text.find(kProductSeparator) == std::string::npos || text.ends_with(describe_copy_product(product_id));
}

bool may_be_in_any_product(const commands::Outcome& resend_outcome) {
  // A product ID can itself end like the suffix for no product.
  const std::string& text = resend_outcome.text();
  return !text.ends_with(describe_copy_product("")) ||
         text.find(fmt::format("{}product ", kProductSeparator)) != std::string::npos;
}

Result<> validate_upload_name(const std::string& name) {
  RETURN_IF_ERROR(validate_file_name(name));
  if (!name.starts_with('.') && name.find('/') == std::string::npos) return {};
  return make_error(ErrorCode::InvalidArgument, "upload name {:?} must not start with '.' or contain '/'", name);
}

Result<> validate_activation(const commands::ActivateSoftware& activation) {
  constexpr std::uint32_t kMinMarginSeconds = 10;  // Two intervals between the copies of a command.
  constexpr std::uint32_t kMaxTimeoutSeconds = 86'400;
  const std::uint32_t timeout_s = activation.rollback_timeout_s();
  if (timeout_s <= kMaxTimeoutSeconds && timeout_s >= std::uint64_t{activation.soak_s()} + kMinMarginSeconds)
    return validate_upload_name(activation.name());
  return make_error(ErrorCode::InvalidArgument,
                    "the rollback timeout is {} s, expected {} s more than the soak time of {} s, and at most {} s",
                    timeout_s, kMinMarginSeconds, activation.soak_s(), kMaxTimeoutSeconds);
}

Result<> validate_upload(const commands::UploadFile& upload) {
  RETURN_IF_ERROR(validate_upload_name(upload.name()));
  if (upload.size() > kMaxUploadBytes || upload.sha256().size() != sizeof(Digest)) {
    return make_error(ErrorCode::InvalidArgument, "an upload needs a SHA-256 and has at most {} bytes; its size is {}",
                      kMaxUploadBytes, upload.size());
  }
  return {};
}

commands::Outcome to_outcome(const Result<std::string>& result) {
  commands::Outcome outcome;
  if (!result) outcome.set_error_code(static_cast<std::uint32_t>(result.error().code));
  outcome.set_text((result ? *result : result.error().message).substr(0, kMaxOutcomeTextBytes));
  return outcome;
}

Result<std::string> to_result(const commands::Outcome& outcome) {
  if (!outcome.has_error_code()) return outcome.text();
  const bool is_known = outcome.error_code() <= static_cast<std::uint32_t>(ErrorCode::UnsupportedFormat);
  return make_error(is_known ? static_cast<ErrorCode>(outcome.error_code()) : ErrorCode::Io, "{}", outcome.text());
}

commands::Reply sign_outcome(const Credentials& satellite, std::uint64_t command_id, commands::Outcome outcome) {
  outcome.set_command_id(command_id);
  commands::Reply reply;
  reply.set_command_id(command_id);
  reply.set_outcome(outcome.SerializeAsString());
  reply.set_signature(to_field(satellite.sign(SignaturePurpose::CommandResult, as_byte_view(reply.outcome()))));
  reply.set_certificate(to_field(satellite.get_certificate()));
  return reply;
}

Result<NodeIdentity> verify_reply_signer(const SignatureVerifier& verifier, const commands::Reply& reply) {
  return verifier.verify(SignaturePurpose::CommandResult, as_byte_view(reply.outcome()),
                         as_byte_view(reply.signature()), as_byte_view(reply.certificate()));
}

Result<commands::Outcome> verify_outcome(const SignatureVerifier& verifier, const commands::Reply& reply,
                                         std::string_view node_name, std::uint64_t command_id) {
  ASSIGN_OR_RETURN(const NodeIdentity signer, verify_reply_signer(verifier, reply));
  ASSIGN_OR_RETURN(auto outcome, parse_protobuf<commands::Outcome>(as_byte_view(reply.outcome())));
  if (signer.name == node_name && outcome.command_id() == command_id) return outcome;
  return make_error(ErrorCode::Unauthenticated, "{} signed the outcome of command {:016x}, expected {} and {:016x}",
                    signer.name, outcome.command_id(), node_name, command_id);
}

}  // namespace crossflow
