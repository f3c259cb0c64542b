#include "mesh/link/repair_scheme.hpp"

#include "base/coding/recoder.hpp"

namespace crossflow {
namespace {

class Recoding final : public RepairScheme {
 public:
  [[nodiscard]] ReportRequest get_report_request() const override { return ReportRequest::Rank; }

  [[nodiscard]] Round select_round(const HandoffDeficit& deficit, const ProactiveRepair& proactive) const override {
    Round round{.proactive_count = proactive.get_mixture_count(deficit.missing_rank, deficit.is_express)};
    // After a fade, mixtures would cost a dense encoding here, several batches on each later link, and a dense
    // decoding. A mixture of a single symbol is that symbol.
    const bool is_large = deficit.missing_rank == deficit.symbol_count || deficit.missing_rank > kBasisSize;
    if ((is_large || deficit.missing_rank == 1) &&
        static_cast<std::size_t>(std::popcount(deficit.unconfirmed_mask)) == deficit.missing_rank) {
      round.unmixed_mask = deficit.unconfirmed_mask;
    } else {
      round.mixture_count = deficit.missing_rank;
    }
    return round;
  }
};

}  // namespace

const RepairScheme& get_recoding_scheme() {
  static const Recoding recoding;
  return recoding;
}

}  // namespace crossflow
