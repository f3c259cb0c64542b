// Follows a tenant's release log. A release that fails moves to a retry queue in the store, so it delays no later one.
#include <nlohmann/json.hpp>
#include <thread>

#include "base/json_text.hpp"
#include "base/timestamp.hpp"
#include "crypto/secure_random.hpp"
#include "releases/release_feed.hpp"
#include "releases/release_selection.hpp"
#include "releases/tenant_delivery.hpp"
#include "storage/s3/s3_settings.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 32;
constexpr std::size_t kRetryBatchSize = 256;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 1min;

class DeliveryLoop {
 public:
  DeliveryLoop(const ReleaseOptions& options, DeliveryStore& store, StoreBackend& records, TenantDelivery& delivery)
      : options_(options), store_(store), records_(records), delivery_(delivery) {}

  Result<> deliver_named_files() {
    for (const std::string& file_id : options_.file_ids) {
      RETURN_IF_ERROR(read_published_record(store_, {*options_.tenant, file_id}));
      if (options_.should_repeat) RETURN_IF_ERROR(delivery_.forget_delivery(file_id));
    }
    RETURN_IF_ERROR(retry_files(options_.file_ids));
    return get_outcome();
  }

  Result<> follow_log() {
    ASSIGN_OR_RETURN(saved_cursor_, records_.read_record(cursor_key_));
    for (std::string last_warning;;) {
      const Result<bool> has_more = run_step();
      if (!has_more) feed_.reset();  // It may have advanced past releases that are not queued.
      if (has_more == true) continue;
      if (!options_.should_follow)
        return has_more.and_then([&](bool) { return feed_->check_completeness(); }).and_then([&] {
          return get_outcome();
        });
      warn_about_retry(has_more.map([](bool) {}), last_warning);
      std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
    }
  }

 private:
  /// Returns whether more work is due at once.
  Result<bool> run_step() {
    RETURN_IF_ERROR(advance_retries());
    if (!feed_) {
      ASSIGN_OR_RETURN(feed_, ReleaseFeed::open(options_, saved_cursor_.value_or("")));
    }
    ASSIGN_OR_RETURN(const auto releases, feed_->read_releases());
    RETURN_IF_ERROR(deliver_batch(releases, /*are_queued=*/false));
    if (std::string cursor = feed_->encode_cursor(); cursor != saved_cursor_) {
      RETURN_IF_ERROR(records_.replace_record(cursor_key_, cursor));
      saved_cursor_ = std::move(cursor);
    }
    return !releases.empty() || (!retried_ids_.empty() && retry_time_ == TimePoint::min());
  }

  Result<> advance_retries() {
    if (TimePoint::clock::now() < retry_time_) return {};
    if (retried_ids_.empty()) {
      ASSIGN_OR_RETURN(retried_ids_, records_.list_entries(queue_directory_));
    }
    const std::size_t count = std::min(retried_ids_.size(), kRetryBatchSize);
    const std::size_t previous_failure_count = failure_count_;
    RETURN_IF_ERROR(retry_files(std::span(retried_ids_).last(count)));
    retried_ids_.resize(retried_ids_.size() - count);
    const bool have_all_failed = count > 0 && failure_count_ - previous_failure_count == count;
    retry_delay_ = have_all_failed ? std::min(2 * retry_delay_, kMaxRetryDelay) : kMinRetryDelay;
    if (!retried_ids_.empty() && (!have_all_failed || !options_.should_follow)) {
      retry_time_ = TimePoint::min();
    } else {
      retry_time_ = options_.should_follow ? TimePoint::clock::now() + retry_delay_ : TimePoint::max();
    }
    return {};
  }

  Result<> retry_files(std::span<const std::string> file_ids) {
    std::vector<LedgerRecord> releases(file_ids.size());
    const BatchResults results = run_in_parallel(file_ids.size(), [&](std::size_t index) -> Result<> {
      ASSIGN_OR_RETURN(releases[index], read_published_record(store_, {*options_.tenant, file_ids[index]}));
      return {};
    });
    for (std::size_t index = 0; index < file_ids.size(); ++index) {
      if (!results[index]) report_failure(file_ids[index], results[index].error());
    }
    std::erase_if(releases, [](const LedgerRecord& record) { return !record.release; });
    return deliver_batch(releases, /*are_queued=*/true);
  }

  /// On success, each release is delivered or is in the retry queue.
  Result<> deliver_batch(const std::vector<LedgerRecord>& releases, bool are_queued) {
    const auto deliver_file = [&](std::size_t index) -> Result<> {
      auto location = delivery_.deliver_release(releases[index]);
      // A concurrent file has taken the name.
      if (!location && location.error().code == ErrorCode::AlreadyExists)
        location = delivery_.deliver_release(releases[index]);
      RETURN_IF_ERROR(location);
      if (*location)
        print_line(encode_located_record(releases[index], **location),
                   fmt::format("delivered {} to {}\n", releases[index].key.file.file_id, **location));
      return {};
    };
    BatchResults results = run_in_parallel(releases.size(), deliver_file, kConcurrentFileCount);
    std::map<Product, Result<>> product_results;
    results.apply_step([&](std::size_t index) -> Result<> {
      const std::optional<Product> product = find_product(*releases[index].release);
      if (product && !product_results.contains(*product)) product_results[*product] = complete_product(*product);
      return product ? product_results[*product] : Result<>();
    });

    std::vector<StoreRecord> failed_entries;
    std::vector<std::string> finished_keys;
    for (std::size_t index = 0; index < releases.size(); ++index) {
      const std::string& file_id = releases[index].key.file.file_id;
      const std::string key = queue_directory_ + "/" + file_id;
      if (results[index] && are_queued) finished_keys.push_back(key);
      if (results[index]) continue;
      report_failure(file_id, results[index].error());
      failed_entries.push_back({key, ""});
    }
    const BatchResults created = records_.create_records(failed_entries);
    for (std::size_t index = 0; index < failed_entries.size(); ++index)
      RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
    if (!failed_entries.empty()) RETURN_IF_ERROR(records_.sync_records(queue_directory_));
    return records_.remove_records(finished_keys);
  }

