#include "link/repair_scheme.hpp"

#include "coding/recoder.hpp"

namespace crossflow {
namespace {

class Recoding final : public RepairScheme {
 public:
  [[nodiscard]] ReportRequest get_report_request() const override { return ReportRequest::Rank; }

  [[nodiscard]] Round select_round(const HandoffDeficit& deficit, const ProactiveRepair& proactive) const override {
    Round round{.proactive_count = proactive.get_mixture_count(deficit.missing_rank, deficit.is_express)};
    // After a fade, mixtures would cost a dense encoding here, several batches on each later link, and a dense
    // decoding.
    const bool is_large = deficit.missing_rank == deficit.symbol_count || deficit.missing_rank > kBasisSize;
    if (is_large && static_cast<std::size_t>(std::popcount(deficit.unconfirmed_mask)) == deficit.missing_rank) {
      round.unmixed_mask = deficit.unconfirmed_mask;
    } else {
      round.mixture_count = deficit.missing_rank;
    }
    return round;
  }
};

/// The baselines. Without reports, there is no round after the first.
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

}  // namespace

const RepairScheme& get_repair_scheme(CodingMode mode) {
  static const Recoding recoding;
  static const Retransmission retransmission(ReportRequest::Mask);
  static const Retransmission no_repair(ReportRequest::None);
  if (mode == CodingMode::Recode) return recoding;
  return mode == CodingMode::None ? retransmission : no_repair;
}

}  // namespace crossflow
