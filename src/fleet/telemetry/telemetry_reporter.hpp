// Describes a node to the ground (docs/operations.md).
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "api/common/api_types.hpp"
#include "fleet/channel/operations_router.hpp"

namespace crossflow {

struct NodeReport;
struct SpoolUsage;
namespace telemetry {
class Summary;
}

/// What a NodeReport lacks.
struct TelemetryInput {
  std::string version;
  std::string domain;
  std::uint64_t journal_id = 0;
  std::uint64_t command_sequence = 0;
  std::vector<TransferReport> open_transfers;  ///< Each list is cut at its end if it does not fit.
  std::vector<TransferReport> finished_transfers;
  std::vector<std::string> errors;
  WallTime wall_time;  ///< The epoch on a satellite, whose clock nobody relies on.
};

class TelemetryReporter {
 public:
  static constexpr Duration kInterval = 2s;
  /// No report has room for more.
  static constexpr std::size_t kMaxTransferCount = 256;

  explicit TelemetryReporter(OperationsRouter& router) : router_(router) {}

  /// Call it every kInterval, with or without a path.
  void send_report(const NodeReport& report, const TelemetryInput& input, TimePoint now);

 private:
  struct SpoolSample {
    TimePoint time;
    std::map<std::string, ByteCount> free_bytes;  // By tenant. The empty name is the whole spool.
  };

  void add_links(const NodeReport& report, telemetry::Summary& summary, TimePoint now);
  void add_tenants(const NodeReport& report, telemetry::Summary& summary, TimePoint now);
  void add_time_until_full(const SpoolUsage& usage, telemetry::Summary& summary, TimePoint now);
  /// Returns the bytes a second since the last report, and sets `previous_bytes` to `bytes`.
  std::uint64_t update_rate(ByteCount& previous_bytes, ByteCount bytes, TimePoint now) const;

  OperationsRouter& router_;
  OptionalTime report_time_;
  std::vector<ByteCount> link_bytes_;
  std::map<std::string, ByteCount> tenant_bytes_;
  std::deque<SpoolSample> spool_samples_;
};

/// Answers the ground's search for a file that the periodic reports omit.
class SearchResponder final : public OperationsEndpoint {
 public:
  /// No answer has room for more.
  static constexpr std::size_t kMaxMatchCount = 64;
  /// An empty tenant selects all tenants. If `is_partial`, the file ID is the text of Sender::search_transfers().
  using Finder = std::function<std::vector<TransferReport>(const TransferKey&, bool is_partial, TimePoint now)>;

  SearchResponder(OperationsRouter& router, Finder find_transfers);
  void handle_message(const OperationsMessage& message, TimePoint now) override;

 private:
  OperationsRouter& router_;
  Finder find_transfers_;
};

}  // namespace crossflow
