#include "fleet/commands/chunk_cache.hpp"

#include <utility>

#include "fleet/commands/signed_command.hpp"

namespace crossflow {
namespace {

/// A satellite that lags by more than these 4 MiB gets its own copy from the ground.
constexpr std::size_t kMaxEntryCount = 512;
constexpr std::size_t kMaxRequestsPerEntry = 64;
constexpr Duration kIdleTimeout = 2min;
/// No ground node has this ID.
constexpr NodeId kNoServerId = UINT32_MAX;

}  // namespace

void ChunkCache::handle_transit(OperationsMessage& message, TimePoint now) {
  if (commands::Chunk chunk; message.topic == OperationsTopic::Chunk && chunk.ParseFromString(message.payload))
    return store_chunk(chunk);
  commands::ChunkRequest request;
  if (message.topic != OperationsTopic::ChunkRequest || !request.ParseFromString(message.payload) ||
      request.content_id() == 0)
    return;
  expiry_time_ = now + kIdleTimeout;
  if (!serve_request(request, message.route)) return;
  request.clear_content_id();
  request.set_server_id(kNoServerId);
  message.payload = request.SerializeAsString();
}

bool ChunkCache::serve_request(const commands::ChunkRequest& request, const NodeRoute& route) {
  const auto [position, is_new] = entries_.try_emplace({request.offset(), request.content_id()});
  Entry& entry = position->second;
  if (is_new) keys_.push_back(position->first);
  if (keys_.size() > kMaxEntryCount) {
    entries_.erase(keys_.front());
    keys_.pop_front();
  }
  if (entry.requests.size() == kMaxRequestsPerEntry) return false;
  Request& stored = entry.requests[request.command_id()];
  // A repetition means a loss, which the other requests are about to repeat too.
  const bool needs_ground = is_new || stored.is_current;
  for (auto& [command_id, other] : entry.requests) other.is_current &= !needs_ground;
  stored = {route, /*is_current=*/true};
  if (entry.chunk) answer_requests(entry);
  return !needs_ground;
}

void ChunkCache::store_chunk(const commands::Chunk& chunk) {
  if (chunk.contents().empty() || chunk.contents().size() > kUploadChunkBytes) return;
  for (auto next = entries_.lower_bound({chunk.offset(), 0});
       next != entries_.end() && next->first.first == chunk.offset(); ++next) {
    Entry& entry = next->second;
    if (entry.requests.erase(chunk.command_id()) == 0) continue;
    entry.chunk = chunk;
    answer_requests(entry);
  }
}

void ChunkCache::answer_requests(Entry& entry) {
  for (auto& [command_id, request] : std::exchange(entry.requests, {})) {
    entry.chunk->set_command_id(command_id);
    copies_.emplace_back(entry.chunk->SerializeAsString(), std::move(request.route));
  }
}

void ChunkCache::poll(TimePoint now) {
  for (auto& [payload, route] : std::exchange(copies_, {}))
    router_.send_to_node(OperationsTopic::Chunk, std::move(payload), std::move(route), now);
  if (!expiry_time_ || now < *expiry_time_) return;
  expiry_time_.reset();
  entries_.clear();
  keys_.clear();
}

OptionalTime ChunkCache::get_wake_time() const { return copies_.empty() ? expiry_time_ : TimePoint::min(); }

}  // namespace crossflow
