// The command `releases deliver`.
#include <atomic>
#include <filesystem>
#include <thread>
#include <tuple>

#include "base/core/timestamp.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/delivery/delivery_command.hpp"
#include "ground/delivery/termination_guard.hpp"
#include "ground/destinations/mount_check.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/releases/delivery_loop.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/releases/store_probes.hpp"

namespace crossflow {
namespace {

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

Result<DeliveryLoopSettings> make_settings(const ReleaseOptions& options, DeliveryReporter& reporter) {
  DeliveryLoopSettings settings{.repeats_retries = options.should_follow, .retry_offset = draw_secure_seed()};
  ASSIGN_OR_RETURN(settings.product_timeout, parse_age_option("--product-timeout", options.product_timeout));
  if (options.content_retention) {
    ASSIGN_OR_RETURN(settings.content_retention, parse_age_option("--remove-after", *options.content_retention));
  }
  settings.report_delivery = std::bind_front(&DeliveryReporter::report_delivery, &reporter);
  settings.report_product = [&](const Product& product, std::string_view state) {
    reporter.report_product(product.id, state);
  };
  settings.report_failure = std::bind_front(&DeliveryReporter::report_failure, &reporter, "");
  settings.report_task_failure = std::bind_front(&DeliveryReporter::report_failure, &reporter);
  return settings;
}

Result<> follow_log(DeliveryLoop& loop, bool should_follow) {
  for (std::string last_warning;;) {
    const Result<bool> has_more = loop.run_step(TimePoint::clock::now(), WallTime::clock::now());
    if (has_more == true) continue;
    if (!should_follow) return has_more.and_then([&](bool) { return loop.check_completeness(); });
    warn_about_retry(has_more.map([](bool) {}), last_warning);
    std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
  }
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
  RETURN_IF_ERROR(validate_delivery_options(options));
  DeliveryReporter reporter(options);
  ASSIGN_OR_RETURN(DeliveryLoopSettings settings, make_settings(options, reporter));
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
  ASSIGN_OR_RETURN(const auto destination,
                   open_destination(options, check_directory, options.stores[0]).map_error(record_refusal));
  ASSIGN_OR_RETURN(const auto webhook, open_webhook(options).map_error(record_refusal));
  std::optional<std::string> start_time;
  if (options.file_ids.empty()) {
    ASSIGN_OR_RETURN(start_time, select_start_time(options, *records));
  }
  DeliveryContext context{*options.tenant, *store, *records, [&] { return check.check_store(); }, destination.get()};
  const std::string mount_key = "delivery-mounts/" + context.tenant;
  const auto read_mounts = [&]() -> Result<std::string> {
    RETURN_IF_ERROR(check.check_store());
    return records->read_record(mount_key).map([](const auto& text) { return text.value_or(""); });
  };
  mount_check.emplace(
      MountRecord{read_mounts, std::bind_front(&StoreBackend::replace_record, records.get(), mount_key),
                  fmt::format("remove {}/{}/{}", records->get_location(), kStoreStateDirectory, mount_key)});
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
  const TerminationGuard guard([&] { finish_publications([&] { return loop.stop_publications(); }); });
  if (options.file_ids.empty()) {
    if (is_unknown_tenant(*store, *options.tenant, probe_store))
      fmt::print(stderr, "crossflow: note: tenant {} has no release log yet; check its spelling\n", *options.tenant);
    RETURN_IF_ERROR(follow_log(loop, options.should_follow));
  } else {
    RETURN_IF_ERROR(loop.deliver_named_files(options.file_ids, options.should_repeat));
  }
  return reporter.get_outcome();
}

}  // namespace crossflow
