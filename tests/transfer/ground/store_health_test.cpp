#include "transfer/ground/store_health.hpp"

#include "tests/transfer/transfer_network.hpp"
#include "transfer/ground/store_monitor.hpp"

namespace crossflow {
namespace {

StoreHealth apply_events(std::initializer_list<StoreEvent> events) {
  StoreHealth health = StoreHealth::Working;
  for (const StoreEvent event : events) health = apply_store_event(health, event);
  return health;
}

void fail_content_writes(TransferNetwork& network, ErrorCode code) {
  network.grounds[0].store_file_system->set_operation_hook(
      [code](std::string_view operation, const std::string& path) -> Result<> {
        if (operation != "write" || !is_staged_path(path)) return {};
        return make_error(code, "cannot write {}", path);
      });
}

TEST(StoreHealthTest, OnlyAProbeEndsASuspicionAndOnlyAWriteAWriteFailure) {
  using enum StoreEvent;
  EXPECT_EQ(apply_events({ProbeFailed, WriteSucceeded, CallSucceeded}), StoreHealth::Suspected);
  EXPECT_EQ(apply_events({ProbeFailed, ProbeSucceeded}), StoreHealth::Working);
  EXPECT_EQ(apply_events({WriteFailed, ProbeSucceeded, CallFailed, CallSucceeded}), StoreHealth::WriteFailing);
  EXPECT_EQ(apply_events({WriteFailed, WritesEnded, CallSucceeded}), StoreHealth::Working);
}

TEST(StoreHealthTest, StatusQueriesDoNotClearTheGaugeWhileWritesAreDenied) {
  TransferNetwork network({.ground_count = 1});
  fail_content_writes(network, ErrorCode::Unauthenticated);
  const TestFile file = network.submit_file();
  const ReceiverCounters& counters = network.grounds[0].receiver->get_counters();
  ASSERT_TRUE(network.run_until([&] { return counters.is_store_down; }));
  EXPECT_FALSE(network.run_until([&] { return !counters.is_store_down; }, 6min));
  network.grounds[0].store_file_system->set_operation_hook(nullptr);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_FALSE(counters.is_store_down);
}

TEST(StoreHealthTest, HangOfTheOnlyStoreStallsTheNodeAndIsReported) {
  TransferNetwork network({.ground_count = 1});
  TransferNetwork::Ground& ground = network.grounds[0];
  const StoreMonitor& monitor = ground.receiver->get_store_monitor();
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string&) {
    if (operation == "write") ground.blocking_executor->block_running_job(1h);
    return Result<>();
  });
  const TestFile file = network.submit_file({"small", 1000});
  network.run_for(14s);
  EXPECT_EQ(monitor.get_node_state(network.now), StoreState::Working);
  network.run_for(2s);
  EXPECT_EQ(monitor.get_node_state(network.now), StoreState::Stalled);
  EXPECT_FALSE(monitor.find_hang(network.now));
  network.run_for(16s);
  EXPECT_TRUE(monitor.find_hang(network.now));
  EXPECT_TRUE(ground.receiver->get_counters().is_store_down);
  ground.store_file_system->set_operation_hook(nullptr);
  ground.blocking_executor->complete_jobs(TimePoint::max(), network.now);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_FALSE(ground.receiver->get_counters().is_store_down);
  EXPECT_EQ(monitor.get_node_state(network.now), StoreState::Working);
}

TEST(StoreHealthTest, BacklogThatMakesSlowProgressIsNoStall) {
  TransferNetwork network({.ground_count = 1});
  TransferNetwork::Ground& ground = network.grounds[0];
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    if (operation == "write" && is_staged_path(path)) ground.blocking_executor->block_running_job(14s);
    return Result<>();
  });
  const auto is_stalled = [&] {
    return ground.receiver->get_store_monitor().get_node_state(network.now) != StoreState::Working;
  };
  for (int index = 0; index < 5; ++index) {
    network.submit_file({fmt::format("file-{}", index), 1000});
    EXPECT_FALSE(network.run_until(is_stalled, 13s)) << index;
    EXPECT_GT(ground.receiver->get_counters().store_backlog_bytes, 0) << index;
  }
}

