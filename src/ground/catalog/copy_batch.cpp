#include "ground/catalog/copy_batch.hpp"

#include <tuple>

#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/file_rows.hpp"

namespace crossflow {
namespace {

std::int64_t get_first_check_time(const LedgerRecord& record) {
  return record.release ? encode_stored_time(record.release->release_time + kMinCopyCheckInterval) : 0;
}

}  // namespace

Result<CopyBatch> CopyBatch::stage(CatalogGuard& guard, StoreSelector& selector, const CatalogState& state,
                                   std::span<const CopySource> requests, StoreIndices excluded) {
  std::uint64_t byte_count = 0;
  for (const CopySource& request : requests) {
    if (const auto& release = request.proposal->record.release) byte_count += release->size;
  }
  Error error{ErrorCode::Io, "no other store works"};
  if (StoreIndices indices = selector.add_stores_of_same_volumes(excluded); indices != excluded) {
    excluded = std::move(indices);
    error.message = "no store on another volume works";
  }
  while (const std::optional<std::size_t> index = selector.choose_store(excluded)) {
    excluded.insert(*index);
    if (*index >= state.stores.size()) continue;
    CopyBatch batch(guard, selector, state.stores[*index]);
    const Result<> result = selector.measure_write(*index, byte_count, requests.size(),
                                                   [&] { return batch.store_content(state, requests); });
    if (result) return batch;
    error = guard.record_store_error(*index, result.error());
    batch.discard_unrecorded_copies();
  }
  return make_error(error.code, "cannot write the second copy: {}", error.message);
}

Result<> CopyBatch::store_content(const CatalogState& state, std::span<const CopySource> requests) {
  const std::size_t store_index = store_row_.identity.index;
  ASSIGN_OR_RETURN(session_, guard_->acquire_session(state, store_index));
  Statements insertions;
  std::vector<Blob> blobs;
  for (const CopySource& request : requests) {
    const LedgerRecord& record = request.proposal->record;
    if (!record.release) continue;
    const Proposal copy{.record = record, .copy_attempt_id = session_->draw_copy_attempt_id()};
    insertions.push_back(make_copy_insertion(copy, store_index, get_session_id(session_->get_name()), "staging",
                                             get_first_check_time(record)));
    blobs.push_back({.attempt = {record.key.file, copy.copy_attempt_id},
                     .release = &*record.release,
                     .content = request.content,
                     .source = request.source});
    unrecorded_copies_[request.proposal] = blobs.back().attempt;
  }
  if (blobs.empty()) return {};
  // A row precedes its object, so that a check finds what a crash leaves behind.
  if (const auto results = session_->run_transaction(std::move(insertions)); !results) {
    guard_->request_check();
    return tl::make_unexpected(results.error());
  }
  return get_store().store_copies(blobs);
}

Result<> CopyBatch::record_copies(std::span<const Proposal* const> proposals, const char* row_state) {
  if (proposals.empty()) return {};
  const std::uint64_t session_id = get_session_id(session_->get_name());
  std::vector<Proposal> copies;
  Statements insertions;
  for (const Proposal* proposal : proposals) {
    Proposal& copy = copies.emplace_back(*proposal);
    const FileKey& key = copy.record.key.file;
    if (copy.is_product) {
      insertions.push_back(make_product_cancellation(key, session_id));
      continue;
    }
    const auto entry = unrecorded_copies_.extract(proposal);
    copy.copy_attempt_id = entry ? entry.mapped().id : session_->draw_copy_attempt_id();
    insertions.push_back(
        make_copy_insertion(copy, store_row_.identity.index, session_id, row_state, get_first_check_time(copy.record)));
  }
  const Result<> result = selector_->measure_write(store_row_.identity.index, 0, copies.size(), [&] {
    return session_->journal_copies(copies, std::move(insertions));
  });
  guard_->record_head(store_row_, {session_->get_name(), session_->get_head()});
  if (result) return {};
  guard_->request_check();
  selector_->record_error(store_row_.identity.index);
  return make_error(ErrorCode::Unavailable, "cannot journal the second copy: {}", result.error().message);
}

void CopyBatch::discard_unrecorded_copies() {
  // In the order of their IDs, so that a simulation does not depend on addresses.
  std::map<std::string, Attempt> attempts;
  for (const auto& [proposal, attempt] : std::exchange(unrecorded_copies_, {})) attempts[attempt.id] = attempt;
  Statements updates;
  for (const auto& [id, attempt] : attempts) {
    updates.push_back(
        {"UPDATE copies SET state = 'obsolete', due_time = 0 WHERE tenant = $1 AND file_id = $2"
         " AND attempt_id = $3",
         {attempt.file.tenant, attempt.file.file_id, id}});
  }
  if (!updates.empty()) std::ignore = session_->run_transaction(std::move(updates));
}

}  // namespace crossflow
