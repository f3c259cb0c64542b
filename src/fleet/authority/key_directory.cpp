#include "fleet/authority/key_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/crypto/installation_key.hpp"
#include "base/crypto/key_generation.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/revocation_list.hpp"
#include "base/crypto/x509_verifier.hpp"
#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

using Durability = KeyDirectory::Durability;
using std::filesystem::path;

constexpr std::string_view kAuthorityName = "ca";
constexpr std::string_view kNextAuthorityName = "next-ca";
constexpr std::string_view kPreviousAuthorityName = "previous-ca";
constexpr std::string_view kIssuedDirectory = "issued";
/// Operators have their own range, so that node IDs are small and consecutive.
constexpr NodeId kFirstOperatorId = 4'000'000'000;
constexpr mode_t kPrivateMode = 0600;
constexpr mode_t kPublicMode = 0644;

tl::unexpected<Error> make_file_error(std::string_view action, const path& file, int error_number) {
  if (error_number == EEXIST) {
    return make_error(ErrorCode::AlreadyExists, "{} already exists and is never overwritten", file.string());
  }
  return make_error(ErrorCode::Io, "cannot {} {}: {}", action, file.string(),
                    std::generic_category().message(error_number));
}

Result<> write_new_file(const path& file, std::string_view text, mode_t mode, Durability durability) {
  const FileDescriptor descriptor(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!descriptor) return make_file_error("create", file, errno);
  errno = ENOSPC;  // The cause of a short write, which sets no error number.
  if (::write(descriptor.get(), text.data(), text.size()) == std::ssize(text) &&
      (durability == Durability::Unsynced || ::fsync(descriptor.get()) == 0)) {
    return {};
  }
  const auto error = make_file_error("write", file, errno);
  ::unlink(file.c_str());
  return error;
}

/// `text` is the current content of `file`.
Result<> append_line(const path& file, const std::string& text, std::string line) {
  if (!text.ends_with('\n')) line.insert(0, "\n");
  const FileDescriptor descriptor(::open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (descriptor) errno = ENOSPC;  // The cause of a short write.
  if (descriptor && ::write(descriptor.get(), line.data(), line.size()) == std::ssize(line) &&
      ::fsync(descriptor.get()) == 0)
    return {};
  return make_file_error("record the published revocation in", file, errno);
}

Result<> sync_directory(const path& directory, Durability durability) {
  return durability == Durability::Unsynced ? Result<>() : get_posix_file_system().sync_directory(directory);
}

Result<> create_private_directory(const path& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) return make_file_error("create", directory, error.value());
  return {};
}

Result<> check_files_absent(const CredentialFiles& files) {
  for (const path& file : {files.private_key, files.certificate}) {
    struct stat status{};
    if (::lstat(file.c_str(), &status) == 0) return make_file_error("create", file, EEXIST);
  }
  return {};
}

Result<> write_key_pair(const CredentialFiles& files, std::string_view certificate, std::string_view private_key,
                        Durability durability) {
  RETURN_IF_ERROR(write_new_file(files.private_key, private_key, kPrivateMode, durability));
  RETURN_IF_ERROR(write_new_file(files.certificate, certificate, kPublicMode, durability));
  return sync_directory(files.certificate.parent_path(), durability);
}

Result<> replace_key_file(const path& file, std::string_view text, mode_t mode) {
  const path temporary_file = file.string() + ".tmp";
  ::unlink(temporary_file.c_str());
  RETURN_IF_ERROR(write_new_file(temporary_file, text, mode, Durability::Synced));
  RETURN_IF_ERROR(get_posix_file_system().rename_path(temporary_file, file));
  return sync_directory(file.parent_path(), Durability::Synced);
}

bool has_same_key(std::string_view first_pem, std::string_view second_pem) {
  const auto first = parse_private_key_pem(first_pem);
  const auto second = parse_private_key_pem(second_pem);
  return first && second && EVP_PKEY_eq(first->get(), second->get()) == 1;
}

