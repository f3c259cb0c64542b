#include "cli/common/exit_code.hpp"

#include <cstdio>

namespace crossflow {

int get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
    case ErrorCode::UnsupportedFormat:
      return kExitBadInput;
    case ErrorCode::NoSpace:
      return kExitRefused;
    case ErrorCode::Unavailable:
      return kExitUnavailable;
    case ErrorCode::NotFound:
      return kExitNotFound;
    case ErrorCode::AlreadyExists:
    case ErrorCode::Conflict:
      return kExitConflict;
    default:
      return kExitFailure;
  }
}

int report_error(const Error& error) {
  std::fflush(stdout);
  std::fputs(fmt::format("crossflow: error: {}\n", error.message).c_str(), stderr);  // fmt::print() could throw.
  return get_exit_code(error.code);
}

int report_result(const Result<>& result) { return result ? kExitSuccess : report_error(result.error()); }
int report_result(const Result<int>& result) { return result ? *result : report_error(result.error()); }

}  // namespace crossflow
