#include "ground/delivery/catalog_commands.hpp"

#include <sys/resource.h>

#include <filesystem>
#include <thread>

#include "base/naming/s3_scheme.hpp"
#include "ground/delivery/delivery_command.hpp"
#include "ground/delivery/delivery_scheduler.hpp"
#include "ground/delivery/termination_guard.hpp"
#include "ground/destinations/mount_check.hpp"
#include "ground/queries/release_output.hpp"

namespace crossflow {
namespace {

constexpr Duration kIdleInterval = 100ms;
constexpr Duration kStartRetryInterval = 1s;

/// At 30 ms a request, 1,000 files a second keep 300 threads waiting. A directory needs them only to share syncs.
std::size_t select_thread_count(const ReleaseOptions& options, const CatalogReader& reader) {
  constexpr rlim_t kDescriptorsPerThread = 16;  // With those of the lanes for larger files and retries.
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  const auto& locations = reader.get_store_locations();
  const bool has_bucket =
      options.destination.value_or("").starts_with(kS3Scheme) ||
      std::ranges::any_of(locations, [](const auto& entry) { return entry.second.starts_with(kS3Scheme); });
  return std::clamp<rlim_t>(limit.rlim_cur / kDescriptorsPerThread / locations.size(), 1, has_bucket ? 384 : 32);
}

Result<SchedulerSettings> make_settings(const ReleaseOptions& options, DeliveryReporter& reporter) {
  SchedulerSettings settings{.report_delivery = std::bind_front(&DeliveryReporter::report_delivery, &reporter),
                             .report_product = std::bind_front(&DeliveryReporter::report_product, &reporter),
                             .report_failure = std::bind_front(&DeliveryReporter::report_failure, &reporter),
                             .repeats_failures = options.should_follow,
                             .follows_log = options.file_ids.empty(),
                             .record_timeout = options.should_follow ? Duration::max() : 10s};
  ASSIGN_OR_RETURN(settings.product_timeout, parse_age_option("--product-timeout", options.product_timeout));
  if (options.content_retention) {
    ASSIGN_OR_RETURN(settings.content_retention, parse_age_option("--remove-after", *options.content_retention));
  }
  return settings;
}

MountRecord make_mount_record(Database& database, const std::string& tenant) {
  const std::string name = "delivery-mounts/" + tenant;
  const auto read_text = [&database, name]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT body FROM documents WHERE name = $1", {name}}));
    return rows.empty() ? "" : std::string(as_string_view(rows[0][0].get_bytes()));
  };
  const auto write_text = [&database, name](const std::string& text) -> Result<> {
    RETURN_IF_ERROR(
        database.run_write({{"INSERT INTO documents VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET body = $2",
                             {name, as_byte_view(text)}}}));
    return {};
  };
  return {read_text, write_text, "run the command once with --forget-mounts"};
}

/// Continues after an error of one file, and returns the first.
Result<> process_named_files(DeliveryScheduler& scheduler, const ReleaseOptions& options, DeliveryReporter& reporter) {
  const std::set unique_ids(options.file_ids.begin(), options.file_ids.end());
  const std::vector file_ids(unique_ids.begin(), unique_ids.end());
  return run_in_parallel(file_ids.size(),
                         [&](std::size_t index) {
                           Result<> result = options.should_abandon
                                                 ? scheduler.abandon_named_file(file_ids[index])
                                                 : scheduler.deliver_named_file(file_ids[index], options.should_repeat);
                           if (!result && file_ids.size() > 1)
                             reporter.report_failure("", file_ids[index], result.error());
                           return result;
                         })
      .get_first_failure();
}

Result<> run_scheduler(DeliveryScheduler& scheduler, OpenCatalog& catalog, bool should_follow) {
  for (std::string last_warning;; scheduler.wait_for_work(kIdleInterval)) {
    RETURN_IF_ERROR(ignore_error(ErrorCode::Unavailable, catalog.get_supersession()));
    const Result<bool> has_work = scheduler.run_step(TimePoint::clock::now(), WallTime::clock::now());
    if (!should_follow && has_work != true) return has_work.map([](bool) {});
    warn_about_retry(has_work.map([](bool) {}), last_warning);
  }
}

/// With --follow, it returns only an error of its start, or of a catalog that another has replaced.
Result<> run_deliveries(const CatalogAddress& address, const ReleaseOptions& options) {
  RETURN_IF_ERROR(validate_delivery_options(options));
  DeliveryReporter reporter(options);
  ASSIGN_OR_RETURN(SchedulerSettings settings, make_settings(options, reporter));
  ASSIGN_OR_RETURN(const auto start_time, parse_time_option("--since", options.start_time));
  ASSIGN_OR_RETURN(const auto catalog, OpenCatalog::open(address, DatabaseAccess::Write));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  if (options.should_follow) catalog->start_monitor(address);
  settings.thread_count = select_thread_count(options, reader);
  DeliveryTable table(*catalog, *options.tenant);

  const MountRecord mount_record = make_mount_record(*catalog->database, *options.tenant);
  if (options.should_forget_mounts) RETURN_IF_ERROR(mount_record.write_text(""));
  MountCheck mount_check(mount_record);
  const auto record_refusal = [&](const Error& refusal) {
    if (settings.follows_log) std::ignore = table.register_refusal();
    return refusal;
  };
  ASSIGN_OR_RETURN(const auto destination,
                   open_destination(options, std::bind_front(&MountCheck::check_directory, &mount_check),
                                    reader.get_store_locations().begin()->second)
                       .map_error(record_refusal));
  ASSIGN_OR_RETURN(const auto webhook, open_webhook(options).map_error(record_refusal));
  // The volume may be unmounted before the first copy. Each copy repeats the check, and reports its error.
  std::error_code error;
  const std::string directory = std::filesystem::canonical(options.destination.value_or(""), error);
  if (!error) std::ignore = mount_check.check_directory(directory);
  if (settings.follows_log) {
    RETURN_IF_ERROR(table.register_start(start_time));
    ASSIGN_OR_RETURN(const auto tenants, reader.select_tenants(std::nullopt));
    if (!std::ranges::binary_search(tenants, *options.tenant))
      fmt::print(stderr, "crossflow: note: tenant {} has no release yet; check its spelling\n", *options.tenant);
  }

  DeliveryTargets targets{destination.get()};
  if (webhook) targets.send_event = std::bind_front(&Webhook::send_event, webhook.get());
  DeliveryScheduler scheduler(*catalog, table, std::move(targets), std::move(settings));
  const TerminationGuard guard([&] { finish_publications([&] { return scheduler.stop_publications(); }); });
  const Result<> named_result = process_named_files(scheduler, options, reporter);
  if (!options.should_abandon) RETURN_IF_ERROR(run_scheduler(scheduler, *catalog, options.should_follow));
  return named_result.and_then([&] { return reporter.get_outcome(); });
}

}  // namespace

Result<> run_deliver_command(const CatalogAddress& address, const ReleaseOptions& options) {
  for (std::string last_warning;; std::this_thread::sleep_for(kStartRetryInterval)) {
    Result<> result = run_deliveries(address, options);
    if (result || !options.should_follow || result.error().code != ErrorCode::Unavailable) return result;
    warn_about_retry(result, last_warning);
  }
}

Result<> run_backlog_command(const CatalogAddress& address, const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const auto catalog, OpenCatalog::open(address, DatabaseAccess::Read));
  ASSIGN_OR_RETURN(const CatalogReader reader, catalog->start_query());
  ASSIGN_OR_RETURN(const auto backlogs, read_backlogs(reader, options.tenant, WallTime::clock::now()));
  print_backlogs(backlogs, options);
  return {};
}

}  // namespace crossflow
