#include "satellite/spool/spool_recovery.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "satellite/spool/description_repair.hpp"

namespace crossflow {
namespace {

/// What the index and a pack say about one entry.
struct Candidate {
  StoredRecord stored;
  std::uint64_t index_position = 0;  ///< Of the frame with its status, from 1; 0 if the index lacks it.
  bool has_entry = false;
  bool is_redundant = false;  ///< Another record has its key and its manifest.
  bool is_displaced = false;  ///< Another record has its key.

  [[nodiscard]] const SpoolHandle& get_handle() const { return stored.record.handle; }
  [[nodiscard]] bool needs_content() const { return !has_final_state() && !stored.record.status.is_discarded; }
  [[nodiscard]] bool has_final_state() const { return is_final(stored.record.status.state); }
};

/// Pack and offset. The other members keep a final record from ever matching another file's entry.
using EntryId = std::tuple<std::uint64_t, std::uint32_t, WallTime, std::size_t>;

EntryId make_entry_id(const SpoolRecord& record) {
  return {record.handle.pack, record.handle.entry_offset, record.accept_time,
          std::hash<std::string>()(record.key.file_id)};
}

class Recovery {
 public:
  Recovery(FileSystem& file_system, SpoolIndex& index, OutcomeMarkers& markers, PackStore& packs)
      : file_system_(file_system), index_(index), markers_(markers), packs_(packs) {}

  Result<RecoveredSpool> run(std::uint64_t seed) {
    packs_.restore_layouts({}, seed);
    RETURN_IF_ERROR(close_growing_packs());
    RETURN_IF_ERROR(file_system_.sync_directory(packs_.get_directory()));
    ASSIGN_OR_RETURN(names_, file_system_.list_directory(packs_.get_directory()));
    RETURN_IF_ERROR(load_index());
    for (const std::string& name : names_) {
      if (const auto pack = parse_spool_name(name, kPackSuffix)) RETURN_IF_ERROR(load_pack(*pack));
    }
    mark_lost_files();
    std::vector<Candidate*> selected = select_one_record_per_key();
    // With the sequence, even a repeated seed gives new names.
    RETURN_IF_ERROR(
        erase_obsolete_entries(derive_seed(seed, selected.empty() ? 0 : selected.back()->get_handle().sequence)));
    for (const std::string& name : names_) RETURN_IF_ERROR(classify_name(name));
    index_rebuilt_records();
    std::ranges::sort(selected, {}, &Candidate::index_position);
    recovered_.records.reserve(selected.size());
    for (Candidate* candidate : selected) recovered_.records.push_back(std::move(candidate->stored));
    return std::move(recovered_);
  }

 private:
  [[nodiscard]] bool has_content_file(std::uint64_t number) const {
    return std::ranges::binary_search(names_, format_spool_name(number)) ||
           std::ranges::binary_search(names_, format_spool_name(number, kPartialSuffix));
  }

  /// Gives the newest version of each pack the pack's final name. Older versions come from a restored backup.
  Result<> close_growing_packs() {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_directory(packs_.get_directory()));
    std::set<PackVersion, std::greater<>> versions;
    for (const std::string& name : names) {
      if (const std::optional<PackVersion> version = parse_pack_version(name)) versions.insert(*version);
    }
    for (const auto& [pack, end] : versions) {
      const std::string path = packs_.get_path(pack, format_version_suffix(end));
      const std::string final_path = packs_.get_path(pack, kPackSuffix);
      ASSIGN_OR_RETURN(const bool has_newer_version, file_system_.has_path(final_path));
      if (has_newer_version) {
        std::ignore = restore_entries(path, pack, end, final_path);  // Otherwise the file is kept and reported.
      } else {
        RETURN_IF_ERROR(file_system_.rename_path(path, final_path));
      }
    }
    return {};
  }

