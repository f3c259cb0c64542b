// `crossflow send` (docs/cli.md).
#pragma once

#include "api/client/client_options.hpp"
#include "api/client/command_output.hpp"

namespace crossflow {

struct SendOptions {
  std::vector<std::string> paths;
  std::optional<std::string> file_id;
  std::optional<std::string> product_id;
  std::optional<std::string> replaced_file_id;
  std::optional<std::string> name;
  std::string priority = "normal";
  std::vector<std::string> metadata;  ///< Each entry is KEY=VALUE.
  bool waits = false;
  bool retries = false;
  bool removes_files = false;
  bool runs_command = false;      ///< `paths` is a command line, and its standard output is the file.
  bool assumes_finished = false;  ///< Applies to a pipe, and to a file whose writers the kernel does not reveal.
  std::optional<double> timeout_seconds;
  std::optional<std::string> deadline;  ///< Seconds from now, or an RFC 3339 time.
  std::optional<std::string> expiry;    ///< See parse_expiry().
  bool is_evictable = false;
  std::optional<std::size_t> job_count;
};

CommandOutcome run_send_command(const ClientOptions& client_options, const SendOptions& options);

}  // namespace crossflow
