#include "fleet/agent/fleet_agent.hpp"

#include "fleet/agent/node_registry.hpp"
#include "fleet/agent/store_checkpoint_replica.hpp"
#include "fleet/agent/stream_key_replica.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/channel/operations_router.hpp"
#include "fleet/documents/plan_exchange.hpp"
#include "fleet/documents/policy_exchange.hpp"

namespace crossflow {
namespace {

constexpr const char* kPolicyFileName = "/policy.1";  // A DocumentList. The suffix is the format version.
constexpr Duration kStoreRetryInterval = 5s;

}  // namespace

struct FleetAgent::State {
  FleetAgentSettings settings;
  Credentials& credentials;
  FileSystem& file_system;
  Executor& executor;
  FleetTransport& transport;

  FleetErrors errors;
  PolicyReplica replica{credentials};
  PolicyExchange policy_exchange{replica, transport};
  std::optional<PlanExchange> plan_exchange;  // Constructed after the revocations are loaded.
  StoreCheckpointReplica store_checkpoint_replica{
      credentials.get_identity().role, settings.directory, file_system, executor, transport, errors};
  StreamKeyReplica stream_key_replica{
      settings.stream_key_directory, credentials, file_system, executor, transport, errors,
      derive_seed(settings.seed, 2)};
  OperationsRouter operations_router{credentials.get_identity(), transport, derive_seed(settings.seed, 1)};
  NodeRegistry registry{credentials.get_identity(), settings.port_count, settings.domain, operations_router};
  std::set<PortIndex> session_ports;

  std::shared_ptr<const FleetPolicy> effective_policy = settings.configured_policy;
  FleetChanges changes;
  std::uint64_t applied_sequence_number = 0;
  std::size_t applied_revocation_count = 0;
  std::uint64_t policy_version = 0;
  std::uint64_t applied_authority_version = 0;
  AuthorityStatus authority_status;

