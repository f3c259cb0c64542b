// AES-256-GCM with the 256-bit VAES and VPCLMULQDQ instructions, which no library of Debian 12 uses without AVX-512
// (journal/packet-mac.md).
#pragma once

#include "base/crypto/packet_cipher.hpp"

namespace crossflow {

/// Defined only on x86-64. Returns null if the processor lacks the instructions.
std::unique_ptr<PacketCipher> make_vaes_cipher(const PacketKey& key);

}  // namespace crossflow
