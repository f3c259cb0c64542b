// The revocations that follow the certificate in ca.crt. PEM readers ignore such text (RFC 7468, section 2). It needs
// no signature, because the file is itself the root of trust.
#pragma once

#include <map>

#include "base/core/identity.hpp"
#include "base/core/time.hpp"

namespace crossflow {

using RevocationTimes = std::map<NodeId, WallTime>;

/// Returns one line, with its newline.
std::string format_revocation(const NodeIdentity& identity, WallTime time);
/// Ignores other lines. Fails with InvalidArgument if a revocation is malformed.
Result<RevocationTimes> parse_revocations(const std::string& ca_certificate_pem);

}  // namespace crossflow
