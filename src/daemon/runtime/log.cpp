#include "daemon/runtime/log.hpp"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/enum_names.hpp"
#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kLevelNames[] = {"debug", "info", "warning", "error"};
constexpr std::string_view kFormatNames[] = {"text", "json"};
constexpr Duration kLineInterval = 1s;
constexpr int kBurstLines = 20;
/// These record the deletion of users' files, so the rate limit does not apply.
constexpr std::string_view kUnlimitedEvents[] = {"watch_file_removed", "watch_directory_removed"};
constexpr std::size_t kMaxQueuedBytes = 1 << 20;
constexpr Duration kBlockedWriteTimeout = 3s;
constexpr std::size_t kRecentLinesPerLevel = 256;
constexpr std::size_t kMaxRecentLineBytes = 2048;

struct EventLimiter {
  TimePoint virtual_time{};  ///< Advances by kLineInterval for each line that is written.
  std::uint64_t suppressed_count = 0;
};

/// Returns 0 or an errno value.
int write_line(std::string_view line) {
  while (!line.empty()) {
    const ssize_t count = write(STDERR_FILENO, line.data(), line.size());
    if (count >= 0) {
      line.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd entry{STDERR_FILENO, POLLOUT, 0};
      poll(&entry, 1, -1);
    } else {
      return errno;
    }
  }
  return 0;
}

/// Thread-safe.
class LineQueue {
 public:
  /// Returns false if the queue is full.
  bool push_line(std::string line) {
    const std::scoped_lock lock(mutex_);
    if (queued_bytes_ >= kMaxQueuedBytes) return false;
    queued_bytes_ += line.size();
    lines_.push_back(std::move(line));
    has_changed_.notify_all();
    return true;
  }

  [[noreturn]] void write_lines() {
    pthread_setname_np(pthread_self(), "log");
    std::unique_lock lock(mutex_);
    while (true) {
      has_changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::string line = std::move(lines_.front());
      write_start_ = TimePoint::clock::now();
      lock.unlock();
      const int error_number = write_line(line);
      lock.lock();
      error_number_ = error_number;
      write_start_.reset();
      queued_bytes_ -= line.size();
      lines_.pop_front();
      has_changed_.notify_all();
    }
  }

  void wait_until_empty(Duration timeout) {
    std::unique_lock lock(mutex_);
    has_changed_.wait_for(lock, timeout, [this] { return lines_.empty(); });
  }

  Result<> check_output() {
    const std::scoped_lock lock(mutex_);
    if (write_start_ && TimePoint::clock::now() - *write_start_ > kBlockedWriteTimeout)
      return make_error(ErrorCode::Unavailable, "standard error is blocked, so log events are delayed or dropped");
    if (error_number_ == 0) return {};
    return make_error(ErrorCode::Io, "cannot write to standard error: {}",
                      std::generic_category().message(error_number_));
  }

 private:
  std::condition_variable has_changed_;
  std::mutex mutex_;               // Guards the members below.
  std::deque<std::string> lines_;  // A line stays until it has been written.
  std::size_t queued_bytes_ = 0;
  OptionalTime write_start_;
  int error_number_ = 0;
};

std::shared_ptr<LineQueue> line_queue;  // Null if log_event() writes directly.
std::uint64_t dropped_line_count = 0;
LogSettings log_settings;
std::mutex log_mutex;
std::map<std::string, EventLimiter, std::less<>> limiters;
using RecentLine = std::pair<TimePoint::rep, std::string>;  // The clock continues across an exec.
std::map<LogLevel, std::deque<RecentLine>> recent_lines;    // Newest first.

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

void start_log_thread() {
  line_queue = std::make_shared<LineQueue>();
  // The thread is detached and shares the queue, because a blocked write must not delay the exit of the process.
  std::thread(&LineQueue::write_lines, line_queue).detach();
}

void flush_log() {
  if (line_queue) line_queue->wait_until_empty(1s);
}

Result<> check_log_output() { return line_queue ? line_queue->check_output() : Result<>(); }

void log_event(LogLevel level, std::string_view event, std::initializer_list<LogField> fields) {
  if (level < log_settings.level) return;
  const std::scoped_lock lock(log_mutex);
  EventLimiter& limiter = limiters[std::string(event)];
  const TimePoint now = TimePoint::clock::now();
  if (limiter.virtual_time > now + (kBurstLines - 1) * kLineInterval &&
      std::ranges::count(kUnlimitedEvents, event) == 0) {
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
  if (dropped_line_count > 0) record["dropped"] = dropped_line_count;
  const std::string line = (log_settings.format == LogFormat::Json ? dump_json(record) : dump_logfmt(record)) + '\n';
  std::deque<RecentLine>& recent = recent_lines[level];
  if (recent.size() == kRecentLinesPerLevel) recent.pop_back();
  recent.emplace_front(now.time_since_epoch().count(), line.substr(0, std::min(line.size() - 1, kMaxRecentLineBytes)));
  const bool is_accepted = line_queue ? line_queue->push_line(line) : write_line(line) == 0;
  dropped_line_count = is_accepted ? 0 : dropped_line_count + 1;
}

std::vector<std::string> list_recent_log_lines(LogLevel min_level, std::size_t max_count, TimePoint min_time) {
  const std::scoped_lock lock(log_mutex);
  std::vector<const RecentLine*> matches;
  for (auto entry = recent_lines.lower_bound(min_level); entry != recent_lines.end(); ++entry) {
    for (const RecentLine& line : entry->second) {
      if (line.first >= min_time.time_since_epoch().count()) matches.push_back(&line);
    }
  }
  std::ranges::sort(matches, std::greater(), &RecentLine::first);
  std::vector<std::string> lines(std::min(matches.size(), max_count));
  for (std::size_t index = 0; index < lines.size(); ++index) lines[index] = matches[index]->second;
  return lines;
}

std::vector<std::uint8_t> export_recent_log_lines() {
  const std::scoped_lock lock(log_mutex);
  return nlohmann::json::to_cbor(recent_lines);
}

void import_recent_log_lines(const std::vector<std::uint8_t>& data) {
  const std::scoped_lock lock(log_mutex);
  nlohmann::json::from_cbor(data).get_to(recent_lines);
}

}  // namespace crossflow
