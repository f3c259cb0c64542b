#include "client/transfer_export.hpp"

#include "crypto/sha256.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {
namespace {

Result<> copy_content(ApiClient& client, const TransferStatus& status, File& output) {
  Sha256 hash;
  std::uint64_t offset = 0;
  for (std::size_t length = kMaxContentReadBytes;;) {
    const Result<std::string> chunk = client.read_content(status.key, offset, length);
    if (!chunk && chunk.error().code == ErrorCode::Corrupt && length > 1) {
      length /= 2;  // Finds the end of a truncated copy.
      continue;
    }
    RETURN_IF_ERROR(chunk);
    if (chunk->empty()) break;
    RETURN_IF_ERROR(output.write_bytes(offset, as_byte_view(*chunk)));
    hash.update(as_byte_view(*chunk));
    offset += chunk->size();
  }
  const Digest sha256 = hash.finish();
  if (sha256 == status.content_hash) return {};
  return make_error(ErrorCode::Corrupt, "the spooled copy has SHA-256 {}, expected {}", to_hex(sha256),
                    to_hex(status.content_hash));
}

}  // namespace

Result<> export_transfer(ApiClient& client, const TransferStatus& status, const std::string& path) {
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(const bool exists, file_system.has_path(path));
  if (exists) return make_error(ErrorCode::AlreadyExists, "{} exists; give the path of a new file", path);
  const std::string partial_path = path + ".partial";
  ASSIGN_OR_RETURN(const auto output, file_system.open_file(partial_path, OpenMode::CreateExclusive));
  Result<> result = copy_content(client, status, *output);
  RETURN_IF_ERROR(output->sync_data());
  ASSIGN_OR_RETURN(const std::uint64_t size, output->get_size());
  if (result) {
    result = rename_without_replacing(partial_path, path);
    if (!result) result.error().message += fmt::format("; {} holds the verified copy", partial_path);
  } else if (size == 0) {
    RETURN_IF_ERROR(file_system.remove_path(partial_path));
  } else {
    result.error().message += fmt::format("; {} holds {} of {} bytes, unverified", partial_path, size, status.size);
  }
  RETURN_IF_ERROR(file_system.sync_directory(get_parent_path(path)));
  return result;
}

}  // namespace crossflow
