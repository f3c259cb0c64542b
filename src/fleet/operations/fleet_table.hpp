// A ground node's copy of the newest telemetry of every node.
#pragma once

#include <map>
#include <memory>

#include "base/naming/names.hpp"
#include "fleet/commands/command_runner.hpp"
#include "fleet/operations/entitlement_sampler.hpp"
#include "fleet/telemetry/telemetry.pb.h"

namespace crossflow {

/// The messages are immutable, so a copy is cheap and another thread can format it.
struct NodeTelemetry {
  std::string name;
  std::shared_ptr<const telemetry::Summary> summary = std::make_shared<telemetry::Summary>();
  TimePoint summary_time = TimePoint::min();
  std::shared_ptr<const telemetry::Details> details = std::make_shared<telemetry::Details>();
  TimePoint details_time = TimePoint::min();
  /// When the next summary is overdue. It follows the observed interval, which is longer behind a thin link.
  TimePoint stale_time = TimePoint::min();
  bool has_recorded_files = false;  ///< The catalog has the files that `details` omit.
};

/// Since the start of this ground node.
struct TenantCounters {
  double entitled_bytes = 0;
  std::uint64_t sent_bytes = 0;
};

struct FleetSnapshot {
  std::vector<NodeTelemetry> nodes;  ///< Ordered by name.
  TimePoint time;
  std::map<std::string, TenantCounters> tenant_counters;
};

/// Returns a StoredTelemetry.
Bytes encode_fleet_table(const FleetSnapshot& snapshot, const WallClock& clock);

/// Runs on the node's thread. The table is stored from time to time, so that a satellite that is cut off stays visible,
/// and can be given commands, after a restart of the ground node.
class FleetTable final : public OperationsEndpoint {
 public:
  /// Receives the nodes that have the file, each with only the matching transfers as its details.
  using SearchCallback = std::function<void(Result<FleetSnapshot>)>;

  /// Blocks while it loads the stored table. `wall_clock` must outlive the table.
  FleetTable(OperationsEnvironment environment, const WallClock& wall_clock, TimePoint now);

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

  /// Adds the nodes of a result of encode_fleet_table() that have no report here. Ignores damaged input.
  void add_stored_reports(ByteView encoded, TimePoint now);
  /// Returns the bytes to which its share has entitled each tenant since the previous call. Call it periodically.
  EntitlementSample sample_entitlements(TimePoint now);
  /// Omits the nodes whose key is revoked.
  [[nodiscard]] FleetSnapshot get_snapshot(TimePoint now) const;
  /// Asks all satellites unless recent telemetry lists the file. An empty tenant selects all tenants.
  void find_transfers(const FileKey& key, Duration timeout, SearchCallback callback, TimePoint now);
  /// Asks all satellites for the files in their spools that have `text` in their file ID, name or product. Returns only
  /// the answers.
  void search_transfers(const std::string& tenant, const std::string& text, Duration timeout, SearchCallback callback,
                        TimePoint now);
  /// A report with a revoked ID stays visible while `has_rotated_key` is true for its node's name.
  void set_rotation_check(std::function<bool(const std::string&)> has_rotated_key) {
    has_rotated_key_ = std::move(has_rotated_key);
  }

 private:
  struct Entry {
    NodeTelemetry telemetry;
    Duration last_interval{};
    std::map<std::string, std::uint64_t> sent_bytes;  // The latest reported value, by tenant.
  };
  struct Search {
    std::map<std::string, NodeTelemetry> matches;
    TimePoint end_time;
    SearchCallback callback;
    bool is_partial = false;
    std::string request;
    OptionalTime repeat_time;
  };

  /// Returns null if the table is full.
  Entry* find_or_add_entry(const std::string& name);
  void update_summary(const std::string& name, const std::string& payload, TimePoint creation_time, TimePoint now);
  TenantCounters* find_or_add_counters(const std::string& tenant);
  void count_sent_bytes(Entry& entry, const telemetry::Summary& summary, bool is_first_report);
  void update_details(const std::string& name, const std::string& payload, TimePoint creation_time);
  void start_search(const FileKey& key, Search search, TimePoint now);
  void send_search(Search& search, TimePoint now);
  void handle_search_answer(const OperationsMessage& message, TimePoint now);
  [[nodiscard]] bool is_revoked(const NodeTelemetry& node) const;
  void store_table(TimePoint now);

  OperationsEnvironment environment_;
  const WallClock& wall_clock_;
  std::function<bool(const std::string&)> has_rotated_key_;
  Random random_;
  std::map<std::string, Entry> entries_;
  std::map<std::uint64_t, Search> searches_;
  std::map<std::string, TenantCounters> tenant_counters_;
  EntitlementSampler entitlement_sampler_;
  OptionalTime store_time_;
  bool is_storing_ = false;
};

}  // namespace crossflow
