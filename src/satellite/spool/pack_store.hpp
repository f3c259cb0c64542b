// The packs in a spool's content directory. Small files share packs, and each content file has a pack of the same name
// for its description.
#pragma once

#include <condition_variable>
#include <mutex>
#include <shared_mutex>

#include "base/core/random.hpp"
#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

inline constexpr std::string_view kPackSuffix = ".pack";
/// A content file has this suffix until its description is durable.
inline constexpr std::string_view kPartialSuffix = ".partial";

std::string format_spool_name(std::uint64_t number, std::string_view suffix = "");
/// The inverse of format_spool_name().
std::optional<std::uint64_t> parse_spool_name(std::string_view name, std::string_view suffix = "");

/// A pack that can still grow is named NUMBER-END.pack after the end of its last entry. No name therefore ever stands
/// for fewer entries than before, and a backup that is copied over the spool cannot overwrite a newer file.
struct PackVersion {
  std::uint64_t pack = 0;
  std::uint64_t end = 0;

  auto operator<=>(const PackVersion&) const = default;
};
std::string format_version_suffix(std::uint64_t end);
std::optional<PackVersion> parse_pack_version(std::string_view name);

/// Writes and syncs a commit marker. The entries before `offset` must be durable.
Result<> sync_commit_marker(File& pack_file, std::uint64_t offset);
/// Fails with Corrupt unless the content in the entry of `handle` has this range.
Result<> check_inline_range(const SpoolHandle& handle, std::uint64_t offset, std::uint64_t size);

struct PackLayout {
  std::map<std::uint64_t, std::uint64_t> live_ranges;  ///< The end of each range that must stay, by its offset.
  std::uint64_t committed_bytes = 0;                   ///< The offset of the last commit marker.
};

/// Blocking and thread-safe.
class PackStore {
 public:
  PackStore(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  /// Call it before any change. `seed` is for the names of new files.
  void restore_layouts(std::map<std::uint64_t, PackLayout> layouts, std::uint64_t seed);
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] std::string get_path(std::uint64_t number, std::string_view suffix = "") const;
  /// Never returns 0.
  std::uint64_t draw_number();

  /// Stores small files durably, and completes their handles. Concurrent calls share one sync, and fail together.
  Result<> append_files(std::span<NewSpoolFile> files);
  /// Durably describes a synced content file, and completes its handle. Then calls file.move_content.
  Result<> describe_content_file(NewSpoolFile& file);
  /// Durably creates the pack that the file's handle names, with only its entry.
  Result<> write_own_pack(NewSpoolFile& file);
  /// Makes read_content() use `file` for a content file that does not have its name yet. Null ends that.
  void set_upload_file(std::uint64_t content_file, std::shared_ptr<File> file);

  /// Removes the refused entries that a write error has left in shared packs. Returns whether none remains.
  bool repeat_truncations();

  /// Fails if the volume cannot write and sync a new file, unless it is only full.
  Result<> probe_volume();
  /// Repeats `read` after an I/O error. Fails with Corrupt if the error persists although the volume works.
  /// A full volume cannot be probed, so it counts as working only with `allows_full_volume`, which is for callers that
  /// fail no transfer and that a full volume needs in order to drain.
  Result<> retry_read(const std::function<Result<>()>& read, bool allows_full_volume = false);

  /// These fail with NotFound once the entry is erased, and with Corrupt for a bad block.
  Result<Bytes> read_manifest(const SpoolHandle& handle);
  Result<> read_content(const SpoolHandle& handle, std::uint64_t offset, std::span<const MutableByteView> buffers);

  /// Durably overwrites the status slots.
  Result<> write_statuses(std::span<const StoredRecord> records);
  /// Returns whether a bad block holds the status slots.
  bool has_unreadable_status(const SpoolHandle& handle);
  /// Durably writes the entry and its commit marker again. It must not overlap a change or an erasure of the entry.
  Result<> rewrite_entry(const SpoolHandle& handle);
  void erase_inline_content(const SpoolHandle& handle);
  /// Frees the blocks around each entry, or removes its pack if no other remains. Recovery repeats what fails here.
  void erase_entries(std::span<const SpoolHandle> handles);

 private:
  struct CommitGroup {
    std::vector<NewSpoolFile*> files;
    std::optional<Result<>> result;
    std::condition_variable completion;
  };

  Result<> commit_group(std::span<NewSpoolFile* const> files);
  /// Writes and syncs `files` at `offset`, runs `finish`, and adds a commit marker. Returns the marker's end.
  Result<std::uint64_t> write_entries(std::uint64_t pack, std::uint64_t offset, std::span<NewSpoolFile* const> files,
                                      const std::function<Result<>()>& finish);
  Result<> read_entry(const SpoolHandle& handle, std::uint64_t pack_offset, std::span<const MutableByteView> buffers,
                      bool allows_full_volume = false);
  /// Writes, syncs, reads and removes a new file.
  Result<> write_probe_file();
  /// Requires name_mutex_.
  [[nodiscard]] std::string get_pack_path(std::uint64_t pack) const;
  Result<std::unique_ptr<File>> open_pack(std::uint64_t pack, OpenMode mode);
  Result<> rename_pack(std::uint64_t pack, std::string_view suffix);
  void remove_pack(std::uint64_t pack);

  FileSystem& file_system_;
  const std::string directory_;
  std::mutex append_mutex_;  // Held by the caller that writes a group.

  std::shared_mutex name_mutex_;  // Guards version_suffixes_, and is held while a pack is opened or renamed.
  std::map<std::uint64_t, std::string> version_suffixes_;  ///< Of the packs whose name has a version.

  std::mutex mutex_;  // Guards the members below, and is never held during I/O.
  Random random_{0};
  std::map<std::uint64_t, PackLayout> layouts_;
  std::map<std::uint64_t, std::shared_ptr<File>> upload_files_;
  /// Where the refused entries of a shared pack begin. No such pack receives another entry.
  std::map<std::uint64_t, std::uint64_t> refused_offsets_;
  std::shared_ptr<CommitGroup> open_group_;  ///< Its first caller waits for append_mutex_.
  std::uint64_t shared_pack_ = 0;            ///< Receives the next group if layouts_ still has it.
  std::uint64_t shared_pack_bytes_ = 0;
};

}  // namespace crossflow
