// Tells a tenant that all files of a product are delivered, or that the others are overdue.
#pragma once

#include "ground/delivery/products.hpp"
#include "ground/releases/tenant_delivery.hpp"

namespace crossflow {

/// Blocking. Each call is idempotent, and returns whether it has announced the product.
class ProductEvents {
 public:
  explicit ProductEvents(const DeliveryContext& context) : context_(context) {}

  /// Sends product.completed once the largest file count that a member states is reached.
  Result<bool> complete_product(const Product& product);
  /// Sends product.incomplete unless the product is complete or has a release after `time`.
  Result<bool> report_incomplete_product(const Product& product, WallTime time);
  /// Removes the records of a complete product, unless the retry of a member would create its record again.
  Result<> expire_records(const Product& product,
                          const std::function<Result<bool>(const std::string& file_id)>& awaits_retry);

 private:
  struct Members {
    Product product;
    std::vector<std::string> file_ids;
    WallTime last_release_time;
    std::size_t distinct_count = 0;  // A file and its replacements count once.
    bool has_only_replacements = false;
  };

  /// Updates members_, which has no file if the product is complete or has fewer than `min_file_count`.
  Result<> read_members(const Product& product, std::size_t min_file_count);
  /// Returns whether a member has arrived outside `directory`, as under a fallback name.
  Result<bool> has_member_outside(const std::string& directory);
  Result<bool> announce_members(const std::string& state);

  const DeliveryContext& context_;
  Members members_;
  std::string retried_file_id_;  // The member that has last prevented an expiry.
};

}  // namespace crossflow
