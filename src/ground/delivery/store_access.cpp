// POSIX ACLs leave every file to the ground node's user, who therefore need not join the groups of tenants.
#include "ground/delivery/store_access.hpp"

#include <acl/libacl.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/core/field_parser.hpp"
#include "base/core/posix.hpp"
#include "ground/queries/exported_log.hpp"
#include "ground/s3/s3_settings.hpp"
#include "ground/store/attempt.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

/// As in an ACL entry. A null member leaves that ACL unchanged.
struct Permissions {
  const char* access = nullptr;
  const char* inherited = nullptr;
};

struct AclDeleter {
  void operator()(void* object) const { acl_free(object); }
};
using AclPointer = std::unique_ptr<std::remove_pointer_t<acl_t>, AclDeleter>;

/// Names the open file itself, whatever a tenant does to its directory meanwhile.
std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

/// Removes the entry if `permissions` is null. Sets errno and returns false on failure.
bool set_group_entry(const std::string& path, acl_type_t type, gid_t group, const char* permissions) {
  const AclPointer current(acl_get_file(path.c_str(), type));
  if (!current) return false;
  const std::unique_ptr<char, AclDeleter> current_text(acl_to_any_text(current.get(), nullptr, ',', TEXT_NUMERIC_IDS));
  if (!current_text) return false;
  std::string text = *current_text == '\0' ? "user::rwx,group::---,other::---" : current_text.get();
  const std::string prefix = fmt::format(",group:{}:", group);
  const std::size_t offset = std::min(text.find(prefix), text.size());
  if (permissions == nullptr && offset == text.size()) return true;
  text.replace(offset, text.find(',', offset + 1) - offset, permissions == nullptr ? "" : prefix + permissions);
  acl_t acl = acl_from_text(text.c_str());
  const bool is_valid = acl != nullptr && (permissions == nullptr || acl_calc_mask(&acl) == 0);
  const AclPointer updated(acl);
  return is_valid && acl_set_file(path.c_str(), type, acl) == 0;
}

bool remove_group_entries(const std::string& path, gid_t group, bool is_directory) {
  return set_group_entry(path, ACL_TYPE_ACCESS, group, nullptr) &&
         (!is_directory || set_group_entry(path, ACL_TYPE_DEFAULT, group, nullptr));
}

/// Returns the groups that an earlier grant has given the tenant's `staging_path`: those that may not enter it.
std::vector<gid_t> list_granted_groups(const std::string& staging_path) {
  const AclPointer acl(acl_get_file(staging_path.c_str(), ACL_TYPE_ACCESS));
  const std::unique_ptr<char, AclDeleter> text(acl ? acl_to_any_text(acl.get(), nullptr, ',', TEXT_NUMERIC_IDS)
                                                   : nullptr);
  std::vector<gid_t> groups;
  for (std::string_view entries = text ? text.get() : ""; !entries.empty();) {
    std::string_view entry = take_field(entries, ',');
    if (gid_t group = 0; take_field(entry, ':') == "group" && take_number(entry, ':', group) && entry == "---")
      groups.push_back(group);
  }
  return groups;
}

class DirectoryGrant {
 public:
  /// Each path that gets an entry for `group` loses those of `revoked_groups`.
  DirectoryGrant(std::string root, const struct stat& owner, gid_t group, std::vector<gid_t> revoked_groups = {})
      : root_(std::move(root)), owner_(owner), group_(group), revoked_groups_(std::move(revoked_groups)) {}

