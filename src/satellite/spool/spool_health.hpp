// What a spool has to tell its operator.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "satellite/spool/spool.hpp"

namespace crossflow {

/// Thread-safe, and performs no I/O.
class SpoolHealth {
 public:
  struct State {
    /// While it is set, the spool accepts no file.
    std::optional<Error> error = Error{ErrorCode::Unavailable, "it has not been opened"};
    std::set<std::string> unidentified_names;  ///< In the content directory.
    std::vector<std::string> read_errors;
    bool has_lost_files = false;
    std::vector<std::string> warnings;
  };

  explicit SpoolHealth(std::string content_directory) : content_directory_(std::move(content_directory)) {}

  void edit_state(const std::function<void(State&)>& edit);
  /// Fails with Unavailable and the cause.
  [[nodiscard]] Result<> check_available() const;
  [[nodiscard]] bool is_unidentified(const std::string& name) const;
  [[nodiscard]] bool has_faults() const { return has_faults_; }
  [[nodiscard]] std::vector<std::string> list_faults() const;
  std::vector<std::string> take_warnings();

 private:
  const std::string content_directory_;
  mutable std::mutex mutex_;
  State state_;
  std::atomic<bool> has_faults_ = true;
  std::atomic<bool> has_warnings_ = false;
};

}  // namespace crossflow
