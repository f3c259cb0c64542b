// Follows the files that a user sends during `emulate --keep-running`, so that the report can show them.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <mutex>

#include "testbed/emulator/node_clients.hpp"

namespace crossflow {

/// These files are not checked, because their user may pause, cancel or remove them. The scores count only their
/// decoded bytes, which the scenario's files could not use.
class UserFileTracker {
 public:
  UserFileTracker(const RunContext& context, NodeClients& clients)
      : context_(context), clients_(clients), is_polling_(context.scenario.nodes.size()) {}

  /// Call it once the time origin is set.
  void start_polling();
  /// Lists each satellite's transfers a last time.
  void stop_polling();
  [[nodiscard]] bool is_idle() const { return pending_count_ == 0; }
  /// Ignores the scenario's files.
  void record_decode(const DecodedRange& range, double time_s);
  /// Thread-safe.
  [[nodiscard]] std::vector<UserProgress> list_progress() const;
  /// Writes the tables of docs/testbed.md if there is a file. Thread-safe.
  [[nodiscard]] Result<> write_tables() const;

 private:
  /// A satellite's name and a key.
  using SourceKey = std::pair<std::string, FileKey>;

  struct UserFile {
    std::optional<TransferStatus> status;  // nullopt until the satellite has listed the file.
    boost::icl::interval_set<std::uint64_t> decoded_ranges;
  };

  void poll_satellite(NodeIndex node);

  RunContext context_;
  NodeClients& clients_;
  std::vector<bool> is_polling_;
  std::size_t pending_count_ = 0;
  bool is_stopped_ = false;
  mutable std::mutex mutex_;  // Guards the next two members.
  std::map<SourceKey, UserFile> files_;
  std::map<std::tuple<std::int32_t, std::string, std::string>, std::uint64_t> progress_;  // By second, node and tenant.
};

}  // namespace crossflow
