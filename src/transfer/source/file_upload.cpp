#include "transfer/source/file_upload.hpp"

#include "base/crypto/sha256.hpp"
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
  // The client would take the answer for a promise to keep the file. A watch repeats a file under its new settings.
  if (known.status.state == SpoolState::Active && submitted.origin.watch_id == 0 &&
      (known.removal.is_evictable > submitted.removal.is_evictable ||
       (known.removal.has_expiry() && format_expiry(known.removal) != format_expiry(submitted.removal)))) {
    return make_error(ErrorCode::Conflict,
                      "file ID '{}' of tenant '{}' is already spooled as evictable or with an expiry; repeat those "
                      "options, or use another file ID",
                      file_id, tenant);
  }
  if (known.manifest_hash == submitted.manifest_hash) return {};
  // Such a record of an earlier version cannot tell other metadata from another segment size, so the ground decides.
  if (known.status.state == SpoolState::Acknowledged && known.segment_bytes == 0 && known.name == submitted.name &&
      known.product == submitted.product)
    return {};
  return make_error(ErrorCode::Conflict, "file ID '{}' of tenant '{}' already has these contents with {}", file_id,
                    tenant, known.name != submitted.name ? fmt::format("the name '{}'", known.name) : "other metadata");
}

AcceptedFile to_accepted_file(SpoolRecord record, bool is_duplicate) {
  return {to_transfer_status(record), is_duplicate, std::move(record)};
}

}  // namespace

Result<> FileUpload::read_segment() {
  const std::uint64_t offset = get_copied_bytes();
  ASSIGN_OR_RETURN(has_more_segments_, copier_->copy_segment());
  if (!known_record_ || known_record_->status.state != SpoolState::Active || !comparison_) return {};
  const Manifest& manifest = copier_->get_manifest();
  comparison_ = payload_.verify_range(spool_, known_record_->handle, offset, get_copied_bytes() - offset,
                                      manifest.get_segment_hash(manifest.segmentation.get_segment_count() - 1));
  return {};
}

Result<bool> FileUpload::copy_segment(std::vector<UploadSegment>& segments) {
  RETURN_IF_ERROR(read_segment());
  const Manifest& manifest = copier_->get_manifest();
  const std::uint32_t index = manifest.segmentation.get_segment_count() - 1;
  // Segment 0 carries the manifest. It leaves after the acceptance, so the ground cannot release the file earlier.
  if (streaming_id_ == 0 || index == 0) return has_more_segments_;
  record_.upload_id = streaming_id_;
  UploadSegment segment{record_, manifest.segmentation.segment_bytes, index, manifest.get_segment_hash(index),
                        manifest.find_chaining_value(index)};
  ASSIGN_OR_RETURN(segment.record.handle, writer_->share_content());
  segments.push_back(std::move(segment));
  return has_more_segments_;
}

Result<AcceptedFile> FileUpload::accept_file(const std::function<WallTime()>& read_clock) {
  while (has_more_segments_) RETURN_IF_ERROR(read_segment());
  Manifest manifest = copier_->get_manifest();
  manifest.name = record_.name;
  manifest.metadata = metadata_;
  record_.manifest_hash = compute_sha256(encode_manifest(manifest));
  record_.sha256 = manifest.content_hash;
  record_.size = manifest.segmentation.file_size;
  // The time is part of a stream's ID, so it must have the same precision after a restart.
  record_.status.update_time = record_.accept_time = std::chrono::floor<std::chrono::microseconds>(read_clock());
  if (RemovalTerms& terms = record_.removal; terms.lifetime && terms.expiry_time)
    *terms.expiry_time += std::max<Duration>(record_.accept_time - start_time_, 0s);
  Result<AcceptedFile> file = commit_file(manifest);
  if (file) admission_.handle_accepted(record_.key);
  if (file && observer_) observer_->on_accepted(record_.size);
  return file;
}

Result<AcceptedFile> FileUpload::commit_file(const Manifest& manifest) {
  if (known_record_) {
    RETURN_IF_ERROR(check_same_file(*known_record_, record_));
    if (!writer_) return accept_duplicate(*known_record_);
  }
  ASSIGN_OR_RETURN(SpoolCommit commit, writer_->commit_file(record_, encode_spooled_manifest(manifest)));
  RETURN_IF_ERROR(check_same_file(commit.record, record_));
  return to_accepted_file(std::move(commit.record), /*is_duplicate=*/known_record_ || !commit.is_new);
}

Result<AcceptedFile> FileUpload::accept_duplicate(const SpoolRecord& known) {
  // The client may delete its copy after this answer, unless the state tells it that the file will not be delivered.
  Result<> verified = comparison_;
  if (verified && known.status.state == SpoolState::Active)
    verified =
        load_spooled_manifest(spool_, known).and_then([&](const Manifest&) { return spool_.confirm_file(known.key); });
  // A receipt, a cancellation or a replacement may have arrived during the upload.
  ASSIGN_OR_RETURN(const std::optional<SpoolRecord> found, spool_.find_record(known.key));
  const SpoolRecord& current = found && found->manifest_hash == known.manifest_hash ? *found : known;
  const SpoolState state = current.status.state;
  if (current.handle != known.handle) verified = spool_.confirm_file(known.key);
  if (state == SpoolState::Active ? verified.has_value() : state != SpoolState::Failed)
    return to_accepted_file(current, /*is_duplicate=*/true);
  if (!verified && is_spool_damage(verified.error()))
    damaged_copy_ = DamagedCopy{known.key, known.handle.sequence, verified.error()};
  return make_error(
      ErrorCode::Unavailable,
      "the spool has file ID '{}' of tenant '{}', but cannot verify its copy, so keep yours and submit it again: {}",
      known.key.file_id, known.key.tenant, verified ? current.status.failure_reason : verified.error().message);
}

}  // namespace crossflow
