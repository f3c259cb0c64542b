#include "transfer/source/transfer_table.hpp"

#include <ranges>

#include "base/core/text_search.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {

TransferStatus Transfer::get_status() const {
  TransferStatus status = to_transfer_status(record);
  if (!file) return status;
  if (status.state == TransferState::Queued) status.state = file->get_state();
  status.confirmed_bytes = file->get_confirmed_bytes();
  status.sent_bytes = std::max(file->get_sent_bytes(), status.confirmed_bytes);
  if (read_error) status.failure_reason = read_error->message;
  return status;
}

Transfer* TransferTable::add_transfer(SpoolRecord record, TimePoint now) {
  if (const Transfer* known = find_transfer(record.key); known != nullptr && is_final(known->record.status.state) &&
                                                         known->record.handle.sequence < record.handle.sequence) {
    erase_retired_transfer(*known);
  }
  return insert_transfer(std::make_unique<Transfer>(Transfer{.record = std::move(record), .load_time = now}));
}

Transfer* TransferTable::insert_transfer(std::unique_ptr<Transfer> transfer) {
  const TransferKey& key = transfer->record.key;
  const auto [position, is_new] = transfers_.try_emplace(key, std::move(transfer));
  if (!is_new) return nullptr;
  open_transfers_.emplace(position->second->record.handle.sequence, position->second.get());
  return position->second.get();
}

Transfer* TransferTable::find_transfer(const TransferKey& key) const {
  const auto position = transfers_.find(key);
  return position == transfers_.end() ? nullptr : position->second.get();
}

std::vector<TransferStatus> TransferTable::list_transfers(const TransferFilter& filter,
                                                          const TransferPage& page) const {
  const TransferKey after = std::max(page.after.value_or(TransferKey{}), TransferKey{filter.tenant.value_or(""), ""});
  std::vector<TransferStatus> statuses;
  for (auto position = transfers_.upper_bound(after); position != transfers_.end() && statuses.size() < page.max_count;
       ++position) {
    const Transfer& transfer = *position->second;
    if (filter.tenant && transfer.record.key.tenant != *filter.tenant) break;
    if (filter.product_id && transfer.record.product.id != *filter.product_id) continue;
    TransferStatus status = transfer.get_status();
    if (!filter.state || status.state == *filter.state) statuses.push_back(std::move(status));
  }
  return statuses;
}

std::vector<TransferStatus> TransferTable::list_current_transfers(std::size_t max_count) const {
  std::vector<TransferStatus> statuses;
  for (const auto* index : {&undeliverable_transfers_, &open_transfers_}) {
    for (const auto& [sequence, transfer] : *index | std::views::take(max_count - statuses.size()))
      statuses.push_back(transfer->get_status());
  }
  for (const Transfer* transfer : retired_transfers_ | std::views::reverse | std::views::take(max_count)) {
    if (transfer != nullptr) statuses.push_back(transfer->get_status());
  }
  return statuses;
}

std::vector<TransferStatus> TransferTable::search_transfers(std::string_view tenant, std::string_view text,
                                                            std::size_t max_count) const {
  std::vector<TransferStatus> statuses;
  for (const auto* index : {&undeliverable_transfers_, &open_transfers_}) {
    for (const auto& [sequence, transfer] : *index) {
      if (statuses.size() == max_count) return statuses;
      const SpoolRecord& record = transfer->record;
      if ((tenant.empty() || record.key.tenant == tenant) &&
          matches_search({record.key.file_id, record.name, record.product.id}, text))
        statuses.push_back(transfer->get_status());
    }
  }
  return statuses;
}

void TransferTable::index_transfer(Transfer& transfer) {
  const std::int64_t sequence = transfer.record.handle.sequence;
  const SpoolState state = transfer.record.status.state;
  open_transfers_.erase(sequence);
  undeliverable_transfers_.erase(sequence);
  if (is_final(state)) return retire_transfer(transfer);
  (is_in_progress(state) ? open_transfers_ : undeliverable_transfers_).emplace(sequence, &transfer);
}

void TransferTable::retire_transfer(Transfer& transfer) {
  transfer.retirement_index = forgotten_count_ + retired_transfers_.size();
  retired_transfers_.push_back(&transfer);
  history_memory_bytes_ += transfer.record.estimate_memory_bytes();
  while (retired_transfers_.size() > history_limit_.record_count ||
         history_memory_bytes_ > history_limit_.memory_bytes) {
    if (const Transfer* oldest = retired_transfers_.front()) erase_retired_transfer(*oldest);
    ++forgotten_count_;
    retired_transfers_.pop_front();
  }
}

void TransferTable::erase_retired_transfer(const Transfer& transfer) {
  history_memory_bytes_ -= transfer.record.estimate_memory_bytes();
  retired_transfers_[transfer.retirement_index - forgotten_count_] = nullptr;
  transfers_.erase(transfers_.find(transfer.record.key));
}

}  // namespace crossflow
