// The results of a command that handles several files and continues after an error.
#pragma once

#include "api/client/progress_line.hpp"
#include "base/core/error.hpp"

namespace crossflow {

/// The code of the first error, which has been printed; nullopt means success.
using CommandOutcome = std::optional<ErrorCode>;

class CommandOutput {
 public:
  explicit CommandOutput(bool prints_json) : prints_json_(prints_json), progress_(!prints_json) {}

  void print_text(std::string_view text);
  /// Writes one line to standard error, and ignores a failure.
  void print_notice(const std::string& text);
  /// Writes to standard error, and in JSON mode to standard output too.
  void print_error(const Error& error);
  void print_if_error(const Result<>& result);

  [[nodiscard]] ProgressLine& get_progress() { return progress_; }
  [[nodiscard]] CommandOutcome get_outcome() const { return outcome_; }

 private:
  bool prints_json_;
  ProgressLine progress_;
  CommandOutcome outcome_;
};

}  // namespace crossflow
