#include "daemon/configuration/rotated_key.hpp"

#include "crypto/key_generation.hpp"
#include "crypto/pem_file.hpp"
#include "crypto/sha256.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {
namespace {

std::string get_pending_path(const NodeConfiguration& configuration) {
  return configuration.operations.rotated_key_file + ".pending";
}

std::string format_replacement_line(const Credentials& configured) {
  return fmt::format("# replaces {}\n", to_hex(compute_sha256(configured.get_certificate())));
}

}  // namespace

Result<std::unique_ptr<Credentials>> load_current_credentials(const NodeConfiguration& configuration) {
  ASSIGN_OR_RETURN(std::unique_ptr<Credentials> configured, load_credentials(configuration.credential_files));
  const std::string& path = configuration.operations.rotated_key_file;
  if (!get_posix_file_system().has_path(path).value_or(false)) return configured;
  ASSIGN_OR_RETURN(const std::string text, read_private_key_file(path));
  if (text.find(format_replacement_line(*configured)) == std::string::npos) return configured;
  return load_credentials({configuration.credential_files.ca_certificate, path, path});
}

Result<std::string> create_pending_key(const NodeConfiguration& configuration) {
  const PemKeyPair key = generate_key_pair();
  RETURN_IF_ERROR(replace_file(get_posix_file_system(), get_pending_path(configuration), as_byte_view(key.private_key))
                      .map_error([](const Error& error) {
                        return Error{error.code, error.message + "; operations.rotated_key_file must be writable"};
                      }));
  return key.public_key;
}

Result<RotatedKey> prepare_rotated_key(const NodeConfiguration& configuration, const std::string& certificate_pem) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Credentials> configured, load_credentials(configuration.credential_files));
  PemCredentials pem{.certificate = certificate_pem};
  ASSIGN_OR_RETURN(pem.ca_certificate, read_certificate_file(configuration.credential_files.ca_certificate));
  ASSIGN_OR_RETURN(pem.private_key, read_private_key_file(get_pending_path(configuration)));
  ASSIGN_OR_RETURN(std::unique_ptr<Credentials> credentials, make_credentials(pem));
  return RotatedKey{std::move(credentials), format_replacement_line(*configured) + pem.private_key + pem.certificate};
}

}  // namespace crossflow
