// An append-only record of a satellite's uploads and limits. It survives SIGKILL, and a restarted node continues it.
// Each line has tab-separated fields, starts with Unix nanoseconds and an IntakeEvent::Kind, and has its other members.
#pragma once

#include <functional>
#include <set>

#include "transfer/source/intake_observer.hpp"

namespace crossflow {

struct IntakeEvent {
  enum class Kind : std::uint8_t {
    Opened,  ///< The node has started, so all earlier uploads have ended.
    Limits,
    Started,
    Refused,
    Accepted,
    Aborted
  };

  Kind kind = Kind::Opened;
  WallTime time;
  std::uint64_t upload_index = 0;  ///< Unique since the last event Opened.
  /// The declared size for Started, the actual one for Accepted, and the spool's capacity for Limits.
  std::optional<std::uint64_t> size_bytes;
  FileKey key;                           ///< Only for Started, as is `priority`.
  Priority priority = Priority::Normal;  ///< The submitted one.
  std::set<std::string> tenants;         ///< Only for Limits: those that have the default quota.
};

/// Creates `path` if absent. The observer writes each event before it can affect another upload.
Result<std::unique_ptr<IntakeObserver>> open_intake_log(const std::string& path, std::uint64_t spool_bytes);

/// Calls `handler` for each complete line from `offset` on, and advances `offset`. An absent file has no lines.
Result<> read_intake_log(const std::string& path, std::uint64_t& offset,
                         const std::function<void(const IntakeEvent&)>& handler);

}  // namespace crossflow
