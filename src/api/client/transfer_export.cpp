#include "api/client/transfer_export.hpp"

#include "base/crypto/sha256.hpp"
#include "base/file_system/damaged_file_reader.hpp"
#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

Result<> copy_content(ApiClient& client, const TransferStatus& status, File& output) {
  RETURN_IF_ERROR(client.read_content(status.key, 0, 0));  // Checks the state even for an empty file.
  DamagedFileReader reader(status.size, [&](std::uint64_t offset, MutableByteView buffer) -> Result<> {
    ASSIGN_OR_RETURN(const std::string chunk, client.read_content(status.key, offset, buffer.size()));
    if (chunk.size() != buffer.size()) {
      return make_error(ErrorCode::Io, "the node returned {} bytes at offset {}, expected {}", chunk.size(), offset,
                        buffer.size());
    }
    std::ranges::copy(as_byte_view(chunk), buffer.begin());
    return {};
  });
  Sha256 hash;
  Bytes buffer(kMaxContentReadBytes);
  for (std::uint64_t offset = 0;;) {
    ASSIGN_OR_RETURN(const std::size_t byte_count, reader.read_bytes(buffer));
    if (byte_count == 0) break;
    const ByteView chunk = ByteView(buffer).first(byte_count);
    RETURN_IF_ERROR(output.write_bytes(offset, chunk));
    hash.update(chunk);
    offset += byte_count;
  }
  const Digest sha256 = hash.finish();
  if (sha256 == status.content_hash) return {};
  if (reader.get_unreadable_bytes() > 0) {
    return make_error(ErrorCode::Corrupt, "{} bytes of the spooled copy are unreadable, and were replaced by zeros",
                      reader.get_unreadable_bytes());
  }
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
