// One file on its way into the spool.
#pragma once

#include "transfer/source/content_copier.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

/// Blocking, and for one thread at a time. Its errors are those of Intake::accept_file(), and end it.
class FileUpload {
 public:
  /// Copies one more segment, and appends it to `segments` if it may be sent before the file is accepted. Returns
  /// false after the last one.
  Result<bool> copy_segment(std::vector<UploadSegment>& segments);
  /// Copies what remains, and returns once the file is durable.
  Result<AcceptedFile> accept_file(const std::function<WallTime()>& read_clock);
  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copier_->get_manifest().segmentation.file_size; }
  /// Returns 0 unless copy_segment() has appended a segment.
  [[nodiscard]] std::uint64_t get_id() const { return record_.upload_id; }
  /// Set if accept_file() has failed because the spool's copy of the same file is damaged. Once that is passed to
  /// Sender::fail_transfer(), another submission replaces the copy.
  [[nodiscard]] const std::optional<DamagedCopy>& get_damaged_copy() const { return damaged_copy_; }

 private:
  friend class Intake;

  FileUpload(Spool& spool, AdmissionQueue& admission, const PayloadHandler& payload)
      : spool_(spool), admission_(admission), payload_(payload) {}
  /// A repetition also compares the segment with the spool's copy, so that its client sees steady progress.
  Result<> read_segment();
  Result<AcceptedFile> commit_file(const Manifest& manifest);
  Result<AcceptedFile> accept_duplicate(const SpoolRecord& known);

  Spool& spool_;
  AdmissionQueue& admission_;
  const PayloadHandler& payload_;
  std::unique_ptr<UploadObserver> observer_;  ///< May be null. It outlives `writer_`.
  SpoolRecord record_;
  FileMetadata metadata_;
  WallTime start_time_;
  std::optional<SpoolRecord> known_record_;   ///< What the spool had for the key at the start.
  std::uint64_t streaming_id_ = 0;            ///< 0 if no segment may leave before the acceptance.
  std::unique_ptr<SpoolWriter> writer_;       ///< Null if the spool already holds a copy.
  std::shared_ptr<void> memory_reservation_;  ///< Set if writer_ is null.
  std::unique_ptr<ContentCopier> copier_;
  Result<> comparison_;  ///< Of the segments so far with the spool's copy.
  std::optional<DamagedCopy> damaged_copy_;
  bool has_more_segments_ = true;
};

}  // namespace crossflow
