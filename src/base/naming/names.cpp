#include "base/naming/names.hpp"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <ranges>

namespace crossflow {
namespace {

namespace utf = boost::locale::utf;

/// The messages do not quote `text`, which is not yet known to be printable.
Result<> validate_text(std::string_view subject, std::string_view text, std::size_t max_bytes) {
  if (text.empty() || text.size() > max_bytes) {
    return make_error(ErrorCode::InvalidArgument, "{} has {} bytes, expected 1 to {}", subject, text.size(), max_bytes);
  }
  RETURN_IF_ERROR(validate_utf8(subject, text));
  for (auto position = text.begin(); position != text.end();) {
    const auto offset = position - text.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(position, text.end());
    if (character < 0x20 || (character >= 0x7f && character < 0xa0)) {
      return make_error(ErrorCode::InvalidArgument, "{} has the control character U+{:04X} at byte {}", subject,
                        character, offset);
    }
  }
  return {};
}

Result<> validate_identifier(std::string_view subject, std::string_view text) {
  RETURN_IF_ERROR(validate_text(subject, text, kMaxIdentifierBytes));
  if (text.find_first_of("/\\") != std::string_view::npos) {
    return make_error(ErrorCode::InvalidArgument, R"({} "{}" must not contain '/' or '\')", subject, text);
  }
  if (text.front() == '.' || text.front() == ' ' || text.back() == ' ') {
    return make_error(ErrorCode::InvalidArgument, R"({} "{}" must not start with '.', or start or end with a space)",
                      subject, text);
  }
  return {};
}

}  // namespace

Result<> validate_utf8(std::string_view subject, std::string_view text) {
  for (auto position = text.begin(); position != text.end();) {
    const auto offset = position - text.begin();
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) {
      return make_error(ErrorCode::InvalidArgument, "{} is not valid UTF-8 at byte {}", subject, offset);
    }
  }
  return {};
}

Result<> validate_tenant_name(std::string_view tenant) { return validate_identifier("tenant name", tenant); }
Result<> validate_file_id(std::string_view file_id) { return validate_identifier("file ID", file_id); }

Result<> validate_file_key(const FileKey& key) {
  RETURN_IF_ERROR(validate_tenant_name(key.tenant));
  return validate_file_id(key.file_id);
}

Result<> validate_file_name(std::string_view name) {
  RETURN_IF_ERROR(validate_text("file name", name, kMaxFileNameBytes));
  if (static_cast<std::size_t>(std::ranges::count(name, '/')) >= kMaxFileNameDepth) {
    return make_error(ErrorCode::InvalidArgument, R"(file name "{}" has more than {} components)", name,
                      kMaxFileNameDepth);
  }
  for (const auto range : std::views::split(name, '/')) {
    const std::string_view component(range.begin(), range.end());
    if (component.empty() || component == "." || component == "..") {
      return make_error(ErrorCode::InvalidArgument,
                        R"(file name "{}" must be a relative path without empty, "." or ".." components)", name);
    }
    if (component.size() > kMaxFileNameComponentBytes) {
      return make_error(ErrorCode::InvalidArgument, R"(file name "{}" has a component of more than {} bytes)", name,
                        kMaxFileNameComponentBytes);
    }
  }
  return {};
}

}  // namespace crossflow
