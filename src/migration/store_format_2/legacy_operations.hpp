// Converts the first store's records that no journal holds: deliveries, commands, policy, telemetry and entitlements.
#pragma once

#include "ground/database/database.hpp"
#include "migration/store_format_2/legacy_ledger.hpp"

namespace crossflow {

/// Takes an insertion that changes nothing if its row exists.
using StatementSink = std::function<Result<>(Statement)>;

/// Adds the rows of `documents` and `entitlements`.
Result<> convert_fleet_records(const LegacyStore& first_store, const StatementSink& add_statement);

/// Returns the tenants whose delivery has ever been started.
Result<std::set<std::string>> list_delivery_tenants(const LegacyStore& first_store);

/// Converts the delivery records of one tenant. It omits the files without a sequence number.
class DeliveryConverter {
 public:
  virtual ~DeliveryConverter() = default;

  virtual Result<> add_files(std::span<const LegacyFile> files) = 0;
  virtual Result<> finish_conversion() = 0;
};

/// Passes the rows that continue the delivery of `tenant` to `add_statement`. `stores` must outlive the result.
Result<std::unique_ptr<DeliveryConverter>> start_delivery_conversion(std::span<const LegacyStore> stores,
                                                                     const std::string& tenant,
                                                                     const legacy_log::Index& log_index,
                                                                     StatementSink add_statement);

/// Returns an index that has only its summaries.
Result<legacy_log::Index> read_log_summaries(std::span<const LegacyStore> stores, const std::string& tenant);

/// Writes the records from which convert_legacy_cursor() reads the old log entry of each sequence number.
class LogIndexWriter {
 public:
  Result<> add_files(std::span<const LegacyFile> files);
  /// `index` lacks only its page count.
  Result<> write_records(BlobStore& first_store, const std::string& tenant, legacy_log::Index index);

 private:
  TemporaryMap entries_;  // From the page and the offset of a sequence number to its store, chain and entry.
  std::int64_t page_count_ = 0;
};

}  // namespace crossflow
