#include "ground/ledger/release_protocol/batch_journal.hpp"

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kBatchArea = "batches";

}  // namespace

Result<std::string> BatchJournal::record_batch(std::span<const Attempt> attempts) {
  std::string text;
  for (const Attempt& attempt : attempts)
    text += fmt::format("{}/{}/{}\n", attempt.file.tenant, attempt.file.file_id, attempt.id);
  std::unique_lock lock(mutex_);
  if (idle_keys_.empty()) idle_keys_.push_back(fmt::format("{}/{}", kBatchArea, record_names_.draw_name()));
  std::string key = std::move(idle_keys_.back());
  idle_keys_.pop_back();
  lock.unlock();
  RETURN_IF_ERROR(backend_.replace_record(key, text));
  return key;
}

void BatchJournal::release_record(std::string key) {
  const std::lock_guard lock(mutex_);
  idle_keys_.push_back(std::move(key));
}

Result<> BatchJournal::collect_records(const std::function<Result<bool>(const Attempt&)>& retire_attempt) {
  ASSIGN_OR_RETURN(const auto names, backend_.list_entries(std::string(kBatchArea)));
  const auto collect_record = [&](std::size_t index) -> Result<> {
    const std::string key = fmt::format("{}/{}", kBatchArea, names[index]);
    ASSIGN_OR_RETURN(const auto text, backend_.read_record(key));
    if (!text) return {};
    bool is_obsolete = true;
    for (std::string_view fields = *text; !fields.empty();) {
      const Attempt attempt{{std::string(take_field(fields, '/')), std::string(take_field(fields, '/'))},
                            std::string(take_field(fields, '\n'))};
      if (!validate_file_key(attempt.file) || !validate_file_id(attempt.id)) continue;
      ASSIGN_OR_RETURN(const bool is_retired, retire_attempt(attempt));
      is_obsolete &= is_retired;
    }
    ASSIGN_OR_RETURN(const auto current_text, backend_.read_record(key));
    return is_obsolete && current_text == text ? backend_.remove_record(key) : Result<>();
  };
  return run_in_parallel(names.size(), collect_record).get_first_failure();
}

}  // namespace crossflow
