// A satellite's flows as players: their terms, estimated demands and shares.
#pragma once

#include "base/policy.hpp"
#include "prices/domain_aggregator.hpp"
#include "prices/share_level.hpp"

namespace crossflow::prices {

class FlowTable {
 public:
  explicit FlowTable(std::string_view domain) : domain_(domain) {}

  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// The satellite has a path to the ground again.
  void record_return(TimePoint now) { return_time_ = now; }
  /// Updates each flow's demand estimate, terms and fraction.
  void update_flows(std::span<const FlowDemand> demands, const DomainAggregator& fleet, bool may_raise_fractions,
                    TimePoint now);

  /// Returns at most kMaxReportedClaims claims. Flows with a similar ratio of demand to share are merged, which leaves
  /// their total rate almost unchanged near `level`.
  [[nodiscard]] std::vector<FlowClaim> build_claims(const ShareLevel& level) const;
  [[nodiscard]] FlowUsageMap compute_usage(const ShareLevel& level) const;
  /// A flow that update_flows() has not seen yet has default terms.
  [[nodiscard]] BytesPerSecond get_share(std::size_t flow_index, const ShareLevel& level) const;
  [[nodiscard]] Duration get_deadline_advance(std::size_t flow_index) const;

 private:
  struct Flow {
    std::optional<TenantKey> tenant_key;  ///< nullopt until the terms are read from the current policy.
    double weight = 1;
    BytesPerSecond min_rate = 0;
    TenantFactors factors;
    double return_priority = 0;
    BytesPerSecond send_rate = 0;
    BytesPerSecond demand = 0;
    double recent_express_bytes = 0;
    std::uint64_t total_express_bytes = 0;
    std::uint64_t total_sent_bytes = 0;
  };

  void load_terms(Flow& flow, std::string_view tenant) const;

  std::string domain_;
  std::shared_ptr<const FleetPolicy> policy_ = std::make_shared<FleetPolicy>();
  std::vector<Flow> flows_;
  std::optional<TimePoint> update_time_;
  std::optional<TimePoint> return_time_;
};

}  // namespace crossflow::prices
