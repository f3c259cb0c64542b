// Reads certificate and key files. Internal to this module.
#pragma once

#include <filesystem>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

/// Each returns text that parses, or an error that names `path`.
Result<std::string> read_certificate_file(const std::filesystem::path& path);
/// Refuses a file that all users can access.
Result<std::string> read_private_key_file(const std::filesystem::path& path);

}  // namespace crossflow
