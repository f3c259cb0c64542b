#include "fleet/documents/plan_store.hpp"

#include <boost/endian/conversion.hpp>

#include "base/crypto/sha256.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

// The suffix of each file name is its format version.
constexpr const char* kChunkFileName = "/plan-chunks.1";
constexpr const char* kContactsFileName = "/contacts.1";  // A SHA-256, then the StoredContacts that it covers.
constexpr std::size_t kLengthBytes = 4;
constexpr std::uint64_t kSlotBytes = kLengthBytes + kMaxPlanChunkBytes;
constexpr std::size_t kMaxBufferedChunkCount = 256;  // 4 MiB.

bool is_contact_before(const PlannedContact& left, const PlannedContact& right) {
  return std::tie(left.start, left.port, left.end, left.peer_name, left.send_rate, left.receive_rate) <
         std::tie(right.start, right.port, right.end, right.peer_name, right.send_rate, right.receive_rate);
}

Bytes encode_active_plan(const ActivePlan& active) {
  fleet::StoredContacts stored;
  write_plan_id(active.plan, *stored.mutable_plan());
  for (const PlannedContact& contact : active.contacts) {
    auto& entry = *stored.add_contacts();
    entry.set_port(contact.port);
    entry.set_peer_name(contact.peer_name);
    entry.set_start_ns(contact.start.time_since_epoch() / 1ns);
    entry.set_end_ns(contact.end.time_since_epoch() / 1ns);
    entry.set_send_rate(contact.send_rate.to_bytes_per_second());
    entry.set_receive_rate(contact.receive_rate.to_bytes_per_second());
  }
  for (const auto& [name, certificate] : active.station_certificates) {
    auto& entry = *stored.add_station_certificates();
    entry.set_name(name);
    entry.set_certificate(to_field(certificate));
  }
  Bytes bytes = encode_protobuf(stored);
  const Digest digest = compute_sha256(bytes);
  bytes.insert(bytes.begin(), digest.begin(), digest.end());
  return bytes;
}

Result<ActivePlan> decode_active_plan(ByteView bytes) {
  if (bytes.size() < sizeof(Digest) ||
      to_digest(bytes.first(sizeof(Digest))) != compute_sha256(bytes.subspan(sizeof(Digest)))) {
    return make_error(ErrorCode::Corrupt, "the stored contacts fail their checksum");
  }
  ASSIGN_OR_RETURN(const auto stored, fleet::decode_message<fleet::StoredContacts>(bytes.subspan(sizeof(Digest))));
  ActivePlan active;
  ASSIGN_OR_RETURN(active.plan, read_plan_id(stored.plan()));
  for (const auto& entry : stored.contacts()) {
    active.contacts.push_back({entry.port(), entry.peer_name(), WallTime(Duration(entry.start_ns())),
                               WallTime(Duration(entry.end_ns())), Rate::from_bytes_per_second(entry.send_rate()),
                               Rate::from_bytes_per_second(entry.receive_rate())});
  }
  for (const auto& entry : stored.station_certificates())
    active.station_certificates[entry.name()] = to_bytes(as_byte_view(entry.certificate()));
  return active;
}

}  // namespace

PlanStore::PlanStore(FileSystem& file_system, std::string directory, const Credentials& credentials,
                     std::size_t port_count)
    : file_system_(file_system), directory_(std::move(directory)), credentials_(credentials), port_count_(port_count) {}

bool PlanStore::has_chunk_file() const { return file_system_.has_path(directory_ + kChunkFileName).value_or(false); }

Result<> PlanStore::open_chunk_file() {
  if (chunk_file_) return {};
  RETURN_IF_ERROR(create_directories(file_system_, directory_));
  ASSIGN_OR_RETURN(chunk_file_, file_system_.open_file(directory_ + kChunkFileName, OpenMode::Create));
  return {};
}

