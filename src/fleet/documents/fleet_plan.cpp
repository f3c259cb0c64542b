#include "fleet/documents/fleet_plan.hpp"

#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/link_block.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

WallTime to_wall_time(std::uint64_t unix_time_ms) { return WallTime(std::chrono::milliseconds(unix_time_ms)); }

}  // namespace

Result<PlanId> read_plan_id(const fleet::PlanId& message) {
  if (message.version() > kMaxDocumentVersion || message.chunk_count() > kMaxPlanChunkCount) {
    return make_error(ErrorCode::InvalidArgument, "the plan has version {} and {} chunks, expected at most {} and {}",
                      message.version(), message.chunk_count(), kMaxDocumentVersion, kMaxPlanChunkCount);
  }
  return PlanId{message.version(), message.content_hash(), message.chunk_count()};
}

void write_plan_id(const PlanId& id, fleet::PlanId& message) {
  message.set_version(id.version);
  message.set_content_hash(id.content_hash);
  message.set_chunk_count(id.chunk_count);
}

Result<SignedPlan> sign_plan(const Credentials& signer, FleetPlan plan, std::uint64_t version) {
  RETURN_IF_ERROR(validate_plan(plan));
  const std::size_t block_bytes = get_block_bytes(signer, /*ancestor_count=*/0);
  LinkBlocks blocks{
      .additions = encode_link_blocks(plan.node_names, std::move(plan.links), block_bytes, plan.station_certificates)};
  return sign_link_blocks(signer, std::move(blocks), /*ancestors=*/{}, version);
}

Result<> ContactExtractor::add_block(ByteView encoded_block) {
  const std::size_t known_name_count = node_names_.size();
  ASSIGN_OR_RETURN(const std::vector<PlannedLink> links, decode_link_block(encoded_block, node_names_, certificates_));
  for (std::size_t index = known_name_count; index < node_names_.size(); ++index) {
    if (node_names_[index] == node_name_) node_index_ = index;
  }
  for (const PlannedLink& link : links) {
    auto [local, remote] = link.ends;
    if (local.node_index != node_index_) std::swap(local, remote);
    if (local.node_index != node_index_) continue;
    RETURN_IF_ERROR(validate_link(link, node_names_.size()));
    RETURN_IF_ERROR(validate_contact_count(node_name_, contacts_.size() + 1));
    contacts_.push_back({local.port, node_names_[remote.node_index], to_wall_time(link.start_ms),
                         to_wall_time(link.end_ms), Rate::from_bytes_per_second(local.send_rate),
                         Rate::from_bytes_per_second(remote.send_rate)});
  }
  return {};
}

}  // namespace crossflow
