#include "ground/ledger/release_protocol/history_event.hpp"

#include "base/crypto/sha256.hpp"

namespace crossflow {

Result<> advance_history(DeliveryStore& store, std::size_t store_index, std::string_view name) {
  const std::string hash = to_hex(compute_sha256(as_byte_view(name)));
  for (std::uint64_t number = 0;; ++number) {
    const FileKey key{std::string(kHistoryEventTenant), fmt::format("{}-{}", hash, number)};
    if (store.get_store_index(key) == store_index) return store.cancel_file({key}).map([](const LedgerRecord&) {});
  }
}

}  // namespace crossflow
