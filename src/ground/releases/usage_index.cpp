// One record holds the cursor, and names an immutable version of each day, which names one of each hour. Concurrent
// queries therefore cannot mix their updates.
#include "ground/releases/usage_index.hpp"

#include <numeric>
#include <set>
#include <tuple>

#include "base/crypto/secure_random.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kFormatVersion = 2;
constexpr std::int64_t kHourMicroseconds = 1h / 1us;
constexpr std::int64_t kDayMicroseconds = 24h / 1us;
/// For one record, and for the samples that wait in memory.
constexpr std::size_t kMaxSampleCount = 1 << 18;
/// A concurrent update removes the records that it replaces, which is no reason to rebuild the index.
constexpr int kLoadAttemptCount = 4;

using HourSamples = std::map<std::int64_t, std::vector<UsageSample>>;  ///< By Unix hour.

std::uint64_t compute_checksum(std::string_view text) {
  const ByteView pieces[] = {as_byte_view(text)};
  return compute_content_checksum(pieces);
}

/// Finds the releases of the log that the ledger lacks, because a backup has copied the log later than the ledger, and
/// those that are unresolved or lost.
class LostReleaseFilter {
 public:
  static Result<LostReleaseFilter> open(const ReleaseOptions& options) {
    LostReleaseFilter filter;
    ASSIGN_OR_RETURN(const auto backends, open_read_only_backends(options.stores));
    for (const auto& backend : backends) {
      const auto identity = read_store_identity(*backend);  // A tenant may lack access to it.
      if (!identity && identity.error().code == ErrorCode::Unavailable) return tl::make_unexpected(identity.error());
      filter.may_be_adopted_ |= !identity || (*identity && (*identity)->generation > 0);
      if (identity && *identity) filter.store_ids_.insert((*identity)->id);
    }
    ASSIGN_OR_RETURN(filter.store_, open_selected_store(options));
    if (auto file_ids = list_unpublished_marked_ids(*filter.store_, *options.tenant))
      filter.unpublished_ids_ = std::move(*file_ids);
    return filter;
  }

  /// Returns a number that changes whenever the filter may judge a release differently.
  [[nodiscard]] std::uint64_t compute_version() const {
    std::uint64_t version = std::accumulate(store_ids_.begin(), store_ids_.end(), std::uint64_t{0});
    if (!unpublished_ids_) return version;
    for (const std::string& file_id : *unpublished_ids_) version += compute_checksum(file_id);
    return version;
  }
  /// Without the list of unpublished files, no index is known to be current.
  [[nodiscard]] bool supports_index() const { return unpublished_ids_.has_value(); }

  Result<> remove_lost_releases(std::vector<LedgerRecord>& releases) const {
    if (!may_be_adopted_ && unpublished_ids_ && unpublished_ids_->empty()) return {};
    const auto check_release = [&](std::size_t index) -> Result<> {
      LedgerRecord& record = releases[index];
      const bool may_be_unpublished = !unpublished_ids_ || unpublished_ids_->contains(record.key.file.file_id);
      ASSIGN_OR_RETURN(const LoggedReleaseState state,
                       may_be_unpublished ? read_logged_release_state(*store_, record) : LoggedReleaseState::Published);
      if (state != LoggedReleaseState::Published) record.release.reset();
      if (!record.release || !may_be_adopted_) return {};
      if (record.log_position && store_ids_.contains(record.log_position->store_id)) return {};
      const Result<> result = store_->read_record(record.key.file).map([&](const auto& stored) {
        if (!stored || !stored->release || stored->release->release_time != record.release->release_time)
          record.release.reset();
      });
      return ignore_error(ErrorCode::Corrupt, result);
    };
    RETURN_IF_ERROR(run_in_parallel(releases.size(), check_release).get_first_failure());
    std::erase_if(releases, [](const LedgerRecord& record) { return !record.release; });
    return {};
  }

 private:
  std::set<std::uint64_t> store_ids_;
  std::unique_ptr<DeliveryStore> store_;
  bool may_be_adopted_ = false;
  std::optional<std::set<std::string>> unpublished_ids_;  // nullopt if the caller cannot list them.
};

class UsageIndex {
 public:
  UsageIndex(const ReleaseOptions& options, StoreBackend* records, const LostReleaseFilter& filter)
      : options_(options), records_(records), filter_(filter) {}

  Result<> load_index() { return read_message(directory_ + "index", index_); }

