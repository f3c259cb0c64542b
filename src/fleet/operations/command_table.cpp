#include "fleet/operations/command_table.hpp"

#include "base/wire/protobuf_bytes.hpp"
#include "fleet/operations/deletion_guard.hpp"
#include "fleet/operations/policy_log.hpp"

namespace crossflow {
namespace {

/// Before the command log existed, each ground node kept one StoredCommand file for each command here.
constexpr const char* kLocalDirectory = "/command-queue.1";
constexpr Duration kExchangeInterval = 2s;
constexpr Duration kExchangeTimeout = 5s;
/// Contents that no command needs for this long belong to a submission that was interrupted.
constexpr Duration kCollectionInterval = 6h;
constexpr std::size_t kMaxFinishedBytes = 16 << 20;
constexpr std::size_t kRecordOverheadBytes = 512;
/// A snapshot has these bytes, kMaxFinishedBytes and the targets, and the S3 client reads at most 64 MiB.
constexpr std::size_t kMaxRetainedBytes = 44 << 20;
constexpr std::size_t kMaxCopyCount = 10'000;

/// Returns an upper bound for the record's size in a log entry, apart from the refusal IDs of its acceptance.
std::size_t estimate_stored_bytes(const CommandRecord& record) {
  constexpr std::size_t kFramingBytes = 48;
  return kFramingBytes + record.document.size() + record.command.body.ByteSizeLong() +
         record.command.signer.name.size() + record.reply.size() + record.outcome.ByteSizeLong() +
         sizeof(std::uint64_t) * record.blocking_ids.size();
}

/// Withdraws the commands of a restored log whose withdrawal it has lost.
Result<> restore_withdrawals(std::vector<CommandRecord>& records, RecordStore& store) {
  std::set<std::uint64_t> final_ids;
  for (const CommandRecord& record : records) {
    if (is_final(record.state)) final_ids.insert(record.command.id);
  }
  for (CommandRecord& record : records) {
    if (final_ids.contains(record.command.id)) continue;
    ASSIGN_OR_RETURN(const bool is_withdrawn, store.has_event(get_event_name(kWithdrawalEvent, record.command.id)));
    const std::string stop_event = get_event_name(kWithdrawalEvent, record.command.body.nonce());
    ASSIGN_OR_RETURN(const bool is_stopped, record.command.body.has_rollout() ? store.has_event(stop_event) : false);
    if (!is_withdrawn && !is_stopped) continue;
    if (is_stopped) record.stage = RolloutStage::Stopped;
    record.state = CommandState::Withdrawn;
    record.document.clear();
  }
  return {};
}

/// Fails if the catalog has more than `known_count` CAs. The node applies them within seconds.
Result<> check_authority_count(const SignatureVerifier& verifier, std::size_t known_count, RecordStore& store) {
  ASSIGN_OR_RETURN(const std::vector<Bytes> documents, PolicyLog().read_documents(store));
  PolicyReplica replica(verifier);
  replica.merge_documents(documents);
  if (replica.get_authority_changes().get_verifier().get_authorities()->certificates.size() == known_count) return {};
  return make_error(ErrorCode::Unavailable, "this node has yet to apply a new CA");
}

}  // namespace

/// The data of one job. Its copy of the position is discarded after a failure.
struct CommandTable::Exchange {
  CommandLog log;
  std::optional<operations::LogEntry> entry;
  std::vector<CommandRecord> local_records;
  LogUpdate update;
  std::vector<CommandRecord> records;
};

CommandTable::CommandTable(OperationsEnvironment environment, StoreAccess access_store, Listener listener)
    : environment_(std::move(environment)),
      access_store_(std::move(access_store)),
      listener_(std::move(listener)),
      uploads_(environment_.file_system, environment_.state_directory, access_store_),
      upload_executor_(environment_.executor),
      random_(mix_bits(environment_.seed)) {
  load_local_records();
}

void CommandTable::load_local_records() {
  const std::string directory = environment_.state_directory + kLocalDirectory;
  const Result<std::vector<std::string>> names = environment_.file_system.list_directory(directory);
  if (!names && names.error().code != ErrorCode::NotFound) environment_.on_error(names.error());
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    const std::string path = fmt::format("{}/{}", directory, name);
    auto record = read_whole_file(environment_.file_system, path)
                      .and_then(parse_protobuf<operations::StoredCommand>)
                      .and_then(std::bind_front(decode_record, std::cref(environment_.credentials)));
    if (record) local_records_.push_back(std::move(*record));
    if (record || name.ends_with(".tmp")) {
      local_paths_.push_back(path);
    } else {
      environment_.on_error({record.error().code, fmt::format("skipped the command in {} until the next start: {}",
                                                              path, record.error().message)});
    }
  }
  std::ranges::sort(local_records_, {}, &CommandRecord::arrival_index);
  for (const CommandRecord& record : local_records_) merge_record(record);
}

