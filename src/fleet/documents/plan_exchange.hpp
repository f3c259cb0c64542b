// Spreads the newest contact plan between neighbors.
#pragma once

#include <map>

#include "base/core/port_map.hpp"
#include "base/core/random.hpp"
#include "base/core/serial_executor.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "fleet/documents/fleet_status.hpp"
#include "fleet/documents/plan_store.hpp"

namespace crossflow {

namespace fleet {
class ChunkRequest;
class PlanInventory;
}  // namespace fleet

/// Each node announces the chunks that it has, and requests each missing chunk from one neighbor, in random order. The
/// narrow uplinks then carry different parts of the plan at the same time, and a transfer resumes on any later link.
/// Memory holds one bitmap and a few chunks per neighbor.
class PlanExchange {
 public:
  /// Blocks while it loads the active plan. The referenced objects must outlive the exchange.
  PlanExchange(PlanStore store, Executor& executor, FleetTransport& transport, FleetErrors& errors, std::uint64_t seed);

  void add_port();
  void handle_session_change(PortIndex port, bool is_up);
  Result<> handle_inventory(PortIndex port, const fleet::PlanInventory& message);
  Result<> handle_request(PortIndex port, const fleet::ChunkRequest& message);
  void handle_chunk(ByteView document);
  void handle_revocation();
  /// See PolicyReplica::get_min_plan_version().
  void set_min_plan_version(std::uint64_t version) { min_plan_version_ = version; }
  /// The caller bounds the number of publications in progress.
  void publish_chunks(std::vector<Bytes> documents, PublishCallback callback);
  void read_chunk(std::uint32_t index, std::function<void(Result<Bytes>)> callback);

  /// Returns this node's contacts once after a plan has become active.
  std::optional<std::vector<PlannedContact>> poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }
  [[nodiscard]] PlanStatus get_status() const;
  [[nodiscard]] const StationCertificates& get_station_certificates() const { return station_certificates_; }
  /// Returns why the node cannot store the newest plan, or does not use a complete one, which it still forwards.
  [[nodiscard]] const std::optional<std::string>& get_refusal() const { return disk_error_ ? disk_error_ : refusal_; }

 private:
  struct ChunkRequest {
    PlanId plan;
    std::uint32_t index = 0;
    TimePoint expiry_time;  // Of a sent request.
  };

  struct Neighbor {
    PlanInventory inventory;  // Not signed, so it decides only what to request from this neighbor.
    bool needs_inventory = false;
    TimePoint next_inventory_time = TimePoint::min();
    std::vector<ChunkRequest> sent_requests;
    std::vector<ChunkRequest> received_requests;
    bool is_reading_chunk = false;
  };

  /// Runs `work` on the store, records its failure, copies the store's inventory, and passes the result on.
  template <typename Work, typename Completion>
  void submit_store_work(Work work, Completion completion);
  void set_inventory(PlanInventory inventory);
  void schedule_activation();
  void set_active_plan(ActivePlan active);
  void activate_complete_plan(TimePoint now);
  void send_inventory(PortIndex port, Neighbor& neighbor, TimePoint now);
  void serve_request(PortIndex port, Neighbor& neighbor);
  void update_requests(TimePoint now);
  [[nodiscard]] std::optional<std::uint32_t> choose_chunk(const Neighbor& neighbor);

  PlanStore store_;  // Used only by the jobs of `executor_`, after construction.
  SerialExecutor executor_;
  FleetTransport& transport_;
  FleetErrors& errors_;
  Random random_;
  PlanInventory inventory_;
  PortMap<Neighbor> neighbors_;  // The ports that have a session.
  std::size_t unstored_chunk_count_ = 0;
  bool is_scanning_ = false;
  bool is_activating_ = false;
  OptionalTime request_update_time_;
  OptionalTime activation_time_;  // Set while the inventory is a complete plan that is not active.
  OptionalTime wake_time_;
  std::optional<std::string> refusal_;
  std::optional<std::string> disk_error_;  // Of the latest chunk or activation.
  PlanId active_plan_;
  std::uint64_t min_plan_version_ = 0;
  std::size_t contact_count_ = 0;
  std::optional<std::vector<PlannedContact>> new_contacts_;
  StationCertificates station_certificates_;
};

}  // namespace crossflow
