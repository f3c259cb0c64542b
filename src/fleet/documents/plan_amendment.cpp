#include "fleet/documents/plan_amendment.hpp"

#include <map>
#include <tuple>

#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/link_block.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

bool is_link_before(const PlannedLink& left, const PlannedLink& right) {
  const auto get_fields = [](const PlannedLink& link) {
    const auto& [a, b] = link.ends;
    return std::tuple(link.start_ms, link.end_ms, a.node_index, a.port, a.send_rate, b.node_index, b.port, b.send_rate);
  };
  return get_fields(left) < get_fields(right);
}

/// Sorts both arguments.
std::vector<PlannedLink> subtract_links(std::vector<PlannedLink>& links, std::vector<PlannedLink>& subtracted) {
  std::ranges::sort(links, is_link_before);
  std::ranges::sort(subtracted, is_link_before);
  std::vector<PlannedLink> difference;
  std::ranges::set_difference(links, subtracted, std::back_inserter(difference), is_link_before);
  return difference;
}

std::size_t count_bytes(std::span<const Bytes> chunks) {
  std::size_t size = 0;
  for (const Bytes& chunk : chunks) size += chunk.size();
  return size;
}

Result<FleetPlan> decode_own_plan(const Credentials& signer, std::span<const Bytes> chunks,
                                  const PlanLineage& lineage) {
  FleetPlan plan;
  std::vector<PlannedLink> removed;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    ASSIGN_OR_RETURN(const VerifiedPlanChunk chunk, verify_plan_chunk(signer, chunks[index]));
    // With several signers, the revocation of one would leave a plan that can never be complete.
    if (chunk.index != index || chunk.lineage.back() != get_chunk_owner(lineage, index) ||
        chunk.signer_id != signer.get_identity().id)
      return make_error(ErrorCode::Conflict, "chunk {} belongs to another plan or signer", index);
    ASSIGN_OR_RETURN(const auto links,
                     decode_link_block(as_byte_view(chunk.links), plan.node_names, plan.station_certificates));
    for (const PlannedLink& link : links) {
      RETURN_IF_ERROR(validate_link(link, plan.node_names.size()));
      (chunk.is_removal ? removed : plan.links).push_back(link);
    }
  }
  plan.links = subtract_links(plan.links, removed);
  return plan;
}

/// Returns the links of `plan` with indexes into `node_names`, to which it appends the missing names.
std::vector<PlannedLink> renumber_links(const FleetPlan& plan, std::vector<std::string>& node_names) {
  std::map<std::string, std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < node_names.size(); ++index) indexes.emplace(node_names[index], index);
  std::vector<std::uint32_t> new_indexes;
  for (const std::string& name : plan.node_names) {
    const auto [entry, is_new] = indexes.try_emplace(name, static_cast<std::uint32_t>(node_names.size()));
    if (is_new) node_names.push_back(name);
    new_indexes.push_back(entry->second);
  }
  std::vector<PlannedLink> links = plan.links;
  for (PlannedLink& link : links) {
    for (PlannedLink::End& end : link.ends) end.node_index = new_indexes[end.node_index];
  }
  return links;
}

