#include "daemon/configuration/rotated_key.hpp"

#include "base/crypto/key_generation.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/sha256.hpp"
#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

/// Exceeds the size of a private key with its certificate.
constexpr std::uintmax_t kMaxCopySize = 16384;

std::string get_pending_path(const NodeConfiguration& configuration) {
  return configuration.operations.rotated_key_file + ".pending";
}

std::string format_replacement_line(const Credentials& configured) {
  return fmt::format("# replaces {}\n", to_hex(compute_sha256(configured.get_certificate())));
}

std::array<std::string, 2> get_copy_paths(const NodeConfiguration& configuration) {
  const std::filesystem::path path = configuration.operations.rotated_key_file;
  return {path,
          select_rotated_key_path(configuration.state_directory / path.filename(), configuration.credential_files)};
}

/// Returns the files that can be a second copy. One that was written for another rotated_key_file has that file's name.
std::vector<std::string> list_possible_copies(const std::filesystem::path& state_directory) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(state_directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (std::error_code entry_error; !entry->is_symlink(entry_error) && entry->is_regular_file(entry_error) &&
                                     entry->file_size(entry_error) <= kMaxCopySize)
      paths.push_back(entry->path());
  }
  return paths;
}

/// Returns the newest intact copy, or else the configured credentials without file contents.
Result<RotatedKey> load_newest_key(const NodeConfiguration& configuration) {
  RotatedKey newest;
  ASSIGN_OR_RETURN(newest.credentials, load_credentials(configuration.credential_files));
  const std::string replacement_line = format_replacement_line(*newest.credentials);
  const auto load_copy = [&](const std::string& path) -> Result<> {
    ASSIGN_OR_RETURN(const std::string text, read_private_key_file(path));
    if (text.find(replacement_line) == std::string::npos) return {};
    ASSIGN_OR_RETURN(auto rotated, load_credentials({configuration.credential_files.ca_certificate, path, path}));
    if (newest.file_contents.empty() || rotated->get_identity().id > newest.credentials->get_identity().id)
      newest = {std::move(rotated), {}, text};
    return {};
  };
  Result<> failure;
  for (const std::string& path : get_copy_paths(configuration)) {
    if (!get_posix_file_system().has_path(path).value_or(false)) continue;
    if (const Result<> loaded = load_copy(path); !loaded) failure = loaded;
  }
  // A copy under another name may be revoked, so it does not replace unreadable ones.
  if (newest.file_contents.empty()) RETURN_IF_ERROR(failure);
  if (newest.credentials->get_identity().role == Role::Satellite) {
    // Most of these files are not keys, so an error is expected.
    for (const std::string& path : list_possible_copies(configuration.state_directory)) std::ignore = load_copy(path);
  }
  return newest;
}

}  // namespace

std::string select_rotated_key_path(const std::string& path, const CredentialFiles& files) {
  for (const std::filesystem::path& configured : {files.private_key, files.certificate, files.ca_certificate}) {
    if (std::error_code error; std::filesystem::equivalent(path, configured, error)) return path + ".rotated";
  }
  return path;
}

Result<std::unique_ptr<Credentials>> load_current_credentials(const NodeConfiguration& configuration) {
  return load_newest_key(configuration).map([](RotatedKey key) { return std::move(key.credentials); });
}

Result<PemCredentials> read_current_credentials(const NodeConfiguration& configuration) {
  const CredentialFiles& files = configuration.credential_files;
  ASSIGN_OR_RETURN(const RotatedKey key, load_newest_key(configuration));
  PemCredentials pem{.certificate = key.file_contents, .private_key = key.file_contents};
  ASSIGN_OR_RETURN(pem.ca_certificate, read_certificate_file(files.ca_certificate));
  if (!key.file_contents.empty()) return pem;
  ASSIGN_OR_RETURN(pem.certificate, read_certificate_file(files.certificate));
  ASSIGN_OR_RETURN(pem.private_key, read_private_key_file(files.private_key));
  return pem;
}

Result<> replicate_rotated_key(const NodeConfiguration& configuration) {
  ASSIGN_OR_RETURN(const RotatedKey key, load_newest_key(configuration));
  for (const std::string& path : get_copy_paths(configuration)) {
    if (!key.file_contents.empty() && read_private_key_file(path) != key.file_contents)
      RETURN_IF_ERROR(replace_file(get_posix_file_system(), path, as_byte_view(key.file_contents)));
  }
  return {};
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
  return RotatedKey{std::move(credentials), pem,
                    format_replacement_line(*configured) + pem.private_key + pem.certificate};
}

}  // namespace crossflow
