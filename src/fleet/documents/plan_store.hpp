// A node's copy of the newest contact plan, on disk.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <map>

#include "base/crypto/credentials.hpp"
#include "base/file_system/file_system.hpp"
#include "fleet/documents/plan_amendment.hpp"

namespace crossflow {

using ChunkSet = boost::dynamic_bitset<std::uint8_t>;

struct PlanInventory {
  PlanId plan;
  ChunkSet chunks;                          ///< Has plan.chunk_count bits.
  std::uint32_t inherited_chunk_count = 0;  ///< The first chunks, which belong to ancestors and do not name the plan.

  [[nodiscard]] bool is_complete() const { return !chunks.empty() && chunks.all(); }
  bool operator==(const PlanInventory&) const = default;
};

struct ActivePlan {
  PlanId plan;
  std::vector<PlannedContact> contacts;
  StationCertificates station_certificates;  ///< Those of the contacts' peers.
};

/// Blocking; calls must not overlap. The file plan-chunks has one fixed-size slot per chunk. It is not synced for each
/// chunk, because each read verifies the signature and a bad chunk is fetched again. The file contacts holds
/// this node's part of the last complete plan, which stays in effect while a newer plan overwrites the slots.
class PlanStore {
 public:
  PlanStore(FileSystem& file_system, std::string directory, const Credentials& credentials, std::size_t port_count);

  [[nodiscard]] const PlanInventory& get_inventory() const { return inventory_; }

  /// Returns the new number of ports.
  std::size_t add_port() { return ++port_count_; }
  [[nodiscard]] bool has_chunk_file() const;
  /// Rebuilds the inventory from the valid slots.
  Result<> scan_chunks();
  /// A chunk of a newer plan discards the stored chunks that it does not inherit. A chunk of an older plan that is not
  /// inherited fails with Conflict. If `may_buffer`, a chunk that fails with NoSpace still joins the inventory, from
  /// a bounded buffer, so that the node can forward it.
  Result<> add_chunk(ByteView document, bool may_buffer = false);
  Result<> sync_chunks();
  /// Fails with NotFound if the chunk is not in the inventory. Any other failure removes it from the inventory.
  Result<Bytes> read_chunk(const PlanId& plan, std::uint32_t index);
  /// Forgets a plan whose signer is revoked or retired, so that its version blocks no later plan.
  void discard_revoked_plan();

  /// Extracts this node's contacts from the complete plan and stores them durably. Fails with Conflict if one uses a
  /// port that the node lacks.
  Result<ActivePlan> activate_plan();
  /// Returns the result of the last activate_plan(), or NotFound.
  [[nodiscard]] Result<ActivePlan> load_active_plan() const;

 private:
  using Chunk = VerifiedPlanChunk;

  Result<> open_chunk_file();
  [[nodiscard]] bool is_current(const Chunk& chunk) const;
  Result<> write_slot(std::uint32_t index, ByteView document);
  Result<> write_buffered_chunks();
  Result<Chunk> read_slot(std::uint32_t index);
  Result<Chunk> read_listed_chunk(std::uint32_t index);
  void switch_to_newer_plan(const Chunk& chunk);

  FileSystem& file_system_;
  std::string directory_;
  const Credentials& credentials_;
  std::size_t port_count_;
  std::unique_ptr<File> chunk_file_;
  PlanInventory inventory_;
  std::map<std::uint32_t, Bytes> buffered_chunks_;  // By index. They replace the contents of their slots.
  PlanLineage lineage_;
  Chunk newest_chunk_;  // Any chunk of the newest plan. They have one signer.
};

}  // namespace crossflow
