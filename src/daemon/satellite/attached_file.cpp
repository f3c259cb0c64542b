#include "daemon/satellite/attached_file.hpp"

#include <fcntl.h>

#include "api/file_identity.hpp"
#include "api/local_file.hpp"
#include "daemon/satellite/transfer_service.hpp"

namespace crossflow {
namespace {

/// A lease belongs to an open file, so the node needs one that it does not share with the client.
std::optional<FileReader> reopen_file(const FileReader& file) {
  Result<FileReader> reopened = FileReader::open(file.resolve_path(), O_NOFOLLOW | O_NONBLOCK);
  if (!reopened || FileIdentity::from_status(reopened->read_status()) != FileIdentity::from_status(file.read_status()))
    return std::nullopt;
  return std::move(*reopened);
}

}  // namespace

Result<SubmitResponse> submit_attached_file(TransferService& service, const HttpRequest& request,
                                            SubmitRequest submission, std::string_view mode) {
  if ((mode != "copy" && mode != "move") || request.body_bytes != 1) {
    return make_error(ErrorCode::InvalidArgument,
                      "descriptor is \"{}\"; expected copy or move, with a body of one byte", mode);
  }
  Result<FileReader> reader = FileReader::from_descriptor(
      FileDescriptor(fcntl(request.attached_descriptor, F_DUPFD_CLOEXEC, 0)), "the attached file");
  submission.size = reader ? reader->get_version().value_or(FileVersion{}).size : 0;
  if (submission.size < kMinAttachedFileBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "the request has no descriptor of a regular file of at least {} bytes", kMinAttachedFileBytes);
  }
  std::optional<FileReader> own_reader =
      mode == "move" && request.caller.has_node_privileges ? reopen_file(*reader) : std::nullopt;
  std::optional<GuardedFile> guard;
  if (own_reader) guard.emplace(*own_reader, [] { return WriterState::Unknown; });

  const auto check_progress = [&](std::uint64_t offset) -> Result<> {
    if (request.is_abandoned() || service.is_closed())
      return make_error(ErrorCode::Unavailable, "the client has left, or the node is shutting down");
    lseek(reader->get_descriptor(), static_cast<off_t>(offset), SEEK_SET);  // Shows the client the progress.
    if (std::uint8_t confirmation[1]; offset == submission.size) RETURN_IF_ERROR(request.body.read_bytes(confirmation));
    return {};
  };
  return LocalFile(*reader, check_progress, guard ? &*guard : nullptr).submit_contents([&](ContentReader& contents) {
    return service.submit_file(submission, contents);
  });
}

}  // namespace crossflow
