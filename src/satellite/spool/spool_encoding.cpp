#include "satellite/spool/spool_encoding.hpp"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "base/crypto/sha256.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "satellite/spool/description_repair.hpp"
#include "satellite/spool/spool_format.pb.h"

namespace crossflow {
namespace {

/// UTF-8 has no byte 0xff, so no name in the index can imitate a frame.
constexpr std::string_view kFrameMagic = "\xffSP2";
/// Starts like a frame, so that one search finds both. As a body size, its next bytes exceed the limit.
constexpr std::string_view kCommitMarker = "\xffSP2 entries above are committed";
constexpr std::uint32_t kMaxBodyBytes = 1 << 20;
constexpr std::size_t kDiskBlockBytes = 4096;
constexpr std::uint8_t kPausedFlag = 1;
constexpr std::uint8_t kDiscardedFlag = 2;
constexpr std::uint8_t kDeadlineFlag = 4;
/// Version 0.3.0 ignores these two, so it completes the removal as a cancellation.
constexpr std::uint8_t kEvictedFlag = 8;
constexpr std::uint8_t kExpiredFlag = 16;

struct FrameHeader {
  std::array<char, 4> magic{};
  std::uint32_t body_bytes = 0;
  std::uint64_t checksum = 0;
};

struct StatusSlot {
  std::uint32_t version = 0;
  SpoolState state = SpoolState::Active;
  std::uint8_t priority = 0;
  std::uint16_t flags = 0;
  std::int64_t update_time_ns = 0;
  std::int64_t deadline_ns = 0;
  std::uint64_t checksum = 0;
};

/// Part of every checksum, so that a pack that a client submits as a file is never mistaken for entries.
struct Location {
  std::uint64_t pack = 0;
  std::uint64_t entry_offset = 0;
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(FrameHeader) == 16 && sizeof(StatusSlot) == kPackUnitBytes);
static_assert(kCommitMarker.size() == kPackUnitBytes);

ByteView view_object(const auto& object) { return {reinterpret_cast<const std::uint8_t*>(&object), sizeof(object)}; }

template <typename Object>
Object load_object(ByteView bytes) {
  std::array<std::uint8_t, sizeof(Object)> copy{};
  std::memcpy(copy.data(), bytes.data(), copy.size());
  return std::bit_cast<Object>(copy);
}

void append_bytes(ByteView bytes, Bytes& output) {
  output.resize(output.size() + bytes.size());
  std::ranges::copy_backward(bytes, output.end());
}

std::int64_t to_nanoseconds(WallTime time) { return Duration(time.time_since_epoch()).count(); }
Location get_location(const SpoolHandle& handle) { return {handle.pack, handle.entry_offset}; }

std::uint64_t compute_checksum(Location location, ByteView bytes) {
  thread_local Sha256 hash;
  hash.update(view_object(location));
  hash.update(bytes);
  return load_object<std::uint64_t>(hash.finish());
}

/// Counts the sectors in which `content`, at `pack_offset`, has at least `min_bit_count` set bits.
std::uint32_t count_sectors(ByteView content, std::uint64_t pack_offset, int min_bit_count) {
  constexpr std::size_t kSectorBytes = 512;
  std::uint32_t sector_count = 0;
  for (std::size_t size = kSectorBytes - pack_offset % kSectorBytes; !content.empty(); size = kSectorBytes) {
    const ByteView sector = content.first(std::min(size, content.size()));
    int bit_count = 0;
    for (std::size_t index = 0; index < sector.size() && bit_count < min_bit_count; ++index)
      bit_count += std::popcount(sector[index]);
    if (bit_count >= min_bit_count) ++sector_count;
    content = content.subspan(sector.size());
  }
  return sector_count;
}

StatusSlot make_slot(const SpoolRecord& record, std::uint32_t version) {
  const SpoolStatus& status = record.status;
  StatusSlot slot{version,
                  status.state,
                  status.priority,
                  status.is_paused ? kPausedFlag : std::uint8_t{0},
                  to_nanoseconds(status.update_time),
                  to_nanoseconds(status.deadline.value_or(WallTime()))};
  if (status.is_discarded) slot.flags |= kDiscardedFlag;
  if (status.deadline) slot.flags |= kDeadlineFlag;
  if (status.reason == CancellationReason::Evicted) slot.flags |= kEvictedFlag;
  if (status.reason == CancellationReason::Expired) slot.flags |= kExpiredFlag;
  slot.checksum = compute_checksum(get_location(record.handle), view_object(slot));
  return slot;
}

std::optional<StatusSlot> parse_slot(ByteView bytes, const SpoolHandle& handle) {
  if (bytes.size() != sizeof(StatusSlot)) return std::nullopt;
  auto slot = load_object<StatusSlot>(bytes);
  const std::uint64_t checksum = std::exchange(slot.checksum, 0);
  if (checksum != compute_checksum(get_location(handle), view_object(slot)) || slot.state > SpoolState::Cancelled)
    return std::nullopt;
  return slot;
}

void apply_slot(const StatusSlot& slot, StoredRecord& stored) {
  stored.status_version = slot.version;
  stored.record.status = {.state = slot.state,
                          .priority = slot.priority,
                          .is_paused = (slot.flags & kPausedFlag) != 0,
                          .update_time = WallTime(Duration(slot.update_time_ns)),
                          .is_discarded = (slot.flags & kDiscardedFlag) != 0};
  if ((slot.flags & kDeadlineFlag) != 0) stored.record.status.deadline = WallTime(Duration(slot.deadline_ns));
  if ((slot.flags & kEvictedFlag) != 0) stored.record.status.reason = CancellationReason::Evicted;
  if ((slot.flags & kExpiredFlag) != 0) stored.record.status.reason = CancellationReason::Expired;
}

void append_frame(const spool_format::Record& message, Location location, Bytes& output) {
  const Bytes body = encode_protobuf(message);
  FrameHeader header{{}, static_cast<std::uint32_t>(body.size()), compute_checksum(location, body)};
  std::ranges::copy(kFrameMagic, header.magic.begin());
  append_bytes(view_object(header), output);
  append_bytes(body, output);
}

/// Returns the frame at the start of `bytes` without checking its checksum, or an empty view.
ByteView delimit_frame(ByteView bytes) {
  if (bytes.size() < sizeof(FrameHeader)) return {};
  const std::size_t body_bytes = load_object<FrameHeader>(bytes).body_bytes;
  if (body_bytes > kMaxBodyBytes || body_bytes > bytes.size() - sizeof(FrameHeader)) return {};
  return bytes.first(sizeof(FrameHeader) + body_bytes);
}

std::optional<spool_format::Record> parse_frame(ByteView frame, Location location) {
  if (frame.size() < sizeof(FrameHeader)) return std::nullopt;
  const ByteView body = frame.subspan(sizeof(FrameHeader));
  if (load_object<FrameHeader>(frame).checksum != compute_checksum(location, body)) return std::nullopt;
  Result<spool_format::Record> message = parse_protobuf<spool_format::Record>(body);
  return message ? std::optional(std::move(*message)) : std::nullopt;
}

spool_format::Record to_message(const SpoolRecord& record) {
  spool_format::Record message;
  message.set_sequence(record.handle.sequence);
  message.set_tenant(record.key.tenant);
  message.set_file_id(record.key.file_id);
  message.set_name(record.name);
  message.set_size(record.size);
  message.set_manifest_hash(to_field(record.manifest_hash));
  message.set_sha256(to_field(record.sha256));
  message.set_accept_time_ns(to_nanoseconds(record.accept_time));
  message.set_upload_id(record.upload_id);
  message.set_product_id(record.product.id);
  message.set_product_file_count(record.product.file_count);
  message.set_segment_bytes(record.segment_bytes);
  message.set_watch_id(record.origin.watch_id);
  message.set_first_sequence(record.origin.first_sequence);
  if (record.origin.target_length) message.set_marker_target_length(*record.origin.target_length);
  message.set_is_evictable(record.removal.is_evictable);
  message.set_is_clone(record.is_clone);
  message.set_overdraft_bytes(record.overdraft_bytes);
  if (record.removal.lifetime) message.set_lifetime_ns(record.removal.lifetime->count());
  if (record.removal.expiry_time) message.set_expiry_time_ns(to_nanoseconds(*record.removal.expiry_time));
  message.set_has_content_file(record.handle.content_file != 0);
  return message;
}

SpoolRecord to_record(const spool_format::Record& message, Location location, std::size_t frame_bytes) {
  RemovalTerms removal{message.is_evictable()};
  if (message.has_lifetime_ns()) removal.lifetime = Duration(message.lifetime_ns());
  if (message.has_expiry_time_ns()) removal.expiry_time = WallTime(Duration(message.expiry_time_ns()));
  return {.key = {message.tenant(), message.file_id()},
          .name = message.name(),
          .manifest_hash = to_digest(as_byte_view(message.manifest_hash())).value_or(Digest{}),
          .sha256 = to_digest(as_byte_view(message.sha256())).value_or(Digest{}),
          .accept_time = WallTime(Duration(message.accept_time_ns())),
          .size = message.size(),
          .handle = {.sequence = message.sequence(),
                     .content_file = message.has_content_file() ? location.pack : 0,
                     .pack = location.pack,
                     .entry_offset = static_cast<std::uint32_t>(location.entry_offset),
                     .frame_bytes = static_cast<std::uint32_t>(frame_bytes),
                     .inline_bytes = static_cast<std::uint32_t>(message.has_content_file() ? 0 : message.size())},
          .upload_id = message.upload_id(),
          .product = {message.product_id(), message.product_file_count()},
          .segment_bytes = message.segment_bytes(),
          .origin = {message.watch_id(), message.first_sequence(),
                     message.has_marker_target_length() ? std::optional(message.marker_target_length()) : std::nullopt},
          .removal = removal,
          .is_clone = message.is_clone(),
          .overdraft_bytes = message.overdraft_bytes()};
}

/// Makes both halves of `copies` equal to that with `intact_index`. Returns whether they differed.
bool repair_copies(MutableByteView copies, std::size_t intact_index) {
  const MutableByteView halves[] = {copies.first(copies.size() / 2), copies.last(copies.size() / 2)};
  if (std::ranges::equal(halves[0], halves[1])) return false;
  std::ranges::copy(halves[intact_index], halves[1 - intact_index].begin());
  return true;
}

/// Tries the frame at `frame_offset` as the description with `copy_index` of an entry.
std::optional<ScannedEntry> parse_entry(MutableByteView bytes, std::uint64_t pack, std::size_t frame_offset,
                                        std::size_t copy_index) {
  constexpr std::size_t kSlotsBytes = 2 * sizeof(StatusSlot);
  const ByteView frame = delimit_frame(bytes.subspan(frame_offset));
  const std::size_t preceding_bytes = kSlotsBytes + copy_index * frame.size();
  if (frame_offset < preceding_bytes || (frame_offset - preceding_bytes) % kPackUnitBytes != 0) return std::nullopt;
  const Location location{pack, frame_offset - preceding_bytes};
  const std::optional<spool_format::Record> message = parse_frame(frame, location);
  if (!message) return std::nullopt;
  ScannedEntry entry{.stored = {to_record(*message, location, frame.size())},
                     .inline_content_checksum = message->inline_content_checksum(),
                     .occupied_sector_count = message->occupied_sector_count()};
  const SpoolHandle& handle = entry.stored.record.handle;
  if (get_inline_offset(handle) > bytes.size()) return std::nullopt;
  entry.is_repaired = repair_copies(bytes.subspan(get_description_offset(handle), 2 * frame.size()), copy_index);

  const MutableByteView slot_bytes = bytes.subspan(handle.entry_offset, kSlotsBytes);
  const std::optional<StatusSlot> first = parse_slot(slot_bytes.first(kPackUnitBytes), handle);
  const std::optional<StatusSlot> second = parse_slot(slot_bytes.last(kPackUnitBytes), handle);
  const bool prefers_second = second && (!first || second->version > first->version);
  if (const std::optional<StatusSlot>& slot = prefers_second ? second : first; slot && !is_final(slot->state)) {
    apply_slot(*slot, entry.stored);
    entry.has_status = true;
    entry.is_repaired |= repair_copies(slot_bytes, prefers_second ? 1 : 0);
  }
  return entry;
}

}  // namespace

Bytes encode_pack_entry(NewSpoolFile& file, std::uint64_t pack, std::uint64_t entry_offset) {
  spool_format::Record message = to_message(file.record);
  message.set_manifest(to_field(file.manifest));
  message.set_inline_content_checksum(compute_checksum({}, file.inline_content));
  message.set_occupied_sector_count(0);  // Its value depends on the size of the frame, but its own size is fixed.
  if (file.record.handle.content_file != 0) {
    std::string& padding = *message.mutable_padding();
    padding.resize(128);  // From this size on, the field's length has two bytes.
    const std::size_t end = entry_offset + 2 * sizeof(StatusSlot) + sizeof(FrameHeader) + message.ByteSizeLong();
    padding.append(kDiskBlockBytes - end % kDiskBlockBytes, '\0');
  }
  SpoolHandle& handle = file.record.handle;
  handle.pack = pack;
  handle.entry_offset = static_cast<std::uint32_t>(entry_offset);
  handle.frame_bytes = static_cast<std::uint32_t>(sizeof(FrameHeader) + message.ByteSizeLong());
  handle.inline_bytes = static_cast<std::uint32_t>(file.inline_content.size());
  message.set_occupied_sector_count(count_sectors(file.inline_content, get_inline_offset(handle), /*min_bit_count=*/2));
  Bytes frame;
  append_frame(message, {pack, entry_offset}, frame);
  CROSSFLOW_CHECK(frame.size() == handle.frame_bytes);
  const StatusSlot slot = make_slot(file.record, /*version=*/0);
  const ByteView parts[] = {view_object(slot), view_object(slot), frame, frame, file.inline_content};
  Bytes entry(get_entry_end(handle) - entry_offset);
  auto position = entry.begin();
  for (const ByteView part : parts) position = std::ranges::copy(part, position).out;
  return entry;
}

Bytes encode_status_slots(const StoredRecord& stored) {
  const StatusSlot slot = make_slot(stored.record, stored.status_version);
  return to_bytes(view_object(std::array{slot, slot}));
}

ByteView get_commit_marker() { return as_byte_view(kCommitMarker); }

Result<Bytes> parse_entry_manifest(ByteView frames, const SpoolHandle& handle) {
  for (const ByteView frame : {frames.first(handle.frame_bytes), frames.last(handle.frame_bytes)}) {
    if (const auto message = parse_frame(frame, get_location(handle)))
      return to_bytes(as_byte_view(message->manifest()));
  }
  return make_error(ErrorCode::Corrupt, "both descriptions at offset {} of pack {:016x} are damaged",
                    handle.entry_offset, handle.pack);
}

bool restore_description_header(MutableByteView pack_bytes, const SpoolHandle& handle) {
  if (get_inline_offset(handle) > pack_bytes.size()) return false;
  for (const std::size_t offset : {0U, handle.frame_bytes}) {
    const MutableByteView frame = pack_bytes.subspan(get_description_offset(handle) + offset, handle.frame_bytes);
    if (!parse_frame(frame, get_location(handle))) continue;
    auto header = load_object<FrameHeader>(frame);
    std::ranges::copy(kFrameMagic, header.magic.begin());
    header.body_bytes = static_cast<std::uint32_t>(frame.size() - sizeof(FrameHeader));
    std::ranges::copy(view_object(header), frame.begin());
    return true;
  }
  return false;
}

bool ScannedEntry::has_intact_content(ByteView pack_bytes) const {
  const SpoolHandle& handle = stored.record.handle;
  return get_inline_offset(handle) + handle.inline_bytes <= pack_bytes.size() &&
         compute_checksum({}, pack_bytes.subspan(get_inline_offset(handle), handle.inline_bytes)) ==
             inline_content_checksum;
}

bool ScannedEntry::is_torn(ByteView pack_bytes) const {
  const SpoolHandle& handle = stored.record.handle;
  const std::uint64_t offset = get_inline_offset(handle);
  const ByteView slot_bytes = pack_bytes.subspan(handle.entry_offset, 2 * sizeof(StatusSlot));
  return offset + handle.inline_bytes > pack_bytes.size() || std::ranges::max(slot_bytes) == 0 ||
         count_sectors(pack_bytes.subspan(offset, handle.inline_bytes), offset, /*min_bit_count=*/1) <
             occupied_sector_count;
}

ScannedPack scan_pack(MutableByteView bytes, std::uint64_t pack) {
  ScannedPack scanned;
  const std::string_view text = as_string_view(bytes);
  for (std::size_t offset = text.find(kFrameMagic); offset != std::string_view::npos;
       offset = text.find(kFrameMagic, offset)) {
    if (text.substr(offset).starts_with(kCommitMarker)) scanned.committed_bytes = offset;
    std::optional<ScannedEntry> entry = parse_entry(bytes, pack, offset, 0);
    if (!entry) entry = parse_entry(bytes, pack, offset, 1);
    offset = entry ? get_entry_end(entry->stored.record.handle) : offset + 1;
    if (entry) scanned.entries.push_back(std::move(*entry));
  }
  return scanned;
}

bool has_partial_entry(ByteView gap) {
  std::size_t unit_count = 0;
  for (std::size_t offset = 0; offset < gap.size() && unit_count < 2; offset += kPackUnitBytes) {
    const std::string_view unit = as_string_view(gap).substr(offset, kPackUnitBytes);
    if (unit != kCommitMarker && unit.find_first_not_of('\0') != std::string_view::npos) ++unit_count;
  }
  return unit_count == 2;
}

void append_index_frame(const StoredRecord& stored, Bytes& output) {
  const SpoolRecord& record = stored.record;
  spool_format::Record message = to_message(record);
  message.set_pack(record.handle.pack);
  message.set_entry_offset(record.handle.entry_offset);
  message.set_frame_bytes(record.handle.frame_bytes);
  message.set_status_slot(to_field(view_object(make_slot(record, stored.status_version))));
  message.set_failure_reason(record.status.failure_reason);
  append_frame(message, {}, output);
}

std::uint64_t estimate_index_frame_bytes(const SpoolRecord& record) {
  constexpr std::uint64_t kMaxFixedBytes = 200;
  constexpr std::uint64_t kMaxFixedProductBytes = 16;
  constexpr std::uint64_t kMaxOriginBytes = 28;
  constexpr std::uint64_t kMaxRemovalBytes = 38;
  return kMaxFixedBytes + (record.product.id.empty() ? 0 : kMaxFixedProductBytes) +
         (record.origin.watch_id == 0 ? 0 : kMaxOriginBytes) +
         (record.removal == RemovalTerms() && record.overdraft_bytes == 0 ? 0 : kMaxRemovalBytes) +
         record.count_text_bytes();
}

std::uint64_t scan_index(ByteView bytes, const std::function<void(StoredRecord)>& visit_record) {
  const std::string_view text = as_string_view(bytes);
  std::size_t end = 0;
  for (std::size_t offset = text.find(kFrameMagic); offset != std::string_view::npos;
       offset = text.find(kFrameMagic, std::max(end, offset + 1))) {
    const ByteView frame = delimit_frame(bytes.subspan(offset));
    const std::optional<spool_format::Record> message = parse_frame(frame, {});
    if (!message) continue;
    StoredRecord stored{to_record(*message, {message->pack(), message->entry_offset()}, message->frame_bytes())};
    const std::optional<StatusSlot> slot = parse_slot(as_byte_view(message->status_slot()), stored.record.handle);
    if (!slot) continue;
    apply_slot(*slot, stored);
    stored.record.status.failure_reason = message->failure_reason();
    visit_record(std::move(stored));
    end = offset + frame.size();
  }
  return end;
}

}  // namespace crossflow
