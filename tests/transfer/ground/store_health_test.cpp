#include "transfer/ground/store_health.hpp"

#include "tests/transfer/transfer_network.hpp"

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
        if (operation != "write" || path.find("/staging/") == std::string::npos) return {};
        return make_error(code, "cannot write {}", path);
      });
}

TEST(StoreHealthTest, FailsOnlyIfItsProbeFailsBeforeAndAfterAnotherSucceeds) {
  using enum StoreEvent;
  EXPECT_EQ(apply_events({OtherProbeSucceeded, ProbeFailed, ProbeFailed}), StoreHealth::Suspected);
  EXPECT_EQ(apply_events({ProbeFailed, OtherProbeSucceeded, ProbeSucceeded}), StoreHealth::Working);
  EXPECT_EQ(apply_events({ProbeFailed, OtherProbeSucceeded, ProbeFailed, WriteSucceeded}), StoreHealth::Failed);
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

TEST(StoreHealthTest, GaugeClearsWhenTheRefusedFileIsCancelled) {
  TransferNetwork network({.ground_count = 1});
  fail_content_writes(network, ErrorCode::Unauthenticated);
  const TestFile file = network.submit_file();
  network.run_for(10s);
  ASSERT_TRUE(network.cancel_file(file));
  EXPECT_TRUE(network.run_until([&] { return !network.grounds[0].receiver->get_counters().is_store_down; }, 30s));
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
