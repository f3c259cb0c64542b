// Parses the output of `sha256sum`, `shasum -a 256`, BSD's `sha256` and `openssl dgst -sha256`.
#pragma once

#include "base/core/error.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {

struct ChecksumLine {
  std::string name;  ///< As written, but unescaped. Empty if the line names no file, or standard input.
  Digest hash{};

  bool operator==(const ChecksumLine&) const = default;
};

/// Skips empty lines and comments. Fails with Unavailable if `text` can be the start of a valid file, but is none, and
/// with InvalidArgument for any other invalid line.
Result<std::vector<ChecksumLine>> parse_checksum_lines(std::string_view text);

}  // namespace crossflow
