#include "tests/transfer/transfer_network.hpp"

#include "mesh/forwarding/ground_selector.hpp"
#include "mesh/link/link_types.hpp"
#include "testbed/simulator/omitted_payload.hpp"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

constexpr NodeId kFirstSourceId = 1;
constexpr NodeId kFirstGroundId = 100;

}  // namespace

Result<std::size_t> TestContentReader::read_bytes(MutableByteView buffer) {
  // An odd limit, so that reads do not end at segment boundaries.
  const std::size_t count = std::min<std::uint64_t>({buffer.size(), size_ - offset_, 100'003});
  generate_content(seed_, offset_, buffer.first(count));
  offset_ += count;
  return count;
}

void BlockingExecutor::submit_job(std::unique_ptr<Job> job) {
  const std::shared_ptr<Job> shared_job = std::move(job);
  executor_.submit_work(
      [this, shared_job] {
        shared_job->run();
        return std::exchange(block_duration_, 0s);
      },
      [this, shared_job](Duration duration, TimePoint now) {
        if (duration == 0s) return shared_job->complete(now);
        blocked_jobs_.emplace(now + duration, shared_job);
      });
}

void BlockingExecutor::complete_jobs(TimePoint end_time, TimePoint now) {
  while (!blocked_jobs_.empty() && blocked_jobs_.begin()->first <= end_time)
    blocked_jobs_.extract(blocked_jobs_.begin()).mapped()->complete(now);
}

TransferNetwork::TransferNetwork(TransferNetworkSettings initial_settings)
    : settings(std::move(initial_settings)), random(settings.seed), store_disk(random()) {
  settings.intake.payload = settings.sender.payload = &omitted_payload.select_handler(settings.sender.symbol_format);
  settings.receiver.symbol_format = settings.sender.symbol_format;
  for (NodeId index = 0; index < settings.source_count; ++index) {
    sources.push_back({SimulatedDisk(random()), make_simulated_credentials({kFirstSourceId + index, Role::Satellite,
                                                                            fmt::format("sat-{}", index)})});
    restart_source(index);
  }
  for (NodeId index = 0; index < settings.ground_count; ++index) {
    grounds.push_back({SimulatedDisk(random()), make_simulated_credentials({kFirstGroundId + index, Role::Ground,
                                                                            fmt::format("ground-{}", index)})});
    restart_ground(index);
  }
}

void TransferNetwork::restart_source(std::size_t index) {
  Source& source = sources[index];
  source.disk.lose_power();
  source.executor = std::make_unique<VirtualExecutor>(random(), now);
  source.executor->set_max_delay(settings.max_job_delay);
  source.spool.reset();
  source.file_system = source.disk.mount_file_system();
  settings.spool.seed = random();
  source.spool = Spool::open(*source.file_system, settings.spool).value();
  const auto policy = std::make_shared<FleetPolicy>(
      FleetPolicy{{"alpha", {}}, {"beta", {}}, {std::string(kMaxIdentifierBytes, 't'), {}}});
  source.intake = std::make_unique<Intake>(settings.intake, *source.spool, policy, random());
  source.sender = Sender::create(settings.sender, *source.spool, *source.credentials, *source.executor, random(), now);
  source.sender->load_records(source.spool->list_records({.limit = SIZE_MAX}).value(), now);
  source.sender->set_state_listener(
      [this](const TransferStatus& status, TimePoint) { finished_file_ids.push_back(status.key.file_id); });
  source.sender->set_path_available(true, now);
  if (settings.ground_key) start_encryption(index);
}

void TransferNetwork::start_encryption(std::size_t index) {
  const StreamPrivateKey ephemeral_key{{0, 2, static_cast<std::uint8_t>(index)}};
  sources[index].sender->set_stream_sealer(
      StreamSealer::create(ephemeral_key, derive_public_key(*settings.ground_key)).value(), now);
}

void TransferNetwork::stop_ground(std::size_t index) {
  Ground& ground = grounds[index];
  if (ground.store_file_system) ground.store_file_system->kill_process();
  ground.executor.reset();
  ground.blocking_executor.reset();
  ground.receiver.reset();
  ground.store = nullptr;
  ground.supervisor.reset();
}

void TransferNetwork::restart_ground(std::size_t index) {
  stop_ground(index);
  Ground& ground = grounds[index];
  ground.scratch = ground.scratch_disk.mount_file_system();
  ground.store_file_system = store_disk.mount_file_system();
  DeliveryStoreSettings store_settings{
      .seed = random(), .lease_duration = settings.lease_duration, .read_back_bytes_per_call = 1 << 20};
  settings.receiver.content_handler = &select_content_handler(settings.sender.symbol_format.has_payload);
  store_settings.content_handler = settings.receiver.content_handler;
  ground.executor = std::make_unique<VirtualExecutor>(random(), now);
  ground.executor->set_max_delay(settings.max_job_delay);
  ground.blocking_executor = std::make_unique<BlockingExecutor>(*ground.executor);
  const GroundStores stores{make_simulated_settings(catalog.connect(), *ground.store_file_system,
                                                    settings.store_directories, store_settings, [this] { return now; }),
                            store_settings};
  ground.checkpoints = std::make_unique<StoreCheckpointReplica>(Role::Ground, "state", *ground.scratch,
                                                                *ground.executor, transport_, fleet_errors_);
  ground.supervisor =
      std::make_unique<StoreSupervisor>(stores, ground.credentials->get_identity().id, *ground.checkpoints, now);
  ground.store = &ground.supervisor->get_store();
  std::ignore = ground.store->get_guard().check_catalog();  // Creates the stores before a test injects faults.
  ReceiverObserver* observer = this;
  ground.receiver = std::make_unique<Receiver>(settings.receiver, *ground.store, *ground.scratch, *ground.credentials,
                                               *ground.blocking_executor, observer, random(), now);
  if (settings.ground_key)
    ground.receiver->set_stream_keys({{derive_public_key(*settings.ground_key), *settings.ground_key}}, true, now);
  ground.supervisor->set_monitor(ground.receiver->get_store_monitor());
}

void TransferNetwork::restart_all_grounds() {
  for (std::size_t index = 0; index < grounds.size(); ++index) restart_ground(index);
}

Result<AcceptedFile> TransferNetwork::try_submit_file(const TestFile& file) {
  Source& source = sources[file.source_index];
  TestContentReader contents(file.seed, file.size);
  ASSIGN_OR_RETURN(AcceptedFile accepted,
                   source.intake->accept_file({.tenant = file.tenant,
                                               .file_id = file.file_id,
                                               .name = file.name,
                                               .priority = file.priority,
                                               .size = file.size,
                                               .removal = file.removal},
                                              contents, [this] { return WallClock{}.to_wall_time(now); }));
  source.sender->handle_accepted(accepted, now);
  return accepted;
}

TestFile TransferNetwork::submit_file(TestFile file) {
  const Result<AcceptedFile> accepted = try_submit_file(file);
  EXPECT_TRUE(accepted) << accepted.error().message;
  return file;
}

Result<TransferStatus> TransferNetwork::apply_change(const std::function<void(Sender::ChangeCallback)>& start) {
  std::optional<Result<TransferStatus>> result;
  start([&](Result<TransferStatus> status) { result = std::move(status); });
  EXPECT_TRUE(run_until([&] { return result.has_value(); }));
  return result.value();
}

Result<TransferStatus> TransferNetwork::cancel_file(const TestFile& file) {
  return apply_change(
      [&](auto callback) { sources[file.source_index].sender->cancel_transfer(file.get_key(), callback, now); });
}

void TransferNetwork::run_step() {
  now += settings.step_interval;
  while (!arrivals_.empty() && arrivals_.begin()->first <= now) arrivals_.extract(arrivals_.begin()).mapped()();
  for (Source& source : sources) poll_source(source);
  for (Ground& ground : grounds) {
    if (ground.receiver) poll_ground(ground);
  }
}

bool TransferNetwork::run_until_sent(const TestFile& file, double fraction) {
  return run_until(
      [&] { return static_cast<double>(get_status(file).sent_bytes) >= fraction * static_cast<double>(file.size); });
}

TransferState TransferNetwork::run_until_final(const TestFile& file, Duration timeout) {
  std::ignore = run_until([&] { return is_final(get_status(file).state); }, timeout);
  return get_status(file).state;
}

testing::AssertionResult TransferNetwork::deliver_file(const TestFile& file, Duration timeout) {
  if (run_until_final(file, timeout) == TransferState::Acknowledged) return has_released_contents(file);
  const TransferStatus status = get_status(file);
  return testing::AssertionFailure() << fmt::format("{} has state {}, sent_bytes {} and confirmed_bytes {} of {}. {}",
                                                    file.file_id, to_string(status.state), status.sent_bytes,
                                                    status.confirmed_bytes, file.size, status.failure_reason);
}

TransferStatus TransferNetwork::get_status(const TestFile& file) {
  return sources[file.source_index].sender->get_status(file.get_key()).value();
}

bool TransferNetwork::is_visible(const TestFile& file) {
  return store_disk.mount_observer()->has_path(get_release_directory(file)).value();
}

testing::AssertionResult TransferNetwork::has_released_contents(const TestFile& file) {
  const std::unique_ptr<FileSystem> observer = store_disk.mount_observer();
  const auto released = observer->open_file(get_release_directory(file) + "/" + file.name, OpenMode::Read);
  if (!released) return testing::AssertionFailure() << released.error().message;
  if (const std::uint64_t size = (*released)->get_size().value(); size != file.size) {
    return testing::AssertionFailure() << "the size is " << size << ", expected " << file.size;
  }
  Bytes actual;
  Bytes expected;
  for (std::uint64_t offset = 0; offset < file.size && settings.sender.symbol_format.has_payload;
       offset += actual.size()) {
    actual.resize(std::min<std::uint64_t>(64 << 10, file.size - offset));
    expected.resize(actual.size());
    generate_content(file.seed, offset, expected);
    if (!(*released)->read_bytes(offset, actual) || actual != expected) {
      return testing::AssertionFailure() << "the contents differ after offset " << offset;
    }
  }
  return testing::AssertionSuccess();
}

void TransferNetwork::remove_release(const TestFile& file) {
  ASSERT_TRUE(remove_tree(*store_disk.mount_observer(), get_release_directory(file)));
}

std::uint64_t TransferNetwork::sum_counter(std::uint64_t ReceiverCounters::* counter) const {
  std::uint64_t sum = 0;
  for (const Ground& ground : grounds) sum += ground.receiver ? ground.receiver->get_counters().*counter : 0;
  return sum;
}

std::size_t TransferNetwork::find_busiest_ground() const {
  const auto get_received_symbols = [](const Ground& ground) {
    return ground.receiver->get_counters().received_symbols;
  };
  return static_cast<std::size_t>(std::ranges::max_element(grounds, {}, get_received_symbols) - grounds.begin());
}

std::string TransferNetwork::get_release_directory(const TestFile& file) {
  std::string path;
  for (const std::string& directory : settings.store_directories) {
    path = fmt::format("{}/{}/{}", directory, file.tenant, file.file_id);
    if (store_disk.mount_observer()->has_path(path).value_or(false)) break;
  }
  return path;
}

Receiver* TransferNetwork::select_receiver(GroundAddress address) {
  GroundSelector selector;
  const PortIndex first_port = random.draw_fraction() < disagreement_probability ? 1 : 0;
  for (PortIndex port = first_port; port < grounds.size(); ++port) {
    if (grounds[port].receiver) selector.add_ground_node(port, kFirstGroundId + port);
  }
  const std::optional<PortIndex> port = selector.select_port(address);
  return port ? grounds[*port].receiver.get() : nullptr;
}

void TransferNetwork::poll_source(Source& source) {
  while (source.executor->advance_job(now)) {
  }
  Sender& sender = *source.sender;
  for (std::size_t flow_index = 0; flow_index < sender.get_flows().size(); ++flow_index) {
    for (std::size_t budget = settings.symbols_per_step; budget > 0 && sender.get_flows()[flow_index].is_ready;) {
      const FileChoice file = sent_symbols / 64 % 12 == 0 ? FileChoice::Oldest : FileChoice::Next;
      auto batch = std::make_shared<SymbolBatch>(sender.take_batch(flow_index, file, budget, /*deadline=*/now, now));
      budget -= batch->get_symbol_count();
      sent_symbols += batch->get_symbol_count();
      const std::optional<Duration> extra_delay = batch_filter ? batch_filter(*batch) : 0s;
      if (!extra_delay) continue;
      arrivals_.emplace(now + settings.delay + *extra_delay, [this, batch] {
        if (Receiver* receiver = select_receiver(batch->header.destination))
          receiver->handle_batch(std::move(*batch), now);
      });
    }
  }
  while (std::optional<GroundRequest> request = sender.poll_request(now)) {
    if (request_filter && !request_filter(*request)) continue;
    arrivals_.emplace(now + settings.delay,
                      [this, request, route = ReturnRoute{source.credentials->get_identity().id}] {
                        for (const GroundQuery& query : *request) {
                          if (Receiver* receiver = select_receiver(query.destination))
                            receiver->handle_queries(route, {query.payload}, now);
                        }
                      });
  }
  EXPECT_GT(sender.get_wake_time().value_or(TimePoint::max()), now);
}

void TransferNetwork::poll_ground(Ground& ground) {
  while (ground.executor->advance_job(now)) {
  }
  ground.blocking_executor->complete_jobs(now, now);
  ground.supervisor->poll(now, WallClock{}.to_wall_time(now));
  ground.receiver->poll(now);
  while (std::optional<GroundReply> reply = ground.receiver->poll_reply()) {
    EXPECT_LE(reply->payload.size(), kMaxLinkMessageBytes / 4);
    if (reply_filter && !reply_filter(reply->payload)) continue;
    arrivals_.emplace(now + settings.delay, [this, reply] {
      sources[reply->route.source - kFirstSourceId].sender->handle_reply(reply->payload, now);
    });
  }
  EXPECT_GT(ground.receiver->get_wake_time().value_or(TimePoint::max()), now);
}

std::uint64_t measure_tree_bytes(SimulatedDisk& disk, const std::string& path) {
  const std::unique_ptr<FileSystem> observer = disk.mount_observer();
  const Result<std::vector<std::string>> names = observer->list_directory(path);
  if (!names) return observer->open_file(path, OpenMode::Read).value()->get_size().value();
  std::uint64_t byte_count = 0;
  for (const std::string& name : *names) byte_count += measure_tree_bytes(disk, path + "/" + name);
  return byte_count;
}

}  // namespace crossflow
