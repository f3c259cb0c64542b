// One record holds the cursor, and names an immutable version of each day. Concurrent queries therefore cannot mix
// their updates.
#include "releases/usage_index.hpp"

#include <set>
#include <tuple>

#include "crypto/secure_random.hpp"

namespace crossflow {
namespace {

constexpr std::int64_t kDayMicroseconds = 24h / 1us;
/// For one record, and for the samples that wait in memory.
constexpr std::size_t kMaxSampleCount = 1 << 20;

std::uint64_t compute_checksum(std::string_view text) {
  const ByteView pieces[] = {as_byte_view(text)};
  return compute_content_checksum(pieces);
}

class UsageIndex {
 public:
  UsageIndex(const ReleaseOptions& options, StoreBackend* records) : options_(options), records_(records) {}

  Result<> load_index() { return read_message(directory_ + "index", index_); }

  Result<> read_log(Result<>& completeness) {
    ReleaseOptions options = options_;
    if (records_ != nullptr) options.start_time.reset();
    ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(options, index_.cursor()));
    for (std::size_t sample_count = 0;;) {
      ASSIGN_OR_RETURN(const auto releases, feed.read_releases());
      for (const LedgerRecord& record : releases) {
        const std::int64_t time = std::max(record.release->release_time, WallTime()).time_since_epoch() / 1us;
        // The two times come from different clocks.
        new_samples_[time / kDayMicroseconds].push_back(
            {std::clamp<std::int64_t>(record.release->accept_time.time_since_epoch() / 1us, 0, time), time,
             static_cast<std::int64_t>(compute_checksum(record.key.file.file_id)),
             static_cast<std::int64_t>(record.release->size)});
      }
      sample_count += releases.size();
      // The index stops before a gap, so that every query reports it.
      if (Result<> result = feed.check_completeness(); !result) {
        completeness = std::move(result);
      } else if (records_ != nullptr && sample_count >= (releases.empty() ? 1 : kMaxSampleCount)) {
        RETURN_IF_ERROR(save_index(feed.encode_cursor()));
        sample_count = 0;
      }
      if (releases.empty()) return {};
    }
  }

  Result<std::vector<usage::Totals>> read_totals(std::int64_t start_time, std::int64_t end_time) {
    std::set<std::int64_t> days;
    for (const auto& [day, version] : index_.day_versions()) days.insert(day);
    for (const auto& [day, samples] : new_samples_) days.insert(day);
    std::vector<usage::Totals> periods;
    for (const std::int64_t day : days) {
      const std::int64_t day_start = day * kDayMicroseconds;
      if (day_start + kDayMicroseconds <= start_time || day_start >= end_time) continue;
      if (day_start >= start_time && day_start + kDayMicroseconds <= end_time && !new_samples_.contains(day)) {
        RETURN_IF_ERROR(read_message(get_key(day, "totals"), periods.emplace_back()));
        continue;
      }
      ASSIGN_OR_RETURN(auto samples, take_samples(day));
      std::erase_if(samples, [&](const UsageSample& sample) {
        return sample.release_time < start_time || sample.release_time >= end_time;
      });
      if (!samples.empty()) periods.push_back(compute_totals(samples));
    }
    return periods;
  }

 private:
  [[nodiscard]] std::string get_key(std::int64_t day, const auto& suffix) const {
    return fmt::format("{}{}.{:016x}.{}", directory_, day, index_.day_versions().at(day), suffix);
  }

  /// A record is a checksum in 16 hexadecimal digits, and a message.
  Result<> read_message(const std::string& key, google::protobuf::MessageLite& message) {
    ASSIGN_OR_RETURN(const auto text, records_->read_record(key));
    const std::string payload = text && text->size() >= 16 ? text->substr(16) : "";
    if (text && text->starts_with(fmt::format("{:016x}", compute_checksum(payload))) &&
        message.ParseFromString(payload))
      return {};
    return make_error(ErrorCode::Corrupt, "the store's record {} is absent or damaged", key);
  }

  Result<> write_message(const std::string& key, const google::protobuf::MessageLite& message) {
    const std::string payload = message.SerializeAsString();
    return records_->replace_record(key, fmt::format("{:016x}", compute_checksum(payload)) + payload);
  }

  /// Returns the stored and the new samples of `day`. Appends the keys of its records to read_keys_.
  Result<std::vector<UsageSample>> take_samples(std::int64_t day) {
    std::vector<UsageSample> samples;
    usage::Totals totals;
    if (index_.day_versions().contains(day))
      RETURN_IF_ERROR(read_message(read_keys_.emplace_back(get_key(day, "totals")), totals));
    samples.reserve(totals.file_count() + new_samples_[day].size());
    for (std::size_t offset = 0; offset < totals.file_count(); offset += kMaxSampleCount) {
      usage::Samples part;
      RETURN_IF_ERROR(read_message(read_keys_.emplace_back(get_key(day, offset)), part));
      for (int index = 0; index + 3 < part.values_size(); index += 4)
        samples.push_back({part.values(index), part.values(index + 1), part.values(index + 2), part.values(index + 3)});
    }
    std::ranges::copy(new_samples_.extract(day).mapped(), std::back_inserter(samples));
    return samples;
  }

  Result<> save_index(const std::string& cursor) {
    while (!new_samples_.empty()) {
      const std::int64_t day = new_samples_.begin()->first;
      ASSIGN_OR_RETURN(auto samples, take_samples(day));
      (*index_.mutable_day_versions())[day] = draw_secure_seed();
      RETURN_IF_ERROR(write_message(get_key(day, "totals"), compute_totals(samples)));
      for (std::size_t offset = 0; offset < samples.size(); offset += kMaxSampleCount) {
        usage::Samples part;
        for (const UsageSample& sample :
             std::span(samples).subspan(offset, std::min(kMaxSampleCount, samples.size() - offset))) {
          for (const auto value : {sample.accept_time, sample.release_time, sample.file_id_hash, sample.size})
            part.add_values(value);
        }
        RETURN_IF_ERROR(write_message(get_key(day, offset), part));
      }
    }
    index_.set_cursor(cursor);
    RETURN_IF_ERROR(write_message(directory_ + "index", index_));
    std::ignore = records_->remove_records(std::exchange(read_keys_, {}));
    return {};
  }

  const ReleaseOptions& options_;
  StoreBackend* const records_;
  const std::string directory_ = "usage/" + *options_.tenant + "/";
  usage::Index index_;
  std::map<std::int64_t, std::vector<UsageSample>> new_samples_;  // By day. The index lacks them.
  std::vector<std::string> read_keys_;
};

}  // namespace

Result<std::vector<usage::Totals>> read_usage(const ReleaseOptions& options, StoreBackend* records, WallTime start_time,
                                              WallTime end_time, Result<>& completeness) {
  const auto run_query = [&](StoreBackend* index_records, bool should_load) -> Result<std::vector<usage::Totals>> {
    UsageIndex index(options, index_records);
    if (should_load) RETURN_IF_ERROR(index.load_index());
    RETURN_IF_ERROR(index.read_log(completeness));
    return index.read_totals(start_time.time_since_epoch() / 1us, end_time.time_since_epoch() / 1us);
  };
  for (const bool should_load : {true, false}) {
    if (records == nullptr) break;
    auto periods = run_query(records, should_load);
    if (periods) return periods;
    if (periods.error().code != ErrorCode::Corrupt) break;  // The caller may lack access to the index.
  }
  return run_query(nullptr, /*should_load=*/false);
}

}  // namespace crossflow