  Result<> complete_product(const Product& product) {
    ASSIGN_OR_RETURN(const bool is_completed, delivery_.complete_product(product));
    const nlohmann::json json{{"tenant", *options_.tenant}, {"product", product.id}, {"state", "completed"}};
    if (is_completed) print_line(dump_json(json) + "\n", fmt::format("completed product {}\n", product.id));
    return {};
  }

  void print_line(const std::string& json, const std::string& text) const {
    std::fputs((options_.is_json ? json : text).c_str(), stdout);
    std::fflush(stdout);
  }

  void report_failure(const std::string& file_id, const Error& error) {
    ++failure_count_;
    fmt::print(stderr, "crossflow: warning: cannot deliver {}/{} yet: {}\n", *options_.tenant, file_id, error.message);
  }

  [[nodiscard]] Result<> get_outcome() const {
    if (failure_count_ == 0) return {};
    return make_error(ErrorCode::Io, "{} releases are not delivered; the next run tries them again", failure_count_);
  }

  const ReleaseOptions& options_;
  DeliveryStore& store_;
  StoreBackend& records_;
  TenantDelivery& delivery_;
  const std::string cursor_key_ = "delivery-cursors/" + *options_.tenant;
  const std::string queue_directory_ = "delivery-retries/" + *options_.tenant;
  std::optional<ReleaseFeed> feed_;
  std::optional<std::string> saved_cursor_;
  std::vector<std::string> retried_ids_;  // What remains of one pass over the queue.
  TimePoint retry_time_ = TimePoint::min();
  Duration retry_delay_ = kMinRetryDelay;
  std::size_t failure_count_ = 0;
};

Result<std::unique_ptr<Destination>> make_destination(const ReleaseOptions& options) {
  if (!options.destination) return nullptr;
  const std::string& location = *options.destination;
  if (location.starts_with(kS3Scheme)) return make_s3_destination(location, options.aws_profile);
  if (!location.empty() && location.find("://") == std::string::npos) return make_directory_destination(location);
  return make_error(ErrorCode::InvalidArgument, "--to is {:?}, expected a directory or s3://BUCKET[/PREFIX]", location);
}

/// Returns the time of --since, or that of the tenant's first run if it is earlier. An age such as 1h would otherwise
/// advance with each restart, and skip the releases of a longer outage.
Result<std::string> select_start_time(const ReleaseOptions& options, StoreBackend& records) {
  ASSIGN_OR_RETURN(const auto option_time, parse_time_option("--since", options.start_time));
  const WallTime start_time = option_time.value_or(WallTime());
  const std::string key = "delivery-starts/" + *options.tenant;
  ASSIGN_OR_RETURN(const std::string text, records.elect_record(key, format_timestamp(start_time)));
  RETURN_IF_ERROR(records.sync_records(get_parent_path(key)));
  ASSIGN_OR_RETURN(const auto first_start_time, parse_time_option("the store's record " + key, text));
  return format_timestamp(std::min(start_time, first_start_time.value_or(start_time)));
}

}  // namespace

Result<> deliver_releases(const ReleaseOptions& options) {
  if (!options.tenant || (!options.destination && !options.webhook_url))
    return make_error(ErrorCode::InvalidArgument, "give --tenant, and --to or --webhook or both");
  RETURN_IF_ERROR(ReleaseFeed::open(options, /*cursor=*/""));  // A follower would retry a wrong option.
  ASSIGN_OR_RETURN(const auto destination, make_destination(options));
  ASSIGN_OR_RETURN(const auto webhook,
                   options.webhook_url ? Webhook::open(*options.webhook_url, options.webhook_secret_path) : nullptr);
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const auto records, open_store_backend(options.stores[0], {.seed = draw_secure_seed()}));
  TenantDelivery delivery(*options.tenant, *store, *records, destination.get(), webhook.get());
  if (!options.file_ids.empty()) return DeliveryLoop(options, *store, *records, delivery).deliver_named_files();
  ASSIGN_OR_RETURN(const auto chain_names, records->list_entries(fmt::format("{}/{}", kLogChainArea, *options.tenant)));
  if (chain_names.empty())
    fmt::print(stderr, "crossflow: note: tenant {} has no release log yet; check its spelling\n", *options.tenant);
  ReleaseOptions log_options = options;
  ASSIGN_OR_RETURN(log_options.start_time, select_start_time(options, *records));
  return DeliveryLoop(log_options, *store, *records, delivery).follow_log();
}

}  // namespace crossflow
