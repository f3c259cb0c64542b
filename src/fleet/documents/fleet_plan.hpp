// The fleet's contact plan, and its encoding as signed chunks.
#pragma once

#include <compare>
#include <map>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/contact.hpp"

namespace crossflow {

class Credentials;
namespace fleet {
class PlanId;
}

inline constexpr std::size_t kMaxPlanChunkBytes = 16'380;  ///< With its length, a chunk fills four disk blocks.
inline constexpr std::uint32_t kMaxPlanChunkCount = 65'536;
inline constexpr std::size_t kMaxPlanNodeCount = 100'000;
inline constexpr std::size_t kMaxPlanStationCount = 4096;
/// The start of the year 2200. WallTime overflows in 2262.
inline constexpr std::uint64_t kMaxPlanTimeMs = 7'258'118'400'000;

/// Of two plans, the greater one applies. A `chunk_count` of 0 means that there is no plan.
struct PlanId {
  std::uint64_t version = 0;
  std::uint64_t content_hash = 0;
  std::uint32_t chunk_count = 0;

  auto operator<=>(const PlanId&) const = default;
};

Result<PlanId> read_plan_id(const fleet::PlanId& message);
void write_plan_id(const PlanId& id, fleet::PlanId& message);

struct PlannedLink {
  struct End {
    std::uint32_t node_index = 0;
    PortIndex port = 0;
    float send_rate = 0;  ///< Bytes a second.

    bool operator==(const End&) const = default;
  };
  std::uint64_t start_ms = 0;  ///< Unix time.
  std::uint64_t end_ms = 0;
  std::array<End, 2> ends;
};

/// By name. A satellite needs them to send to a station that cannot answer.
using StationCertificates = std::map<std::string, Bytes>;

struct FleetPlan {
  std::vector<std::string> node_names;
  std::vector<PlannedLink> links;  ///< The links of one port must not overlap.
  StationCertificates station_certificates;
};

struct SignedPlan {
  PlanId id;
  std::vector<Bytes> chunks;
};

/// Each chunk is a document of its own, so that a node can verify and forward it before it has the others.
Result<SignedPlan> sign_plan(const Credentials& signer, FleetPlan plan, std::uint64_t version);

/// Collects the contacts of one node from the link blocks of a plan, in memory proportional to that node's part.
class ContactExtractor {
 public:
  /// For one node. This is about 40 weeks for a satellite that re-pairs every few minutes.
  static constexpr std::size_t kMaxContactCount = 250'000;

  explicit ContactExtractor(std::string node_name) : node_name_(std::move(node_name)) {}

  /// Call with the `links` of each chunk, in order.
  Result<> add_block(ByteView encoded_block);
  std::vector<PlannedContact> take_contacts() { return std::move(contacts_); }
  StationCertificates take_certificates() { return std::move(certificates_); }

 private:
  std::string node_name_;
  std::optional<std::uint32_t> node_index_;
  std::vector<std::string> node_names_;
  std::vector<PlannedContact> contacts_;
  StationCertificates certificates_;
};

}  // namespace crossflow
