// Operating errors are returned as Result; programmer errors fail CROSSFLOW_CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace crossflow {

enum class ErrorCode : std::uint8_t {
  InvalidArgument,   ///< The input is malformed or exceeds a documented limit. A retry cannot succeed.
  NotFound,          ///< The named object does not exist.
  AlreadyExists,     ///< An exclusive create found an existing object.
  Conflict,          ///< The request contradicts stored state, such as one file ID with two contents.
  NoSpace,           ///< A disk, spool or quota is full. A retry can succeed.
  Unavailable,       ///< A peer or service does not answer. A retry can succeed.
  Io,                ///< A system call failed.
  Corrupt,           ///< Stored or received data fails its format or hash check.
  Unauthenticated,   ///< A signature, tag or certificate is not valid for the operation.
  UnsupportedFormat  ///< The data has a format version that this release cannot read.
};

/// Returns the stable snake_case name that the API and the logs use.
std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::make_unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace crossflow

/// Aborts if an invariant does not hold, in release builds too. Never use it on external input.
#define CROSSFLOW_CHECK(condition) \
  ((condition) ? void() : ::crossflow::abort_on_failed_check(#condition, __FILE_NAME__, __LINE__))

/// Returns the error of a Result from the calling function.
#define RETURN_IF_ERROR(...)                                                                                        \
  do {                                                                                                              \
    if (auto&& checked_result = (__VA_ARGS__); !checked_result) return tl::make_unexpected(checked_result.error()); \
  } while (false)

#define CROSSFLOW_CONCATENATE_TOKENS(first, second) first##second
#define CROSSFLOW_CONCATENATE(first, second) CROSSFLOW_CONCATENATE_TOKENS(first, second)
#define CROSSFLOW_ASSIGN_OR_RETURN(result, target, ...)               \
  auto result = (__VA_ARGS__);                                        \
  if (!result) return tl::make_unexpected(std::move(result.error())); \
  target = std::move(*result)

/// Moves the value of a Result into `target`, which may be a declaration, or returns its error.
#define ASSIGN_OR_RETURN(target, ...) \
  CROSSFLOW_ASSIGN_OR_RETURN(CROSSFLOW_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
