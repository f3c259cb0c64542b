// A coordinator's copy of every domain's published state, its own included.
#pragma once

#include "mesh/control/control_context.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {

struct DomainSummary {
  MemberId coordinator = 0;
  std::uint64_t sequence = 0;    ///< Of the last summary that could be applied.
  std::uint64_t round = 0;       ///< The last round for which the newest summary is current.
  bool is_missing_base = false;  ///< That one could not be applied.
  bool supports_strict_order = false;
  bool is_solver_slow = false;
  DomainState satellites;
  std::map<TenantKey, TenantAccount> accounts;
  std::optional<UsageMap> remote_usage;
  Duration min_period{};
  Duration min_local_period{};
  Duration min_activation_delay{};
  MovingAverage<double> change_bytes;  ///< The size of a summary that is not complete.
};

class SummaryTable {
 public:
  /// A domain keeps its earlier state while its summaries cannot be applied. The summary is current up to `round`.
  void add_summary(const control::Announcement& announcement, const control::Summary& summary, std::uint64_t round);

  /// Returns the input for `round`, with the satellites that crosslinks connect to `root`. Clears the events.
  RoundInput take_input(std::uint64_t round, MemberId root);
  [[nodiscard]] const std::map<DomainKey, DomainSummary>& get_domains() const { return domains_; }
  /// Returns a hash of the identities of the summaries from which the input for `round` is built.
  [[nodiscard]] std::uint32_t compute_digest(std::uint64_t round) const;
  [[nodiscard]] const DomainSummary* find_domain(DomainKey domain) const;

 private:
  struct FlowEvents {
    double express_bytes = 0;
    double unused_bytes = 0;
    double start_bytes = 0;
  };

  std::map<DomainKey, DomainSummary> domains_;
  /// Since the last input. They count once, although a round may see no new summary of a domain, or several.
  std::map<std::pair<MemberId, TenantKey>, FlowEvents> events_;
};

}  // namespace crossflow