CommandRecord* CommandTable::find_record(std::uint64_t id) {
  const auto entry = records_.find(id);
  return entry == records_.end() ? nullptr : &entry->second;
}

void CommandTable::merge_record(CommandRecord record) {
  const std::uint64_t id = record.command.id;
  const auto [entry, is_new] = records_.try_emplace(id);
  CommandRecord& kept = entry->second;
  const bool was_final = is_final(kept.state);
  record.arrival_index = is_new ? next_arrival_index_++ : kept.arrival_index;
  record.logged_rank = kept.logged_rank = std::max(kept.logged_rank, record.logged_rank);
  record.log_index = kept.log_index = kept.log_index != 0 ? kept.log_index : record.log_index;
  record.ledger_state = kept.ledger_state = std::max(kept.ledger_state, record.ledger_state);
  const bool was_held = kept.is_held();
  record.stage = kept.stage = std::max(kept.stage, record.stage);
  const CommandState highest_state = std::max(kept.state, record.state);
  if (is_new || record.get_rank() > kept.get_rank()) kept = std::move(record);
  // Another ground node may have received the failure before it learned of the withdrawal or expiry that caused it.
  if (kept.state == CommandState::Failed) kept.state = highest_state;
  unlogged_ids_.erase(id);
  if (kept.logged_rank != kept.get_rank()) unlogged_ids_.insert(id);

  operations::CommandTarget& target = targets_[kept.command.body.node_name()];
  target.set_name(kept.command.body.node_name());
  target.set_sequence(std::max(target.sequence(), kept.command.body.sequence()));
  if (was_final) return;
  if (is_new || is_final(kept.state) || was_held != kept.is_held()) listener_(kept);
  if (is_final(kept.state)) retire_record(kept);
}

void CommandTable::erase_record(std::uint64_t id) {
  records_.erase(id);
  unlogged_ids_.erase(id);
}

Result<> CommandTable::check_capacity(std::span<const CommandRecord> added) const {
  std::size_t byte_count = 0;
  std::size_t copy_count = 0;
  const auto count_record = [&](const CommandRecord& record) {
    if (is_final(record.state) && !retained_ids_.contains(record.command.id)) return;
    if (is_recovery_copy(record.command.body)) ++copy_count;
    byte_count += estimate_stored_bytes(record);
  };
  for (const CommandRecord& record : added) {
    if (!records_.contains(record.command.id)) count_record(record);
  }
  if (byte_count == 0) return {};
  const bool adds_copy = copy_count > 0;
  for (const auto& [id, record] : records_) count_record(record);
  if (adds_copy && copy_count > kMaxCopyCount) {
    return make_error(ErrorCode::NoSpace,
                      "the command log has reached its limit of {} resend, export and send-unidentified commands on "
                      "which a deletion can depend; docs/recovery.md shows how to start a new log",
                      kMaxCopyCount);
  }
  if (byte_count <= kMaxRetainedBytes) return {};
  return make_error(ErrorCode::NoSpace, "the waiting and copy commands would take {} bytes, expected at most {}",
                    byte_count, kMaxRetainedBytes);
}

void CommandTable::retire_record(const CommandRecord& record) {
  if (const commands::Command& body = record.command.body; is_recovery_copy(body)) {
    // check_deletion() would permit a deletion if it no longer found the copy command that refuses it, and would refuse
    // one if it no longer found the later command for the same content.
    std::pair content(body.node_name(), get_content_key(body));
    if (may_refuse_deletion(record) || retained_contents_.contains(content)) {
      retained_ids_.insert(record.command.id);
      retained_contents_.insert(std::move(content));
      return;
    }
  }
  const std::size_t size = kRecordOverheadBytes + record.command.body.ByteSizeLong() + record.reply.size() +
                           std::max(record.reply.size(), record.outcome.ByteSizeLong());
  finished_.emplace_back(record.command.id, size);
  for (finished_bytes_ += size; finished_bytes_ > kMaxFinishedBytes; finished_.pop_front()) {
    finished_bytes_ -= finished_.front().second;
    records_.erase(finished_.front().first);
    unlogged_ids_.erase(finished_.front().first);
  }
}

