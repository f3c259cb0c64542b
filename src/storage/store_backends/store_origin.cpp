#include "storage/store_backends/store_origin.hpp"

#include <tuple>

#include "storage/file_system/path_attributes.hpp"

namespace crossflow {
namespace {

constexpr const char* kOriginKey = "origin";
/// Matches no inode.
constexpr const char* kCopyText = "copy\n";

}  // namespace

Result<> mark_store_as_copy(StoreBackend& backend) { return backend.replace_record(kOriginKey, kCopyText); }

Result<std::string> StoreOrigin::read_copy_id() {
  if (&file_system_ != &get_posix_file_system()) return "";
  const std::string path = state_path_ + "/" + kOriginKey;
  ASSIGN_OR_RETURN(const bool exists, file_system_.has_path(path));
  if (!exists) RETURN_IF_ERROR(create_record(path));
  ASSIGN_OR_RETURN(const Bytes text, read_whole_file(file_system_, path));
  ASSIGN_OR_RETURN(const std::string identity, read_inode_identity(path));
  return as_string_view(text) == identity ? "" : identity;
}

Result<> StoreOrigin::create_record(const std::string& path) {
  // The backup of an earlier version's store has no record `origin`.
  const Result<bool> is_copy = has_copied_modification_time(state_path_ + "/format");
  if (!is_copy && is_copy.error().code != ErrorCode::NotFound) return tl::make_unexpected(is_copy.error());
  const std::string temporary_path = fmt::format("{}/{}/origin_{}", state_path_, kTemporaryArea, names_.draw_name());
  RETURN_IF_ERROR(create_durable_directory(file_system_, get_parent_path(temporary_path)));
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(temporary_path, OpenMode::CreateExclusive));
  const Result<> result = read_inode_identity(temporary_path).and_then([&](const std::string& identity) -> Result<> {
    RETURN_IF_ERROR(file->allow_all_readers());
    RETURN_IF_ERROR(file->write_bytes(0, as_byte_view(is_copy.value_or(false) ? kCopyText : identity)));
    RETURN_IF_ERROR(file->sync_data());
    return ignore_error(ErrorCode::AlreadyExists, file_system_.link_file(temporary_path, path));
  });
  std::ignore = file_system_.remove_path(temporary_path);
  RETURN_IF_ERROR(result);
  return file_system_.sync_directory(state_path_);
}

}  // namespace crossflow
