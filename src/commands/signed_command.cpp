#include "commands/signed_command.hpp"

#include "crypto/certificate_subject.hpp"
#include "fleet_documents/fleet_messages.hpp"
#include "fleet_documents/fleet_plan.hpp"
#include "fleet_documents/signed_document.hpp"
#include "storage/naming/names.hpp"

namespace crossflow {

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
  return VerifiedCommand{origin.document_id, std::move(origin.signer), std::move(command)};
}

bool is_long_running(const commands::Command& command) { return command.has_send_file() || command.has_upload_file(); }

std::string describe_command(const commands::Command& command) {
  using commands::Command;
  switch (command.action_case()) {
    case Command::kChangeTransfer: {
      const commands::ChangeTransfer& change = command.change_transfer();
      return fmt::format("{} {}/{}{}{}", change.change(), change.tenant(), change.file_id(),
                         change.priority().empty() ? "" : " ", change.priority());
    }
    case Command::kSendFile:
      return fmt::format("send {} for {}", command.send_file().path(), command.send_file().tenant());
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
    case Command::ACTION_NOT_SET:
      break;
  }
  return "an action of a later version";
}

Result<> validate_upload(const commands::UploadFile& upload) {
  RETURN_IF_ERROR(validate_file_name(upload.name()));
  if (upload.name().starts_with('.') || upload.name().find('/') != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, "upload name {:?} must not start with '.' or contain '/'",
                      upload.name());
  }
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

Result<commands::Outcome> verify_outcome(const SignatureVerifier& verifier, const commands::Reply& reply,
                                         std::string_view node_name, std::uint64_t command_id) {
  ASSIGN_OR_RETURN(const NodeIdentity signer,
                   verifier.verify(SignaturePurpose::CommandResult, as_byte_view(reply.outcome()),
                                   as_byte_view(reply.signature()), as_byte_view(reply.certificate())));
  ASSIGN_OR_RETURN(auto outcome, parse_protobuf<commands::Outcome>(as_byte_view(reply.outcome())));
  if (signer.name == node_name && outcome.command_id() == command_id) return outcome;
  return make_error(ErrorCode::Unauthenticated, "{} signed the outcome of command {:016x}, expected {} and {:016x}",
                    signer.name, outcome.command_id(), node_name, command_id);
}

}  // namespace crossflow
