#include <set>
#include <thread>

#include "base/core/posix.hpp"
#include "base/core/timestamp.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/releases/line_sorter.hpp"
#include "ground/releases/open_log_ends.hpp"
#include "ground/releases/release_feed.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/store/batch_results.hpp"

namespace crossflow {
namespace {

/// A cursor file has this prefix and the start time until it has a position.
constexpr std::string_view kStartTimePrefix = "since ";

std::string format_release(const DeliveryStore& store, const LedgerRecord& record, bool is_json) {
  return format_release(record, store.get_location(record), is_json);
}

/// Prints the selected releases, oldest first. With --follow, it adds their keys and those of cancelled files to
/// `final_keys`, and skips the keys that are there.
Result<> print_releases(DeliveryStore& store, const ReleaseSelection& selection, const ReleaseOptions& options,
                        std::set<FileKey>& final_keys) {
  LineSorter sorter;
  Result<> first_failure;
  const auto add_batch = [&](std::span<const FileKey> selected_keys) -> Result<> {
    std::vector<FileKey> keys(selected_keys.begin(), selected_keys.end());
    std::erase_if(keys, [&](const FileKey& key) { return final_keys.contains(key); });
    std::vector<TimedLine> lines(keys.size());
    const BatchResults results = run_in_parallel(keys.size(), [&](std::size_t index) {
      return read_published_record(store, keys[index]).map([&](const LedgerRecord& record) {
        lines[index] = {record.release->release_time, format_release(store, record, options.is_json)};
      });
    });
    for (std::size_t index = 0; index < keys.size(); ++index) {
      Result<> result = results[index];
      if (result) RETURN_IF_ERROR(sorter.add_line(std::move(lines[index])));
      if (options.should_follow && ignore_error(ErrorCode::Conflict, result)) final_keys.insert(keys[index]);
      if (options.file_ids.empty()) result = ignore_error(ErrorCode::Conflict, result);
      if (options.file_ids.empty() || options.should_follow) result = ignore_error(ErrorCode::NotFound, result);
      if (first_failure) {
        first_failure = result;
      } else if (!result && !options.should_follow) {
        fmt::print(stderr, "crossflow: {}\n", result.error().message);
      }
    }
    return {};
  };
  RETURN_IF_ERROR(selection.visit_keys(add_batch));
  RETURN_IF_ERROR(sorter.drain_lines([](const TimedLine& line) { fmt::print("{}", line.text); }));
  return first_failure;
}

/// Returns once every named file ID is released.
Result<> follow_releases(DeliveryStore& store, const ReleaseSelection& selection, const ReleaseOptions& options) {
  const std::set<std::string> named_file_ids(options.file_ids.begin(), options.file_ids.end());
  std::set<FileKey> final_keys;
  std::string last_warning;
  while (true) {
    Result<> result = print_releases(store, selection, options, final_keys);
    if (std::fflush(stdout) != 0) return make_errno_error(ErrorCode::Io, "cannot write to standard output");
    if (!result && (result.error().code == ErrorCode::InvalidArgument || result.error().code == ErrorCode::Conflict)) {
      return result;
    }
    if (final_keys.size() == named_file_ids.size()) return {};
    warn_about_retry(result, last_warning);
    std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
  }
}

/// A cursor passes each release once, so with one it also prints those that may still be published. It then prints
/// nothing and fails with Unavailable while the store does not tell whether one was resolved as lost.
Result<> print_records(DeliveryStore& store, const ReleaseOptions& options, const std::vector<LedgerRecord>& records) {
  const bool has_cursor = options.cursor_path || options.should_follow;
  std::vector<std::string> lines(records.size());
  const BatchResults results = run_in_parallel(records.size(), [&](std::size_t index) -> Result<> {
    const Result<LoggedReleaseState> state = read_logged_release_state(store, records[index]);
    if (!has_cursor || (!state && state.error().code == ErrorCode::Unavailable)) RETURN_IF_ERROR(state);
    if (has_cursor ? state != LoggedReleaseState::Abandoned : state == LoggedReleaseState::Published)
      lines[index] = format_release(store, records[index], options.is_json);
    return {};
  });
  if (has_cursor) RETURN_IF_ERROR(results.get_first_failure());
  for (const std::string& line : lines) fmt::print("{}", line);
  return results.get_first_failure();
}

/// The cursor is saved after the output that it covers, so an interruption can repeat releases but not omit them.
Result<> print_release_log(DeliveryStore& store, ReleaseOptions options) {
  FileSystem& file_system = get_posix_file_system();
  std::string cursor;
  if (options.cursor_path && file_system.has_path(*options.cursor_path) != false) {
    ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(file_system, *options.cursor_path));
    cursor = as_string_view(bytes);
  }
  std::optional<std::string> position;
  if (options.cursor_path) position = cursor;
  if (cursor.starts_with(kStartTimePrefix)) {
    if (!options.start_time) options.start_time = cursor.substr(kStartTimePrefix.size());
    position = "";
  }
  ASSIGN_OR_RETURN(const auto start_time, parse_time_option("--since", options.start_time));
  ASSIGN_OR_RETURN(ReleaseFeed feed, ReleaseFeed::open(options, position));
  // A cursor that has a position lists every later entry, whatever its time.
  const WallTime checked_time = position.value_or("").empty() ? start_time.value_or(WallTime()) : WallTime();
  const Result<> log_ends = check_open_log_ends(options, checked_time, WallTime::max());
  if (!log_ends && options.should_follow) fmt::print(stderr, "crossflow: warning: {}\n", log_ends.error().message);
  for (std::string last_warning;;) {
    const auto releases = feed.read_releases();
    if (!options.should_follow) RETURN_IF_ERROR(releases);
    while (releases) {
      const Result<> result = print_records(store, options, *releases);
      if (result) break;
      if (!options.should_follow) return result;
      warn_about_retry(result, last_warning);
      std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
    }
    warn_about_retry(releases.map([](const auto& /*records*/) {}), last_warning);
    if (std::fflush(stdout) != 0) return make_errno_error(ErrorCode::Io, "cannot write to standard output");
    std::string next_cursor = options.cursor_path ? feed.encode_cursor() : "";
    if (next_cursor.empty() && start_time) next_cursor = std::string(kStartTimePrefix) + format_timestamp(*start_time);
    if (options.cursor_path && cursor != next_cursor) {
      cursor = std::move(next_cursor);
      RETURN_IF_ERROR(replace_file(file_system, *options.cursor_path, as_byte_view(cursor)));
    }
    if (releases && !releases->empty()) continue;
    if (!options.should_follow) return feed.check_completeness().and_then([&] { return log_ends; });
    std::this_thread::sleep_for(ReleaseFeed::kPollInterval);
  }
}

}  // namespace

Result<> list_releases(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  if (!options.is_json) print_release_header();
  if (options.start_time || options.cursor_path || (options.should_follow && options.file_ids.empty()))
    return print_release_log(*store, options);
  ASSIGN_OR_RETURN(const auto selection, ReleaseSelection::open(options));
  if (options.should_follow) return follow_releases(*store, selection, options);
  std::set<FileKey> final_keys;
  return selection.add_ledger_losses(print_releases(*store, selection, options, final_keys));
}

}  // namespace crossflow
