// What a satellite's intake log shows about its users' uploads and its limits.
#pragma once

#include "testbed/emulated_network/intake_log.hpp"
#include "testbed/run_record/run_observations.hpp"

namespace crossflow {

class IntakeHistory {
 public:
  IntakeHistory(const Scenario& scenario, NodeIndex node) : scenario_(scenario), node_(node) {}

  /// Takes the events in the order of the log. Ignores the scenario's files.
  void add_event(const IntakeEvent& event, double time_s);
  /// An upload or an interval that has not ended has an infinite `end_s`.
  [[nodiscard]] const std::vector<ObservedUserUpload>& get_uploads() const { return uploads_; }
  [[nodiscard]] const std::vector<ChangedLimits>& get_changed_limits() const { return changed_limits_; }
  /// Each file's latest accepted upload, with its actual size.
  [[nodiscard]] const std::map<FileKey, ObservedUserUpload>& get_acceptances() const { return acceptances_; }

 private:
  void record_limits(const IntakeEvent& event, double time_s);
  void end_upload(const IntakeEvent& event, double time_s, SubmissionOutcome outcome);

  const Scenario& scenario_;
  NodeIndex node_;
  std::vector<ObservedUserUpload> uploads_;
  std::map<std::uint64_t, std::size_t> running_uploads_;  // From the log's index to that of `uploads_`.
  std::map<FileKey, ObservedUserUpload> acceptances_;
  std::vector<ChangedLimits> changed_limits_;
};

}  // namespace crossflow
