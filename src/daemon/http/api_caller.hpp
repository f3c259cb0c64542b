// Who sent a request, according to the kernel's credentials of the Unix socket's peer (docs/cli.md).
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

struct ApiCaller {
  bool is_operator = false;  ///< An operator may use every route, for every tenant.
  std::set<std::string> group_names;
  bool has_node_privileges =
      false;                     ///< It is root or the node's user, so the node can do nothing for it that it cannot.
  std::optional<uid_t> user_id;  ///< nullopt for a peer that the kernel has not identified, as over TCP.

  /// Fails with Unauthenticated unless the caller may act for `tenant`.
  [[nodiscard]] Result<> authorize_tenant(std::string_view tenant) const;
};

/// Returns -1 for a TCP socket.
uid_t get_peer_user_id(int descriptor);

/// The operators are root, this process's user and, if `allows_group`, the members of its group. Fails with
/// Unauthenticated for a peer that is neither an operator nor in a tenant's group. May block on the user database.
Result<ApiCaller> identify_caller(int descriptor, bool allows_group);

}  // namespace crossflow