bool PlanStore::is_current(const Chunk& chunk) const {
  return chunk.lineage.back() == get_chunk_owner(lineage_, chunk.index);
}

Result<> PlanStore::write_slot(std::uint32_t index, ByteView document) {
  RETURN_IF_ERROR(open_chunk_file());
  Bytes slot(kSlotBytes);
  boost::endian::store_little_u32(slot.data(), static_cast<std::uint32_t>(document.size()));
  std::ranges::copy(document, slot.begin() + kLengthBytes);
  RETURN_IF_ERROR(chunk_file_->write_bytes(index * kSlotBytes, slot));
  buffered_chunks_.erase(index);
  return {};
}

Result<> PlanStore::write_buffered_chunks() {
  while (!buffered_chunks_.empty())
    RETURN_IF_ERROR(write_slot(buffered_chunks_.begin()->first, buffered_chunks_.begin()->second));
  return {};
}

Result<PlanStore::Chunk> PlanStore::read_slot(std::uint32_t index) {
  if (const auto entry = buffered_chunks_.find(index); entry != buffered_chunks_.end())
    return verify_plan_chunk(credentials_, entry->second);
  Bytes slot(kSlotBytes);
  RETURN_IF_ERROR(chunk_file_->read_bytes(index * kSlotBytes, slot));
  const std::size_t length = std::min<std::size_t>(boost::endian::load_little_u32(slot.data()), kMaxPlanChunkBytes);
  return verify_plan_chunk(credentials_, to_bytes(ByteView(slot).subspan(kLengthBytes, length)));
}

void PlanStore::switch_to_newer_plan(const Chunk& chunk) {
  const PlanId& plan = chunk.lineage.back();
  if (plan <= inventory_.plan) return;
  inventory_.plan = plan;
  inventory_.inherited_chunk_count = chunk.lineage.size() > 1 ? chunk.lineage.end()[-2].chunk_count : 0;
  inventory_.chunks.resize(plan.chunk_count);
  for (std::size_t index = 0; index < plan.chunk_count; ++index) {
    if (get_chunk_owner(lineage_, index) != get_chunk_owner(chunk.lineage, index)) inventory_.chunks.reset(index);
  }
  std::erase_if(buffered_chunks_, [&](const auto& entry) {
    return entry.first >= plan.chunk_count || !inventory_.chunks.test(entry.first);
  });
  lineage_ = chunk.lineage;
  newest_chunk_ = chunk;
}

Result<> PlanStore::scan_chunks() {
  RETURN_IF_ERROR(open_chunk_file());
  ASSIGN_OR_RETURN(const std::uint64_t size, chunk_file_->get_size());
  for (std::uint32_t index = 0; index < std::min<std::uint64_t>(size / kSlotBytes, kMaxPlanChunkCount); ++index) {
    const Result<Chunk> chunk = read_slot(index);
    if (!chunk || chunk->index != index) continue;
    switch_to_newer_plan(*chunk);
    if (is_current(*chunk)) inventory_.chunks.set(index);
  }
  return {};
}

Result<> PlanStore::add_chunk(ByteView document, bool may_buffer) {
  ASSIGN_OR_RETURN(const Chunk chunk, verify_plan_chunk(credentials_, to_bytes(document)));
  const PlanId& plan = chunk.lineage.back();
  if (plan <= inventory_.plan && !is_current(chunk)) {
    return make_error(ErrorCode::Conflict, "plan {} was replaced by plan {} during its publication", plan.version,
                      inventory_.plan.version);
  }
  Result<> prepared = open_chunk_file();
  if (prepared && plan > inventory_.plan) prepared = chunk_file_->set_size(plan.chunk_count * kSlotBytes);
  RETURN_IF_ERROR(may_buffer ? ignore_error(ErrorCode::NoSpace, prepared) : prepared);
  switch_to_newer_plan(chunk);
  Result<> written = write_slot(chunk.index, document);
  const bool is_buffered = !written && written.error().code == ErrorCode::NoSpace && may_buffer &&
                           buffered_chunks_.size() < kMaxBufferedChunkCount;
  if (is_buffered) buffered_chunks_[chunk.index] = chunk.document;
  if (written || is_buffered) inventory_.chunks.set(chunk.index);
  return written;
}

