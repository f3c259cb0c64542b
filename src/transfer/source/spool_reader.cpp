#include "transfer/source/spool_reader.hpp"

#include "base/coding/encoder.hpp"
#include "base/file_system/damaged_file_reader.hpp"
#include "transfer/format/stream_envelope.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// A fifth of a default segment. Rounded up to whole generations, a read still takes one system call.
constexpr std::size_t kMaxReadBytes = 1'700'000;
/// A flow keeps up to this many reads in progress, or more once they have reached kMaxReadBytes.
constexpr std::size_t kReadsPerTarget = 4;
constexpr Duration kRetryDelay = 500ms;
/// Read errors that end sooner fail no transfer.
constexpr Duration kMinReadErrorDuration = 10s;

std::vector<Symbol> allocate_symbols(std::size_t count, std::size_t symbol_bytes) {
  std::vector<Symbol> symbols;
  symbols.reserve(count);
  while (symbols.size() < count) symbols.emplace_back(symbol_bytes);
  return symbols;
}

/// Reads the spool directly into the symbols of a SpoolRead.
class SymbolRead {
 public:
  explicit SymbolRead(SpoolRead spool_read) : spool_read_(std::move(spool_read)) {
    for (auto& [source, kind, batch] : spool_read_.batches) {
      const std::size_t symbol_bytes = source->layout.symbol_bytes;
      originals_.push_back(allocate_symbols(batch.header.block.generation_size, symbol_bytes));
      if (batch.header.block.repair_seed != 0) batch.symbols = allocate_symbols(batch.get_symbol_count(), symbol_bytes);
    }
  }

  Result<> fill_symbols(Spool& spool, const SpoolHandle& handle) {
    // Adjacent generations share one call.
    ByteRange file_range;
    std::vector<MutableByteView> buffers;
    for (std::size_t index = 0; index < originals_.size(); ++index) {
      const StreamSource& source = *spool_read_.batches[index].source;
      ByteRange stream_range =
          source.layout.get_row_range(spool_read_.batches[index].batch.header.block.generation_index, 0, 1);
      for (const Symbol& symbol : originals_[index]) {
        const MutableByteView buffer =
            fill_prefix_and_padding(source, stream_range, symbol.get_bytes().last(stream_range.length));
        const std::uint64_t file_offset =
            source.layout.file_offset + clip_range(stream_range, source.layout.content).offset;
        stream_range = {stream_range.offset + stream_range.length, symbol.size()};
        if (buffer.empty()) continue;
        if (file_offset != file_range.offset + file_range.length) {
          if (!buffers.empty()) RETURN_IF_ERROR(spool.read_content(handle, file_range.offset, buffers));
          buffers.clear();
          file_range = {file_offset, 0};
        }
        buffers.push_back(buffer);
        file_range.length += buffer.size();
      }
    }
    if (!buffers.empty()) RETURN_IF_ERROR(spool.read_content(handle, file_range.offset, buffers));
    for (std::size_t index = 0; index < originals_.size(); ++index) {
      auto& [source, kind, batch] = spool_read_.batches[index];
      if (source->cipher) {
        std::vector<MutableByteView> pieces(originals_[index].size());
        std::ranges::transform(originals_[index], pieces.begin(), &Symbol::get_bytes);
        source->cipher->encrypt_generation(batch.header.block.generation_index, std::move(pieces));
        batch.header.is_ciphertext = true;  // Nothing else in a source may set it.
      }
      mix_symbols(originals_[index], batch);
    }
    return {};
  }

  SpoolRead take_batches() {
    for (std::size_t index = 0; index < originals_.size(); ++index) {
      SymbolBatch& batch = spool_read_.batches[index].batch;
      if (batch.header.block.repair_seed != 0) continue;
      SymbolBatch generation{{.row_mask = make_low_mask(originals_[index].size())}, std::move(originals_[index])};
      batch.symbols = generation.extract_rows(batch.header.row_mask).symbols;
    }
    originals_.clear();
    return std::move(spool_read_);
  }

 private:
  /// Returns the part of `symbol` that holds file contents.
  static MutableByteView fill_prefix_and_padding(const StreamSource& source, ByteRange stream_range,
                                                 MutableByteView symbol) {
    const ByteRange content = clip_range(source.layout.content, stream_range);
    if (content.length < symbol.size()) {
      const ByteRange prefix = clip_range(stream_range, {0, source.prefix.size()});
      std::ranges::fill(symbol, 0);
      std::ranges::copy(ByteView(source.prefix).subspan(prefix.offset, prefix.length), symbol.begin());
    }
    return symbol.subspan(content.offset, content.length);
  }

  static void mix_symbols(const std::vector<Symbol>& originals, const SymbolBatch& batch) {
    if (batch.header.block.repair_seed == 0) return;
    std::vector<const std::uint8_t*> inputs(originals.size());
    std::vector<std::uint8_t*> outputs(batch.symbols.size());
    std::ranges::transform(originals, inputs.begin(), &Symbol::data);
    std::ranges::transform(batch.symbols, outputs.begin(), &Symbol::data);
    // The rows are consecutive, because a queue removes only the lowest rows of a batch.
    const auto first_row = static_cast<std::uint64_t>(std::countr_zero(batch.header.row_mask));
    encode_mixtures(batch.header.block.repair_seed, first_row, inputs, outputs, originals.front().size());
  }

  SpoolRead spool_read_;
  std::vector<std::vector<Symbol>> originals_;  ///< The whole generation of each batch.
};

}  // namespace

