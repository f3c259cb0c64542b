#include "operations/command_queue.hpp"

#include "wire/protobuf_bytes.hpp"

namespace crossflow {
namespace {

/// Above the round trip and the two syncs of a usual command. A needless repetition costs only its bytes.
constexpr Duration kInitialTimeout = 400ms;
constexpr Duration kMaxTimeout = 5s;
/// A satellite that answers none of these is cut off, and announces its return by itself.
constexpr int kMaxRouteRequestCount = 3;
constexpr std::size_t kMaxRouteRequestBytes = 4 << 10;
/// A later issue time would make the satellite refuse other operators' commands once it has forgotten this one.
constexpr Duration kMaxClockLead = 1h;
constexpr std::size_t kMaxPendingCount = 50'000;
constexpr std::size_t kMaxPendingCountPerNode = 256;
constexpr std::size_t kMaxFinishedBytes = 16 << 20;
constexpr std::size_t kRecordOverheadBytes = 512;
constexpr std::size_t kMaxChunkReadCount = 256;

WallTime to_wall_time(std::uint64_t unix_time_ms) { return WallTime(std::chrono::milliseconds(unix_time_ms)); }

}  // namespace

Result<std::vector<CommandRecord>> verify_commands(const SignatureVerifier& verifier,
                                                   std::span<const Bytes> documents) {
  std::vector<CommandRecord> records;
  for (const Bytes& document : documents) {
    ASSIGN_OR_RETURN(VerifiedCommand command, verify_command(verifier, document));
    if (command.body.has_upload_file()) RETURN_IF_ERROR(validate_upload(command.body.upload_file()));
    records.push_back({std::move(command), to_field(document)});
  }
  return records;
}

CommandQueue::CommandQueue(OperationsEnvironment environment, const WallClock& wall_clock)
    : environment_(std::move(environment)),
      wall_clock_(wall_clock),
      store_(environment_.file_system, environment_.state_directory),
      store_executor_(environment_.executor) {
  for (CommandRecord& record : store_.load_records(environment_.credentials, environment_.on_error)) {
    next_sequence_ = record.sequence + 1;
    add_record(std::move(record));
  }
  store_.remove_other_contents(upload_hashes_);
  environment_.router.add_endpoint(*this);
}

void CommandQueue::submit_commands(std::span<const CommandRecord> records, SubmitCallback callback, TimePoint now) {
  std::vector<CommandRecord> accepted;
  const auto added = std::make_shared<std::vector<CommandRecord>>();
  std::map<std::string, std::size_t> added_counts;
  for (const CommandRecord& record : records) {
    accepted.push_back(get_command(record.command.id).value_or(record));
    if (records_.contains(record.command.id)) continue;
    if (const Result<> valid = check_new_record(record, added_counts[record.command.body.node_name()]++, now); !valid)
      return callback(tl::make_unexpected(valid.error()));
    added->emplace_back(record).sequence = next_sequence_++;
  }
  // Until the records are added, these references keep the end of another upload from removing shared contents.
  for (const CommandRecord& record : *added) {
    if (record.command.body.has_upload_file()) upload_hashes_.insert(record.command.body.upload_file().sha256());
  }
  submit_store_work([this, added] { return store_.add_records(*added); },
                    [this, added, accepted, finish = std::move(callback)](const Result<>& result) {
                      for (const CommandRecord& record : *added) {
                        if (result) add_record(record);
                        release_contents(record);
                      }
                      finish(result.map([&] { return accepted; }));
                    });
}

Result<> CommandQueue::check_new_record(const CommandRecord& record, std::size_t earlier_count, TimePoint now) const {
  const commands::Command& body = record.command.body;
  const WallTime wall_time = wall_clock_.to_wall_time(now);
  if (to_wall_time(body.issue_time_ms()) > wall_time + kMaxClockLead ||
      to_wall_time(body.expiry_time_ms()) <= wall_time) {
    return make_error(ErrorCode::InvalidArgument,
                      "the command has expired or is dated in the future; compare your clock with the ground node's");
  }
  const auto destination = destinations_.find(body.node_name());
  const std::size_t queued_count = destination == destinations_.end() ? 0 : destination->second.deliveries.size();
  if (queued_count + earlier_count < kMaxPendingCountPerNode && records_.size() - finished_.size() < kMaxPendingCount)
    return {};
  return make_error(ErrorCode::NoSpace, "at most {} commands can wait for {}, and {} for all satellites",
                    kMaxPendingCountPerNode, body.node_name(), kMaxPendingCount);
}

void CommandQueue::add_record(CommandRecord record) {
  const std::uint64_t id = record.command.id;
  const auto [entry, is_new] = records_.try_emplace(id, std::move(record));
  if (!is_new) return;
  if (is_final(entry->second.state)) return retire_record(entry->second);
  const commands::Command& body = entry->second.command.body;
  if (body.has_upload_file()) upload_hashes_.insert(body.upload_file().sha256());
  Destination& destination = destinations_[body.node_name()];
  destination.deliveries.push_back({id});
  destination.route_request_count = 0;
  set_wake_time(body.node_name(), TimePoint::min());
}

void CommandQueue::withdraw_command(std::uint64_t id, StoreCallback callback, TimePoint now) {
  const Result<CommandRecord> record = get_command(id);
  if (!record) return callback(tl::make_unexpected(record.error()));
  if (is_final(record->state) && record->state != CommandState::Withdrawn)
    return callback(make_error(ErrorCode::Conflict, "command {:016x} has the state {}", id, to_string(record->state)));
  finish_command(records_.at(id), CommandState::Withdrawn, now, std::move(callback));
}

void CommandQueue::finish_command(CommandRecord& record, CommandState state, TimePoint now, StoreCallback callback) {
  const bool was_final = is_final(std::exchange(record.state, state));
  record.finished_time = wall_clock_.to_wall_time(now);
  record.document = std::string();
  submit_store_work([this, record] { return store_.store_record(record); }, std::move(callback));
  if (was_final) return;
  const std::string& node_name = record.command.body.node_name();
  std::erase_if(destinations_.at(node_name).deliveries,
                [&](const Delivery& delivery) { return delivery.id == record.command.id; });
  set_wake_time(node_name, now);
  release_contents(record);
  retire_record(record);
}

void CommandQueue::retire_record(const CommandRecord& record) {
  const std::size_t size = kRecordOverheadBytes + record.command.body.ByteSizeLong() + 2 * record.reply.size();
  finished_.emplace_back(record.command.id, size);
  for (finished_bytes_ += size; finished_bytes_ > kMaxFinishedBytes; finished_.pop_front()) {
    const std::uint64_t id = finished_.front().first;
    finished_bytes_ -= finished_.front().second;
    records_.erase(id);
    submit_store_work([this, id] { return store_.remove_record(id); });
  }
}

void CommandQueue::release_contents(const CommandRecord& record) {
  if (!record.command.body.has_upload_file()) return;
  const std::string& sha256 = record.command.body.upload_file().sha256();
  upload_hashes_.erase(upload_hashes_.find(sha256));
  if (!upload_hashes_.contains(sha256)) submit_store_work([this, sha256] { return store_.remove_contents(sha256); });
}

void CommandQueue::submit_store_work(std::function<Result<>()> work, StoreCallback callback) {
  store_executor_.submit_work(std::move(work),
                              [this, finish = std::move(callback)](const Result<>& result, TimePoint /*now*/) {
                                if (!result) environment_.on_error(result.error());
                                if (finish) finish(result);
                              });
}

Result<CommandRecord> CommandQueue::get_command(std::uint64_t id) const {
  if (const auto entry = records_.find(id); entry != records_.end()) return entry->second;
  return make_error(ErrorCode::NotFound, "this ground node has no command {:016x}", id);
}

std::vector<CommandRecord> CommandQueue::list_commands(const std::optional<std::string>& node_name,
                                                       std::size_t max_count) const {
  std::vector<const CommandRecord*> matches;
  for (const auto& [id, record] : records_) {
    if (!node_name || record.command.body.node_name() == *node_name) matches.push_back(&record);
  }
  std::ranges::sort(matches, std::greater(), &CommandRecord::sequence);
  matches.resize(std::min(matches.size(), max_count));
  std::vector<CommandRecord> records;
  records.reserve(matches.size());
  for (const CommandRecord* record : matches) {
    records.push_back({record->command, "", record->sequence, record->state, record->outcome, "", record->finished_time,
                       record->uploaded_bytes});
  }
  return records;
}

void CommandQueue::handle_message(const OperationsMessage& message, TimePoint now) {
  if (message.route.arrival_ports.empty()) return;
  update_route(message, now);
  if (message.topic == OperationsTopic::CommandReply) handle_reply(message, now);
  if (message.topic == OperationsTopic::ChunkRequest) handle_chunk_request(message, now);
}

void CommandQueue::update_route(const OperationsMessage& message, TimePoint now) {
  Destination& destination = destinations_[message.route.node_name];
  if (message.creation_time < destination.route_time) return;
  if (destination.route.instance != message.route.instance) {
    // A restarted satellite resumes a command only when it receives it again.
    for (Delivery& delivery : destination.deliveries) delivery = {delivery.id};
  }
  destination.route = message.route;
  destination.route_time = message.creation_time;
  destination.route_request_count = 0;
  if (!destination.deliveries.empty()) set_wake_time(message.route.node_name, now);
}

void CommandQueue::handle_reply(const OperationsMessage& message, TimePoint now) {
  commands::Reply reply;
  if (!reply.ParseFromString(message.payload) || !records_.contains(reply.command_id())) return;
  CommandRecord& record = records_.at(reply.command_id());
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
  record.outcome = *outcome;
  record.reply = message.payload;
  finish_command(record, outcome->has_error_code() ? failed_state : CommandState::Succeeded, now);
}

void CommandQueue::handle_chunk_request(const OperationsMessage& message, TimePoint now) {
  commands::ChunkRequest request;
  if (!request.ParseFromString(message.payload) || !records_.contains(request.command_id())) return;
  CommandRecord& record = records_.at(request.command_id());
  const commands::UploadFile& upload = record.command.body.upload_file();
  if (request.offset() >= upload.size() || record.command.body.node_name() != message.route.node_name) return;
  const auto send_chunk = [this, request, route = message.route](ByteView contents, TimePoint time) {
    commands::Chunk chunk;
    chunk.set_command_id(request.command_id());
    chunk.set_offset(request.offset());
    chunk.set_contents(to_field(contents));
    environment_.router.send_to_node(OperationsTopic::Chunk, chunk.SerializeAsString(), route, time);
  };
  if (is_final(record.state)) return send_chunk({}, now);
  // The request shows that the upload is running, so its command need not be repeated.
  record.state = CommandState::Running;
  std::vector<Delivery>& deliveries = destinations_.at(message.route.node_name).deliveries;
  *std::ranges::find(deliveries, record.command.id, &Delivery::id) = {record.command.id, now, kMaxTimeout};
  if (chunk_read_count_ == kMaxChunkReadCount) return;
  ++chunk_read_count_;
  record.uploaded_bytes = request.offset();
  environment_.executor.submit_work([this, upload, request] { return store_.read_chunk(upload, request.offset()); },
                                    [this, send_chunk](const Result<Bytes>& contents, TimePoint completion_time) {
                                      --chunk_read_count_;
                                      if (!contents) return environment_.on_error(contents.error());
                                      send_chunk(*contents, completion_time);
                                    });
}

void CommandQueue::poll(TimePoint now) {
  std::string names;
  while (!wake_times_.empty() && wake_times_.begin()->first <= now && names.size() < kMaxRouteRequestBytes) {
    const std::string node_name = wake_times_.begin()->second;
    if (serve_destination(node_name, now)) names += ' ' + node_name;
  }
  if (!names.empty()) environment_.router.send_to_all(OperationsTopic::RouteRequest, names + ' ', now);
}

OptionalTime CommandQueue::get_wake_time() const {
  return wake_times_.empty() ? std::nullopt : OptionalTime(wake_times_.begin()->first);
}

void CommandQueue::set_wake_time(const std::string& node_name, OptionalTime time) {
  if (const OptionalTime previous = std::exchange(destinations_.at(node_name).wake_time, time))
    wake_times_.erase({*previous, node_name});
  if (time) wake_times_.emplace(*time, node_name);
}

OptionalTime CommandQueue::expire_commands(const Destination& destination, TimePoint now) {
  OptionalTime next_expiry_time;
  for (const Delivery& delivery : std::vector(destination.deliveries)) {
    CommandRecord& record = records_.at(delivery.id);
    const TimePoint expiry_time = wall_clock_.to_time_point(to_wall_time(record.command.body.expiry_time_ms()));
    if (environment_.credentials.is_revoked(record.command.signer.id)) {
      record.outcome = to_outcome(
          make_error(ErrorCode::Unauthenticated, "the key of {} has been revoked", record.command.signer.name));
      finish_command(record, CommandState::Failed, now);
    } else if (now >= expiry_time) {
      finish_command(record, CommandState::Expired, now);
    } else {
      next_expiry_time = get_earliest(next_expiry_time, expiry_time);
    }
  }
  return next_expiry_time;
}

bool CommandQueue::serve_destination(const std::string& node_name, TimePoint now) {
  Destination& destination = destinations_.at(node_name);
  OptionalTime wake_time = expire_commands(destination, now);
  bool needs_route = false;
  bool has_waiting_command = false;
  for (Delivery& delivery : destination.deliveries) {
    const CommandRecord& record = records_.at(delivery.id);
    // Logs change nothing, and may explain why an earlier command waits.
    if (!record.command.body.has_fetch_logs()) {
      if (has_waiting_command) continue;
      has_waiting_command = record.state == CommandState::Waiting;
    }
    // A route that has lost one copy of the command is not used for another.
    if (now >= delivery.send_time + delivery.timeout && destination.route_time > delivery.send_time) {
      environment_.router.send_to_node(OperationsTopic::Command, record.document, destination.route, now);
      delivery.send_time = now;
      delivery.timeout = std::clamp(2 * delivery.timeout, kInitialTimeout, kMaxTimeout);
    }
    const TimePoint retry_time = delivery.send_time + delivery.timeout;
    needs_route |= now >= retry_time;
    if (now < retry_time) wake_time = get_earliest(wake_time, retry_time);
  }
  needs_route &= destination.route_request_count < kMaxRouteRequestCount;
  const bool is_request_due = needs_route && now >= destination.next_route_request_time;
  if (is_request_due) destination.next_route_request_time = now + kInitialTimeout * ++destination.route_request_count;
  if (needs_route) wake_time = get_earliest(wake_time, destination.next_route_request_time);
  set_wake_time(node_name, wake_time);
  return is_request_due;
}

}  // namespace crossflow
