// Decodes one stream on a ground node.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "transfer/format/stream_header.hpp"
#include "transfer/ground/generation_assembly.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

namespace status_format {
class StreamReport;
}

/// Decoded generations that move to the end of a stream's scratch file.
struct SpillSelection {
  std::uint64_t scratch_offset = 0;
  std::vector<std::uint16_t> generation_indexes;
  std::vector<ByteView> symbols;
};

/// Once it is decoded, only finish_spill() changes it, so a worker thread may then call the const functions.
class StreamAssembly {
 public:
  /// `observer` may be null.
  StreamAssembly(std::uint64_t stream_id, SymbolFormat format, ReceiverObserver* observer);

  /// Returns the number of symbols that raised a rank. Fails if the batch contradicts the stream or has a malformed
  /// header; the stream is then unusable.
  Result<std::size_t> add_batch(SymbolBatch batch, TimePoint now);

  [[nodiscard]] std::uint64_t get_stream_id() const { return stream_id_; }
  /// Set once the first symbol is known.
  [[nodiscard]] const std::optional<StreamHeader>& get_header() const { return header_; }
  /// Requires the header.
  [[nodiscard]] const StreamLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool is_decoded() const {
    return header_ && complete_generation_count_ == layout_.get_generation_count();
  }
  [[nodiscard]] std::uint64_t get_resident_bytes() const { return resident_bytes_; }
  [[nodiscard]] std::uint64_t get_spilled_bytes() const { return spilled_bytes_; }
  /// Returns how many originals were computed from mixtures.
  [[nodiscard]] std::size_t get_solved_symbols() const { return solved_symbols_; }
  void write_ranks(bool needs_original_masks, status_format::StreamReport& report) const;

  /// Selects every complete generation in memory. The views stay valid until finish_spill(), and hold the original
  /// symbols after solve_generations().
  [[nodiscard]] SpillSelection select_spill() const;
  /// Requires a decoded stream.
  void solve_generations() const;
  /// Frees the symbols of `selection`. No worker may be using the assembly.
  void finish_spill(const SpillSelection& selection);
  /// Returns the bytes of `range` of a decoded stream. `scratch` holds the first get_spilled_bytes() of its scratch
  /// file. Without payload, only the prefix has bytes. The first call computes the missing originals.
  /// `visit_piece` gets each piece in order, while that is in the cache.
  std::vector<ByteView> solve_pieces(ByteRange range, ByteView scratch,
                                     const std::function<void(ByteView)>& visit_piece) const;

 private:
  struct Generation : GenerationAssembly {
    using GenerationAssembly::GenerationAssembly;
    std::optional<std::uint64_t> scratch_offset;
  };
  struct DecodedRows {
    std::uint16_t generation_index = 0;
    std::uint8_t previous_count = 0;
    std::uint8_t count = 0;
    TimePoint time;
  };

  Result<> read_header(ByteView stream_start);
  [[nodiscard]] Result<> check_generation(std::size_t index, std::size_t size) const;
  void report_decoded_rows();

  std::uint64_t stream_id_;
  SymbolFormat format_;
  ReceiverObserver* observer_;
  std::optional<StreamHeader> header_;
  StreamLayout layout_;
  ByteView omitted_prefix_;
  std::map<std::uint16_t, Generation> generations_;
  mutable std::mutex solve_mutex_;
  std::size_t complete_generation_count_ = 0;
  std::size_t solved_symbols_ = 0;
  std::vector<DecodedRows> unreported_rows_;
  std::uint64_t resident_bytes_ = 0;
  std::uint64_t spilled_bytes_ = 0;
};

}  // namespace crossflow
