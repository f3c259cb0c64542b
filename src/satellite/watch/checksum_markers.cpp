#include "satellite/watch/checksum_markers.hpp"

#include <filesystem>

#include "base/naming/names.hpp"
#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxMarkerBytes = 32 << 20;
/// Of all markers of a watch. Each line takes about 300 bytes of memory.
constexpr std::size_t kMaxLineCount = 1'000'000;

/// Returns the name within the tree. A line without a name applies to the marker's target.
Result<std::string> resolve_name(const WatchSettings& settings, const std::string& marker_name,
                                 const std::string& listed_name) {
  namespace fs = std::filesystem;
  // An absolute name also has the root and a separator.
  if (listed_name.size() > settings.directory.size() + 1 + kMaxFileNameBytes) {
    return make_error(ErrorCode::InvalidArgument, "it lists a name of {} bytes, and the limit is {}",
                      listed_name.size(), kMaxFileNameBytes);
  }
  const fs::path root = settings.directory;
  const fs::path path = listed_name.empty() ? root / find_marker_target(settings, marker_name).value_or("")
                                            : root / get_parent_name(marker_name) / listed_name;
  const fs::path name = path.lexically_normal().lexically_relative(root);
  if (name.empty() || name == "." || *name.begin() == ".." || !name.has_filename())
    return make_error(ErrorCode::InvalidArgument, "it lists {:?}, which is no file of the tree", listed_name);
  return name.string();
}

bool is_within_ignored_entry(const WatchSettings& settings, std::string_view name) {
  bool is_match = is_ignored(settings, name);
  while (!is_match && !(name = get_parent_name(name)).empty()) is_match = is_ignored_directory(settings, name);
  return is_match;
}

std::string format_fingerprint(const Digest& fingerprint) {
  return to_hex(fingerprint).substr(0, kWatchedFileIdLength);
}

Digest compute_record_key(const ChecksumLine& file) {
  return compute_sha256(as_byte_view(to_hex(file.hash) + file.name));
}

}  // namespace

Result<> ChecksumMarkers::load_marker(const std::string& name) {
  erase_marker(name);
  ASSIGN_OR_RETURN(FileReader reader, open_watched_file(settings_, name));
  const std::uint64_t size = reader.get_content_size().value_or(0);
  if (size > kMaxMarkerBytes)
    return make_error(ErrorCode::InvalidArgument, "it has {} bytes, and the limit is {}", size, kMaxMarkerBytes);
  ChecksumMarker marker{compute_fingerprint(name, reader.read_status())};
  Bytes text(size);
  while (reader.get_offset() < size) {
    const Result<std::size_t> count = reader.read_bytes(MutableByteView(text).subspan(reader.get_offset()));
    if (!count) return make_error(ErrorCode::Unavailable, "{}", count.error().message);
  }
  ASSIGN_OR_RETURN(const std::vector<ChecksumLine> lines, parse_checksum_lines(as_string_view(text)));
  if (listings_.size() + lines.size() > kMaxLineCount)
    return make_error(ErrorCode::InvalidArgument, "the markers of a watch can list at most {} files", kMaxLineCount);
  // A producer that appends to its marker lists a rewritten file again.
  std::map<std::string, Digest> hashes;
  for (const ChecksumLine& line : lines) {
    ASSIGN_OR_RETURN(const std::string file_name, resolve_name(settings_, name, line.name));
    if (file_name != name && !is_within_ignored_entry(settings_, file_name)) hashes[file_name] = line.hash;
  }
  for (const auto& [file_name, hash] : hashes) {
    marker.files.push_back({file_name, hash});
    listings_.emplace(file_name, Listing{name, hash});
  }
  // A crash has followed the submission of another marker of this name, so the records of the files are that marker's.
  if (const Bytes* const value = records_.mark_fingerprint(compute_record_key({name}));
      has_record({name}) && as_string_view(*value).substr(1) != format_fingerprint(marker.fingerprint))
    erase_records(name, marker.files);
  markers_.emplace(name, std::move(marker));
  return {};
}

ChecksumMarker* ChecksumMarkers::find_marker(const std::string& name) {
  const auto entry = markers_.find(name);
  return entry == markers_.end() ? nullptr : &entry->second;
}

