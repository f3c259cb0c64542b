#include "fleet/operations/command_queue.hpp"

#include "base/naming/names.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/documents/signed_document.hpp"
#include "fleet/operations/deletion_guard.hpp"

namespace crossflow {
namespace {

/// A satellite that answers none of these is cut off, and announces its return by itself.
constexpr int kMaxRouteRequestCount = 3;
constexpr int kMaxInquiryCount = 8;
constexpr std::size_t kMaxRouteRequestBytes = 4 << 10;
constexpr std::size_t kMaxPendingCount = 50'000;
constexpr std::size_t kMaxPendingCountPerNode = 256;
constexpr std::size_t kMaxChunkReadCount = 256;
/// The copies of a chunk request arrive within this time.
constexpr Duration kMaxRequestCopyDelay = 1s;
/// Exceeds the round trip and the interval between copies. Two clocks drift apart by milliseconds in this time.
constexpr Duration kClockReadingLifetime = 30s;

WallTime to_wall_time(std::uint64_t unix_time_ms) { return WallTime(std::chrono::milliseconds(unix_time_ms)); }

/// Only the log orders commands. A cancellation is final once the ledger has it, and fetching logs changes nothing.
bool needs_log_check(const CommandRecord& record) {
  const commands::Command& body = record.command.body;
  return get_resource(body) != 0 || (record.logged_rank && !is_cancellation(body) && !body.has_fetch_logs());
}

bool uses_spool(const commands::Command& command) {
  return command.has_change_transfer() || command.has_change_product() || find_send_request(command) != nullptr ||
         command.has_recover_spool();
}

/// The acceptance is dated by the median clock. The signature is not, so a median that is ahead must not add to its
/// age.
Duration compute_age(const CommandRecord& record, const CheckedClock& clock, TimePoint now) {
  const WallTime median_time = clock.get_median_clock().to_wall_time(now);
  if (record.acceptance.time_ms() == 0) return median_time - record.get_issue_time();
  return std::max(median_time - to_wall_time(record.acceptance.time_ms()),
                  clock.get_clock().to_wall_time(now) - record.get_issue_time());
}

}  // namespace

CommandQueue::CommandQueue(OperationsEnvironment environment, StoreAccess access_store,
                           CancellationRecorder::CancelFunction cancel, const WallClock& wall_clock)
    : environment_(std::move(environment)),
      clock_(wall_clock, environment_.credentials.get_identity().id),
      cancellations_(table_, std::move(cancel)),
      table_(environment_, std::move(access_store), std::bind_front(&CommandQueue::handle_record_change, this)) {
  environment_.router.add_endpoint(*this);
}

void CommandQueue::submit_commands(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now) {
  if (table_.get_log_status()) return publish_records(std::move(records), std::move(callback), now);
  // A node that has just started must learn the earlier commands first.
  table_.synchronize_log([this, submitted = std::move(records), finish = std::move(callback), now](const Result<>&) {
    publish_records(submitted, finish, now);
  });
}

void CommandQueue::publish_records(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now) {
  if (std::ranges::none_of(records, [](const CommandRecord& record) { return record.command.body.has_upload_file(); }))
    return add_records(std::move(records), std::move(callback), now);
  table_.submit_upload_work([this, records] { return table_.get_uploads().publish_contents(records); },
                            [this, records, finish = std::move(callback)](const Result<>& result, TimePoint time) {
                              result ? add_records(records, finish, time) : finish(tl::make_unexpected(result.error()));
                            });
}

void CommandQueue::add_records(std::vector<CommandRecord> records, SubmitCallback callback, TimePoint now) {
  std::map<std::string, std::size_t> added_counts;
  for (CommandRecord& record : records) {
    if (const CommandRecord* known = find_repeated_record(record.command)) {
      record = *known;
    } else if (const Result<> valid = check_new_record(record, added_counts[record.command.body.node_name()]++, now);
               !valid) {
      return callback(tl::make_unexpected(valid.error()));
    } else {
      record.acceptance = make_acceptance(record.command.body, now);
    }
  }
  if (const Result<> fits = table_.check_capacity(records); !fits) return callback(tl::make_unexpected(fits.error()));
  std::set<std::uint64_t> ids;
  std::set<std::uint64_t> new_ids;
  for (const CommandRecord& record : records) {
    if (table_.find_record(record.command.id) == nullptr) new_ids.insert(record.command.id);
    table_.merge_record(record);
    ids.insert(record.command.id);
  }
  const auto respond = [this, accepted = std::move(records), finish = callback]() mutable {
    for (CommandRecord& record : accepted) record = get_command(record.command.id).value_or(record);
    finish(std::move(accepted));
  };
  table_.synchronize_log([this, ids, new_ids, respond, finish = std::move(callback)](const Result<>& logged) {
    if (!logged) drop_unordered_commands(new_ids);
    const auto is_kept = [this](std::uint64_t id) { return table_.find_record(id) != nullptr; };
    if (logged || std::ranges::all_of(ids, is_kept)) return cancellations_.wait_for_commands(ids, respond);
    finish(make_error(ErrorCode::Unavailable,
                      "the command cannot be ordered, so it runs only if the catalog has recorded it after all, which "
                      "'crossflow fleet commands' shows once the catalog is back: {}",
                      logged.error().message));
  });
}

operations::Acceptance CommandQueue::make_acceptance(const commands::Command& command, TimePoint now) const {
  operations::Acceptance acceptance;
  acceptance.set_time_ms(clock_.get_median_clock().to_wall_time(now).time_since_epoch() / 1ms);
  const auto destination = destinations_.find(command.node_name());
  if (!is_deletion(command) || destination == destinations_.end()) return acceptance;
  for (const auto& [key, id] : destination->second.recovery_ids) {
    const auto earlier = table_.get_records().find(id);
    if (earlier == table_.get_records().end()) continue;
    if (is_refusal_of(earlier->second, command)) acceptance.add_refusal_ids(id);
  }
  return acceptance;
}

void CommandQueue::drop_unordered_commands(const std::set<std::uint64_t>& ids) {
  for (const std::uint64_t id : ids) {
    const CommandRecord* record = table_.find_record(id);
    if (record == nullptr || record->logged_rank || is_final(record->state) || !needs_log_check(*record)) continue;
    destinations_.at(record->command.body.node_name()).transmissions.erase(record->get_order_key());
    table_.erase_record(id);
  }
}

const CommandRecord* CommandQueue::find_repeated_record(const VerifiedCommand& command) const {
  if (const auto entry = table_.get_records().find(command.id); entry != table_.get_records().end())
    return &entry->second;
  if (command.body.idempotency_key().empty()) return nullptr;
  const auto get_key = [](const VerifiedCommand& keyed) {
    return std::tie(keyed.body.idempotency_key(), keyed.body.node_name(), keyed.signer.name);
  };
  for (const auto& [id, record] : table_.get_records()) {
    if (get_key(record.command) == get_key(command) &&
        describe_command(record.command.body) == describe_command(command.body) &&
        record.command.body.upload_file().sha256() == command.body.upload_file().sha256())
      return &record;
  }
  return nullptr;
}

Result<> CommandQueue::check_new_record(const CommandRecord& record, std::size_t earlier_count, TimePoint now) const {
  const commands::Command& body = record.command.body;
  if (to_wall_time(body.expiry_time_ms()) <= clock_.get_clock().to_wall_time(now))
    return make_error(ErrorCode::InvalidArgument, "the command has expired; compare your clock with the ground node's");
  const auto destination = destinations_.find(body.node_name());
  const std::size_t queued_count = destination == destinations_.end() ? 0 : destination->second.transmissions.size();
  if (queued_count + earlier_count < kMaxPendingCountPerNode && table_.count_pending_records() < kMaxPendingCount)
    return {};
  return make_error(ErrorCode::NoSpace, "at most {} commands can wait for {}, and {} for all satellites",
                    kMaxPendingCountPerNode, body.node_name(), kMaxPendingCount);
}

void CommandQueue::handle_record_change(const CommandRecord& record) {
  const commands::Command& body = record.command.body;
  Destination& destination = destinations_[body.node_name()];
  const OrderKey key = record.get_order_key();
  const bool is_failed_deletion = is_deletion(body) && record.state == CommandState::Failed;
  if (is_recovery_copy(body) || (is_failed_deletion && !destination.recovery_ids.empty()))
    destination.recovery_ids[key] = record.command.id;
  if (is_final(record.state)) {
    destination.transmissions.erase(key);
    if (record.reply.empty() && destination.inquiry_counts.size() < kMaxPendingCountPerNode)
      destination.inquiry_counts[record.command.id] = kMaxInquiryCount;
  } else {
    destination.transmissions[key] = {record.command.id};
    destination.route_request_count = 0;
  }
  if (commands::Reply reply; body.has_install_certificate() && record.state == CommandState::Succeeded &&
                             reply.ParseFromString(record.reply)) {
    if (const Result<NodeIdentity> signer = verify_reply_signer(environment_.credentials, reply))
      destination.rotated_id = signer->id;
  }
  if (record.needs_ledger_record()) cancellations_.add_command(record.command.id);
  set_wake_time(body.node_name(), TimePoint::min());
}

void CommandQueue::withdraw_command(std::uint64_t id, CommandTable::Callback callback, TimePoint now) {
  fetch_command(id, [this, id, finish = std::move(callback), now](const Result<CommandRecord>& record) {
    if (!record) return finish(tl::make_unexpected(record.error()));
    if (is_final(record->state) && record->state != CommandState::Withdrawn)
      return finish(make_error(ErrorCode::Conflict, "command {:016x} has the state {}", id, to_string(record->state)));
    if (is_cancellation(record->command.body))
      return finish(make_error(ErrorCode::Conflict, "a cancellation cannot be withdrawn"));
    finish_command(*record, CommandState::Withdrawn, now);
    table_.synchronize_log(finish);
  });
}

void CommandQueue::stop_command(std::uint64_t id, TimePoint now) {
  const CommandRecord* const pending = table_.find_record(id);
  if (pending == nullptr || is_final(pending->state)) return;
  CommandRecord record = *pending;
  record.stage = RolloutStage::Stopped;
  finish_command(std::move(record), CommandState::Withdrawn, now);
}

void CommandQueue::stop_rollout(std::uint64_t id, CommandTable::Callback callback, TimePoint now) {
  for (const Rollout& rollout : list_rollouts(table_.get_records())) {
    if (rollout.id != id) continue;
    for (const CommandRecord& record : rollout.commands) stop_command(record.command.id, now);
  }
  table_.synchronize_log(std::move(callback));
}

void CommandQueue::advance_rollouts(FleetSnapshot snapshot) {
  if (std::ranges::none_of(table_.get_records(), [](const auto& entry) { return entry.second.is_held(); })) return;
  table_.synchronize_log([this, fleet = std::move(snapshot)](const Result<>& is_current) {
    if (!is_current) return;
    const std::vector<Rollout> rollouts = list_rollouts(table_.get_records());
    table_.propose_stages(select_releases(table_.get_records(), rollouts, fleet));
    for (const Rollout& rollout : rollouts) {
      if (rollout.get_stop_reason().empty()) continue;
      for (const CommandRecord& record : rollout.commands) {
        if (record.is_held()) stop_command(record.command.id, fleet.time);
      }
    }
  });
}

void CommandQueue::finish_command(CommandRecord record, CommandState state, TimePoint now) {
  record.state = state;
  record.finished_time = clock_.get_clock().to_wall_time(now);
  record.document = std::string();
  table_.merge_record(std::move(record));
}

void CommandQueue::fail_command(CommandRecord record, const Error& error, TimePoint now) {
  record.outcome = to_outcome(tl::make_unexpected(error));
  finish_command(std::move(record), CommandState::Failed, now);
}

Result<CommandRecord> CommandQueue::get_command(std::uint64_t id) const {
  if (const auto entry = table_.get_records().find(id); entry != table_.get_records().end()) return entry->second;
  RETURN_IF_ERROR(table_.get_log_status());
  return make_error(ErrorCode::NotFound, "the ground has no command {:016x}", id);
}

void CommandQueue::fetch_command(std::uint64_t id, std::function<void(Result<CommandRecord>)> callback) {
  if (table_.find_record(id) != nullptr) return callback(get_command(id));
  // After a timeout, an exchange that began before this call can still succeed. So the lookup is part of the callback,
  // in which the log's status is the result of this synchronization.
  table_.synchronize_log([this, id, finish = std::move(callback)](const Result<>&) { finish(get_command(id)); });
}

std::vector<CommandRecord> CommandQueue::list_commands(const std::optional<std::string>& node_name,
                                                       std::size_t max_count) const {
  std::vector<const CommandRecord*> matches;
  for (const auto& [id, record] : table_.get_records()) {
    if (!node_name || record.command.body.node_name() == *node_name) matches.push_back(&record);
  }
  std::ranges::sort(matches, std::greater(), [](const CommandRecord* record) {
    return std::pair(!is_final(record->state), record->arrival_index);
  });
  matches.resize(std::min(matches.size(), max_count));
  std::ranges::sort(matches, std::greater(), &CommandRecord::arrival_index);
  std::vector<CommandRecord> records;
  records.reserve(matches.size());
  for (const CommandRecord* record : matches) records.push_back(record->copy_status());
  return records;
}

void CommandQueue::update_targets(const FleetSnapshot& snapshot) {
  clock_.update_reports(snapshot);
  for (const NodeTelemetry& node : snapshot.nodes) {
    if (node.summary->role() != static_cast<std::uint32_t>(Role::Satellite)) continue;
    operations::CommandTarget target;
    target.set_name(node.name);
    target.set_node_id(node.summary->id());
    target.set_journal_id(node.summary->journal_id());
    // This keeps the numbers rising if the catalog is restored. A faulty report must not exhaust them.
    target.set_sequence(std::min(node.summary->command_sequence(), kMaxDocumentVersion / 2));
    table_.merge_target(target, /*is_current=*/snapshot.time < node.stale_time);
  }
}

std::vector<operations::CommandTarget> CommandQueue::list_targets() const {
  std::vector<operations::CommandTarget> targets;
  for (const auto& [name, target] : table_.get_targets()) {
    if (target.has_node_id() && (!environment_.credentials.is_revoked(target.node_id()) || has_rotated_key(name)))
      targets.push_back(target);
  }
  return targets;
}

bool CommandQueue::has_rotated_key(const std::string& node_name) const {
  const auto entry = destinations_.find(node_name);
  const std::optional<NodeId> id = entry == destinations_.end() ? std::nullopt : entry->second.rotated_id;
  return id && !environment_.credentials.is_revoked(*id);
}

bool CommandQueue::needs_deletion_guard(const std::string& node_name) const {
  const auto destination = destinations_.find(node_name);
  if (destination == destinations_.end()) return false;
  return std::ranges::any_of(destination->second.recovery_ids, [&](const auto& entry) {
    const auto record = table_.get_records().find(entry.second);
    return record != table_.get_records().end() && may_block_deletion(record->second);
  });
}

void CommandQueue::handle_message(const OperationsMessage& message, TimePoint now) {
  if (message.route.arrival_ports.empty()) return;
  update_route(message, now);
  if (message.topic == OperationsTopic::Route) handle_clock_reading(message, now);
  if (message.topic == OperationsTopic::Summary) send_inquiries(message.route, now);
  if (message.topic == OperationsTopic::CommandReply) handle_reply(message, now);
  if (message.topic == OperationsTopic::ChunkRequest) handle_chunk_request(message, now);
}

void CommandQueue::update_route(const OperationsMessage& message, TimePoint now) {
  Destination& destination = destinations_[message.route.node_name];
  if (message.creation_time < destination.route_time) return;
  if (destination.route.instance != message.route.instance) {
    // A restarted satellite resumes a command only when it receives it again.
    for (auto& [key, transmission] : destination.transmissions) transmission = {transmission.id};
  }
  destination.route = message.route;
  destination.route_time = message.creation_time;
  destination.route_request_count = 0;
  if (!destination.transmissions.empty()) set_wake_time(message.route.node_name, now);
}

void CommandQueue::handle_clock_reading(const OperationsMessage& message, TimePoint now) {
  commands::ClockReading reading;
  if (!reading.ParseFromString(message.payload) || reading.time_us() == 0) return;
  Destination& destination = destinations_.at(message.route.node_name);
  const TimePoint time = decode_time_point(reading.time_us());
  const TimePoint arrival_time = now - message.receive_delay;
  // Of two readings, the one with the shorter delay gives the higher bound.
  if (message.route.instance == destination.route.instance && time > get_min_satellite_time(destination, arrival_time))
    destination.clock = {message.route.instance, time, arrival_time};
}

TimePoint CommandQueue::get_min_satellite_time(const Destination& destination, TimePoint now) {
  const std::optional<SatelliteClock>& clock = destination.clock;
  if (!clock || clock->instance != destination.route.instance || now - clock->arrival_time > kClockReadingLifetime)
    return {};
  return clock->reading + (now - clock->arrival_time);
}

void CommandQueue::send_inquiries(const NodeRoute& route, TimePoint now) {
  auto& counts = destinations_.at(route.node_name).inquiry_counts;
  std::erase_if(counts, [&](const auto& entry) {
    const CommandRecord* record = table_.find_record(entry.first);
    return entry.second == 0 || record == nullptr || !record->reply.empty();
  });
  for (auto& [id, count] : counts) {
    commands::Chunk empty_chunk;
    empty_chunk.set_command_id(id);
    environment_.router.send_to_node(OperationsTopic::Chunk, empty_chunk.SerializeAsString(), route, now);
    --count;
  }
}

void CommandQueue::handle_reply(const OperationsMessage& message, TimePoint now) {
  commands::Reply reply;
  if (!reply.ParseFromString(message.payload) || table_.find_record(reply.command_id()) == nullptr) return;
  CommandRecord& record = *table_.find_record(reply.command_id());
  if (reply.outcome().empty()) {
    if (record.state == CommandState::Waiting && is_long_running(record.command.body))
      record.state = CommandState::Running;
    return;
  }
  if (!record.reply.empty()) return;
  const Result<commands::Outcome> outcome =
      verify_outcome(environment_.credentials, reply, record.command.body.node_name(), record.command.id);
  if (!outcome) return environment_.on_error(outcome.error());
  // A failure confirms a withdrawal or an expiry, and only a success contradicts it.
  const CommandState failed_state = is_final(record.state) ? record.state : CommandState::Failed;
  CommandRecord answered = record;
  answered.outcome = *outcome;
  answered.reply = message.payload;
  finish_command(std::move(answered), outcome->has_error_code() ? failed_state : CommandState::Succeeded, now);
}

void CommandQueue::handle_chunk_request(const OperationsMessage& message, TimePoint now) {
  commands::ChunkRequest request;
  if (!request.ParseFromString(message.payload)) return;
  const NodeId own_id = environment_.credentials.get_identity().id;
  const auto send_chunk = [this, request, own_id, route = message.route](ByteView contents, TimePoint time) {
    commands::Chunk chunk;
    chunk.set_command_id(request.command_id());
    chunk.set_offset(request.offset());
    chunk.set_server_id(own_id);
    chunk.set_contents(to_field(contents));
    environment_.router.send_to_node(OperationsTopic::Chunk, chunk.SerializeAsString(), route, time);
  };
  CommandRecord* const record = table_.find_record(request.command_id());
  if (record == nullptr) {
    if (request.ends_if_unknown() && table_.get_log_status()) send_chunk({}, now);
    return;
  }
  const commands::Command& body = record->command.body;
  if (body.node_name() != message.route.node_name) return;
  if (is_final(record->state)) return send_chunk({}, now);
  record->has_requested_chunk = true;
  if (request.is_probe() || request.offset() >= body.upload_file().size()) return;
  // The request shows that the upload is running, so its command need not be repeated.
  record->state = CommandState::Running;
  record->uploaded_bytes = request.offset();
  *find_transmission(*record) = {record->command.id, now, now + kMaxTimeout, {kMaxTimeout, kMaxTimeout}};
  if (chunk_read_count_ == kMaxChunkReadCount || (request.server_id() != 0 && request.server_id() != own_id)) return;
  if (!record_chunk_request({request.command_id(), request.offset(), message.route.arrival_ports.back(), now})) return;
  ++chunk_read_count_;
  environment_.executor.submit_work(
      [this, upload = body.upload_file(), request] {
        return table_.get_uploads().read_contents(upload, request.offset(), kUploadChunkBytes);
      },
      [this, send_chunk, message, id = request.command_id()](const Result<Bytes>& contents, TimePoint completion_time) {
        --chunk_read_count_;
        contents ? send_chunk(*contents, completion_time) : fetch_contents(id, message);
      });
}

bool CommandQueue::record_chunk_request(const ServedRequest& request) {
  const auto is_original = [&](const ServedRequest& served) {
    return served.command_id == request.command_id && served.offset == request.offset &&
           served.arrival_port != request.arrival_port && request.time < served.time + kMaxRequestCopyDelay;
  };
  if (std::ranges::any_of(served_requests_, is_original)) return false;
  if (served_requests_.size() == kMaxChunkReadCount) served_requests_.pop_front();
  served_requests_.push_back(request);
  return true;
}

void CommandQueue::fetch_contents(std::uint64_t id, const OperationsMessage& request) {
  const Result<CommandRecord> record = get_command(id);
  if (!record || is_final(record->state) || std::exchange(is_fetching_contents_, true)) return;
  table_.submit_upload_work(
      [this, record, nonce = random_()] { return table_.get_uploads().fetch_contents(record->command.body, nonce); },
      [this, record, request](const Result<>& result, TimePoint now) {
        is_fetching_contents_ = false;
        if (result) handle_chunk_request(request, now);
        if (!result && result.error().code == ErrorCode::Corrupt) fail_command(*record, result.error(), now);
      });
}

CommandQueue::Transmission* CommandQueue::find_transmission(const CommandRecord& record) {
  auto& transmissions = destinations_.at(record.command.body.node_name()).transmissions;
  const auto entry = transmissions.find(record.get_order_key());
  return entry == transmissions.end() ? nullptr : &entry->second;
}

bool CommandQueue::check_log(Transmission& transmission, const CommandRecord& record) {
  if (transmission.log_check == Transmission::LogCheck::Done || (record.logged_rank && !needs_log_check(record)))
    return true;
  if (std::exchange(transmission.log_check, Transmission::LogCheck::Running) == Transmission::LogCheck::Running)
    return false;
  table_.synchronize_log([this, id = record.command.id](const Result<>& result) {
    const CommandRecord* checked = table_.find_record(id);
    if (checked == nullptr || is_final(checked->state)) return;
    const bool may_send = result || !needs_log_check(*checked);
    find_transmission(*checked)->log_check = may_send ? Transmission::LogCheck::Done : Transmission::LogCheck::Needed;
    set_wake_time(checked->command.body.node_name(), TimePoint::min());
  });
  return false;
}

void CommandQueue::poll(TimePoint now) {
  std::string names;
  while (!wake_times_.empty() && wake_times_.begin()->first <= now && names.size() < kMaxRouteRequestBytes) {
    const std::string node_name = wake_times_.begin()->second;
    if (serve_destination(node_name, now)) names += ' ' + node_name;
  }
  if (!names.empty()) environment_.router.send_to_all(OperationsTopic::RouteRequest, names + ' ', now);
  table_.poll(now, clock_.get_clock().to_wall_time(now));
  cancellations_.poll(now);
}

OptionalTime CommandQueue::get_wake_time() const {
  return std::min({table_.get_wake_time(), cancellations_.get_wake_time().value_or(TimePoint::max()),
                   wake_times_.empty() ? TimePoint::max() : wake_times_.begin()->first});
}

void CommandQueue::set_wake_time(const std::string& node_name, OptionalTime time) {
  if (const OptionalTime previous = std::exchange(destinations_.at(node_name).wake_time, time))
    wake_times_.erase({*previous, node_name});
  if (time) wake_times_.emplace(*time, node_name);
}

OptionalTime CommandQueue::expire_commands(const Destination& destination, TimePoint now) {
  OptionalTime next_expiry_time;
  for (const auto& [key, transmission] : std::map(destination.transmissions)) {
    CommandRecord& record = *table_.find_record(transmission.id);
    const WallTime signed_expiry_time = to_wall_time(record.command.body.expiry_time_ms());
    const TimePoint expiry_time = clock_.get_clock().to_time_point(signed_expiry_time);
    record.arrival_time = record.arrival_time.value_or(now);
    const Duration lifetime = signed_expiry_time - to_wall_time(record.command.body.issue_time_ms());
    if (environment_.credentials.is_revoked(record.command.signer.id) ||
        has_retired_signer(environment_.credentials, as_byte_view(record.document))) {
      fail_command(record,
                   {ErrorCode::Unauthenticated,
                    fmt::format("the key of {} has been revoked, or its CA retired", record.command.signer.name)},
                   now);
    } else if (now >= expiry_time && (clock_.is_confirmed() || now - *record.arrival_time >= lifetime)) {
      // The expiry binds all ground nodes, so this node's wall clock alone must not cause it.
      finish_command(record, CommandState::Expired, now);
    } else {
      next_expiry_time = get_earliest(next_expiry_time, now < expiry_time ? expiry_time : now + kInitialTimeout);
    }
  }
  return next_expiry_time;
}

std::set<std::uint64_t> CommandQueue::guard_deletions(Destination& destination, TimePoint now) {
  std::erase_if(destination.recovery_ids,
                [&](const auto& entry) { return table_.find_record(entry.second) == nullptr; });
  std::set<std::uint64_t> held_ids;
  std::map<std::uint64_t, DeletionRefusal> refusals;
  for (const auto& [key, transmission] : destination.transmissions) {
    const CommandRecord& record = *table_.find_record(transmission.id);
    const commands::Command& body = record.command.body;
    if (!is_deletion(body)) continue;
    // An older program does not state whether it has signed without the log.
    const bool may_be_unordered = !body.has_needs_deletion_guard();
    std::vector<const CommandRecord*> history;
    for (const auto& [other_key, id] : destination.recovery_ids) {
      const CommandRecord* other = table_.find_record(id);
      if (other_key < key || (may_be_unordered && is_recovery_copy(other->command.body))) history.push_back(other);
    }
    const auto may_send = check_deletion(record, history);
    if (may_send == false) held_ids.insert(transmission.id);
    if (!may_send) refusals.emplace(transmission.id, may_send.error());
  }
  // Only now, because a refusal permits the next deletion, which the operator must have issued after it.
  for (const auto& [id, refusal] : refusals) {
    CommandRecord record = *table_.find_record(id);
    record.blocking_ids = refusal.blocking_ids;
    fail_command(std::move(record), refusal, now);
  }
  return held_ids;
}

bool CommandQueue::serve_destination(const std::string& node_name, TimePoint now) {
  Destination& destination = destinations_.at(node_name);
  OptionalTime wake_time = expire_commands(destination, now);
  const std::set<std::uint64_t> held_ids = guard_deletions(destination, now);
  bool needs_route = false;
  bool has_stalled_cancellation = false;
  bool has_waiting_command = false;
  bool has_held_command = false;
  std::vector<CommandResource> running_resources;
  std::set<std::string_view> running_upload_names;
  for (auto& [key, transmission] : destination.transmissions) {
    if (held_ids.contains(transmission.id)) continue;
    const CommandRecord& record = *table_.find_record(transmission.id);
    const commands::Command& body = record.command.body;
    const bool is_expired = to_wall_time(body.expiry_time_ms()) <= clock_.get_clock().to_wall_time(now);
    // A cancellation cannot be withdrawn, so it must not block later commands until its expiry is confirmed.
    if (is_expired && is_cancellation(body)) continue;
    const CommandResource resource = get_resource(body);
    // Logs may explain why an earlier command waits, and an adoption may end that wait. A discard must not wait for the
    // catalog.
    const bool is_independent =
        body.has_fetch_logs() || is_spool_adoption(body) || (resource == 0 && !table_.get_log_status());
    // A rollout can take days, which must not delay the commands for transfers.
    has_held_command |= record.is_held();
    const bool is_blocked = has_waiting_command || (has_held_command && !uses_spool(body)) ||
                            (has_stalled_cancellation && uses_spool(body)) ||
                            running_upload_names.contains(body.activate_software().name()) ||
                            std::ranges::any_of(running_resources, std::bind_front(have_common_state, resource));
    if (is_blocked && !is_independent) continue;
    if (record.state == CommandState::Running) running_resources.push_back(resource);
    if (body.has_upload_file()) running_upload_names.insert(body.upload_file().name());
    // A satellite without its spool defers a cancellation, which cannot be withdrawn.
    const bool is_stalled = is_cancellation(body) && transmission.backoff.get_delay() == kMaxTimeout;
    has_stalled_cancellation |= is_stalled;
    has_waiting_command |= !is_independent && !is_stalled && record.state == CommandState::Waiting;
    // A command that has expired by an unchecked clock is neither sent nor ended.
    if (is_expired || (needs_log_check(record) && !table_.get_log_status())) {
      wake_time = get_earliest(wake_time, now + kInitialTimeout);
      continue;
    }
    // A route that has lost one copy of the command is not used for another.
    if (now >= transmission.retry_time && destination.route_time > transmission.send_time) {
      if (!check_log(transmission, record)) continue;
      transmission.log_check = Transmission::LogCheck::Needed;
      std::string permit = sign_permit(environment_.credentials, transmission.id, destination.route.instance,
                                       compute_age(record, clock_, now));
      if (is_deletion(body) && (body.has_needs_deletion_guard() || record.logged_rank))
        permit += sign_deletion_guard(environment_.credentials, transmission.id);
      if (record.has_requested_chunk) permit += encode_start_mark();
      if (needs_issue_time(body)) permit += encode_min_send_time(get_min_satellite_time(destination, now));
      environment_.router.send_to_node(OperationsTopic::Command, record.document + permit, destination.route, now);
      transmission.send_time = now;
      transmission.retry_time = now + transmission.backoff.take_delay();
    }
    needs_route |= now >= transmission.retry_time;
    if (now < transmission.retry_time) wake_time = get_earliest(wake_time, transmission.retry_time);
  }
  needs_route &= destination.route_request_count < kMaxRouteRequestCount;
  const bool is_request_due = needs_route && now >= destination.next_route_request_time;
  if (is_request_due) destination.next_route_request_time = now + kInitialTimeout * ++destination.route_request_count;
  if (needs_route) wake_time = get_earliest(wake_time, destination.next_route_request_time);
  set_wake_time(node_name, wake_time);
  return is_request_due;
}

}  // namespace crossflow
