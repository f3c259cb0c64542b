#include "ground/catalog/session.hpp"

#include <set>
#include <tuple>
#include <utility>

#include "ground/catalog/epoch_records.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

using State = Offer::State;

/// A smaller batch shows that the store keeps up, so it saves the round trip.
constexpr std::size_t kMinPrefetchCount = 16;

constexpr char kClaimInsertion[] =
    "INSERT INTO claims SELECT $1, $2, claim_number, $3, $4, $5, $6, 'active' FROM catalog_state"
    " WHERE NOT EXISTS (SELECT 1 FROM files WHERE tenant = $3 AND file_id = $4 AND outcome <> 'lost')"
    " AND NOT EXISTS (SELECT 1 FROM claims WHERE tenant = $3 AND file_id = $4"
    " AND (state = 'pinned' OR claims.claim_number = catalog_state.claim_number))"
    " AND NOT EXISTS (SELECT 1 FROM copies WHERE tenant = $3 AND file_id = $4 AND state = 'orphaned')"
    " AND NOT EXISTS (SELECT 1 FROM cancelled_products WHERE tenant = $3 AND product = $5)";
// The parameters of these are a session's ID and a range of proposal numbers.
constexpr char kEarlierClaimRevocation[] =
    "UPDATE claims SET state = 'revoked' WHERE (session_id, proposal_number) IN"
    " (SELECT earlier.session_id, earlier.proposal_number FROM claims AS later CROSS JOIN claims AS earlier"
    " WHERE later.session_id = $1 AND later.proposal_number BETWEEN $2 AND $3 AND earlier.tenant = later.tenant"
    " AND earlier.file_id = later.file_id AND earlier.claim_number < later.claim_number)";
constexpr char kClaimPinning[] =
    "UPDATE claims SET state = 'pinned' WHERE session_id = $1 AND proposal_number BETWEEN $2 AND $3"
    " AND state = 'active' AND attempt_id <> '' RETURNING proposal_number";
constexpr char kClaimRemoval[] = "DELETE FROM claims WHERE session_id = $1 AND proposal_number BETWEEN $2 AND $3";

std::vector<Offer*> select_claimed_releases(std::span<Offer* const> offers) {
  std::vector<Offer*> selected;
  std::ranges::copy_if(offers, std::back_inserter(selected), [](const Offer* offer) {
    return offer->state == State::Claimed && offer->proposal.record.release;
  });
  return selected;
}

std::vector<Blob*> get_blobs(std::span<Offer* const> offers) {
  std::vector<Blob*> blobs;
  for (Offer* offer : offers) blobs.push_back(&offer->blob);
  return blobs;
}

void fail_claimed_offers(std::span<Offer* const> offers, const Error& error, bool is_store_error) {
  for (Offer* offer : offers) {
    if (offer->state == State::Claimed) offer->fail(error, is_store_error);
  }
}

}  // namespace

Result<std::shared_ptr<WriterSession>> WriterSession::open(TransactionGroup& catalog, BlobStore& store,
                                                           const StoreRow& row, std::uint64_t epoch, NodeId node,
                                                           std::uint32_t nonce) {
  const std::size_t store_index = row.identity.index;
  ASSIGN_OR_RETURN(const std::string copy_id, store.read_copy_id());
  ASSIGN_OR_RETURN(
      const StatementResults results,
      catalog.run_write(
          {make_epoch_assertion(epoch),
           make_assertion("SELECT is_recovered = 1 AND state IN ('active', 'draining') FROM catalog_state, stores"
                          " WHERE store_id = $1",
                          {store_index}),
           {"INSERT INTO sessions SELECT COALESCE(MAX(session_id), $1) + 1, $2, $3, $4, 'open', 0, 0, 0, 0, $5, $2, 0"
            " FROM sessions WHERE session_id > $1 RETURNING session_id",
            {epoch << kSessionSequenceBits, store_index, node, nonce, copy_id}}}));
  const SessionName name{node, results.back().rows.at(0)[0].get_unsigned(), nonce};
  auto session = std::make_shared<WriterSession>(catalog, store, store_index, name);
  RETURN_IF_ERROR(store.create_area(get_session_directory(name)));
  RETURN_IF_ERROR(create_entry(store, name, ++session->entry_count_, EntryKind::Batch, {}, {}, copy_id));
  // A recovery writes its epoch record and then lists the sessions, so it seals this one or is noticed here.
  ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
  // Another volume can have taken the store's path since its check.
  if (!record || record->store_index != store_index ||
      record->stores[store_index].identity.lineage_id != row.identity.lineage_id) {
    std::ignore = store.remove_record(get_session_directory(name));
    return make_error(ErrorCode::Conflict, "the store has been replaced");
  }
  if (record->epoch != epoch)
    return make_error(ErrorCode::Conflict, "the store is in epoch {}, expected {}", record->epoch, epoch);
  RETURN_IF_ERROR(check_entry(store, name, 1));
  return session;
}

