#include "api/common/file_reader.hpp"

#include <fcntl.h>

#include <filesystem>

namespace crossflow {
namespace {

/// Returns true for a file of /proc or /sys, whose size does not describe its contents.
bool has_generated_contents(int descriptor, const struct stat& status) {
  if (status.st_blocks > 0) return false;
  std::uint8_t last_byte = 0;
  const ssize_t count = pread(descriptor, &last_byte, 1, std::max<off_t>(status.st_size - 1, 0));
  struct stat later_status{};  // An ordinary file can have changed its size meanwhile.
  return (count == 0) != (status.st_size == 0) && fstat(descriptor, &later_status) == 0 &&
         FileVersion::from_status(later_status) == FileVersion::from_status(status);
}

}  // namespace

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

std::string format_file_version(const struct stat& status) {
  return fmt::format("{}:{}:{}", status.st_dev, status.st_ino, to_duration(status.st_mtim).count());
}

Result<Digest> hash_contents(ContentReader& contents) {
  Sha256 hash;
  Bytes buffer(256 << 10);
  while (true) {
    ASSIGN_OR_RETURN(const std::size_t count, contents.read_bytes(buffer));
    if (count == 0) return hash.finish();
    hash.update(ByteView(buffer).first(count));
  }
}

FileVersion FileVersion::from_status(const struct stat& status) {
  return {status.st_ino, static_cast<std::uint64_t>(status.st_size), to_duration(status.st_mtim)};
}

Result<FileReader> FileReader::open(const std::string& path, int extra_flags) {
  return from_descriptor(FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | extra_flags)), path);
}

Result<FileReader> FileReader::from_descriptor(FileDescriptor descriptor, const std::string& path) {
  struct stat status{};
  if (!descriptor || fstat(descriptor.get(), &status) != 0) {
    return make_errno_error(ErrorCode::InvalidArgument, "cannot open {}", path);
  }
  const bool has_size = S_ISREG(status.st_mode) && !has_generated_contents(descriptor.get(), status);
  return FileReader(path, std::move(descriptor),
                    has_size ? std::optional(FileVersion::from_status(status)) : std::nullopt);
}

Result<FileReader> FileReader::open_standard_input() {
  ASSIGN_OR_RETURN(FileReader reader, from_descriptor(FileDescriptor(dup(STDIN_FILENO)), "standard input"));
  if (const off_t offset = lseek(STDIN_FILENO, 0, SEEK_CUR); reader.version_ && offset > 0)
    reader.offset_ = reader.start_offset_ = std::min(static_cast<std::uint64_t>(offset), reader.version_->size);
  return reader;
}

FileReader::FileReader(std::string path, FileDescriptor descriptor, std::optional<FileVersion> version)
    : path_(std::move(path)), descriptor_(std::move(descriptor)), version_(version) {}

Result<std::size_t> FileReader::read_bytes(MutableByteView buffer) {
  if (is_at_end()) return 0;
  // Another process can share the file offset.
  const ssize_t count =
      TEMP_FAILURE_RETRY(version_ ? pread(descriptor_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset_))
                                  : read(descriptor_.get(), buffer.data(), buffer.size()));
  if (count < 0) return make_errno_error(ErrorCode::Io, "cannot read {}", path_);
  offset_ += static_cast<std::uint64_t>(count);
  if (read_hash_) read_hash_->update(buffer.first(static_cast<std::size_t>(count)));
  if (version_ && (count == 0 || offset_ >= version_->size)) {
    ASSIGN_OR_RETURN(const bool is_unchanged, has_same_contents());
    if (!is_unchanged) return make_error(ErrorCode::Conflict, "{} changed while it was read", path_);
  }
  return static_cast<std::size_t>(count);
}

Result<bool> FileReader::has_same_contents() {
  if (!is_at_end() || has_changed()) return false;
  if (!read_hash_) return true;
  FileReader second_reader(path_, FileDescriptor(fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)), version_);
  second_reader.offset_ = start_offset_;
  ASSIGN_OR_RETURN(const Digest second_hash, hash_contents(second_reader));
  return second_hash == read_hash_->finish();
}

std::string FileReader::resolve_path() const {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::read_symlink(get_descriptor_path(descriptor_.get()), error);
  return error ? std::filesystem::canonical(path_, error) : resolved;
}

struct stat FileReader::read_status() const {
  struct stat status{};
  fstat(descriptor_.get(), &status);
  return status;
}

bool FileReader::rewind_contents() {
  if (version_) offset_ = start_offset_;
  if (read_hash_) read_hash_.emplace();
  return offset_ == start_offset_;
}

}  // namespace crossflow
