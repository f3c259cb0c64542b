#include "transfer/source/copy_rechecker.hpp"

#include "storage/file_system/damaged_file_reader.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {

bool has_failed_by_read_errors(const SpoolStatus& status) {
  return status.state == SpoolState::Failed && is_persistent_read_error(status.failure_reason);
}

void CopyRechecker::add_record(const SpoolRecord& record, TimePoint now) {
  if (has_failed_by_read_errors(record.status)) schedule_check({record.key, record.handle.sequence}, now);
}

void CopyRechecker::schedule_check(Check check, TimePoint now) {
  const TimePoint time = now + check.backoff.take_delay();
  checks_.emplace(time, std::move(check));
}

void CopyRechecker::poll(TimePoint now) {
  while (get_wake_time().value_or(TimePoint::max()) <= now) {
    const Check check = std::move(checks_.extract(checks_.begin()).mapped());
    const std::optional<SpoolRecord> found = spool_.find_record(check.key).value_or(std::nullopt);
    if (!found || found->handle.sequence != check.sequence || !has_failed_by_read_errors(found->status)) continue;
    is_reading_ = true;
    executor_.submit_work(
        [this, record = *found]() -> Result<> {
          RETURN_IF_ERROR(load_spooled_manifest(spool_, record));
          return context_.settings.payload->verify_range(spool_, record.handle, 0, record.size, record.sha256);
        },
        [this, check, record = *found](const Result<>& result, TimePoint end_time) {
          is_reading_ = false;
          if (!result && is_spool_damage(result.error()) && !is_persistent_read_error(result.error().message)) return;
          schedule_check(check, end_time);  // Also after a success, because the listener's change can fail.
          if (result) listener_(record, end_time);
        });
  }
}

OptionalTime CopyRechecker::get_wake_time() const {
  return is_reading_ || checks_.empty() ? OptionalTime() : checks_.begin()->first;
}

}  // namespace crossflow