void WriterSession::assign_number(Proposal& proposal, std::uint64_t number) {
  proposal.number = number;
  proposal.entry_number = 0;
  const std::optional<ReleaseInfo>& release = proposal.record.release;
  if (!release) return;
  attribute_bytes_ += release->name.size();
  for (const auto& entry : release->metadata)
    attribute_bytes_ += sizeof(entry) + entry.first.size() + entry.second.size();
}

Result<> WriterSession::journal_copies(std::span<Proposal> copies, Statements statements) {
  std::vector<Proposal*> proposals;
  for (Proposal& copy : copies) assign_number(*proposals.emplace_back(&copy), ++proposal_count_);
  RETURN_IF_ERROR(journal_proposals(proposals));
  RETURN_IF_ERROR(run_transaction(std::move(statements)));
  const std::lock_guard lock(mutex_);
  for (const Proposal& copy : copies) {
    if (--unsettled_counts_.at(copy.entry_number) == 0) unsettled_counts_.erase(copy.entry_number);
  }
  return {};
}

void WriterSession::decide_offers(Offers offers, const CopyRecorder& record_copies) {
  std::uint64_t number = proposal_count_.fetch_add(offers.size());
  for (Offer* offer : offers) {
    Proposal& proposal = offer->proposal;
    LedgerRecord& record = proposal.record;
    offer->state = State::Claimed;
    assign_number(proposal, ++number);
    record.store_index = store_index_;
    if (!record.release) continue;
    const bool is_upload_object = offer->blob.upload && store_.is_remote();
    record.attempt_id = is_upload_object
                            ? offer->blob.upload->id
                            : fmt::format("{}{}-{}", Attempt::kWholeFilePrefix, get_session_id(name_), number);
    offer->blob.attempt = {record.key.file, record.attempt_id};
    offer->blob.release = &*record.release;
    record.path = store_.get_release_path(offer->blob.attempt, record.release->name);
  }
  if (const Result<> result = run_steps(offers, record_copies); !result)
    fail_claimed_offers(offers, break_session(result.error()), /*is_store_error=*/false);
}

Result<> WriterSession::run_steps(Offers offers, const CopyRecorder& record_copies) {
  RETURN_IF_ERROR(claim_offers(offers));
  stage_offers(offers, record_copies);
  std::vector<Proposal*> proposals;
  for (Offer* offer : offers) {
    if (offer->state == State::Claimed) proposals.push_back(&offer->proposal);
  }
  if (!proposals.empty()) {
    if (const Result<> result = journal_proposals(proposals); !result) {
      // No entry names these blobs, and the closure of the session may have preceded them.
      for (const Offer* offer : select_claimed_releases(offers)) {
        if (result.error().code == ErrorCode::AlreadyExists) std::ignore = store_.remove_blob(offer->blob.attempt);
      }
      const bool is_end = result.error().code == ErrorCode::AlreadyExists || result.error().code == ErrorCode::Conflict;
      fail_claimed_offers(offers, {is_end ? ErrorCode::Unavailable : result.error().code, result.error().message},
                          /*is_store_error=*/!is_end);
      return result;
    }
    if (!store_.is_remote()) RETURN_IF_ERROR(publish_offers(offers));
    RETURN_IF_ERROR(finalize_offers(offers));
  }
  return withdraw_offers(offers);
}

