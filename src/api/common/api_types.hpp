// The values that a node's HTTP API exchanges (docs/cli.md).
#pragma once

#include <string>
#include <vector>

#include "transfer/format/transfer_types.hpp"

namespace crossflow {

inline constexpr std::string_view kDefaultApiSocket = "/run/crossflow/api.sock";
/// Limit on the transfers in one page of a list or of events.
inline constexpr std::size_t kMaxPageSize = 1000;
/// Limit on the bytes of a spooled copy in one response.
inline constexpr std::size_t kMaxContentReadBytes = 1 << 20;
/// A smaller file cannot be submitted by its descriptor. That excludes the files of /proc and /sys.
inline constexpr std::uint64_t kMinAttachedFileBytes = 1 << 20;
/// Limit on the timeout of a long poll.
inline constexpr Duration kMaxLongPollTimeout = 300s;
/// The value of the Retry-After header.
inline constexpr Duration kRetryDelay = 1s;
/// A query parameter with this prefix sets one metadata key.
inline constexpr std::string_view kMetadataParameterPrefix = "metadata.";
/// Sorts after every file ID, because UTF-8 has no such byte.
inline constexpr const char* kLastFileId = "\xff";

constexpr bool is_retryable(ErrorCode code) { return code == ErrorCode::NoSpace || code == ErrorCode::Unavailable; }

/// Fails, with the reason, if the transfer is being cancelled or has ended in any state but Acknowledged.
Result<> check_deliverable(const TransferStatus& status);

/// Splits TENANT/FILE_ID, and validates neither part.
Result<TransferKey> parse_transfer_key(const std::string& text);
/// Accepts RFC 3339, and a time that has passed. `name` is the option or parameter for the error message.
Result<WallTime> parse_deadline_time(std::string_view name, const std::string& text, WallTime now);

struct TransferReport {
  TransferStatus status;
  std::string wait_reason;  ///< The name of a WaitReason; empty if the transfer is final, paused or newly accepted.
};

struct SubmitResponse {
  TransferStatus status;
  bool is_duplicate = false;  ///< The node already had this file ID with the same contents. `status` may be final.
};

/// The files and directories that are never sent. The last component of each absolute path may be a shell pattern.
struct ProtectedPaths {
  std::vector<std::string> paths;
  /// Those of `paths` that hold no secret, and may be sent if their user names them and does not move them.
  std::vector<std::string> nameable_paths;
};

/// Transfers that have entered a final state, oldest first.
struct EventPage {
  std::vector<TransferStatus> events;
  std::string cursor;  ///< Identifies the end of this page.
  /// Events since the request's cursor are missing, because the node has restarted or has discarded them. The client
  /// must query the status of each transfer that it waits for.
  bool has_gap = false;
};

}  // namespace crossflow