/// Returns the text of ca.crt, with what `chain` has beyond it.
Result<std::string> extend_authority_file(const path& directory, const AuthorityChain& chain) {
  ASSIGN_OR_RETURN(std::string text,
                   read_certificate_file(get_credential_files(directory, kAuthorityName).certificate));
  ASSIGN_OR_RETURN(const AuthorityChain recorded, parse_authority_chain(text));
  if (!text.ends_with('\n')) text += '\n';
  return text + chain.format_additions(recorded);
}

Result<std::vector<IssuedKey>> read_issued_certificates(const path& directory) {
  std::error_code error;
  std::vector<IssuedKey> keys;
  for (std::filesystem::directory_iterator entry(directory / kIssuedDirectory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != ".crt") continue;
    // An empty file is a reservation: its command is still running, or ended before it wrote the key.
    if (std::error_code size_error; entry->file_size(size_error) == 0) continue;
    ASSIGN_OR_RETURN(const auto certificate, read_certificate_file(entry->path()).and_then(parse_certificate_fields));
    ASSIGN_OR_RETURN(CertificateSubject subject, read_certificate_subject(*certificate));
    keys.push_back({.subject = std::move(subject), .certificate = encode_certificate(*certificate)});
  }
  if (error) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} is not a key directory ({}); create one with 'crossflow keys init'", directory.string(),
                      error.message());
  }
  std::ranges::sort(keys, {}, [](const IssuedKey& key) { return key.subject.identity.id; });
  return keys;
}

}  // namespace

CredentialFiles get_credential_files(const path& directory, std::string_view name) {
  return {directory / fmt::format("{}.crt", kAuthorityName), directory / fmt::format("{}.crt", name),
          directory / fmt::format("{}.key", name)};
}

Result<std::vector<CertificateSubject>> list_issued_subjects(const path& directory) {
  ASSIGN_OR_RETURN(const std::vector<IssuedKey> keys, read_issued_certificates(directory));
  std::vector<CertificateSubject> subjects(keys.size());
  std::ranges::transform(keys, subjects.begin(), &IssuedKey::subject);
  return subjects;
}

Result<std::vector<IssuedKey>> list_issued_keys(const path& directory) {
  ASSIGN_OR_RETURN(std::vector<IssuedKey> keys, read_issued_certificates(directory));
  ASSIGN_OR_RETURN(
      const RevocationTimes revocations,
      read_certificate_file(get_credential_files(directory, kAuthorityName).certificate).and_then(parse_revocations));
  for (IssuedKey& key : keys) key.is_revoked = revocations.contains(key.subject.identity.id);
  return keys;
}

Result<FileDescriptor> lock_key_directory(const path& directory, bool is_exclusive) {
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor && ::flock(descriptor.get(), is_exclusive ? LOCK_EX : LOCK_SH) == 0) return descriptor;
  return make_errno_error(ErrorCode::InvalidArgument, "cannot lock the key directory {}", directory.native());
}

Result<> record_authorities(const path& directory, const AuthorityChain& chain) {
  ASSIGN_OR_RETURN(const std::string text, extend_authority_file(directory, chain));
  return replace_key_file(get_credential_files(directory, kAuthorityName).certificate, text, kPublicMode);
}

Result<CertificateAuthority> load_newest_authority(const path& directory, const AuthorityChain& chain) {
  AuthorityChain switched = chain;
  switched.current_index = static_cast<std::uint32_t>(chain.certificates.size() - 1);
  ASSIGN_OR_RETURN(const std::string certificates, extend_authority_file(directory, switched));
  const path next_file = get_credential_files(directory, kNextAuthorityName).private_key;
  const Result<std::string> current_key =
      read_private_key_file(get_credential_files(directory, kAuthorityName).private_key);
  auto installed = CertificateAuthority::parse(certificates, current_key.value_or(""));
  if (installed) return installed;
  // The first key counts. Only ca.key has the installation keys of revocations that have followed the staging.
  return read_private_key_file(next_file)
      .and_then(
          [&](const auto& key) { return CertificateAuthority::parse(certificates, key + current_key.value_or("")); })
      .map_error([&](const Error& error) {
        return Error{ErrorCode::InvalidArgument,
                     fmt::format("this step needs the key of CA {:016x} in {}: {}", chain.get_status().newest_id,
                                 next_file.string(), error.message)};
      });
}