Result<> WriterSession::claim_offers(Offers offers) {
  // Otherwise a catalog that exceeds the memory would read one page for each file while it holds the write lock.
  Statements lookups;
  for (const Offer* offer : offers) {
    const auto& [tenant, file_id] = offer->proposal.record.key.file;
    lookups.push_back(
        {"SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'", {tenant, file_id}});
  }
  if (lookups.size() >= kMinPrefetchCount) std::ignore = catalog_.get_database().run_read(lookups);
  Statements statements{{"UPDATE catalog_state SET claim_number = claim_number + 1 RETURNING claim_number"}};
  for (const Offer* offer : offers) {
    const auto& [tenant, file_id] = offer->proposal.record.key.file;
    statements.push_back(offer->proposal.is_product
                             ? make_product_cancellation({tenant, file_id}, get_session_id(name_))
                             : Statement{kClaimInsertion,
                                         {get_session_id(name_), offer->proposal.number, tenant, file_id,
                                          get_product_id(offer->proposal.record), offer->proposal.record.attempt_id}});
  }
  statements.push_back(make_range_statement(kEarlierClaimRevocation, offers));
  ASSIGN_OR_RETURN(const StatementResults results, run_transaction(std::move(statements)));
  for (std::size_t index = 0; index < offers.size(); ++index) {
    Offer& offer = *offers[index];
    offer.proposal.claim_number = results[0].rows.at(0)[0].get_unsigned();
    if (results[index + 1].changed_row_count == 0 && !offer.proposal.is_product) offer.state = State::Unclaimed;
  }
  return {};
}

void WriterSession::stage_offers(Offers offers, const CopyRecorder& record_copies) {
  const std::vector<Offer*> releases = select_claimed_releases(offers);
  std::vector<const Proposal*> copied_proposals;
  for (const Offer* offer : offers) {
    if (offer->state == State::Claimed && offer->proposal.has_copy) copied_proposals.push_back(&offer->proposal);
  }
  BatchResults results(releases.size());
  const auto run_step = [&](std::size_t index) {
    if (index == 0 && !releases.empty()) results = store_.stage_blobs(get_blobs(releases));
    return index == 0 ? Result<>() : record_copies(copied_proposals);
  };
  const Result<> copy_result = copied_proposals.empty()
                                   ? run_step(0)
                                   : run_in_parallel(2, run_step, store_.get_max_caller_count()).get_first_failure();
  for (Offer* offer : offers) {
    if (!copy_result && offer->state == State::Claimed && offer->proposal.has_copy)
      offer->fail(copy_result.error(), /*is_caused_by_store=*/false);
  }
  for (std::size_t index = 0; index < releases.size(); ++index) {
    if (const Result<>& result = results[index]; !result)
      releases[index]->fail(result.error(), /*is_caused_by_store=*/result.error().code != ErrorCode::Conflict);
  }
}

Result<> WriterSession::publish_offers(Offers offers) {
  if (select_claimed_releases(offers).empty()) return {};
  ASSIGN_OR_RETURN(const StatementResults results, run_transaction({make_range_statement(kClaimPinning, offers)}));
  std::set<std::uint64_t> pinned_numbers;
  for (const SqlRow& row : results[0].rows) pinned_numbers.insert(row[0].get_unsigned());
  for (Offer* offer : select_claimed_releases(offers)) {
    if (!pinned_numbers.contains(offer->proposal.number)) offer->state = State::Revoked;
  }
  const std::vector<Offer*> pinned = select_claimed_releases(offers);
  const BatchResults publications = store_.publish_blobs(get_blobs(pinned));
  for (std::size_t index = 0; index < pinned.size(); ++index) {
    if (publications[index]) continue;
    // The rename or its sync may have taken effect.
    const Result<BlobState> state = store_.revoke_blob(pinned[index]->blob.attempt);
    if (state == BlobState::Published) continue;
    const Error& error = publications[index].error();
    if (state != BlobState::Revoked) return make_error(ErrorCode::Unavailable, "{}", error.message);
    pinned[index]->fail(error, /*is_caused_by_store=*/false);
  }
  return {};
}

