#include "ground/delivery/delivery_command.hpp"

#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/json_text.hpp"
#include "base/naming/s3_scheme.hpp"
#include "ground/queries/release_output.hpp"

namespace crossflow {
namespace {

/// Below the 90 s after which systemd kills a service.
constexpr Duration kStopTimeout = 1min;
/// A run without --follow has no later pass for the events that a webhook's pause holds back.
constexpr Duration kMaxWebhookWait = 30s;

/// That user's service has to finish or discard the copies that root has staged.
std::optional<uid_t> find_store_owner(const std::string& location) {
  struct stat status{};
  if (::stat(fmt::format("{}/{}", location, kStoreStateDirectory).c_str(), &status) != 0) return std::nullopt;
  return status.st_uid;
}

void print_line(const std::string& line) {
  std::fputs(line.c_str(), stdout);
  std::fflush(stdout);
}

}  // namespace

Result<> validate_delivery_options(const ReleaseOptions& options) {
  if (!options.tenant || (!options.destination && !options.webhook_url && !options.should_abandon))
    return make_error(ErrorCode::InvalidArgument, "give --tenant, and --to or --webhook or both");
  return validate_tenant_name(*options.tenant);
}

Result<std::unique_ptr<Destination>> open_destination(const ReleaseOptions& options, DirectoryCheck check_directory,
                                                      const std::string& store_location) {
  if (!options.destination) return nullptr;
  const std::string& location = *options.destination;
  const bool is_bucket = location.starts_with(kS3Scheme);
  if (!is_bucket && (location.empty() || location.find("://") != std::string::npos))
    return make_error(ErrorCode::InvalidArgument, "--to is {:?}, expected a directory or s3://BUCKET[/PREFIX]",
                      location);
  ASSIGN_OR_RETURN(auto destination, is_bucket ? make_s3_destination(location, options.aws_profile)
                                               : make_directory_destination(location, std::move(check_directory),
                                                                            find_store_owner(store_location)));
  RETURN_IF_ERROR(validate_utf8("--to", destination->get_location()));  // The events are JSON.
  return destination;
}

Result<std::unique_ptr<Webhook>> open_webhook(const ReleaseOptions& options) {
  if (!options.webhook_url) return nullptr;
  ASSIGN_OR_RETURN(auto webhook, Webhook::open(*options.webhook_url, options.webhook_secret_path));
  if (!options.should_follow) webhook->allow_waiting(kMaxWebhookWait);
  return webhook;
}

void finish_publications(const std::function<Result<>()>& stop_publications) {
  const TimePoint deadline = TimePoint::clock::now() + kStopTimeout;
  for (std::string last_warning; TimePoint::clock::now() < deadline; std::this_thread::sleep_for(200ms)) {
    const Result<> result = stop_publications();
    if (result) return;
    warn_about_retry(result, last_warning);
  }
}

void DeliveryReporter::report_delivery(const LedgerRecord& record, const std::string& location) const {
  print_line(options_.is_json ? encode_located_record(record, location)
                              : fmt::format("delivered {} to {}\n", record.key.file.file_id, location));
}

void DeliveryReporter::report_product(const std::string& product, std::string_view state) const {
  const nlohmann::json json{{"tenant", *options_.tenant}, {"product", product}, {"state", state}};
  print_line(options_.is_json ? dump_json(json) + "\n" : fmt::format("{} product {}\n", state, product));
}

void DeliveryReporter::report_failure(std::string_view step, const std::string& subject, const Error& error) {
  ++failure_count_;
  const std::string action = step.empty() ? "deliver" : fmt::format("finish the {} step of", step);
  fmt::print(stderr, "crossflow: warning: cannot {} {}/{} yet: {}\n", action, *options_.tenant, subject, error.message);
}

Result<> DeliveryReporter::get_outcome() const {
  if (failure_count_ == 0) return {};
  return make_error(ErrorCode::Io, "the delivery of {} releases is not finished; the next run tries them again",
                    failure_count_.load());
}

}  // namespace crossflow
