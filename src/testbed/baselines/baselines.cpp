#include "testbed/baselines/baselines.hpp"

#include "mesh/link/repair_scheme.hpp"
#include "node/common/node_settings.hpp"
#include "testbed/baselines/backpressure_forwarder.hpp"
#include "testbed/baselines/fewest_hops_forwarder.hpp"
#include "testbed/baselines/path_loss_estimator.hpp"

namespace crossflow {
namespace {

/// Under CodingMode::EndToEnd, in standard deviations of the loss. Bulk data prefers a later repair to any surplus.
constexpr double kBulkRedundancyMargin = -0.5;
constexpr double kExpressRedundancyMargin = 1;
constexpr double kRepairRedundancyMargin = 0.5;

/// Without reports, there is no round after the first.
class Retransmission final : public RepairScheme {
 public:
  explicit Retransmission(ReportRequest request) : request_(request) {}

  [[nodiscard]] ReportRequest get_report_request() const override { return request_; }
  [[nodiscard]] Round select_round(const HandoffDeficit& deficit, const ProactiveRepair& /*proactive*/) const override {
    return {.unmixed_mask = deficit.unconfirmed_mask};
  }

 private:
  ReportRequest request_;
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

std::unique_ptr<Forwarder> make_forwarder(const ForwardingContext& context, const NodeSettings& settings) {
  if (settings.routing == RoutingMode::Backpressure)
    return std::make_unique<BackpressureForwarder>(context, settings.policy);
  return std::make_unique<FewestHopsForwarder>(context, /*is_multipath=*/settings.routing == RoutingMode::Ecmp);
}

const RepairScheme* get_repair_scheme(CodingMode mode) {
  static const Retransmission retransmission(ReportRequest::Mask);
  static const Retransmission no_repair(ReportRequest::None);
  if (mode == CodingMode::Recode) return nullptr;
  return mode == CodingMode::None ? &retransmission : &no_repair;
}

template <typename Coding>
std::unique_ptr<SourceCoding> make_coding() {
  return std::make_unique<Coding>();
}

SourceCodingFactory get_source_coding(CodingMode mode) {
  if (mode == CodingMode::Recode) return nullptr;
  return mode == CodingMode::None ? make_coding<RetransmissionCoding> : make_coding<EndToEndCoding>;
}

}  // namespace

const Baselines kBaselines{make_forwarder, get_repair_scheme, get_source_coding};

}  // namespace crossflow