  Result<> read_log(Result<>& completeness) {
    ReleaseOptions options = options_;
    if (records_ != nullptr) options.start_time.reset();
    ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(options, index_.cursor()));
    const bool may_save = records_ != nullptr && options.min_usage_update_count;
    const std::size_t min_sample_count = index_.cursor().empty() ? 1 : options.min_usage_update_count.value_or(1);
    for (std::size_t sample_count = 0;;) {
      ASSIGN_OR_RETURN(auto releases, feed.read_releases());
      const bool is_at_end = releases.empty();
      RETURN_IF_ERROR(filter_.remove_lost_releases(releases));
      for (const LedgerRecord& record : releases) {
        const std::int64_t time = std::max(record.release->release_time, WallTime()).time_since_epoch() / 1us;
        // The two times come from different clocks.
        new_samples_[time / kDayMicroseconds][time / kHourMicroseconds].push_back(
            {std::clamp<std::int64_t>(record.release->accept_time.time_since_epoch() / 1us, 0, time), time,
             static_cast<std::int64_t>(compute_checksum(record.key.file.file_id)),
             static_cast<std::int64_t>(record.release->size)});
      }
      sample_count += releases.size();
      // The index stops before a gap, so that every query reports it.
      if (Result<> result = feed.check_completeness(); !result) {
        completeness = std::move(result);
      } else if (may_save && sample_count >= (is_at_end ? min_sample_count : kMaxSampleCount)) {
        RETURN_IF_ERROR(save_index(feed.encode_cursor()));
        sample_count = 0;
      }
      if (is_at_end) return {};
    }
  }

  /// Consumes the samples that are not saved, so call it once.
  Result<usage::Totals> read_totals(std::int64_t start_time, std::int64_t end_time) {
    std::set<std::int64_t> day_set;
    for (const auto& [day, version] : index_.day_versions()) day_set.insert(day);
    for (const auto& [day, samples] : new_samples_) day_set.insert(day);
    const std::vector days(day_set.lower_bound(start_time / kDayMicroseconds), day_set.end());
    std::vector<usage::Totals> periods(days.size());
    const auto read_day = [&](std::size_t index) -> Result<> {
      const std::int64_t day_start = days[index] * kDayMicroseconds;
      if (day_start >= end_time) return {};
      if (day_start >= start_time && day_start + kDayMicroseconds <= end_time && !new_samples_.contains(days[index]))
        return read_message(get_day_key(days[index], "totals"), periods[index]);
      ASSIGN_OR_RETURN(periods[index], sum_hours(days[index], start_time, end_time));
      return {};
    };
    const std::size_t thread_count = records_ != nullptr ? records_->get_max_caller_count() : 1;
    RETURN_IF_ERROR(run_in_parallel(days.size(), read_day, thread_count).get_first_failure());
    return combine_totals(periods);
  }

 private:
  /// It covers the format and the filter, so the index is rebuilt after an upgrade, an adoption or a resolution.
  [[nodiscard]] std::string format_checksum(std::string_view payload) const {
    return fmt::format("{:016x}", compute_checksum(payload) + kFormatVersion + filter_.compute_version());
  }

  /// A record is a checksum in 16 hexadecimal digits, and a message.
  [[nodiscard]] std::string encode_message(const google::protobuf::MessageLite& message) const {
    const std::string payload = message.SerializeAsString();
    return format_checksum(payload) + payload;
  }

  [[nodiscard]] std::string get_day_key(std::int64_t day, std::string_view kind) const {
    return fmt::format("{}{}.{:016x}.{}", directory_, day, index_.day_versions().at(day), kind);
  }

  [[nodiscard]] std::vector<std::string> get_sample_keys(std::int64_t hour, const usage::Hour& entry) const {
    std::vector<std::string> keys;
    for (std::size_t offset = 0; offset < entry.totals().file_count(); offset += kMaxSampleCount)
      keys.push_back(fmt::format("{}{}.{:016x}.{}", directory_, hour, entry.version(), offset));
    return keys;
  }

  Result<> read_message(const std::string& key, google::protobuf::MessageLite& message) const {
    ASSIGN_OR_RETURN(const auto text, records_->read_record(key));
    const std::string payload = text && text->size() >= 16 ? text->substr(16) : "";
    if (text && text->starts_with(format_checksum(payload)) && message.ParseFromString(payload)) return {};
    return make_error(ErrorCode::Corrupt, "the store's record {} is absent or damaged", key);
  }

  Result<std::map<std::int64_t, usage::Hour>> read_hours(std::int64_t day) const {
    usage::Day message;
    if (index_.day_versions().contains(day)) RETURN_IF_ERROR(read_message(get_day_key(day, "hours"), message));
    std::map<std::int64_t, usage::Hour> hours;
    for (const auto& [hour, entry] : message.hours()) hours[hour] = entry;
    return hours;
  }

  Result<> append_stored_samples(std::int64_t hour, const usage::Hour& entry, std::vector<UsageSample>& samples) const {
    for (const std::string& key : get_sample_keys(hour, entry)) {
      usage::Samples part;
      RETURN_IF_ERROR(read_message(key, part));
      for (int index = 0; index + 3 < part.values_size(); index += 4)
        samples.push_back({part.values(index), part.values(index + 1), part.values(index + 2), part.values(index + 3)});
    }
    return {};
  }

  /// Reads the samples only of the hours that have new ones, or that contain `start_time` or `end_time`.
  Result<usage::Totals> sum_hours(std::int64_t day, std::int64_t start_time, std::int64_t end_time) {
    ASSIGN_OR_RETURN(auto hours, read_hours(day));
    HourSamples new_samples = new_samples_.contains(day) ? std::move(new_samples_.at(day)) : HourSamples();
    for (const auto& [hour, samples] : new_samples) hours[hour];
    std::vector<usage::Totals> periods;
    for (const auto& [hour, entry] : hours) {
      const std::int64_t hour_start = hour * kHourMicroseconds;
      if (hour_start + kHourMicroseconds <= start_time || hour_start >= end_time) continue;
      std::vector<UsageSample>& samples = new_samples[hour];
      if (hour_start >= start_time && hour_start + kHourMicroseconds <= end_time && samples.empty()) {
        periods.push_back(entry.totals());
        continue;
      }
      RETURN_IF_ERROR(append_stored_samples(hour, entry, samples));
      std::erase_if(samples, [&](const UsageSample& sample) {
        return sample.release_time < start_time || sample.release_time >= end_time;
      });
      periods.push_back(compute_totals(samples));
    }
    return combine_totals(periods);
  }

  /// Writes a new version of `day`, and appends the keys of the records that it replaces to `replaced_keys`.
  Result<> write_day(std::int64_t day, HourSamples new_samples, std::vector<std::string>& replaced_keys) {
    ASSIGN_OR_RETURN(auto hours, read_hours(day));
    std::vector<StoreRecord> records;
    for (auto& [hour, samples] : new_samples) {
      usage::Hour& entry = hours[hour];
      RETURN_IF_ERROR(append_stored_samples(hour, entry, samples));
      std::ranges::move(get_sample_keys(hour, entry), std::back_inserter(replaced_keys));
      entry.set_version(draw_secure_seed());
      *entry.mutable_totals() = compute_totals(samples);
      for (std::size_t index = 0; std::string & key : get_sample_keys(hour, entry)) {
        usage::Samples part;
        for (const std::size_t end = std::min(samples.size(), index + kMaxSampleCount); index < end; ++index) {
          const UsageSample& sample = samples[index];
          for (const auto value : {sample.accept_time, sample.release_time, sample.file_id_hash, sample.size})
            part.add_values(value);
        }
        records.push_back({std::move(key), encode_message(part)});
      }
    }
    usage::Day message;
    std::vector<usage::Totals> periods;
    for (const auto& [hour, entry] : hours) {
      (*message.mutable_hours())[hour] = entry;
      periods.push_back(entry.totals());
    }
    if (index_.day_versions().contains(day))
      replaced_keys.insert(replaced_keys.end(), {get_day_key(day, "hours"), get_day_key(day, "totals")});
    (*index_.mutable_day_versions())[day] = draw_secure_seed();
    records.push_back({get_day_key(day, "hours"), encode_message(message)});
    records.push_back({get_day_key(day, "totals"), encode_message(combine_totals(periods))});
    // The versions are random, so only a request that is repeated after a lost reply finds its record.
    const BatchResults created = records_->create_records(records);
    for (std::size_t index = 0; index < records.size(); ++index)
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
    return {};
  }

  Result<> save_index(const std::string& cursor) {
    std::vector<std::string> replaced_keys;
    for (auto& [day, samples] : std::exchange(new_samples_, {}))
      RETURN_IF_ERROR(write_day(day, std::move(samples), replaced_keys));
    index_.set_cursor(cursor);
    RETURN_IF_ERROR(records_->replace_record(directory_ + "index", encode_message(index_)));
    std::ignore = records_->remove_records(replaced_keys);
    return {};
  }

  const ReleaseOptions& options_;
  StoreBackend* const records_;
  const LostReleaseFilter& filter_;
  const std::string directory_ = "usage/" + *options_.tenant + "/";
  usage::Index index_;
  std::map<std::int64_t, HourSamples> new_samples_;  // By day. The index lacks them.
};

}  // namespace

