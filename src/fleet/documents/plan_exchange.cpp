#include "fleet/documents/plan_exchange.hpp"

#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kRequestsPerNeighbor = 2;
/// A chunk is queued only behind this many bytes, so a policy document waits for little more than one chunk: 0.7 s at
/// 0.25 Mbit/s.
constexpr std::size_t kMaxBytesBeforeChunk = 4 << 10;
/// Also the interval between attempts after a disk failure or an invalid chunk.
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kMinInventoryInterval = 100ms;
constexpr Rate kMaxInventoryRate = Rate::from_bytes_per_second(2000);
constexpr TimePoint kImmediately = TimePoint::min();

template <typename Value>
std::optional<std::string> find_disk_error(const Result<Value>& result) {
  if (result || (result.error().code != ErrorCode::NoSpace && result.error().code != ErrorCode::Io)) return {};
  return "the node cannot store the newest plan, and keeps its previous contacts: " + result.error().message;
}

}  // namespace

template <typename Work, typename Completion>
void PlanExchange::submit_store_work(Work work, Completion completion) {
  executor_.submit_work(
      [this, work = std::move(work)] {
        auto result = work();
        return std::pair(std::move(result), store_.get_inventory());
      },
      [this, completion = std::move(completion)](auto outcome, TimePoint now) {
        errors_.record_failure(outcome.first);
        set_inventory(std::move(outcome.second));
        completion(std::move(outcome.first), now);
      });
}

PlanExchange::PlanExchange(PlanStore store, Executor& executor, FleetTransport& transport, FleetErrors& errors,
                           std::uint64_t seed)
    : store_(std::move(store)), executor_(executor), transport_(transport), errors_(errors), random_(seed) {
  Result<ActivePlan> active = store_.load_active_plan();
  errors_.record_failure(active);
  if (active) set_active_plan(std::move(*active));
  is_scanning_ = store_.has_chunk_file();
  if (is_scanning_) {
    submit_store_work([this] { return store_.scan_chunks(); },
                      [this](const Result<>&, TimePoint) { is_scanning_ = false; });
  }
}

void PlanExchange::add_port() {
  executor_.submit_work([this] { return store_.add_port(); },
                        [this](std::size_t /*port_count*/, TimePoint /*now*/) { schedule_activation(); });
}

void PlanExchange::handle_session_change(PortIndex port, bool is_up) {
  neighbors_.erase(port);
  if (is_up) neighbors_[port].needs_inventory = inventory_.plan.chunk_count > 0;
  request_update_time_ = kImmediately;
}

Result<> PlanExchange::handle_inventory(PortIndex port, const fleet::PlanInventory& message) {
  ASSIGN_OR_RETURN(const PlanId plan, read_plan_id(message.plan()));
  const ByteView bitmap = as_byte_view(message.missing_chunks());
  ChunkSet missing_chunks(bitmap.begin(), bitmap.end());
  missing_chunks.resize(plan.chunk_count);
  neighbors_.at(port).inventory = {plan, ~missing_chunks, std::min(message.inherited_chunk_count(), plan.chunk_count)};
  request_update_time_ = kImmediately;
  return {};
}

Result<> PlanExchange::handle_request(PortIndex port, const fleet::ChunkRequest& message) {
  ASSIGN_OR_RETURN(const PlanId plan, read_plan_id(message.plan()));
  std::vector<ChunkRequest>& requests = neighbors_.at(port).received_requests;
  if (requests.size() == kRequestsPerNeighbor) requests.erase(requests.begin());  // The neighbor has abandoned it.
  requests.push_back({plan, message.index()});
  return {};
}

void PlanExchange::handle_chunk(ByteView document) {
  if (unstored_chunk_count_ >= 2 * kRequestsPerNeighbor * neighbors_.size()) return;
  ++unstored_chunk_count_;
  submit_store_work(
      [this, bytes = to_bytes(document)] {
        return ignore_error(ErrorCode::Conflict, store_.add_chunk(bytes, /*may_buffer=*/true));
      },
      [this](const Result<>& result, TimePoint) {
        --unstored_chunk_count_;
        disk_error_ = find_disk_error(result);
      });
}

