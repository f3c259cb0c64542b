#include "daemon/udp/saved_addresses.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "base/core/executor.hpp"
#include "base/file_system/file_system.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxAddressCount = 16;
/// From the first session, whose node may be revoked or cut off, and then lists no other.
constexpr Duration kDialDuration = 10s;

}  // namespace

SavedAddresses::SavedAddresses(const NodeEnvironment& environment)
    : environment_(environment), path_(environment.state_directory + "/ground-addresses") {
  const Bytes contents = read_whole_file(environment.file_system, path_).value_or(Bytes());
  std::istringstream lines{std::string(as_string_view(contents))};
  for (std::string address; addresses_.size() < kMaxAddressCount && lines >> address;) {
    if (SocketAddress::is_numeric(address).has_value()) addresses_.push_back(address);
  }
}

void SavedAddresses::merge_addresses(GroundAddresses& addresses, TimePoint now) {
  std::vector<std::string> recent_addresses;
  for (const auto& [address, connected_node] : addresses) {
    if (connected_node) recent_addresses.push_back(address);
  }
  if (recent_addresses.empty()) dial_end_time_ = now + kDialDuration;
  for (const std::string& address : addresses_) {
    if (now < dial_end_time_) addresses.try_emplace(address);
    if (std::ranges::count(recent_addresses, address) == 0) recent_addresses.push_back(address);
  }
  recent_addresses.resize(std::min(recent_addresses.size(), kMaxAddressCount));
  if (is_saving_ || recent_addresses == addresses_) return;
  addresses_ = std::move(recent_addresses);
  is_saving_ = true;
  environment_.executor.submit_work(
      [&file_system = environment_.file_system, path = path_, text = fmt::format("{}\n", fmt::join(addresses_, "\n"))] {
        return replace_file(file_system, path, as_byte_view(text));
      },
      [this](const Result<>& result, TimePoint /*now*/) {
        is_saving_ = false;
        if (!result) log_event(LogLevel::Warning, "ground_addresses_not_saved", {{"error", result.error().message}});
      });
}

}  // namespace crossflow
