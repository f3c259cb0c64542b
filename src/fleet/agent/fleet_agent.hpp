// A node's end of the fleet channel. It stores and forwards the operator's signed documents, and passes every other
// message to the router, the registry or the replica of the store checkpoints.
#pragma once

#include <memory>
#include <set>

#include "base/core/component_fault.hpp"
#include "base/core/policy.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "fleet/documents/fleet_status.hpp"

namespace crossflow {

class Credentials;
class Executor;
class FileSystem;
class NodeRegistry;
class OperationsRouter;
class PolicyReplica;
class StoreCheckpointReplica;
class StreamKeyReplica;

struct FleetAgentSettings {
  std::string directory;  ///< Created when the first document arrives.
  /// The published settings are applied on top of it.
  std::shared_ptr<const FleetPolicy> configured_policy;
  std::uint64_t seed = 0;  ///< Must differ at each start.
  std::size_t port_count = 0;
  std::string domain;
  std::string stream_key_directory = directory + "/stream-keys";
};

/// What the node must apply.
struct FleetChanges {
  std::shared_ptr<const FleetPolicy> policy;  ///< Null if unchanged.
  std::optional<std::vector<PlannedContact>> contacts;
  StationCertificates station_certificates;  ///< Set with `contacts`.
  bool has_new_revocations = false;   ///< The credentials already have them; the node ends the affected sessions.
  std::set<NodeId> retired_peer_ids;  ///< The node ends their sessions too.
};

/// Runs on the node's thread. A document that the disk lost or damaged comes from a neighbor again.
class FleetAgent {
 public:
  /// Blocks while it loads the stored documents, and passes their revocations to `credentials`. The first poll()
  /// returns the stored policy and contacts. The referenced objects must outlive the agent.
  FleetAgent(FleetAgentSettings settings, Credentials& credentials, FileSystem& file_system, Executor& executor,
             FleetTransport& transport);
  ~FleetAgent();

  void add_port();
  /// These two do not call the transport. `peer_role` is nullopt at the end of a session.
  void handle_session_change(PortIndex port, std::optional<Role> peer_role);
  void handle_message(PortIndex port, ByteView message);

  /// Publishes settings and revocations, all or none (see PolicyReplica::publish_documents). If only the write to disk
  /// fails, they stay published and the write is repeated.
  void publish_policy_documents(std::span<const Bytes> documents, PublishCallback callback);
  /// Merges the valid ones of `documents`, as if a neighbor had sent them.
  void merge_policy_documents(std::span<const Bytes> documents);
  /// Publishes some chunks of a plan. The plan takes effect once all of its chunks are published.
  void publish_plan_chunks(std::vector<Bytes> documents, PublishCallback callback);
  /// Reads a chunk of the newest plan. Fails with NotFound if the node lacks it.
  void read_plan_chunk(std::uint32_t index, std::function<void(Result<Bytes>)> callback);

  /// Call after each input, job completion or acknowledgement on a link, and at get_wake_time().
  [[nodiscard]] FleetChanges poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] const FleetPolicy& get_effective_policy() const;
  [[nodiscard]] const PolicyReplica& get_policy_replica() const;
  [[nodiscard]] FleetStatus get_status() const;
  [[nodiscard]] StoreCheckpointReplica& get_store_checkpoint_replica();
  [[nodiscard]] StreamKeyReplica& get_stream_key_replica();
  [[nodiscard]] NodeRegistry& get_registry() const;
  [[nodiscard]] OperationsRouter& get_operations_router();
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct State;

  void load_policy();
  void apply_replica();
  void apply_authorities();
  void store_policy();

  std::unique_ptr<State> state_;
};

}  // namespace crossflow
