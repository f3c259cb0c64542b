// Ties a store to the fleet that uses it, by the signature of one of its ground nodes. A node that knows no store yet
// can thus refuse the store of another fleet, which its announcement would otherwise make this fleet's.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

class Credentials;

/// Returns whether `credentials` trust the signer of the store's owner record.
Result<bool> has_trusted_owner(StoreBackend& backend, const Credentials& credentials);
/// Returns whether `credentials` trust the signer of one of the latest releases of the store `store_id`. This
/// identifies a store whose owner is revoked, or that has none because an earlier version created it.
Result<bool> has_trusted_release(StoreBackend& backend, std::uint64_t store_id, const Credentials& credentials);
/// Creates or replaces the owner record.
Result<> write_store_owner(StoreBackend& backend, const Credentials& credentials);

}  // namespace crossflow