  /// Moves the entries before `end` into the newer pack, as the restore would have, and keeps its intact entries.
  Result<> restore_entries(const std::string& path, std::uint64_t pack, std::uint64_t end,
                           const std::string& newer_path) {
    ASSIGN_OR_RETURN(Bytes bytes, read_file(path));
    ASSIGN_OR_RETURN(Bytes newer_bytes, read_file(newer_path));
    bytes.resize(std::min<std::uint64_t>(end, bytes.size()));
    for (const ScannedEntry& entry : scan_pack(newer_bytes, pack).entries) {
      const SpoolHandle& handle = entry.stored.record.handle;
      const std::uint64_t entry_end =
          std::min<std::uint64_t>({get_entry_end(handle), bytes.size(), newer_bytes.size()});
      if (handle.entry_offset < entry_end && entry.has_status && entry.has_intact_content(newer_bytes))
        std::copy_n(&newer_bytes[handle.entry_offset], entry_end - handle.entry_offset, &bytes[handle.entry_offset]);
    }
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(newer_path, OpenMode::Write));
    RETURN_IF_ERROR(file->write_bytes(0, bytes));
    RETURN_IF_ERROR(file->sync_data());
    return file_system_.remove_path(path);
  }

  std::vector<Candidate*> list_candidates(std::uint64_t pack) {
    std::vector<Candidate*> found;
    for (auto position = candidates_.lower_bound({pack, 0, WallTime::min(), 0});
         position != candidates_.end() && std::get<0>(position->first) == pack; ++position) {
      found.push_back(&position->second);
    }
    return found;
  }

  /// Fails with Corrupt if the volume works, but cannot read this file.
  Result<Bytes> read_file(const std::string& path) {
    Bytes contents;
    const auto read_contents = [&]() -> Result<> {
      ASSIGN_OR_RETURN(contents, read_whole_file(file_system_, path));
      return {};
    };
    RETURN_IF_ERROR(packs_.retry_read(read_contents, /*allows_full_volume=*/true));
    return contents;
  }

  Result<> load_index() {
    std::ignore = file_system_.remove_path(index_.get_path() + ".tmp");
    Result<Bytes> contents = read_file(index_.get_path());
    if (!contents && contents.error().code == ErrorCode::Corrupt) {
      RETURN_IF_ERROR(file_system_.rename_path(index_.get_path(), index_.get_path() + ".unreadable"));
      contents.emplace();
    }
    if (!contents && contents.error().code == ErrorCode::NotFound) contents.emplace();
    RETURN_IF_ERROR(contents);
    std::uint64_t position = 0;
    index_.load_records(*contents, [&](StoredRecord stored) {
      Candidate& known = candidates_[make_entry_id(stored.record)];
      const bool is_newer =
          is_final(stored.record.status.state) || stored.status_version >= known.stored.status_version;
      if (is_newer && !known.has_final_state()) known = {std::move(stored), ++position};
    });
    RETURN_IF_ERROR(markers_.load_markers());
    for (auto& [id, candidate] : candidates_) markers_.apply_marker(candidate.stored);
    return {};
  }

  /// As scan_pack(), but also finds the open entries that only their location in the index delimits.
  ScannedPack scan_indexed_pack(MutableByteView bytes, std::uint64_t pack) {
    ScannedPack scanned = scan_pack(bytes, pack);
    std::set<std::uint32_t> found_offsets;
    for (const ScannedEntry& entry : scanned.entries) found_offsets.insert(entry.stored.record.handle.entry_offset);
    for (const Candidate* candidate : list_candidates(pack)) {
      if (candidate->has_final_state() || found_offsets.contains(candidate->get_handle().entry_offset)) continue;
      if (!restore_description_header(bytes, candidate->get_handle())) continue;
      // Only the new entry is taken, because the first scan has already repaired the others in `bytes`.
      for (ScannedEntry& entry : scan_pack(bytes, pack).entries) {
        if (found_offsets.insert(entry.stored.record.handle.entry_offset).second)
          scanned.entries.push_back(std::move(entry));
      }
      std::ranges::sort(scanned.entries, {},
                        [](const ScannedEntry& entry) { return entry.stored.record.handle.entry_offset; });
    }
    return scanned;
  }

