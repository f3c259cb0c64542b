// The environment variables and the profile files that the AWS tools share.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

/// By setting name, in lower case. A nested setting has the name PARENT.NAME. No value is empty.
using AwsProfile = std::map<std::string, std::string>;

struct AwsSettings {
  /// The environment precedes the profile.
  [[nodiscard]] std::optional<std::string> find_setting(const std::string& name,
                                                        std::initializer_list<const char*> variables) const;
  [[nodiscard]] std::optional<std::string> find_endpoint(std::string_view service, const char* variable) const;

  AwsProfile profile;
  bool uses_environment = true;  ///< False for a tenant's profile, because the environment is the operator's.
};

std::string get_default_endpoint(std::string_view service, std::string_view region);
/// Splits `text` by the quoting rules of a POSIX shell, and expands nothing.
std::vector<std::string> split_quoted_words(std::string_view text);

/// Returns the value of the first of the environment variables that is not empty.
std::optional<std::string> get_variable(std::initializer_list<const char*> names);

/// Returns the settings of the INI section `section_name`.
AwsProfile parse_aws_profile(std::string_view text, std::string_view section_name);
/// Merges the profile `profile_name`, or else that of AWS_PROFILE, from the credentials file and the configuration
/// file. Its services section has the prefix "services.". The default profile may be absent.
Result<AwsProfile> read_aws_profile(const std::optional<std::string>& profile_name);

}  // namespace crossflow
