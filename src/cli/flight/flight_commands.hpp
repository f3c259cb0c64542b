// The subcommands that a satellite needs.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/core/error.hpp"
#include "cli/common/command_line.hpp"

namespace crossflow {

struct DaemonComponents;

/// `components` must outlive `app`.
void add_node_commands(CLI::App& app, int& exit_code, const DaemonComponents& components);
void add_client_commands(CLI::App& app, int& exit_code);

/// Gives the members of `group` access to the files of `tenant` in the delivery stores at `locations`.
using StoreAccessGranter =
    std::function<Result<>(const std::vector<std::string>& locations, const std::string& tenant, gid_t group)>;
/// `grant_store_access` is null in an executable without ground code.
void add_tenant_commands(CLI::App& app, int& exit_code, const StoreAccessGranter& grant_store_access);

}  // namespace crossflow
