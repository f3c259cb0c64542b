// Number formats, limits and validation of control messages.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "control/control_message.pb.h"

namespace crossflow {

/// A longer route counts as unreachable.
inline constexpr unsigned kMaxRouteDistance = 200;
/// A satellite's further ports take no part in bargaining.
inline constexpr std::size_t kMaxPlannedPorts = 64;
/// Further satellites of a connected part of a domain get no plan, and solve one-node problems.
inline constexpr std::size_t kMaxDomainMembers = 1024;
inline constexpr std::size_t kMaxReportedClaims = 5;
inline constexpr int kMagnitudesPerClaim = 3;
/// Further tenants with a backlog keep the fraction 1.
inline constexpr std::size_t kMaxActiveTenants = 4096;
inline constexpr std::uint32_t kMaxFlowCount = 1 << 20;

/// Encodes 0, or a value from 2^-64 to 2^64 in steps of 0.5%. Saturates outside that range.
std::uint32_t encode_magnitude(double value);
double decode_magnitude(std::uint32_t code);
/// Encodes a value from -64 to 64 in steps of 1/2048. Saturates outside that range.
std::int32_t encode_price(double price);
double decode_price(std::int32_t code);

/// Returns whether two non-negative values differ by more than `tolerance` times the larger one.
bool differs_relatively(double first, double second, double tolerance);

struct ParsedControlMessage {
  control::Message message;
  std::optional<control::Plan> plan;
};

/// Fails unless every count, index and number in the message is within its limits.
Result<ParsedControlMessage> parse_control_message(ByteView bytes);
/// The same for Message::reports, which only the coordinator parses.
Result<> parse_report_list(const std::string& bytes, control::ReportList& list);

}  // namespace crossflow
