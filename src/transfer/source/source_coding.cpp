#include "transfer/source/source_coding.hpp"

#include "transfer/source/path_loss_estimator.hpp"

namespace crossflow {
namespace {

/// Under CodingMode::EndToEnd, in standard deviations of the loss. Bulk data prefers a later repair to any surplus.
constexpr double kBulkRedundancyMargin = -0.5;
constexpr double kExpressRedundancyMargin = 1;
constexpr double kRepairRedundancyMargin = 0.5;

class RecodedPathCoding final : public SourceCoding {
 public:
  [[nodiscard]] DeficitRows select_rows(const GenerationDeficit& deficit) const override {
    // The extra mixture lowers the probability of a second repair from 1/255 to 1/65,000.
    return {.mixture_count = deficit.is_whole ? 0 : deficit.missing_count + 1};
  }
};

class EndToEndCoding final : public SourceCoding {
 public:
  [[nodiscard]] DeficitRows select_rows(const GenerationDeficit& deficit) const override {
    const double first_pass_margin = deficit.is_express ? kExpressRedundancyMargin : kBulkRedundancyMargin;
    const double margin = deficit.is_repair ? kRepairRedundancyMargin : first_pass_margin;
    const std::size_t send_count = path_loss_.get_send_count(deficit.missing_count, margin);
    return {.mixture_count = send_count - (deficit.is_whole ? deficit.missing_count : 0)};
  }
  [[nodiscard]] bool expects_path_loss() const override { return true; }
  void record_first_pass(std::size_t size, std::size_t rank, std::size_t sent_count) override {
    path_loss_.add_sample(size, rank, sent_count);
  }

 private:
  PathLossEstimator path_loss_;
};

class RetransmissionCoding final : public SourceCoding {
 public:
  [[nodiscard]] DeficitRows select_rows(const GenerationDeficit& deficit) const override {
    return {.original_mask = deficit.missing_original_mask};
  }
  [[nodiscard]] bool needs_original_masks() const override { return true; }
};

}  // namespace

std::unique_ptr<SourceCoding> make_source_coding(CodingMode mode) {
  if (mode == CodingMode::EndToEnd) return std::make_unique<EndToEndCoding>();
  if (mode == CodingMode::None) return std::make_unique<RetransmissionCoding>();
  return std::make_unique<RecodedPathCoding>();
}

}  // namespace crossflow