Result<> install_authority(const path& directory, const CertificateAuthority& authority) {
  const path key_file = get_credential_files(directory, kAuthorityName).private_key;
  const path next_file = get_credential_files(directory, kNextAuthorityName).private_key;
  const std::string key = authority.get_private_key_pem();
  if (const auto previous = read_private_key_file(key_file); previous && !has_same_key(*previous, key)) {
    RETURN_IF_ERROR(
        replace_key_file(get_credential_files(directory, kPreviousAuthorityName).private_key, *previous, kPrivateMode));
  }
  RETURN_IF_ERROR(replace_key_file(key_file, key, kPrivateMode));
  RETURN_IF_ERROR(record_authorities(directory, authority.get_chain()));
  if (!has_same_key(read_private_key_file(next_file).value_or(""), key)) return {};
  return get_posix_file_system().remove_path(next_file).and_then(
      [&] { return sync_directory(directory, Durability::Synced); });
}

KeyDirectory::KeyDirectory(path directory, CertificateAuthority authority, Durability durability)
    : directory_(std::move(directory)),
      authority_(std::move(authority)),
      durability_(durability),
      next_node_id_(1),
      next_operator_id_(kFirstOperatorId) {}

Result<KeyDirectory> KeyDirectory::create(const path& directory, Durability durability) {
  const CredentialFiles files = get_credential_files(directory, kAuthorityName);
  RETURN_IF_ERROR(check_files_absent(files));
  RETURN_IF_ERROR(create_private_directory(directory));
  RETURN_IF_ERROR(create_private_directory(directory / kIssuedDirectory));
  const auto authority = CertificateAuthority::create();
  RETURN_IF_ERROR(write_key_pair(files, authority.get_certificate_pem(), authority.get_private_key_pem(), durability));
  RETURN_IF_ERROR(sync_directory(directory / "..", durability));
  KeyDirectory keys(directory, authority, durability);
  RETURN_IF_ERROR(keys.issue_credentials({{0, Role::Ground, std::string(kDefaultOperatorName)}, /*is_operator=*/true}));
  return keys;
}

Result<KeyDirectory> KeyDirectory::open(const path& directory) {
  ASSIGN_OR_RETURN(const auto subjects, list_issued_subjects(directory));
  const CredentialFiles files = get_credential_files(directory, kAuthorityName);
  ASSIGN_OR_RETURN(const std::string certificate, read_certificate_file(files.certificate));
  ASSIGN_OR_RETURN(const std::string private_key, read_private_key_file(files.private_key));
  auto authority = CertificateAuthority::parse(certificate, private_key);
  if (!authority) {
    return make_error(ErrorCode::InvalidArgument, "{}: {}", files.certificate.string(), authority.error().message);
  }
  KeyDirectory keys(directory, std::move(*authority), Durability::Synced);
  for (const CertificateSubject& subject : subjects) keys.get_next_id(subject) = subject.identity.id + 1;
  return keys;
}

NodeId& KeyDirectory::get_next_id(const CertificateSubject& subject) {
  return subject.is_operator ? next_operator_id_ : next_node_id_;
}

Result<> KeyDirectory::check_new_name(std::string_view name) const {
  RETURN_IF_ERROR(check_subject_name(name));
  if (name == kNextAuthorityName || name == kPreviousAuthorityName)
    return make_error(ErrorCode::InvalidArgument, "the name {} is reserved for the replacement of the CA", name);
  return check_files_absent(get_credential_files(directory_, name));
}

Result<NodeIdentity> KeyDirectory::issue_credentials(CertificateSubject subject) {
  RETURN_IF_ERROR(check_new_name(subject.identity.name));
  const PemKeyPair key = generate_key_pair();
  ASSIGN_OR_RETURN(const std::string certificate, issue_certificate(subject, key.public_key));
  RETURN_IF_ERROR(write_key_pair(get_credential_files(directory_, subject.identity.name), certificate,
                                 key.private_key + authority_.get_key_suffix(subject), durability_));
  return subject.identity;
}

