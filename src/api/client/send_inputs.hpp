// Expands the arguments of `crossflow send` into files.
#pragma once

#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

inline constexpr std::string_view kStandardInputPath = "-";

struct SendInput {
  std::string path;
  std::string name;        ///< Of the released file.
  std::uint64_t size = 0;  ///< For the progress bar and the job count only.
  bool is_named = false;   ///< The path is an argument, and was not found in a directory.
};

struct SendInputs {
  std::vector<SendInput> files;
  std::vector<Error> errors;  ///< One for each entry that cannot be sent.
  std::vector<std::string> empty_directories;
  std::vector<std::string> deleted_files;
};

/// A file is named by its last component, and a file in a directory by its path from that directory's parent. Symbolic
/// links inside a directory are not followed. A path that is selected twice is listed once.
SendInputs expand_send_paths(const std::vector<std::string>& paths);

}  // namespace crossflow
