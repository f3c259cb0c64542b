// Writes second copies into one store: first their content, and then their journal records (copy_rows.hpp).
#pragma once

#include "ground/catalog/catalog_guard.hpp"

namespace crossflow {

/// A new copy is first checked this long after its file's release.
inline constexpr Duration kMinCopyCheckInterval = 10s;

struct CopySource {
  const Proposal* proposal = nullptr;
  ContentPieces content;
  File* source = nullptr;  ///< Replaces `content`.
};

/// Blocking, for one thread at a time.
class CopyBatch {
 public:
  /// Stores and verifies the content of all `requests` in one store outside `excluded`.
  static Result<CopyBatch> stage(CatalogGuard& guard, StoreSelector& selector, const CatalogState& state,
                                 std::span<const CopySource> requests, StoreIndices excluded);

  /// Journals the copies of `proposals`, which are among those of the requests and have their claims. Their rows get
  /// `row_state`. After a failure, a record may still appear.
  Result<> record_copies(std::span<const Proposal* const> proposals, const char* row_state);
  /// Removes the copies that record_copies() has not got. A check repeats this once the session is closed.
  void discard_unrecorded_copies();

 private:
  CopyBatch(CatalogGuard& guard, StoreSelector& selector, StoreRow store_row)
      : guard_(&guard), selector_(&selector), store_row_(std::move(store_row)) {}

  Result<> store_content(const CatalogState& state, std::span<const CopySource> requests);
  [[nodiscard]] BlobStore& get_store() const { return *guard_->get_locations()[store_row_.identity.index].store; }

  CatalogGuard* guard_;
  StoreSelector* selector_;
  StoreRow store_row_;
  std::shared_ptr<WriterSession> session_;
  std::map<const Proposal*, Attempt> unrecorded_copies_;
};

}  // namespace crossflow
