// Creates a key where it will be used, so that only its public half travels to the CA.
#pragma once

#include <string>

namespace crossflow {

struct PemKeyPair {
  std::string private_key;
  std::string public_key;
};

PemKeyPair generate_key_pair();

}  // namespace crossflow
