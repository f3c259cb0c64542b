#include "base/file_system/file_system.hpp"

#include <sys/mman.h>

#include "base/file_system/atomic_file_writer.hpp"

namespace crossflow {

AlignedBuffer::AlignedBuffer(std::size_t size, PageSize page_size)
    : bytes_(nullptr, {static_cast<std::align_val_t>(page_size)}), size_(size) {
  bytes_.reset(static_cast<std::uint8_t*>(::operator new(size, bytes_.get_deleter().alignment)));
  if (page_size == PageSize::Huge) ::madvise(bytes_.get(), size, MADV_HUGEPAGE);  // A hint, so a failure is harmless.
}

Result<> File::erase_range(std::uint64_t offset, std::uint64_t length) {
  ASSIGN_OR_RETURN(const std::uint64_t size, get_size());
  return offset < size ? write_bytes(offset, Bytes(std::min(length, size - offset))) : Result<>();
}

std::string get_parent_path(const std::string& path) {
  const std::size_t separator = path.rfind('/', path.find_last_not_of('/'));
  if (separator == std::string::npos) return ".";
  return separator == 0 ? "/" : path.substr(0, separator);
}

Result<> ignore_error(ErrorCode code, Result<> result) {
  if (!result && result.error().code == code) return {};
  return result;
}

Result<> create_durable_directory(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, file_system.create_directory(path)));
  return file_system.sync_directory(get_parent_path(path));
}

Result<> create_directories(FileSystem& file_system, const std::string& path) {
  if (path == "/" || path == ".") return {};
  const std::string parent_path = get_parent_path(path);
  RETURN_IF_ERROR(create_directories(file_system, parent_path));
  ASSIGN_OR_RETURN(const bool exists, file_system.has_path(path));
  if (!exists) return create_durable_directory(file_system, path);
  // A killed process may have left the entry unsynced, unless the parent is one that this user cannot sync.
  return ignore_error(ErrorCode::Unavailable, file_system.sync_directory(parent_path));
}

Result<> remove_tree(FileSystem& file_system, const std::string& path) {
  Result<> result = file_system.remove_path(path);
  if (!result && result.error().code == ErrorCode::AlreadyExists) {
    result = file_system.list_directory(path).and_then([&](const std::vector<std::string>& names) -> Result<> {
      for (const std::string& name : names) RETURN_IF_ERROR(remove_tree(file_system, path + "/" + name));
      return file_system.remove_path(path);
    });
  }
  return ignore_error(ErrorCode::NotFound, std::move(result));
}

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::Read));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  Bytes contents(size);
  RETURN_IF_ERROR(file->read_bytes(0, contents));
  return contents;
}

Result<> replace_file(FileSystem& file_system, const std::string& path, ByteView contents) {
  ASSIGN_OR_RETURN(auto writer, AtomicFileWriter::create(file_system, path + ".tmp", OpenMode::Create));
  RETURN_IF_ERROR(writer.append_bytes(contents));
  return std::move(writer).commit_file(path);
}

}  // namespace crossflow
