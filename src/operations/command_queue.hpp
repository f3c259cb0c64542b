// Keeps an operator's commands on a ground node, and sends them until their satellites answer.
#pragma once

#include <deque>
#include <map>

#include "commands/command_runner.hpp"
#include "fleet_documents/serial_executor.hpp"
#include "operations/command_store.hpp"

namespace crossflow {

/// Runs on the node's thread. The commands of one satellite start in the order of their submission, because each is
/// sent only once its predecessors have finished or are known to be running.
class CommandQueue final : public OperationsEndpoint {
 public:
  using SubmitCallback = std::function<void(Result<std::vector<CommandRecord>>)>;
  using StoreCallback = std::function<void(Result<>)>;

  /// Blocks while it loads the stored commands. `wall_clock` must outlive the queue.
  CommandQueue(OperationsEnvironment environment, const WallClock& wall_clock);

  /// Accepts all of `records` or none. `callback` receives them once they are durable. A known command keeps its
  /// state.
  void submit_commands(std::span<const CommandRecord> records, SubmitCallback callback, TimePoint now);
  /// Stops sending the command. A copy that is already on its way can still run, and its outcome is then recorded.
  void withdraw_command(std::uint64_t id, StoreCallback callback, TimePoint now);
  [[nodiscard]] Result<CommandRecord> get_command(std::uint64_t id) const;
  /// Returns the newest commands first, without `document` and `reply`.
  [[nodiscard]] std::vector<CommandRecord> list_commands(const std::optional<std::string>& node_name,
                                                         std::size_t max_count) const;
  /// Any thread may use the result.
  [[nodiscard]] const CommandStore& get_store() const { return store_; }

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  struct Delivery {
    std::uint64_t id = 0;
    TimePoint send_time = TimePoint::min();
    Duration timeout{};
  };
  struct Destination {
    std::vector<Delivery> deliveries;  // The commands that are not final, in order.
    NodeRoute route;
    TimePoint route_time = TimePoint::min();
    int route_request_count = 0;  // Since `route_time`.
    TimePoint next_route_request_time = TimePoint::min();
    OptionalTime wake_time;  // Its key in `wake_times_`.
  };

  [[nodiscard]] Result<> check_new_record(const CommandRecord& record, std::size_t earlier_count, TimePoint now) const;
  void add_record(CommandRecord record);
  void finish_command(CommandRecord& record, CommandState state, TimePoint now, StoreCallback callback = {});
  void retire_record(const CommandRecord& record);
  void release_contents(const CommandRecord& record);
  void submit_store_work(std::function<Result<>()> work, StoreCallback callback = {});

  void update_route(const OperationsMessage& message, TimePoint now);
  void handle_reply(const OperationsMessage& message, TimePoint now);
  void handle_chunk_request(const OperationsMessage& message, TimePoint now);
  void set_wake_time(const std::string& node_name, OptionalTime time);
  /// Ends the commands that must no longer be sent. Returns the next expiry time.
  OptionalTime expire_commands(const Destination& destination, TimePoint now);
  /// Sends what is due. Returns true if the satellite should be asked for a route.
  bool serve_destination(const std::string& node_name, TimePoint now);

  OperationsEnvironment environment_;
  const WallClock& wall_clock_;
  CommandStore store_;
  SerialExecutor store_executor_;
  std::map<std::uint64_t, CommandRecord> records_;  // By ID.
  std::map<std::string, Destination> destinations_;
  std::set<std::pair<TimePoint, std::string>> wake_times_;
  std::multiset<std::string> upload_hashes_;                    // One for each upload that is not final.
  std::deque<std::pair<std::uint64_t, std::size_t>> finished_;  // IDs and sizes, oldest first.
  std::size_t finished_bytes_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::size_t chunk_read_count_ = 0;
};

/// Checks the signatures of `documents`, which takes too long for the node's thread.
Result<std::vector<CommandRecord>> verify_commands(const SignatureVerifier& verifier, std::span<const Bytes> documents);

}  // namespace crossflow
