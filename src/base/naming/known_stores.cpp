#include "base/naming/known_stores.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace crossflow {
namespace {

bool is_replaced_by(const StoreIdentity& identity, const StoreIdentity& successor) {
  return are_competing(identity, successor) && identity.generation < successor.generation;
}

std::size_t count_heads(const KnownStores& known) {
  std::size_t head_count = 0;
  for (const auto& [identity, heads] : known) head_count += heads.size();
  return head_count;
}

bool merge_head(HistoryHeads& heads, const HistoryChain& chain, std::uint64_t number, bool is_full) {
  const auto [head, is_new] = heads.try_emplace(chain, number);
  if (!is_new) return std::exchange(head->second, std::max(head->second, number)) < number;
  auto oldest = heads.lower_bound({.node = chain.node});
  const auto end = std::find_if(oldest, heads.end(), [&](const auto& other) { return other.first.node != chain.node; });
  if (static_cast<std::size_t>(std::distance(oldest, end)) <= kMaxChainCountPerNode) {
    if (!is_full) return true;
    oldest = std::ranges::min_element(heads, {}, [](const auto& other) { return other.first.start_time_ms; });
  }
  const bool has_changed = oldest != head;
  heads.erase(oldest);
  return has_changed;
}

}  // namespace

bool are_competing(const StoreIdentity& first, const StoreIdentity& second) {
  return first != second && (first.index == second.index || first.count != second.count);
}

bool is_used(const StoreIdentity& identity, const HistoryHeads& heads) {
  return identity.creation_time_ms == 0 || !heads.empty();
}

bool merge_known_stores(KnownStores& known, const KnownStores& update) {
  bool has_changed = false;
  std::size_t head_count = count_heads(known);
  for (const auto& store : update) {
    const StoreIdentity& identity = store.first;
    if (!known.contains(identity)) {
      if (std::ranges::any_of(known, [&](const auto& other) { return is_replaced_by(identity, other.first); }))
        continue;
      std::erase_if(known, [&](const auto& other) { return is_replaced_by(other.first, identity); });
      head_count = count_heads(known);
      if (known.size() == kMaxKnownStoreCount) continue;
      has_changed = true;
    }
    HistoryHeads& heads = known[identity];
    for (const auto& [chain, number] : store.second) {
      const std::size_t other_count = head_count - heads.size();
      has_changed |= merge_head(heads, chain, number, head_count >= kMaxKnownHeadCount);
      head_count = other_count + heads.size();
    }
  }
  return has_changed;
}

KnownStores subtract_known_stores(const KnownStores& known, const KnownStores& other) {
  KnownStores difference;
  for (const auto& [identity, heads] : known) {
    const auto other_store = other.find(identity);
    if (other_store == other.end()) {
      difference[identity] = heads;
      continue;
    }
    for (const auto& [chain, number] : heads) {
      const auto other_head = other_store->second.find(chain);
      if (other_head == other_store->second.end() || other_head->second < number) difference[identity][chain] = number;
    }
  }
  return difference;
}

Result<> check_store_identity(const KnownStores& known, const StoreIdentity& identity) {
  const auto entry = known.find(identity);
  const bool is_known = entry != known.end();
  const bool has_receipts = is_used(identity, is_known ? entry->second : HistoryHeads());
  const bool has_known_lineage =
      std::ranges::any_of(known, [&](const auto& other) { return other.first.lineage_id == identity.lineage_id; });
  for (const auto& [other, other_heads] : known) {
    if (!are_competing(identity, other)) continue;
    if (other.generation < identity.generation && has_known_lineage) continue;
    if (other.generation == identity.generation) {
      const bool is_older =
          std::tie(identity.creation_time_ms, identity.id) < std::tie(other.creation_time_ms, other.id);
      if (!is_used(other, other_heads) && (has_receipts || (is_known && is_older))) continue;
      if (is_known && has_receipts) {
        return make_error(ErrorCode::Conflict, "the fleet has delivered both into it and into store {:016x}", other.id);
      }
    }
    if (other.count != identity.count) {
      return make_error(ErrorCode::Conflict, "store.locations has {} entries, but the fleet delivers into {}",
                        identity.count, other.count);
    }
    return make_error(ErrorCode::Conflict, "it is not the store {:016x} that the fleet delivers into", other.id);
  }
  return {};
}

}  // namespace crossflow
