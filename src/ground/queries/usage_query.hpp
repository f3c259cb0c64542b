// The totals of `usage`, and the tenants' entitlements, in a catalog.
#pragma once

#include "ground/queries/entitlement_groups.hpp"
#include "ground/queries/release_query.hpp"
#include "ground/queries/usage_output.hpp"

namespace crossflow {

/// A null `tenant` selects all. Omits the releases that have become unresolved or lost.
Result<UsageReport> query_usage(const CatalogReader& catalog, const std::optional<std::string>& tenant, Period period,
                                bool includes_entitlements);

/// Collects one process's samples until they are written. It is not thread-safe.
class EntitlementWriter {
 public:
  /// `nonce` must differ between the processes of one node.
  EntitlementWriter(std::string node_name, std::uint64_t nonce) : node_name_(std::move(node_name)), nonce_(nonce) {}

  /// `sample` has the bytes since the previous one.
  void add_sample(const EntitlementSample& sample, WallTime time);
  /// After a failure, the next call repeats the write.
  Result<> write_samples(Database& database);

 private:
  const std::string node_name_;
  std::uint64_t nonce_;  // Of the current slot. A clock that returns to a slot starts another row.
  std::uint32_t slot_number_ = 0;
  EntitlementGroups groups_;
  std::map<std::uint64_t, Statement> unwritten_rows_;  // By nonce.
};

}  // namespace crossflow
