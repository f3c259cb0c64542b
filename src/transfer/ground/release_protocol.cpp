#include "transfer/ground/release_protocol.hpp"

#include <tuple>

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

/// Returns what the ledger's `record` for a file ID means for the file with `key`.
ReceiptEntry make_receipt_entry(const LedgerRecord& record, const DeliveryKey& key) {
  const Digest digest = compute_file_digest(key);
  if (!record.release) return {digest, DeliveryOutcome::Cancelled};
  if (record.key == key) return {digest, DeliveryOutcome::Released};
  if (record.lacks_publication) return {digest, DeliveryOutcome::Conflict};
  // Only the source can tell whether its manifest differs in more than the segmentation.
  const ReleaseInfo& release = *record.release;
  Manifest manifest{.name = release.name,
                    .segmentation = {.file_size = release.size},
                    .content_hash = release.sha256,
                    .metadata = {release.metadata.begin(), release.metadata.end()}};
  return {digest, DeliveryOutcome::Conflict, compute_unsegmented_digest(record.key.file, std::move(manifest))};
}

/// The prefix of segment 0, which is what the store keeps as the file's manifest.
struct FilePrefix {
  StreamHeader header;
  Manifest manifest;
};

Result<FilePrefix> parse_file_prefix(ByteView prefix, const DeliveryKey& staging_key) {
  ASSIGN_OR_RETURN(ParsedStreamHeader parsed, parse_stream_header(prefix));
  ASSIGN_OR_RETURN(Manifest manifest,
                   parse_manifest(prefix.subspan(parsed.encoded_bytes), parsed.header.key.manifest_hash));
  if (parsed.header.get_staging_key() != staging_key || parsed.header.segmentation != manifest.segmentation ||
      parsed.header.segment_hash != manifest.get_segment_hash(0)) {
    return make_error(ErrorCode::Corrupt, "the stream header of file ID '{}' contradicts its manifest",
                      staging_key.file.file_id);
  }
  return FilePrefix{std::move(parsed.header), std::move(manifest)};
}

/// `proposed_release` is what this call tried to commit, or null.
FileProgress to_progress(const DeliveryKey& key, DeliveryStatus status, const ReleaseInfo* proposed_release = nullptr) {
  if (!status.record) {
    if (!status.has_manifest) std::erase(status.stored_segments, 0U);
    return {.stored_segments = std::move(status.stored_segments), .needs_commit = status.is_reading_back};
  }
  FileProgress progress{.has_outcome = true};
  const std::optional<ReleaseInfo>& release = status.record->release;
  if (!is_upload_key(key)) {
    progress.receipt_entry = make_receipt_entry(*status.record, key);
  } else if (release) {
    progress.receipt_entry = {compute_file_digest(status.record->key), DeliveryOutcome::Released};
  }
  if (proposed_release != nullptr && release && release->signature == proposed_release->signature) {
    progress.released_file = ReleasedFile{release->satellite, key.file, release->name, release->size};
  }
  return progress;
}

tl::unexpected<SegmentFailure> make_failure(SegmentFailure::Step step, Error error) {
  return tl::make_unexpected(SegmentFailure{step, std::move(error)});
}

/// Returns the SHA-256 of a file of several segments up to the segment of `header`, as its source states it.
std::optional<Sha256> resume_file_hash(const StreamHeader& header) {
  const Segmentation& segmentation = header.segmentation;
  if (segmentation.get_segment_count() == 1 || segmentation.segment_bytes % Sha256::kBlockBytes != 0)
    return std::nullopt;
  if (header.segment_index == 0) return Sha256();
  if (!header.chaining_value) return std::nullopt;
  return Sha256(*header.chaining_value, segmentation.get_segment_offset(header.segment_index));
}

Result<Bytes> read_scratch(FileSystem& scratch, const DecodedStream& stream) {
  Bytes bytes(stream.assembly->get_spilled_bytes());
  if (bytes.empty()) return bytes;
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file, scratch.open_file(stream.scratch_path, OpenMode::Read));
  RETURN_IF_ERROR(file->read_bytes(0, bytes));
  stream.assembly->decrypt_scratch(bytes);
  return bytes;
}

}  // namespace

struct ReleaseProtocol::VerifiedSegment {
  Bytes scratch;
  std::vector<ByteView> content;  ///< Views of `scratch` and of the assembly.
  Bytes prefix;                   ///< Segment 0 only.
  Manifest manifest;              ///< Segment 0 only.
  std::optional<HashStep> hash_step;
};

