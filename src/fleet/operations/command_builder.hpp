// Validates an operator's input, and builds the action of a command. CommandClient adds the rest and signs it.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/naming/names.hpp"
#include "base/naming/removal_terms.hpp"
#include "fleet/commands/commands.pb.h"

namespace crossflow {

/// `change` is that of commands.ChangeTransfer.
Result<commands::Command> make_transfer_command(const std::string& change, const FileKey& key,
                                                const std::string& priority);
/// An empty `key.file_id` selects the command's ID.
Result<commands::Command> make_send_command(const std::string& path, const FileKey& key, const std::string& priority,
                                            const std::map<std::string, std::string>& metadata = {},
                                            const std::string& name = "", const RemovalTerms& removal = {});
commands::Command make_logs_command(const std::string& min_level, std::uint32_t line_count);
/// Each of `assignments` is KEY=VALUE.
Result<commands::Command> make_settings_command(std::span<const std::string> assignments,
                                                std::uint32_t rollback_seconds);
Result<commands::Command> make_activation_command(const std::string& name, bool is_rollback,
                                                  std::uint32_t rollback_seconds, std::uint32_t soak_seconds);
commands::Command make_upload_listing_command();
Result<commands::Command> make_upload_removal_command(const std::string& name);

/// The limits of a commands.Rollout. The defaults are 1%, 10% and 5% of the satellites, and the first two at least 1.
struct RolloutLimits {
  std::optional<std::uint32_t> canary_count;
  std::optional<std::uint32_t> max_active_count;
  std::optional<std::uint32_t> max_failure_count;
};
commands::Rollout make_rollout(const RolloutLimits& limits, std::uint32_t satellite_count);

}  // namespace crossflow
