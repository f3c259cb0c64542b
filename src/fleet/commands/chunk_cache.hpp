// Lets an upload to many satellites cross each uplink once.
#pragma once

#include <deque>
#include <map>

#include "fleet/channel/operations_router.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

/// A satellite lets the ground answer only the first request for a chunk that it sends or relays, and answers the
/// others with a copy. Those still travel to the ground, which takes an upload's progress from them and reports its
/// withdrawal. The requester's timeout recovers from every loss.
class ChunkCache final : public OperationsEndpoint {
 public:
  explicit ChunkCache(OperationsRouter& router) : router_(router) { router.add_endpoint(*this); }

  void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
  void handle_transit(OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // The offset and the content ID.
  struct Request {
    NodeRoute route;
    bool is_current = false;  // It has not arrived before the latest request that the ground must answer.
  };
  struct Entry {
    std::optional<commands::Chunk> chunk;
    std::map<std::uint64_t, Request> requests;  // The unanswered ones, by command ID.
  };

  /// Returns false if the ground must answer.
  bool serve_request(const commands::ChunkRequest& request, const NodeRoute& route);
  void store_chunk(const commands::Chunk& chunk);
  void answer_requests(Entry& entry);

  OperationsRouter& router_;
  std::map<Key, Entry> entries_;
  std::deque<Key> keys_;                                   // Of `entries_`, oldest first.
  std::vector<std::pair<std::string, NodeRoute>> copies_;  // For the next poll().
  OptionalTime expiry_time_;
};

}  // namespace crossflow
