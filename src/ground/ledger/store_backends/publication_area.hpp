// Builds the directory that becomes TENANT/FILE_ID outside the staging area. A program that clears the staging area can
// hold a descriptor of an attempt's directory, and would empty it even after a rename to the tenant.
//
//   publishing/TENANT/FILE_ID.ATTEMPT_ID-NONCE/   a workspace, whose name is never used again
//     release/NAME                                a hard link to the staged file; a tombstone after the publication
//     claim/                                      the attempt's staging directory
//
// Only one workspace can receive the staging directory. Any node may publish the release of that workspace, and no
// other. A claimed workspace stays until the file ID has its final outcome.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. The caller syncs, so that a batch can share its syncs.
class PublicationArea {
 public:
  PublicationArea(FileSystem& file_system, const std::string& root, std::uint64_t seed)
      : file_system_(file_system), state_path_(fmt::format("{}/{}", root, kStoreStateDirectory)), names_(seed) {}

  /// Returns the path of a new workspace, without creating it.
  std::string draw_workspace(const Attempt& attempt);
  [[nodiscard]] static std::string get_release_directory(const std::string& workspace) {
    return workspace + "/release";
  }

  // The steps before the rename to the tenant. Each must be durable before the next. They fail with NotFound if the
  // file is gone or has changed, and otherwise keep attempt.verified_change_time current.

  /// Returns the directories to sync.
  Result<std::vector<std::string>> create_workspace(CommittedAttempt& attempt, const std::string& workspace);
  Result<> claim_attempt(const Attempt& attempt, const std::string& workspace);
  /// Leaves the file with one name. Idempotent.
  Result<> remove_staged_link(CommittedAttempt& attempt, const std::string& workspace);

  Result<bool> has_claim(const std::string& workspace);
  Result<std::optional<std::string>> find_claimed_workspace(const Attempt& attempt);
  /// attempt.id may include the nonce of a workspace, as the ID that a collector derives from its name does.
  Result<std::vector<std::string>> list_workspaces(const Attempt& attempt);
  /// Requires that `attempt` has a proof, or that the ledger can never name it.
  Result<> remove_workspaces(const Attempt& attempt);

 private:
  [[nodiscard]] std::string get_path(const Attempt& attempt, std::string_view area) const {
    return state_path_ + "/" + attempt.get_key(area);
  }
  /// Runs `change_links`, which alters the change time of the file `path`, and checks that nothing else has.
  Result<> track_change_time(const std::string& path, ChangeTime& change_time,
                             const std::function<Result<>()>& change_links);

  FileSystem& file_system_;
  const std::string state_path_;
  RandomNames names_;
};

/// Creates the directories between `directory`, which must exist, and the file `directory`/`name`.
Result<> create_name_directories(FileSystem& file_system, const std::string& directory, const std::string& name);
/// Fails with NotFound unless `content`, which is the file `path`, has `verified_change_time`.
Result<> check_change_time(File& content, const std::string& path, ChangeTime verified_change_time);

}  // namespace crossflow
