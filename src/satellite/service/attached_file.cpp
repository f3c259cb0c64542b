#include "satellite/service/attached_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "api/common/file_identity.hpp"
#include "api/common/local_file.hpp"
#include "api/common/protected_files.hpp"
#include "satellite/service/transfer_service.hpp"

namespace crossflow {
namespace {

/// A lease belongs to an open file, so the node needs one that it does not share with the client. Returns
/// nullopt also for a file that the node must not rename, such as one that an earlier move has put into a spool.
std::optional<FileReader> reopen_file(const FileReader& file, ProtectedFiles& protected_files) {
  Result<FileReader> reopened = FileReader::open(file.resolve_path(), O_NOFOLLOW | O_NONBLOCK);
  if (!reopened ||
      FileIdentity::from_status(reopened->read_status()) != FileIdentity::from_status(file.read_status()) ||
      !protected_files.check_sendable(*reopened))
    return std::nullopt;
  return std::move(*reopened);
}

/// No signal ends a read that a FUSE server has received, so the node could neither stop nor be killed.
bool may_be_fuse_file(int descriptor) {
  struct statfs volume{};
  return fstatfs(descriptor, &volume) == 0 ? volume.f_type == FUSE_SUPER_MAGIC : errno != EBADF;
}

}  // namespace

Result<SubmitResponse> submit_attached_file(TransferService& service, ProtectedFiles& protected_files,
                                            const HttpRequest& request, SubmitRequest submission,
                                            std::string_view mode) {
  if ((mode != "copy" && mode != "move") || request.body_bytes != 1) {
    return make_error(ErrorCode::InvalidArgument,
                      "descriptor is \"{}\"; expected copy or move, with a body of one byte", mode);
  }
  if (may_be_fuse_file(request.attached_descriptor))
    return make_error(ErrorCode::InvalidArgument, "the attached file can be on a FUSE volume; send it as the body");
  Result<FileReader> reader = FileReader::from_descriptor(
      FileDescriptor(fcntl(request.attached_descriptor, F_DUPFD_CLOEXEC, 0)), "the attached file");
  submission.size = reader ? reader->get_version().value_or(FileVersion{}).size : 0;
  // The files of /proc and /sys have no blocks.
  const bool is_stored_move = mode == "move" && submission.size > 0U && reader->read_status().st_blocks > 0;
  if (submission.size < kMinAttachedFileBytes && !is_stored_move) {
    return make_error(ErrorCode::InvalidArgument,
                      "the request has no descriptor of a regular file of at least {} bytes", kMinAttachedFileBytes);
  }
  std::optional<FileReader> own_reader =
      mode == "move" && request.caller.has_node_privileges ? reopen_file(*reader, protected_files) : std::nullopt;
  std::optional<GuardedFile> guard;
  if (own_reader) guard.emplace(*own_reader);

  const auto check_progress = [&](std::uint64_t offset) -> Result<> {
    if (request.is_abandoned() || service.is_closed())
      return make_error(ErrorCode::Unavailable, "the client has left, or the node is shutting down");
    lseek(reader->get_descriptor(), static_cast<off_t>(offset), SEEK_SET);  // Shows the client the progress.
    if (std::uint8_t confirmation[1]; offset == submission.size) RETURN_IF_ERROR(request.body.read_bytes(confirmation));
    return {};
  };
  LocalFile file(*reader, check_progress, guard ? &*guard : nullptr);
  // The owner of a file can fill its volume anyway, so a false statement gains nothing.
  if (mode == "move" && (request.caller.is_operator || request.caller.user_id == reader->read_status().st_uid))
    file.expect_removal();
  return file.submit_contents([&](ContentReader& contents) { return service.submit_file(submission, contents); });
}

}  // namespace crossflow