Result<usage::Totals> read_usage(const ReleaseOptions& options, StoreBackend* records, WallTime start_time,
                                 WallTime end_time, Result<>& completeness) {
  ASSIGN_OR_RETURN(const auto filter, LostReleaseFilter::open(options));
  const auto run_query = [&](StoreBackend* index_records, bool should_load) -> Result<usage::Totals> {
    UsageIndex index(options, index_records, filter);
    if (should_load) RETURN_IF_ERROR(index.load_index());
    RETURN_IF_ERROR(index.read_log(completeness));
    return index.read_totals(start_time.time_since_epoch() / 1us, end_time.time_since_epoch() / 1us);
  };
  if (records != nullptr && filter.supports_index()) {
    Result<usage::Totals> totals = run_query(records, /*should_load=*/true);
    const auto is_damaged = [&] { return !totals && totals.error().code == ErrorCode::Corrupt; };
    for (int attempt = 1; attempt < kLoadAttemptCount && is_damaged(); ++attempt)
      totals = run_query(records, /*should_load=*/true);
    if (is_damaged() && options.min_usage_update_count) totals = run_query(records, /*should_load=*/false);
    if (totals) return totals;
  }
  // The caller may lack access to the index.
  return run_query(nullptr, /*should_load=*/false);
}

}  // namespace crossflow
