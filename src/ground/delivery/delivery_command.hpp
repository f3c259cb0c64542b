// The parts of `releases deliver` that face the operator: its options, its output and its termination.
#pragma once

#include <atomic>

#include "ground/destinations/destination.hpp"
#include "ground/destinations/webhook.hpp"
#include "ground/queries/release_options.hpp"

namespace crossflow {

Result<> validate_delivery_options(const ReleaseOptions& options);
/// Returns null without --to. What root stages in a directory belongs to the owner of `store_location`.
Result<std::unique_ptr<Destination>> open_destination(const ReleaseOptions& options, DirectoryCheck check_directory,
                                                      const std::string& store_location);
/// Returns null without --webhook.
Result<std::unique_ptr<Webhook>> open_webhook(const ReleaseOptions& options);
/// Repeats `stop_publications` until it succeeds, for up to a minute.
void finish_publications(const std::function<Result<>()>& stop_publications);

/// Thread-safe.
class DeliveryReporter {
 public:
  /// `options` must outlive the reporter.
  explicit DeliveryReporter(const ReleaseOptions& options) : options_(options) {}

  void report_delivery(const LedgerRecord& record, const std::string& location) const;
  void report_product(const std::string& product, std::string_view state) const;
  /// `step` is empty for the delivery itself. `subject` is a file ID or a product.
  void report_failure(std::string_view step, const std::string& subject, const Error& error);
  /// Fails if a failure was reported.
  [[nodiscard]] Result<> get_outcome() const;

 private:
  const ReleaseOptions& options_;
  std::atomic<std::size_t> failure_count_ = 0;
};

}  // namespace crossflow
