// Every node remembers the fleet's delivery stores and how far their histories reach, and tells its neighbors. Ground
// nodes therefore notice a wrong or restored store even if their own state is lost (docs/durability.md).
#pragma once

#include "base/core/executor.hpp"
#include "base/core/port_map.hpp"
#include "base/naming/known_stores.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "fleet/documents/fleet_status.hpp"

namespace crossflow {

class FileSystem;
namespace fleet {
class KnownStores;
}

/// Reads what a replica has saved in `directory`. Fails with NotFound if it has saved nothing.
Result<KnownStores> load_known_stores(FileSystem& file_system, const std::string& directory);

/// Runs on the node's thread. A session starts with all that a node knows, and continues with differences.
class StoreCheckpointReplica {
 public:
  /// Blocks while it loads its file in `directory`. The referenced objects must outlive the replica.
  StoreCheckpointReplica(Role role, std::string directory, FileSystem& file_system, Executor& executor,
                         FleetTransport& transport, FleetErrors& errors);

  /// `peer_role` is nullopt at the end of a session.
  void handle_session_change(PortIndex port, std::optional<Role> peer_role);
  Result<> handle_message(PortIndex port, const fleet::KnownStores& message);
  void merge_stores(const KnownStores& update);
  /// Sends what the neighbor lacks, regardless of the rate limit.
  void flush_port(PortIndex port, TimePoint now);
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] const KnownStores& get_stores() const { return stores_; }
  /// Increases with each change of get_stores().
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// The version of the last change that a session's first message caused.
  [[nodiscard]] std::uint64_t get_session_start_version() const { return session_start_version_; }
  /// On a ground node, this becomes true in every session: its neighbors send a message even if they know no store.
  [[nodiscard]] bool has_received_message(PortIndex port) const;

 private:
  /// A token bucket.
  struct RateLimit {
    Duration interval{};
    TimePoint ready_time = TimePoint::min();

    void take_token(TimePoint now);
  };
  struct Neighbor {
    RateLimit rate_limit;
    bool needs_first_message = false;
    bool has_sent_message = false;
    std::uint64_t version = 0;  // Of stores_, when it was last compared with `stores`.
    KnownStores stores;         // What the neighbor is known to have.
  };

  Result<> load_file();
  void save_file(TimePoint now);

  const Role role_;
  const std::string directory_;
  FileSystem& file_system_;
  Executor& executor_;
  FleetTransport& transport_;
  FleetErrors& errors_;

  KnownStores stores_;
  std::uint64_t version_ = 1;
  std::uint64_t session_start_version_ = 0;
  PortMap<Neighbor> neighbors_;  // The ports that have a session.
  RateLimit save_limit_;
  std::uint64_t saved_version_ = 1;
  bool is_saving_ = false;
  TimePoint poll_time_;
};

}  // namespace crossflow
