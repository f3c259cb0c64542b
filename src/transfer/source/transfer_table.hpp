// Every transfer that a sender knows, by key.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "transfer/format/receipt.hpp"
#include "transfer/source/outgoing_file.hpp"
#include "transfer/source/transfer_phase.hpp"

namespace crossflow {

/// The order in which a flow sends its files.
struct SendOrder {
  int negated_priority = 0;
  WallTime deadline;
  std::uint64_t unsent_bytes = 0;
  std::int64_t sequence = 0;

  auto operator<=>(const SendOrder&) const = default;
};

struct Transfer {
  SpoolRecord record;  ///< As it is durable in the spool.
  /// Set only while the transfer is open, so that a long queue costs little memory. Jobs hold weak pointers to it.
  std::shared_ptr<OutgoingFile> file;
  TimePoint load_time;
  bool is_queried = false;                             ///< It has been in the phase Querying.
  TimePoint deferral_end_time = TimePoint::min();      ///< Of its latest deferral.
  std::optional<std::uint32_t> deferring_store_index;  ///< Until the ground has answered a retry.
  TransferPhase phase = TransferPhase::Idle;           ///< Only the sender changes it.
  bool needs_ledger_query = false;      ///< It was loaded as Failed, but the ground may have released it.
  std::unique_ptr<Error> read_error;    ///< Set while a read of the spool is being retried.
  std::optional<SendOrder> send_order;  ///< Its key in its TenantFlow.
  OptionalTime query_time;              ///< Its key in the StatusExchange.
  OptionalTime lifetime_end;            ///< Its key in the ExpirySchedule.
  std::uint64_t retirement_index = 0;   ///< How many transfers were retired before it.

  /// An upload is always in the phase Sending, and is in no TransferTable.
  [[nodiscard]] bool is_upload() const { return record.handle.pack == 0 && record.upload_id != 0; }
  [[nodiscard]] bool is_committing() const { return phase == TransferPhase::Committing; }
  [[nodiscard]] TransferStatus get_status() const;
};

/// How the parts of a sender report to it.
class TransferListener {
 public:
  virtual ~TransferListener() = default;
  /// The transfer's record, queue or query time may have changed. It may be closed during the call.
  virtual void on_changed(Transfer& transfer, TimePoint now) = 0;
  virtual void on_segment_rejected(Transfer& transfer, std::uint32_t segment_index) = 0;
  /// The file's store has failed while another one works, or has a full queue. The transfer is closed during the call.
  virtual void on_deferred(Transfer& transfer, std::uint32_t store_index, TimePoint now) = 0;
  virtual void on_damaged(Transfer& transfer, const Error& error, TimePoint now) = 0;
  /// `entry` has a verified signature.
  virtual void on_receipt(Transfer& transfer, const ReceiptEntry& entry, TimePoint now) = 0;
  /// A change of transfer.record.status is durable.
  virtual void on_committed(Transfer& transfer, SpoolState previous_state, TimePoint now) = 0;
  /// The spool has `record` instead of the transfer with its key.
  virtual void on_replaced(SpoolRecord record, TimePoint now) = 0;
};

/// A Transfer keeps its address until it is forgotten.
class TransferTable {
 public:
  explicit TransferTable(HistoryLimit history_limit) : history_limit_(history_limit) {}

  /// Replaces a final transfer that is older than `record`. Otherwise returns null if the key is already present.
  Transfer* add_transfer(SpoolRecord record, TimePoint now);
  /// Returns null if the key is already present.
  Transfer* insert_transfer(std::unique_ptr<Transfer> transfer);
  [[nodiscard]] Transfer* find_transfer(const TransferKey& key) const;
  [[nodiscard]] std::vector<TransferStatus> list_transfers(const TransferFilter& filter,
                                                           const TransferPage& page) const;
  /// See Sender::list_current_transfers().
  [[nodiscard]] std::vector<TransferStatus> list_current_transfers(std::size_t max_count) const;
  /// See Sender::search_transfers().
  [[nodiscard]] std::vector<TransferStatus> search_transfers(std::string_view tenant, std::string_view text,
                                                             std::size_t max_count) const;
  [[nodiscard]] std::size_t count_undeliverable_transfers() const { return undeliverable_transfers_.size(); }
  /// Call it once for a loaded transfer, and after each change of its durable state. A final transfer is retired, and
  /// beyond a limit, the oldest such transfer is forgotten.
  void index_transfer(Transfer& transfer);

 private:
  void retire_transfer(Transfer& transfer);
  void erase_retired_transfer(const Transfer& transfer);

  HistoryLimit history_limit_;
  std::uint64_t history_memory_bytes_ = 0;
  std::map<std::reference_wrapper<const TransferKey>, std::unique_ptr<Transfer>, std::less<TransferKey>> transfers_;
  // By sequence. A transfer that is not retired is in one of these.
  std::map<std::int64_t, const Transfer*> open_transfers_;
  std::map<std::int64_t, const Transfer*> undeliverable_transfers_;
  /// Oldest first. A transfer that has been replaced leaves a null pointer.
  std::deque<const Transfer*> retired_transfers_;
  std::uint64_t forgotten_count_ = 0;
};

}  // namespace crossflow
