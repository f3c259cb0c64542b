// A regular file that the node reads itself, and that its spool may take without a copy (docs/durability.md).
#pragma once

#include "api/common/api_types.hpp"
#include "api/common/guarded_file.hpp"

namespace crossflow {

class LocalFile final : public ContentReader, private ImportableFile {
 public:
  /// Runs after each read, with the number of bytes read so far. An error refuses the file.
  using ProgressCheck = std::function<Result<>(std::uint64_t offset)>;

  /// With `movable_file`, which must be the same file, the spool may rename it.
  LocalFile(FileReader& reader, ProgressCheck check_progress, GuardedFile* movable_file)
      : reader_(reader), check_progress_(std::move(check_progress)), movable_file_(movable_file) {}

  /// States that the client removes the file after its acceptance, although the spool may not rename it.
  void expect_removal() { is_removed_ = true; }

  /// Calls `submit`, and calls it once more for a copy if the rename has failed.
  Result<SubmitResponse> submit_contents(const std::function<Result<SubmitResponse>(ContentReader&)>& submit);

  Result<std::size_t> read_bytes(MutableByteView buffer) override;
  ImportableFile* get_importable_file() override { return this; }

 private:
  bool clone_file(const std::string& path) override;
  [[nodiscard]] bool is_removed_from_volume(const std::string& directory) const override;
  std::optional<std::string> prepare_move(const std::string& directory) override;
  Result<> move_file(const std::string& path) override;
  /// Another name or another owner could change the file after its acceptance.
  [[nodiscard]] bool is_exclusive() const;

  FileReader& reader_;
  ProgressCheck check_progress_;
  GuardedFile* movable_file_;  // Null also once a rename has failed.
  bool is_removed_ = movable_file_ != nullptr;
  std::optional<FileReader> clone_;
  bool is_moving_ = false;
  /// Set if no copy fits, so that only a rename lets the volume drain, and the node can become the file's owner.
  bool allows_other_owner_ = false;
};

}  // namespace crossflow
