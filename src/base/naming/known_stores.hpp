// What nodes remember about the fleet's delivery stores, outside those stores (docs/durability.md).
#pragma once

#include <boost/container/flat_map.hpp>
#include <compare>
#include <cstdint>
#include <map>

#include "base/core/identity.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxKnownStoreCount = 128;
inline constexpr std::size_t kMaxKnownHeadCount = 1024;  ///< Of all stores together.
/// A rollback removes the newest entries first, so the heads of older chains add little.
inline constexpr std::size_t kMaxChainCountPerNode = 3;

/// Written into a store when it is created or adopted.
struct StoreIdentity {
  std::uint32_t index = 0;  ///< In the list of `count` stores.
  std::uint32_t count = 1;
  std::uint64_t generation = 0;  ///< An adoption exceeds every generation that its node knows.
  /// Unix time, or 0 if the store already had ledger records. It only orders stores that have acknowledged nothing.
  std::uint64_t creation_time_ms = 0;
  std::uint64_t id = 0;          ///< Random.
  std::uint64_t lineage_id = 0;  ///< The `id` of generation 0, which adoptions pass on.

  auto operator<=>(const StoreIdentity&) const = default;
};

/// The history entries that one ground node writes between opening a store and closing it.
struct HistoryChain {
  NodeId node = 0;
  std::uint64_t start_time_ms = 0;  ///< Unix time, raised above every earlier chain of the store.
  std::uint32_t nonce = 0;

  auto operator<=>(const HistoryChain&) const = default;
};

/// For each chain, the number of an entry that was durable. Entries are numbered from 1.
/// Contiguous, because a ground node copies and compares all heads for each neighbor.
using HistoryHeads = boost::container::flat_map<HistoryChain, std::uint64_t>;
using KnownStores = std::map<StoreIdentity, HistoryHeads>;

/// Returns whether two different stores would both hold some file ID.
bool are_competing(const StoreIdentity& first, const StoreIdentity& second);
/// Returns whether a receipt may have been signed for a record of the store.
bool is_used(const StoreIdentity& identity, const HistoryHeads& heads);

/// Adds `update` to `known`, and removes the stores that an adoption has replaced. Below the limits, the result does
/// not depend on the order or the repetition of updates. Returns whether `known` has changed.
bool merge_known_stores(KnownStores& known, const KnownStores& update);
/// Returns the part of `known` that `other` lacks.
KnownStores subtract_known_stores(const KnownStores& known, const KnownStores& other);

/// Fails with Conflict unless a node that knows `known` may deliver into the store with `identity`.
Result<> check_store_identity(const KnownStores& known, const StoreIdentity& identity);

}  // namespace crossflow
