#include "transfer/source/batch_queue.hpp"

namespace crossflow {

void BatchQueue::append_batch(QueuedBatch batch) { count_added_batch(batches_.emplace_back(std::move(batch))); }

void BatchQueue::prepend_batch(QueuedBatch batch) {
  discard_buffers();
  count_added_batch(batches_.emplace_front(std::move(batch)));
}

QueuedBatch BatchQueue::pop_rows(std::size_t max_symbol_count) {
  QueuedBatch& first = batches_.front();
  QueuedBatch popped{first.source, first.kind, first.batch.extract_first_rows(max_symbol_count)};
  const std::size_t count = popped.batch.get_symbol_count();
  symbol_count_ -= count;
  if (popped.kind == BatchKind::Original) original_count_ -= count;
  if (buffered_batch_count_ > 0) set_buffered_symbols(buffered_symbols_ - count);
  if (first.batch.header.row_mask == 0) {
    batches_.pop_front();
    ++first_batch_number_;
    if (buffered_batch_count_ > 0) --buffered_batch_count_;
  }
  CROSSFLOW_CHECK(original_count_ <= symbol_count_ && buffered_symbols_ <= symbol_count_);
  CROSSFLOW_CHECK(batches_.empty() == (symbol_count_ == 0));
  return popped;
}

SpoolRead BatchQueue::start_read(std::size_t min_symbol_count) {
  SpoolRead spool_read{first_batch_number_ + buffered_batch_count_, buffer_version_};
  std::size_t count = 0;
  while (count < min_symbol_count && buffered_batch_count_ < batches_.size()) {
    const QueuedBatch& next = batches_[buffered_batch_count_++];
    spool_read.batches.push_back({next.source, next.kind, {next.batch.header}});
    count += next.batch.get_symbol_count();
  }
  set_buffered_symbols(buffered_symbols_ + count);
  return spool_read;
}

void BatchQueue::finish_read(SpoolRead spool_read) {
  if (spool_read.buffer_version != buffer_version_) return;
  std::uint64_t number = spool_read.first_batch_number;
  for (QueuedBatch& read : spool_read.batches) {
    if (number >= first_batch_number_) {
      SymbolBatch& batch = batches_[number - first_batch_number_].batch;
      batch.symbols = std::move(read.batch.symbols);
      batch.header.is_ciphertext = read.batch.header.is_ciphertext;
    }
    ++number;
  }
}

void BatchQueue::discard_buffers() {
  for (std::size_t index = 0; index < buffered_batch_count_; ++index) batches_[index].batch.symbols.clear();
  buffered_batch_count_ = 0;
  ++buffer_version_;
  set_buffered_symbols(0);
}

void BatchQueue::count_added_batch(const QueuedBatch& batch) {
  symbol_count_ += batch.batch.get_symbol_count();
  if (batch.kind == BatchKind::Original) original_count_ += batch.batch.get_symbol_count();
}

void BatchQueue::set_buffered_symbols(std::size_t count) {
  CROSSFLOW_CHECK(count <= symbol_count_ && buffered_symbols_ <= total_buffered_symbols_);
  total_buffered_symbols_ = total_buffered_symbols_ - buffered_symbols_ + count;
  buffered_symbols_ = count;
}

}  // namespace crossflow
