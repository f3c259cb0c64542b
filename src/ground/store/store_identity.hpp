// The two records that describe a store itself: its format with its position, and its identity.
#pragma once

#include "base/naming/known_stores.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

Result<bool> has_store_format(StoreBackend& backend);
/// Checks the format and the position. Unless `is_read_only`, it also creates or upgrades the record.
Result<> open_store_format(StoreBackend& backend, StorePosition position, bool is_read_only);

std::string encode_store_identity(const StoreIdentity& identity);
/// Returns nullopt unless encode_store_identity() made `text`.
std::optional<StoreIdentity> parse_store_identity(const std::string& text);

/// Returns nullopt for a new store, and for one of format 1. Fails with Conflict if the record is damaged.
Result<std::optional<StoreIdentity>> read_store_identity(StoreBackend& backend);
/// Writes `proposal` unless the store has an identity. Returns the durable winner.
Result<StoreIdentity> register_store_identity(StoreBackend& backend, const StoreIdentity& proposal);
Result<> replace_store_identity(StoreBackend& backend, const StoreIdentity& identity);
/// Writes `proposal` unless the identity differs from `previous`, which is nullopt for an absent or damaged record.
/// Concurrent calls with one generation all write the same proposal.
Result<> advance_store_identity(StoreBackend& backend, const std::optional<StoreIdentity>& previous,
                                const StoreIdentity& proposal);

}  // namespace crossflow