void ChecksumMarkers::erase_absent_markers(const std::string& name) {
  if (markers_.contains(name) && !read_entry_status(settings_, name)) erase_marker(name);
  const std::string prefix = name.empty() ? "" : name + '/';
  for (auto entry = markers_.lower_bound(prefix); entry != markers_.end() && entry->first.starts_with(prefix);) {
    if (const std::string marker_name = (entry++)->first; !read_entry_status(settings_, marker_name))
      erase_marker(marker_name);
  }
}

void ChecksumMarkers::erase_marker(const std::string& name) {
  const auto marker = markers_.extract(name);
  if (!marker) return;
  for (const ChecksumLine& file : marker.mapped().files) {
    const auto [first, last] = listings_.equal_range(file.name);
    listings_.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second.marker_name == name; }));
  }
}

std::vector<ChecksumMarkers::Listing> ChecksumMarkers::list_listings(const std::string& name) const {
  std::vector<Listing> listings;
  for (auto [entry, end] = listings_.equal_range(name); entry != end; ++entry) listings.push_back(entry->second);
  return listings;
}

void ChecksumMarkers::start_submission(const std::string& name, const SentVersion& version) {
  if (const ChecksumMarker* const marker = find_marker(name); marker != nullptr && settings_.removes_files)
    set_record({name}, Record::Started, format_fingerprint(marker->fingerprint));
  const ChecksumLine file{name, version.content_hash};
  if (std::ranges::count(list_listings(name), file.hash, &Listing::hash) > 0 && get_record(file) != Record::Accepted)
    set_record(file, Record::Started, version.file_id);
}

void ChecksumMarkers::record_acceptance(const std::string& name, const SentVersion& version) {
  if (std::ranges::count(list_listings(name), version.content_hash, &Listing::hash) > 0)
    set_record({name, version.content_hash}, Record::Accepted, version.file_id);
}

void ChecksumMarkers::cancel_submission(const std::string& name, const SentVersion& version) {
  const ChecksumLine file{name, version.content_hash};
  if (get_record(file) == Record::Started) set_record(file, Record::None, version.file_id);
  erase_marker_record(name);
}

void ChecksumMarkers::erase_marker_record(const std::string& name) {
  if (has_record({name})) set_record({name}, Record::None);
}

std::vector<std::string> ChecksumMarkers::list_submitted_ids(const std::string& name) {
  std::vector<std::string> file_ids;
  for (const Listing& listing : list_listings(name)) {
    const Bytes* const value = records_.mark_fingerprint(compute_record_key({name, listing.hash}));
    if (value != nullptr && value->back() != 0) file_ids.emplace_back(value->begin() + 1, value->end());
  }
  return file_ids;
}

bool ChecksumMarkers::has_record(const ChecksumLine& file) { return get_record(file) != Record::None; }

void ChecksumMarkers::erase_records(const std::string& marker_name, const std::vector<ChecksumLine>& files) {
  const auto is_this_marker = [&](const Listing& listing) { return listing.marker_name == marker_name; };
  for (const ChecksumLine& file : files) {
    if (records_.mark_fingerprint(compute_record_key(file)) != nullptr &&
        std::ranges::all_of(list_listings(file.name), is_this_marker))
      set_record(file, Record::None);
  }
  erase_marker_record(marker_name);
}

void ChecksumMarkers::sweep_records() {
  for (const auto& [name, listing] : listings_) get_record({name, listing.hash});
  log_index_error(records_.sweep_fingerprints());
}

ChecksumMarkers::Record ChecksumMarkers::get_record(const ChecksumLine& file) {
  const Bytes* const value = records_.mark_fingerprint(compute_record_key(file));
  return value == nullptr ? Record::None : static_cast<Record>(value->front());
}

void ChecksumMarkers::set_record(const ChecksumLine& file, Record record, std::string_view file_id) {
  Bytes value = {static_cast<std::uint8_t>(record)};
  std::ranges::copy(file_id, std::back_inserter(value));
  value.resize(kRecordBytes);
  log_index_error(records_.add_fingerprint(compute_record_key(file), value));
}

}  // namespace crossflow