Result<std::string> KeyDirectory::issue_certificate(CertificateSubject& subject, std::string_view public_key_pem) {
  const bool is_id_automatic = subject.identity.id == 0;
  while (true) {
    if (is_id_automatic) subject.identity.id = get_next_id(subject)++;
    ASSIGN_OR_RETURN(std::string certificate, authority_.issue_certificate(subject, public_key_pem));
    const path record = directory_ / kIssuedDirectory / fmt::format("{}.crt", subject.identity.id);
    const Result<> reservation = write_new_file(record, certificate, kPublicMode, durability_);
    if (is_id_automatic && !reservation && reservation.error().code == ErrorCode::AlreadyExists) continue;
    RETURN_IF_ERROR(reservation);
    RETURN_IF_ERROR(sync_directory(record.parent_path(), durability_));
    return certificate;
  }
}

Result<Bytes> KeyDirectory::prepare_successor() const {
  const path file = get_credential_files(directory_, kNextAuthorityName).private_key;
  ASSIGN_OR_RETURN(const bool has_file, get_posix_file_system().has_path(file));
  if (!has_file) RETURN_IF_ERROR(replace_key_file(file, authority_.create_successor(), kPrivateMode));
  ASSIGN_OR_RETURN(const auto certificates, read_private_key_file(file).and_then(parse_certificates_pem));
  return certificates.front();
}

Result<> KeyDirectory::record_revocation(const NodeIdentity& identity, WallTime now) const {
  const path file = get_credential_files(directory_, kAuthorityName).certificate;
  ASSIGN_OR_RETURN(const std::string text, read_certificate_file(file));
  ASSIGN_OR_RETURN(const RevocationTimes revocations, parse_revocations(text));
  if (revocations.contains(identity.id)) return {};
  return append_line(file, text, format_revocation(identity, now));
}

Result<> KeyDirectory::replace_installation_key(const std::set<NodeId>& revoked_ids, bool is_retirement) const {
  const CredentialFiles authority_files = get_credential_files(directory_, kAuthorityName);
  std::vector<path> private_files{authority_files.private_key};
  ASSIGN_OR_RETURN(const std::vector<IssuedKey> issued, list_issued_keys(directory_));
  bool is_key_exposed = is_retirement;
  for (const auto& [subject, is_revoked, certificate] : issued) {
    if (authority_.get_key_suffix(subject).empty()) continue;
    is_key_exposed |= revoked_ids.contains(subject.identity.id);
    if (is_revoked || revoked_ids.contains(subject.identity.id)) continue;
    // The files may have moved to their node, or belong to a later subject of that name.
    const CredentialFiles files = get_credential_files(directory_, subject.identity.name);
    const auto credentials = load_credentials(files);
    if (credentials && (*credentials)->get_identity().id == subject.identity.id)
      private_files.push_back(files.private_key);
  }
  if (!is_key_exposed) return {};
  const InstallationKeys key =
      is_retirement ? derive_installation_key(authority_.get_private_key_pem()) : generate_installation_key();
  for (const path& file : private_files) {
    ASSIGN_OR_RETURN(const std::string text, read_private_key_file(file));
    if (text.find(key.format_private_lines()) == std::string::npos)
      RETURN_IF_ERROR(append_line(file, text, key.format_private_lines()));
  }
  ASSIGN_OR_RETURN(const std::string text, read_certificate_file(authority_files.certificate));
  if (text.find(key.format_public_line()) != std::string::npos) return {};
  RETURN_IF_ERROR(append_line(authority_files.certificate, text, key.format_public_line()));
  fmt::print(stderr,
             "crossflow: note: ca.crt has a new installation key; before a satellite gets that file, install "
             "each ground node's updated NAME.key, or append the last line of ca.key to its key\n");
  return {};
}

}  // namespace crossflow
