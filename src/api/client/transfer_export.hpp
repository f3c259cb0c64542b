// Copies the spooled contents of a `conflict` or `failed` transfer to a file (docs/recovery.md).
#pragma once

#include "api/client/api_client.hpp"

namespace crossflow {

/// Creates `path` once the copy is durable and has status.content_hash. Fails with AlreadyExists if `path` exists.
/// After any other error, the bytes that could be read are in `path`.partial.
Result<> export_transfer(ApiClient& client, const TransferStatus& status, const std::string& path);

}  // namespace crossflow
