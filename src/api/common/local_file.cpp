#include "api/common/local_file.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>

#include "api/common/file_identity.hpp"

namespace crossflow {
namespace {

/// A rename works only within one mount and, on Btrfs, one subvolume.
std::optional<std::array<std::uint64_t, 3>> find_volume(int directory, const char* path) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH, STATX_MNT_ID, &status) != 0 || (status.stx_mask & STATX_MNT_ID) == 0)
    return std::nullopt;
  return {{status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor}};
}

bool has_space_for_copy(const FileReader& reader) {
  constexpr std::uint64_t kEntryBytes = 1 << 20;  // More than the spool writes besides the contents.
  struct statvfs volume{};
  return fstatvfs(reader.get_descriptor(), &volume) != 0 ||
         volume.f_bavail * volume.f_frsize >= static_cast<std::uint64_t>(reader.read_status().st_size) + kEntryBytes;
}

}  // namespace

Result<SubmitResponse> LocalFile::submit_contents(const std::function<Result<SubmitResponse>(ContentReader&)>& submit) {
  Result<SubmitResponse> response = submit(*this);
  if (!is_moving_ || movable_file_ != nullptr) return response;
  is_moving_ = false;
  reader_.rewind_contents();
  return submit(*this);
}

Result<std::size_t> LocalFile::read_bytes(MutableByteView buffer) {
  FileReader& source = clone_ ? *clone_ : reader_;
  const auto offset = static_cast<off_t>(source.get_offset());
  ASSIGN_OR_RETURN(const std::size_t count, source.read_bytes(buffer));
  // The producer need not have synced the file.
  if (is_moving_) sync_file_range(reader_.get_descriptor(), offset, static_cast<off_t>(count), SYNC_FILE_RANGE_WRITE);
  RETURN_IF_ERROR(check_progress_(source.get_offset()));
  return count;
}

bool LocalFile::clone_file(const std::string& path) {
  FileDescriptor clone(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!clone || ioctl(clone.get(), FICLONE, reader_.get_descriptor()) != 0 || reader_.has_changed()) return false;
  if (Result<FileReader> reader = FileReader::from_descriptor(std::move(clone), path))
    clone_.emplace(std::move(*reader));
  return clone_.has_value();
}

bool LocalFile::is_removed_from_volume(const std::string& directory) const {
  return is_removed_ && find_file_identity(directory).value_or(FileIdentity{}).device == reader_.read_status().st_dev;
}

std::optional<std::string> LocalFile::prepare_move(const std::string& directory) {
  if (movable_file_ == nullptr) return std::nullopt;
  // A client's descriptor belongs to a mount of the client's namespace.
  const auto volume = find_volume(movable_file_->get_descriptor(), "");
  allows_other_owner_ = geteuid() == 0 && !has_space_for_copy(reader_);
  is_moving_ = is_exclusive() && volume && volume == find_volume(AT_FDCWD, directory.c_str()) &&
               movable_file_->check_finished() && movable_file_->check_removable();
  return is_moving_ ? std::optional(get_descriptor_path(reader_.get_descriptor())) : std::nullopt;
}

Result<> LocalFile::move_file(const std::string& path) {
  Result<> result = is_exclusive() ? movable_file_->move_file(path)
                                   : make_error(ErrorCode::Io, "{} has a new link or owner", reader_.get_path());
  if (!result && result.error().code != ErrorCode::Conflict && result.error().code != ErrorCode::NoSpace)
    movable_file_ = nullptr;
  return result;
}

bool LocalFile::is_exclusive() const {
  const struct stat status = reader_.read_status();
  return status.st_nlink == 1 && (status.st_uid == geteuid() || allows_other_owner_);
}

}  // namespace crossflow