std::vector<SegmentResult> ReleaseProtocol::store_segments(std::span<const DecodedStream> streams, WallTime now) const {
  std::vector<SegmentResult> results(streams.size());
  const auto set_store_result = [&](std::size_t index, Result<FileProgress> progress) {
    results[index] = classify_result(streams[index].assembly->get_header()->key, std::move(progress), now);
  };
  std::map<std::size_t, VerifiedSegment> whole_segments;  // By index in `streams`.
  std::vector<WholeFile> whole_files;
  for (std::size_t index = 0; index < streams.size(); ++index) {
    const StreamHeader& header = *streams[index].assembly->get_header();
    auto segment = verify_segment(streams[index]);
    if (!segment) {
      results[index] = tl::make_unexpected(std::move(segment.error()));
    } else if (header.segmentation.get_segment_count() > 1) {
      set_store_result(index, stage_segment(header, *segment, now));
    } else if (auto release = sign_release(header, segment->manifest, now); !release) {
      set_store_result(index, tl::make_unexpected(release.error()));
    } else {
      const VerifiedSegment& retained = whole_segments[index] = std::move(*segment);
      whole_files.push_back({header.key, std::move(*release), retained.content});
    }
  }
  if (whole_files.empty()) return results;

  const std::vector<Result<LedgerRecord>> records = store_.release_files(whole_files);
  std::size_t file_index = 0;
  for (const auto& [index, segment] : whole_segments) {
    const WholeFile& file = whole_files[file_index];
    const Result<LedgerRecord>& result = records[file_index++];
    // A file that must wait for its tenant's directory is staged, so that its source need not send it again.
    if (!result && result.error().code == ErrorCode::Conflict) {
      set_store_result(index, stage_segment(*streams[index].assembly->get_header(), segment, now));
      continue;
    }
    set_store_result(index, result.map([&](const LedgerRecord& record) {
      return to_progress(file.key, {.record = record}, &file.release);
    }));
  }
  return results;
}

Result<FileProgress> ReleaseProtocol::query_file(const DeliveryKey& key, std::uint64_t upload_id, bool may_commit,
                                                 WallTime now) const {
  ASSIGN_OR_RETURN(DeliveryStatus status, store_.get_status(make_staging_key(key, upload_id), now));
  return commit_if_complete(key, upload_id, std::move(status), may_commit, now);
}

Result<FileProgress> ReleaseProtocol::cancel_file(const DeliveryKey& key, std::uint64_t upload_id,
                                                  const Cancellation& cancellation, WallTime now) const {
  ASSIGN_OR_RETURN(LedgerRecord record, store_.cancel_file(key, cancellation));
  // This removes the upload's staging. A collection repeats that.
  if (upload_id != 0) std::ignore = store_.get_status(make_staging_key(key, upload_id), now);
  return to_progress(key, {.record = std::move(record)});
}

auto ReleaseProtocol::verify_segment(const DecodedStream& stream) const
    -> tl::expected<VerifiedSegment, SegmentFailure> {
  const StreamAssembly& assembly = *stream.assembly;
  const StreamHeader& header = *assembly.get_header();
  const ByteRange content_range = assembly.get_layout().content;
  Result<Bytes> scratch = read_scratch(scratch_, stream);
  if (!scratch) return make_failure(SegmentFailure::Step::ReadScratch, scratch.error());

  VerifiedSegment segment{.scratch = std::move(*scratch)};
  std::optional<Sha256> file_hash = content_handler_.has_payload() ? resume_file_hash(header) : std::nullopt;
  const Digest chaining_value = file_hash ? file_hash->get_chaining_value().value() : Digest();
  Sha256 segment_hash;
  segment.content = assembly.solve_pieces(content_range, segment.scratch, [&](ByteView piece) {
    file_hash ? Sha256::update_pair(segment_hash, *file_hash, piece) : segment_hash.update(piece);
  });
  if (content_handler_.has_payload() && segment_hash.finish() != header.segment_hash) {
    return make_failure(SegmentFailure::Step::Verify, {ErrorCode::Corrupt, "the segment does not match segment_hash"});
  }
  if (file_hash) {
    const bool is_last = header.segment_index + 1 == header.segmentation.get_segment_count();
    segment.hash_step = {chaining_value, is_last ? file_hash->finish() : file_hash->get_chaining_value().value()};
  }
  if (header.segment_index == 0) {
    segment.prefix = to_bytes(assembly.get_encoded_header());
    assembly.solve_pieces(
        {content_range.offset - header.manifest_bytes, header.manifest_bytes}, segment.scratch,
        [&](ByteView piece) { segment.prefix.insert(segment.prefix.end(), piece.begin(), piece.end()); });
    Result<FilePrefix> prefix = parse_file_prefix(segment.prefix, header.get_staging_key());
    if (!prefix) return make_failure(SegmentFailure::Step::Verify, prefix.error());
    segment.manifest = std::move(prefix->manifest);
  }
  return segment;
}

