// Tells readers which releases a ground node has refused to confirm. In a restored store, every file that a tenant has
// taken is absent too, so only a satellite's query shows that a publication is in doubt.
//
//   ledger/TENANT/.FILE_ID.unresolved           "ATTEMPT_ID COPY_ID"; an operator's answer does not remove it
//   unresolved/TENANT/FILE_ID                   empty; lists those markers without a list of the ledger
//   ledger/TENANT/.FILE_ID.ATTEMPT_ID.resolution   on S3, the operator's answer
#pragma once

#include <set>

#include "ground/store/delivery_store.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

inline constexpr const char* kPublishedResolution = "published";
inline constexpr const char* kLostResolution = "lost";

enum class LoggedReleaseState : std::uint8_t {
  Published,
  Unresolved,  ///< Or resolved as lost, until it is delivered again.
  Abandoned    ///< Resolved as lost on S3, where its file ID is never published.
};

std::string get_unresolved_key(const FileKey& key);
std::string get_resolution_key(const Attempt& attempt);

/// Idempotent. Records that the publication of `attempt` is Unknown in this copy of the store.
Result<> mark_unresolved(StoreBackend& backend, const Attempt& attempt);
/// Idempotent. Removes the file's marker if `attempt` is published, as when a restore has brought its content back, so
/// that it remains published for readers after the removal of that content. Receipts do not depend on the marker.
Result<> remove_obsolete_unresolved_marker(StoreBackend& backend, const Attempt& attempt);
/// Returns the ID of the copy of the store in which `attempt` was last marked, or nullopt if it has no marker.
Result<std::optional<std::string>> read_unresolved_marker(StoreBackend& backend, const Attempt& attempt);

/// Needs only a tenant's access. `record` is a release of the log.
Result<LoggedReleaseState> read_logged_release_state(DeliveryStore& store, const LedgerRecord& record);
/// Returns the marked file IDs of `tenant` that are not published. A tenant lacks the access for this.
Result<std::set<std::string>> list_unpublished_marked_ids(DeliveryStore& store, const std::string& tenant);
/// Returns the files of all tenants that were ever marked.
Result<std::vector<FileKey>> list_marked_keys(StoreBackend& backend);

}  // namespace crossflow
