#include "transfer/source/intake.hpp"

#include "crypto/sha256.hpp"
#include "transfer/format/manifest.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

Result<AcceptedFile> to_accepted_file(SpoolCommit commit, const Manifest& manifest) {
  const SpoolRecord& record = commit.record;
  if (record.size != manifest.segmentation.file_size || record.sha256 != manifest.content_hash) {
    return make_error(ErrorCode::Conflict,
                      "file ID '{}' of tenant '{}' already has other contents ({} bytes, SHA-256 {})",
                      record.key.file_id, record.key.tenant, record.size, to_hex(record.sha256));
  }
  return AcceptedFile{to_transfer_status(record), !commit.is_new, std::move(commit.record)};
}

}  // namespace

Intake::Intake(IntakeSettings settings, Spool& spool, std::shared_ptr<const FleetPolicy> policy, std::uint64_t seed)
    : settings_(std::move(settings)), spool_(spool), random_(seed) {
  set_policy(std::move(policy));
}

void Intake::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  TenantQuotas quotas;
  for (const auto& [tenant, tenant_policy] : *policy) {
    if (const auto quota = tenant_policy.get_terms(settings_.domain).spool_quota_bytes) quotas[tenant] = *quota;
  }
  const std::scoped_lock lock(mutex_);
  spool_.set_quotas(std::move(quotas));
  policy_ = std::move(policy);
}

Result<AcceptedFile> Intake::accept_file(const SubmitRequest& request, ContentReader& contents,
                                         const std::function<WallTime()>& read_clock) {
  RETURN_IF_ERROR(validate_request(request));
  FileKey key{request.tenant, request.file_id ? *request.file_id : generate_file_id()};
  if (request.file_id) {
    // A retry needs no space, so a full spool must not refuse it.
    ASSIGN_OR_RETURN(std::optional<SpoolRecord> record, spool_.find_record(key));
    if (record) {
      ASSIGN_OR_RETURN(const Manifest manifest, copy_contents(request, contents, nullptr));
      return to_accepted_file({std::move(*record), /*is_new=*/false}, manifest);
    }
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<SpoolWriter> writer, spool_.create_writer(request.tenant, request.size));
  ASSIGN_OR_RETURN(Manifest manifest, copy_contents(request, contents, writer.get()));
  manifest.name = request.name.empty() ? key.file_id : request.name;
  manifest.metadata = request.metadata;
  const Bytes encoded_manifest = encode_manifest(manifest);
  // The time is part of each stream's ID, so it must have the same precision after a restart.
  const WallTime accept_time = std::chrono::floor<std::chrono::microseconds>(read_clock());
  SpoolRecord record{.key = std::move(key),
                     .name = manifest.name,
                     .manifest_hash = compute_sha256(encoded_manifest),
                     .sha256 = manifest.content_hash,
                     .accept_time = accept_time,
                     .status = {.priority = static_cast<std::uint8_t>(request.priority), .update_time = accept_time}};
  ASSIGN_OR_RETURN(SpoolCommit commit, writer->commit_file(std::move(record), encoded_manifest));
  return to_accepted_file(std::move(commit), manifest);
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

Result<Manifest> Intake::copy_contents(const SubmitRequest& request, ContentReader& contents,
                                       SpoolWriter* writer) const {
  const std::uint64_t segment_bytes = select_segment_bytes(request.size.value_or(0), settings_.min_segment_bytes);
  return settings_.payload->copy_contents(contents, request.size, segment_bytes, writer);
}

std::string Intake::generate_file_id() {
  const std::scoped_lock lock(mutex_);
  // The suffix keeps the IDs of two processes distinct even if their generators' sequences overlap.
  return fmt::format("{:016x}{:016x}", random_(), id_suffix_);
}

}  // namespace crossflow
