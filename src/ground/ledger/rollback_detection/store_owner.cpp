#include "ground/ledger/rollback_detection/store_owner.hpp"

#include "base/core/field_parser.hpp"
#include "base/crypto/credentials.hpp"
#include "ground/ledger/rollback_detection/legacy_writers.hpp"

namespace crossflow {
namespace {

constexpr const char* kOwnerKey = "identity/owner";
/// Shorter than every result of encode_release_statement(), which is signed for the same purpose.
constexpr std::string_view kStatement = "crossflow store owner";
constexpr std::size_t kMaxSampledChainCount = 32;

}  // namespace

Result<bool> has_trusted_owner(StoreBackend& backend, const Credentials& credentials) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(kOwnerKey));
  if (!text) return false;
  std::string_view fields = *text;
  const auto signature = parse_hex(take_field(fields, '\n'));
  const auto certificate = parse_hex(take_field(fields, '\n'));
  return signature && certificate &&
         credentials.verify(SignaturePurpose::Release, as_byte_view(kStatement), *signature, *certificate).has_value();
}

Result<bool> has_trusted_release(StoreBackend& backend, std::uint64_t store_id, const Credentials& credentials) {
  ASSIGN_OR_RETURN(const bool has_owner, backend.has_entry(kOwnerKey));
  ASSIGN_OR_RETURN(auto directories, list_history_directories(backend));
  // Another fleet may have adopted the store, which gives it a new owner and a new ID.
  std::erase_if(directories,
                [&](const HistoryDirectory& directory) { return has_owner && directory.store_id != store_id; });
  for (const HistoryDirectory& directory :
       std::span(directories).last(std::min(directories.size(), kMaxSampledChainCount))) {
    ASSIGN_OR_RETURN(const auto records, read_last_releases(backend, directory));
    for (const LedgerRecord& record : records) {
      const ReleaseInfo& release = *record.release;
      if (credentials.verify(SignaturePurpose::Release, encode_release_statement(record.key, release),
                             release.signature, release.certificate))
        return true;
    }
  }
  return false;
}

Result<> write_store_owner(StoreBackend& backend, const Credentials& credentials) {
  const Bytes signature = credentials.sign(SignaturePurpose::Release, as_byte_view(kStatement));
  return backend.replace_record(kOwnerKey,
                                fmt::format("{}\n{}\n", to_hex(signature), to_hex(credentials.get_certificate())));
}

}  // namespace crossflow
