// Accepts an operator's commands on a ground node, and sends them until their satellites answer.
#pragma once

#include "fleet/operations/cancellation_recorder.hpp"
#include "fleet/operations/checked_clock.hpp"
#include "fleet/operations/rollout.hpp"

namespace crossflow {

/// Runs on the node's thread. Every ground node sends every command of the log. The commands of one satellite start in
/// the order of their sequence numbers, because each is sent only once its predecessors have finished or are running.
class CommandQueue final : public OperationsEndpoint {
 public:
  using SubmitCallback = std::function<void(Result<std::vector<CommandRecord>>)>;

  /// Blocks as CommandTable's constructor does. `wall_clock` must outlive the queue.
  CommandQueue(OperationsEnvironment environment, StoreAccess access_store, CancellationRecorder::CancelFunction cancel,
               const WallClock& wall_clock);

  /// Accepts all of `records` or none. `callback` receives them once they are confirmed, or once the catalog has proved
  /// unavailable; this node then sends them all the same, unless their effect depends on their order. A known command
  /// or idempotency key yields the existing record.
  void submit_commands(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now);
  /// Once `callback` has succeeded, no ground node starts to send the command. A copy that is already on its way can
  /// still run, and its outcome is then recorded.
  void withdraw_command(std::uint64_t id, CommandTable::Callback callback, TimePoint now);
  /// Withdraws every unfinished command of the rollout `id`, as withdraw_command() does.
  void stop_rollout(std::uint64_t id, CommandTable::Callback callback, TimePoint now);
  /// Reads the log, and then releases or withdraws held commands. Call it periodically.
  void advance_rollouts(FleetSnapshot snapshot);
  [[nodiscard]] Result<CommandRecord> get_command(std::uint64_t id) const;
  /// Like get_command(), but reads the log if the command is unknown. NotFound implies that this read has succeeded.
  void fetch_command(std::uint64_t id, std::function<void(Result<CommandRecord>)> callback);
  /// Returns the newest commands first, without `document` and `reply`. Omits final commands before any other.
  [[nodiscard]] std::vector<CommandRecord> list_commands(const std::optional<std::string>& node_name,
                                                         std::size_t max_count) const;
  /// Records the satellites in the log, so that a replaced ground node can command one that is cut off. Also checks
  /// the wall clock against the reported ones.
  void update_targets(const FleetSnapshot& snapshot);
  /// Returns the satellites that have ever reported to a ground node, and are not revoked.
  [[nodiscard]] std::vector<operations::CommandTarget> list_targets() const;
  /// Returns true if the latest key that a command has installed on the satellite is not revoked.
  [[nodiscard]] bool has_rotated_key(const std::string& node_name) const;
  /// Returns true if check_deletion() may hold or refuse a new deletion for the satellite.
  [[nodiscard]] bool needs_deletion_guard(const std::string& node_name) const;
  [[nodiscard]] CommandTable& get_table() { return table_; }

  void handle_message(const OperationsMessage& message, TimePoint now) override;
  void poll(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override;

 private:
  /// Above the round trip and the two syncs of a usual command. A needless repetition costs only its bytes.
  static constexpr Duration kInitialTimeout = 400ms;
  static constexpr Duration kMaxTimeout = 5s;

  struct Transmission {
    std::uint64_t id = 0;
    TimePoint send_time = TimePoint::min();
    TimePoint retry_time = TimePoint::min();
    Backoff backoff{kInitialTimeout, kMaxTimeout};
    /// Each copy of a command that can be withdrawn needs a read of the log that began after the copy became due.
    enum class LogCheck : std::uint8_t { Needed, Running, Done } log_check = LogCheck::Needed;
  };
  /// The sequence number and the arrival index.
  using OrderKey = std::pair<std::uint64_t, std::uint64_t>;
  struct SatelliteClock {
    std::uint32_t instance = 0;
    TimePoint reading;
    TimePoint arrival_time;  // By this node's clock.
  };
  struct Destination {
    std::map<OrderKey, Transmission> transmissions;  // The commands that are not final.
    // The IDs of the commands that copy spooled content, and of the deletions after them that have failed.
    std::map<OrderKey, std::uint64_t, std::greater<>> recovery_ids;
    // For each command that has ended without a reply, how many more times the satellite is asked whether it has run.
    std::map<std::uint64_t, int> inquiry_counts;
    std::optional<NodeId> rotated_id;
    std::optional<SatelliteClock> clock;
    NodeRoute route;
    TimePoint route_time = TimePoint::min();
    int route_request_count = 0;  // Since `route_time`.
    TimePoint next_route_request_time = TimePoint::min();
    OptionalTime wake_time;  // Its key in `wake_times_`.
  };

  struct ServedRequest {
    std::uint64_t command_id = 0;
    std::uint64_t offset = 0;
    PortIndex arrival_port = 0;
    TimePoint time;
  };

  [[nodiscard]] Result<> check_new_record(const CommandRecord& record, std::size_t earlier_count, TimePoint now) const;
  [[nodiscard]] const CommandRecord* find_repeated_record(const VerifiedCommand& command) const;
  [[nodiscard]] operations::Acceptance make_acceptance(const commands::Command& command, TimePoint now) const;
  void publish_records(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now);
  void add_records(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now);
  /// Forgets those of the new commands `ids` that need an order and are not in the log.
  void drop_unordered_commands(const std::set<std::uint64_t>& ids);
  void handle_record_change(const CommandRecord& record);
  void finish_command(CommandRecord record, CommandState state, TimePoint now);
  void stop_command(std::uint64_t id, TimePoint now);
  void fail_command(CommandRecord record, const Error& error, TimePoint now);

  void update_route(const OperationsMessage& message, TimePoint now);
  void handle_clock_reading(const OperationsMessage& message, TimePoint now);
  /// Returns a lower bound for `now` by the satellite's monotonic clock, or TimePoint() without a recent reading.
  static TimePoint get_min_satellite_time(const Destination& destination, TimePoint now);
  void send_inquiries(const NodeRoute& route, TimePoint now);
  void handle_reply(const OperationsMessage& message, TimePoint now);
  void handle_chunk_request(const OperationsMessage& message, TimePoint now);
  /// Returns false for the copy of a request that a second ground node has relayed, through another station.
  bool record_chunk_request(const ServedRequest& request);
  [[nodiscard]] Transmission* find_transmission(const CommandRecord& record);
  void fetch_contents(std::uint64_t id, const OperationsMessage& request);
  void set_wake_time(const std::string& node_name, OptionalTime time);
  /// Ends the commands that must no longer be sent. Returns the next expiry time.
  OptionalTime expire_commands(const Destination& destination, TimePoint now);
  /// Fails the deletions whose content was not copied. Returns the IDs of those that must wait for their copy.
  std::set<std::uint64_t> guard_deletions(Destination& destination, TimePoint now);
  /// Returns true once a copy of the command may leave.
  bool check_log(Transmission& transmission, const CommandRecord& record);
  /// Sends what is due. Returns true if the satellite should be asked for a route.
  bool serve_destination(const std::string& node_name, TimePoint now);

  OperationsEnvironment environment_;
  CheckedClock clock_;
  std::map<std::string, Destination> destinations_;
  std::set<std::pair<TimePoint, std::string>> wake_times_;
  std::size_t chunk_read_count_ = 0;
  std::deque<ServedRequest> served_requests_;  // Oldest first.
  bool is_fetching_contents_ = false;
  Random random_{environment_.seed};
  CancellationRecorder cancellations_;  // The table's constructor adds commands to it.
  CommandTable table_;
};

}  // namespace crossflow