void PlanExchange::handle_revocation() {
  submit_store_work(
      [this] {
        store_.discard_revoked_plan();
        return Result<>();
      },
      [](const Result<>&, TimePoint) {});
}

void PlanExchange::publish_chunks(std::vector<Bytes> documents, PublishCallback callback) {
  submit_store_work(
      [this, documents = std::move(documents)]() -> Result<> {
        for (const Bytes& document : documents) RETURN_IF_ERROR(store_.add_chunk(document));
        return store_.sync_chunks();
      },
      [callback = std::move(callback)](Result<> result, TimePoint) { callback(std::move(result)); });
}

void PlanExchange::read_chunk(std::uint32_t index, std::function<void(Result<Bytes>)> callback) {
  submit_store_work([this, index] { return store_.read_chunk(store_.get_inventory().plan, index); },
                    [finish = std::move(callback)](Result<Bytes> document, TimePoint) { finish(std::move(document)); });
}

std::optional<std::vector<PlannedContact>> PlanExchange::poll(TimePoint now) {
  wake_time_.reset();
  if (!is_scanning_) {
    if (request_update_time_ && now >= *request_update_time_) update_requests(now);
    wake_time_ = request_update_time_;
    activate_complete_plan(now);
    for (auto& [port, neighbor] : neighbors_) {
      if (neighbor.needs_inventory) send_inventory(port, neighbor, now);
      if (!neighbor.received_requests.empty()) serve_request(port, neighbor);
    }
  }
  return std::exchange(new_contacts_, std::nullopt);
}

PlanStatus PlanExchange::get_status() const {
  return {active_plan_, contact_count_, inventory_.plan, inventory_.chunks.count()};
}

void PlanExchange::set_inventory(PlanInventory inventory) {
  if (inventory == inventory_) return;
  inventory_ = std::move(inventory);
  for (auto& [port, neighbor] : neighbors_) neighbor.needs_inventory = true;
  request_update_time_ = kImmediately;
  schedule_activation();
}

void PlanExchange::schedule_activation() {
  const PlanId& plan = inventory_.plan;
  // A lower plan reaches the inventory only after the revocation of the active plan's signer, or the loss of its
  // chunks.
  const bool is_newer = plan > active_plan_ || (plan < active_plan_ && plan.version >= min_plan_version_);
  activation_time_ = inventory_.is_complete() && is_newer ? OptionalTime(kImmediately) : std::nullopt;
}

void PlanExchange::set_active_plan(ActivePlan active) {
  refusal_.reset();
  active_plan_ = active.plan;
  contact_count_ = active.contacts.size();
  new_contacts_ = std::move(active.contacts);
  station_certificates_ = std::move(active.station_certificates);
  activation_time_.reset();
}

void PlanExchange::activate_complete_plan(TimePoint now) {
  if (!activation_time_ || is_activating_) return;
  if (now < *activation_time_) {
    wake_time_ = get_earliest(wake_time_, activation_time_);
    return;
  }
  is_activating_ = true;
  submit_store_work([this] { return store_.activate_plan(); },
                    [this](Result<ActivePlan> active, TimePoint completion_time) {
                      is_activating_ = false;
                      disk_error_ = find_disk_error(active);
                      if (active) set_active_plan(std::move(*active));
                      if (!active && active.error().code == ErrorCode::Conflict) {
                        refusal_ = active.error().message;
                        activation_time_.reset();
                      }
                      if (activation_time_) activation_time_ = completion_time + kRequestTimeout;
                    });
}

void PlanExchange::send_inventory(PortIndex port, Neighbor& neighbor, TimePoint now) {
  if (now < neighbor.next_inventory_time) {
    wake_time_ = get_earliest(wake_time_, neighbor.next_inventory_time);
    return;
  }
  fleet::Message message;
  write_plan_id(inventory_.plan, *message.mutable_plan_inventory()->mutable_plan());
  message.mutable_plan_inventory()->set_inherited_chunk_count(inventory_.inherited_chunk_count);
  std::string& bitmap = *message.mutable_plan_inventory()->mutable_missing_chunks();
  boost::to_block_range(~inventory_.chunks, std::back_inserter(bitmap));
  bitmap.erase(bitmap.find_last_not_of('\0') + 1);
  if (!transport_.send_fleet_message(port, encode_protobuf(message), now)) return;
  neighbor.needs_inventory = false;
  neighbor.next_inventory_time = now + kMinInventoryInterval + bitmap.size() / kMaxInventoryRate;
}

