// Validates an operator's input, and builds the action of a command. CommandClient adds the rest and signs it.
#pragma once

#include <span>

#include "base/naming/names.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

/// `change` is that of commands.ChangeTransfer.
Result<commands::Command> make_transfer_command(const std::string& change, const FileKey& key,
                                                const std::string& priority);
/// An empty `key.file_id` selects the command's ID.
Result<commands::Command> make_send_command(const std::string& path, const FileKey& key, const std::string& priority);
commands::Command make_logs_command(const std::string& min_level, std::uint32_t line_count);
/// Each of `assignments` is KEY=VALUE.
Result<commands::Command> make_settings_command(std::span<const std::string> assignments,
                                                std::uint32_t rollback_seconds);

}  // namespace crossflow
