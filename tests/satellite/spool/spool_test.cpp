#include <gmock/gmock.h>

#include <atomic>
#include <filesystem>
#include <set>
#include <thread>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

const FileKey kKey{"acme", "scene-1"};

class SpoolTest : public testing::Test, protected SpoolFixture {
 protected:
  SpoolTest() { require_value(restart_process()); }

  std::string submit_file(const std::string& tenant, int index, std::size_t size) {
    return describe_result(spool_file(*spool, {tenant, std::to_string(index)}, generate_content(index, size)));
  }
};

TEST_F(SpoolTest, KeepsEveryFieldAndByteAcrossAPowerLoss) {
  for (const std::size_t size : {0, 1, 32'768, 32'769, (1 << 20) - 1, 1 << 20, (2 << 20) + 1}) {
    const Bytes content = generate_content(size, size);
    const Bytes manifest = generate_content(1, 10'000 * sizeof(Digest));
    auto writer = require_value(spool->create_writer("acme", std::nullopt));
    for (std::size_t offset = 0; offset < size; offset += 50'000) {
      require_value(
          writer->append_bytes(ByteView(content).subspan(offset, std::min<std::size_t>(50'000, size - offset))));
    }
    SpoolRecord expected{
        {"acme", std::to_string(size)}, "día/1.tif", generate_digest(1), generate_digest(2), kStartTime};
    expected.handle = require_value(writer->commit_file(expected, manifest)).record.handle;
    expected.size = size;
    expected.status = {SpoolState::Failed, /*priority=*/2, /*is_paused=*/true, "hash mismatch", kStartTime + 1ns};
    require_value(spool->update_records({{SpoolUpdate{expected.key, expected.status}}}));
    writer.reset();
    disk.lose_power();
    require_value(restart_process());
    EXPECT_EQ(require_value(spool->find_record(expected.key)), expected);
    EXPECT_EQ(read_spooled_content(*spool, expected), content);
    EXPECT_EQ(require_value(spool->read_manifest(expected.handle)), manifest);
  }
}

TEST_F(SpoolTest, SecondFileWithOneKeyReturnsTheFirstRecord) {
  const SpoolCommit first = require_value(spool_file(*spool, kKey, generate_content(1, kMegabyte)));
  const SpoolCommit second = require_value(spool_file(*spool, kKey, generate_content(2, 2 * kMegabyte)));
  EXPECT_TRUE(first.is_new);
  EXPECT_FALSE(second.is_new);
  EXPECT_EQ(second.record, first.record);
  EXPECT_EQ(spool->get_usage().used_bytes, kMegabyte);
  EXPECT_THAT(list_content_files(), SizeIs(1));
  EXPECT_TRUE(require_value(spool_file(*spool, {"other", kKey.file_id}, {})).is_new);
}

TEST_F(SpoolTest, UploadThatAnotherProgramRemovesCanBeRetried) {
  auto writer = require_value(spool->create_writer(kKey.tenant, 2 * kMegabyte));
  require_value(writer->append_bytes(generate_content(1, 2 * kMegabyte)));
  const std::string directory = get_spool_content_directory(settings.directory);
  require_value(disk.mount_observer()->remove_path(directory + "/" + list_content_files().at(0)));
  EXPECT_THAT(describe_result(writer->commit_file({kKey, "scene.tif"}, {})), StartsWith("unavailable"));
  writer.reset();
  EXPECT_TRUE(require_value(spool_file(*spool, kKey, generate_content(1, 2 * kMegabyte))).is_new);
}

TEST_F(SpoolTest, DeletesContentOnlyInAFinalState) {
  const SpoolRecord record = require_value(spool_file(*spool, kKey, generate_content(1, kMegabyte))).record;
  for (const SpoolState state : {SpoolState::Cancelling, SpoolState::Failed, SpoolState::Conflict}) {
    require_value(set_spool_state(*spool, kKey, state));
    require_value(restart_process());
    EXPECT_EQ(read_spooled_content(*spool, record), generate_content(1, kMegabyte));
  }
  require_value(set_spool_state(*spool, kKey, SpoolState::Acknowledged));
  require_value(set_spool_state(*spool, kKey, SpoolState::Cancelled));
  EXPECT_EQ(require_value(spool->find_record(kKey))->status.state, SpoolState::Acknowledged);
  EXPECT_THAT(list_content_directory(), IsEmpty());
  EXPECT_THAT(describe_result(spool->read_manifest(record.handle)), StartsWith("not_found"));
  EXPECT_EQ(spool->get_usage().used_bytes, 0U);
}

TEST_F(SpoolTest, LoneTenantGetsMostOfTheSpoolAndAdmissionResumesAsItDrains) {
  for (int index = 0; index < 9; ++index) EXPECT_EQ(submit_file("acme", index, kMegabyte), "ok");
  require_value(restart_process());
  EXPECT_EQ(
      submit_file("acme", 9, kMegabyte),
      "no_space: the default spool quota of tenant \"acme\" is full: 9000000 of 9000000 bytes are in use, and the "
      "file needs 1000000");
  EXPECT_THAT(submit_file("other", 0, 900'001), StartsWith("no_space: the default spool quota"));
  EXPECT_EQ(submit_file("other", 0, 900'000), "ok");
  EXPECT_THAT(submit_file("third", 0, 100'001), StartsWith("no_space: the spool is full"));
  require_value(set_spool_state(*spool, {"acme", "0"}, SpoolState::Acknowledged));
  require_value(set_spool_state(*spool, {"acme", "1"}, SpoolState::Acknowledged));
  EXPECT_EQ(submit_file("acme", 9, kMegabyte), "ok");
}

TEST_F(SpoolTest, OneFileWithAQuotaMayFillTheSpoolButNotExceedIt) {
  spool->set_quotas({{"acme", 20 * kMegabyte}});
  EXPECT_THAT(describe_result(spool->create_writer("acme", UINT64_MAX)), StartsWith("invalid_argument"));
  EXPECT_THAT(describe_result(spool->create_writer("acme", 10 * kMegabyte + 1)), StartsWith("invalid_argument"));
  EXPECT_EQ(describe_result(spool->create_writer("acme", 10 * kMegabyte)), "ok");
}

TEST_F(SpoolTest, QuotaChangeAppliesToAStreamInProgress) {
  auto writer = require_value(spool->create_writer("acme", std::nullopt));
  require_value(writer->append_zeros(2 * kMegabyte));
  spool->set_quotas({{"acme", 3 * kMegabyte}});
  EXPECT_THAT(submit_file("acme", 0, kMegabyte + 1), StartsWith("no_space: the spool quota"));
  EXPECT_THAT(describe_result(writer->append_zeros(kMegabyte + 1)), StartsWith("no_space"));
  EXPECT_THAT(describe_result(writer->commit_file({kKey, "name"}, {})), StartsWith("no_space"));
  writer.reset();
  EXPECT_THAT(list_content_directory(), IsEmpty());
  EXPECT_EQ(submit_file("acme", 0, 3 * kMegabyte), "ok");
}

TEST_F(SpoolTest, ReportsARefusalUntilTheFileWouldFit) {
  spool->set_quotas({{"acme", 3 * kMegabyte}});
  auto writer = require_value(spool->create_writer("acme", 2 * kMegabyte));
  const auto get_limit = [&] { return spool->get_usage().tenant_limits.at("acme"); };
  EXPECT_EQ(get_limit().max_bytes, 3 * kMegabyte);
  EXPECT_FALSE(spool->create_writer("acme", 4 * kMegabyte));  // It exceeds the whole quota.
  EXPECT_FALSE(get_limit().is_refusing);
  EXPECT_FALSE(spool->create_writer("acme", 2 * kMegabyte));
  EXPECT_TRUE(spool->create_writer("acme", 1));
  EXPECT_TRUE(get_limit().is_refusing);
  spool->set_quotas({{"acme", 4 * kMegabyte}});
  EXPECT_FALSE(get_limit().is_refusing);
  EXPECT_FALSE(spool->create_writer("acme", 3 * kMegabyte));
  writer.reset();
  EXPECT_THAT(spool->get_usage().tenant_limits, IsEmpty());
}

TEST_F(SpoolTest, RefusesContentOfAnotherSizeThanDeclared) {
  EXPECT_THAT(describe_result(require_value(spool->create_writer("acme", 5))->append_bytes(Bytes(6))),
              HasSubstr("exceeds the declared 5 bytes"));
  EXPECT_THAT(describe_result(require_value(spool->create_writer("acme", 5))->commit_file({kKey, "name"}, {})),
              HasSubstr("ended after 0 of the declared 5 bytes"));
  EXPECT_EQ(spool->get_usage().file_count, 0U);
}

TEST(PosixSpoolTest, UnlinksALargeFileAtOnceAndClosesItInReclaimSpace) {
  const TemporaryDirectory directory;
  const auto spool = require_value(
      Spool::open(get_posix_file_system(), {.directory = directory.get_path(), .capacity_bytes = 1000 * kMegabyte}));
  const std::string content_directory = std::filesystem::canonical(get_spool_content_directory(directory.get_path()));
  const auto count_open_content_files = [&] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code ignored_error;
      return std::filesystem::read_symlink(entry, ignored_error).string().starts_with(content_directory);
    });
  };
  auto writer = require_value(spool->create_writer(kKey.tenant, kMinDeferredReclaimBytes));
  require_value(writer->append_zeros(kMinDeferredReclaimBytes));
  require_value(writer->commit_file({kKey, "large.tif"}, generate_content(1, 100)));
  writer.reset();

  require_value(set_spool_state(*spool, kKey, SpoolState::Acknowledged));
  EXPECT_TRUE(std::filesystem::is_empty(content_directory));
  EXPECT_EQ(spool->get_usage().used_bytes, 0U);
  EXPECT_EQ(count_open_content_files(), 1);
  spool->reclaim_space();
  EXPECT_EQ(count_open_content_files(), 0);
}

TEST_F(SpoolTest, RefusesBeforeTheBodyWhenTheVolumeIsFull) {
  disk.set_faults({.is_full = true});
  EXPECT_THAT(describe_result(spool->create_writer("acme", 1)), StartsWith("no_space: the spool's volume is full"));
}

TEST_F(SpoolTest, UnwrittenBytesOfAnUploadAreReservedOnTheVolume) {
  settings.capacity_bytes = UINT64_MAX;
  require_value(restart_process());
  const std::uint64_t size = require_value(process->get_available_bytes(settings.directory)) / 2;
  auto writer = require_value(spool->create_writer("acme", size));
  EXPECT_THAT(describe_result(spool->create_writer("other", size)), HasSubstr("volume is full"));
  writer.reset();
  EXPECT_EQ(describe_result(spool->create_writer("other", size)), "ok");
}

TEST_F(SpoolTest, OverwriteOnAFullCopyOnWriteVolumeUsesTheReserve) {
  settings.reserve_file_bytes = 128 << 10;
  require_value(restart_process());
  require_value(spool_file(*spool, kKey, generate_content(1, kMegabyte)));
  process->set_operation_hook(
      [is_full = true](std::string_view operation, const std::string& path) mutable -> Result<> {
        if (path.ends_with("/reserve")) is_full = false;
        if (is_full && operation == "write") return make_error(ErrorCode::NoSpace, "no block is free");
        return {};
      });
  EXPECT_EQ(describe_result(set_spool_state(*spool, kKey, SpoolState::Cancelling)), "ok");
  EXPECT_THAT(read_file(settings.directory + "/reserve"), SizeIs(settings.reserve_file_bytes));
}

TEST_F(SpoolTest, MemoryLimitBoundsUploadsRecordsAndTheHistory) {
  settings.memory_limit_bytes = 9 << 20;
  require_value(restart_process());
  auto writer = require_value(spool->create_writer("acme", 2 * kMegabyte));
  EXPECT_THAT(describe_result(spool->create_writer("acme", 2 * kMegabyte)), HasSubstr("memory"));
  writer.reset();
  int file_count = 0;
  while (file_count < 3000 && submit_file("acme", file_count, 0) == "ok") ++file_count;
  EXPECT_GT(file_count, 1500);
  require_value(restart_process());
  EXPECT_THAT(submit_file("acme", file_count, 0), HasSubstr("memory"));
  EXPECT_EQ(submit_file("other", 0, 0), "ok");
  for (int index = 0; index < file_count; ++index)
    require_value(set_spool_state(*spool, {"acme", std::to_string(index)}, SpoolState::Acknowledged));
  EXPECT_LT(require_value(spool->list_records({.limit = 3000})).size(), file_count / 2);
  EXPECT_EQ(submit_file("acme", file_count, 0), "ok");
}

TEST_F(SpoolTest, BoundsTheFileCountAndTheHistory) {
  settings.max_file_count = 10;
  settings.max_final_record_count = 3;
  require_value(restart_process());
  for (int index = 0; index < 9; ++index) EXPECT_EQ(submit_file("acme", index, 0), "ok");
  EXPECT_THAT(submit_file("acme", 9, 0), HasSubstr("limit of 9 files"));
  EXPECT_EQ(submit_file("other", 0, 0), "ok");
  for (const char* file_id : {"8", "7", "2", "1", "0"}) {
    require_value(set_spool_state(*spool, {"acme", file_id}, SpoolState::Acknowledged));
  }
  const auto list_file_ids = [&](SpoolQuery query) {
    std::string file_ids;
    for (query.limit = 2;;) {
      const auto page = require_value(spool->list_records(query));
      if (page.empty()) return file_ids;
      for (const SpoolRecord& record : page) file_ids += record.key.file_id;
      query.after_sequence = page.back().handle.sequence;
    }
  };
  EXPECT_EQ(list_file_ids({}), "01234560");
  EXPECT_EQ(list_file_ids({.tenant = "acme", .states = {SpoolState::Active}}), "3456");
}

TEST_F(SpoolTest, HoldsATerabyteFileWithoutPayload) {
  constexpr std::uint64_t kSize = 1'000'000'000'000;
  settings.capacity_bytes = kSize;
  require_value(restart_process());
  spool->set_quotas({{"acme", kSize}});
  const auto writer = require_value(spool->create_writer("acme", kSize));
  require_value(writer->append_zeros(kSize));
  require_value(writer->commit_file({kKey, "name"}, {}));
  EXPECT_EQ(require_value(spool->find_record(kKey))->size, kSize);
}

TEST_F(SpoolTest, RefusesASecondProcess) {
  EXPECT_THAT(describe_result(Spool::open(*disk.mount_file_system(), settings)), StartsWith("conflict"));
}

TEST_F(SpoolTest, KeepsTheContentIfTheFormatIsNewer) {
  EXPECT_EQ(submit_file("acme", 0, kMegabyte), "ok");
  write_file("/state/spool/format-3.id-0000000000000001", {});
  EXPECT_THAT(describe_result(restart_process()), HasSubstr("spool format version 3, expected 2"));
  EXPECT_THAT(list_content_files(), SizeIs(1));
}

TEST(SpoolThreadTest, ConcurrentCommitsOfOneKeyHaveOneWinner) {
  const TemporaryDirectory directory;
  const auto spool = require_value(Spool::open(get_posix_file_system(), {.directory = directory.get_path()}));
  constexpr int kFileCount = 40;
  std::atomic<int> winner_count = 0;
  std::vector<std::jthread> threads;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    threads.emplace_back([&, seed] {
      for (int index = 0; index < kFileCount; ++index) {
        const Bytes content = generate_content(seed, index * 2'000);
        const SpoolCommit commit = require_value(spool_file(*spool, {"acme", std::to_string(index)}, content));
        if (!commit.is_new) continue;
        ++winner_count;
        EXPECT_EQ(read_spooled_content(*spool, commit.record), content);
        require_value(set_spool_state(*spool, commit.record.key, SpoolState::Acknowledged));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(winner_count, kFileCount);
  EXPECT_EQ(spool->get_usage().file_count, 0U);
}

enum class SpoolFault : std::uint8_t { Error, Kill, PowerLoss };

/// Accepts and acknowledges files under faults, and compares the spool with what its caller was told.
class SpoolFaultRun : public SpoolFixture {
 public:
  /// Every second file is stored inline.
  explicit SpoolFaultRun(std::uint64_t seed, std::uint64_t inline_bytes = 5'000) : SpoolFixture(seed) {
    settings.max_inline_bytes = inline_bytes;
  }

  /// Starts a process with a fault at its operation `fault_index`. Returns false if it finished before that.
  bool run_process(SpoolFault fault, std::uint64_t fault_index) {
    operation_count_ = 0;
    const auto hook = [=, this](std::string_view, const std::string&) -> Result<> {
      if (operation_count_++ != fault_index) return {};
      if (fault == SpoolFault::Kill) process->kill_process();
      if (fault == SpoolFault::PowerLoss) disk.lose_power();
      return make_error(ErrorCode::Io, "injected");
    };
    if (restart_process(hook)) {
      // The client retries every earlier file, and submits some more.
      files_.resize(files_.size() + added_file_count);
      for (std::size_t index = 0; index < files_.size(); ++index) {
        files_[index].is_accepted |= spool_file(*spool, get_key(index), get_content(index)).has_value();
        if (index % 3 == 1 && files_[index].is_accepted)
          files_[index].is_cancelling |= set_spool_state(*spool, get_key(index), SpoolState::Cancelling).has_value();
        if (index % 3 != 0 || !files_[index].is_accepted) continue;
        files_[index].has_receipt = true;
        files_[index].is_acknowledged |= set_spool_state(*spool, get_key(index), SpoolState::Acknowledged).has_value();
      }
      if (should_close_spool) spool.reset();
    }
    return operation_count_ > fault_index;
  }

  /// Returns "ok" or the first violation after a power loss and a restart.
  std::string check_promises() {
    disk.lose_power();
    if (const Result<> result = restart_process(); !result) return describe_result(result);
    if (spool->has_faults()) return spool->list_faults().front();
    std::set<std::string> expected_names;
    for (std::size_t index = 0; index < files_.size(); ++index) {
      const auto record = require_value(spool->find_record(get_key(index)));
      if (!record && files_[index].is_accepted) return fmt::format("accepted file {} is lost", index);
      if (!record) continue;
      const bool is_deleted = is_final(record->status.state);
      if (is_deleted && !files_[index].has_receipt) return fmt::format("file {} is deleted without a receipt", index);
      if (is_deleted) continue;
      if (files_[index].is_acknowledged) return fmt::format("the acknowledgement of file {} is lost", index);
      if (read_spooled_content(*spool, *record) != get_content(index)) return fmt::format("file {} is damaged", index);
      if (files_[index].is_cancelling && record->status.state != SpoolState::Cancelling)
        return fmt::format("the cancellation of file {} is lost", index);
      expected_names.insert(format_spool_name(record->handle.pack, kPackSuffix));
      if (record->handle.content_file != 0) expected_names.insert(format_spool_name(record->handle.content_file));
    }
    return std::ranges::equal(list_content_directory(), expected_names) ? "ok" : "an orphan remains";
  }

  bool should_close_spool = false;
  std::size_t added_file_count = 3;

 private:
  struct FileHistory {
    bool is_accepted = false;
    bool has_receipt = false;
    bool is_acknowledged = false;
    bool is_cancelling = false;
  };

  static FileKey get_key(std::size_t index) { return {"acme", std::to_string(index)}; }
  [[nodiscard]] Bytes get_content(std::size_t index) const {
    return generate_content(index, settings.max_inline_bytes + (index % 2 == 0 ? 15'000 : 0));
  }

  std::vector<FileHistory> files_;
  std::uint64_t operation_count_ = 0;
};

TEST(SpoolFaultTest, KeepsItsPromisesWithAFaultAtEveryOperation) {
  for (std::uint64_t variant = 0; variant < 12; ++variant) {
    bool has_failed = true;
    for (std::uint64_t fault_index = 0; has_failed; ++fault_index) {
      SpoolFaultRun run(derive_seed(variant, fault_index));
      run.should_close_spool = variant % 2 == 0;
      has_failed = run.run_process(static_cast<SpoolFault>(variant % 3), fault_index);
      ASSERT_EQ(run.check_promises(), "ok") << "variant " << variant << ", operation " << fault_index;
    }
  }
}

TEST(SpoolFaultTest, KeepsItsPromisesWithFaultsDuringRecovery) {
  for (std::uint64_t seed = 0; seed < get_seed_count(1000); ++seed) {
    Random random(seed);
    SpoolFaultRun run(random());
    for (int process_index = 0; process_index < 4; ++process_index) {
      run.disk.set_faults({.write_failure_probability = seed % 3 == 0 ? 0.005 : 0,
                           .sync_failure_probability = seed % 2 == 0 ? 0.05 : 0});
      run.should_close_spool = random.draw_below(2) == 0;
      const auto fault = static_cast<SpoolFault>(random.draw_below(3));
      run.run_process(fault, random.draw_below(250));
    }
    run.disk.set_faults({});
    ASSERT_EQ(run.check_promises(), "ok") << "seed " << seed;
  }
}

TEST(SpoolFaultTest, KeepsItsPromisesWhileEachSmallFileStartsAPack) {
  for (std::uint64_t seed = 0; seed < get_seed_count(30); ++seed) {
    Random random(seed);
    SpoolFaultRun run(random(), /*inline_bytes=*/2 * kMegabyte);
    run.settings.capacity_bytes = 100 * kMegabyte;
    run.added_file_count = 8;
    run.disk.set_faults({.sync_failure_probability = 0.08});
    for (const SpoolFault fault : {SpoolFault::Kill, SpoolFault::Error, SpoolFault::PowerLoss}) {
      run.run_process(fault, random.draw_below(300));
    }
    run.disk.set_faults({});
    ASSERT_EQ(run.check_promises(), "ok") << "seed " << seed;
  }
}

TEST(SpoolFaultTest, CheckDetectsADiskThatIgnoresSync) {
  SpoolFaultRun run(1);
  run.disk.set_faults({.ignores_sync = true});
  run.run_process(SpoolFault::Kill, UINT64_MAX);
  EXPECT_NE(run.check_promises(), "ok");
}

}  // namespace
}  // namespace crossflow
