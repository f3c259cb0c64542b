// Describes transfers and nodes for people.
#pragma once

#include "api/common/api_types.hpp"

namespace crossflow {

struct NodeReport;

/// Explains a TransferReport::wait_reason.
std::string_view describe_wait_reason(std::string_view reason);

// Each result ends with a newline.
std::string format_transfer_heading();
std::string format_transfer_row(const TransferReport& report);
std::string format_transfer_details(const TransferReport& report);
std::string format_node_report(const NodeReport& report);

}  // namespace crossflow