TEST(StoreHealthTest, StallExpiresOrEndsWithProgressUnlessAProbeConfirmsIt) {
  TransferNetwork network({.ground_count = 1});
  StoreMonitor& monitor = network.grounds[0].receiver->get_store_monitor();
  TimePoint now = network.now;
  const auto is_stalled_after = [&](Duration duration) {
    return monitor.get_node_state(now += duration) == StoreState::Stalled;
  };
  monitor.apply_event(StoreEvent::CallFailed, now);
  EXPECT_FALSE(is_stalled_after(14s));
  EXPECT_TRUE(is_stalled_after(1s));
  EXPECT_FALSE(is_stalled_after(5min));
  EXPECT_TRUE(is_stalled_after(15s));
  monitor.record_write_success(now);
  EXPECT_FALSE(is_stalled_after(0s));
  monitor.apply_event(StoreEvent::ProbeFailed, now);
  EXPECT_TRUE(is_stalled_after(15s));
  EXPECT_TRUE(is_stalled_after(5min));
  monitor.apply_event(StoreEvent::ProbeSucceeded, now);
  EXPECT_FALSE(is_stalled_after(0s));
}

TEST(StoreHealthTest, GaugeClearsWhenTheRefusedFileIsCancelled) {
  TransferNetwork network({.ground_count = 1});
  fail_content_writes(network, ErrorCode::Unauthenticated);
  const TestFile file = network.submit_file();
  network.run_for(10s);
  ASSERT_TRUE(network.cancel_file(file));
  EXPECT_TRUE(network.run_until([&] { return !network.grounds[0].receiver->get_counters().is_store_down; }, 30s));
}

TEST(StoreHealthTest, UnresolvedPublicationIsNoFailureOfTheStore) {
  TransferNetwork network({.ground_count = 1});
  TransferNetwork::Ground& ground = network.grounds[0];
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    if (operation == "sync_directory" && path == "store/alpha") ground.store_file_system->kill_process();
    return Result<>();
  });
  const TestFile file = network.submit_file({"small", 1000});
  ASSERT_TRUE(network.run_until([&] { return network.is_visible(file); }));
  network.stop_ground(0);
  network.remove_release(file);
  ASSERT_TRUE(remove_tree(*network.store_disk.mount_observer(), "store/.crossflow/publishing"));
  network.restart_ground(0);

  const auto is_store_blamed = [&] {
    return network.get_sender().get_ground_condition().is_store_down ||
           ground.receiver->get_store_monitor().get_node_state(network.now) != StoreState::Working;
  };
  EXPECT_FALSE(network.run_until(is_store_blamed, 6min));
  ASSERT_EQ(ground.store->get_guard().get_report().stores[0].unresolved_files, std::vector{file.get_key()});
  ASSERT_TRUE(ground.store->resolve_publication(file.get_key(), /*was_published=*/false));
  EXPECT_TRUE(network.deliver_file(file));
}

TEST(StoreHealthTest, BlockedPublicationIsNoFailureOfTheStore) {
  for (const std::string path : {"store/alpha", "store/alpha/small", "store/alpha/small/note"}) {
    TransferNetwork network({.ground_count = 1});
    const auto file_system = network.store_disk.mount_observer();
    ASSERT_TRUE(create_directories(*file_system, get_parent_path(path)));
    ASSERT_TRUE(file_system->open_file(path, OpenMode::Create));
    const TestFile file = network.submit_file({"small", 1000});
    EXPECT_FALSE(network.run_until([&] { return network.grounds[0].receiver->get_counters().is_store_down; })) << path;
    ASSERT_TRUE(file_system->remove_path(path));
    EXPECT_TRUE(network.deliver_file(file, 5min)) << path;
  }
}

