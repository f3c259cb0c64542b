#pragma once

#include <memory>

#include "base/bytes.hpp"

struct evp_md_ctx_st;

namespace crossflow {

Digest compute_sha256(ByteView bytes);

/// Incremental SHA-256. Movable.
class Sha256 {
 public:
  Sha256();

  void update(ByteView bytes);
  /// Returns the digest of the bytes since construction or the last finish(), and starts a new digest.
  Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace crossflow