  /// Creates the directory for the store's owner if it is absent. `path` is relative to the store.
  Result<> grant_directory(const std::string& path, Permissions permissions) const {
    const std::string full_path = root_ + "/" + path;
    const bool is_new = ::mkdir(full_path.c_str(), S_IRWXU) == 0;
    if (is_new ? ::lchown(full_path.c_str(), owner_.st_uid, owner_.st_gid) != 0 : errno != EEXIST)
      return make_errno_error(ErrorCode::Io, "cannot create {}", full_path);
    const FileDescriptor directory(::open(full_path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!directory) return make_errno_error(ErrorCode::Io, "cannot open the directory {}", full_path);
    return set_permissions(directory, full_path, permissions);
  }

  /// Covers the files that a ground node has already written below `path`.
  Result<> grant_contents(const std::string& path) const { return grant_children(root_ + "/" + path, path, 0); }

 private:
  /// Returns whether the open file with `status` still has the path `name` among the store's state, where no tenant can
  /// have linked it.
  [[nodiscard]] bool is_unpublished(const std::string& name, const struct stat& status) const {
    struct stat current{};
    return name.starts_with(fmt::format("{}/", kStoreStateDirectory)) &&
           ::lstat((root_ + "/" + name).c_str(), &current) == 0 && current.st_dev == status.st_dev &&
           current.st_ino == status.st_ino;
  }

  Result<> set_permissions(const FileDescriptor& descriptor, const std::string& name, Permissions permissions) const {
    const std::string path = get_descriptor_path(descriptor);
    std::error_code error;
    const bool is_directory = !revoked_groups_.empty() && std::filesystem::is_directory(path, error);
    if (std::ranges::all_of(revoked_groups_,
                            [&](gid_t group) { return remove_group_entries(path, group, is_directory); }) &&
        set_group_entry(path, ACL_TYPE_ACCESS, group_, permissions.access) &&
        (permissions.inherited == nullptr || set_group_entry(path, ACL_TYPE_DEFAULT, group_, permissions.inherited))) {
      return {};
    }
    return make_errno_error(ErrorCode::Io, "cannot set the ACL of {}", name);
  }

  /// A tenant may write here, so this skips symbolic links, published hard links and the files of other users.
  Result<> grant_children(const std::string& directory_path, const std::string& name, std::size_t depth) const {
    const auto children = get_posix_file_system().list_directory(directory_path);
    if (!children) return ignore_error(ErrorCode::NotFound, tl::make_unexpected(children.error()));
    for (const std::string& child : *children) {
      const std::string child_path = fmt::format("{}/{}", directory_path, child);
      const std::string child_name = fmt::format("{}/{}", name, child);
      const FileDescriptor descriptor(::open(child_path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
      struct stat status{};
      if (::fstat(descriptor.get(), &status) != 0 || status.st_uid != owner_.st_uid) continue;
      if (S_ISREG(status.st_mode) && (status.st_nlink == 1 || is_unpublished(child_name, status)))
        RETURN_IF_ERROR(set_permissions(descriptor, child_name, {"rw-"}));
      if (!S_ISDIR(status.st_mode) || depth > kMaxFileNameDepth) continue;
      RETURN_IF_ERROR(set_permissions(descriptor, child_name, {"rwx", "rwx"}));
      RETURN_IF_ERROR(grant_children(get_descriptor_path(descriptor), child_name, depth + 1));
    }
    return {};
  }

  const std::string root_;
  const struct stat owner_;
  const gid_t group_;
  const std::vector<gid_t> revoked_groups_;
};

void warn_about_ancestors(const std::string& location) {
  using std::filesystem::perms;
  std::error_code error;
  for (auto path = std::filesystem::canonical(location, error); path.has_relative_path();) {
    path = path.parent_path();
    if ((status(path, error).permissions() & perms::others_exec) == perms::none)
      fmt::print(stderr, "crossflow: warning: check that the tenant may enter {}\n", path.string());
  }
}

/// On the store's previous host, the ID `group` may have belonged to another tenant.
Result<> revoke_foreign_access(const std::string& location, const std::string& tenant, gid_t group) {
  std::vector<std::string> directories{location};
  for (const std::string_view area : {kStagingArea, kPublicationArea, kExportedLogArea, kObjectArea})
    directories.push_back(fmt::format("{}/{}/{}", location, kStoreStateDirectory, area));
  for (const std::string& directory : directories) {
    const auto names = get_posix_file_system().list_directory(directory);
    if (!names && names.error().code == ErrorCode::NotFound) continue;
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      const std::string path = fmt::format("{}/{}", directory, name);
      std::error_code error;
      if (name == tenant || !validate_tenant_name(name) || !std::filesystem::is_directory(path, error)) continue;
      if (!remove_group_entries(path, group, /*is_directory=*/true))
        return make_errno_error(ErrorCode::Io, "cannot set the ACL of {}", path);
    }
  }
  return {};
}

Result<> grant_directory_access(const std::string& location, const std::string& tenant, gid_t group) {
  const std::string state(kStoreStateDirectory);
  const std::string format_path = fmt::format("{}/{}/format", location, state);
  struct stat owner{};
  if (::stat(format_path.c_str(), &owner) != 0) {
    return make_errno_error(ErrorCode::NotFound, "a ground node must create the store first; cannot access {}",
                            format_path);
  }
  RETURN_IF_ERROR(revoke_foreign_access(location, tenant, group));
  const DirectoryGrant grant(location, owner, group);
  const std::string staging = fmt::format("{}/{}", state, kStagingArea);
  // The tenant's group ID on the store's previous host can belong to any group here.
  std::vector<gid_t> stale_groups = list_granted_groups(fmt::format("{}/{}/{}", location, staging, tenant));
  std::erase(stale_groups, group);
  const DirectoryGrant tenant_grant(location, owner, group, stale_groups);
  // A release inherits its ACL in staging. The tenant must not enter there, or it could redirect a node's writes.
  const std::array areas{staging, fmt::format("{}/{}", state, kPublicationArea)};  // Small files start in the second.
  for (const std::string& area : areas) {
    RETURN_IF_ERROR(grant.grant_directory(area, {"---"}));
    RETURN_IF_ERROR(grant.grant_directory(area + "/" + tenant, {"---", "rwx"}));
    RETURN_IF_ERROR(tenant_grant.grant_contents(area + "/" + tenant));
  }
  RETURN_IF_ERROR(tenant_grant.grant_directory(tenant, {"rwx"}));
  RETURN_IF_ERROR(tenant_grant.grant_contents(tenant));
  for (const std::string& path : {std::string("."), state}) RETURN_IF_ERROR(grant.grant_directory(path, {"--x"}));
  if (!set_group_entry(format_path, ACL_TYPE_ACCESS, group, "r--"))
    return make_errno_error(ErrorCode::Io, "cannot set the ACL of {}", format_path);
  for (const std::string_view name : {kExportedLogArea, kObjectArea}) {
    const std::string area = fmt::format("{}/{}", state, name);
    RETURN_IF_ERROR(grant.grant_directory(area, {"--x"}));
    RETURN_IF_ERROR(tenant_grant.grant_directory(area + "/" + tenant, {"r-x"}));
  }
  // This step is last, so that the repetition of an interrupted grant finds stale_groups again.
  for (const std::string& area : std::views::reverse(areas))
    RETURN_IF_ERROR(tenant_grant.grant_directory(area + "/" + tenant, {"---", "rwx"}));
  warn_about_ancestors(location);
  return {};
}

/// IAM would read these characters as wildcards or as the start of a variable.
std::string escape_policy_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_special = character == '*' || character == '?' || character == '$';
    escaped += is_special ? fmt::format("${{{}}}", character) : std::string(1, character);
  }
  return escaped;
}

