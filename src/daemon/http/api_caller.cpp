#include "daemon/http/api_caller.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "api/tenant_access/tenant_group.hpp"

namespace crossflow {
namespace {

ucred get_peer_credentials(int descriptor) {
  ucred credentials{.pid = 0, .uid = static_cast<uid_t>(-1), .gid = static_cast<gid_t>(-1)};
  socklen_t size = sizeof(credentials);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials;
}

std::vector<gid_t> get_peer_groups(int descriptor) {
  socklen_t size = 0;
  getsockopt(descriptor, SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);  // Fails with ERANGE, and sets the required size.
  std::vector<gid_t> groups(size / sizeof(gid_t));
  if (getsockopt(descriptor, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0) groups.clear();
  groups.push_back(get_peer_credentials(descriptor).gid);
  return groups;
}

}  // namespace

Result<> ApiCaller::authorize_tenant(std::string_view tenant) const {
  if (is_operator || group_names.contains(get_tenant_group_name(tenant))) return {};
  return make_error(ErrorCode::Unauthenticated,
                    "this user may not act for tenant \"{}\"; an operator grants that with crossflow tenant grant",
                    tenant);
}

uid_t get_peer_user_id(int descriptor) { return get_peer_credentials(descriptor).uid; }

Result<ApiCaller> identify_caller(int descriptor, bool allows_group) {
  const uid_t user_id = get_peer_user_id(descriptor);
  if (user_id == 0 || user_id == geteuid())
    return ApiCaller{.is_operator = true, .has_node_privileges = true, .user_id = user_id};
  const std::vector<gid_t> groups = get_peer_groups(descriptor);
  if (allows_group && std::ranges::count(groups, getegid()) > 0)
    return ApiCaller{.is_operator = true, .user_id = user_id};
  ApiCaller caller{.group_names = list_group_names(user_id, groups), .user_id = user_id};
  if (std::ranges::any_of(caller.group_names, is_tenant_group_name)) return caller;
  return make_error(ErrorCode::Unauthenticated,
                    "the user with ID {} acts for no tenant; an operator grants that with crossflow tenant grant",
                    user_id);
}

}  // namespace crossflow
