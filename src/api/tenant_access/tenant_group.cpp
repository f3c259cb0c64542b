#include "api/tenant_access/tenant_group.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <spawn.h>
#include <sys/wait.h>

#include "base/core/posix.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

/// groupadd(8) allows 32 characters, of which the prefix takes 10.
constexpr std::size_t kMaxSuffixBytes = 22;
constexpr std::string_view kPortableCharacters = "abcdefghijklmnopqrstuvwxyz0123456789_-";
constexpr std::size_t kMaxEntryBytes = 16 << 20;

/// Calls a function of the getpwnam_r(3) family, and returns `convert(entry)`.
template <typename Key, typename Entry, typename Convert>
auto find_entry(int (*lookup)(Key, Entry*, char*, std::size_t, Entry**), Key key, Convert convert)
    -> std::optional<decltype(convert(Entry()))> {
  for (std::vector<char> buffer(4096); buffer.size() <= kMaxEntryBytes; buffer.resize(2 * buffer.size())) {
    Entry entry{};
    Entry* match = nullptr;
    if (lookup(key, &entry, buffer.data(), buffer.size(), &match) == ERANGE) continue;
    if (match == nullptr) break;
    return convert(entry);
  }
  return std::nullopt;
}

std::vector<gid_t> list_user_groups(const passwd& user) {
  int count = 0;
  getgrouplist(user.pw_name, user.pw_gid, nullptr, &count);
  std::vector<gid_t> groups(static_cast<std::size_t>(count), user.pw_gid);
  getgrouplist(user.pw_name, user.pw_gid, groups.data(), &count);
  return groups;
}

/// Discards the program's standard output.
Result<> run_program(std::vector<std::string> arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t process_id = 0;
  const int error_number = posix_spawnp(&process_id, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  int status = 0;
  if (error_number != 0 || waitpid(process_id, &status, 0) < 0)
    return make_errno_error(ErrorCode::Io, "this command needs root and the package passwd; cannot run {}",
                            arguments[0]);
  if (status != 0)
    return make_error(ErrorCode::Io, "\"{}\" failed; this command needs root", fmt::join(arguments, " "));
  return {};
}

}  // namespace

std::string get_tenant_group_name(std::string_view tenant) {
  if (tenant.size() <= kMaxSuffixBytes && tenant.find_first_not_of(kPortableCharacters) == std::string_view::npos)
    return fmt::format("crossflow-{}", tenant);
  return "crossflow_" + to_hex(compute_sha256(as_byte_view(tenant))).substr(0, kMaxSuffixBytes);
}

bool is_tenant_group_name(std::string_view group_name) {
  return group_name.starts_with("crossflow-") || group_name.starts_with("crossflow_");
}

std::optional<gid_t> find_tenant_group(std::string_view tenant) {
  return find_entry(getgrnam_r, get_tenant_group_name(tenant).c_str(), [](const group& entry) { return entry.gr_gid; });
}

std::set<std::string> list_group_names(uid_t user_id, std::vector<gid_t> process_groups) {
  if (const auto listed_groups = find_entry(getpwuid_r, user_id, list_user_groups))
    process_groups.insert(process_groups.end(), listed_groups->begin(), listed_groups->end());
  std::set<std::string> names;
  for (const gid_t group_id : process_groups) {
    if (const auto name =
            find_entry(getgrgid_r, group_id, [](const group& entry) { return std::string(entry.gr_name); }))
      names.insert(*name);
  }
  return names;
}

Result<uid_t> find_user_id(const std::string& user) {
  if (const auto user_id = find_entry(getpwnam_r, user.c_str(), [](const passwd& entry) { return entry.pw_uid; }))
    return *user_id;
  return make_error(ErrorCode::InvalidArgument, "the user \"{}\" does not exist", user);
}

Result<gid_t> add_tenant_user(std::string_view tenant, const std::string& user) {
  ASSIGN_OR_RETURN(const uid_t user_id, find_user_id(user));
  const std::string group_name = get_tenant_group_name(tenant);
  if (!find_tenant_group(tenant)) RETURN_IF_ERROR(run_program({"groupadd", "--system", group_name}));
  if (!list_group_names(user_id, {}).contains(group_name))
    RETURN_IF_ERROR(run_program({"gpasswd", "--add", user, group_name}));
  if (const std::optional<gid_t> group_id = find_tenant_group(tenant)) return *group_id;
  return make_error(ErrorCode::Io, "the group {} was created, but the group database does not list it", group_name);
}

Result<> remove_tenant_user(std::string_view tenant, const std::string& user) {
  ASSIGN_OR_RETURN(const uid_t user_id, find_user_id(user));
  const std::string group_name = get_tenant_group_name(tenant);
  if (!list_group_names(user_id, {}).contains(group_name)) return {};
  return run_program({"gpasswd", "--delete", user, group_name});
}

}  // namespace crossflow
