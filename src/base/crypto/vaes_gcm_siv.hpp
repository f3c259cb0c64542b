// AES-256-GCM-SIV in place on scattered buffers, with the 256-bit VAES and VPCLMULQDQ instructions. libgcrypt needs a
// contiguous copy, and multiplies one block at a time (journal/passes-at-the-ends.md).
#pragma once

#include <optional>

#include "base/crypto/stream_keys.hpp"

namespace crossflow {

/// As encrypt_gcm_siv() and decrypt_gcm_siv(). Defined only on x86-64. They return nullopt if the processor lacks the
/// instructions.
std::optional<SivTag> encrypt_vaes_gcm_siv(const SivKey& key, const SivNonce& nonce,
                                           std::span<const MutableByteView> pieces);
std::optional<bool> decrypt_vaes_gcm_siv(const SivKey& key, const SivNonce& nonce, const SivTag& tag,
                                         std::span<const MutableByteView> pieces);

}  // namespace crossflow
