// Fleet-wide protocol variants. The first enumerator of each is the product; the others are baselines for comparison.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

/// `ShortestPath` and `Ecmp` use fewer hops and less relay CPU, but lose goodput and fairness under uneven load.
/// `Backpressure` needs no coordinator, but queues more data and takes longer paths. Select them only to measure those
/// differences (journal/routing.md, journal/backpressure.md).
enum class RoutingMode : std::uint8_t { Bargaining, ShortestPath, Ecmp, Backpressure };

/// `Recode` repairs loss on each link with mixtures. `EndToEnd` repairs only from the source: relays retain nothing,
/// but goodput falls with every hop. `None` retransmits on each link: less CPU, more delay. Select the baselines only
/// to measure those differences (journal/coding-modes.md).
enum class CodingMode : std::uint8_t { Recode, EndToEnd, None };

std::string_view to_string(RoutingMode mode);
std::string_view to_string(CodingMode mode);
Result<RoutingMode> parse_routing_mode(std::string_view text);
Result<CodingMode> parse_coding_mode(std::string_view text);

}  // namespace crossflow
