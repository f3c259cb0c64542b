// The places from which AWS tools take credentials (docs/security.md).
#pragma once

#include "ground/s3/aws_credentials.hpp"
#include "ground/s3/aws_profile.hpp"

namespace crossflow {

/// Selects a source by the environment and the profile files, without calling it. With `profile_name`, only that
/// profile counts.
Result<AwsCredentialSource> select_credential_source(const AwsSettings& settings, const std::string& region,
                                                     const std::optional<std::string>& profile_name);

/// Parses the output of a credential_process, or the reply of a container or instance metadata service.
Result<AwsCredentials> parse_json_credentials(std::string_view text);
/// Parses the reply to AssumeRoleWithWebIdentity.
Result<AwsCredentials> parse_sts_credentials(std::string_view text);

}  // namespace crossflow