TEST(StoreHealthTest, EntryThatNoCollectionCanRemoveIsNoFailureOfTheStore) {
  TransferNetwork network({.ground_count = 1});
  ASSERT_TRUE(network.deliver_file(network.submit_file({"small", 1000})));
  ASSERT_TRUE(create_directories(*network.store_disk.mount_observer(), "store/.crossflow/staging/alpha/small.removed"));
  network.grounds[0].store_file_system->set_operation_hook([](std::string_view, const std::string& path) {
    return path.ends_with(".removed") ? make_error(ErrorCode::Io, "Permission denied") : Result<>();
  });
  const ReceiverCounters& counters = network.grounds[0].receiver->get_counters();
  EXPECT_FALSE(network.run_until([&] { return counters.is_store_down; }, 10min));
  EXPECT_GT(counters.store_errors, 0U);
}

TEST(StoreHealthTest, CollectionThatHangsIsRepeated) {
  TransferNetwork network({.ground_count = 1});
  int collection_count = 0;
  network.grounds[0].store_file_system->set_operation_hook([&](std::string_view, const std::string& path) {
    if (path.ends_with("/staging") && ++collection_count == 1)
      network.grounds[0].blocking_executor->block_running_job(1h);
    return Result<>();
  });
  EXPECT_TRUE(network.run_until([&] { return collection_count > 1; }, 15min));
}

TEST(StoreHealthTest, ReadingTheRecordOfAnotherNodeDoesNotEndAStall) {
  TransferNetwork network({.ground_count = 2});
  network.stop_ground(1);
  network.grounds[0].store_file_system->set_operation_hook([](std::string_view operation, const std::string&) {
    return operation == "write" ? make_error(ErrorCode::Io, "Read-only file system") : Result<>();
  });
  const auto is_working = [&] {
    return network.grounds[0].receiver->get_store_monitor().get_node_state(network.now) == StoreState::Working;
  };
  const TestFile file = network.submit_file({"small", 1000});
  ASSERT_TRUE(network.run_until(std::not_fn(is_working)));
  network.restart_ground(1);
  ASSERT_TRUE(network.grounds[1].store->cancel_file({file.get_key()}));
  EXPECT_FALSE(network.run_until(is_working));
}

TEST(StoreHealthTest, FileThatCannotBeAllocatedIsSentOnce) {
  TransferNetwork network({.ground_count = 1});
  network.grounds[0].store_file_system->set_operation_hook([](std::string_view operation, const std::string& path) {
    return operation == "resize" ? make_error(ErrorCode::NoSpace, "cannot allocate {}", path) : Result<>();
  });
  const TestFile files[] = {network.submit_file(), network.submit_file({"second", 1'000'000})};
  network.run_for(5s);
  const std::uint64_t sent_symbols = network.sent_symbols;
  // A stall would make the stations send the files to the next ground node.
  const StoreMonitor& monitor = network.grounds[0].receiver->get_store_monitor();
  EXPECT_FALSE(network.run_until([&] { return monitor.get_node_state(network.now) != StoreState::Working; }, 1h));
  EXPECT_TRUE(monitor.find_fault(network.now));
  EXPECT_EQ(network.sent_symbols, sent_symbols);
  EXPECT_TRUE(network.deliver_file(network.submit_file({"small", 1000}), 10s));
  network.grounds[0].store_file_system->set_operation_hook(nullptr);
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file, 1min));
}

TEST(StoreHealthTest, RevokedNodeReleasesNothing) {
  for (const std::uint64_t size : {1000, 1'000'000}) {
    TransferNetwork network({.ground_count = 1});
    Credentials& credentials = *network.grounds[0].credentials;
    credentials.add_revoked(credentials.get_identity().id);
    const TestFile file = network.submit_file({"scene", size});
    EXPECT_FALSE(network.run_until([&] { return network.is_visible(file); })) << size;
  }
}

TEST(StoreHealthTest, ThrottlingOfOnePrefixCausesNoRetransmission) {
  TransferNetwork network({.ground_count = 1});
  fail_content_writes(network, ErrorCode::Unavailable);
  const TestFile files[] = {network.submit_file(), network.submit_file({"small", 1000})};
  network.run_for(5s);
  const std::uint64_t sent_symbols = network.sent_symbols;
  network.run_for(30s);
  network.grounds[0].store_file_system->set_operation_hook(nullptr);
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file, 10s));
  EXPECT_EQ(network.sent_symbols, sent_symbols);
}

}  // namespace
}  // namespace crossflow
