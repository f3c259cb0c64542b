// Decodes one stream on a ground node.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "transfer/format/stream_envelope.hpp"
#include "transfer/ground/generation_assembly.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

class File;

namespace status_format {
class StreamReport;
}

/// Decoded generations that move to the end of a stream's scratch file.
struct SpillSelection {
  std::uint64_t scratch_offset = 0;
  std::vector<std::uint16_t> generation_indexes;
  std::vector<ByteView> symbols;
  bool is_decrypted = false;  ///< When they were written.
};

/// Once it is decoded, only finish_spill() changes it, so a worker thread may then call the const functions.
class StreamAssembly {
 public:
  /// `observer` may be null.
  StreamAssembly(std::uint64_t stream_id, SymbolFormat format, ReceiverObserver* observer);

  /// Returns the number of symbols that raised a rank. Fails if the batch contradicts the stream or has a malformed
  /// header; the stream is then unusable.
  Result<std::size_t> add_batch(SymbolBatch batch, StreamOpener& opener, TimePoint now);
  /// True if the envelope has arrived, but the opener lacked its key.
  [[nodiscard]] bool is_awaiting_key() const { return !envelope_.empty(); }
  /// Requires is_awaiting_key(), which stays true if `opener` still lacks the key. Fails as add_batch() does.
  Result<> open_envelope(StreamOpener& opener);

  [[nodiscard]] std::uint64_t get_stream_id() const { return stream_id_; }
  /// Set once the first symbol is known.
  [[nodiscard]] const std::optional<StreamHeader>& get_header() const { return header_; }
  /// Requires the header.
  [[nodiscard]] const StreamLayout& get_layout() const { return layout_; }
  /// Segment 0 only: returns the header as a stream without encryption would start with it.
  [[nodiscard]] ByteView get_encoded_header() const { return encoded_header_; }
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
  /// Runs on a worker, beside any call of solve_pieces().
  Result<> write_spill(SpillSelection& selection, File& file) const;
  /// Frees the symbols of `selection`. No worker may be using the assembly.
  void finish_spill(const SpillSelection& selection);
  /// Call it once for each copy of the scratch file, before solve_pieces().
  void decrypt_scratch(MutableByteView scratch) const;
  /// Returns the plaintext of `range` of a decoded stream. `scratch` holds the first get_spilled_bytes() of its scratch
  /// file. Without payload, only the prefix has bytes. The first call computes the missing originals.
  /// `visit_piece` gets each piece in order, while that is in the cache.
  std::vector<ByteView> solve_pieces(ByteRange range, ByteView scratch,
                                     const std::function<void(ByteView)>& visit_piece) const;

 private:
  struct Generation : GenerationAssembly {
    using GenerationAssembly::GenerationAssembly;
    std::optional<std::uint64_t> scratch_offset;
    bool is_scratch_decrypted = false;
  };
  struct DecodedRows {
    std::uint16_t generation_index = 0;
    std::uint8_t previous_count = 0;
    std::uint8_t count = 0;
    TimePoint time;
  };

  /// Does nothing until the symbols that hold the header are known.
  Result<> read_header(const Generation& generation, StreamOpener& opener);
  Result<> set_header(StreamHeader header, ByteView encoded_header, std::uint64_t stream_id);
  [[nodiscard]] Result<> check_generation(std::size_t index, std::size_t size) const;
  void report_decoded_rows();

  std::uint64_t stream_id_;
  SymbolFormat format_;
  ReceiverObserver* observer_;
  std::optional<StreamHeader> header_;
  Bytes envelope_;  // Only while its key is unknown.
  Bytes encoded_header_;
  std::optional<StreamCipher> cipher_;
  StreamLayout layout_;
  ByteView omitted_prefix_;
  std::map<std::uint16_t, Generation> generations_;
  mutable bool is_decrypted_ = false;  // Applies to the symbols in memory. solve_mutex_ guards it.
  mutable std::mutex solve_mutex_;
  std::size_t complete_generation_count_ = 0;
  std::size_t solved_symbols_ = 0;
  std::vector<DecodedRows> unreported_rows_;
  std::uint64_t resident_bytes_ = 0;
  std::uint64_t spilled_bytes_ = 0;
};

}  // namespace crossflow