void PlanExchange::serve_request(PortIndex port, Neighbor& neighbor) {
  if (neighbor.is_reading_chunk || transport_.get_queued_fleet_bytes(port) > kMaxBytesBeforeChunk) return;
  const ChunkRequest request = neighbor.received_requests.front();
  neighbor.received_requests.erase(neighbor.received_requests.begin());
  neighbor.is_reading_chunk = true;
  submit_store_work([this, request] { return store_.read_chunk(request.plan, request.index); },
                    [this, port](const Result<Bytes>& document, TimePoint now) {
                      const auto entry = neighbors_.find(port);
                      if (entry == neighbors_.end() || !std::exchange(entry->second.is_reading_chunk, false)) return;
                      if (!document) return;  // The neighbor's request expires, as it does if the send fails.
                      fleet::Message message;
                      *message.mutable_plan_chunk() = as_string_view(*document);
                      transport_.send_fleet_message(port, encode_protobuf(message), now);
                    });
}

void PlanExchange::update_requests(TimePoint now) {
  for (auto& [port, neighbor] : neighbors_) {
    const PlanInventory& offer = neighbor.inventory;
    std::erase_if(neighbor.sent_requests, [&](const ChunkRequest& request) {
      const bool is_offered = request.plan == offer.plan && offer.chunks.test(request.index);
      const bool is_needed =
          request.plan > inventory_.plan || (request.plan == inventory_.plan && !inventory_.chunks.test(request.index));
      return !is_offered || !is_needed || now >= request.expiry_time;
    });
  }
  request_update_time_.reset();
  // The first neighbor changes, so that one that never answers cannot receive every request for the last chunk.
  auto entry = std::next(neighbors_.begin(), static_cast<std::ptrdiff_t>(random_.draw_below(neighbors_.size() + 1)));
  for (std::size_t count = 0; count < neighbors_.size(); ++count, ++entry) {
    if (entry == neighbors_.end()) entry = neighbors_.begin();
    auto& [port, neighbor] = *entry;
    while (const std::optional<std::uint32_t> index = choose_chunk(neighbor)) {
      fleet::Message message;
      write_plan_id(neighbor.inventory.plan, *message.mutable_chunk_request()->mutable_plan());
      message.mutable_chunk_request()->set_index(*index);
      transport_.send_fleet_message(port, encode_protobuf(message), now);  // A failed request expires.
      neighbor.sent_requests.push_back({neighbor.inventory.plan, *index, now + kRequestTimeout});
    }
    if (!neighbor.sent_requests.empty())
      request_update_time_ = get_earliest(request_update_time_, neighbor.sent_requests.front().expiry_time);
  }
}

std::optional<std::uint32_t> PlanExchange::choose_chunk(const Neighbor& neighbor) {
  const PlanId& plan = neighbor.inventory.plan;
  if (neighbor.sent_requests.size() == kRequestsPerNeighbor || plan < inventory_.plan) return std::nullopt;
  ChunkSet candidates = neighbor.inventory.chunks;
  if (plan == inventory_.plan) candidates -= inventory_.chunks;
  // Only a chunk that names the new plan proves which of the stored chunks it inherits.
  if (plan > inventory_.plan) candidates.reset(0, neighbor.inventory.inherited_chunk_count);
  if (candidates.none()) return std::nullopt;
  for (const auto& [port, other] : neighbors_) {
    for (const ChunkRequest& request : other.sent_requests) {
      if (request.plan == plan) candidates.reset(request.index);
    }
  }
  if (candidates.none()) return std::nullopt;
  // A uniform choice makes it least likely that two uplinks carry the same chunk.
  std::size_t index = candidates.find_first();
  for (std::uint64_t rank = random_.draw_below(candidates.count()); rank > 0; --rank)
    index = candidates.find_next(index);
  return static_cast<std::uint32_t>(index);
}

}  // namespace crossflow