Result<> WriterSession::finalize_offers(Offers offers) {
  Statements statements;
  FileInsertions insertions(statements);
  std::map<Offer*, std::size_t> statement_indices;
  for (Offer* offer : offers) {
    const Proposal& proposal = offer->proposal;
    if (offer->state != State::Claimed || proposal.is_product) continue;
    statement_indices[offer] = insertions.add_file(
        proposal.record, proposal.record.release ? FileOutcome::Release : FileOutcome::Cancel,
        {proposal.claim_number, get_session_id(name_), proposal.entry_number}, /*needs_claim=*/true);
  }
  insertions.add_releases();
  // The claim of a void proposal stays until the journal has that outcome, because a recovery could still pick it.
  const bool has_failure =
      std::ranges::any_of(offers, [](const Offer* offer) { return offer->state == State::Failed; });
  if (!has_failure) {
    statements.push_back(make_range_statement(
        "DELETE FROM claims WHERE session_id = $1 AND proposal_number BETWEEN $2 AND $3 AND state <> 'revoked'",
        offers));
  }
  ASSIGN_OR_RETURN(const StatementResults results, run_transaction(std::move(statements)));
  const std::lock_guard lock(mutex_);
  for (Offer* offer : offers) {
    const Proposal& proposal = offer->proposal;
    if (offer->state == State::Claimed) {
      const bool has_won = proposal.is_product || results[statement_indices.at(offer)].changed_row_count == 1;
      offer->state = has_won ? State::Won : State::Revoked;
    }
    if (proposal.entry_number == 0) continue;
    PendingOutcome& pending = pending_outcomes_[proposal.number] = {proposal.entry_number, ProposalOutcome::Void};
    if (offer->state != State::Won) continue;
    pending.outcome = ProposalOutcome::Won;
    if (proposal.record.release && !store_.is_remote()) pending.tombstone = offer->blob.attempt;
  }
  return {};
}

Result<> WriterSession::withdraw_offers(Offers offers) {
  std::vector<const Offer*> losers;
  std::ranges::copy_if(offers, std::back_inserter(losers), [](const Offer* offer) {
    return offer->state == State::Failed || offer->state == State::Revoked;
  });
  if (losers.empty()) return {};
  if (std::ranges::any_of(losers, [](const Offer* offer) { return offer->proposal.entry_number != 0; }))
    RETURN_IF_ERROR(journal_proposals({}));
  for (const Offer* offer : losers) {
    if (offer->proposal.record.release) RETURN_IF_ERROR(store_.remove_blob(offer->blob.attempt));
  }
  return run_transaction({make_range_statement(kClaimRemoval, offers)}).map([](const StatementResults&) {});
}

Statement WriterSession::make_range_statement(const char* sql, Offers offers) const {
  return {sql, {get_session_id(name_), offers.front()->proposal.number, offers.back()->proposal.number}};
}

Result<> WriterSession::flush_outcomes() {
  std::unique_lock lock(mutex_);
  if (pending_outcomes_.empty()) return {};
  lock.unlock();
  RETURN_IF_ERROR(journal_proposals({}));
  // The catalog can then tell if the store is restored to a state before the publication of these proposals.
  return run_transaction({}).map([](const StatementResults&) {});
}

