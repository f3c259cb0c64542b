#include "releases/release_feed.hpp"

#include <nlohmann/json.hpp>
#include <tuple>

#include "base/field_parser.hpp"
#include "base/zoned_time.hpp"
#include "storage/store/file_id_marks.hpp"

namespace crossflow {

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

Result<ReleaseFeed> ReleaseFeed::open(const ReleaseOptions& options, std::string_view cursor) {
  ReleaseFeed feed;
  if (options.tenant) RETURN_IF_ERROR(validate_tenant_name(*options.tenant));
  feed.tenant_ = options.tenant;
  ASSIGN_OR_RETURN(feed.start_time_, parse_time_option("--since", options.start_time));
  for (const std::string& location : options.stores) {
    ASSIGN_OR_RETURN(feed.backends_.emplace_back(), open_store_backend(location, {.is_read_only = true}));
  }
  const auto json = nlohmann::json::parse(cursor.empty() ? "{}" : cursor, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::InvalidArgument, "the cursor is not a JSON object");
  for (const auto& [key, mark] : json.items()) {
    if (mark.is_string()) feed.cursors_[key] = parse_mark(mark.get<std::string>());
    if (mark != encode_mark(feed.cursors_[key]))
      return make_error(ErrorCode::InvalidArgument, "entry {:?} of the cursor is damaged", key);
  }
  return feed;
}

std::string ReleaseFeed::encode_cursor() const {
  auto json = nlohmann::json::object();
  for (const auto& [key, heads] : cursors_) json[key] = encode_mark(heads);
  return json.dump() + "\n";
}

Result<> ReleaseFeed::read_store(std::size_t store_index, std::vector<LedgerRecord>& releases) {
  StoreBackend& backend = *backends_[store_index];
  ASSIGN_OR_RETURN(const auto tenants,
                   tenant_ ? std::vector{*tenant_} : backend.list_entries(std::string(kLogChainArea)));
  for (const std::string& tenant : tenants) {
    if (!validate_tenant_name(tenant)) continue;
    const std::string key = fmt::format("{}/{}", store_index, tenant);
    ReleaseLogReader& reader = readers_.try_emplace(key, backend, tenant, cursors_[key], start_time_).first->second;
    ReleaseLogPage page;
    const Result<> result = reader.extend_page(page);
    cursors_[key] = reader.get_cursor();
    std::ranges::move(page.releases, std::back_inserter(releases));
    for (const std::string& loss : page.losses) fmt::print(stderr, "crossflow: LOST: {}\n", loss);
    loss_count_ += page.losses.size();
    RETURN_IF_ERROR(result);
  }
  return {};
}

Result<std::vector<LedgerRecord>> ReleaseFeed::read_releases() {
  std::vector<LedgerRecord> releases;
  BatchResults results(backends_.size());
  results.apply_step([&](std::size_t index) { return read_store(index, releases); });
  if (releases.empty()) RETURN_IF_ERROR(results.get_first_failure());
  std::ranges::sort(releases, {},
                    [](const LedgerRecord& record) { return std::tie(record.release->release_time, record.key); });
  releases.erase(std::unique(releases.begin(), releases.end()), releases.end());
  return releases;
}

Result<> ReleaseFeed::check_completeness() const {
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
