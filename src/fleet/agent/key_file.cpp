#include "fleet/agent/key_file.hpp"

#include "base/crypto/sha256.hpp"

namespace crossflow {

Result<Bytes> read_key_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const Bytes file, read_whole_file(file_system, path));
  const ByteView contents = ByteView(file).first(file.size() - std::min(file.size(), sizeof(Digest)));
  if (std::ranges::equal(compute_sha256(contents), ByteView(file).subspan(contents.size()))) return to_bytes(contents);
  return make_error(ErrorCode::Corrupt, "{} does not match its SHA-256", path);
}

Result<> write_key_file(FileSystem& file_system, const std::string& path, Bytes contents) {
  const std::string directory = get_parent_path(path);
  RETURN_IF_ERROR(create_directories(file_system, get_parent_path(directory)));
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system.create_private_directory(directory)));
  RETURN_IF_ERROR(file_system.sync_directory(get_parent_path(directory)));
  std::ranges::copy(compute_sha256(contents), std::back_inserter(contents));
  return replace_file(file_system, path, contents);
}

}  // namespace crossflow
