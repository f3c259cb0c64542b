// The style sheet and the JavaScript components that the report and the operations page share.
#pragma once

#include <string>

namespace crossflow {

std::string get_common_style();
/// A page appends its own script, which can then call every top-level function of this one.
std::string get_common_script();

}  // namespace crossflow
