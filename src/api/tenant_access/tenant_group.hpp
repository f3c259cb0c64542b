// The Unix group whose members act for a tenant (docs/security.md).
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

/// Returns "crossflow-TENANT", or "crossflow_" and a hash if that is not a portable group name.
std::string get_tenant_group_name(std::string_view tenant);
bool is_tenant_group_name(std::string_view group_name);
std::optional<gid_t> find_tenant_group(std::string_view tenant);

/// Returns the names of `process_groups`, and of the groups that the user database lists for `user_id`.
std::set<std::string> list_group_names(uid_t user_id, std::vector<gid_t> process_groups);
Result<uid_t> find_user_id(const std::string& user);

/// Creates the group if it is absent, and returns its ID. This and remove_tenant_user() need root, and are idempotent.
Result<gid_t> add_tenant_user(std::string_view tenant, const std::string& user);
Result<> remove_tenant_user(std::string_view tenant, const std::string& user);

}  // namespace crossflow