void CommandTable::merge_target(const operations::CommandTarget& target, bool is_current) {
  operations::CommandTarget& kept = targets_[target.name()];
  const std::string previous = kept.SerializeAsString();
  const std::uint64_t sequence = std::max(kept.sequence(), target.sequence());
  if (is_current || !kept.has_node_id()) kept = target;
  kept.set_sequence(sequence);
  if (kept.SerializeAsString() != previous) unlogged_targets_.insert(target.name());
}

void CommandTable::synchronize_log(Callback callback) {
  is_overdue_ ? callback(log_status_) : waiting_callbacks_.push_back(std::move(callback));
}

bool CommandTable::has_unlogged_changes() const {
  return !unlogged_ids_.empty() || !unlogged_targets_.empty() || !proposed_stages_.empty();
}

std::optional<operations::LogEntry> CommandTable::make_entry() {
  if (!has_unlogged_changes()) return std::nullopt;
  operations::LogEntry entry;
  entry.set_nonce(random_());
  entry.set_is_snapshot(log_.needs_snapshot());
  std::map<std::uint64_t, const CommandRecord*> included;
  for (const std::uint64_t id : unlogged_ids_) included.emplace(records_.at(id).arrival_index, &records_.at(id));
  if (entry.is_snapshot()) {
    for (const auto& [id, record] : records_) included.emplace(record.arrival_index, &record);
  }
  for (const auto& [index, record] : included) *entry.add_commands() = encode_record(*record);
  for (const auto& [id, stage] : std::exchange(proposed_stages_, {})) {
    const CommandRecord* const held = find_record(id);
    if (held == nullptr || !held->is_held()) continue;
    CommandRecord released = *held;
    released.stage = stage;
    *entry.add_commands() = encode_record(released);
  }
  for (const auto& [name, target] : targets_) {
    if (entry.is_snapshot() || unlogged_targets_.contains(name)) *entry.add_targets() = target;
  }
  return entry;
}

Result<> CommandTable::run_exchange(Exchange& exchange) const {
  // An upload without its contents fails when its satellite asks for them.
  for (const CommandRecord& record : exchange.local_records)
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, uploads_.publish_contents({&record, 1})));
  RETURN_IF_ERROR(access_store_([&](RecordStore& store) {
    return exchange.log.exchange_entries(store, exchange.entry).map([&](LogUpdate update) {
      exchange.update = std::move(update);
    });
  }));
  const std::shared_ptr<const AuthorityChain> chain = environment_.credentials.get_authorities();
  bool has_refusal = false;
  for (std::size_t position = 0; position < exchange.update.entries.size(); ++position) {
    for (const operations::StoredCommand& stored : exchange.update.entries[position].commands()) {
      Result<CommandRecord> record = decode_record(environment_.credentials, stored);
      if (record) record->log_index = exchange.update.indices[position];
      has_refusal |= record && record->state != static_cast<CommandState>(stored.state());
      record ? exchange.records.push_back(std::move(*record)) : exchange.update.errors.push_back(record.error());
    }
  }
  if (has_refusal && chain) {  // A command must not fail because this node lacks its operator's CA.
    RETURN_IF_ERROR(access_store_(
        std::bind_front(check_authority_count, std::cref(environment_.credentials), chain->certificates.size())));
  }
  if (exchange.update.is_complete && !exchange.records.empty())
    RETURN_IF_ERROR(access_store_(std::bind_front(restore_withdrawals, std::ref(exchange.records))));
  if (exchange.update.has_appended && !exchange.local_records.empty()) {
    for (const std::string& path : local_paths_) std::ignore = environment_.file_system.remove_path(path);
    std::ignore = environment_.file_system.remove_path(environment_.state_directory + kLocalDirectory);  // If empty.
  }
  return {};
}

