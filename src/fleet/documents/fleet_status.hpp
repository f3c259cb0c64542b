// What a node reports about fleet documents.
#pragma once

#include <functional>

#include "base/crypto/authority_status.hpp"
#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {

/// Runs on the node's thread, with success once the documents are durable on this node.
using PublishCallback = std::function<void(Result<>)>;

/// Invalid documents and messages, and disk failures. The node recovers from each by itself.
struct FleetErrors {
  std::uint64_t count = 0;
  std::string last_message;

  /// NotFound is no error here: it means that nothing was published yet, or that a newer plan replaced a chunk.
  template <typename Value>
  void record_failure(const Result<Value>& result) {
    if (result || result.error().code == ErrorCode::NotFound) return;
    ++count;
    last_message = result.error().message;
  }
};

struct PlanStatus {
  PlanId active_plan;  ///< The plan that this node's contacts come from.
  std::size_t contact_count = 0;
  PlanId newest_plan;
  std::size_t stored_chunk_count = 0;  ///< Of `newest_plan`.
};

/// The key for which a satellite encrypts its streams. Any other node is Daily once it can pass the ground's keys on.
/// Telemetry carries the numbers, and version 0.3.0 omits them.
enum class StreamKeyKind : std::uint8_t { Unsupported, None, Installation, Daily, Reserve };

struct FleetStatus {
  std::size_t neighbor_count = 0;
  std::uint64_t policy_hash = 0;     ///< Equal on nodes that have the same settings and revocations.
  std::uint64_t policy_version = 0;  ///< The highest version of a setting, or 0.
  std::uint64_t revocation_count = 0;
  std::uint64_t plan_version = 0;  ///< That of plan.active_plan.
  PlanStatus plan;
  std::uint64_t error_count = 0;
  std::string last_error;
  StreamKeyKind stream_key = StreamKeyKind::None;
  AuthorityStatus authority;
};

}  // namespace crossflow
