#include "transfer/source/intake.hpp"

#include "crypto/sha256.hpp"
#include "transfer/format/manifest.hpp"
#include "transfer/source/record_status.hpp"

namespace crossflow {
namespace {

/// Fails with Conflict unless `submitted` is the file of `known`.
Result<> check_same_file(const SpoolRecord& known, const SpoolRecord& submitted) {
  const auto& [tenant, file_id] = known.key;
  if (known.size != submitted.size || known.sha256 != submitted.sha256) {
    return make_error(ErrorCode::Conflict,
                      "file ID '{}' of tenant '{}' already has other contents ({} bytes, SHA-256 {})", file_id, tenant,
                      known.size, to_hex(known.sha256));
  }
  if (known.manifest_hash == submitted.manifest_hash) return {};
  return make_error(ErrorCode::Conflict, "file ID '{}' of tenant '{}' already has these contents with {}", file_id,
                    tenant, known.name != submitted.name ? fmt::format("the name '{}'", known.name) : "other metadata");
}

AcceptedFile to_accepted_file(SpoolRecord record, bool is_duplicate) {
  return {to_transfer_status(record), is_duplicate, std::move(record)};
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
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> known, spool_.find_record(key));
  // An old receipt does not prove that the store still has the file, so such a file is spooled again, and the ground
  // decides. Any other retry needs no space, so a full spool must not refuse it.
  std::unique_ptr<SpoolWriter> writer;
  if (!known || known->status.state == SpoolState::Acknowledged) {
    ASSIGN_OR_RETURN(writer, spool_.create_writer(request.tenant, request.size));
    if (known) writer->allow_replacement(known->handle.sequence);
  }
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
                     .status = {.priority = static_cast<std::uint8_t>(request.priority), .update_time = accept_time},
                     .size = manifest.segmentation.file_size};
  if (known) RETURN_IF_ERROR(check_same_file(*known, record));
  if (!writer) return accept_duplicate(*known);
  ASSIGN_OR_RETURN(SpoolCommit commit, writer->commit_file(record, encoded_manifest));
  RETURN_IF_ERROR(check_same_file(commit.record, record));
  return to_accepted_file(std::move(commit.record), /*is_duplicate=*/known || !commit.is_new);
}

Result<AcceptedFile> Intake::accept_duplicate(const SpoolRecord& known) {
  // The client may delete its copy after this answer, unless the state tells it that the file will not be delivered.
  const Result<> verified =
      known.status.state == SpoolState::Active
          ? settings_.payload->verify_range(spool_, known.handle, 0, known.size, known.sha256).and_then([&] {
              return spool_.read_manifest(known.handle).map([](const Bytes&) {});
            })
          : Result<>();
  if (verified) return to_accepted_file(known, /*is_duplicate=*/true);
  // A receipt that has arrived during this call also removes the copy.
  ASSIGN_OR_RETURN(std::optional<SpoolRecord> current, spool_.find_record(known.key));
  if (current && current->manifest_hash == known.manifest_hash &&
      (current->handle != known.handle || is_final(current->status.state)))
    return to_accepted_file(std::move(*current), /*is_duplicate=*/true);
  return make_error(verified.error().code == ErrorCode::Unavailable ? ErrorCode::Unavailable : ErrorCode::Io,
                    "the spool has file ID '{}' of tenant '{}', but cannot verify its copy, so keep yours: {}",
                    known.key.file_id, known.key.tenant, verified.error().message);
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
