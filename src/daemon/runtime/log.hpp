// The process's structured log on standard error (docs/operations.md).
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

enum class LogLevel : std::uint8_t { Debug, Info, Warning, Error };
enum class LogFormat : std::uint8_t { Text, Json };

Result<LogLevel> parse_log_level(std::string_view text);
Result<LogFormat> parse_log_format(std::string_view text);

struct LogSettings {
  LogLevel level = LogLevel::Info;
  LogFormat format = LogFormat::Text;
};

struct LogField {
  LogField(std::string_view field_name, std::string_view text) : name(field_name), value(text) {}
  LogField(std::string_view field_name, std::integral auto number)
      : name(field_name), value(static_cast<std::int64_t>(number)) {}

  std::string_view name;
  std::variant<std::string_view, std::int64_t> value;
};

/// Call it before other threads start.
void configure_log(const LogSettings& settings);

/// Moves the writes to a thread of their own, so that a stalled reader of standard error cannot block log_event().
/// Lines beyond a bounded queue are dropped, and the next line has their number in the field "dropped". Call it once.
void start_log_thread();
/// Waits up to a second for the queued lines to be written.
void flush_log();
/// Fails while the log's thread is blocked, or if its last write failed.
Result<> check_log_output();

/// Thread-safe. Each `event` name may write a burst of 20 lines, then one a second. The next line that it writes has
/// the number of omitted lines in the field "suppressed".
void log_event(LogLevel level, std::string_view event, std::initializer_list<LogField> fields = {});
/// Thread-safe. Returns lines that this process has logged since `min_time`, newest first and without newlines. Each
/// level keeps its own latest lines, so frequent events do not displace errors.
std::vector<std::string> list_recent_log_lines(LogLevel min_level, std::size_t max_count, TimePoint min_time);
/// Thread-safe. Serializes the recent lines for the next program image of this process.
std::vector<std::uint8_t> export_recent_log_lines();
/// Thread-safe. Replaces the recent lines. `data` must be a result of export_recent_log_lines().
void import_recent_log_lines(const std::vector<std::uint8_t>& data);

}  // namespace crossflow
