// Named records that all ground nodes share: the logs of commands and policy, uploads and telemetry.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/naming/names.hpp"

namespace crossflow {

class Database;

/// The table `documents`. Blocking. A key is a path with '/' as its separator. A call fails with Unavailable until a
/// ground node has accepted the database as its catalog.
class RecordStore {
 public:
  explicit RecordStore(Database& database) : database_(database) {}

  /// Fails with AlreadyExists. After Unavailable the record may still appear.
  Result<> create_record(const std::string& key, const std::string& text);
  Result<> replace_record(const std::string& key, const std::string& text);
  Result<std::optional<std::string>> read_record(const std::string& key);
  Result<bool> has_entry(const std::string& key);
  /// Returns the sorted names of the direct children.
  Result<std::vector<std::string>> list_entries(const std::string& directory);
  /// These succeed if there is nothing to remove.
  Result<> remove_record(const std::string& key);
  Result<> remove_directory(const std::string& directory);
  /// Returns whether the event `name` was confirmed, even if a restore has removed the records that preceded it.
  Result<bool> has_event(const std::string& name);

 private:
  Database& database_;
};

using RecordAccessor = std::function<Result<>(RecordStore&)>;
/// Runs a function on the fleet's records. Blocking and thread-safe.
using StoreAccess = std::function<Result<>(const RecordAccessor&)>;

inline constexpr std::string_view kWithdrawalEvent = "withdrawal";
inline std::string get_event_name(std::string_view kind, std::uint64_t command_id) {
  return fmt::format("{}/{:016x}", kind, command_id);
}
/// A catalog's event is the cancellation of this file ID, because the stores' journals record that.
FileKey get_event_key(std::string name);

Result<> access_catalog_records(Database& database, const RecordAccessor& access);

}  // namespace crossflow
