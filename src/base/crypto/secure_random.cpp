#include "base/crypto/secure_random.hpp"

#include <openssl/rand.h>

#include <bit>

namespace crossflow {

void fill_secure_random(MutableByteView bytes) {
  CROSSFLOW_CHECK(RAND_bytes_ex(nullptr, bytes.data(), bytes.size(), 0) == 1);
}

std::uint64_t draw_secure_seed() {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes;
  fill_secure_random(bytes);
  return std::bit_cast<std::uint64_t>(bytes);
}

}  // namespace crossflow