Result<SignedPlan> sign_amendment(const Credentials& signer, const FleetPlan& plan, std::uint64_t version,
                                  std::span<const Bytes> current_chunks, WallTime now) {
  if (current_chunks.empty()) return make_error(ErrorCode::NotFound, "there is no plan to amend");
  ASSIGN_OR_RETURN(const VerifiedPlanChunk last_chunk, verify_plan_chunk(signer, current_chunks.back()));
  const PlanLineage& ancestors = last_chunk.lineage;
  if (ancestors.back().chunk_count != current_chunks.size() || ancestors.size() > kMaxAncestorCount)
    return make_error(ErrorCode::Conflict, "the current plan is incomplete or has too many ancestors");
  ASSIGN_OR_RETURN(FleetPlan current, decode_own_plan(signer, current_chunks, ancestors));
  const std::size_t known_name_count = current.node_names.size();
  std::vector<PlannedLink> links = renumber_links(plan, current.node_names);
  std::vector<PlannedLink> added = subtract_links(links, current.links);
  std::vector<PlannedLink> removed = subtract_links(current.links, links);
  // A node refuses a plan for a terminal that it lacks, even if that link has ended.
  std::vector<PortIndex> max_ports(current.node_names.size());
  for (const PlannedLink& link : links) {
    for (const PlannedLink::End& end : link.ends)
      max_ports[end.node_index] = std::max(max_ports[end.node_index], end.port);
  }
  const auto has_valid_port = [&](const PlannedLink::End& end) { return end.port <= max_ports[end.node_index]; };
  std::erase_if(removed, [&](const PlannedLink& link) {
    return WallTime(link.end_ms * 1ms) < now && std::ranges::all_of(link.ends, has_valid_port);
  });

  StationCertificates certificates;
  for (const auto& [name, certificate] : plan.station_certificates) {
    if (std::exchange(current.station_certificates[name], certificate) != certificate) certificates[name] = certificate;
  }
  current.links.insert(current.links.end(), added.begin(), added.end());
  RETURN_IF_ERROR(validate_plan(current));  // The limits also apply to the names and links that stay in place.
  const std::size_t block_bytes = get_block_bytes(signer, ancestors.size());
  LinkBlocks blocks;
  if (!removed.empty()) blocks.removals = encode_link_blocks({}, std::move(removed), block_bytes);
  blocks.additions = encode_link_blocks(std::span(current.node_names).subspan(known_name_count), std::move(added),
                                        block_bytes, certificates);
  return sign_link_blocks(signer, std::move(blocks), ancestors, version);
}

}  // namespace

PlanId get_chunk_owner(const PlanLineage& lineage, std::size_t index) {
  const auto owner = std::ranges::upper_bound(lineage, index, {}, &PlanId::chunk_count);
  return owner == lineage.end() ? PlanId() : *owner;
}

Result<VerifiedPlanChunk> verify_plan_chunk(const SignatureVerifier& verifier, Bytes document) {
  fleet::DocumentBody body;
  ASSIGN_OR_RETURN(const DocumentOrigin origin, verify_document(verifier, document, body));
  fleet::PlanChunk& chunk = *body.mutable_plan_chunk();
  *chunk.add_ancestors() = chunk.plan();
  PlanLineage lineage;
  for (const fleet::PlanId& plan : chunk.ancestors()) {
    ASSIGN_OR_RETURN(lineage.emplace_back(), read_plan_id(plan));
  }
  if (document.size() > kMaxPlanChunkBytes || !std::ranges::is_sorted(lineage, {}, &PlanId::chunk_count) ||
      chunk.index() >= lineage.back().chunk_count || get_chunk_owner(lineage, chunk.index()) != lineage.back()) {
    return make_error(ErrorCode::InvalidArgument, "the document is not a plan chunk of at most {} bytes",
                      kMaxPlanChunkBytes);
  }
  return VerifiedPlanChunk{std::move(document), std::move(lineage), chunk.index(),
                           origin.signer.id,    chunk.is_removal(), std::move(*chunk.mutable_links())};
}

Result<SignedPlan> sign_plan_change(const Credentials& signer, const FleetPlan& plan, std::uint64_t version,
                                    std::span<const Bytes> current_chunks, WallTime now) {
  ASSIGN_OR_RETURN(SignedPlan whole, sign_plan(signer, plan, version));
  Result<SignedPlan> amendment = sign_amendment(signer, plan, version, current_chunks, now);
  if (!amendment) return whole;
  const std::size_t whole_bytes = count_bytes(whole.chunks);
  const std::size_t sent_bytes = count_bytes(amendment->chunks);
  if (2 * sent_bytes > whole_bytes || count_bytes(current_chunks) + sent_bytes > 2 * whole_bytes) return whole;
  return amendment;
}

}  // namespace crossflow