Result<> WriterSession::journal_proposals(std::span<Proposal* const> proposals) {
  std::vector<Attempt> tombstones;
  const Result<> result = entry_writes_.commit_items(proposals, [&](const std::vector<Proposal*>& group) {
    return write_entry(group, tombstones).map_error(std::bind_front(&WriterSession::break_session, this));
  });
  // The closure of the session repeats this.
  for (const Attempt& attempt : tombstones) std::ignore = store_.remove_blob(attempt);
  return result;
}

Result<> WriterSession::write_entry(std::span<Proposal* const> proposals, std::vector<Attempt>& tombstones) {
  if (is_broken_) return make_error(ErrorCode::AlreadyExists, "session {} has ended", get_chain_name(name_));
  std::unique_lock lock(mutex_);
  const std::map<std::uint64_t, PendingOutcome> pending_outcomes = std::exchange(pending_outcomes_, {});
  lock.unlock();
  if (proposals.empty() && pending_outcomes.empty()) return {};
  ProposalOutcomes outcomes;
  for (const auto& [number, pending] : pending_outcomes) outcomes.emplace(number, pending.outcome);
  const std::uint64_t entry_number = entry_count_ + 1;
  // A new entry must not hide that a restore has removed the previous one. In a bucket, both share a round trip.
  const auto check_previous_entry = [&] { return check_entry(store_, name_, entry_number - 1); };
  const auto create_next_entry = [&] {
    return create_entry(store_, name_, entry_number, EntryKind::Batch, proposals, outcomes);
  };
  const auto run_step = [&](std::size_t index) { return index == 0 ? check_previous_entry() : create_next_entry(); };
  const Result<> result = store_.is_remote() ? run_in_parallel(2, run_step, 2).get_first_failure()
                                             : check_previous_entry().and_then(create_next_entry);
  if (!result && result.error().code == ErrorCode::AlreadyExists)
    return make_error(ErrorCode::AlreadyExists, "session {} is sealed", get_chain_name(name_));
  RETURN_IF_ERROR(result);
  lock.lock();
  entry_count_ = entry_number;
  for (Proposal* proposal : proposals) proposal->entry_number = entry_number;
  if (!proposals.empty()) unsettled_counts_[entry_number] = proposals.size();
  for (const auto& [number, pending] : pending_outcomes) {
    if (--unsettled_counts_.at(pending.entry_number) == 0) unsettled_counts_.erase(pending.entry_number);
    if (pending.tombstone) tombstones.push_back(*pending.tombstone);
  }
  return {};
}

Result<StatementResults> WriterSession::run_transaction(Statements statements) {
  std::unique_lock lock(mutex_);
  const std::uint64_t last_entry = entry_count_;
  const std::uint64_t settled_entry = unsettled_counts_.empty() ? last_entry : unsettled_counts_.begin()->first - 1;
  lock.unlock();
  const std::uint64_t id = get_session_id(name_);
  // A rollback that keeps the incarnation, as that of a memory snapshot does, must not be hidden by a later entry.
  statements.push_back(make_assertion(
      "SELECT state = 'open' AND incarnation = get_incarnation() AND last_entry >= $2 FROM sessions, catalog_state"
      " WHERE session_id = $1",
      {id, head_.load()}));
  // Concurrent transactions can commit in either order.
  statements.push_back(
      {"UPDATE sessions SET last_entry = $2, last_batch_entry = $2, settled_entry = $3,"
       " update_number = (SELECT MAX(update_number) + 1 FROM sessions WHERE store_id = $4)"
       " WHERE session_id = $1 AND last_entry < $2",
       {id, last_entry, settled_entry, store_index_}});
  Result<StatementResults> results = catalog_.run_write(std::move(statements));
  if (!results && results.error().code == ErrorCode::Conflict)
    results = make_error(ErrorCode::Unavailable, "session {} is fenced", get_chain_name(name_));
  if (!results) return tl::make_unexpected(break_session({ErrorCode::Unavailable, results.error().message}));
  lock.lock();
  head_ = std::max<std::uint64_t>(head_, last_entry);
  return results;
}

Error WriterSession::break_session(Error error) {
  is_broken_ = true;
  return error;
}

}  // namespace crossflow
