// Ties a store to the fleet that uses it, by the signature of one of its ground nodes. A node that knows no store yet
// can thus refuse the store of another fleet, which its announcement would otherwise make this fleet's.
#pragma once

#include "storage/store/store_backend.hpp"

namespace crossflow {

class Credentials;

/// Returns whether `credentials` trust the signer of the store's owner record.
Result<bool> has_trusted_owner(StoreBackend& backend, const Credentials& credentials);
/// Returns whether the store has no owner record, as one of an earlier version, and `credentials` trust the signer of
/// one of its latest releases.
Result<bool> has_trusted_legacy_release(StoreBackend& backend, const Credentials& credentials);
/// Creates or replaces the owner record.
Result<> write_store_owner(StoreBackend& backend, const Credentials& credentials);

}  // namespace crossflow
