#include "base/crypto/pem_file.hpp"

#include <fstream>

#include "base/core/posix.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {
namespace {

/// ca.crt grows by about 60 bytes with each revocation, and by 70 with each certificate of a retired CA.
constexpr std::size_t kMaxPemFileBytes = 1 << 20;

template <typename Parser>
Result<std::string> read_pem_file(const std::filesystem::path& path, Parser parse_pem) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (char character = 0; text.size() <= kMaxPemFileBytes && file.get(character);) text += character;
  if (!file.is_open() || file.bad()) {
    return make_errno_error(ErrorCode::InvalidArgument, "cannot read {}", path.native());
  }
  if (text.size() > kMaxPemFileBytes) {
    return make_error(ErrorCode::InvalidArgument, "{}: a PEM file has at most {} bytes", path.string(),
                      kMaxPemFileBytes);
  }
  if (const auto parsed = parse_pem(text); !parsed) {
    return make_error(ErrorCode::InvalidArgument, "{}: {}", path.string(), parsed.error().message);
  }
  return text;
}

}  // namespace

Result<std::string> read_certificate_file(const std::filesystem::path& path) {
  return read_pem_file(path, parse_certificate_fields);
}

Result<std::string> read_private_key_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  ASSIGN_OR_RETURN(std::string text, read_pem_file(path, parse_private_key_pem));
  std::error_code error;  // On error the permissions are perms::unknown, which is refused too.
  if ((std::filesystem::status(path, error).permissions() & perms::others_all) != perms::none) {
    return make_error(ErrorCode::InvalidArgument, "private key {0} is accessible to all users; run: chmod 600 {0}",
                      path.string());
  }
  return text;
}

}  // namespace crossflow
