#include "releases/release_feed.hpp"

#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/field_parser.hpp"
#include "base/zoned_time.hpp"
#include "storage/rollback_detection/file_id_marks.hpp"
#include "storage/store_backends/open_store.hpp"

namespace crossflow {
namespace {

std::string get_cursor_key(std::size_t store_index, const std::string& tenant) {
  return fmt::format("{}/{}", store_index, tenant);
}

nlohmann::json encode_heads(const HistoryHeads& heads) {
  auto json = nlohmann::json::object();
  for (const auto& [chain, number] : heads) json[get_chain_name(chain)] = number;
  const std::string text = json.dump();
  const ByteView pieces[] = {as_byte_view(text)};
  json["checksum"] = fmt::format("{:016x}", compute_content_checksum(pieces));
  return json;
}

/// An earlier version encoded the heads as a mark.
std::optional<HistoryHeads> parse_heads(const nlohmann::json& json) {
  HistoryHeads heads = json.is_string() ? parse_mark(json.get<std::string>()) : HistoryHeads();
  for (const auto& [name, number] : json.items()) {
    std::string_view fields = name;
    if (HistoryChain chain; take_chain_name(fields, chain) && number.is_number_unsigned()) heads[chain] = number;
  }
  return json == encode_heads(heads) || json == encode_mark(heads) ? std::optional(heads) : std::nullopt;
}

}  // namespace

Result<std::optional<WallTime>> parse_time_option(std::string_view option, const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  const WallTime now = WallTime::clock::now();
  for (const auto& [suffix, unit] : std::map<char, Duration>{{'s', 1s}, {'m', 1min}, {'h', 1h}, {'d', 24h}}) {
    std::string_view fields = *text;
    if (std::uint32_t count = 0; take_number(fields, suffix, count) && *text == fmt::format("{}{}", count, suffix))
      return now - unit * std::min<std::int64_t>(count, now.time_since_epoch() / unit);
  }
  for (const char* suffix : {"", "T00:00:00Z"}) {
    if (const auto time = parse_zoned_time(*text + suffix)) return time;
  }
  return make_error(ErrorCode::InvalidArgument,
                    "{} is {:?}, expected a value such as 2027-03-01, 2027-03-01T12:00:00Z or 36h", option, *text);
}

Result<Duration> parse_age_option(std::string_view option, const std::string& text) {
  const auto time = parse_time_option(option, text);
  if (time && text.find('-') == std::string::npos)
    return std::chrono::round<std::chrono::seconds>(WallTime::clock::now() - **time);
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}, expected an age such as 0s, 90m, 36h or 7d", option, text);
}

Result<ReleaseFeed> ReleaseFeed::open(const ReleaseOptions& options, std::optional<std::string_view> cursor) {
  std::vector<std::unique_ptr<StoreBackend>> backends;
  for (const std::string& location : options.stores) {
    ASSIGN_OR_RETURN(backends.emplace_back(), open_store_backend(location, {.is_read_only = true}));
  }
  return open(std::move(backends), options, cursor, /*thread_count=*/8);
}

Result<ReleaseFeed> ReleaseFeed::open(std::vector<std::unique_ptr<StoreBackend>> backends,
                                      const ReleaseOptions& options, std::optional<std::string_view> cursor,
                                      std::size_t thread_count) {
  ReleaseFeed feed;
  feed.backends_ = std::move(backends);
  feed.thread_count_ = thread_count;
  if (options.tenant) RETURN_IF_ERROR(validate_tenant_name(*options.tenant));
  feed.tenant_ = options.tenant;
  ASSIGN_OR_RETURN(feed.start_time_, parse_time_option("--since", options.start_time));
  for (const auto& backend : feed.backends_) {
    ASSIGN_OR_RETURN(feed.checks_.emplace_back(), StoreCheck::open(*backend));
  }
  feed.has_cursor_ = cursor.has_value();
  if (!cursor || cursor->empty()) {
    if (feed.start_time_) feed.uninitialized_cursor_ = "";
    return feed;
  }
  const auto json = nlohmann::json::parse(*cursor, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::InvalidArgument, "the cursor is not a JSON object");
  for (const auto& [key, value] : json.items()) {
    const std::optional<HistoryHeads> heads = parse_heads(value);
    if (!heads) return make_error(ErrorCode::InvalidArgument, "entry {:?} of the cursor is damaged", key);
    feed.cursors_[key] = *heads;
    if (value.is_string()) feed.uninitialized_cursor_ = *cursor;
  }
  return feed;
}

