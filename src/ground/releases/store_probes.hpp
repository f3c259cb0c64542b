// Keeps a follower from waiting for the timeouts of a store that does not answer.
#pragma once

#include <future>

#include "ground/store/store_backend.hpp"

namespace crossflow {

class StoreProbes {
 public:
  explicit StoreProbes(std::vector<std::string> locations) : locations_(std::move(locations)) {}

  /// Reads a record of the store in another thread, unless an earlier read is still running. Fails with Unavailable
  /// once that read has taken 5 s, or with its error.
  Result<> probe_store(std::size_t store_index);

 private:
  struct Probe {
    std::unique_ptr<StoreBackend> backend;
    std::future<Result<bool>> result;  // Its destructor waits for the read.
    TimePoint deadline;
  };

  const std::vector<std::string> locations_;
  std::map<std::size_t, Probe> probes_;
};

}  // namespace crossflow