  OptionalTime store_time;  // Set while the replica has changes that no write has started to store.
  bool is_storing = false;
  std::vector<PublishCallback> unstored_publications;
};

FleetAgent::FleetAgent(FleetAgentSettings settings, Credentials& credentials, FileSystem& file_system,
                       Executor& executor, FleetTransport& transport)
    : state_(new State{std::move(settings), credentials, file_system, executor, transport}) {
  if (const auto chain = credentials.get_authorities()) state_->authority_status = chain->get_status();
  load_policy();
  state_->plan_exchange.emplace(
      PlanStore(file_system, state_->settings.directory, credentials, state_->settings.port_count), executor, transport,
      state_->errors, state_->settings.seed);
  state_->plan_exchange->set_min_plan_version(state_->replica.get_min_plan_version());
}

FleetAgent::~FleetAgent() = default;

void FleetAgent::load_policy() {
  State& state = *state_;
  const auto documents =
      read_whole_file(state.file_system, state.settings.directory + kPolicyFileName).and_then(decode_document_list);
  state.errors.record_failure(documents);
  if (!documents) return;
  for (const Bytes& document : *documents) state.errors.record_failure(state.replica.merge_document(document));
  apply_replica();
  state.store_time.reset();
}

void FleetAgent::add_port() {
  state_->registry.add_port();
  state_->plan_exchange->add_port();
}

void FleetAgent::handle_session_change(PortIndex port, std::optional<Role> peer_role) {
  const bool is_up = peer_role.has_value();
  state_->store_checkpoint_replica.handle_session_change(port, peer_role);
  state_->stream_key_replica.handle_session_change(port, is_up);
  state_->registry.handle_session_change(peer_role);
  state_->operations_router.handle_session_change(port, peer_role);
  state_->session_ports.erase(port);
  if (is_up) state_->session_ports.insert(port);
  state_->policy_exchange.handle_session_change(port, is_up);
  state_->plan_exchange->handle_session_change(port, is_up);
}

void FleetAgent::handle_message(PortIndex port, ByteView message) {
  State& state = *state_;
  if (!state.session_ports.contains(port)) return;
  const auto decoded = fleet::decode_message<fleet::Message>(message);
  if (!decoded) return state.errors.record_failure(decoded);
  switch (decoded->content_case()) {
    case fleet::Message::kPolicyHash:
      return state.policy_exchange.handle_hash(port, decoded->policy_hash());
    case fleet::Message::kPolicyInventory:
      return state.policy_exchange.handle_inventory(port, decoded->policy_inventory());
    case fleet::Message::kPolicyDocuments:
      state.errors.record_failure(state.policy_exchange.handle_documents(port, decoded->policy_documents()));
      return apply_replica();
    case fleet::Message::kPlanInventory:
      return state.errors.record_failure(state.plan_exchange->handle_inventory(port, decoded->plan_inventory()));
    case fleet::Message::kChunkRequest:
      return state.errors.record_failure(state.plan_exchange->handle_request(port, decoded->chunk_request()));
    case fleet::Message::kPlanChunk:
      return state.plan_exchange->handle_chunk(as_byte_view(decoded->plan_chunk()));
    case fleet::Message::kKnownStores:
      return state.errors.record_failure(state.store_checkpoint_replica.handle_message(port, decoded->known_stores()));
    case fleet::Message::kStreamKeyUpdate:
      return state.errors.record_failure(state.stream_key_replica.handle_update(port, decoded->stream_key_update()));
    case fleet::Message::kNodeAnnouncement:
      return state.errors.record_failure(state.registry.handle_announcement(port, decoded->node_announcement()));
    case fleet::Message::kOperationsEnvelope:
      return state.operations_router.handle_envelope(port, decoded->operations_envelope());
    case fleet::Message::CONTENT_NOT_SET:  // A message of a later release.
      return;
  }
}

void FleetAgent::publish_policy_documents(std::span<const Bytes> documents, PublishCallback callback) {
  if (Result<> result = state_->replica.publish_documents(documents); !result) return callback(std::move(result));
  apply_replica();
  state_->unstored_publications.push_back(std::move(callback));
  state_->store_time = TimePoint::min();
}

void FleetAgent::merge_policy_documents(std::span<const Bytes> documents) {
  state_->replica.merge_documents(documents);
  apply_replica();
}

void FleetAgent::publish_plan_chunks(std::vector<Bytes> documents, PublishCallback callback) {
  state_->plan_exchange->publish_chunks(std::move(documents), std::move(callback));
}

void FleetAgent::read_plan_chunk(std::uint32_t index, std::function<void(Result<Bytes>)> callback) {
  state_->plan_exchange->read_chunk(index, std::move(callback));
}

void FleetAgent::apply_replica() {
  State& state = *state_;
  const std::uint64_t sequence_number = state.replica.get_next_sequence_number();
  if (std::exchange(state.applied_sequence_number, sequence_number) == sequence_number) return;
  state.store_time = TimePoint::min();
  state.policy_version = state.replica.find_latest_version();
  apply_authorities();

  FleetPolicy policy = state.replica.get_effective_policy(*state.settings.configured_policy);
  if (policy != *state.effective_policy) {
    state.effective_policy = std::make_shared<const FleetPolicy>(std::move(policy));
    state.changes.policy = state.effective_policy;
  }
  const auto& revocations = state.replica.get_revocations();
  if (std::exchange(state.applied_revocation_count, revocations.size()) == revocations.size()) return;
  for (const auto& [id, name] : revocations) state.credentials.add_revoked(id);
  state.changes.has_new_revocations = true;
  if (!state.plan_exchange) return;
  state.plan_exchange->set_min_plan_version(state.replica.get_min_plan_version());
  state.plan_exchange->handle_revocation();
}

void FleetAgent::apply_authorities() {
  State& state = *state_;
  const AuthorityChanges& changes = state.replica.get_authority_changes();
  if (std::exchange(state.applied_authority_version, changes.get_version()) == changes.get_version()) return;
  const std::shared_ptr<const AuthorityChain> chain = changes.get_verifier().get_authorities();
  state.authority_status = chain->get_status();
  state.changes.retired_peer_ids.merge(state.credentials.set_authorities(*chain));
  state.stream_key_replica.handle_authority_change();
  if (state.plan_exchange) state.plan_exchange->handle_revocation();
}

void FleetAgent::store_policy() {
  State& state = *state_;
  state.store_time.reset();
  state.is_storing = true;
  state.executor.submit_work(
      [&file_system = state.file_system, directory = state.settings.directory,
       contents = state.replica.encode_documents()]() -> Result<> {
        RETURN_IF_ERROR(create_directories(file_system, directory));
        return replace_file(file_system, directory + kPolicyFileName, contents);
      },
      [&state, callbacks = std::exchange(state.unstored_publications, {})](Result<> result, TimePoint now) {
        state.is_storing = false;
        if (!result) {
          result.error().message.insert(
              0, "the policy is in effect and is being forwarded, but this node has not stored it yet: ");
          state.errors.record_failure(result);
          state.store_time = get_earliest(state.store_time, now + kStoreRetryInterval);
        }
        for (const PublishCallback& callback : callbacks) callback(result);
      });
}

FleetChanges FleetAgent::poll(TimePoint now) {
  State& state = *state_;
  if (!state.is_storing && state.store_time && now >= *state.store_time) store_policy();
  state.store_checkpoint_replica.poll(now);
  state.stream_key_replica.poll(now);
  state.registry.poll(now);
  state.operations_router.poll(now);
  state.policy_exchange.send_messages(now);
  state.changes.contacts = state.plan_exchange->poll(now);
  if (state.changes.contacts) state.changes.station_certificates = state.plan_exchange->get_station_certificates();
  return std::exchange(state.changes, {});
}

OptionalTime FleetAgent::get_wake_time() const {
  return get_earliest(
      get_earliest(state_->is_storing ? std::nullopt : state_->store_time, state_->operations_router.get_wake_time()),
      get_earliest(
          state_->plan_exchange->get_wake_time(),
          get_earliest(state_->store_checkpoint_replica.get_wake_time(),
                       get_earliest(state_->registry.get_wake_time(), state_->stream_key_replica.get_wake_time()))));
}

const FleetPolicy& FleetAgent::get_effective_policy() const { return *state_->effective_policy; }
const PolicyReplica& FleetAgent::get_policy_replica() const { return state_->replica; }
StoreCheckpointReplica& FleetAgent::get_store_checkpoint_replica() { return state_->store_checkpoint_replica; }
StreamKeyReplica& FleetAgent::get_stream_key_replica() { return state_->stream_key_replica; }
NodeRegistry& FleetAgent::get_registry() const { return state_->registry; }
OperationsRouter& FleetAgent::get_operations_router() { return state_->operations_router; }

void FleetAgent::add_faults(std::vector<ComponentFault>& faults) const {
  if (const auto& refusal = state_->plan_exchange->get_refusal()) faults.push_back({"plan", *refusal});
  std::string names;
  for (const RegistryEntry& entry : state_->registry.get_entries()) {
    if (entry.is_duplicated && !state_->credentials.is_revoked(entry.id))
      names += fmt::format("{}{} (ID {})", names.empty() ? "" : ", ", entry.name, entry.id);
  }
  if (!names.empty())
    faults.push_back(
        {"identity", fmt::format("several running nodes use the key of {}; issue a key for each node", names)});
}

FleetStatus FleetAgent::get_status() const {
  const PlanStatus plan = state_->plan_exchange->get_status();
  return {.neighbor_count = state_->session_ports.size(),
          .policy_hash = state_->replica.get_hash(),
          .policy_version = state_->policy_version,
          .revocation_count = state_->applied_revocation_count,
          .plan_version = plan.active_plan.version,
          .plan = plan,
          .error_count = state_->errors.count,
          .last_error = state_->errors.last_message,
          .stream_key = state_->stream_key_replica.is_valid() ? StreamKeyKind::Daily : StreamKeyKind::None,
          .authority = state_->authority_status};
}

}  // namespace crossflow
