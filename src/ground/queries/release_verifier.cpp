#include "ground/queries/release_verifier.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <tuple>

#include "base/core/json_text.hpp"
#include "base/core/posix.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/authority_chain.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/revocation_list.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/x509_credentials.hpp"
#include "base/file_system/atomic_file_writer.hpp"
#include "base/text/text_file.hpp"
#include "ground/store/release_content.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxManifestBytes = 1 << 20;

/// Several file IDs can have one name, so only a copy of the same content may be replaced.
Result<> rename_into_tree(const std::string& temporary_path, const std::string& path, const ReleaseInfo& release) {
  Result<> result = rename_without_replacing(temporary_path, path);
  if (result || result.error().code != ErrorCode::AlreadyExists) return result;
  ASSIGN_OR_RETURN(const auto existing_file, get_posix_file_system().open_file(path, OpenMode::Read));
  if (verify_content(*existing_file, release)) return get_posix_file_system().rename_path(temporary_path, path);
  return make_error(ErrorCode::AlreadyExists, "{} holds another file; fetch this one without --tree", path);
}

std::string invert_case(std::string name) {
  for (char& character : name) {
    const auto byte = static_cast<unsigned char>(character);
    character = static_cast<char>(std::islower(byte) != 0 ? std::toupper(byte) : std::tolower(byte));
  }
  return name;
}

/// Returns whether `name` and `alias` are two directories of `parent`. Inode numbers alone do not show that, because
/// FUSE can assign one to each spelling of a name.
Result<bool> are_distinct_directories(const std::string& parent, const std::string& name, const std::string& alias) {
  ASSIGN_OR_RETURN(const auto names, get_posix_file_system().list_directory(parent));
  std::error_code error;
  return std::ranges::count(names, name) > 0 && std::ranges::count(names, alias) > 0 &&
         !std::filesystem::equivalent(parent + "/" + name, parent + "/" + alias, error) && !error;
}

