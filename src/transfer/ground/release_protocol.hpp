// The blocking steps from a decoded stream to a ledger record: verify, store, commit.
#pragma once

#include "base/crypto/credentials.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "transfer/format/receipt.hpp"
#include "transfer/ground/stream_assembly.hpp"

namespace crossflow {

/// What the delivery store holds of one file.
struct FileProgress {
  bool has_outcome = false;  ///< The ledger has decided the file ID.
  /// May be signed. For an upload key, it is about the file that was released, and absent if there is none.
  std::optional<ReceiptEntry> receipt_entry;
  std::vector<std::uint32_t> stored_segments;  ///< Ascending. Segment 0 counts only together with the manifest.
  std::optional<ReleasedFile> released_file;   ///< Set if this call released the file.
  bool needs_commit = false;                   ///< The file is complete, and waits for query_file() with may_commit.
};

struct DecodedStream {
  std::shared_ptr<const StreamAssembly> assembly;
  std::string scratch_path;
};

struct SegmentFailure {
  /// After Publish, the ledger has a record, so the segment is no longer needed. A query or a collection retries.
  enum class Step : std::uint8_t { ReadScratch, Verify, Store, Publish };

  Step step;
  Error error;
};

using SegmentResult = tl::expected<FileProgress, SegmentFailure>;

/// Thread-safe. Every call is idempotent.
class ReleaseProtocol {
 public:
  ReleaseProtocol(CatalogStore& store, FileSystem& scratch, const Credentials& credentials,
                  const ContentHandler& content_handler)
      : store_(store), scratch_(scratch), credentials_(credentials), content_handler_(content_handler) {}

  /// Verifies and stores each segment, and releases each file that is then complete. Files of one segment share their
  /// syncs. Returns one result for each of `streams`.
  [[nodiscard]] std::vector<SegmentResult> store_segments(std::span<const DecodedStream> streams, WallTime now) const;
  /// Renews the file's lease. With `may_commit`, also releases a complete file or continues its read-back.
  [[nodiscard]] Result<FileProgress> query_file(const DeliveryKey& key, std::uint64_t upload_id, bool may_commit,
                                                WallTime now) const;
  [[nodiscard]] Result<FileProgress> cancel_file(const DeliveryKey& key, std::uint64_t upload_id,
                                                 const Cancellation& cancellation, WallTime now) const;

 private:
  struct VerifiedSegment;

  [[nodiscard]] tl::expected<VerifiedSegment, SegmentFailure> verify_segment(const DecodedStream& stream) const;
  [[nodiscard]] SegmentResult classify_result(const DeliveryKey& key, Result<FileProgress> progress,
                                              WallTime now) const;
  [[nodiscard]] Result<FileProgress> stage_segment(const StreamHeader& header, const VerifiedSegment& segment,
                                                   WallTime now) const;
  [[nodiscard]] Result<FileProgress> commit_if_complete(const DeliveryKey& key, std::uint64_t upload_id,
                                                        DeliveryStatus status, bool may_commit, WallTime now) const;
  /// Fails if this node is revoked, because no tenant would accept the release, and its file ID would be used up.
  [[nodiscard]] Result<ReleaseInfo> sign_release(const StreamHeader& header, const Manifest& manifest,
                                                 WallTime now) const;

  CatalogStore& store_;
  FileSystem& scratch_;
  const Credentials& credentials_;
  const ContentHandler& content_handler_;
};

}  // namespace crossflow
