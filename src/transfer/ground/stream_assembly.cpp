#include "transfer/ground/stream_assembly.hpp"

#include <utility>

#include "base/file_system/file_system.hpp"
#include "base/wire/packet.hpp"
#include "transfer/format/status_format.pb.h"

namespace crossflow {
namespace {
/// Keeps a report well within one link message. The source repairs the other generations after a later report.
constexpr int kMaxReportedMasks = 256;
static_assert(kMaxStreamGenerations <= kMaxGenerationCount);
}  // namespace

StreamAssembly::StreamAssembly(std::uint64_t stream_id, SymbolFormat format, ReceiverObserver* observer)
    : stream_id_(stream_id), format_(format), observer_(observer) {}

Result<std::size_t> StreamAssembly::add_batch(SymbolBatch batch, StreamOpener& opener, TimePoint now) {
  if (is_decoded()) return 0;
  const BlockKey block = batch.header.block;
  RETURN_IF_ERROR(check_generation(block.generation_index, block.generation_size));
  // Most batches belong to the last generation or the next. A search from the root would miss the cache at each level.
  const auto hint = generations_.empty() ? generations_.end() : std::prev(generations_.end());
  Generation& generation = generations_.try_emplace(hint, block.generation_index, block.generation_size)->second;
  if (generation.get_size() != block.generation_size ||
      (block.repair_seed == 0 && (batch.header.row_mask & ~make_low_mask(block.generation_size)) != 0)) {
    return make_error(ErrorCode::Corrupt, "a batch has generation_size {} and row_mask {:#x} in a generation of {}",
                      block.generation_size, batch.header.row_mask, generation.get_size());
  }
  if (generation.is_complete()) return 0;

  const std::uint64_t previous_mask = generation.get_known_mask();
  const std::size_t innovative_count = generation.add_batch(batch);
  resident_bytes_ += innovative_count * format_.get_stored_bytes();
  if (generation.is_complete()) {
    ++complete_generation_count_;
    solved_symbols_ += generation.get_solved_count();
    // The header is needed now. Otherwise the worker that calls solve_pieces() does the arithmetic.
    if (block.generation_index == 0 || !format_.has_payload) generation.solve_symbols();
  }
  const std::uint64_t new_mask = generation.get_known_mask() & ~previous_mask;
  if (observer_ != nullptr && new_mask != 0) {
    unreported_rows_.push_back({block.generation_index, static_cast<std::uint8_t>(std::popcount(previous_mask)),
                                static_cast<std::uint8_t>(std::popcount(new_mask)), now});
  }
  if (block.generation_index == 0 && !header_ && !is_awaiting_key()) RETURN_IF_ERROR(read_header(generation, opener));
  report_decoded_rows();
  return innovative_count;
}

Result<> StreamAssembly::read_header(const Generation& generation, StreamOpener& opener) {
  const std::size_t known_count = std::countr_one(generation.get_known_mask());
  if (known_count == 0) return {};
  const Symbol& first_symbol = generation.get_symbols().front();
  if (!first_symbol && observer_ != nullptr) omitted_prefix_ = observer_->get_omitted_prefix(stream_id_);
  ByteView start = first_symbol ? first_symbol.get_bytes() : omitted_prefix_;
  if (first_symbol ? start.front() != kEncryptedStreamFlag : !find_envelope_size(start)) {
    ASSIGN_OR_RETURN(ParsedStreamHeader parsed, parse_stream_header(start));
    return set_header(std::move(parsed.header), start.first(parsed.encoded_bytes), parsed.stream_id);
  }
  if (first_symbol) start = start.subspan(kGenerationPrefixBytes);
  const std::size_t envelope_bytes = find_envelope_size(start).value_or(0);
  const std::size_t symbol_count =
      divide_rounding_up(kGenerationPrefixBytes + envelope_bytes, format_.get_symbol_bytes());
  if (envelope_bytes == 0 || symbol_count > std::min(kMaxEnvelopeSymbols, generation.get_size()))
    return make_error(ErrorCode::Corrupt, "the stream has an envelope of {} bytes", envelope_bytes);
  if (known_count < symbol_count) return {};
  envelope_ = to_bytes(start);
  if (symbol_count > 1) std::ranges::copy(generation.get_symbols()[1].get_bytes(), std::back_inserter(envelope_));
  envelope_.resize(envelope_bytes);
  return open_envelope(opener);
}

Result<> StreamAssembly::open_envelope(StreamOpener& opener) {
  const std::uint64_t stream_id = compute_stream_id(envelope_);
  Result<StreamOpener::OpenedEnvelope> opened = opener.open_envelope(envelope_);
  if (!opened && opened.error().code == ErrorCode::NotFound && stream_id == stream_id_) return {};
  const Bytes envelope = std::exchange(envelope_, {});
  RETURN_IF_ERROR(opened);
  ASSIGN_OR_RETURN(ParsedStreamHeader parsed, parse_stream_header(opened->message));
  cipher_.emplace(std::move(opened->keys), envelope, parsed.header, format_.get_symbol_bytes());
  return set_header(std::move(parsed.header), ByteView(opened->message).first(parsed.encoded_bytes), stream_id);
}

Result<> StreamAssembly::set_header(StreamHeader header, ByteView encoded_header, std::uint64_t stream_id) {
  if (stream_id != stream_id_)
    return make_error(ErrorCode::Corrupt, "the header has stream_id {:#x}, expected {:#x}", stream_id, stream_id_);
  layout_ =
      cipher_ ? cipher_->get_layout() : make_stream_layout(header, encoded_header.size(), format_.get_symbol_bytes());
  if (header.segment_index == 0) encoded_header_ = to_bytes(encoded_header);
  header_ = std::move(header);
  for (const auto& [index, generation] : generations_) RETURN_IF_ERROR(check_generation(index, generation.get_size()));
  report_decoded_rows();
  return {};
}

Result<> StreamAssembly::check_generation(std::size_t index, std::size_t size) const {
  const bool is_in_range = index < kMaxStreamGenerations && size > 0 && size <= kMaxGenerationSymbols;
  if (is_in_range &&
      (!header_ || (index < layout_.get_generation_count() && size == layout_.get_generation_size(index)))) {
    return {};
  }
  return make_error(ErrorCode::Corrupt, "the stream has no generation with index {} and size {}", index, size);
}

void StreamAssembly::report_decoded_rows() {
  if (!header_) return;
  for (const DecodedRows& rows : unreported_rows_) {
    const ByteRange range =
        clip_range(layout_.get_row_range(rows.generation_index, rows.previous_count, rows.count), layout_.content);
    if (range.length == 0) continue;
    observer_->on_decoded({header_->source_name, header_->key.file.tenant, header_->key.file.file_id,
                           layout_.file_offset + range.offset, range.length, rows.time});
  }
  unreported_rows_.clear();
}

void StreamAssembly::write_ranks(bool needs_original_masks, status_format::StreamReport& report) const {
  auto& runs = *report.mutable_rank_runs();
  const auto append_run = [&](std::size_t count, std::size_t rank) {
    if (count == 0) return;
    if (runs.empty() || runs[runs.size() - 1] != rank) {
      runs.Add(0);
      runs.Add(static_cast<std::uint32_t>(rank));
    }
    runs[runs.size() - 2] += static_cast<std::uint32_t>(count);
  };
  std::size_t next_index = 0;
  for (const auto& [index, generation] : generations_) {
    const Decoder& decoder = generation.get_decoder();
    append_run(index - next_index, 0);
    append_run(1, decoder.get_rank());
    next_index = index + std::size_t{1};
    if (needs_original_masks && decoder.get_rank() > 0 && !decoder.is_complete() &&
        report.original_masks_size() < kMaxReportedMasks) {
      report.add_original_masks(decoder.get_original_mask());
    }
  }
}

SpillSelection StreamAssembly::select_spill() const {
  SpillSelection selection{.scratch_offset = spilled_bytes_};
  if (!format_.has_payload) return selection;
  for (const auto& [index, generation] : generations_) {
    if (!generation.is_complete() || generation.get_symbols().empty()) continue;
    if (!is_decoded()) generation.solve_symbols();
    selection.generation_indexes.push_back(index);
    for (const Symbol& symbol : generation.get_symbols()) selection.symbols.emplace_back(symbol.get_bytes());
  }
  return selection;
}

void StreamAssembly::solve_generations() const {
  const std::lock_guard lock(solve_mutex_);
  for (const auto& [index, generation] : generations_) generation.solve_symbols();
}

Result<> StreamAssembly::write_spill(SpillSelection& selection, File& file) const {
  const std::lock_guard lock(solve_mutex_);
  selection.is_decrypted = is_decrypted_;
  return file.write_vectored(selection.scratch_offset, selection.symbols);
}

void StreamAssembly::finish_spill(const SpillSelection& selection) {
  for (const std::uint16_t index : selection.generation_indexes) {
    Generation& generation = generations_.at(index);
    const std::uint64_t byte_count = generation.get_size() * format_.get_symbol_bytes();
    generation.release_symbols();
    generation.scratch_offset = spilled_bytes_;
    generation.is_scratch_decrypted = selection.is_decrypted;
    spilled_bytes_ += byte_count;
    resident_bytes_ -= byte_count;
  }
}

void StreamAssembly::decrypt_scratch(MutableByteView scratch) const {
  for (const auto& [index, generation] : generations_) {
    if (!cipher_ || !generation.scratch_offset || generation.is_scratch_decrypted) continue;
    cipher_->decrypt_generation(
        index, {scratch.subspan(*generation.scratch_offset, generation.get_size() * layout_.symbol_bytes)});
  }
}

std::vector<ByteView> StreamAssembly::solve_pieces(ByteRange range, ByteView scratch,
                                                   const std::function<void(ByteView)>& visit_piece) const {
  std::vector<ByteView> pieces;
  std::vector<std::size_t> end_indexes;  // In `pieces`, by generation.
  std::uint64_t stream_offset = 0;
  std::size_t skipped_bytes = 0;  // At the start of the next piece.
  const auto append_piece = [&](ByteView bytes) {
    if (bytes.empty()) return;
    bytes = bytes.subspan(std::exchange(skipped_bytes, 0));
    const ByteRange part = clip_range(range, {stream_offset, bytes.size()});
    if (part.length > 0) pieces.push_back(bytes.subspan(part.offset, part.length));
    stream_offset += bytes.size();
  };
  append_piece(omitted_prefix_);
  for (const auto& [index, generation] : generations_) {
    skipped_bytes = layout_.generation_prefix_bytes;
    if (generation.scratch_offset) {
      append_piece(scratch.subspan(*generation.scratch_offset, generation.get_size() * layout_.symbol_bytes));
    }
    for (const Symbol& symbol : generation.get_symbols()) append_piece(symbol.get_bytes());
    end_indexes.push_back(pieces.size());
  }
  const std::lock_guard lock(solve_mutex_);
  const bool needs_decryption = cipher_ && format_.has_payload && !std::exchange(is_decrypted_, true);
  std::size_t piece_index = 0;
  for (const auto& [index, generation] : generations_) {
    generation.solve_symbols();
    if (needs_decryption && !generation.scratch_offset) {
      std::vector<MutableByteView> symbols(generation.get_size());
      std::ranges::transform(generation.get_symbols(), symbols.begin(), &Symbol::get_bytes);
      cipher_->decrypt_generation(index, std::move(symbols));
    }
    for (; piece_index < end_indexes[index]; ++piece_index) {
      // A hash leaves the memory idle, so the next generation is read meanwhile (journal/byte-cost.md).
      const ByteView upcoming = pieces[std::min(piece_index + layout_.generation_size, pieces.size() - 1)];
      prefetch_bytes(upcoming.data(), std::min<std::size_t>(upcoming.size(), layout_.symbol_bytes));
      visit_piece(pieces[piece_index]);
    }
  }
  return pieces;
}

}  // namespace crossflow
