// Cheap, deterministic credentials for simulations and tests. They provide no security.
#pragma once

#include <cstdint>
#include <memory>

#include "base/crypto/credentials.hpp"

namespace crossflow {

struct SimulatedCredentialOptions {
  /// True: sessions use AES-256-GCM. False: they copy the plaintext and append a checksum of the same size as a tag.
  bool has_payload = true;
  /// Credentials with different values reject one another, like those of different CAs.
  std::uint64_t authority_id = 0;
  /// The holder signs fleet documents and cannot complete a handshake.
  bool is_operator = false;
  /// False for a fleet that was upgraded from version 0.3.0.
  bool has_installation_key = true;
};

/// The flights, retransmissions, sizes and authorization rules are those of X.509 credentials.
std::unique_ptr<Credentials> make_simulated_credentials(NodeIdentity identity,
                                                        const SimulatedCredentialOptions& options = {});

}  // namespace crossflow
