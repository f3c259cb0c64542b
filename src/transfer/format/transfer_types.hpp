// What a client submits to a satellite, and what the satellite reports about it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/bytes.hpp"
#include "base/core/error.hpp"
#include "base/core/time.hpp"
#include "base/naming/names.hpp"
#include "base/naming/product_metadata.hpp"
#include "base/naming/removal_terms.hpp"
#include "base/naming/watch_origin.hpp"

namespace crossflow {

inline constexpr std::uint64_t kMaxFileBytes = std::uint64_t{1} << 40;
inline constexpr std::uint64_t kDefaultSegmentBytes = 8 << 20;
/// Limit on the total size of the keys and values of one file's metadata.
inline constexpr std::size_t kMaxMetadataBytes = 4096;
inline constexpr double kMaxDeadlineSeconds = 365 * 86'400;

/// Orders the files of one tenant. It never changes a tenant's share.
enum class Priority : std::uint8_t { Bulk, Normal, Urgent };

enum class TransferState : std::uint8_t {
  Queued,           ///< Accepted; no byte has been sent.
  Sending,          ///< Some bytes have been sent.
  AwaitingReceipt,  ///< Every byte has been sent at least once.
  Paused,
  Cancelling,    ///< The cancellation is durable, but the ground has not answered. The file may still be acknowledged.
  Acknowledged,  ///< Final: a verified receipt is committed, and the spooled copy is deleted.
  Cancelled,     ///< Final: the ground will never release the file ID, and the spooled copy is deleted.
  Conflict,      ///< Final: the ground has committed other contents for the file ID. The spooled copy is kept.
  Failed,        ///< Final: the spooled copy is damaged. It is kept.
  Evicted,       ///< Final: as Cancelled, but for a file of higher priority.
  Expired        ///< Final: as Cancelled, but at the file's expiry.
};

std::string_view to_string(Priority priority);
/// Returns the stable snake_case name that the API uses.
std::string_view to_string(TransferState state);
/// The parsers ignore letter case.
Result<Priority> parse_priority(std::string_view text);
Result<TransferState> parse_transfer_state(std::string_view text);

constexpr bool is_final(TransferState state) { return state >= TransferState::Acknowledged; }
constexpr bool is_cancelled(TransferState state) {
  return state == TransferState::Cancelled || state == TransferState::Evicted || state == TransferState::Expired;
}
constexpr bool has_left_spool(TransferState state) {
  return state == TransferState::Acknowledged || is_cancelled(state);
}

using TransferKey = FileKey;

using FileMetadata = std::map<std::string, std::string>;

struct SubmitRequest {
  std::string tenant;
  std::optional<std::string> file_id;  ///< Makes a retry idempotent; nullopt selects a random ID.
  std::string name;                    ///< The released file's name; empty selects the file ID.
  Priority priority = Priority::Normal;
  std::optional<std::uint64_t> size;  ///< If set, the contents must have exactly this many bytes.
  FileMetadata metadata;
  std::optional<WallTime> deadline;  ///< Orders the files of one priority. A late file is still delivered.
  WatchOrigin origin;
  bool is_deadline_absolute = false;  ///< Otherwise a client sends the remaining time, so the clocks may differ.
  RemovalTerms removal;
};

struct TransferStatus {
  TransferKey key;
  std::string name;
  Priority priority = Priority::Normal;
  TransferState state = TransferState::Queued;
  std::uint64_t size = 0;
  std::uint64_t sent_bytes = 0;       ///< Sent at least once; at most `size`.
  std::uint64_t confirmed_bytes = 0;  ///< Reported by the ground. It can decrease: only a receipt is final.
  Digest content_hash{};              ///< The plain SHA-256 of the contents.
  Digest manifest_hash{};             ///< What a receipt signs.
  WallTime accepted_time;
  std::optional<WallTime> finished_time;  ///< When the state became final.
  std::string failure_reason;             ///< Set after damage, a conflict, an eviction or an expiry.
  std::optional<WallTime> deadline;
  ProductMembership product;
  RemovalTerms removal;
};

struct TransferFilter {
  std::optional<std::string> tenant;
  std::optional<TransferState> state;
  std::optional<std::string> product_id;
};

/// Selects up to `max_count` transfers in key order. Pass the last key of one page as `after` for the next.
struct TransferPage {
  std::optional<TransferKey> after;
  std::size_t max_count = 1000;
};

}  // namespace crossflow
