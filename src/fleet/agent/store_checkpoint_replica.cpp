#include "fleet/agent/store_checkpoint_replica.hpp"

#include <utility>

#include "base/file_system/file_system.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr const char* kFileName = "/stores.1";  // A KnownStoresFile. The suffix is the format version.
constexpr Duration kGroundInterval = 1s;
/// Uplinks are narrow, and flash memory wears.
constexpr Duration kSatelliteInterval = 30s;
/// After an idle period, this many changes are sent and saved without delay.
constexpr int kBurstCount = 6;
/// A faulty neighbor must not exhaust the generations, because an adoption needs a higher one.
constexpr std::uint64_t kMaxGenerationIncrease = 1 << 16;

fleet::KnownStores write_stores(const KnownStores& stores) {
  fleet::KnownStores message;
  for (const auto& [identity, heads] : stores) {
    fleet::KnownStores::Store& store = *message.add_stores();
    store.set_index(identity.index);
    store.set_count(identity.count);
    store.set_generation(identity.generation);
    store.set_creation_time_ms(identity.creation_time_ms);
    store.set_id(identity.id);
    store.set_lineage_id(identity.lineage_id);
    for (const auto& [chain, number] : heads) {
      fleet::KnownStores::Head& head = *store.add_heads();
      head.set_node(chain.node);
      head.set_start_time_ms(chain.start_time_ms);
      head.set_nonce(chain.nonce);
      head.set_number(number);
    }
  }
  return message;
}

Result<KnownStores> read_stores(const fleet::KnownStores& message) {
  KnownStores stores;
  for (const fleet::KnownStores::Store& store : message.stores()) {
    if (store.index() >= store.count() || store.generation() > kMaxDocumentVersion) {
      return make_error(ErrorCode::InvalidArgument, "a known store has index {}, count {} and generation {}",
                        store.index(), store.count(), store.generation());
    }
    HistoryHeads& heads = stores[{store.index(), store.count(), store.generation(), store.creation_time_ms(),
                                  store.id(), store.lineage_id()}];
    for (const fleet::KnownStores::Head& head : store.heads()) {
      if (head.number() == 0) return make_error(ErrorCode::InvalidArgument, "a history head has the number 0");
      heads[{head.node(), head.start_time_ms(), head.nonce()}] = head.number();
    }
  }
  return stores;
}

std::uint64_t find_max_generation(const KnownStores& stores) {
  std::uint64_t generation = 0;
  for (const auto& [identity, heads] : stores) generation = std::max(generation, identity.generation);
  return generation;
}

/// Returns the inputs of check_store_identity().
std::map<StoreIdentity, bool> get_usage(const KnownStores& stores) {
  std::map<StoreIdentity, bool> usage;
  for (const auto& [identity, heads] : stores) usage[identity] = is_used(identity, heads);
  return usage;
}

}  // namespace

void StoreCheckpointReplica::RateLimit::take_token(TimePoint now) {
  ready_time = std::clamp(ready_time, now - (kBurstCount - 1) * interval, now) + interval;
}

StoreCheckpointReplica::StoreCheckpointReplica(Role role, std::string directory, FileSystem& file_system,
                                               Executor& executor, FleetTransport& transport, FleetErrors& errors)
    : role_(role),
      directory_(std::move(directory)),
      file_system_(file_system),
      executor_(executor),
      transport_(transport),
      errors_(errors),
      save_limit_{role == Role::Satellite ? kSatelliteInterval : kGroundInterval} {
  errors_.record_failure(load_file());
}

Result<KnownStores> load_known_stores(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const Bytes contents, read_whole_file(file_system, directory + kFileName));
  const auto file = fleet::decode_message<fleet::KnownStoresFile>(contents);
  // A damaged head would spread, and stop every ground node.
  if (!file || file->hash() != compute_short_hash(as_byte_view(file->stores()))) {
    return make_error(ErrorCode::Corrupt, "{}{} is damaged; the neighbors replace it", directory, kFileName);
  }
  return fleet::decode_message<fleet::KnownStores>(as_byte_view(file->stores())).and_then(read_stores);
}

Result<> StoreCheckpointReplica::load_file() {
  ASSIGN_OR_RETURN(stores_, load_known_stores(file_system_, directory_));
  return {};
}

