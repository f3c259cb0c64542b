// One process's writes into one store: claim, stage, journal, publish and finalize (docs/durability.md).
#pragma once

#include <atomic>

#include "ground/catalog/catalog_state.hpp"
#include "ground/catalog/journal.hpp"
#include "ground/catalog/transaction_group.hpp"

namespace crossflow {

struct Offer {
  enum class State : std::uint8_t {
    Unclaimed,  ///< Its file ID is decided or pinned, or its product is cancelled.
    Claimed,
    Revoked,  ///< A later claim has taken its file ID.
    Failed,
    Won  ///< A receipt may be signed.
  };

  Proposal proposal;
  Blob blob;  ///< Of a release. The session sets `attempt` and `release`.
  State state = State::Unclaimed;
  Error error{};                ///< If the state is Failed.
  bool is_store_error = false;  ///< Another store may accept the offer.

  void fail(const Error& cause, bool is_caused_by_store) {
    state = State::Failed;
    error = cause;
    is_store_error = is_caused_by_store;
  }
};

/// Blocking and thread-safe. Any process may close it at any time (session_closer.hpp), which only makes calls fail.
class WriterSession {
 public:
  using CopyRecorder = std::function<Result<>(std::span<const Proposal* const>)>;

  /// Fails with Conflict unless `epoch` is the recovered and current one of both the catalog and the store.
  static Result<std::shared_ptr<WriterSession>> open(TransactionGroup& catalog, BlobStore& store, const StoreRow& row,
                                                     std::uint64_t epoch, NodeId node, std::uint32_t nonce);

  WriterSession(TransactionGroup& catalog, BlobStore& store, std::size_t store_index, SessionName name)
      : catalog_(catalog), store_(store), store_index_(store_index), name_(name) {}

  /// Leaves no offer in the state Claimed. A failed one may still win, when its session is closed.
  /// `record_copies` gets the claimed proposals with has_copy, and none of them is journaled unless it succeeds.
  void decide_offers(std::span<Offer* const> offers, const CopyRecorder& record_copies);
  /// Journals the records of copies, which need no outcome, and then runs `statements`.
  Result<> journal_copies(std::span<Proposal> copies, Statements statements);
  /// Journals the outcomes that no later batch has carried, and removes their tombstones.
  Result<> flush_outcomes();
  /// Runs `statements` if the session is open, and records its progress. A failure breaks the session.
  Result<StatementResults> run_transaction(Statements statements);

  // These do not block.
  [[nodiscard]] const SessionName& get_name() const { return name_; }
  std::string draw_copy_attempt_id() { return fmt::format("c{}-{}", get_session_id(name_), ++copy_count_); }
  /// Returns the last entry that both the store and the catalog have.
  [[nodiscard]] std::uint64_t get_head() const { return head_; }
  /// True after an error whose effect is unknown. Only the session's closure can settle its offers then.
  [[nodiscard]] bool is_broken() const { return is_broken_; }
  /// Bounds the memory and the time that its closure or its import takes. With the batches that are still running, its
  /// archive stays below the 64 MiB that the S3 client reads.
  [[nodiscard]] bool is_full() const {
    return entry_count_ >= 4000 || proposal_count_ >= 50'000 || attribute_bytes_ >= (16 << 20);
  }

 private:
  using Offers = std::span<Offer* const>;

  struct PendingOutcome {
    std::uint64_t entry_number = 0;
    ProposalOutcome outcome = ProposalOutcome::Won;
    std::optional<Attempt> tombstone;
  };

  Result<> run_steps(Offers offers, const CopyRecorder& record_copies);
  Result<> claim_offers(Offers offers);
  void stage_offers(Offers offers, const CopyRecorder& record_copies);
  /// Counts the proposal towards is_full().
  void assign_number(Proposal& proposal, std::uint64_t number);
  Result<> publish_offers(Offers offers);
  Result<> finalize_offers(Offers offers);
  Result<> withdraw_offers(Offers offers);
  /// Returns the statement `sql` with the session's ID and the first and last proposal numbers of `offers`.
  [[nodiscard]] Statement make_range_statement(const char* sql, Offers offers) const;
  /// Also journals the pending outcomes.
  Result<> journal_proposals(std::span<Proposal* const> proposals);
  Result<> write_entry(std::span<Proposal* const> proposals, std::vector<Attempt>& tombstones);
  Error break_session(Error error);

  TransactionGroup& catalog_;
  BlobStore& store_;
  const std::size_t store_index_;
  const SessionName name_;
  GroupCommit<Proposal*> entry_writes_;
  std::atomic<std::uint64_t> proposal_count_ = 0;
  std::atomic<std::uint64_t> copy_count_ = 0;
  std::atomic<std::uint64_t> attribute_bytes_ = 0;  // The memory of the proposals' names and metadata.
  std::atomic<std::uint64_t> entry_count_ = 0;
  std::atomic<std::uint64_t> head_ = 0;
  std::atomic<bool> is_broken_ = false;

  std::mutex mutex_;                                          // Guards the members below.
  std::map<std::uint64_t, PendingOutcome> pending_outcomes_;  // By proposal number.
  /// For each entry, the number of its proposals that have no journaled outcome, if any.
  std::map<std::uint64_t, std::size_t> unsettled_counts_;
};

}  // namespace crossflow