  Result<> load_pack(std::uint64_t pack) {
    const std::string path = packs_.get_path(pack, kPackSuffix);
    Result<Bytes> bytes = read_file(path);
    if (!bytes && bytes.error().code == ErrorCode::Corrupt) {
      keep_unreadable_pack(pack, bytes.error());
      return {};
    }
    RETURN_IF_ERROR(bytes);
    ScannedPack scanned = scan_indexed_pack(*bytes, pack);
    layouts_[pack].committed_bytes = scanned.committed_bytes;
    std::uint64_t accepted_bytes = scanned.committed_bytes;
    bool has_torn_entry = false;
    std::vector<SpoolHandle> unsynced_handles;
    for (ScannedEntry& entry : scanned.entries) {
      const SpoolHandle handle = entry.stored.record.handle;
      const bool is_committed =
          handle.entry_offset < scanned.committed_bytes || candidates_.contains(make_entry_id(entry.stored.record));
      if (!is_committed && is_interrupted(entry, *bytes)) continue;
      if (handle.entry_offset > accepted_bytes)
        has_torn_entry |= has_partial_entry(ByteView(*bytes).first(handle.entry_offset).subspan(accepted_bytes));
      accepted_bytes = std::max(accepted_bytes, get_entry_end(handle));
      if (merge_entry(std::move(entry))) unsynced_handles.push_back(handle);
    }
    // A crash has lost the marker. After a torn entry, a new one would make the next start take that for damage.
    const bool needs_marker = accepted_bytes > scanned.committed_bytes && !has_torn_entry;
    if (needs_marker) layouts_[pack].committed_bytes = accepted_bytes;
    if (needs_marker || !unsynced_handles.empty()) {
      const Result<> result = rewrite_entries(pack, *bytes, unsynced_handles, needs_marker);
      // Only the delivery of these files frees a full volume.
      RETURN_IF_ERROR(ignore_error(ErrorCode::NoSpace, result));
      if (!result) unsynced_packs_.insert(pack);
    }
    classify_ranges(pack, ByteView(*bytes).first(scanned.committed_bytes));
    return {};
  }

