// Lists the names of a tenant's transfers.
#pragma once

#include <map>

#include "daemon/watch/watched_file.hpp"

namespace crossflow {

using SpooledNames = std::map<std::string, SpoolState>;

Result<SpooledNames> list_spooled_names(const WatchEnvironment& environment, const std::string& tenant,
                                        std::vector<SpoolState> states);

}  // namespace crossflow
