// A node's statistics in the Prometheus text format (docs/operations.md).
#pragma once

#include <string>

namespace crossflow {

struct NodeReport;

inline constexpr const char* kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

std::string format_metrics(const NodeReport& report);

}  // namespace crossflow
