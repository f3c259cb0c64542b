// Flips bits in a node's memory, where link authentication cannot detect them.
#pragma once

#include <memory>

#include "base/core/random.hpp"
#include "base/crypto/credentials.hpp"

namespace crossflow {

struct MemoryFaults {
  std::size_t symbol_bytes = 0;
  Random random{0};
  double flip_probability = 0;  ///< For each received data packet.
  std::uint64_t flip_count = 0;
};

/// Returns credentials whose ciphers flip a bit of a data packet just after they have authenticated and decrypted it.
/// That is the buffer that a relay queues and mixes, so the product needs no hook. Half of the flips hit the header.
/// `faults` must outlive the result.
std::unique_ptr<Credentials> add_memory_faults(std::unique_ptr<Credentials> credentials, MemoryFaults& faults);

}  // namespace crossflow
