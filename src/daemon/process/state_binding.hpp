// Remembers the ID of a satellite's spool outside of its state directory, so that an empty mount point is not taken for
// a first start (docs/durability.md).
#pragma once

#include <array>
#include <filesystem>
#include <optional>

#include "base/core/error.hpp"

namespace crossflow {

/// Of the file beside the binding that holds the time at which the node last locked a state directory.
inline constexpr const char* kStartTimeSuffix = ".start";

/// Returns a hidden file in $CROSSFLOW_BINDING_DIRECTORY, or else beside the configuration.
std::string get_state_binding_path(const std::filesystem::path& configuration_path);
/// Makes the node accept the volume that is now at the spool's path, and forget any earlier one. The request is stored
/// on that volume, so it never applies to another. A running node handles it within a second.
Result<> request_spool_adoption(const std::string& state_directory);

class StateBinding {
 public:
  StateBinding(std::string path, std::string state_directory)
      : path_(std::move(path)), state_directory_(std::move(state_directory)) {}

  /// Fails if files that the node accepted now could be hidden by a later mount or unmount. Changes nothing.
  [[nodiscard]] Result<> check_volume() const;
  /// Records the spool of the locked directory. Fails, and keeps the old record, if the node has had another before.
  [[nodiscard]] Result<> bind_directory();
  /// Ignores a request that may precede the last call of expire_covered_requests().
  [[nodiscard]] bool has_adoption_request() const;
  /// Expires the requests on all other volumes, such as the one that this volume covers.
  [[nodiscard]] Result<> expire_covered_requests() const;
  /// Handles and removes the request.
  [[nodiscard]] Result<> adopt_spool() const;

 private:
  struct Record {
    std::string spool_id;
    std::string directory;
    std::string mount_point;          ///< Of the directory's volume or bind mount; empty if that also holds the record.
    bool may_name_legacy_id = false;  ///< An earlier version has written the record.

    bool operator==(const Record&) const = default;
  };

  /// The device, inode, size and change time of a file, or zeros if it is absent.
  using FileVersion = std::array<std::int64_t, 5>;

  [[nodiscard]] static FileVersion read_file_version(const std::string& path);
  /// Returns nullopt if the record is absent or damaged, or if an adoption overrules it.
  [[nodiscard]] std::optional<Record> read_record() const;
  /// Returns the present value for Record::mount_point.
  [[nodiscard]] std::string find_separate_mount_point() const;
  /// Returns "" until the spool has been opened for the first time.
  [[nodiscard]] std::string read_spool_id() const;
  [[nodiscard]] bool has_spool_of(const Record& record) const;
  [[nodiscard]] bool has_entry(std::string_view name) const;

  std::string path_;
  std::string state_directory_;
  /// Of the record and of the spool's ID file, when they were last found to agree.
  std::optional<std::array<FileVersion, 2>> bound_versions_;
};

}  // namespace crossflow
