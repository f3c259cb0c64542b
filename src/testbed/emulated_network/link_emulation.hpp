// The [emulation] section of a node's configuration (docs/configuration.md).
#pragma once

#include "daemon/emulation.hpp"

namespace crossflow {

std::unique_ptr<Emulation> make_link_emulation();

}  // namespace crossflow
