// Number formats, limits and validation of control messages.
#pragma once

#include <optional>

#include "control/message_codec.hpp"
#include "prices/price_message.pb.h"

namespace crossflow::prices {

/// A satellite's further ports take no part in bargaining.
inline constexpr std::size_t kMaxPlannedPorts = 64;
/// Further satellites of a connected part of a domain get no plan, and solve one-node problems.
inline constexpr std::size_t kMaxPlannedMembers = 1024;
inline constexpr std::size_t kMaxReportedClaims = 5;
inline constexpr int kMagnitudesPerClaim = 3;
/// Further tenants with a backlog keep the fraction 1.
inline constexpr std::size_t kMaxActiveTenants = 4096;
inline constexpr std::uint32_t kMaxFlowCount = 1 << 20;

/// Encodes a value from -64 to 64 in steps of 1/2048. Saturates outside that range.
std::int32_t encode_price(double price);
double decode_price(std::int32_t code);

struct ParsedPriceMessage {
  proto::Message message;
  std::optional<proto::Plan> plan;
};

/// Fails unless every count, index and number in the message is within its limits.
Result<ParsedPriceMessage> parse_price_message(ByteView bytes);
/// The same for Message::reports, which only the coordinator parses.
Result<> parse_report_list(const std::string& bytes, proto::ReportList& list);

}  // namespace crossflow::prices
