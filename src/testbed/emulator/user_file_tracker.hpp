// Follows the files that a user sends during `emulate`, so that the report can show them.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <mutex>
#include <set>

#include "testbed/emulator/intake_history.hpp"
#include "testbed/emulator/node_clients.hpp"

namespace crossflow {

/// These files are not checked, because their user may pause, cancel or remove them. The scores count only the
/// bytes that are decoded by the end of the run.
class UserFileTracker {
 public:
  UserFileTracker(const RunContext& context, NodeClients& clients)
      : context_(context), clients_(clients), is_polling_(context.scenario.nodes.size()) {}

  /// Call it once the time origin is set.
  void start_polling();
  /// Lists each satellite's transfers a last time.
  void stop_polling();
  [[nodiscard]] bool is_idle() const { return pending_count_ == 0; }
  /// Reads the spool of each satellite that has not answered that last request. Call it once the nodes are dead.
  void read_unlisted_spools();
  /// Ignores the scenario's files.
  void record_decode(const DecodedRange& range, double time_s);
  /// Adds all that concerns users. Their uploads and limits are complete up to the time of the call. Thread-safe.
  void add_observations(RunObservations& observations);
  /// Writes the tables of docs/testbed.md if there is a file. Thread-safe.
  [[nodiscard]] Result<> write_tables() const;

 private:
  /// A satellite's name and a key.
  using SourceKey = std::pair<std::string, FileKey>;

  struct UserFile {
    std::optional<TransferStatus> status;  // nullopt until the satellite has listed the file.
    NodeIndex node = 0;
    double finished_s = 0;  // When `status->finished_time` was first seen. The satellite's clock may be skewed.
    // A repeated submission replaces the times of `status`, but adds no decoded bytes.
    double start_s = std::numeric_limits<double>::infinity();  // The first acceptance or decode.
    std::optional<WallTime> first_receipt_time;
    boost::icl::interval_set<std::uint64_t> decoded_ranges;
    std::map<std::int32_t, std::uint64_t> decoded_bytes;  // By second.
    bool was_paused = false;
  };

  struct IntakeLog {
    IntakeHistory history;
    std::uint64_t offset = 0;
  };

  /// These require `mutex_`.
  const IntakeHistory& read_intake_history(NodeIndex node);
  void add_progress(std::vector<UserProgress>& progress) const;
  void add_accepted_files(std::vector<ObservedUserFile>& files) const;

  bool has_users(NodeIndex node);
  void poll_satellite(NodeIndex node);
  void record_status(NodeIndex node, const TransferStatus& status);

  RunContext context_;
  NodeClients& clients_;
  std::vector<bool> is_polling_;
  std::set<NodeIndex> listed_nodes_;  // Those that have answered the request of stop_polling().
  std::size_t pending_count_ = 0;
  bool is_stopped_ = false;
  mutable std::mutex mutex_;  // Guards the members below.
  std::map<SourceKey, UserFile> files_;
  std::map<NodeIndex, IntakeLog> intake_logs_;
};

}  // namespace crossflow
