// Takes one release through the states of DeliveryState. Each step is recorded before the next becomes visible, so a
// crash repeats only the last one.
//
// Publishing consumes a staged copy, so a file never arrives twice. If an interrupted publication has left neither the
// copy, nor the file, nor a tombstone, only the tenant knows whether it has had the file.
#pragma once

#include <atomic>

#include "ground/delivery/delivery_table.hpp"
#include "ground/delivery/path_selector.hpp"

namespace crossflow {

/// Where a tenant's files and events go.
struct DeliveryTargets {
  Destination* destination = nullptr;
  /// As Webhook::send_event(). May be empty.
  std::function<Result<>(std::string_view type, std::string_view subject, WallTime time, std::string_view data)>
      send_event;
};

/// Blocking and thread-safe. The referenced objects must outlive it.
class FileDelivery {
 public:
  /// The record of a publication is retried for `record_timeout`, because no other process could know of it.
  FileDelivery(DeliveryTable& table, StoreSet& stores, const DeliveryTargets& targets, Duration record_timeout)
      : table_(table), stores_(stores), targets_(targets), record_timeout_(record_timeout) {}

  /// Returns the file's location, or nullopt if it needs no delivery or another process has taken it over.
  Result<std::optional<std::string>> deliver_file(DeliveryRow& delivery);
  /// Discards the copy that is in progress, if it is in this destination.
  Result<> discard_copy(const DeliveryCopy& copy) const;
  /// Discards the copies and tombstones of ended deliveries, which killed processes have left. Needs a destination.
  Result<> discard_stale_copies(const CatalogReader& reader) const;
  /// Lets no further publication start. Fails until the running ones are recorded.
  Result<> stop_publications();

 private:
  // These return false if another process has changed the row.
  Result<bool> copy_file(DeliveryRow& delivery);
  Result<bool> stage_copy(DeliveryRow& delivery, const std::string& path, File& content);
  /// Leaves the state Published, or Waiting if the copy is refused.
  Result<bool> publish_copy(DeliveryRow& delivery);
  Result<bool> record_publication(DeliveryRow& delivery);

  /// Looks for the result of a delivery that a restored catalog has lost, at the paths that precede `free_path`. That
  /// is an error if the store lacks the file, or if no path is free.
  Result<std::optional<DeliveryCopy>> find_earlier_copy(const DeliveryRow& delivery,
                                                        const Result<PathReservation>& free_path) const;

  DeliveryTable& table_;
  StoreSet& stores_;
  const DeliveryTargets& targets_;
  const Duration record_timeout_;
  PathSelector paths_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<int> publication_count_ = 0;
};

}  // namespace crossflow
