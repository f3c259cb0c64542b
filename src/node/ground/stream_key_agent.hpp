// Keeps a ground node's stream keys fresh, gives them to its receiver, and announces the public ones to the fleet.
#pragma once

#include <set>

#include "base/core/component_fault.hpp"
#include "base/core/random.hpp"
#include "fleet/agent/stream_key_replica.hpp"

namespace crossflow {

class Receiver;
class StoreSupervisor;
class StreamKeyStore;
struct NodeEnvironment;
struct NodeSettings;

/// Runs on the node's thread.
class StreamKeyAgent {
 public:
  /// Blocks while it loads the node's keys. The referenced objects must outlive the agent.
  StreamKeyAgent(const NodeSettings& settings, const NodeEnvironment& environment, const StoreSupervisor& supervisor,
                 StreamKeyReplica& replica, Receiver& receiver, TimePoint now);
  ~StreamKeyAgent();

  void poll(TimePoint now, WallTime wall_time);
  [[nodiscard]] OptionalTime get_wake_time() const { return refresh_time_; }
  /// True if this node has for some time lacked a key that satellites use, so that others should get their streams.
  [[nodiscard]] bool lacks_keys() const { return lacks_keys_; }
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  void finish_refresh(const Result<>& result, const std::optional<AnnouncedKeys>& earlier_keys, TimePoint now,
                      WallTime wall_time);
  void record_result(const Result<>& result, TimePoint now);
  void update_receiver(bool is_complete, TimePoint now);

  std::unique_ptr<StreamKeyStore> store_;  // A running refresh owns it.
  const Credentials& credentials_;
  Executor& executor_;
  const StoreSupervisor& supervisor_;
  StreamKeyReplica& replica_;
  Receiver& receiver_;
  Random random_;
  OptionalTime refresh_time_;  // nullopt while a refresh runs.
  bool has_failed_save_ = false;
  bool is_saving_ = false;
  std::set<StreamPublicKey> held_keys_;
  OptionalTime shortage_time_;  // Since when the replica has had other keys.
  bool lacks_keys_ = false;
  OptionalTime first_error_time_;
  std::optional<std::string> fault_;
};

}  // namespace crossflow