std::string ReleaseFeed::encode_cursor() const {
  auto json = nlohmann::json::object();
  for (const auto& [key, heads] : cursors_) json[key] = encode_heads(heads);
  return uninitialized_cursor_.value_or(json.dump() + "\n");
}

Result<std::vector<std::string>> ReleaseFeed::list_tenants(std::size_t store_index) {
  return tenant_ ? std::vector{*tenant_} : list_log_tenants(*backends_[store_index]);
}

Result<> ReleaseFeed::initialize_cursor() {
  readers_.clear();
  for (std::size_t index = 0; index < backends_.size(); ++index) {
    ASSIGN_OR_RETURN(const auto tenants, list_tenants(index));
    for (const std::string& tenant : tenants) {
      const std::string key = get_cursor_key(index, tenant);
      ReleaseLogReader& reader =
          readers_.try_emplace(key, *backends_[index], tenant, cursors_[key], thread_count_).first->second;
      RETURN_IF_ERROR(uninitialized_cursor_->empty() ? reader.skip_early_releases(*start_time_)
                                                     : reader.skip_superseded_chains());
    }
    RETURN_IF_ERROR(checks_[index]->check_store());
  }
  for (const auto& [key, reader] : readers_) cursors_[key] = reader.get_cursor();
  uninitialized_cursor_.reset();
  return {};
}

Result<> ReleaseFeed::read_store(std::size_t store_index, std::vector<LedgerRecord>& releases) {
  ASSIGN_OR_RETURN(const auto tenants, list_tenants(store_index));
  std::map<std::string, ReleaseLogPage> pages;
  BatchResults results(tenants.size());
  results.apply_step([&](std::size_t index) {
    const std::string key = get_cursor_key(store_index, tenants[index]);
    const auto reader =
        readers_.try_emplace(key, *backends_[store_index], tenants[index], cursors_[key], thread_count_).first;
    return reader->second.extend_page(pages[key]);
  });
  // The check follows the reads, so that nothing of another store advances the cursor.
  if (Result<> check = checks_[store_index]->check_store(); !check) {
    for (const auto& [key, page] : pages) readers_.erase(key);
    return check;
  }
  for (auto& [key, page] : pages) {
    cursors_[key] = readers_.at(key).get_cursor();
    for (LedgerRecord& record : page.releases) {
      if (has_cursor_ || record.release->release_time >= start_time_) releases.push_back(std::move(record));
    }
    for (const std::string& loss : page.losses) fmt::print(stderr, "crossflow: LOST: {}\n", loss);
    loss_count_ += page.losses.size();
    has_more_pages_ |= !page.is_last;
  }
  return results.get_first_failure();
}

Result<std::vector<LedgerRecord>> ReleaseFeed::read_releases() {
  if (uninitialized_cursor_) RETURN_IF_ERROR(initialize_cursor());
  std::vector<LedgerRecord> releases;
  for (has_more_pages_ = true; releases.empty() && std::exchange(has_more_pages_, false);) {
    BatchResults results(backends_.size());
    results.apply_step([&](std::size_t index) { return read_store(index, releases); });
    if (releases.empty()) RETURN_IF_ERROR(results.get_first_failure());
  }
  if (!has_cursor_)
    std::ranges::stable_sort(releases, {}, [](const LedgerRecord& record) { return record.release->release_time; });
  // The chains of an earlier version can repeat a release.
  std::set<std::string> attempt_ids;
  std::erase_if(releases, [&](const LedgerRecord& record) { return !attempt_ids.insert(record.attempt_id).second; });
  return releases;
}

Result<> ReleaseFeed::check_completeness() const {
  for (const auto& check : checks_) RETURN_IF_ERROR(check->check_log_import());
  if (loss_count_ == 0) return {};
  return make_error(ErrorCode::Corrupt, "the release log has {} gaps; a plain 'releases list' reads the ledger instead",
                    loss_count_);
}

void warn_about_retry(const Result<>& result, std::string& previous_warning) {
  const std::string warning = result ? "" : result.error().message;
  if (std::exchange(previous_warning, warning) != warning && !result)
    fmt::print(stderr, "crossflow: warning: {}; retrying\n", warning);
}

}  // namespace crossflow
