// The names that users choose and that become part of a path or an object key. The spool and the delivery store check
// every name that they are given.
#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxIdentifierBytes = 128;
inline constexpr std::size_t kMaxFileNameBytes = 1024;
inline constexpr std::size_t kMaxFileNameComponentBytes = 255;
inline constexpr std::size_t kMaxFileNameDepth = 32;

/// File IDs are scoped by tenant.
struct FileKey {
  std::string tenant;
  std::string file_id;

  auto operator<=>(const FileKey&) const = default;
};

/// A ledger record is JSON, which cannot hold other text. `subject` names `text` in the error.
Result<> validate_utf8(std::string_view subject, std::string_view text);
/// A tenant name or a file ID is 1 to kMaxIdentifierBytes of UTF-8 without control characters, '/' or '\'. It does not
/// start with '.', and does not start or end with a space.
Result<> validate_tenant_name(std::string_view tenant);
Result<> validate_file_id(std::string_view file_id);
Result<> validate_file_key(const FileKey& key);
/// A file name is a relative path in UTF-8 without control characters. No component is empty, "." or "..".
Result<> validate_file_name(std::string_view name);

}  // namespace crossflow
