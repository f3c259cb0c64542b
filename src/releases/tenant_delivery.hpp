// Delivers single releases to a tenant's destination and webhook. docs/tenant-delivery.md has the order of writes.
#pragma once

#include "releases/destination.hpp"
#include "releases/webhook.hpp"
#include "storage/store/store_backend.hpp"

namespace crossflow {

/// The exclusive record that selects the one copy of a file that may be published, in whichever destination.
struct CopyRecord {
  std::string destination;
  std::string path;
  std::string handle;

  bool operator==(const CopyRecord&) const = default;
};

std::string encode_copy_record(const CopyRecord& record);
Result<CopyRecord> parse_copy_record(std::string_view text);

struct Product {
  std::string id;
  std::size_t file_count = 0;

  auto operator<=>(const Product&) const = default;
};

std::optional<Product> find_product(const ReleaseInfo& release);

/// Blocking and thread-safe. Each call is idempotent, also across processes, because all state is in `records`.
class TenantDelivery {
 public:
  /// `destination` and `webhook` may be null.
  TenantDelivery(std::string tenant, DeliveryStore& store, StoreBackend& records, Destination* destination,
                 Webhook* webhook)
      : tenant_(std::move(tenant)), store_(store), records_(records), destination_(destination), webhook_(webhook) {}

  /// Returns the file's location if this call has finished the delivery.
  Result<std::optional<std::string>> deliver_release(const LedgerRecord& record);
  /// Sends the product's event if all of its files are delivered. Returns whether this call has done so.
  Result<bool> complete_product(const Product& product);
  /// Lets deliver_release() copy and announce the file again.
  Result<> forget_delivery(const std::string& file_id);

 private:
  /// Returns the location of the copy.
  Result<std::string> copy_release(const LedgerRecord& record);
  Result<CopyRecord> elect_copy(const LedgerRecord& record);
  Result<std::string> select_path(const LedgerRecord& record);
  [[nodiscard]] std::string get_key(const std::string& id, std::string_view kind) const;

  const std::string tenant_;
  DeliveryStore& store_;
  StoreBackend& records_;
  Destination* const destination_;
  Webhook* const webhook_;
};

}  // namespace crossflow
