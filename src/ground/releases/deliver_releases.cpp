// The command `releases deliver`.
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>
#include <tuple>

#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/naming/names.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/delivery_loop.hpp"
#include "ground/releases/mount_check.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/releases/store_probes.hpp"
#include "ground/releases/termination_guard.hpp"
#include "ground/releases/time_options.hpp"
#include "ground/releases/webhook.hpp"
#include "ground/s3/s3_settings.hpp"

namespace crossflow {
namespace {

/// Below the 90 s after which systemd kills a service.
constexpr Duration kStopTimeout = 1min;
/// A run without --follow has no later pass for the events that a webhook's pause holds back.
constexpr Duration kMaxWebhookWait = 30s;

/// Lets concurrent callers share one check of the store, provided that it starts after their calls.
struct SharedStoreCheck {
  Result<> check_store() {
    const std::uint64_t earlier_count = started_count;
    const std::lock_guard lock(mutex);
    if (started_count == earlier_count) {
      ++started_count;
      result = check->check_store();
    }
    return result;
  }

  std::unique_ptr<StoreCheck> check;
  std::atomic<std::uint64_t> started_count = 0;
  std::mutex mutex;
  Result<> result;
};

Result<DeliveryLoopSettings> make_settings(const ReleaseOptions& options, std::size_t& failure_count) {
  DeliveryLoopSettings settings{.repeats_retries = options.should_follow, .retry_offset = draw_secure_seed()};
  ASSIGN_OR_RETURN(settings.product_timeout, parse_age_option("--product-timeout", options.product_timeout));
  if (options.content_retention) {
    ASSIGN_OR_RETURN(settings.content_retention, parse_age_option("--remove-after", *options.content_retention));
  }
  const auto print_line = [&](const std::string& json, const std::string& text) {
    std::fputs((options.is_json ? json : text).c_str(), stdout);
    std::fflush(stdout);
  };
  settings.report_delivery = [=](const LedgerRecord& record, const std::string& location) {
    print_line(encode_located_record(record, location),
               fmt::format("delivered {} to {}\n", record.key.file.file_id, location));
  };
  settings.report_product = [&, print_line](const Product& product, std::string_view state) {
    const nlohmann::json json{{"tenant", *options.tenant}, {"product", product.id}, {"state", state}};
    print_line(dump_json(json) + "\n", fmt::format("{} product {}\n", state, product.id));
  };
  settings.report_failure = [&](const std::string& file_id, const Error& error) {
    ++failure_count;
    fmt::print(stderr, "crossflow: warning: cannot deliver {}/{} yet: {}\n", *options.tenant, file_id, error.message);
  };
  settings.report_task_failure = [&](std::string_view task_name, const std::string& file_id, const Error& error) {
    ++failure_count;
    fmt::print(stderr, "crossflow: warning: cannot finish the {} step of {}/{} yet: {}\n", task_name, *options.tenant,
               file_id, error.message);
  };
  return settings;
}

/// A publication that the store has not recorded needs an operator if the tenant takes its file.
void finish_publications(DeliveryLoop& loop) {
  const TimePoint deadline = TimePoint::clock::now() + kStopTimeout;
  for (std::string last_warning; TimePoint::clock::now() < deadline;) {
    const Result<> result = loop.stop_publications();
    if (result) return;
    warn_about_retry(result, last_warning);
    std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
  }
}

Result<> follow_log(DeliveryLoop& loop, MountCheck& mount_check, bool should_follow) {
  for (std::string last_warning;;) {
    const Result<bool> has_more = loop.run_step(TimePoint::clock::now(), WallTime::clock::now());
    if (Result<> result = mount_check.check_detachment(); !result) {
      finish_publications(loop);
      return result;
    }
    if (has_more == true) continue;
    if (!should_follow) return has_more.and_then([&](bool) { return loop.check_completeness(); });
    warn_about_retry(has_more.map([](bool) {}), last_warning);
    std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
  }
}

/// That user's service has to finish or discard the copies that root has staged.
std::optional<uid_t> find_store_owner(const std::string& location) {
  struct stat status{};
  if (::stat(fmt::format("{}/{}", location, kStoreStateDirectory).c_str(), &status) != 0) return std::nullopt;
  return status.st_uid;
}

Result<std::unique_ptr<Destination>> make_destination(const ReleaseOptions& options, DirectoryCheck check_directory) {
  if (!options.destination) return nullptr;
  const std::string& location = *options.destination;
  if (location.starts_with(kS3Scheme)) return make_s3_destination(location, options.aws_profile);
  if (!location.empty() && location.find("://") == std::string::npos)
    return make_directory_destination(location, std::move(check_directory), find_store_owner(options.stores[0]));
  return make_error(ErrorCode::InvalidArgument, "--to is {:?}, expected a directory or s3://BUCKET[/PREFIX]", location);
}

/// Returns the start time of the tenant's first run, or --since if it is given and earlier. An age such as 1h would
/// otherwise advance with each restart until the first cursor is saved.
Result<std::string> select_start_time(const ReleaseOptions& options, StoreBackend& records) {
  ASSIGN_OR_RETURN(const auto option_time, parse_time_option("--since", options.start_time));
  const WallTime start_time = option_time.value_or(WallTime());
  const std::string key = fmt::format("{}/{}", kDeliveryStartArea, *options.tenant);
  ASSIGN_OR_RETURN(const auto stored_text, records.read_record(key));  // A full store refuses even a repeated write.
  ASSIGN_OR_RETURN(const std::string text,
                   stored_text ? *stored_text : records.register_record(key, format_timestamp(start_time)));
  RETURN_IF_ERROR(records.sync_records(get_parent_path(key)));
  ASSIGN_OR_RETURN(const auto first_start_time, parse_time_option("the store's record " + key, text));
  return format_timestamp(std::min(option_time.value_or(WallTime::max()), first_start_time.value_or(start_time)));
}

/// Returns false after an error. `probe_store` may be empty.
bool is_unknown_tenant(DeliveryStore& store, const std::string& tenant,
                       const std::function<Result<>(std::size_t)>& probe_store) {
  for (std::size_t index = 1; probe_store && index < store.get_store_count(); ++index) {
    if (!probe_store(index)) return false;
  }
  const auto tenants = store.list_tenants();
  return tenants && !std::ranges::binary_search(*tenants, tenant);
}

}  // namespace

Result<> deliver_releases(const ReleaseOptions& options) {
  if (!options.tenant || (!options.destination && !options.webhook_url))
    return make_error(ErrorCode::InvalidArgument, "give --tenant, and --to or --webhook or both");
  RETURN_IF_ERROR(validate_tenant_name(*options.tenant));
  const std::jthread mount_monitor = start_detached_mount_monitor(
      [](const std::string& reason) { fmt::print(stderr, "crossflow: warning: {}; restarting\n", reason); });
  std::size_t failure_count = 0;
  ASSIGN_OR_RETURN(DeliveryLoopSettings settings, make_settings(options, failure_count));
  ReleaseOptions store_options = options;
  store_options.tolerates_failed_stores = options.file_ids.empty();
  StoreProbes probes(options.stores);
  std::function<Result<>(std::size_t)> probe_store;
  if (options.should_follow) probe_store = std::bind_front(&StoreProbes::probe_store, &probes);
  ASSIGN_OR_RETURN(const auto store, open_selected_store(store_options));
  ASSIGN_OR_RETURN(const auto records, open_store_backend(options.stores[0], {.seed = draw_secure_seed()}));
  SharedStoreCheck check;
  ASSIGN_OR_RETURN(check.check, StoreCheck::open(*records));
  std::optional<MountCheck> mount_check;
  const auto check_directory = [&](const std::string& directory) { return mount_check->check_directory(directory); };
  const auto record_refusal = [&](const Error& refusal) {
    if (options.file_ids.empty())
      std::ignore = records->create_record(fmt::format("{}/{}", kDeliveryRefusalArea, *options.tenant), "");
    return refusal;
  };
  ASSIGN_OR_RETURN(const auto destination, make_destination(options, check_directory).map_error(record_refusal));
  // The records and the events are JSON.
  if (destination) RETURN_IF_ERROR(validate_utf8("--to", destination->get_location()).map_error(record_refusal));
  std::unique_ptr<Webhook> webhook;
  if (options.webhook_url) {
    ASSIGN_OR_RETURN(webhook,
                     Webhook::open(*options.webhook_url, options.webhook_secret_path).map_error(record_refusal));
    if (!options.should_follow) webhook->allow_waiting(kMaxWebhookWait);
  }
  std::optional<std::string> start_time;
  if (options.file_ids.empty()) {
    ASSIGN_OR_RETURN(start_time, select_start_time(options, *records));
  }
  DeliveryContext context{*options.tenant, *store, *records, [&] { return check.check_store(); }, destination.get()};
  mount_check.emplace(context);
  // The volume may be unmounted before the first copy. Each copy repeats the check, and reports its error.
  std::error_code error;
  const std::string directory = std::filesystem::canonical(options.destination.value_or(""), error);
  if (!error) std::ignore = check_directory(directory);
  if (webhook) context.send_event = std::bind_front(&Webhook::send_event, webhook.get());
  settings.open_feed = [&](std::string_view cursor, bool reads_whole_log) -> Result<ReleaseFeed> {
    ReleaseOptions log_options = store_options;
    log_options.start_time = reads_whole_log ? std::nullopt : start_time;
    ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(log_options, cursor));
    if (!reads_whole_log) feed.enable_log_end_checks();
    feed.set_store_probe(probe_store);
    return feed;
  };
  DeliveryLoop loop(context, settings);
  const TerminationGuard guard([&] { finish_publications(loop); });
  if (options.file_ids.empty()) {
    if (is_unknown_tenant(*store, *options.tenant, probe_store))
      fmt::print(stderr, "crossflow: note: tenant {} has no release log yet; check its spelling\n", *options.tenant);
    RETURN_IF_ERROR(follow_log(loop, *mount_check, options.should_follow));
  } else {
    RETURN_IF_ERROR(loop.deliver_named_files(options.file_ids, options.should_repeat));
  }
  if (failure_count == 0) return {};
  return make_error(ErrorCode::Io, "the delivery of {} releases is not finished; the next run tries them again",
                    failure_count);
}

}  // namespace crossflow
