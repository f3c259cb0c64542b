#include "ground/ledger/store_backends/store_origin.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <tuple>

#include "base/core/field_parser.hpp"
#include "base/file_system/path_attributes.hpp"

namespace crossflow {
namespace {

/// Bounds the time from the start of a store's first session until its creation of `format`.
constexpr std::uint64_t kMaxFormatDelayMs = 10'000;

/// Judges a store without the record `origin`, as that of an earlier version, by the times of its record `format`.
Result<bool> has_copied_format(FileSystem& file_system, const std::string& state_path) {
  const std::string path = state_path + "/format";
  ASSIGN_OR_RETURN(const bool has_copied_time, has_copied_modification_time(path));
  if (has_copied_time) return true;
  ASSIGN_OR_RETURN(const std::uint64_t creation_time_ms, read_creation_time_ms(path));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(fmt::format("{}/{}", state_path, kHistoryArea)));
  return has_chain_before_format(names, creation_time_ms);
}

}  // namespace

bool has_chain_before_format(std::span<const std::string> names, std::uint64_t format_time_ms) {
  // The name of a history chain begins with the start time of its session, which no restore changes.
  return std::ranges::any_of(names, [&](std::string_view name) {
    std::uint64_t start_time_ms = 0;
    // An earlier version could start a session before it had read the clock.
    return take_number(name, '-', start_time_ms) && start_time_ms > kMaxFormatDelayMs &&
           start_time_ms + kMaxFormatDelayMs < format_time_ms;
  });
}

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

void StoreOrigin::update_modification_time() {
  if (&file_system_ != &get_posix_file_system()) return;
  // The times of `format` are evidence until `origin` exists, so they change only after it.
  for (const char* key : {kOriginKey, "format"}) {
    if (::utimensat(AT_FDCWD, (state_path_ + "/" + key).c_str(), nullptr, AT_SYMLINK_NOFOLLOW) != 0) return;
  }
}

Result<> StoreOrigin::create_record(const std::string& path) {
  const Result<bool> is_copy = has_copied_format(file_system_, state_path_);
  if (!is_copy && is_copy.error().code != ErrorCode::NotFound) return tl::make_unexpected(is_copy.error());
  const std::string temporary_path = fmt::format("{}/{}/origin_{}", state_path_, kTemporaryArea, names_.draw_name());
  RETURN_IF_ERROR(create_durable_directory(file_system_, get_parent_path(temporary_path)));
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(temporary_path, OpenMode::CreateExclusive));
  const Result<> result = read_inode_identity(temporary_path).and_then([&](const std::string& identity) -> Result<> {
    RETURN_IF_ERROR(file->allow_all_readers());
    RETURN_IF_ERROR(inherit_directory_owner(file_system_, temporary_path));  // Only its owner can update its times.
    RETURN_IF_ERROR(file->write_bytes(0, as_byte_view(is_copy.value_or(false) ? kCopyText : identity)));
    RETURN_IF_ERROR(file->sync_data());
    return ignore_error(ErrorCode::AlreadyExists, file_system_.link_file(temporary_path, path));
  });
  std::ignore = file_system_.remove_path(temporary_path);
  RETURN_IF_ERROR(result);
  return file_system_.sync_directory(state_path_);
}

}  // namespace crossflow
