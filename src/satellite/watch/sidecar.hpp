// The JSON file beside a watched file that gives its priority, product and metadata (docs/sending.md).
#pragma once

#include "satellite/watch/watched_file.hpp"

namespace crossflow {

/// Returns the name of the file that `name` describes, or nullopt if `name` is no sidecar.
std::optional<std::string> find_sidecar_target(const WatchSettings& settings, std::string_view name);

/// Reads the sidecar of the file `name`. An error says why that file must wait.
Result<Sidecar> read_sidecar(const WatchSettings& settings, const std::string& name);

/// Keeps a sidecar that has changed since it was read, because it may describe the next file of that name.
void remove_sidecar(const WatchSettings& settings, const WatchedFile& file);

}  // namespace crossflow
