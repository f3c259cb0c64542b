#include "daemon/configuration/setting_overrides.hpp"

#include <sstream>

namespace crossflow {
namespace {

constexpr std::string_view kRemoteKeys =
    " disabled_features domain express_file_bytes generation_size listen log.format log.level min_segment_bytes mtu"
    " open_loop_loss packet_threads path_count poll_interval_ms ports relay_buffer_bytes round_period_ms"
    " socket_buffer_bytes source_rate_mbps spool_bytes striped_file_bytes transmit_start udp_offload watch_completion"
    " watches.NAME worker_threads ";
constexpr std::string_view kSeparator = " = ";

}  // namespace

Result<> set_override(SettingOverrides& overrides, const std::string& key, const std::string& value) {
  constexpr std::string_view kWatchPrefix = "watches.";
  constexpr std::string_view kNameCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-";
  const bool is_watch = key.starts_with(kWatchPrefix) && key.size() > kWatchPrefix.size() &&
                        key.find_first_not_of(kNameCharacters, kWatchPrefix.size()) == std::string::npos;
  if (!is_watch &&
      (key.find(' ') != std::string::npos || kRemoteKeys.find(' ' + key + ' ') == std::string_view::npos)) {
    return make_error(ErrorCode::InvalidArgument, "{:?} cannot be set from the ground; these keys can:{}",
                      std::string_view(key), kRemoteKeys.substr(0, kRemoteKeys.size() - 1));
  }
  // A second line could set any other key.
  if (value.find_first_of("\r\n") != std::string::npos)
    return make_error(ErrorCode::InvalidArgument, "the value of {} must be one line", key);
  overrides.erase(key);
  if (!value.empty()) overrides.emplace(key, value);
  return {};
}

std::string format_overrides(const SettingOverrides& overrides) {
  std::string text;
  for (const auto& [key, value] : overrides) text += fmt::format("{}{}{}\n", key, kSeparator, value);
  return text;
}

Result<SettingOverrides> parse_overrides(const std::string& text) {
  SettingOverrides overrides;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.empty() || line.starts_with('#')) continue;
    const std::size_t position = line.find(kSeparator);
    if (position == std::string::npos) return make_error(ErrorCode::Corrupt, "a line lacks the form KEY = VALUE");
    RETURN_IF_ERROR(set_override(overrides, line.substr(0, position), line.substr(position + kSeparator.size())));
  }
  return overrides;
}

}  // namespace crossflow
