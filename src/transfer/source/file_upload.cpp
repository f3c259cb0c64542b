#include "transfer/source/file_upload.hpp"

#include "crypto/sha256.hpp"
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

Result<bool> FileUpload::copy_segment(std::vector<UploadSegment>& segments) {
  ASSIGN_OR_RETURN(has_more_segments_, copier_->copy_segment());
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
  while (has_more_segments_) {
    ASSIGN_OR_RETURN(has_more_segments_, copier_->copy_segment());
  }
  Manifest manifest = copier_->get_manifest();
  manifest.name = record_.name;
  manifest.metadata = metadata_;
  record_.manifest_hash = compute_sha256(encode_manifest(manifest));
  record_.sha256 = manifest.content_hash;
  record_.size = manifest.segmentation.file_size;
  // The time is part of a stream's ID, so it must have the same precision after a restart.
  record_.status.update_time = record_.accept_time = std::chrono::floor<std::chrono::microseconds>(read_clock());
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
  const Result<> verified =
      known.status.state == SpoolState::Active
          ? payload_.verify_range(spool_, known.handle, 0, known.size, known.sha256).and_then([&] {
              return spool_.read_manifest(known.handle).and_then([&](const Bytes&) {
                return spool_.confirm_file(known.key);
              });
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

}  // namespace crossflow
