// Named records that all ground nodes share: the logs of commands and policy, uploads and telemetry.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/naming/names.hpp"

namespace crossflow {

class Database;

/// Blocking. A key is a path with '/' as its separator.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  /// Fails with AlreadyExists. After Unavailable the record may still appear.
  virtual Result<> create_record(const std::string& key, const std::string& text) = 0;
  virtual Result<> replace_record(const std::string& key, const std::string& text) = 0;
  virtual Result<std::optional<std::string>> read_record(const std::string& key) = 0;
  virtual Result<bool> has_entry(const std::string& key) = 0;
  /// Returns the sorted names of the direct children.
  virtual Result<std::vector<std::string>> list_entries(const std::string& directory) = 0;
  /// These succeed if there is nothing to remove.
  virtual Result<> remove_record(const std::string& key) = 0;
  virtual Result<> remove_directory(const std::string& directory) = 0;
  /// Returns whether the event `name` was confirmed, even if a restore has removed the records that preceded it.
  virtual Result<bool> has_event(const std::string& name) = 0;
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

/// The table `documents`. A call fails with Unavailable until a ground node has accepted the database as its catalog.
Result<> access_catalog_records(Database& database, const RecordAccessor& access);

}  // namespace crossflow