void SpoolReader::load_manifest(Transfer& transfer) {
  auto loaded = std::make_shared<std::pair<Manifest, Bytes>>();
  const SpoolRecord& record = transfer.record;
  const auto run = [this, loaded, handle = record.handle, hash = record.manifest_hash,
                    size = record.size]() -> Result<> {
    ASSIGN_OR_RETURN(loaded->second, spool_.read_manifest(handle));
    ASSIGN_OR_RETURN(loaded->first, parse_spooled_manifest(loaded->second, hash));
    if (loaded->first.segmentation.file_size == size) return {};
    return make_error(ErrorCode::Corrupt, "the manifest has size {}, expected {}", loaded->first.segmentation.file_size,
                      size);
  };
  submit_task({&transfer, transfer.file, run, [loaded](OutgoingFile& file, TimePoint now) {
                 file.set_manifest(std::move(loaded->first), std::move(loaded->second), now);
               }});
}

void SpoolReader::read_ahead(Transfer& transfer, std::size_t target_symbols) {
  if (transfer.file->take_verification_request()) verify_file(transfer);
  const std::size_t read_symbols =
      std::clamp(target_symbols / kReadsPerTarget, kMaxGenerationSymbols, kMaxReadBytes / context_.get_symbol_bytes());
  while (std::optional<SpoolRead> spool_read = transfer.file->start_read(target_symbols, read_symbols)) {
    auto read = std::make_shared<SymbolRead>(std::move(*spool_read));
    submit_task({&transfer, transfer.file,
                 [this, read, handle = transfer.record.handle] { return read->fill_symbols(spool_, handle); },
                 [read](OutgoingFile& file, TimePoint) { file.finish_read(read->take_batches()); }});
  }
}

void SpoolReader::verify_segment(Transfer& transfer, std::uint32_t segment_index) {
  const Manifest& manifest = transfer.file->get_manifest();
  const ByteRange range{manifest.segmentation.get_segment_offset(segment_index),
                        manifest.segmentation.get_segment_size(segment_index)};
  const auto run = [this, range, handle = transfer.record.handle, hash = manifest.get_segment_hash(segment_index)] {
    return context_.settings.payload->verify_range(spool_, handle, range.offset, range.length, hash);
  };
  submit_task({&transfer, transfer.file, run,
               [segment_index](OutgoingFile& file, TimePoint now) { file.restart_segment(segment_index, now); }});
}

void SpoolReader::compare_with_release(Transfer& transfer, const ReceiptEntry& conflict) {
  // The next query brings the receipt again. In any other state, no read would clear read_error.
  if (transfer.read_error && transfer.record.status.state == SpoolState::Active) return;
  auto entry = std::make_shared<ReceiptEntry>(ReceiptEntry{conflict.file_digest, DeliveryOutcome::Conflict});
  const auto run = [this, entry, record = transfer.record, digest = conflict.released_digest]() -> Result<> {
    Result<Manifest> manifest = load_spooled_manifest(spool_, record);
    if (!manifest && record.status.state != SpoolState::Active) return {};  // A cancellation needs no readable copy.
    RETURN_IF_ERROR(manifest);
    if (compute_unsegmented_digest(record.key, std::move(*manifest)) == digest)
      entry->outcome = DeliveryOutcome::Released;
    return {};
  };
  submit_task({&transfer, transfer.file, run,
               [this, &transfer, entry](OutgoingFile&, TimePoint now) { events_.on_receipt(transfer, *entry, now); }});
}

void SpoolReader::verify_file(Transfer& transfer) {
  const auto run = [this, record = transfer.record] {
    return context_.settings.payload->verify_range(spool_, record.handle, 0, record.size, record.sha256);
  };
  submit_task({&transfer, transfer.file, run, [](OutgoingFile&, TimePoint) {}});
}

void SpoolReader::poll(TimePoint now) {
  for (; !retries_.empty() && retries_.front().first <= now; retries_.pop_front()) {
    if (Task& task = retries_.front().second; !task.file.expired()) submit_task(std::move(task));
  }
}

OptionalTime SpoolReader::get_wake_time() const { return retries_.empty() ? OptionalTime() : retries_.front().first; }

void SpoolReader::submit_task(Task task) {
  auto shared_task = std::make_shared<Task>(std::move(task));
  executor_.submit_work([shared_task] { return shared_task->run(); },
                        [this, shared_task](const Result<>& result, TimePoint now) {
                          finish_task(std::move(*shared_task), result, now);
                        });
}

void SpoolReader::finish_task(Task task, const Result<>& result, TimePoint now) {
  if (task.file.expired()) return;
  Transfer& transfer = *task.transfer;
  // The spool may already have deleted the contents of a transfer whose outcome is being committed.
  if (transfer.is_committing()) return;
  if (result) {
    transfer.read_error.reset();
    task.finish(*transfer.file, now);
    return events_.on_changed(transfer, now);
  }
  ++context_.counters.spool_errors;
  const Error& error = result.error();
  task.first_failure_time = task.first_failure_time.value_or(now);
  const bool may_end =
      error.code == ErrorCode::Io || error.code == ErrorCode::NoSpace || error.code == ErrorCode::Unavailable ||
      (is_persistent_read_error(error.message) && now - *task.first_failure_time < kMinReadErrorDuration);
  if (!may_end) return events_.on_damaged(transfer, error, now);
  transfer.read_error = std::make_unique<Error>(error);
  retries_.emplace_back(now + kRetryDelay, std::move(task));
  events_.on_changed(transfer, now);
}

}  // namespace crossflow
