// Cancels the files of a product without knowing their IDs.
//
// A commit announces its file, and then looks for the product's cancellation. A cancellation records itself, and then
// cancels each announced file. Each side writes before it reads, so at least one of them sees the other. The
// cancellation also settles each file that is committed but not yet published.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// After a success, no further file of the product `product.file_id` is committed or published. Idempotent.
Result<> cancel_product(DeliveryStore& store, const FileKey& product);

/// Must precede the commit of `records`. Turns each release of a cancelled product into a cancellation. Returns the
/// keys of the announcements, which the caller removes once the ledger has decided all their file IDs.
Result<std::vector<std::string>> announce_product_files(StoreBackend& backend, std::span<LedgerRecord* const> records);

/// Removes the announcements that interrupted commits have left for file IDs that the ledger has decided.
Result<> collect_product_announcements(StoreBackend& backend);

}  // namespace crossflow
