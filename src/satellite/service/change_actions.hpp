// The commands that change transfers.
#pragma once

#include "api/common/api_types.hpp"
#include "satellite/service/command_actions.hpp"

namespace crossflow {

/// Returns one line for people.
std::string describe_transfer(const TransferStatus& status);

// These block.

Result<std::vector<TransferReport>> list_product_transfers(TransferService& transfers, const FileKey& product);
Result<std::string> run_transfer_change(const CommandResources& resources, const CommandAttempt& attempt);
/// Changes every file of the product that is still open.
Result<std::string> run_product_change(const CommandResources& resources, const CommandAttempt& attempt);
/// Fails if the command may have overtaken one that copies the content.
Result<> check_ordered_deletion(const CommandAttempt& attempt, const std::string& content_name);

}  // namespace crossflow
