#include "satellite/service/send_action.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <sstream>

#include "api/common/guarded_file.hpp"
#include "api/common/protected_files.hpp"
#include "daemon/configuration/configuration.hpp"
#include "fleet/documents/signed_document.hpp"
#include "satellite/service/change_actions.hpp"
#include "satellite/service/transfer_service.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxDirectoryFileCount = 10'000;

/// Returns `path` relative to the allowed directory that contains it.
Result<std::string> find_allowed_name(const CommandResources& resources, const std::filesystem::path& path) {
  std::vector<std::string> descriptions;
  for (const auto& configured : resources.send_directories) {
    const Result<std::string> directory = configured->resolve_path();
    if (directory && is_within_directory(path, *directory)) return path.lexically_relative(*directory).string();
    descriptions.emplace_back(directory ? *directory : directory.error().message);
  }
  return make_error(ErrorCode::InvalidArgument, "the path does not lead into any of operations.send_directories: [{}]",
                    fmt::join(descriptions, ", "));
}

/// Sets `name` to the file's path relative to its allowed directory.
Result<FileReader> open_sendable_file(const CommandResources& resources, const std::string& path, std::string& name) {
  RETURN_IF_ERROR(find_allowed_name(resources, resolve_links(path)));
  ASSIGN_OR_RETURN(FileReader file, FileReader::open(path, O_NONBLOCK));
  if (!file.get_version()) return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", path);
  // The open file decides, because a link may have been replaced since the first check.
  ASSIGN_OR_RETURN(name, find_allowed_name(resources, file.resolve_path()));
  RETURN_IF_ERROR(resources.protected_files.check_sendable(file));
  return file;
}

Result<std::string> send_file(const CommandResources& resources, const std::string& path, SubmitRequest submission) {
  std::string name;
  ASSIGN_OR_RETURN(FileReader file, open_sendable_file(resources, path, name));
  if (submission.name.empty()) submission.name = name;
  submission.size = file.get_version()->size;
  RETURN_IF_ERROR(resources.transfers.match_failed_transfer(submission));
  GuardedFile guarded_file(file, [] { return WriterState::Unknown; });
  RETURN_IF_ERROR(guarded_file.check_finished());
  ObservedReader contents(guarded_file, [&](ByteView /*bytes*/) {
    return resources.tasks.is_closed() ? make_error(ErrorCode::Unavailable, "the node is shutting down") : Result<>();
  });
  ASSIGN_OR_RETURN(const SubmitResponse response, resources.transfers.submit_file(submission, contents));
  return describe_transfer(response.status);
}

/// Returns everything below `directory` that is no directory.
Result<std::set<std::string>> list_product_files(const std::string& directory) {
  std::set<std::string> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end && paths.size() <= kMaxDirectoryFileCount; entry.increment(error)) {
    if (std::error_code ignored; !std::filesystem::is_directory(entry->symlink_status(ignored)))
      paths.insert(entry->path());
  }
  if (error) return make_error(ErrorCode::Io, "cannot list {}: {}", directory, error.message());
  if (!paths.empty() && paths.size() <= kMaxDirectoryFileCount) return paths;
  return make_error(ErrorCode::InvalidArgument, "{} must contain 1 to {} files", directory, kMaxDirectoryFileCount);
}

std::string get_member_id(const std::string& product_id, const std::string& path) {
  return format_short_hash(compute_short_hash(as_byte_view(product_id))) +
         format_short_hash(compute_short_hash(as_byte_view(path)));
}

/// The file has the file IDs of an incomplete product, one on each line.
std::string get_listing_path(const CommandResources& resources, const FileKey& product) {
  return fmt::format("{}/product-{:016x}.1", resources.configuration.state_directory,
                     compute_short_hash(as_byte_view(product.tenant + '/' + product.file_id)));
}

/// Returns the IDs of the files with which the product started. Without an intact listing, `present_ids` qualify only
/// if they fit into `file_count` together with `sent_ids`.
std::set<std::string> load_member_ids(const std::string& listing_path, std::uint64_t file_count,
                                      const std::set<std::string>& sent_ids, std::set<std::string> present_ids) {
  const Bytes listing = read_whole_file(get_posix_file_system(), listing_path).value_or(Bytes());
  std::istringstream lines{std::string(as_string_view(listing))};
  std::set<std::string> listed_ids;
  for (std::string id; std::getline(lines, id);) listed_ids.insert(id);
  if (listed_ids.size() == file_count) return listed_ids;
  present_ids.insert(sent_ids.begin(), sent_ids.end());
  return present_ids.size() <= file_count ? present_ids : sent_ids;
}