/// Replaces an earlier copy, unless `path` may be that of a file ID that differs only in case.
Result<> commit_copy(AtomicFileWriter copy, const std::string& path, const LedgerRecord& record,
                     const std::string& output_directory) {
  const FileKey& key = record.key.file;
  const std::string parent = output_directory + "/" + key.tenant;
  const std::string alias = invert_case(key.file_id);
  ASSIGN_OR_RETURN(const bool has_alias,
                   alias == key.file_id ? false : get_posix_file_system().has_path(parent + "/" + alias));
  if (!has_alias) return std::move(copy).commit_file(path);
  static std::mutex mutex;  // Such a volume may lack an exclusive rename.
  const std::lock_guard lock(mutex);
  const FileDescriptor directory(::open(get_parent_path(path).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  TEMP_FAILURE_RETRY(::flock(directory.get(), LOCK_EX));  // Excludes other commands, where the volume has locks.
  const auto existing_file = get_posix_file_system().open_file(path, OpenMode::Read);
  if (existing_file && !verify_content(**existing_file, *record.release) &&
      !are_distinct_directories(parent, key.file_id, alias).value_or(false)) {
    return make_error(ErrorCode::AlreadyExists,
                      "{} holds another file, perhaps of an ID that differs only in case; use another --output", path);
  }
  return std::move(copy).commit_file(path);
}

/// The copy gets its name only when it is verified and durable.
Result<> copy_content(File& file, const LedgerRecord& record, const ReleaseOptions& options) {
  const std::string& output_directory = *options.output_directory;
  FileSystem& file_system = get_posix_file_system();
  const FileKey& key = record.key.file;
  const std::string path = fmt::format("{}/{}/{}{}", output_directory, key.tenant,
                                       options.is_tree ? "" : key.file_id + "/", record.release->name);
  const std::string temporary_path = fmt::format("{}/.partial-{:016x}", output_directory, draw_secure_seed());
  ASSIGN_OR_RETURN(auto copy, AtomicFileWriter::create(file_system, temporary_path, OpenMode::CreateExclusive));
  RETURN_IF_ERROR(verify_content(file, *record.release, std::bind_front(&File::write_bytes, &copy.get_file())));
  RETURN_IF_ERROR(create_directories(file_system, get_parent_path(path)));
  if (!options.is_tree) return commit_copy(std::move(copy), path, record, output_directory);
  RETURN_IF_ERROR(std::move(copy).release_file());
  Result<> result = rename_into_tree(temporary_path, path, *record.release);
  if (result) return file_system.sync_directory(get_parent_path(path));
  std::ignore = file_system.remove_path(temporary_path);
  return result;
}

}  // namespace

Result<ReleaseVerifier> ReleaseVerifier::open(const ReleaseOptions& options) {
  ReleaseVerifier verifier(options);
  ASSIGN_OR_RETURN(const auto files,
                   read_certificate_file(options.ca_certificate_path).and_then(split_authority_files));
  for (const std::string& text : files) {
    ASSIGN_OR_RETURN(const AuthorityChain chain, parse_authority_chain(text));
    ASSIGN_OR_RETURN(RevocationTimes revocations, parse_revocations(text));
    verifier.fleets_.push_back({make_signature_verifier(chain), std::move(revocations)});
  }
  return verifier;
}

Result<NodeIdentity> ReleaseVerifier::verify_signer(const LedgerRecord& record) const {
  const ReleaseInfo& release = *record.release;
  Result<NodeIdentity> signer;
  for (const auto& [signatures, revocations] : fleets_) {
    signer = signatures->verify(SignaturePurpose::Release, encode_release_statement(record.key, release),
                                release.signature, release.certificate);
    if (!signer) continue;
    const auto entry = revocations.find(signer->id);
    if (entry == revocations.end() || release.release_time <= entry->second) return signer;
    return make_error(ErrorCode::Unauthenticated, "{} signed the receipt after its revocation at {}", signer->name,
                      format_timestamp(entry->second));
  }
  return make_error(ErrorCode::Unauthenticated, "the receipt is not valid: {}", signer.error().message);
}

Result<std::string> ReleaseVerifier::verify_release(const LedgerRecord& record, File& file) const {
  const ReleaseInfo& release = *record.release;
  ASSIGN_OR_RETURN(const NodeIdentity signer, verify_signer(record));
  const Result<> result =
      options_.output_directory ? copy_content(file, record, options_) : verify_content(file, release);
  // Only the store can say that a release is absent, and this one was open.
  if (!result && result.error().code == ErrorCode::NotFound)
    return make_error(ErrorCode::Io, "{}", result.error().message);
  RETURN_IF_ERROR(result);
  return signer.name;
}

void ReleaseVerifier::print_result(const FileKey& key, const Result<std::string>& signer) {
  ++release_count_;
  if (!signer && (failure_count_++ == 0 || error_code_ == ErrorCode::NotFound)) error_code_ = signer.error().code;
  const std::string& detail = signer ? *signer : signer.error().message;
  if (!options_.is_json)
    return fmt::print("{}/{}: {} {}\n", key.tenant, key.file_id, signer ? "OK, signed by" : "FAILED:", detail);
  const nlohmann::json json{{"tenant", key.tenant},
                            {"file_id", key.file_id},
                            {"verified", signer.has_value()},
                            {signer ? "ground_node" : "error", detail}};
  fmt::print("{}\n", dump_json(json));
}

Result<> ReleaseVerifier::get_outcome() const {
  if (is_empty()) return make_error(ErrorCode::NotFound, "the store holds no matching released file");
  if (failure_count_ == 0) return {};
  return make_error(error_code_, "{} of {} releases failed", failure_count_, release_count_);
}

Result<> ReleaseVerifier::verify_manifest_file() {
  FileSystem& file_system = get_posix_file_system();
  const std::string& path = *options_.manifest_path;
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxManifestBytes));
  const auto record = parse_ledger_record(text);
  if (!record || !record->release) {
    return make_error(ErrorCode::InvalidArgument, "{} is not the UTF-8 JSON manifest of one release: {}", path,
                      record ? "the file was cancelled" : record.error().message);
  }
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(options_.file_path, OpenMode::Read));
  print_result(record->key.file, verify_release(*record, *file));
  return get_outcome();
}

}  // namespace crossflow
