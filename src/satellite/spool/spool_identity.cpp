#include "satellite/spool/spool_identity.hpp"

#include <algorithm>
#include <tuple>

#include "satellite/spool/pack_store.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kFormatPrefix = "format-";
constexpr std::string_view kIdentityPrefix = "format-2.id-";

/// The ID is repeated, so that a damaged binding is not taken for that of another spool.
std::string format_binding(std::uint64_t id) { return fmt::format("{0}\n{0}\n", format_spool_name(id)); }

/// Returns the ID that the spool has or must get.
Result<std::uint64_t> select_spool_id(FileSystem& file_system, const SpoolSettings& settings,
                                      std::optional<std::uint64_t> bound_id) {
  ASSIGN_OR_RETURN(const std::vector<std::uint64_t> ids, list_spool_ids(file_system, settings.directory));
  ASSIGN_OR_RETURN(const bool has_content, file_system.has_path(get_spool_content_directory(settings.directory)));
  // A spool of format 1 has no ID, and neither has one whose identity file was removed.
  const bool is_unnamed_spool = ids.empty() && has_content;
  if (bound_id && !is_unnamed_spool && std::ranges::count(ids, *bound_id) == 0) {
    return make_error(ErrorCode::Unavailable,
                      "{} holds {}, but {} names spool {}; mount its volume, or run `crossflow spool adopt` or "
                      "`crossflow fleet adopt-spool` to continue without its files",
                      settings.directory, ids.empty() ? "no spool" : "spool " + format_spool_name(ids.front()),
                      *settings.binding_path, format_spool_name(*bound_id));
  }
  return bound_id.value_or(ids.empty() ? Random(settings.seed)() | 1 : ids.front());
}

}  // namespace

Result<std::vector<std::uint64_t>> list_spool_ids(FileSystem& file_system, const std::string& directory) {
  Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names && names.error().code == ErrorCode::NotFound) names.emplace();
  RETURN_IF_ERROR(names);
  std::vector<std::uint64_t> ids;
  for (const std::string_view name : *names) {
    if (name.starts_with(kIdentityPrefix)) {
      if (const auto id = parse_spool_name(name.substr(kIdentityPrefix.size()))) ids.push_back(*id);
    } else if (name.starts_with(kFormatPrefix)) {
      return make_error(ErrorCode::UnsupportedFormat, "{} has spool format version {}, expected 2", directory,
                        name.substr(0, name.find('.')).substr(kFormatPrefix.size()));
    }
  }
  return ids;
}

Result<std::optional<std::uint64_t>> read_spool_binding(FileSystem& file_system,
                                                        const std::optional<std::string>& path) {
  const Result<Bytes> contents = path ? read_whole_file(file_system, *path) : Bytes();
  if (!contents && contents.error().code == ErrorCode::NotFound) return std::nullopt;
  RETURN_IF_ERROR(contents);
  const std::string_view text = as_string_view(*contents);
  const std::optional<std::uint64_t> id = parse_spool_name(text.substr(0, text.find('\n')));
  return id && text == format_binding(*id) ? id : std::nullopt;
}

Result<SpoolClaim> claim_spool(FileSystem& file_system, const SpoolSettings& settings) {
  ASSIGN_OR_RETURN(const auto bound_id, read_spool_binding(file_system, settings.binding_path));
  ASSIGN_OR_RETURN(const std::uint64_t id, select_spool_id(file_system, settings, bound_id));
  RETURN_IF_ERROR(create_directories(file_system, get_spool_content_directory(settings.directory)));
  SpoolClaim claim{.identity_path = fmt::format("{}/{}{}", settings.directory, kIdentityPrefix, format_spool_name(id)),
                   .id = id};
  ASSIGN_OR_RETURN(claim.lock, file_system.open_file(get_spool_lock_path(settings.directory), OpenMode::Lock));
  // A spool of format 1 must open on a full volume, because only its deliveries free space.
  RETURN_IF_ERROR(ignore_error(ErrorCode::NoSpace, write_spool_identity(file_system, settings, claim)));
  return claim;
}

Result<> write_spool_identity(FileSystem& file_system, const SpoolSettings& settings, SpoolClaim& claim) {
  if (claim.has_identity) return {};
  ASSIGN_OR_RETURN(const auto bound_id, read_spool_binding(file_system, settings.binding_path));
  const std::string binding = format_binding(claim.id);
  ASSIGN_OR_RETURN(const bool has_identity, file_system.has_path(claim.identity_path));
  RETURN_IF_ERROR(has_identity ? file_system.sync_directory(settings.directory)
                               : replace_file(file_system, claim.identity_path, as_byte_view(binding)));
  claim.has_identity = true;
  // A full state directory must not keep the spool from draining. The next start tries again.
  if (settings.binding_path && !bound_id)
    std::ignore = replace_file(file_system, *settings.binding_path, as_byte_view(binding));
  return {};
}

Result<> check_spool_claim(FileSystem& file_system, const std::string& directory, const SpoolClaim& claim) {
  for (const std::string& path : {claim.identity_path, get_spool_content_directory(directory)}) {
    ASSIGN_OR_RETURN(const bool exists, file_system.has_path(path));
    if (!exists && (claim.has_identity || path != claim.identity_path))
      return make_error(ErrorCode::Unavailable, "{} has disappeared; mount its volume again, or restart the node",
                        path);
  }
  // The path conflicts with claim.lock exactly while it names the same file.
  const auto lock = file_system.open_file(get_spool_lock_path(directory), OpenMode::Lock);
  if (!lock) return ignore_error(ErrorCode::Conflict, tl::make_unexpected(lock.error()));
  return make_error(ErrorCode::Unavailable, "{} was replaced or mounted again, so the node must load it again",
                    directory);
}

std::string get_spool_lock_path(const std::string& spool_directory) { return spool_directory + "/lock"; }

}  // namespace crossflow
