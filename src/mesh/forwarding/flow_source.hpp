// How the forwarder pulls a satellite's own data.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/core/time.hpp"
#include "base/core/units.hpp"
#include "base/wire/symbol_batch.hpp"
#include "mesh/allocation/round_input.hpp"

namespace crossflow {

/// One tenant's data on this satellite.
struct FlowBacklog {
  std::string tenant;
  ByteCount unsent_bytes = 0;    ///< Not yet taken, due repairs included and paused files excluded.
  bool is_ready = false;         ///< The next batch is in memory, so take_batch() may be called.
  bool is_next_express = false;  ///< The next batch belongs to a file within the express size limit, or is a repair.
};

/// A flow's next file is the shortest of the highest priority. Its oldest one is the first accepted of that priority.
enum class FileChoice : std::uint8_t { Next, Oldest };

/// By stream ID.
using ReturnedBatches = std::map<std::uint64_t, std::vector<BatchHeader>>;

class FlowSource {
 public:
  using FileVisitor = std::function<bool(unsigned priority, ByteCount unsent_bytes)>;

  virtual ~FlowSource() = default;

  /// Constant time. A flow keeps its index for the life of the source. Any non-const call invalidates the span.
  [[nodiscard]] virtual std::span<const FlowBacklog> get_flows() const = 0;
  /// Calls `visit` for the flow's files, the next one first, until it returns false. The lowest priority is 0.
  virtual void visit_files(std::size_t flow_index, const FileVisitor& visit) const = 0;
  /// Returns when the flow's oldest file was accepted, or nullopt unless that file has waited for several seconds.
  [[nodiscard]] virtual std::optional<WallTime> find_oldest_file_time(std::size_t flow_index, TimePoint now) const = 0;
  /// Returns one entry for each flow.
  [[nodiscard]] virtual std::vector<FlowUrgency> list_urgencies(TimePoint now) const = 0;
  /// Returns 1 to `max_symbol_count` symbols of one generation of a ready flow, with header.block, header.row_mask and
  /// header.destination set. `deadline` is the one that the batch will carry: it is not late before then.
  /// The next file replaces an oldest one that is not in memory yet.
  virtual SymbolBatch take_batch(std::size_t flow_index, FileChoice file, std::size_t max_symbol_count,
                                 TimePoint deadline, TimePoint now) = 0;
  /// Makes the rows of taken batches unsent again, unless the ground has confirmed them.
  virtual void return_batches(const ReturnedBatches& batches, TimePoint now) = 0;
};

}  // namespace crossflow
