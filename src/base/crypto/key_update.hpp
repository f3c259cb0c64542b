// Replaces the key of a session's direction at fixed packet numbers, with the key schedule of QUIC (RFC 9001).
#pragma once

#include <string>

#include "base/crypto/packet_cipher.hpp"

namespace crossflow {

using TrafficSecret = std::array<std::uint8_t, 32>;

/// HKDF-Expand-Label of TLS 1.3 (RFC 8446, section 7.1) with SHA-256 and an empty context.
void expand_label(TrafficSecret secret, std::string label, MutableByteView output);

/// A key protects 2^25 packets. RFC 9001, appendix B.1, allows 2^28 packets of 2 KiB, and ours can have 9,000 bytes.
inline constexpr unsigned kPacketsPerKeyLog2 = 25;

/// Returns AES-256-GCM whose n-th key protects the packet numbers from n * 2^`packets_per_key_log2` on. The packet
/// number selects the key, so the ends exchange nothing. seal() must not skip a whole key. open() accepts the key of
/// the newest authentic packet, the one before it and the one after it; older keys and secrets are erased.
std::unique_ptr<PacketCipher> make_updating_cipher(const TrafficSecret& secret,
                                                   unsigned packets_per_key_log2 = kPacketsPerKeyLog2);

}  // namespace crossflow
