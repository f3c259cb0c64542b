#include "ground/store/store_identity.hpp"

#include <sstream>
#include <tuple>

namespace crossflow {
namespace {

constexpr const char* kFormatKey = "format";
constexpr std::string_view kFormatLine = "crossflow delivery store, format 2\n";
constexpr const char* kIdentityArea = "identity";
constexpr const char* kIdentityKey = "identity/current";

std::string_view get_first_line(std::string_view text) { return text.substr(0, text.find('\n')); }

Result<StoreIdentity> require_identity(const std::string& text) {
  if (const auto identity = parse_store_identity(text)) return *identity;
  return make_error(ErrorCode::Conflict, "{}/{} is damaged", kStoreStateDirectory, kIdentityKey);
}

}  // namespace

Result<bool> has_store_format(StoreBackend& backend) { return backend.has_entry(kFormatKey); }

Result<> open_store_format(StoreBackend& backend, StorePosition position, bool is_read_only) {
  const std::string position_line = fmt::format("store {} of {}\n", position.index + 1, position.count);
  const std::string expected_format = std::string(kFormatLine) + position_line;
  ASSIGN_OR_RETURN(auto format, backend.read_record(kFormatKey));
  if (!format && is_read_only) {
    return make_error(ErrorCode::NotFound, "{} is not a delivery store: it has no {}/{}", backend.get_location(),
                      kStoreStateDirectory, kFormatKey);
  }
  if (!format) {
    ASSIGN_OR_RETURN(format, backend.register_record(kFormatKey, expected_format));
  }
  if (format == kCatalogStoreFormat) {
    return make_error(ErrorCode::UnsupportedFormat, "{} has a catalog, which store.catalog must name",
                      backend.get_location());
  }
  if (!format->starts_with(kFormatLine) && !format->starts_with(store_format_1::kFormatLine)) {
    return make_error(ErrorCode::UnsupportedFormat, R"({} is a "{}", expected a "{}")", backend.get_location(),
                      get_first_line(*format), get_first_line(kFormatLine));
  }
  if (const std::string stored_position = format->substr(kFormatLine.size()); stored_position != position_line) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} was created as {}, but is listed as {}; list the same stores in the same order everywhere",
                      backend.get_location(), get_first_line(stored_position), get_first_line(position_line));
  }
  return is_read_only || format == expected_format ? Result<>() : backend.replace_record(kFormatKey, expected_format);
}

std::string encode_store_identity(const StoreIdentity& identity) {
  return fmt::format("id {:016x}\nlineage_id {:016x}\ngeneration {}\ncreation_time_ms {}\nindex {}\ncount {}\n",
                     identity.id, identity.lineage_id, identity.generation, identity.creation_time_ms, identity.index,
                     identity.count);
}

std::optional<StoreIdentity> parse_store_identity(const std::string& text) {
  StoreIdentity identity;
  std::string label;
  std::istringstream(text) >> std::hex >> label >> identity.id >> label >> identity.lineage_id >> std::dec >> label >>
      identity.generation >> label >> identity.creation_time_ms >> label >> identity.index >> label >> identity.count;
  if (identity.index >= identity.count || encode_store_identity(identity) != text) return std::nullopt;
  return identity;
}

Result<std::optional<StoreIdentity>> read_store_identity(StoreBackend& backend) {
  ASSIGN_OR_RETURN(const auto text, backend.read_record(kIdentityKey));
  if (!text) return std::nullopt;
  return require_identity(*text);
}

Result<StoreIdentity> register_store_identity(StoreBackend& backend, const StoreIdentity& proposal) {
  ASSIGN_OR_RETURN(auto text, backend.read_record(kIdentityKey));
  // The creator of a visible record may have crashed before its sync. An identity without a format counts as a loss.
  if (!text) {
    RETURN_IF_ERROR(backend.sync_records(""));
    ASSIGN_OR_RETURN(text, backend.register_record(kIdentityKey, encode_store_identity(proposal)));
  }
  RETURN_IF_ERROR(backend.sync_records(kIdentityArea));
  return require_identity(*text);
}

Result<> replace_store_identity(StoreBackend& backend, const StoreIdentity& identity) {
  return backend.replace_record(kIdentityKey, encode_store_identity(identity));
}

Result<> advance_store_identity(StoreBackend& backend, const std::optional<StoreIdentity>& previous,
                                const StoreIdentity& proposal) {
  const std::string key = fmt::format("{}/adoption-{}", kTemporaryArea, proposal.generation);
  ASSIGN_OR_RETURN(const std::string winner, backend.register_record(key, encode_store_identity(proposal)));
  // The record `key` is removed only after the replacement, so a call that has missed it reads the new identity.
  ASSIGN_OR_RETURN(const auto text, backend.read_record(kIdentityKey));
  if (parse_store_identity(text.value_or("")) == previous)
    RETURN_IF_ERROR(replace_store_identity(backend, parse_store_identity(winner).value_or(proposal)));
  std::ignore = backend.remove_record(key);  // Otherwise a collector removes it.
  return {};
}

}  // namespace crossflow
