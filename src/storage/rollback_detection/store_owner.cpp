#include "storage/rollback_detection/store_owner.hpp"

#include "base/field_parser.hpp"
#include "crypto/credentials.hpp"

namespace crossflow {
namespace {

constexpr const char* kOwnerKey = "identity/owner";
/// Shorter than every result of encode_release_statement(), which is signed for the same purpose.
constexpr std::string_view kStatement = "crossflow store owner";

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

Result<> write_store_owner(StoreBackend& backend, const Credentials& credentials) {
  const Bytes signature = credentials.sign(SignaturePurpose::Release, as_byte_view(kStatement));
  return backend.replace_record(kOwnerKey,
                                fmt::format("{}\n{}\n", to_hex(signature), to_hex(credentials.get_certificate())));
}

}  // namespace crossflow
