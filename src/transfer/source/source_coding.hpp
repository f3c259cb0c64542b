// What a source sends to complete a generation. The testbed derives the baselines from SourceCoding.
#pragma once

#include <cstdint>
#include <memory>

namespace crossflow {

struct GenerationDeficit {
  std::size_t missing_count = 0;
  bool is_whole = false;  ///< The ground has nothing of the generation, so the source sends all originals anyway.
  std::uint64_t missing_original_mask = 0;  ///< 0 unless the ground has reported which originals it has.
  bool is_repair = false;
  bool is_express = false;
};

struct DeficitRows {
  std::uint64_t original_mask = 0;
  std::size_t mixture_count = 0;
};

/// One instance serves all streams of a sender.
class SourceCoding {
 public:
  virtual ~SourceCoding() = default;

  /// Returns what to send, besides the originals of a whole generation.
  [[nodiscard]] virtual DeficitRows select_rows(const GenerationDeficit& deficit) const {
    // The extra mixture lowers the probability of a second repair from 1/255 to 1/65,000.
    return {.mixture_count = deficit.is_whole ? 0 : deficit.missing_count + 1};
  }
  /// Returns whether reports must name the originals that have arrived.
  [[nodiscard]] virtual bool needs_original_masks() const { return false; }
  /// Returns whether a partly received generation is evidence of loss rather than of queueing.
  [[nodiscard]] virtual bool expects_path_loss() const { return false; }
  /// A generation of `size` symbols reached `rank` from its first `sent_count` symbols.
  virtual void record_first_pass(std::size_t /*size*/, std::size_t /*rank*/, std::size_t /*sent_count*/) {}
};

using SourceCodingFactory = std::unique_ptr<SourceCoding> (*)();

}  // namespace crossflow
