#include "testbed/emulator/intake_history.hpp"

#include <cmath>

namespace crossflow {

void IntakeHistory::add_event(const IntakeEvent& event, double time_s) {
  switch (event.kind) {
    case IntakeEvent::Kind::Opened:
      for (const auto& [log_index, index] : std::exchange(running_uploads_, {})) uploads_[index].end_s = time_s;
      return;
    case IntakeEvent::Kind::Limits:
      return record_limits(event, time_s);
    case IntakeEvent::Kind::Started:
      if (scenario_.find_row(event.key.tenant, event.key.file_id)) return;
      running_uploads_[event.upload_index] = uploads_.size();
      return uploads_.push_back(
          {node_, event.key, event.priority, event.size_bytes, time_s, INFINITY, SubmissionOutcome::Unanswered});
    case IntakeEvent::Kind::Refused:
      return end_upload(event, time_s, SubmissionOutcome::Refused);
    case IntakeEvent::Kind::Accepted:
      return end_upload(event, time_s, SubmissionOutcome::Accepted);
    case IntakeEvent::Kind::Aborted:
      return end_upload(event, time_s, SubmissionOutcome::Rejected);
  }
}

void IntakeHistory::record_limits(const IntakeEvent& event, double time_s) {
  const bool is_changed =
      event.size_bytes != scenario_.spool_bytes ||
      std::ranges::any_of(scenario_.policy, [&](const auto& entry) { return !event.tenants.contains(entry.first); });
  const bool was_changed = !changed_limits_.empty() && std::isinf(changed_limits_.back().end_s);
  if (is_changed && !was_changed) changed_limits_.push_back({node_, time_s, INFINITY});
  if (!is_changed && was_changed) changed_limits_.back().end_s = time_s;
}

void IntakeHistory::end_upload(const IntakeEvent& event, double time_s, SubmissionOutcome outcome) {
  const auto entry = running_uploads_.extract(event.upload_index);
  if (!entry) return;
  ObservedUserUpload& upload = uploads_[entry.mapped()];
  upload.end_s = time_s;
  upload.outcome = outcome;
  if (outcome == SubmissionOutcome::Accepted) (acceptances_[upload.key] = upload).size_bytes = event.size_bytes;
}

}  // namespace crossflow
