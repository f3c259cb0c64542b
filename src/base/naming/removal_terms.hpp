// When a file's sender allows the spool to delete it before its delivery (docs/sending.md).
#pragma once

#include <string>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct RemovalTerms {
  bool is_evictable = false;            ///< For a file of the same tenant with a higher priority.
  std::optional<Duration> lifetime;     ///< From the acceptance, or from the node's last start.
  std::optional<WallTime> expiry_time;  ///< The earlier of the two applies.

  [[nodiscard]] bool has_expiry() const { return lifetime || expiry_time; }
  bool operator==(const RemovalTerms&) const = default;
};

/// Parses a duration such as "48h", or an RFC 3339 time.
Result<RemovalTerms> parse_expiry(const std::string& text);
Result<RemovalTerms> parse_removal_terms(bool is_evictable, const std::optional<std::string>& expiry);
/// The inverse of parse_expiry(). Returns an empty string without an expiry.
std::string format_expiry(const RemovalTerms& terms);

}  // namespace crossflow
