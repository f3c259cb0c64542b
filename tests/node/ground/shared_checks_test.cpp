// Ground nodes that share the periodic checks of their buckets, in virtual time.
#include <gmock/gmock.h>

#include "node/ground/store_supervisor.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/disconnected_transport.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kNodeCount = 8;
constexpr std::size_t kStoreCount = 8;
constexpr Duration kStep = 10ms;

class SharedChecksTest : public testing::Test {
 protected:
  struct Node final : Executor {
    Node(const GroundStores& stores, NodeId id, TimePoint now) : supervisor(stores, id, checkpoints, now, kStartTime) {
      supervisor.set_monitor(monitor);
    }

    void submit_job(std::unique_ptr<Job> job) override { jobs.push_back(std::move(job)); }

    void poll(TimePoint now) {
      if (supervisor.get_wake_time().value_or(TimePoint::max()) <= now) supervisor.poll(now, kStartTime);
      for (const auto& job : std::exchange(jobs, {})) {
        job->run();
        job->complete(now);
      }
    }

    std::vector<std::unique_ptr<Job>> jobs;
    const std::unique_ptr<FileSystem> file_system = SimulatedDisk(1).mount_file_system();
    DisconnectedTransport transport;
    FleetErrors errors;
    ReceiverCounters counters;
    StoreCheckpointReplica checkpoints{Role::Ground, "/state", *file_system, *this, transport, errors};
    StoreSupervisor supervisor;
    StoreMonitor monitor{supervisor.get_store(), *this, counters};
  };

  SharedChecksTest() {
    server.set_interceptor([this](MockS3Server::Request& request, const auto& execute) {
      if (request.key.ends_with("/format")) ++check_count;
      const bool is_refused = refuses_first_node && request.access_key_id == "0" && request.key.starts_with("0/");
      return is_refused ? MockS3Server::make_failure(403, "AccessDenied") : execute();
    });
    for (NodeId id = 0; id < kNodeCount; ++id) {
      GroundStores stores{{.database = catalog.connect(), .read_clock = [this] { return now; }}, {.seed = id}};
      for (std::size_t index = 0; index < kStoreCount; ++index) {
        S3Settings settings = server.get_settings();
        settings.prefix = fmt::format("{}/", index);
        settings.credentials = make_fixed_credentials({std::to_string(id), "test-password"});
        stores.catalog.locations.push_back({open_s3_blob_store(settings, stores.settings)});
      }
      nodes.emplace_back(stores, id, now);
    }
    advance_time(5s);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kStep) {
      for (Node& node : nodes) node.poll(now);
    }
  }

  /// Journals new files of the node until one is in store 0.
  void write_entry(std::size_t node_index) {
    CatalogStore& store = nodes[node_index].supervisor.get_store();
    while (require_value(store.cancel_file({{"acme", fmt::format("scene-{}", ++file_count)}})).store_index != 0) {
    }
  }

  std::set<std::string> list_entries() const {
    std::set<std::string> keys;
    std::ranges::copy_if(server.list_keys(), std::inserter(keys, keys.end()),
                         [](const std::string& key) { return key.starts_with("0/.crossflow/journal/"); });
    return keys;
  }

  std::size_t count_faulty_nodes() const {
    return std::ranges::count_if(nodes,
                                 [](const Node& node) { return node.supervisor.get_reports()[0].fault.has_value(); });
  }

  MockS3Server server;
  SimulatedCatalog catalog;
  TimePoint now;
  std::deque<Node> nodes;
  std::atomic<std::size_t> check_count = 0;
  std::atomic<bool> refuses_first_node = false;
  int file_count = 0;
};

TEST_F(SharedChecksTest, ChecksGrowWithNodesPlusStores) {
  constexpr int kIntervalCount = 8;
  check_count = 0;
  advance_time(kIntervalCount * kStoreCheckInterval);
  EXPECT_GE(check_count, kIntervalCount * kStoreCount);
  EXPECT_LE(check_count, kIntervalCount * (kNodeCount + 3 * kStoreCount));
}

TEST_F(SharedChecksTest, EveryNodeNoticesARestoreWithinOneIntervalDespiteLaterEntries) {
  for (const std::size_t index : {1, 2, 3}) write_entry(index);
  advance_time(2 * kStoreCheckInterval);
  const std::set<std::string> backup = list_entries();
  write_entry(0);
  advance_time(2 * kStoreCheckInterval);
  ASSERT_EQ(count_faulty_nodes(), 0);

  for (const std::string& key : list_entries()) {
    if (!backup.contains(key)) server.remove_object(key);
  }
  for (const std::size_t index : {1, 2, 3}) write_entry(index);
  advance_time(kStoreCheckInterval + kStep);
  EXPECT_EQ(count_faulty_nodes(), kNodeCount);
  advance_time(2 * kStoreCheckInterval);
  EXPECT_EQ(count_faulty_nodes(), kNodeCount);
}

TEST_F(SharedChecksTest, NodeNoticesItsOwnLackOfAccessAndStopsNoOther) {
  refuses_first_node = true;
  advance_time((kStoreCount + 1) * kStoreCheckInterval);
  EXPECT_TRUE(nodes[0].supervisor.get_reports()[0].fault);
  EXPECT_EQ(count_faulty_nodes(), 1);
  refuses_first_node = false;
  advance_time(kStoreCheckInterval);
  EXPECT_EQ(count_faulty_nodes(), 0);
}

TEST_F(SharedChecksTest, OutcomesReachTheJournalWithinOneInterval) {
  for (int round = 0; round < 2; ++round) {
    for (std::size_t index = 0; index < kNodeCount; ++index) write_entry(index);
    advance_time(kStoreCheckInterval + kStep);
    EXPECT_THAT(
        require_value(catalog.connect()->read_rows({"SELECT 1 FROM sessions WHERE settled_entry < last_entry"})),
        testing::IsEmpty());
  }
}

}  // namespace
}  // namespace crossflow
