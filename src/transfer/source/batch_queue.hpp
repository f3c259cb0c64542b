// What one file sends next, in order. The first batches have their symbols in memory, and the rest only a header.
#pragma once

#include <deque>
#include <memory>

#include "base/wire/symbol_batch.hpp"
#include "transfer/format/stream_header.hpp"

namespace crossflow {

class StreamCipher;

/// What a worker thread needs, besides the spool, to produce a stream's symbols.
struct StreamSource {
  std::uint64_t stream_id = 0;
  std::uint32_t segment_index = 0;
  StreamLayout layout;
  Bytes prefix;
  std::shared_ptr<const StreamCipher> cipher;  ///< Null if only the links encrypt the stream.
};

enum class BatchKind : std::uint8_t { Original, Redundancy, Repair };

struct QueuedBatch {
  std::shared_ptr<const StreamSource> source;
  BatchKind kind = BatchKind::Original;
  SymbolBatch batch;
};

/// Consecutive batches of a queue, whose symbols the caller supplies.
struct SpoolRead {
  std::uint64_t first_batch_number = 0;
  std::uint64_t buffer_version = 0;
  std::vector<QueuedBatch> batches;
};

class BatchQueue {
 public:
  /// The queue includes its own buffered symbols in `total_buffered_symbols`.
  explicit BatchQueue(std::size_t& total_buffered_symbols) : total_buffered_symbols_(total_buffered_symbols) {}
  BatchQueue(const BatchQueue&) = delete;
  BatchQueue& operator=(const BatchQueue&) = delete;
  ~BatchQueue() { set_buffered_symbols(0); }

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] const QueuedBatch& front() const { return batches_.front(); }
  [[nodiscard]] std::size_t get_symbol_count() const { return symbol_count_; }
  [[nodiscard]] std::size_t get_original_count() const { return original_count_; }
  /// Returns the symbols that are in memory or being read.
  [[nodiscard]] std::size_t get_buffered_symbols() const { return buffered_symbols_; }

  void append_batch(QueuedBatch batch);
  /// Calls discard_buffers(), because only a prefix of the queue can have symbols.
  void prepend_batch(QueuedBatch batch);
  /// Removes up to `max_symbol_count` rows of the first batch.
  QueuedBatch pop_rows(std::size_t max_symbol_count = kMaxGenerationSymbols);

  /// Selects the next unread batches, until they have `min_symbol_count` symbols or the queue ends.
  SpoolRead start_read(std::size_t min_symbol_count);
  /// Reads may finish in any order. Ignores batches that have been removed or discarded since start_read().
  void finish_read(SpoolRead spool_read);
  /// Frees all symbols. The batches remain, and must be read again.
  void discard_buffers();

 private:
  void count_added_batch(const QueuedBatch& batch);
  void set_buffered_symbols(std::size_t count);

  std::size_t& total_buffered_symbols_;
  std::deque<QueuedBatch> batches_;
  std::uint64_t first_batch_number_ = 0;
  std::size_t buffered_batch_count_ = 0;
  std::uint64_t buffer_version_ = 0;
  std::size_t symbol_count_ = 0;
  std::size_t original_count_ = 0;
  std::size_t buffered_symbols_ = 0;
};

}  // namespace crossflow