/// Starts a product only if all of its files can be opened, and then sends as many as it can.
Result<std::string> send_directory(const CommandResources& resources, const CommandAttempt& attempt,
                                   SubmitRequest submission) {
  const std::string& directory = find_send_request(attempt.command.body)->path();
  const std::string product_id = *submission.file_id;
  RETURN_IF_ERROR(find_allowed_name(resources, resolve_links(directory)));
  ASSIGN_OR_RETURN(std::set<std::string> paths, list_product_files(directory));
  ASSIGN_OR_RETURN(const auto members, list_product_transfers(resources.transfers, {submission.tenant, product_id}));
  std::uint64_t file_count = paths.size();
  const std::string listing_path = get_listing_path(resources, {submission.tenant, product_id});
  FileSystem& file_system = get_posix_file_system();
  std::set<std::string> member_ids;
  for (const std::string& path : paths) member_ids.insert(get_member_id(product_id, path));
  std::set<std::string> sent_ids;
  for (const TransferReport& member : members) sent_ids.insert(member.status.key.file_id);
  if (members.empty()) {
    for (const std::string& path : paths) {
      std::string name;
      if (const auto file = open_sendable_file(resources, path, name); !file)
        return make_error(file.error().code, "nothing was sent, because of {:?}: {}", path, file.error().message);
    }
    // A full state volume must not prevent the command.
    const std::string listing = fmt::to_string(fmt::join(member_ids, "\n"));
    if (!replace_file(file_system, listing_path, as_byte_view(listing)))
      std::ignore = file_system.remove_path(listing_path);
  } else {
    file_count = members.back().status.product.file_count;
    member_ids = load_member_ids(listing_path, file_count, sent_ids, member_ids);
    // A resent copy replaces a member, so it does not count.
    std::erase_if(sent_ids, [&](const std::string& id) { return !member_ids.contains(id); });
  }
  submission.metadata[kProductIdKey] = product_id;
  submission.metadata[kProductFileCountKey] = std::to_string(file_count);
  std::vector<std::string> added_paths;
  Result<> first_failure;
  for (const std::string& path : paths) {
    submission.file_id = get_member_id(product_id, path);
    if (!member_ids.contains(*submission.file_id)) {
      added_paths.push_back(path);
      continue;
    }
    const Result<std::string> sent = send_file(resources, path, submission);
    if (sent) sent_ids.insert(*submission.file_id);
    if (!sent && sent.error().code == ErrorCode::Unavailable) RETURN_IF_ERROR(sent);
    if (!sent && first_failure) {
      first_failure = make_error(sent.error().code, "product {}/{} lacks {:?}: {}", submission.tenant, product_id, path,
                                 sent.error().message);
    }
  }
  RETURN_IF_ERROR(first_failure);
  std::string text = fmt::format("product {}/{} has {} files", submission.tenant, product_id, file_count);
  if (sent_ids.size() < file_count)
    return make_error(ErrorCode::NotFound, "{}, of which {} have left {} or cannot be identified in it", text,
                      file_count - sent_ids.size(), directory);
  std::ignore = file_system.remove_path(listing_path);
  if (added_paths.empty()) return text;
  text += fmt::format(", and omits {} that appeared after its start: {}", added_paths.size(), added_paths);
  if (attempt.is_resumed) return text;
  return make_error(ErrorCode::Conflict, "{}", text);
}

}  // namespace

Result<std::string> run_send_action(const CommandResources& resources, const CommandAttempt& attempt) {
  const VerifiedCommand& command = attempt.command;
  const commands::SendFile& request = *find_send_request(command.body);
  if (!request.path().starts_with('/')) return make_error(ErrorCode::InvalidArgument, "the path must be absolute");
  const std::string id = request.file_id().empty() ? format_short_hash(command.id) : request.file_id();
  SubmitRequest submission{.tenant = request.tenant(), .file_id = id, .name = request.name()};
  ASSIGN_OR_RETURN(submission.priority, parse_priority(request.priority()));
  ASSIGN_OR_RETURN(submission.removal,
                   parse_removal_terms(request.is_evictable(),
                                       request.expiry().empty() ? std::nullopt : std::optional(request.expiry())));
  for (const auto& entry : request.metadata()) submission.metadata[entry.key()] = entry.value();
  if (std::error_code error; !std::filesystem::is_directory(request.path(), error))
    return send_file(resources, request.path(), submission);
  if (!submission.name.empty() || submission.metadata.contains(kReplacedIdKey) ||
      submission.metadata.contains(kProductIdKey))
    return make_error(ErrorCode::InvalidArgument, "{} is a directory, which is a new product; name one file",
                      request.path());
  return send_directory(resources, attempt, std::move(submission));
}

}  // namespace crossflow
