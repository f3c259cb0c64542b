// Converts the inputs and outputs of a round to control messages and back.
#pragma once

#include <span>

#include "mesh/allocation/round_output.hpp"
#include "mesh/control/control_message.pb.h"

namespace crossflow {

using DomainState = std::map<MemberId, SatelliteState>;

/// Writes what differs between `base` and `state`. Numbers are rounded to magnitudes.
void encode_changes(const SatelliteState& base, const SatelliteState& state, control::Satellite& changes);
void encode_changes(const DomainState& base, const DomainState& state, control::Summary& changes);
void apply_changes(const control::Satellite& changes, SatelliteState& state);
void apply_changes(const control::Summary& changes, DomainState& state);

control::Account encode_account(TenantKey tenant, const TenantAccount& account);
TenantAccount decode_account(const control::Account& account);
control::UsageTable encode_usage(const UsageMap& usage);
UsageMap decode_usage(const control::UsageTable& table);
control::BackhaulClaim encode_claim(const BackhaulClaim& claim);
BackhaulClaim decode_claim(const control::BackhaulClaim& claim);
control::Allocation encode_allocation(const SatelliteAllocation& allocation);
SatelliteAllocation decode_allocation(const control::Allocation& allocation);
void append_share(const TenantShare& share, control::ShareTable& table);
std::vector<TenantShare> decode_shares(const control::ShareTable& table);

}  // namespace crossflow