  /// After a kill, these bytes may be only in the page cache. A sync alone is not enough, because Linux marks pages
  /// clean when their writeback fails.
  Result<> rewrite_entries(std::uint64_t pack, ByteView pack_bytes, std::span<const SpoolHandle> handles,
                           bool needs_marker) {
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(packs_.get_path(pack, kPackSuffix), OpenMode::Write));
    for (const SpoolHandle& handle : handles) {
      const ByteView prefix = pack_bytes.first(std::min<std::uint64_t>(get_entry_end(handle), pack_bytes.size()));
      RETURN_IF_ERROR(file->write_bytes(handle.entry_offset, prefix.subspan(handle.entry_offset)));
    }
    RETURN_IF_ERROR(file->sync_data());
    return needs_marker ? sync_commit_marker(*file, layouts_[pack].committed_bytes) : Result<>();
  }

  /// For an entry after the last commit marker. A content file gets its final name only after its entry is synced.
  [[nodiscard]] bool is_interrupted(const ScannedEntry& entry, ByteView pack_bytes) const {
    const std::uint64_t content_file = entry.stored.record.handle.content_file;
    if (content_file == 0) return entry.is_torn(pack_bytes);
    if (std::ranges::binary_search(names_, format_spool_name(content_file))) return false;
    return !has_content_file(content_file) || entry.is_torn(pack_bytes);
  }

  /// Returns whether the entry must be written again. The index names only what a pack has synced.
  bool merge_entry(ScannedEntry entry) {
    Candidate& known = candidates_[make_entry_id(entry.stored.record)];
    known.has_entry = true;
    if (known.has_final_state()) return false;
    recovered_.repaired_entry_count += entry.is_repaired ? 1 : 0;
    const std::uint32_t version = entry.stored.status_version;
    // With equal versions, the states differ if an earlier start found the file lost.
    const bool is_newer =
        version > known.stored.status_version || (version == known.stored.status_version &&
                                                  entry.stored.record.status.state != known.stored.record.status.state);
    if (known.index_position != 0 && !(entry.has_status && is_newer)) return entry.is_repaired;

    known.stored = std::move(entry.stored);
    SpoolStatus& status = known.stored.record.status;
    if (!entry.has_status) {
      status.is_paused = true;
      status.failure_reason = "the spool has lost its status, so it may have been paused or cancelled";
    } else if (status.state == SpoolState::Failed || status.state == SpoolState::Conflict) {
      status.failure_reason = "the spool's index has lost the reason";
    }
    rebuilt_.push_back(&known);
    return true;
  }

  /// Reserves the range of each known entry, and keeps what else `committed` holds.
  void classify_ranges(std::uint64_t pack, ByteView committed) {
    std::uint64_t offset = 0;
    const auto has_entry_bytes = [&](std::uint64_t end) {
      return offset < std::min<std::uint64_t>(end, committed.size()) &&
             has_partial_entry(committed.first(std::min<std::uint64_t>(end, committed.size())).subspan(offset));
    };
    for (Candidate* candidate : list_candidates(pack)) {
      const SpoolHandle& handle = candidate->get_handle();
      if (has_entry_bytes(handle.entry_offset))
        keep_range(pack, offset, std::min<std::uint64_t>(handle.entry_offset, committed.size()));
      offset = handle.entry_offset;
      // A power loss can interrupt an erasure.
      if (candidate->has_final_state() && has_entry_bytes(get_entry_end(handle))) candidate->has_entry = true;
      offset = get_entry_end(handle);
      if (candidate->has_entry || !candidate->has_final_state())
        layouts_[pack].live_ranges[handle.entry_offset] = offset;
    }
    if (has_entry_bytes(committed.size())) keep_range(pack, offset, committed.size());
    if (layouts_[pack].live_ranges.empty()) erased_handles_.push_back({.pack = pack});
  }

  /// Moves the range to a file of its own, which an operator can remove without harming the pack's other files.
  void keep_range(std::uint64_t pack, std::uint64_t offset, std::uint64_t end) {
    const std::string name = format_spool_name(pack, fmt::format("-{}.unidentified", offset));
    const auto copy_range = [&]() -> Result<> {
      ASSIGN_OR_RETURN(const auto file, file_system_.open_file(packs_.get_path(pack, kPackSuffix), OpenMode::Read));
      Bytes bytes(end - offset);
      RETURN_IF_ERROR(file->read_bytes(offset, bytes));
      return replace_file(file_system_, packs_.get_directory() + "/" + name, bytes);
    };
    damaged_packs_.insert(pack);
    layouts_[pack].live_ranges[offset] = end;
    if (const Result<> result = copy_range()) {
      recovered_.unidentified_names.insert(name);
      erased_handles_.push_back({.pack = pack, .entry_offset = static_cast<std::uint32_t>(offset)});
    } else {
      recovered_.read_errors.push_back(
          fmt::format("cannot copy damaged entries to {}: {}", name, result.error().message));
    }
  }

  /// The files that the index names are sent if their own bytes are readable. All other bytes stay.
  void keep_unreadable_pack(std::uint64_t pack, const Error& error) {
    recovered_.read_errors.push_back(error.message);
    damaged_packs_.insert(pack);
    auto& live_ranges = layouts_[pack].live_ranges;
    std::uint64_t offset = 0;
    for (Candidate* candidate : list_candidates(pack)) {
      const SpoolHandle& handle = candidate->get_handle();
      candidate->has_entry = !candidate->has_final_state();
      live_ranges[offset] = handle.entry_offset;
      offset = live_ranges[handle.entry_offset] = get_entry_end(handle);
    }
    live_ranges[offset] = UINT64_MAX;
  }

  /// The status version stays, so the file resumes if its content is back at a later start.
  void mark_lost_files() {
    for (auto& [id, candidate] : candidates_) {
      const SpoolHandle& handle = candidate.get_handle();
      if (!candidate.needs_content()) continue;
      const bool lacks_content_file = handle.content_file != 0 && !has_content_file(handle.content_file);
      candidate.stored.is_lost = lacks_content_file || !candidate.has_entry;
      SpoolStatus& status = candidate.stored.record.status;
      if (!candidate.stored.is_lost || status.state != SpoolState::Active) continue;
      status.state = SpoolState::Failed;
      status.failure_reason = fmt::format(
          "the spooled copy is damaged: {}{} is missing; the transfer becomes acknowledged if the ground has "
          "released the file",
          lacks_content_file ? "" : "its entry in ",
          packs_.get_path(handle.pack, lacks_content_file ? "" : kPackSuffix));
    }
  }

  /// A key has several records if it was submitted again, or if a refused commit has reappeared. Returns the selected
  /// records by sequence.
  std::vector<Candidate*> select_one_record_per_key() {
    std::vector<Candidate*> ordered;
    ordered.reserve(candidates_.size());
    for (auto& [id, candidate] : candidates_) ordered.push_back(&candidate);
    std::ranges::stable_sort(ordered, {}, [](const Candidate* candidate) { return candidate->get_handle().sequence; });
    std::map<std::reference_wrapper<const FileKey>, Candidate*, std::less<FileKey>> owners;
    std::int64_t sequence = 0;
    for (Candidate* later : ordered) {
      // A commit that reappears can have a sequence that was used again meanwhile.
      sequence = later->stored.record.handle.sequence = std::max(sequence + 1, later->get_handle().sequence);
      const auto [owner, is_first] = owners.try_emplace(later->stored.record.key, later);
      if (is_first) continue;
      Candidate* loser = prefers_earlier(*owner->second, *later) ? later : std::exchange(owner->second, later);
      const SpoolRecord& winner = owner->second->stored.record;
      loser->is_displaced = true;
      const bool is_doubtful = winner.status.state == SpoolState::Failed
                                   ? loser->stored.record.status.state != SpoolState::Failed
                                   : unsynced_packs_.contains(winner.handle.pack);
      loser->is_redundant =
          winner.manifest_hash == loser->stored.record.manifest_hash && !owner->second->stored.is_lost && !is_doubtful;
    }
    std::erase_if(ordered, [](const Candidate* candidate) { return candidate->is_displaced; });
    return ordered;
  }

  static bool prefers_earlier(const Candidate& earlier, const Candidate& later) {
    if (earlier.has_final_state() || earlier.stored.is_lost) return false;
    // Sequences start again after the loss of an index, so a restored final record can be older than it seems.
    if (later.has_final_state()) return earlier.stored.record.accept_time > later.stored.record.accept_time;
    if (earlier.stored.record.status.state == SpoolState::Failed &&
        earlier.stored.record.manifest_hash == later.stored.record.manifest_hash)
      return later.stored.is_lost;  // The later copy replaces the damaged one.
    // The spool indexes a second copy only if the first was damaged or missing, whatever has been restored since.
    if (later.index_position != 0 && earlier.stored.record.status.state == SpoolState::Active &&
        later.stored.record.status.state != SpoolState::Failed)
      return later.stored.is_lost;
    // Only the record that clients have seen can have a changed status or a frame in the index.
    return later.stored.is_lost || std::pair(earlier.stored.status_version, earlier.index_position != 0) >
                                       std::pair(later.stored.status_version, later.index_position != 0);
  }

  Result<> erase_obsolete_entries(std::uint64_t seed) {
    std::vector<StoredRecord> final_records;
    for (const auto& [id, candidate] : candidates_) {
      const SpoolHandle& handle = candidate.get_handle();
      if (candidate.has_final_state() &&
          (candidate.has_entry || (handle.content_file != 0 && has_content_file(handle.pack))))
        final_records.push_back(candidate.stored);
      // The index still names a replaced record whose entry is erased, and its range would keep the pack.
      if (candidate.is_redundant || (candidate.has_entry && candidate.has_final_state())) {
        erased_handles_.push_back(handle);
      } else if (candidate.has_entry && candidate.is_displaced) {
        keep_range(handle.pack, handle.entry_offset, get_entry_end(handle));
      }
    }
    // As for entries, a final record that is readable is not yet known to be durable. A full volume needs the removals
    // first, and the ground's ledger repeats an outcome that a power loss then takes.
    if (!final_records.empty()) RETURN_IF_ERROR(ignore_error(ErrorCode::NoSpace, index_.commit_records(final_records)));
    packs_.restore_layouts(std::move(layouts_), seed);
    packs_.erase_entries(erased_handles_);
    return {};
  }

  /// As for a new file, the index record follows the commit marker and the content file's final name.
  void index_rebuilt_records() {
    std::vector<StoredRecord> records;
    for (const Candidate* candidate : rebuilt_) {
      if (candidate->is_displaced) continue;
      ++recovered_.rebuilt_record_count;
      if (candidate->index_position == 0 && candidate->stored.record.overdraft_bytes > 0)
        recovered_.overdrawn_keys.insert(candidate->stored.record.key);
      recovered_.unconfirmed_keys.insert(candidate->stored.record.key);
      if (!unsynced_packs_.contains(candidate->get_handle().pack)) records.push_back(candidate->stored);
    }
    if (!file_system_.sync_directory(packs_.get_directory()) || !index_.commit_records(records)) return;
    for (const StoredRecord& stored : records) recovered_.unconfirmed_keys.erase(stored.record.key);
  }

  Result<> classify_name(const std::string& name) {
    if (parse_spool_name(name, kPackSuffix)) return {};
    const std::optional<std::uint64_t> partial_number = parse_spool_name(name, kPartialSuffix);
    const std::uint64_t number = partial_number.value_or(parse_spool_name(name).value_or(0));
    const std::vector<Candidate*> owners = list_candidates(number);
    const auto is_obsolete = [](const Candidate* owner) { return !owner->needs_content() || owner->is_redundant; };
    const auto is_open = [](const Candidate* owner) { return owner->needs_content() && !owner->is_displaced; };
    const std::string path = packs_.get_directory() + "/" + name;
    if (partial_number && std::ranges::binary_search(names_, format_spool_name(number))) {
      std::ignore = file_system_.remove_path(path);  // A backup has copied the start of this file during its upload.
    } else if (std::ranges::any_of(owners, is_open)) {
      if (partial_number) return file_system_.rename_path(path, packs_.get_path(number));
    } else if (owners.empty() ? partial_number && !damaged_packs_.contains(number)
                              : std::ranges::all_of(owners, is_obsolete)) {
      std::ignore = file_system_.remove_path(path);
    } else {
      // Without its suffix, the next start does not take it for an interrupted upload.
      if (partial_number) RETURN_IF_ERROR(file_system_.rename_path(path, packs_.get_path(number)));
      recovered_.unidentified_names.insert(partial_number ? format_spool_name(number) : name);
    }
    return {};
  }

  FileSystem& file_system_;
  SpoolIndex& index_;
  OutcomeMarkers& markers_;
  PackStore& packs_;

  std::vector<std::string> names_;  ///< Of the content directory, sorted.
  std::map<EntryId, Candidate> candidates_;
  std::vector<const Candidate*> rebuilt_;
  std::map<std::uint64_t, PackLayout> layouts_;
  std::set<std::uint64_t> damaged_packs_;
  std::set<std::uint64_t> unsynced_packs_;  ///< The volume had no space to write their entries again.
  std::vector<SpoolHandle> erased_handles_;
  RecoveredSpool recovered_;
};

}  // namespace

Result<RecoveredSpool> recover_spool(FileSystem& file_system, SpoolIndex& index, OutcomeMarkers& markers,
                                     PackStore& packs, std::uint64_t seed) {
  return Recovery(file_system, index, markers, packs).run(seed);
}

}  // namespace crossflow
