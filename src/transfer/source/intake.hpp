// Accepts a client's file into the spool.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/core/content_reader.hpp"
#include "base/core/policy.hpp"
#include "base/core/random.hpp"
#include "satellite/spool/spool.hpp"
#include "transfer/format/transfer_types.hpp"
#include "transfer/source/admission_queue.hpp"
#include "transfer/source/intake_observer.hpp"
#include "transfer/source/payload_handler.hpp"

namespace crossflow {

struct IntakeSettings {
  std::string domain;  ///< The satellite's domain, which selects each tenant's quota.
  const PayloadHandler* payload = &get_spooled_payload_handler();
  /// At most 16 MiB. The S3 store needs at least 5 MiB; smaller values are for tests and scaled runs.
  std::uint64_t min_segment_bytes = kDefaultSegmentBytes;
};

/// Pass every one to Sender::handle_accepted() before answering the client.
struct AcceptedFile {
  TransferStatus status;      ///< As stored in the spool. Sender::get_status() has the current progress.
  bool is_duplicate = false;  ///< The spool already had this file ID with the same manifest.
  SpoolRecord record;
};

/// A segment of a file that is not accepted yet. Pass each to Sender::add_upload_segment().
struct UploadSegment {
  SpoolRecord record;  ///< Without hashes and times.
  std::uint64_t segment_bytes = 0;
  std::uint32_t index = 0;
  Digest hash{};
  std::optional<Digest> chaining_value;
};

/// A spooled copy that differs from its original.
struct DamagedCopy {
  TransferKey key;
  std::int64_t sequence = 0;
  Error cause;
};

class FileUpload;

/// Blocking and thread-safe.
class Intake {
 public:
  /// The daemon draws `seed` from the operating system, because generated file IDs derive from it.
  Intake(IntakeSettings settings, Spool& spool, std::shared_ptr<const FleetPolicy> policy, std::uint64_t seed);

  /// Replaces the tenants and their quotas.
  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// Call it before other threads use this object. `observer` may be null.
  void set_observer(std::unique_ptr<IntakeObserver> observer);

  /// Returns once the contents and their record are durable. Errors, after which nothing is stored:
  /// - NoSpace: the spool or the tenant's quota is full. If request.size is set, `contents` has not been read.
  /// - InvalidArgument: an unknown tenant, a malformed ID or name, or a size that is wrong or too large.
  /// - Conflict: the spool has this file ID with other contents, another name or other metadata.
  /// - Any error of `contents` or of the disk.
  /// Unavailable means that the spool cannot be opened, or that it has a copy which it cannot confirm.
  /// `read_clock` gives the time of acceptance, after the last byte of `contents`.
  Result<AcceptedFile> accept_file(const SubmitRequest& request, ContentReader& contents,
                                   const std::function<WallTime()>& read_clock);
  /// Begins the steps of accept_file(), for a caller that passes segments to the sender meanwhile. `contents` must
  /// outlive the result.
  Result<FileUpload> start_upload(const SubmitRequest& request, ContentReader& contents, WallTime now,
                                  bool may_use_threads);

 private:
  Result<> validate_request(const SubmitRequest& request) const;
  std::string generate_file_id();

  IntakeSettings settings_;
  Spool& spool_;
  AdmissionQueue admission_{spool_};
  std::unique_ptr<IntakeObserver> observer_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::shared_ptr<const FleetPolicy> policy_;
  Random random_;
  std::uint64_t id_suffix_ = random_();
};

}  // namespace crossflow
