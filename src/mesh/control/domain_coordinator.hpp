// Bargains for one domain: publishes its summary, solves each round from all summaries, and distributes its own part.
#pragma once

#include <set>
#include <utility>

#include "mesh/control/distribution_tree.hpp"
#include "mesh/control/domain_directory.hpp"
#include "mesh/control/local_rounds.hpp"
#include "mesh/control/member_table.hpp"
#include "mesh/control/merge_detector.hpp"
#include "mesh/control/round_timing.hpp"
#include "mesh/control/summary_table.hpp"
#include "mesh/control/usage_client.hpp"

namespace crossflow {

/// Coordinators number their rounds alike: one that hears of a later round joins it at once.
class DomainCoordinator {
 public:
  /// `predecessor` is the last announcement of this domain, or an empty one. `sequence` outlives the coordinator, so
  /// that this node's announcements stay ordered if it is elected again.
  DomainCoordinator(const ControlContext& context, DomainDirectory& directory, const control::Announcement& predecessor,
                    std::uint64_t& sequence, TimePoint now);

  void handle_report(const control::Report& report, TimePoint now);
  /// Call for each new announcement of another domain.
  void handle_announcement(const control::Announcement& announcement, TimePoint now);
  void handle_usage_reply(control::Usage reply, TimePoint now) { usage_.handle_reply(std::move(reply), now); }
  /// Announces this coordinator at the next poll.
  void handle_probe(TimePoint now) { next_round_.time = std::min(next_round_.time, now); }
  void poll(TimePoint now);
  /// Returns the results of the rounds that poll() has finished. The first entry of each is this node.
  std::vector<control::Distribution> take_distributions() { return std::exchange(distributions_, {}); }
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// True if the solver has finished, so that a poll is due whatever the wake time.
  [[nodiscard]] bool has_solution() const { return phase_ == Phase::Solving && solution_->output; }

 private:
  ///   Candidate --> Collecting --> Solving --> Waiting --> Collecting ...
  ///                     ^                         |
  ///                     '--------- Idle <---------'
  enum class Phase : std::uint8_t {
    Candidate,   ///< Announces itself without a summary, until its members have reported or a lower ID deposes it.
    Collecting,  ///< round_ is published and awaits the other domains' summaries.
    Solving,     ///< The solver has round_.
    Waiting,     ///< round_ is distributed, and next_round_ is not due yet.
    Idle,        ///< No domain has data. Announcements only keep the election valid.
  };
  struct Round {
    std::uint64_t number = 0;
    TimePoint time;  ///< When its summaries are published.
  };
  struct Solution {
    Round round;
    TimePoint start_time;
    Recipients recipients;
    std::shared_ptr<const RoundInput> input;
    std::shared_ptr<const RoundOutput> output;  ///< Null while the solver runs.
  };

  void request_early_round(TimePoint time);
  void advance_round(TimePoint now);
  void extend_candidacy(TimePoint now);
  [[nodiscard]] Phase select_next_phase(TimePoint now) const;
  void publish_round(TimePoint now);
  [[nodiscard]] control::Summary build_summary(TimePoint now);
  void write_timing(control::Summary& summary, TimePoint now) const;
  [[nodiscard]] bool has_demand() const { return context_.has_active_link() && members_.has_demand(); }
  [[nodiscard]] bool has_all_summaries(TimePoint now) const;
  [[nodiscard]] bool is_lowest_coordinator() const;
  [[nodiscard]] Recipients list_recipients() const;
  void start_solver(TimePoint now);
  void distribute_solution(TimePoint now);
  void distribute_local_round(TimePoint now);

  const ControlContext& context_;
  DomainDirectory& directory_;
  std::uint64_t& sequence_;
  MemberTable members_;
  LocalRounds local_rounds_;
  SummaryTable summaries_;
  UsageClient usage_;
  RoundDelays delays_;
  MergeDetector merges_;

  Phase phase_ = Phase::Candidate;
  Round round_;
  Round next_round_;
  MemberId time_source_ = 0;  ///< The coordinator from which round_.time comes: the lowest one heard in the round.
  Duration period_;
  Duration activation_delay_;
  TimePoint connection_time_;  ///< Since when this node has been a coordinator with a crosslink.
  TimePoint candidacy_end_;
  bool is_solver_slow_ = false;
  std::set<MemberId> readers_;          ///< The other coordinators that have this domain's last summary.
  int complete_summary_count_ = 0;      ///< Still to be published after a merge.
  std::shared_ptr<Solution> solution_;  ///< Null except in Phase::Solving.
  std::vector<control::Distribution> distributions_;
  std::map<TenantKey, TenantAccount> accounts_;  ///< As the last solved round left them.
  control::SolvedRound solved_round_;
  /// By round: the input digests of the recent rounds that are not yet known to be incomplete.
  std::map<std::uint64_t, std::uint32_t> complete_digests_;
  Duration max_allocation_delay_{};  ///< As reported since the last summary.
};

}  // namespace crossflow