void StoreCheckpointReplica::save_file(TimePoint now) {
  fleet::KnownStoresFile file;
  file.set_stores(write_stores(stores_).SerializeAsString());
  file.set_hash(compute_short_hash(as_byte_view(file.stores())));
  is_saving_ = true;
  save_limit_.take_token(now);
  executor_.submit_work(
      [this, contents = encode_protobuf(file), is_first = saved_version_ == 1]() -> Result<> {
        if (is_first || file_system_.has_path(directory_) != true)
          RETURN_IF_ERROR(create_directories(file_system_, directory_));
        return replace_file(file_system_, directory_ + kFileName, contents);
      },
      [this, version = version_](const Result<>& result, TimePoint /*finish_time*/) {
        is_saving_ = false;
        errors_.record_failure(result);
        if (result) saved_version_ = version;
      });
}

void StoreCheckpointReplica::handle_session_change(PortIndex port, std::optional<Role> peer_role) {
  neighbors_.erase(port);
  if (!peer_role) return;
  const bool has_satellite = role_ == Role::Satellite || peer_role == Role::Satellite;
  neighbors_[port] = {.rate_limit = {has_satellite ? kSatelliteInterval : kGroundInterval},
                      .needs_first_message = peer_role == Role::Ground};
}

Result<> StoreCheckpointReplica::handle_message(PortIndex port, const fleet::KnownStores& message) {
  ASSIGN_OR_RETURN(const KnownStores update, read_stores(message));
  if (const std::uint64_t generation = find_max_generation(update);
      generation > find_max_generation(stores_) + kMaxGenerationIncrease)
    return make_error(ErrorCode::InvalidArgument, "a neighbor's store has the implausible generation {}", generation);
  Neighbor& neighbor = neighbors_.at(port);
  merge_known_stores(neighbor.stores, update);
  const std::uint64_t previous_version = version_;
  merge_stores(update);
  if (!std::exchange(neighbor.has_sent_message, true) && version_ != previous_version)
    session_start_version_ = version_;
  return {};
}

void StoreCheckpointReplica::merge_stores(const KnownStores& update) {
  const auto previous_usage = get_usage(stores_);
  if (!merge_known_stores(stores_, update)) return;
  ++version_;
  if (get_usage(stores_) == previous_usage) return;
  // This happens twice in the life of a store, and decides where files may go.
  save_limit_.ready_time = TimePoint::min();
  for (auto& [port, neighbor] : neighbors_) neighbor.rate_limit.ready_time = TimePoint::min();
}

void StoreCheckpointReplica::flush_port(PortIndex port, TimePoint now) {
  const auto entry = neighbors_.find(port);
  if (entry == neighbors_.end() || entry->second.version == version_) return;
  Neighbor& neighbor = entry->second;
  const KnownStores difference = subtract_known_stores(stores_, neighbor.stores);
  if (!difference.empty() || neighbor.needs_first_message) {
    neighbor.rate_limit.take_token(now);
    fleet::Message message;
    *message.mutable_known_stores() = write_stores(difference);
    if (!transport_.send_fleet_message(port, encode_protobuf(message), now)) {
      neighbor.rate_limit.ready_time = now + kGroundInterval;
      return;
    }
    merge_known_stores(neighbor.stores, difference);
  }
  neighbor.needs_first_message = false;
  neighbor.version = version_;
}

void StoreCheckpointReplica::poll(TimePoint now) {
  poll_time_ = now;
  for (const auto& [port, neighbor] : neighbors_) {
    if (neighbor.version != version_ && now >= neighbor.rate_limit.ready_time) flush_port(port, now);
  }
  if (saved_version_ != version_ && !is_saving_ && now >= save_limit_.ready_time) save_file(now);
}

OptionalTime StoreCheckpointReplica::get_wake_time() const {
  OptionalTime wake_time;
  if (saved_version_ != version_ && !is_saving_) wake_time = save_limit_.ready_time;
  for (const auto& [port, neighbor] : neighbors_) {
    if (neighbor.version != version_) wake_time = get_earliest(wake_time, neighbor.rate_limit.ready_time);
  }
  return wake_time ? std::max(*wake_time, poll_time_) : wake_time;
}

bool StoreCheckpointReplica::has_received_message(PortIndex port) const {
  const auto entry = neighbors_.find(port);
  return entry != neighbors_.end() && entry->second.has_sent_message;
}

}  // namespace crossflow
