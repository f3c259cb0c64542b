#include "transfer/source/intake.hpp"

#include <charconv>

#include "transfer/source/file_upload.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

ProductMembership parse_product(const FileMetadata& metadata) {
  const auto id = metadata.find(kProductIdKey);
  const auto count = metadata.find(kProductFileCountKey);
  if (id == metadata.end() || count == metadata.end() || !validate_file_id(id->second)) return {};
  ProductMembership product{id->second};
  std::from_chars(count->second.data(), count->second.data() + count->second.size(), product.file_count);
  return product;
}

/// Covers the connection, and the buffers of the copier and the verification, with a margin for the allocator.
std::uint64_t estimate_repetition_memory_bytes(std::optional<std::uint64_t> size) {
  constexpr std::uint64_t kMaxBufferBytes = 7 << 20;
  return (128 << 10) + std::min(3 * size.value_or(kMaxBufferBytes), kMaxBufferBytes);
}

/// Returns 0 if neither the record nor its manifest has it.
Result<std::uint64_t> find_segment_bytes(Spool& spool, const SpoolRecord& record) {
  if (record.segment_bytes != 0 || is_final(record.status.state)) return record.segment_bytes;
  const Result<Manifest> manifest = load_spooled_manifest(spool, record);
  if (!manifest && is_spool_damage(manifest.error())) return 0;
  RETURN_IF_ERROR(manifest);
  return manifest->segmentation.segment_bytes;
}

}  // namespace

Intake::Intake(IntakeSettings settings, Spool& spool, std::shared_ptr<const FleetPolicy> policy, std::uint64_t seed)
    : settings_(std::move(settings)), spool_(spool), random_(seed) {
  set_policy(std::move(policy));
}

void Intake::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  TenantQuotas quotas;
  TenantQuotas reserves;
  for (const auto& [tenant, tenant_policy] : *policy) {
    const TenantTerms& terms = tenant_policy.get_terms(settings_.domain);
    if (terms.spool_quota_bytes) quotas[tenant] = *terms.spool_quota_bytes;
    if (terms.spool_reserve_bytes > 0) reserves[tenant] = *terms.spool_reserve_bytes;
  }
  const std::scoped_lock lock(mutex_);
  if (observer_) observer_->on_policy(*policy, settings_.domain);
  spool_.set_quotas(std::move(quotas), std::move(reserves));
  policy_ = std::move(policy);
}

void Intake::set_observer(std::unique_ptr<IntakeObserver> observer) {
  observer_ = std::move(observer);
  if (observer_) observer_->on_policy(*policy_, settings_.domain);
}

Result<AcceptedFile> Intake::accept_file(const SubmitRequest& request, ContentReader& contents,
                                         const std::function<WallTime()>& read_clock) {
  ASSIGN_OR_RETURN(FileUpload upload, start_upload(request, contents, read_clock(), /*may_use_threads=*/false));
  return upload.accept_file(read_clock);
}

Result<FileUpload> Intake::start_upload(const SubmitRequest& request, ContentReader& contents, WallTime now,
                                        bool may_use_threads) {
  RETURN_IF_ERROR(validate_request(request));
  const FileKey key{request.tenant, request.file_id ? *request.file_id : generate_file_id()};
  FileUpload upload(spool_, admission_, *settings_.payload);
  if (observer_) upload.observer_ = observer_->observe_upload(key, request);
  upload.record_ = {.key = key,
                    .name = request.name.empty() ? key.file_id : request.name,
                    .status = {.priority = static_cast<std::uint8_t>(request.priority), .deadline = request.deadline},
                    .size = request.size.value_or(0),
                    .product = parse_product(request.metadata),
                    .origin = request.origin,
                    .removal = request.removal};
  upload.metadata_ = request.metadata;
  upload.start_time_ = now;
  ASSIGN_OR_RETURN(upload.known_record_, spool_.find_record(key));
  const std::optional<SpoolRecord>& known = upload.known_record_;
  // The replacement of a damaged copy stays ahead of the markers that wait for it.
  if (known && known->status.state == SpoolState::Failed && known->origin.watch_id != 0) {
    upload.record_.origin = known->origin;
    if (known->origin.first_sequence == 0) upload.record_.origin.first_sequence = known->handle.sequence;
  }
  // A repeated file is probably not needed, so its bytes wait for the ground's answer, and its original stays.
  ImportableFile* source = known ? nullptr : contents.get_importable_file();
  // An old receipt does not prove that the store still has the file, so such a file is spooled again, and the ground
  // decides. A damaged copy is replaced. Any other retry needs no space, so a full spool must not refuse it.
  if (!known || known->status.state == SpoolState::Acknowledged || known->status.state == SpoolState::Failed) {
    Result<std::unique_ptr<SpoolWriter>> writer = admission_.admit_file(request, source, now);
    if (!writer && writer.error().code == ErrorCode::NoSpace && upload.observer_) upload.observer_->on_refused();
    ASSIGN_OR_RETURN(upload.writer_, std::move(writer));
    if (known) upload.writer_->allow_replacement(known->handle.sequence);
  } else {
    ASSIGN_OR_RETURN(upload.memory_reservation_,
                     spool_.reserve_memory(key.tenant, estimate_repetition_memory_bytes(request.size)));
  }
  // The manifest hash covers the segment size, so a repetition keeps it.
  std::uint64_t& segment_bytes = upload.record_.segment_bytes;
  if (known && request.size.value_or(known->size) == known->size) {
    ASSIGN_OR_RETURN(segment_bytes, find_segment_bytes(spool_, *known));
  }
  if (segment_bytes == 0) segment_bytes = select_segment_bytes(request.size.value_or(0), settings_.min_segment_bytes);
  if (!known && request.size > 2 * segment_bytes) {
    const std::scoped_lock lock(mutex_);
    upload.streaming_id_ = random_() | 1;
  }
  upload.copier_ =
      settings_.payload->make_copier({contents, request.size, segment_bytes, upload.writer_.get(), may_use_threads});
  return upload;
}

Result<> Intake::validate_request(const SubmitRequest& request) const {
  RETURN_IF_ERROR(validate_tenant_name(request.tenant));
  if (request.file_id) RETURN_IF_ERROR(validate_file_id(*request.file_id));
  if (!request.name.empty()) RETURN_IF_ERROR(validate_file_name(request.name));
  if (request.size > kMaxFileBytes) {
    return make_error(ErrorCode::InvalidArgument, "size is {} bytes, and the limit is {}", *request.size,
                      kMaxFileBytes);
  }
  std::size_t metadata_bytes = 0;
  for (const auto& [key, value] : request.metadata) {
    RETURN_IF_ERROR(validate_utf8("a metadata key", key));
    RETURN_IF_ERROR(validate_utf8(fmt::format("the value of metadata key '{}'", key), value));
    metadata_bytes += key.size() + value.size();
  }
  if (metadata_bytes > kMaxMetadataBytes) {
    return make_error(ErrorCode::InvalidArgument, "metadata has {} bytes, and the limit is {}", metadata_bytes,
                      kMaxMetadataBytes);
  }
  const std::scoped_lock lock(mutex_);
  if (!policy_->contains(request.tenant)) {
    return make_error(ErrorCode::InvalidArgument, "tenant '{}' is not in this satellite's tenant policy",
                      request.tenant);
  }
  return {};
}

std::string Intake::generate_file_id() {
  const std::scoped_lock lock(mutex_);
  // The suffix keeps the IDs of two processes distinct even if their generators' sequences overlap.
  return fmt::format("{:016x}{:016x}", random_(), id_suffix_);
}

}  // namespace crossflow
