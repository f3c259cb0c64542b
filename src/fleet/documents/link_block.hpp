// The encoding of planned links in the chunks of a plan. Internal to this module.
#pragma once

#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {

struct LinkBlocks {
  std::vector<std::string> removals;
  std::vector<std::string> additions;
};

Result<> validate_link(const PlannedLink& link, std::size_t node_count);
Result<> validate_contact_count(std::string_view node_name, std::size_t contact_count);
Result<> validate_plan(const FleetPlan& plan);

/// Returns the size of a block that fits a chunk of `signer` which lists `ancestor_count` ancestors.
std::size_t get_block_bytes(const Credentials& signer, std::size_t ancestor_count);
/// Returns at least one encoded LinkBlock.
std::vector<std::string> encode_link_blocks(std::span<const std::string> new_node_names, std::vector<PlannedLink> links,
                                            std::size_t block_bytes, const StationCertificates& certificates = {});
/// Appends the block's names to `node_names`, and its certificates to `certificates`. The caller validates the links
/// that it uses.
Result<std::vector<PlannedLink>> decode_link_block(ByteView encoded_block, std::vector<std::string>& node_names,
                                                   StationCertificates& certificates);
/// Returns the chunks that follow those of the last of `ancestors`.
Result<SignedPlan> sign_link_blocks(const Credentials& signer, LinkBlocks blocks, std::span<const PlanId> ancestors,
                                    std::uint64_t version);

}  // namespace crossflow