std::string_view get_aws_partition(std::string_view region) {
  constexpr std::pair<std::string_view, std::string_view> kPartitions[] = {
      {"cn-", "aws-cn"},         {"us-gov-", "aws-us-gov"}, {"us-iso-", "aws-iso"}, {"us-isob-", "aws-iso-b"},
      {"eu-isoe-", "aws-iso-e"}, {"us-isof-", "aws-iso-f"}, {"eusc-", "aws-eusc"}};
  for (const auto& [prefix, partition] : kPartitions) {
    if (region.starts_with(prefix)) return partition;
  }
  return "aws";
}

/// `key` is an ID, an alias, or the ARN of either. IAM accepts only a key's ARN as a resource.
Json make_decryption_statement(const std::string& key, const std::string& region) {
  const std::string key_prefix = fmt::format("arn:{}:kms:{}:*:key/", get_aws_partition(region), region);
  Json statement{
      {"Effect", "Allow"}, {"Action", "kms:Decrypt"}, {"Resource", key.starts_with("arn:") ? key : key_prefix + key}};
  Json& conditions = statement["Condition"];
  conditions["StringLike"]["kms:ViaService"] = fmt::format("s3.{}.*", region);
  if (const std::size_t offset = key.find("alias/"); offset != std::string::npos) {
    conditions["ForAnyValue:StringEquals"]["kms:ResourceAliases"] = key.substr(offset);
    statement["Resource"] = key.starts_with("arn:") ? key.substr(0, offset) + "key/*" : key_prefix + "*";
  }
  return statement;
}

Json make_s3_policy(std::string_view location, const std::string& tenant) {
  const AwsSettings aws{read_aws_profile(std::nullopt).value_or(AwsProfile()), /*uses_environment=*/true};
  const std::string region = get_s3_region(aws);
  location.remove_prefix(kS3Scheme.size());
  const std::string root =
      fmt::format("{}/{}/", location.substr(0, location.find_last_not_of('/') + 1), kStoreStateDirectory);
  const std::string bucket = fmt::format("arn:{}:s3:::{}", get_aws_partition(region), root.substr(0, root.find('/')));
  const std::string prefix = escape_policy_text(root.substr(root.find('/') + 1));
  const auto make_pattern = [&](std::string_view area) {
    return fmt::format("{}{}/{}/*", prefix, area, escape_policy_text(tenant));
  };
  const std::vector patterns{prefix + "format", make_pattern(kExportedLogArea), make_pattern(kObjectArea)};
  std::vector<std::string> resources;
  for (const std::string& pattern : patterns) resources.push_back(fmt::format("{}/{}", bucket, pattern));
  const auto make_statement = [](const char* action, const Json& resource) {
    return Json{{"Effect", "Allow"}, {"Action", action}, {"Resource", resource}};
  };
  Json listing = make_statement("s3:ListBucket", bucket);
  listing["Condition"]["StringLike"]["s3:prefix"] = patterns;
  Json statements = Json::array(
      {make_statement("s3:GetObject", resources), make_statement("s3:DeleteObject", resources.back()), listing});
  if (const auto key = find_kms_key_id(aws)) statements.push_back(make_decryption_statement(*key, region));
  return {{"Version", "2012-10-17"}, {"Statement", statements}};
}

}  // namespace

Result<> grant_store_access(const std::vector<std::string>& locations, const std::string& tenant, gid_t group) {
  RETURN_IF_ERROR(validate_tenant_name(tenant));
  for (const std::string& location : locations) {
    if (location.starts_with(kS3Scheme)) {
      fmt::print(stderr, "Attach this policy to the IAM user or role of tenant {}:\n", tenant);
      fmt::print("{}\n", make_s3_policy(location, tenant).dump(2));
    } else {
      RETURN_IF_ERROR(grant_directory_access(location, tenant, group));
    }
  }
  return {};
}

}  // namespace crossflow
