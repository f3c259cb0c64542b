// The environment variables and the profile files that the AWS tools share.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/error.hpp"

namespace crossflow {

using AwsProfile = std::map<std::string, std::string>;  ///< By setting name, in lower case. No value is empty.

/// Returns the value of the first of the environment variables that is not empty.
std::optional<std::string> get_variable(std::initializer_list<const char*> names);

/// Returns the settings of the INI section `section_name`, without nested ones.
AwsProfile parse_aws_profile(std::string_view text, std::string_view section_name);
/// Merges the profile `profile_name`, or else that of AWS_PROFILE, from the credentials file and the configuration
/// file. The default profile may be absent.
Result<AwsProfile> read_aws_profile(const std::optional<std::string>& profile_name);

}  // namespace crossflow
