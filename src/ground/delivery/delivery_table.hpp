// One tenant's rows of the tables `deliveries` and `delivery_tenants`.
#pragma once

#include "base/core/group_commit.hpp"
#include "ground/delivery/backlog.hpp"
#include "ground/queries/release_source.hpp"

namespace crossflow {

/// Files of different classes never wait for each other. A class has the sizes up to its entry, and the last the rest.
inline constexpr std::int64_t kSizeClassLimits[] = {1 << 20, 16 << 20, 1 << 30};

enum class DeliveryState : std::uint8_t {
  Waiting,    ///< A copy may have been started.
  Staged,     ///< The one copy that may be published is chosen.
  Published,  ///< Only the event is missing.
  Finished,
  Abandoned
};

struct DeliveryCopy {
  std::string destination;
  std::string path;
  std::string handle;

  [[nodiscard]] std::string get_location() const { return destination + "/" + path; }
};

struct DeliveryRow {
  ListedRelease release;
  std::int64_t sequence = 0;
  DeliveryState state = DeliveryState::Waiting;
  std::int64_t repetition_count = 0;
  DeliveryCopy copy;
  bool precedes_loss = false;  ///< The catalog may have lost an earlier delivery of it, as by a restore.
};

/// Blocking and thread-safe. Concurrent writes share a transaction.
class DeliveryTable {
 public:
  /// `catalog` must outlive the table.
  DeliveryTable(OpenCatalog& catalog, std::string tenant) : catalog_(catalog), tenant_(std::move(tenant)) {}

  /// Returns a query for the rows that `condition` selects among those of the tenant $1. Each row starts with
  /// ready_time and sequence, and is an argument of parse_delivery().
  static std::string make_query(std::string_view condition);
  static Result<DeliveryRow> parse_delivery(const CatalogReader& reader, const SqlRow& row);

  /// The first run's start time stays, unless a later one gives an earlier time before any release has been queued. An
  /// age such as 1h would otherwise advance with each restart.
  Result<> register_start(std::optional<WallTime> start_time);
  /// Makes the backlog show a tenant whose delivery cannot start.
  Result<> register_refusal();
  /// Queues a page of new releases. Returns false if there was none.
  Result<bool> enqueue_releases(const CatalogReader& reader);
  Result<std::optional<DeliveryRow>> find_delivery(const CatalogReader& reader, const std::string& file_id) const;
  Result<std::optional<DeliveryRow>> find_delivery(const CatalogReader& reader, std::int64_t sequence) const;
  /// Returns whether `delivery` is a watch's marker, and an earlier file that it covers waits for its delivery.
  Result<bool> has_waiting_covered_file(const CatalogReader& reader, const DeliveryRow& delivery) const;
  /// Gives the release of `file_id` a row unless it has one, and returns that.
  Result<DeliveryRow> enqueue_file(const CatalogReader& reader, const std::string& file_id);

  // These update `delivery` and its row. They return false, and change nothing, if another process has changed the row.
  /// With `ignores_handle`, a copy that another process has started since does not count as a change.
  Result<bool> set_state(DeliveryRow& delivery, DeliveryState state, DeliveryCopy copy, bool ignores_handle = false);
  /// `product_update` runs in the same transaction.
  Result<bool> finish_delivery(DeliveryRow& delivery, const std::string& location,
                               std::optional<Statement> product_update);
  /// Starts a new delivery, whose event has a new ID if `is_repetition`.
  Result<bool> restart_delivery(DeliveryRow& delivery, bool is_repetition);

  /// Moves the row from the queue `queue` to `next_queue`, which may be NULL.
  Result<> change_queue(const DeliveryRow& delivery, const char* queue, SqlValue next_queue);
  /// Also confirms the publication, so that the absence of the file makes it unresolved in no restored store.
  Result<> record_removal(const DeliveryRow& delivery);
  /// Returns the number of rows that the first statement has changed.
  Result<std::int64_t> run_write(Statements statements);
  [[nodiscard]] const std::string& get_tenant() const { return tenant_; }

 private:
  struct PendingWrite {
    Statements statements;
    std::int64_t changed_row_count = 0;
  };

  /// `assignments` may use `values` from $11 on.
  Result<bool> update_row(DeliveryRow& delivery, DeliveryState state, DeliveryCopy copy, bool ignores_handle,
                          std::string_view assignments, std::vector<SqlValue> values,
                          std::optional<Statement> companion = {});

  OpenCatalog& catalog_;
  const std::string tenant_;
  GroupCommit<PendingWrite*> group_commit_;
};

/// Returns the backlog of `tenant`, or else of each tenant whose delivery has ever been started.
Result<std::map<std::string, Backlog>> read_backlogs(const CatalogReader& reader,
                                                     const std::optional<std::string>& tenant, WallTime now);

}  // namespace crossflow
