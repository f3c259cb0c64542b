// How far a node has got in a replacement of the CA.
#pragma once

#include <cstdint>
#include <iterator>
#include <string_view>

namespace crossflow {

/// Telemetry carries the numbers, and version 0.3.0 omits them.
enum class AuthorityStep : std::uint8_t { Unsupported, Original, Staged, Switched, Retired };

constexpr std::string_view get_authority_step_name(std::size_t step) {
  constexpr std::string_view kNames[] = {"unsupported", "original", "staged", "switched", "retired"};
  return step < std::size(kNames) ? kNames[step] : "unknown";
}

struct AuthorityStatus {
  AuthorityStep step = AuthorityStep::Original;
  std::uint64_t newest_id = 0;  ///< The first 64 bits of the SHA-256 of the newest CA's certificate.

  bool operator==(const AuthorityStatus&) const = default;
};

}  // namespace crossflow
