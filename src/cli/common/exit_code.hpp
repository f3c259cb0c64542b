// The exit codes that all commands share.
#pragma once

#include "base/core/error.hpp"

namespace crossflow {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;      ///< The operation failed, or a promise was violated.
inline constexpr int kExitBadInput = 2;     ///< A usage error, or an invalid argument or input file.
inline constexpr int kExitRefused = 3;      ///< A spool, quota or disk is full. A retry can succeed.
inline constexpr int kExitUnavailable = 4;  ///< The node or store does not answer. A retry can succeed.
inline constexpr int kExitNotFound = 5;
inline constexpr int kExitConflict = 6;  ///< The object exists, or the request contradicts stored state.

int get_exit_code(ErrorCode code);
/// Prints "crossflow: error: MESSAGE" to standard error and returns the exit code for `error`.
int report_error(const Error& error);
/// Returns kExitSuccess, or report_error().
int report_result(const Result<>& result);
/// Returns the exit code that `result` holds, or report_error().
int report_result(const Result<int>& result);

}  // namespace crossflow
