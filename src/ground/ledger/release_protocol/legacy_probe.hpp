#pragma once

#include <string_view>

namespace crossflow {

/// Names a record in kTemporaryArea that this version keeps. A running ground node of an earlier version removes it in
/// its second collection, within 15 minutes, even if that node writes nothing to the store.
inline constexpr std::string_view kLegacyProbeName = "legacy-probe";

}  // namespace crossflow