SegmentResult ReleaseProtocol::classify_result(const DeliveryKey& key, Result<FileProgress> progress,
                                               WallTime now) const {
  if (progress) return std::move(*progress);
  // A tenant can make its own directory unusable. Its segments must not fill the backlog that all tenants share.
  // A committed file whose content is lost has a status without a record, and needs its segments again.
  const auto needs_content = [&] {
    const Result<DeliveryStatus> status = store_.get_status(key, now);
    return status && !status->record && !status->is_reading_back;
  };
  const bool is_committed = progress.error().code != ErrorCode::Unavailable &&
                            store_.read_record(key.file).value_or(std::nullopt) && !needs_content();
  return make_failure(is_committed ? SegmentFailure::Step::Publish : SegmentFailure::Step::Store, progress.error());
}

Result<FileProgress> ReleaseProtocol::stage_segment(const StreamHeader& header, const VerifiedSegment& segment,
                                                    WallTime now) const {
  const StagedFile file{header.get_staging_key(), header.segmentation.file_size, header.segmentation.segment_bytes,
                        std::nullopt, segment.hash_step};
  if (header.segment_index == 0) RETURN_IF_ERROR(store_.write_manifest(file, segment.prefix, now));
  ASSIGN_OR_RETURN(DeliveryStatus status,
                   store_.write_segment(file, header.segment_index, header.segment_hash, segment.content, now));
  if (status.stored_segments.size() < file.get_segment_count()) return to_progress(header.key, std::move(status));
  return commit_if_complete(header.key, header.upload_id, std::move(status), /*may_commit=*/true, now);
}

Result<FileProgress> ReleaseProtocol::commit_if_complete(const DeliveryKey& key, std::uint64_t upload_id,
                                                         DeliveryStatus status, bool may_commit, WallTime now) const {
  if (status.record || status.is_reading_back || !status.has_manifest) return to_progress(key, std::move(status));
  const DeliveryKey staging_key = make_staging_key(key, upload_id);
  const Result<Bytes> stored_prefix = store_.read_manifest(staging_key);
  if (!stored_prefix && stored_prefix.error().code == ErrorCode::NotFound) {
    // Another node has released or collected the file since `status`.
    ASSIGN_OR_RETURN(status, store_.get_status(staging_key, now));
    return to_progress(key, std::move(status));
  }
  RETURN_IF_ERROR(stored_prefix);
  const Result<FilePrefix> parsed_prefix = parse_file_prefix(*stored_prefix, staging_key);
  if (!parsed_prefix) {
    status.has_manifest = false;  // The source then sends segment 0 again, which replaces the damaged manifest.
    return to_progress(key, std::move(status));
  }
  const FilePrefix& prefix = *parsed_prefix;
  const Segmentation& segmentation = prefix.manifest.segmentation;
  if (status.stored_segments.size() < segmentation.get_segment_count()) return to_progress(key, std::move(status));
  if (!may_commit) return FileProgress{.stored_segments = std::move(status.stored_segments), .needs_commit = true};

  std::vector<Digest> hashes(segmentation.get_segment_count());
  for (std::uint32_t index = 0; index < hashes.size(); ++index) hashes[index] = prefix.manifest.get_segment_hash(index);
  ASSIGN_OR_RETURN(const ReleaseInfo release, sign_release(prefix.header, prefix.manifest, now));
  const StagedFile file{staging_key, segmentation.file_size, segmentation.segment_bytes,
                        prefix.header.key.manifest_hash};
  ASSIGN_OR_RETURN(status, store_.commit_file(file, hashes, release, now));
  return to_progress(key, std::move(status), &release);
}

Result<ReleaseInfo> ReleaseProtocol::sign_release(const StreamHeader& header, const Manifest& manifest,
                                                  WallTime now) const {
  if (const NodeId id = credentials_.get_identity().id; credentials_.is_revoked(id))
    return make_error(ErrorCode::Unauthenticated, "cannot sign a release, because this node's ID {} is revoked", id);
  ReleaseInfo release{.name = manifest.name,
                      .size = manifest.segmentation.file_size,
                      .sha256 = manifest.content_hash,
                      .satellite = header.source_name,
                      .accept_time = header.accept_time,
                      .release_time = now,
                      .metadata = manifest.metadata,
                      .certificate = to_bytes(credentials_.get_certificate())};
  if (header.deadline) release.deadline = std::chrono::floor<std::chrono::microseconds>(*header.deadline);
  release.signature = credentials_.sign(SignaturePurpose::Release, encode_release_statement(header.key, release));
  return release;
}

}  // namespace crossflow