Result<> PlanStore::sync_chunks() {
  RETURN_IF_ERROR(open_chunk_file());
  RETURN_IF_ERROR(write_buffered_chunks());
  RETURN_IF_ERROR(chunk_file_->sync_data());
  return file_system_.sync_directory(directory_);
}

Result<PlanStore::Chunk> PlanStore::read_listed_chunk(std::uint32_t index) {
  Result<Chunk> chunk = read_slot(index);
  if (chunk && is_current(*chunk) && chunk->index == index) return chunk;
  inventory_.chunks.reset(index);
  return make_error(ErrorCode::Corrupt, "chunk {} of plan {} is unreadable: {}", index, inventory_.plan.version,
                    chunk ? "its slot holds another chunk" : chunk.error().message);
}

Result<Bytes> PlanStore::read_chunk(const PlanId& plan, std::uint32_t index) {
  if (plan != inventory_.plan || index >= plan.chunk_count || !inventory_.chunks.test(index)) {
    return make_error(ErrorCode::NotFound, "chunk {} of plan {} is not stored", index, plan.version);
  }
  ASSIGN_OR_RETURN(Chunk chunk, read_listed_chunk(index));
  return std::move(chunk.document);
}

void PlanStore::discard_revoked_plan() {
  if (lineage_.empty() ||
      (!credentials_.is_revoked(newest_chunk_.signer_id) && !has_retired_signer(credentials_, newest_chunk_.document)))
    return;
  inventory_ = {};
  buffered_chunks_.clear();
  lineage_.clear();
}

Result<ActivePlan> PlanStore::activate_plan() {
  if (!inventory_.is_complete())
    return make_error(ErrorCode::NotFound, "plan {} is incomplete", inventory_.plan.version);
  RETURN_IF_ERROR(write_buffered_chunks());
  ContactExtractor extractor(credentials_.get_identity().name);
  std::vector<PlannedContact> added;
  std::vector<PlannedContact> removed;
  Result<> extraction;
  // Reading continues after a failure, so that one pass finds every damaged chunk.
  for (std::uint32_t index = 0; index < inventory_.plan.chunk_count; ++index) {
    const Result<Chunk> chunk = read_listed_chunk(index);
    if (extraction)
      extraction = chunk ? extractor.add_block(as_byte_view(chunk->links)) : tl::make_unexpected(chunk.error());
    if (extraction)
      std::ranges::move(extractor.take_contacts(), std::back_inserter(chunk->is_removal ? removed : added));
  }
  RETURN_IF_ERROR(extraction);
  std::ranges::sort(added, is_contact_before);
  std::ranges::sort(removed, is_contact_before);
  ActivePlan active{inventory_.plan};
  std::ranges::set_difference(added, removed, std::back_inserter(active.contacts), is_contact_before);
  StationCertificates certificates = extractor.take_certificates();
  for (const PlannedContact& contact : active.contacts) {
    active.station_certificates.insert(certificates.extract(contact.peer_name));
    if (contact.port < port_count_) continue;
    return make_error(ErrorCode::Conflict,
                      "plan {} uses terminal {}, but this node has {} terminals; it keeps its previous contacts",
                      active.plan.version, contact.port, port_count_);
  }
  std::ignore = chunk_file_->sync_data();  // Chunks that a power loss damages are fetched again.
  RETURN_IF_ERROR(replace_file(file_system_, directory_ + kContactsFileName, encode_active_plan(active)));
  return active;
}

Result<ActivePlan> PlanStore::load_active_plan() const {
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(file_system_, directory_ + kContactsFileName));
  return decode_active_plan(bytes);
}

}  // namespace crossflow
