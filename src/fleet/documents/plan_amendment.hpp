// A plan that reuses the chunks of earlier plans, its ancestors, and appends only its differences.
#pragma once

#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {

class SignatureVerifier;

inline constexpr std::size_t kMaxAncestorCount = 32;

/// A plan's ancestors, oldest first, and then the plan. Their chunk counts increase.
using PlanLineage = std::vector<PlanId>;

/// Returns the plan of `lineage` whose ID the chunk `index` bears, or an empty ID if there is no such chunk.
PlanId get_chunk_owner(const PlanLineage& lineage, std::size_t index);

struct VerifiedPlanChunk {
  Bytes document;
  PlanLineage lineage;
  std::uint32_t index = 0;
  NodeId signer_id = 0;
  bool is_removal = false;  ///< Its links cancel equal ones of earlier chunks.
  std::string links;
};

Result<VerifiedPlanChunk> verify_plan_chunk(const SignatureVerifier& verifier, Bytes document);

/// Signs `plan` as an amendment of the plan that `current_chunks` make up, or else whole. An amendment needs complete
/// chunks of the same signer, must at least halve the bytes to send, and may at most double the bytes to store. It
/// leaves the links that have ended before `now` in place, unless their terminals exceed those of `plan`. The result
/// has only the new chunks.
Result<SignedPlan> sign_plan_change(const Credentials& signer, const FleetPlan& plan, std::uint64_t version,
                                    std::span<const Bytes> current_chunks, WallTime now);

}  // namespace crossflow