void CommandTable::apply_exchange(Exchange& exchange) {
  log_ = std::move(exchange.log);
  for (const Error& error : exchange.update.errors) environment_.on_error(error);
  std::vector<CommandRecord> confirmed;
  if (exchange.update.is_complete) {
    for (auto& [id, record] : records_) {
      if (std::exchange(record.logged_rank, std::nullopt) && !is_final(record.state)) confirmed.push_back(record);
      record.log_index = 0;
      unlogged_ids_.insert(id);
    }
    for (const auto& [name, target] : targets_) unlogged_targets_.insert(name);
  }
  std::set<std::string> released_names;
  for (CommandRecord& record : exchange.records) {
    if (is_final(record.state) && record.command.body.has_upload_file()) {
      for (std::string& name : get_contents_names(record.command.body)) released_names.insert(std::move(name));
    }
    // decode_record() has no clock for the failure of a revoked operator's command.
    if (is_final(record.state) && record.finished_time == WallTime()) record.finished_time = wall_time_;
    record.logged_rank = record.get_rank();
    merge_record(std::move(record));
  }
  if (!exchange.update.is_complete) remove_contents(std::move(released_names));
  for (const operations::LogEntry& entry : exchange.update.entries) {
    for (const operations::CommandTarget& target : entry.targets()) {
      merge_target(target, target.has_node_id());
      unlogged_targets_.erase(target.name());
    }
  }
  // Another ground node may have reused the sequence number of a command that the log has lost.
  for (CommandRecord& record : confirmed) {
    const CommandRecord* kept = find_record(record.command.id);
    if (kept == nullptr || kept->logged_rank) continue;
    record.state = CommandState::Failed;
    record.finished_time = wall_time_;
    record.outcome =
        to_outcome(make_error(ErrorCode::NotFound, "the catalog no longer has the command, which may have run"));
    merge_record(std::move(record));
  }
  if (exchange.update.has_appended) local_records_.clear();
}

void CommandTable::set_log_status(const Result<>& status) {
  log_status_ = status.map_error([](const Error& error) {
    return Error{ErrorCode::Unavailable, "the command log in the catalog is unavailable: " + error.message};
  });
  for (const Callback& callback : std::exchange(served_callbacks_, {})) callback(log_status_);
}

void CommandTable::poll(TimePoint now, WallTime wall_time) {
  wall_time_ = wall_time;
  if (now >= collection_time_) {
    collection_time_ = now + kCollectionInterval;
    collect_contents();
  }
  const bool has_changes = log_status_ && has_unlogged_changes();
  const bool is_needed = has_changes || !waiting_callbacks_.empty() || !served_callbacks_.empty();
  if (now < exchange_time_ && (is_exchanging_ || !is_needed)) return;
  std::ranges::move(std::exchange(waiting_callbacks_, {}), std::back_inserter(served_callbacks_));
  exchange_time_ = now + kExchangeTimeout;
  is_overdue_ = std::exchange(is_exchanging_, true);
  if (is_overdue_)
    return set_log_status(make_error(ErrorCode::Unavailable, "it has not answered for {} s", kExchangeTimeout / 1s));
  const auto exchange = std::make_shared<Exchange>(Exchange{log_, make_entry(), local_records_});
  environment_.executor.submit_work([this, exchange] { return run_exchange(*exchange); },
                                    [this, exchange](const Result<>& result, TimePoint completion_time) {
                                      is_exchanging_ = is_overdue_ = false;
                                      exchange_time_ = completion_time + kExchangeInterval;
                                      if (result) apply_exchange(*exchange);
                                      if (result) log_status_ = {};  // Even if the append must be repeated.
                                      if (!result || exchange->update.has_appended) set_log_status(result);
                                    });
}

void CommandTable::submit_upload_work(std::function<Result<>()> work,
                                      std::function<void(Result<>, TimePoint)> completion) {
  upload_executor_.submit_work(std::move(work), std::move(completion));
}

void CommandTable::remove_contents(std::set<std::string> names) {
  if (names.empty()) return;
  for (const auto& [id, record] : records_) {
    if (record.logged_rank >= CommandRecord::kMinFinalRank || !record.command.body.has_upload_file()) continue;
    for (const std::string& name : get_contents_names(record.command.body)) names.erase(name);
  }
  // The next collection repeats a removal that fails.
  for (const std::string& name : names)
    submit_upload_work([this, name] { return uploads_.remove_contents(name); }, [](const Result<>&, TimePoint) {});
}

void CommandTable::collect_contents() {
  upload_executor_.submit_work([this] { return uploads_.list_contents(); },
                               [this](std::set<std::string> names, TimePoint /*now*/) {
                                 std::erase_if(listed_contents_,
                                               [&](const auto& name) { return !names.contains(name); });
                                 remove_contents(std::exchange(listed_contents_, std::move(names)));
                               });
}

}  // namespace crossflow
