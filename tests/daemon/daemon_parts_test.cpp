#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <latch>

#include "api/api_json.hpp"
#include "api/file_reader.hpp"
#include "daemon/fingerprint_index.hpp"
#include "daemon/log.hpp"
#include "daemon/transfer_events.hpp"
#include "daemon/worker_pool.hpp"
#include "testbed/emulated_network/decode_log.hpp"

namespace crossflow {
namespace {

class TemporaryFileTest : public testing::Test {
 protected:
  TemporaryFileTest() { const FileDescriptor descriptor(mkstemp(path.data())); }
  ~TemporaryFileTest() override { std::filesystem::remove(path); }
  void append_text(std::string_view text) const { std::ofstream(path, std::ios::app) << text; }

  std::string path = testing::TempDir() + "crossflow-XXXXXX";
};

TEST_F(TemporaryFileTest, FileThatGrowsIsNeitherReadCompletelyNorRemoved) {
  append_text("12345678");
  FileReader reader = FileReader::open(path).value();
  Bytes buffer(4);
  EXPECT_EQ(reader.read_bytes(buffer).value(), 4);
  append_text("9");
  EXPECT_FALSE(reader.read_bytes(buffer));
  EXPECT_FALSE(reader.remove_file());
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(TemporaryFileTest, FingerprintIndexSurvivesATornEntry) {
  append_text(std::string(sizeof(Digest), '\0') + "torn");
  ASSERT_TRUE(FingerprintIndex::open(get_posix_file_system(), path)->add_fingerprint({1}));
  FingerprintIndex index = FingerprintIndex::open(get_posix_file_system(), path).value();
  EXPECT_TRUE(index.mark_fingerprint({0}));
  EXPECT_TRUE(index.mark_fingerprint({1}));
  EXPECT_FALSE(index.mark_fingerprint({2}));
}

TEST_F(TemporaryFileTest, FingerprintSweepKeepsOnlyMarkedEntries) {
  std::string entries(sizeof(Digest), '\0');
  for (int index = 0; index < 20'000; ++index) entries += fmt::format("{:32}", index);
  append_text(entries);
  FingerprintIndex index = FingerprintIndex::open(get_posix_file_system(), path).value();
  ASSERT_TRUE(index.mark_fingerprint({}));
  ASSERT_TRUE(index.sweep_fingerprints());
  EXPECT_EQ(read_whole_file(get_posix_file_system(), path).value(), Bytes(sizeof(Digest)));
}

TEST_F(TemporaryFileTest, DecodeLogContinuesAfterAnInterruptedLine) {
  DecodeLogReader reader(path);
  std::vector<std::string> ranges;
  const auto add_range = [&](const DecodedRange& range, WallTime /*decode_time*/) {
    ranges.push_back(
        fmt::format("{}|{}|{}|{}|{}", range.source_name, range.tenant, range.file_id, range.offset, range.length));
  };
  open_decode_log(path).value()->on_decoded({"sat", "a tenant", "first", 1, 2});
  append_text("123\tsat\tten");
  ASSERT_TRUE(reader.read_new_ranges(add_range));
  open_decode_log(path).value()->on_decoded({"sat", "a tenant", "second", 3, 4});
  ASSERT_TRUE(reader.read_new_ranges(add_range));
  EXPECT_THAT(ranges, testing::ElementsAre("sat|a tenant|first|1|2", "sat|a tenant|second|3|4"));
}

TEST(TransferEventsTest, ReportsAGapOnlyAfterDiscardingEvents) {
  TransferEvents events(1);
  for (std::uint64_t index = 0; index < TransferEvents::kMaxEventCount; ++index) events.add_event({.size = index});
  const EventPage first = events.wait_for_events("", {}).value();
  EXPECT_FALSE(first.has_gap);
  events.add_event({});
  EXPECT_TRUE(events.wait_for_events("", {})->has_gap);
  const EventPage second = events.wait_for_events(first.cursor, {}).value();
  EXPECT_FALSE(second.has_gap);
  EXPECT_EQ(second.events.at(0).size, kMaxPageSize);
}

TEST(WorkerPoolTest, RunsJobsConcurrentlyAndCompletesThemOnTheOwnerThread) {
  constexpr int kJobCount = 4;
  std::latch all_running(kJobCount);
  TaskQueue tasks;
  WorkerPool pool(kJobCount, tasks);
  std::vector<std::thread::id> completion_threads;
  for (int index = 0; index < kJobCount; ++index) {
    pool.submit_work(
        [&] {
          all_running.arrive_and_wait();
          return true;
        },
        [&](bool /*result*/, TimePoint /*now*/) { completion_threads.push_back(std::this_thread::get_id()); });
  }
  while (completion_threads.size() < kJobCount) {
    tasks.wait_for_input({}, std::nullopt);
    tasks.run_tasks({});
  }
  EXPECT_THAT(completion_threads, testing::Each(std::this_thread::get_id()));
}

TEST(ApiJsonTest, RefusesASizeThatIsNotAnUnsignedInteger) {
  const std::string text = encode_json(TransferReport{{.size = 4242}});
  EXPECT_EQ(decode_transfer_report(text).value().status.size, 4242);
  for (const char* size : {"-1", "0.5", "1e308", "18446744073709551616"}) {
    EXPECT_FALSE(decode_transfer_report(std::string(text).replace(text.find("4242"), 4, size))) << size;
  }
}

TEST(LogTest, EscapesTextAndLimitsEachEvent) {
  testing::internal::CaptureStderr();
  for (int index = 0; index < 1000; ++index) log_event(LogLevel::Info, "frequent", {{"index", index}});
  log_event(LogLevel::Error, "rare", {{"name", "a\nlevel=info"}});
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::ranges::count(output, '\n'), 40);
  EXPECT_THAT(output, testing::HasSubstr("event=frequent index=19\n"));
  EXPECT_THAT(output, testing::EndsWith(" level=error event=rare name=\"a\\nlevel=info\"\n"));
}

}  // namespace
}  // namespace crossflow
