// The statistics of a ground node's receiver, which any client of the API can read.
#pragma once

#include <cstdint>
#include <string>

namespace crossflow {

struct ReceiverCounters {
  std::uint64_t received_symbols = 0;
  std::uint64_t solved_symbols = 0;          ///< Originals that were computed from mixtures.
  std::uint64_t non_innovative_symbols = 0;  ///< Received symbols that did not raise a rank.
  std::uint64_t stored_segments = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t corrupt_segments = 0;      ///< Failed their hash or format check.
  std::uint64_t unknown_key_segments = 0;  ///< Encrypted for a key that the ground has erased or lost.
  std::uint64_t expired_segments = 0;      ///< Abandoned by their source, or dropped because scratch space failed.
  std::uint64_t deferred_segments = 0;     ///< Dropped because their file cannot be stored while others can.
  std::uint64_t spilled_bytes = 0;
  std::uint64_t released_files = 0;
  std::uint64_t collected_attempts = 0;
  std::uint64_t store_errors = 0;
  std::uint64_t scratch_errors = 0;
  std::uint64_t malformed_queries = 0;
  std::uint64_t replies = 0;
  std::uint64_t reply_bytes = 0;
  std::uint64_t signatures = 0;
  // Gauges.
  std::uint64_t assembly_bytes = 0;
  std::uint64_t store_backlog_bytes = 0;
  std::uint64_t store_queue_bytes = 0;  ///< The part of store_backlog_bytes that is on the scratch disk.
  std::uint64_t slow_stores = 0;
  std::uint64_t failed_stores = 0;   ///< Of several stores, those that failed while another one worked.
  std::uint64_t degraded_files = 0;  ///< The fleet's released files that lack one of their two copies.
  bool is_store_down = false;
  std::string last_store_error;
};

}  // namespace crossflow
