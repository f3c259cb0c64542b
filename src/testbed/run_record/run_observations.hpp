// Everything that a run's driver has observed from outside the nodes. Times are seconds from the start of the run.
#pragma once

#include <map>
#include <vector>

#include "api/common/node_report.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// The five promises have their documented numbers. `Drain` is a scenario's `must_drain`.
enum class Promise : std::uint8_t {
  VerifiedDelivery = 1,
  NoLoss,
  IntactSingleRelease,
  FairShare,
  ExplicitRefusal,
  Drain
};

struct Violation {
  Promise promise = Promise::VerifiedDelivery;
  std::string message;
};

enum class SubmissionOutcome : std::uint8_t {
  Accepted,
  Refused,     ///< NoSpace. The client retries.
  Unanswered,  ///< The node was down or failed, and may have accepted the file. The client retries.
  Rejected     ///< An error that no retry can resolve.
};

/// One attempt of a client.
struct ObservedSubmission {
  RowIndex row = 0;
  double start_s = 0;
  double end_s = 0;
  SubmissionOutcome outcome = SubmissionOutcome::Accepted;
  std::optional<Digest> sha256;  ///< Of the bytes that the client sent, if it hashed all of them.
  std::string reason;            ///< The node's error message.
};

/// One appearance of a file in the delivery store.
struct ObservedRelease {
  FileKey key;
  double time_s = 0;  ///< When the file was first visible; not later than its acknowledgement.
  std::string name;
  std::uint64_t size_bytes = 0;
  std::optional<Digest> sha256;  ///< Of the stored bytes; nullopt only in a run without payload.
  std::string path;              ///< Relative to the run directory, if the file is kept.
};

/// What a source reported about an accepted file: a final state, or that it does not have the file.
struct ObservedOutcome {
  RowIndex row = 0;
  double time_s = 0;
  bool is_acknowledged = true;
  std::string problem;  ///< Why the file is lost, unless it is acknowledged.
  /// The duplicate row whose client has seen this outcome after its acceptance. Only a simulation records it.
  std::optional<RowIndex> duplicate_row;
};

struct ObservedDecode {
  RowIndex row = 0;
  std::int32_t second = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// When the ground nodes of one host first and last decoded bytes of a file.
struct DecodeInterval {
  RowIndex row = 0;
  double first_s = 0;
  double last_s = 0;
};

/// Decoded bytes of files that a user has sent beside the scenario's.
struct UserProgress {
  std::int32_t second = 0;
  NodeIndex node = 0;
  std::string tenant;
  std::uint64_t decoded_bytes = 0;
  std::uint64_t waiting_bytes = 0;  ///< Accepted before this second, never seen paused, and decoded after it.
};

/// A file beside the scenario's that a satellite has accepted.
struct ObservedUserFile {
  NodeIndex node = 0;
  FileKey key;
  std::uint64_t size_bytes = 0;
  std::optional<double> finished_s;  ///< When it was first seen as acknowledged or cancelled.
};

/// One attempt to submit a file beside the scenario's, as the satellite has logged it.
struct ObservedUserUpload {
  NodeIndex node = 0;
  FileKey key;
  Priority priority = Priority::Normal;
  std::optional<std::uint64_t> size_bytes;  ///< The declared size, which the spool reserves at the start.
  double start_s = 0;
  double end_s = 0;
  /// Refused only at the start. Rejected stands for every other failure.
  SubmissionOutcome outcome = SubmissionOutcome::Accepted;
};

/// An interval in which a satellite's capacity, tenants or quotas were not the scenario's.
struct ChangedLimits {
  NodeIndex node = 0;
  double start_s = 0;
  double end_s = 0;
};

/// An exit of a node's process that no fault caused.
struct ObservedCrash {
  NodeIndex node = 0;
  double time_s = 0;
  double duration_s = 0;  ///< Until its restart.
};

/// Why a node holds data that it cannot pass on.
enum class WaitCause : std::uint8_t { None, NoPath, SlowStore, StoreDown };

struct ResourceSample {
  NodeIndex node = 0;
  double time_s = 0;
  double cpu_seconds = 0;  ///< Of the current process.
  std::uint64_t rss_bytes = 0;
  std::uint64_t open_descriptors = 0;
  std::uint64_t relay_buffer_bytes = 0;
  std::uint64_t spool_bytes = 0;
  WaitCause wait_cause = WaitCause::None;
};

/// What one terminal of a satellite sent between two reports.
struct TrafficSample {
  LinkEnd sender;
  double start_s = 0;
  double end_s = 0;
  std::uint64_t sent_bytes = 0;
  BytesPerSecond estimated_capacity = 0;  ///< At `end_s`, as is `planned_rate`.
  BytesPerSecond planned_rate = 0;
};

struct StagingSample {
  double time_s = 0;
  std::uint64_t staging_bytes = 0;
};

/// The cumulative counters of one host of an emulation, in seconds.
struct HostSample {
  std::size_t host_index = 0;
  double time_s = 0;
  double total_cpu_s = 0;  ///< Of all cores, idle ones included.
  double disk_busy_s = 0;  ///< Of the busiest disk.
  /// Divides `total_cpu_s` into the roles of the host's nodes, its other programs and the kernel's states.
  std::map<std::string, double> cpu_parts_s;
};

/// The order within a list has no meaning, so the observations of several hosts or threads can be concatenated.
struct RunObservations {
  std::vector<ObservedSubmission> submissions;
  std::vector<ObservedDecode> decodes;  ///< Ranges may overlap.
  std::vector<ObservedRelease> releases;
  std::vector<ObservedOutcome> outcomes;
  std::vector<Violation> violations;  ///< Those that only the driver can detect.
  std::vector<ResourceSample> resources;
  std::vector<TrafficSample> traffic;
  std::vector<StagingSample> staging;
  std::vector<NodeReport> reports;  ///< The latest report of each process, terminated ones included.
  std::vector<UserProgress> user_progress;
  std::vector<ObservedCrash> crashes;
  std::vector<ObservedUserFile> user_files;
  std::vector<ObservedUserUpload> user_uploads;
  std::vector<ChangedLimits> changed_limits;
  std::vector<DecodeInterval> decode_intervals;
  std::vector<HostSample> host_samples;
  std::vector<RowIndex> removed_rows;  ///< The original rows that a spool has evicted or expired.
};

}  // namespace crossflow
