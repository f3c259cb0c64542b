// `crossflow status`, `cancel`, `pause`, `resume`, `priority` and `export` (docs/cli.md).
#pragma once

#include "api/client/client_options.hpp"
#include "api/client/command_output.hpp"

namespace crossflow {

enum class TransferAction : std::uint8_t { Show, Cancel, Pause, Resume, SetPriority, Export };

struct TransferOptions {
  /// Each is FILE_ID or TENANT/FILE_ID. If empty, the command describes the node and lists its transfers.
  std::vector<std::string> transfers;
  std::string priority;
  std::string output_path;
  bool discards = false;
  bool waits = false;
  std::optional<double> timeout_seconds;
  // For the list.
  std::optional<std::string> state;
  bool describes_only_node = false;
};

CommandOutcome run_transfer_command(const ClientOptions& client_options, TransferAction action,
                                    const TransferOptions& options);

}  // namespace crossflow
