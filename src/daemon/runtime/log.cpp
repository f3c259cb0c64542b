#include "daemon/runtime/log.hpp"

#include <cstdio>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/enum_names.hpp"
#include "base/json_text.hpp"
#include "base/timestamp.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kLevelNames[] = {"debug", "info", "warning", "error"};
constexpr std::string_view kFormatNames[] = {"text", "json"};
constexpr Duration kLineInterval = 1s;
constexpr int kBurstLines = 20;

struct EventLimiter {
  TimePoint virtual_time{};  ///< Advances by kLineInterval for each line that is written.
  std::uint64_t suppressed_count = 0;
};

LogSettings log_settings;
std::mutex log_mutex;
std::map<std::string, EventLimiter, std::less<>> limiters;

bool can_omit_quotes(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return character > ' ' && character <= '~' && character != '"' && character != '=' && character != '\\';
  });
}

std::string dump_logfmt(const nlohmann::ordered_json& record) {
  std::string line;
  for (const auto& [name, value] : record.items()) {
    const bool is_bare = value.is_string() && can_omit_quotes(value.get_ref<const std::string&>());
    line +=
        fmt::format("{}{}={}", line.empty() ? "" : " ", name, is_bare ? value.get<std::string>() : dump_json(value));
  }
  return line;
}

}  // namespace

Result<LogLevel> parse_log_level(std::string_view text) { return parse_enum<LogLevel>("level", kLevelNames, text); }
Result<LogFormat> parse_log_format(std::string_view text) {
  return parse_enum<LogFormat>("format", kFormatNames, text);
}

void configure_log(const LogSettings& settings) { log_settings = settings; }

void log_event(LogLevel level, std::string_view event, std::initializer_list<LogField> fields) {
  if (level < log_settings.level) return;
  const std::scoped_lock lock(log_mutex);
  EventLimiter& limiter = limiters[std::string(event)];
  const TimePoint now = TimePoint::clock::now();
  if (limiter.virtual_time > now + (kBurstLines - 1) * kLineInterval) {
    ++limiter.suppressed_count;
    return;
  }
  limiter.virtual_time = std::max(limiter.virtual_time, now) + kLineInterval;

  nlohmann::ordered_json record{{"time", format_timestamp(WallTime::clock::now())},
                                {"level", kLevelNames[static_cast<std::size_t>(level)]},
                                {"event", event}};
  for (const LogField& field : fields) {
    std::visit([&](auto value) { record[std::string(field.name)] = value; }, field.value);
  }
  if (limiter.suppressed_count > 0) record["suppressed"] = std::exchange(limiter.suppressed_count, 0);
  const std::string line = (log_settings.format == LogFormat::Json ? dump_json(record) : dump_logfmt(record)) + '\n';
  std::fputs(line.c_str(), stderr);
}

}  // namespace crossflow
