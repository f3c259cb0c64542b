// MD5, only for the HTTP headers Content-MD5 and ETag. It detects accidental damage, and nothing deliberate.
#pragma once

#include <memory>
#include <string>

#include "base/core/bytes.hpp"

struct evp_md_ctx_st;

namespace crossflow {

class Md5 {
 public:
  Md5();

  void update(ByteView bytes);
  /// Returns the hash in Base64, or an empty text if a FIPS policy excludes MD5. Call it once.
  std::string finish_as_base64();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;  // Null if MD5 is unavailable.
};

}  // namespace crossflow
