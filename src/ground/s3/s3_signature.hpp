// AWS Signature Version 4. The signer of libcurl 7.88 sorts the headers of SSE-KMS wrongly (journal/s3-credentials.md).
#pragma once

#include "ground/s3/aws_credentials.hpp"
#include "ground/s3/curl_pool.hpp"

namespace crossflow {

/// Adds the headers that authenticate `request`, and signs all others. Each header must have the form "Name: value".
/// The URL must be canonical: encoded, with a path, sorted parameters, and '=' after every name.
void sign_s3_request(CurlRequest& request, const Digest& body_hash, const AwsCredentials& credentials,
                     const std::string& region, WallTime now);

}  // namespace crossflow
