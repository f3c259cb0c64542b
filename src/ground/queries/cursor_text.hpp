// The text form of the messages of cursors.proto.
#pragma once

#include "base/core/bytes.hpp"
#include "ground/queries/cursors.pb.h"
#include "ground/queries/release_query.hpp"

namespace crossflow {

inline std::string encode_cursor(const auto& cursor) { return to_hex(as_byte_view(cursor.SerializeAsString())); }

/// An empty `text` gives the default message. Any other must give one for which `is_valid` returns true.
template <typename Cursor>
Result<Cursor> parse_cursor(std::string_view text, const auto& is_valid) {
  Cursor cursor;
  const Result<Bytes> bytes = parse_hex(text);
  if (text.empty() || (bytes && cursor.ParseFromString(std::string(as_string_view(*bytes))) && is_valid(cursor)))
    return cursor;
  return make_error(ErrorCode::InvalidArgument,
                    "the cursor is damaged, or belongs to another kind of listing or store");
}

/// Also applies the start time of `query`. Only the cursor of an earlier version needs `first_store`.
Result<cursors::LogCursor> parse_log_cursor(const ReleaseQuery& query, BlobStore& first_store);
/// Returns the last sequence number of a tenant that no recovery since the given epoch has renumbered.
using RetainedSequenceQuery = std::function<Result<std::int64_t>(const std::string& tenant, std::int64_t epoch)>;
/// By epoch. A restore of both the catalog and the stores can reuse an epoch's number, but not its nonce.
using EpochNonces = google::protobuf::Map<std::int64_t, std::int64_t>;
/// Moves `cursor` before the releases that may have been renumbered, or fails with Unavailable if it is newer than
/// `epoch`. The result must not show the length of another log than that of `selected_tenant`, so the other positions
/// keep their epochs.
Result<> advance_epoch(cursors::LogCursor& cursor, std::int64_t lineage_id, std::int64_t epoch,
                       const EpochNonces& nonces, const std::optional<std::string>& selected_tenant,
                       const RetainedSequenceQuery& find_retained);
/// `listed` is the release that `cursor` has passed last.
bool is_selected(const ListedRelease& listed, const cursors::LogCursor& cursor, const ReleaseFilter& filter);

}  // namespace crossflow
