#include "crypto/pem_file.hpp"

#include <fstream>

#include "base/posix.hpp"
#include "crypto/openssl_objects.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPemFileBytes = 16 << 10;

template <typename Parser>
Result<std::string> read_pem_file(const std::filesystem::path& path, Parser parse_pem) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxPemFileBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) {
    return make_errno_error(ErrorCode::InvalidArgument, "cannot read {}", path.native());
  }
  text.resize(file.gcount());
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
  return read_pem_file(path, parse_certificate_pem);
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
