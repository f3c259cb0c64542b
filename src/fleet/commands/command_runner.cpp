#include "fleet/commands/command_runner.hpp"

#include <utility>

#include "base/core/executor.hpp"

namespace crossflow {
namespace {

constexpr Duration kDiskRetryInterval = 5s;
/// The ground repeats the commands beyond this number.
constexpr std::size_t kMaxActiveCount = 64;
constexpr TimePoint kImmediately = TimePoint::min();
/// The interval grows by this with each probe, up to kMaxProbeCount times.
constexpr Duration kProbeInterval = 2s;
/// After this many, which take 15 minutes of contact, a ground node that has a command has sent it again.
constexpr unsigned kMaxProbeCount = 30;
/// A deletion waits for its guard until it has arrived for this long and this often, so a lost contact does not count.
constexpr Duration kGuardTimeout = 5s;
constexpr unsigned kMinUnguardedMessageCount = 4;
/// Exceeds the number of unfinished commands of one satellite.
constexpr std::size_t kMaxGuardWaitCount = 1024;
/// If a copy's departure is less certain than this, the satellite waits for another, but only a few times in a row.
constexpr Duration kMaxSendTimeError = 1s;
constexpr unsigned kMaxDelayedCopyCount = 4;
/// Each ground node sends its own copy with the same reading, so delayed copies within this time count once.
constexpr Duration kMinDelayedCopyInterval = 500ms;

/// A release without sequence numbers did not record which entries are uploads.
bool may_be_unrecorded_upload(const commands::Journal::Entry& entry) {
  return !entry.has_outcome() && entry.sequence() == 0 && entry.resource() == 0;
}

}  // namespace

CommandRunner::CommandRunner(OperationsEnvironment environment, std::optional<std::string> upload_directory,
                             CommandHandler handler)
    : environment_(std::move(environment)),
      handler_(std::move(handler)),
      new_journal_id_(mix_bits(environment_.seed) | 1),
      uploads_(environment_, std::move(upload_directory)),
      file_(environment_.file_system, environment_.state_directory),
      journal_(open_journal().value_or(commands::Journal())) {
  if (journal_.id() == 0) disk_job_time_ = kImmediately;
  environment_.router.add_endpoint(*this);
}

Result<commands::Journal> CommandRunner::open_journal() {
  return file_.open_journal(new_journal_id_).map(std::bind_front(&UploadReceiver::recover_journal, &uploads_));
}

std::uint64_t CommandRunner::find_latest_sequence() const {
  std::uint64_t sequence = journal_.forgotten_sequence();
  for (const commands::Journal::Entry& entry : journal_.entries()) sequence = std::max(sequence, entry.sequence());
  return sequence;
}

void CommandRunner::handle_message(const OperationsMessage& message, TimePoint now) {
  if (commands::Chunk chunk; message.topic == OperationsTopic::Chunk && chunk.ParseFromString(message.payload)) {
    if (active_ids_.contains(chunk.command_id())) return uploads_.handle_chunk(std::move(chunk), now);
    const commands::Journal::Entry* entry = find_entry(chunk.command_id());
    if (chunk.contents().empty() && entry != nullptr && entry->has_outcome()) finished_ids_.insert(chunk.command_id());
    if (chunk.contents().empty() && entry != nullptr && !entry->has_outcome())
      finish_attempt(chunk.command_id(), tl::unexpected(make_abandonment_error()));
  }
  if (message.topic != OperationsTopic::Command) return;
  Result<VerifiedCommand> command = verify_command(environment_.credentials, as_byte_view(message.payload));
  if (!command) return environment_.on_error({command.error().code, "ignored a command: " + command.error().message});
  if (command->body.node_name() != environment_.credentials.get_identity().name) return;
  const std::uint32_t instance = environment_.router.get_instance();
  WallTime issue_time{std::chrono::milliseconds(command->body.issue_time_ms())};
  // Only a ground node of a release without sequence numbers signs no permit.
  if (command->body.sequence() > 0) {
    if (message.route.instance != instance) return;
    const Result<Duration> permit =
        verify_permit(environment_.credentials, as_byte_view(message.payload), command->id, instance);
    if (!permit)
      return environment_.on_error(
          {permit.error().code, "ignored a command without a valid permit: " + permit.error().message});
    const std::optional<TimePoint> min_send_time = find_min_send_time(as_byte_view(message.payload));
    if (min_send_time && needs_clock_reading(*min_send_time, message.creation_time)) {
      commands::ClockReading reading;
      reading.set_time_us(now.time_since_epoch() / 1us);
      environment_.router.send_to_ground(OperationsTopic::Route, reading.SerializeAsString(), now);
      return;
    }
    // The message's own age omits its time in the queues of the links, which a fade can make long.
    const TimePoint send_time = std::min(message.creation_time, min_send_time.value_or(now));
    issue_time = std::min(issue_time, environment_.read_wall_time() - (now - send_time) - *permit);
  }
  const bool is_guarded = is_deletion(command->body) &&
                          verify_deletion_guard(environment_.credentials, as_byte_view(message.payload), command->id);
  // A ground node of a release without the guard sends every deletion that it finds in the log, and nothing behind it
  // until it has an answer. Without the guard, the action then fails and deletes nothing.
  if (command->body.needs_deletion_guard() && !is_guarded && wait_for_guard(command->id, now)) return;
  admit_attempt({.command = std::move(*command),
                 .has_start_mark = has_start_mark(as_byte_view(message.payload)),
                 .has_round_trip = message.route.instance == instance,
                 .is_guarded = is_guarded,
                 .issue_time = issue_time});
}

bool CommandRunner::needs_clock_reading(TimePoint min_send_time, TimePoint creation_time) {
  if (min_send_time == TimePoint()) return true;
  // The delay of the reading or of the copy would date the signature too early.
  const bool is_delayed = creation_time - min_send_time > kMaxSendTimeError;
  if (is_delayed && delayed_copy_count_ > 0 && creation_time - delayed_copy_time_ < kMinDelayedCopyInterval)
    return true;
  delayed_copy_time_ = creation_time;
  delayed_copy_count_ = is_delayed && delayed_copy_count_ < kMaxDelayedCopyCount ? delayed_copy_count_ + 1 : 0;
  return delayed_copy_count_ > 0;
}

bool CommandRunner::wait_for_guard(std::uint64_t command_id, TimePoint now) {
  if (!active_copy_ids_.empty()) {
    guard_waits_.clear();
    return true;
  }
  if (guard_waits_.size() > kMaxGuardWaitCount) guard_waits_.clear();
  GuardWait& wait = guard_waits_.try_emplace(command_id, GuardWait{now}).first->second;
  return ++wait.message_count < kMinUnguardedMessageCount || now < wait.start_time + kGuardTimeout;
}

void CommandRunner::admit_attempt(CommandAttempt attempt) {
  const std::uint64_t id = attempt.command.id;
  const commands::Command& body = attempt.command.body;
  if (active_ids_.contains(id)) {
    if (is_long_running(body)) replies_.emplace_back().set_command_id(id);
    return;
  }
  if (body.has_fetch_logs()) return start_attempt(attempt);
  commands::Journal::Entry* entry = find_entry(id);
  if (entry != nullptr && entry->has_outcome()) {
    if (is_cancellation(body)) return replies_.push_back(sign_outcome(environment_.credentials, id, entry->outcome()));
    finished_ids_.insert(id);
    return;
  }
  // An adoption that was signed for a journal concerns another fault than the loss of that journal's volume.
  const bool is_volume_adoption = is_spool_adoption(body) && body.journal_id() == 0;
  // If the journal has appeared since then, only the action knows whether this adoption has created it.
  attempt.is_resumed = is_volume_adoption && journal_.id() != 0;
  if (is_volume_adoption || (is_cancellation(body) && journal_.id() == 0)) return start_attempt(attempt);
  if (journal_.id() == 0 || active_ids_.size() >= kMaxActiveCount) return;
  attempt.is_resumed = entry != nullptr;
  if (!attempt.is_resumed) {
    if (const Result<> valid = check_new_command(attempt); !valid)
      return replies_.push_back(sign_outcome(environment_.credentials, id, to_outcome(tl::unexpected(valid.error()))));
    entry = journal_.add_entries();
    entry->set_command_id(id);
    entry->set_sequence(body.sequence());
    entry->set_start_time_us(environment_.read_wall_time().time_since_epoch() / 1us);
    if (body.sequence() == 0) entry->set_issue_time_ms(body.issue_time_ms());
  }
  commands::Journal::Entry started = *entry;
  started.set_resource(get_resource(body));
  if (body.has_change_product() && !is_cancellation(body))
    started.set_product_resource(get_product_resource(get_changed_key(body)));
  if (const Result<> ordered = check_order(started, attempt); !ordered)
    return finish_attempt(id, tl::unexpected(ordered.error()));
  *entry = std::move(started);
  attempt.start_time = WallTime(std::chrono::microseconds(entry->start_time_us()));
  if (body.has_upload_file()) entry->set_partial_id(get_partial_id(body.upload_file()));
  // A cancellation needs no record of its start, because its repetition has no effect.
  if (is_cancellation(body)) return start_attempt(attempt);
  active_ids_.insert(id);
  store_journal([this, attempt] { start_attempt(attempt); });
}

Result<> CommandRunner::check_order(const commands::Journal::Entry& entry, CommandAttempt& attempt) const {
  const commands::Command& command = attempt.command.body;
  const bool is_tracked = attempt.is_resumed && command.sequence() > 0;
  bool is_superseded = is_tracked ? entry.is_superseded() : command.sequence() < journal_.forgotten_sequence();
  for (const commands::Journal::Entry& other : journal_.entries()) {
    if (!may_supersede(other, entry)) continue;
    // Only the spool knows whether a file belongs to a product.
    const bool is_product = other.product_resource() != 0;
    const bool is_file = command.has_change_product() && !is_product && other.resource() != entry.resource();
    if (is_file || (is_product && command.has_change_transfer())) {
      attempt.superseded_resources.insert(is_product ? other.product_resource() : other.resource());
    } else {
      is_superseded = true;
    }
  }
  if (entry.resource() == 0 || !is_superseded) return {};
  return make_error(ErrorCode::Conflict, "{}; issue it again if it is still needed",
                    command.sequence() > 0
                        ? "a newer command has superseded this one"
                        : "an earlier release signed the command, so it counts as older than the current release's");
}

Result<> CommandRunner::check_new_command(const CommandAttempt& attempt) const {
  const commands::Command& command = attempt.command.body;
  if (command.journal_id() != journal_.id()) {
    return make_error(ErrorCode::Conflict,
                      "the satellite has lost or replaced its state directory since the command was signed; issue the "
                      "command again if it is still needed");
  }
  if (attempt.has_start_mark) {
    return make_error(ErrorCode::Conflict,
                      "the satellite has started the command but no longer has its record, as after a restore, so it "
                      "may have run; issue it again if it is still needed");
  }
  if (command.sequence() > 0 ? command.sequence() > journal_.forgotten_sequence()
                             : command.issue_time_ms() > journal_.forgotten_time_ms())
    return {};
  return make_error(ErrorCode::Conflict,
                    "the command is older than those that the satellite remembers, so it may have run before; "
                    "issue it again if it is still needed");
}

commands::Journal::Entry* CommandRunner::find_entry(std::uint64_t command_id) {
  for (commands::Journal::Entry& entry : *journal_.mutable_entries()) {
    if (entry.command_id() == command_id) return &entry;
  }
  return nullptr;
}

void CommandRunner::start_attempt(const CommandAttempt& attempt) {
  active_ids_.insert(attempt.command.id);
  if (is_recovery_copy(attempt.command.body)) active_copy_ids_.insert(attempt.command.id);
  if (is_long_running(attempt.command.body)) replies_.emplace_back().set_command_id(attempt.command.id);
  const CommandCallback finish = std::bind_front(&CommandRunner::finish_attempt, this, attempt.command.id);
  if (!attempt.command.body.has_upload_file()) return handler_(attempt, finish);
  const auto commit = [this, id = attempt.command.id](const std::string& path, std::function<void()> publish) {
    if (commands::Journal::Entry* entry = find_entry(id)) entry->set_committed_path(path);
    store_journal(std::move(publish));
  };
  uploads_.start_upload(attempt.command, commit, finish);
}

void CommandRunner::finish_attempt(std::uint64_t command_id, const std::optional<Result<std::string>>& result) {
  active_ids_.erase(command_id);
  active_copy_ids_.erase(command_id);
  if (!result) {
    probe_count_ = 0;
    probe_time_ = kImmediately;
    return;
  }
  commands::Journal::Entry* entry = find_entry(command_id);
  if (entry == nullptr)
    return replies_.push_back(sign_outcome(environment_.credentials, command_id, to_outcome(*result)));
  needs_collection_ |= entry->partial_id() != 0 || may_be_unrecorded_upload(*entry);
  *entry->mutable_outcome() = to_outcome(*result);
  entry->clear_partial_id();
  entry->clear_start_time_us();
  entry->clear_committed_path();
  disk_job_time_ = kImmediately;
  finished_ids_.insert(command_id);
}

void CommandRunner::store_journal(std::function<void()> continuation) {
  disk_job_time_ = kImmediately;
  continuations_.push_back(std::move(continuation));
}

void CommandRunner::probe_uploads(TimePoint now) {
  OptionalTime next_time;
  for (const commands::Journal::Entry& entry : journal_.entries()) {
    if (entry.has_outcome() || active_ids_.contains(entry.command_id())) continue;
    if (entry.partial_id() == 0 && !may_be_unrecorded_upload(entry)) continue;
    commands::ChunkRequest request;
    request.set_command_id(entry.command_id());
    request.set_is_probe(true);
    request.set_ends_if_unknown(probe_count_ == kMaxProbeCount);
    environment_.router.send_to_ground(OperationsTopic::ChunkRequest, request.SerializeAsString(), now);
    next_time = now + (probe_count_ + 1) * kProbeInterval;
  }
  probe_count_ = std::min(probe_count_ + 1, kMaxProbeCount);
  probe_time_ = next_time;
}

void CommandRunner::collect_partial_files() {
  std::vector<std::uint64_t> partial_ids;
  for (const commands::Journal::Entry& entry : journal_.entries()) {
    if (may_be_unrecorded_upload(entry)) return;
    if (!entry.has_outcome() && entry.partial_id() != 0) partial_ids.push_back(entry.partial_id());
  }
  uploads_.keep_partial_files(std::move(partial_ids));
}

void CommandRunner::poll(TimePoint now) {
  if (!has_disk_job_ && !disk_job_time_) {
    for (const std::uint64_t id : std::exchange(finished_ids_, {})) {
      if (const commands::Journal::Entry* entry = find_entry(id))
        replies_.push_back(sign_outcome(environment_.credentials, id, entry->outcome()));
    }
    if (std::exchange(needs_collection_, false)) collect_partial_files();
    for (const std::function<void()>& continuation : std::exchange(continuations_, {})) continuation();
  }
  uploads_.poll(now);
  if (probe_time_ && now >= *probe_time_ && environment_.router.has_path_to_ground()) probe_uploads(now);
  if (!has_disk_job_ && disk_job_time_ && now >= *disk_job_time_) start_disk_job();
  for (const commands::Reply& reply : std::exchange(replies_, {}))
    environment_.router.send_to_ground(OperationsTopic::CommandReply, reply.SerializeAsString(), now);
}

OptionalTime CommandRunner::get_wake_time() const {
  return get_earliest(get_earliest(has_disk_job_ ? std::nullopt : disk_job_time_, uploads_.get_wake_time()),
                      probe_time_ && environment_.router.has_path_to_ground() ? probe_time_ : std::nullopt);
}

void CommandRunner::start_disk_job() {
  has_disk_job_ = true;
  disk_job_time_.reset();
  if (journal_.id() == 0) {
    return environment_.executor.submit_work(
        [this] { return open_journal(); },
        [this](const Result<commands::Journal>& opened, TimePoint now) {
          record_disk_result(opened.map([this](const commands::Journal& journal) { journal_ = journal; }), now);
        });
  }
  trim_journal(journal_);
  environment_.executor.submit_work(
      [this, journal = journal_] {
        return environment_.run_with_reserve([&] { return file_.store_journal(journal); });
      },
      std::bind_front(&CommandRunner::record_disk_result, this));
}

void CommandRunner::record_disk_result(const Result<>& result, TimePoint now) {
  has_disk_job_ = false;
  const bool had_failed = std::exchange(has_disk_failed_, !result);
  if (result) return;
  disk_job_time_ = now + kDiskRetryInterval;
  if (!had_failed)
    environment_.on_error({result.error().code, "commands wait until they can be recorded: " + result.error().message});
}

}  // namespace crossflow
