// A client may delete its copy after any successful submission, so a repeated file ID must not succeed from history.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

Result<AcceptedFile> submit_with_metadata(TransferNetwork& network, const TestFile& file, FileMetadata metadata) {
  TestContentReader contents(file.seed, file.size);
  const SubmitRequest request{
      .tenant = file.tenant, .file_id = file.file_id, .name = file.name, .metadata = std::move(metadata)};
  TransferNetwork::Source& source = network.sources[file.source_index];
  ASSIGN_OR_RETURN(AcceptedFile accepted, source.intake->accept_file(request, contents, [] { return WallTime(); }));
  source.sender->handle_accepted(accepted, network.now);
  return accepted;
}

TEST(RepeatedIdTest, ReleasedFileIsAcknowledgedByTheGroundWithoutBeingSentAgain) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  ASSERT_TRUE(network.deliver_file(file));
  const std::uint64_t sent_symbols = network.sent_symbols;
  network.reply_filter = [](Bytes&) { return false; };
  EXPECT_EQ(network.run_until_final(network.submit_file(file), 5s), TransferState::Queued);
  network.reply_filter = nullptr;
  network.restart_source();
  EXPECT_EQ(network.get_status(file).state, TransferState::Queued);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.sent_symbols, sent_symbols);
  EXPECT_EQ(network.release_counts[file.file_id], 1);
}

TEST(RepeatedIdTest, FileThatARestoredStoreLacksIsReleasedAgain) {
  for (const std::uint64_t size : {1000, 1'000'000}) {
    TransferNetwork network;
    const SimulatedDisk backup = network.store_disk.take_snapshot();
    SimulatedDisk catalog_backup = network.catalog.take_snapshot();
    const TestFile file = network.submit_file({.size = size});
    ASSERT_TRUE(network.deliver_file(file));
    network.store_disk = backup;
    network.catalog.restore_snapshot(std::move(catalog_backup));
    network.restart_all_grounds();
    EXPECT_TRUE(network.deliver_file(network.submit_file(file)));
  }
}

// Expected to fail: the ground node repeats the receipt from its cache until a check of the store finds the restore.
TEST(RepeatedIdTest, RepeatedReceiptConcernsNoFileThatARestoreHasRemoved) {
  TransferNetwork network({.ground_count = 1});
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile file = network.submit_file({.size = 1000});
  network.run_for(1s);
  ASSERT_TRUE(network.is_visible(file));
  network.remove_release(file);
  ASSERT_TRUE(remove_tree(*network.store_disk.mount_observer(), "store/.crossflow/journal"));
  network.reply_filter = nullptr;
  const bool is_acknowledged = network.run_until_final(file) == TransferState::Acknowledged;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!is_acknowledged || network.is_visible(file)), "is_acknowledged");
}

TEST(RepeatedIdTest, SubmissionAtAnyMomentOfATransferIsNeverStranded) {
  for (int step_count = 0; step_count < 40; ++step_count) {
    TransferNetwork network({.max_job_delay = 50ms});
    const TestFile file = network.submit_file({.size = 1000});
    // Also between the commit of the receipt and its report to the sender.
    for (int step = 0; step < step_count; ++step) network.run_step();
    network.sources[0].executor->advance_job(network.now += 50ms);
    ASSERT_TRUE(network.deliver_file(network.submit_file(file)));
    network.run_for(2s);
    EXPECT_EQ(network.sources[0].spool->get_usage().file_count, 0) << step_count;
  }
}

TEST(RepeatedIdTest, OtherNameOrMetadataIsAConflictBeforeAndAfterTheReceipt) {
  TransferNetwork network;
  const TestFile file = network.submit_file({.size = 1000});
  for (int count = 0; count < 2; ++count) {
    const Error error = network.try_submit_file({.size = 1000, .name = "other.raw"}).error();
    EXPECT_EQ(error.code, ErrorCode::Conflict);
    EXPECT_THAT(error.message, HasSubstr("the name 'image.raw'"));
    EXPECT_THAT(submit_with_metadata(network, file, {{"orbit", "2"}}).error().message, HasSubstr("other metadata"));
    ASSERT_TRUE(network.deliver_file(file));
  }
}

TEST(RepeatedIdTest, RetryFailsIfTheSpooledCopyIsDamaged) {
  TransferNetwork network;
  const std::uint64_t content_file = network.try_submit_file({}).value().record.handle.content_file;
  ASSERT_TRUE(network.sources[0].disk.flip_bit(fmt::format("spool/content/{:016x}", content_file)));
  EXPECT_THAT(network.try_submit_file({}).error().message, HasSubstr("keep yours"));
}

TEST(RepeatedIdTest, RetryReadsTheSpooledCopyWhileItReadsTheBody) {
  TransferNetwork network;
  const TestFile file = network.submit_file({.size = 4'000'000});
  TestContentReader contents(file.seed, file.size);
  std::uint64_t first_read_offset = UINT64_MAX;
  network.sources[0].file_system->set_operation_hook([&](std::string_view operation, const std::string&) {
    if (operation == "read") first_read_offset = std::min(first_read_offset, contents.get_offset());
    return Result<>();
  });
  const SubmitRequest request{file.tenant, file.file_id, file.name, file.priority, file.size};
  EXPECT_TRUE(network.sources[0].intake->accept_file(request, contents, [] { return WallTime(); }));
  EXPECT_LT(first_read_offset, file.size / 4);
  network.sources[0].file_system->set_operation_hook({});
}

TEST(RepeatedIdTest, ChangedSegmentSizeIsNoConflictBeforeOrAfterTheReceipt) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  for (int count = 0; count < 2; ++count) {
    network.settings.intake.min_segment_bytes *= 2;
    network.restart_source();
    ASSERT_TRUE(network.deliver_file(network.submit_file(file)));
  }
}

TEST(RepeatedIdTest, OtherSegmentSizeIsNoConflictWithoutARecord) {
  for (const std::uint64_t size : {0, 1000, 400'000, 3'000'000}) {
    for (const bool is_cancelled : {false, true}) {
      TransferNetwork network({.source_count = 2});
      ASSERT_TRUE(network.deliver_file(network.submit_file({.size = size, .source_index = 1})));
      network.settings.intake.min_segment_bytes *= 2;
      network.restart_source();
      const TestFile file = network.submit_file({.size = size});
      if (is_cancelled) network.get_sender().cancel_transfer(file.get_key(), [](const auto&) {}, network.now);
      EXPECT_TRUE(network.deliver_file(file)) << size << ", " << is_cancelled;
      EXPECT_EQ(network.release_counts[file.file_id], 1);
    }
  }
}

TEST(RepeatedIdTest, OtherSegmentSizeReleasesAFileThatWasNeverPublished) {
  TransferNetwork network({.source_count = 2});
  const std::unique_ptr<FileSystem> file_system = network.store_disk.mount_observer();
  network.run_for(1s);
  ASSERT_TRUE(file_system->open_file("store/alpha", OpenMode::CreateExclusive));  // Makes the publication fail.
  network.submit_file({.source_index = 1});
  ASSERT_TRUE(network.run_until([&] { return network.sum_counter(&ReceiverCounters::store_errors) > 0; }));
  network.sources[1].sender->pause_transfer(TestFile{}.get_key(), [](const auto&) {}, network.now);
  network.run_for(20s);
  ASSERT_TRUE(remove_tree(*file_system, "store/.crossflow/staging"));
  ASSERT_TRUE(file_system->remove_path("store/alpha"));
  network.settings.intake.min_segment_bytes *= 2;
  network.restart_source();
  EXPECT_TRUE(network.deliver_file(network.submit_file()));
  EXPECT_EQ(network.release_counts["file"], 1);
}

TEST(RepeatedIdTest, OtherSegmentSizeHidesNoOtherDifference) {
  const std::tuple<TestFile, std::string, TransferState> cases[] = {
      {{}, "1", TransferState::Acknowledged},
      {{}, "2", TransferState::Conflict},
      {{.seed = 2}, "1", TransferState::Conflict},
      {{.size = 999'999}, "1", TransferState::Conflict},
      {{.name = "other.raw"}, "1", TransferState::Conflict}};
  for (const auto& [file, orbit, expected_state] : cases) {
    TransferNetwork network({.source_count = 2});
    ASSERT_TRUE(submit_with_metadata(network, {.source_index = 1}, {{"orbit", "1"}}));
    ASSERT_TRUE(network.deliver_file({.source_index = 1}));
    network.settings.intake.min_segment_bytes *= 2;
    network.restart_source();
    ASSERT_TRUE(submit_with_metadata(network, file, {{"orbit", orbit}}));
    EXPECT_EQ(network.run_until_final(file), expected_state);
  }
}

TEST(RepeatedIdTest, GroundDecidesForAnAcknowledgedRecordWithoutASegmentSize) {
  for (const bool has_other_metadata : {false, true}) {
    TransferNetwork network({.source_count = 2});
    SpoolRecord record = network.try_submit_file({.size = 0, .source_index = 1}).value().record;
    ASSERT_TRUE(network.deliver_file({.size = 0, .source_index = 1}));
    record.segment_bytes = 0;  // As an earlier version has stored it.
    Spool& spool = *network.sources[0].spool;
    ASSERT_TRUE(spool.create_writer(record.key.tenant, 0).value()->commit_file(record, {}));
    ASSERT_TRUE(spool.update_records({{SpoolUpdate{record.key, {SpoolState::Acknowledged}}}}));
    network.settings.intake.min_segment_bytes *= 2;
    network.restart_source();
    EXPECT_FALSE(network.try_submit_file({.size = 0, .name = "other.raw"}));
    ASSERT_TRUE(
        submit_with_metadata(network, {.size = 0}, has_other_metadata ? FileMetadata{{"orbit", "2"}} : FileMetadata()));
    EXPECT_EQ(network.run_until_final({}), has_other_metadata ? TransferState::Conflict : TransferState::Acknowledged);
  }
}

TEST(RepeatedIdTest, ReplacementIsVisibleAtOnceAndGetsAConcurrentCancellation) {
  for (const bool is_concurrent : {false, true}) {
    TransferNetwork network;
    const TestFile file;
    const std::uint64_t content_file = network.try_submit_file(file).value().record.handle.content_file;
    ASSERT_TRUE(network.sources[0].disk.flip_bit(fmt::format("spool/content/{:016x}", content_file)));
    ASSERT_EQ(network.run_until_final(file), TransferState::Failed);
    ASSERT_TRUE(network.apply_change([&](const auto& callback) {
      if (is_concurrent) network.get_sender().cancel_transfer(file.get_key(), callback, network.now);
      EXPECT_EQ(network.get_status(network.submit_file(file)).state, TransferState::Queued);
      if (!is_concurrent) network.get_sender().cancel_transfer(file.get_key(), callback, network.now);
    }));
    EXPECT_EQ(network.run_until_final(file), TransferState::Cancelled);
  }
}

TEST(RepeatedIdTest, DamagedCopyOfAFileThatIsNotOpenFailsAndIsReplaced) {
  TransferNetwork network;
  const TestFile file;
  const SpoolRecord record = network.try_submit_file(file).value().record;
  ASSERT_TRUE(network.apply_change(
      [&](const auto& callback) { network.get_sender().pause_transfer(file.get_key(), callback, network.now); }));
  network.restart_source();  // Closes the file after its query.
  network.run_for(5s);
  ASSERT_TRUE(network.apply_change([&](const auto& callback) {
    network.get_sender().fail_transfer({file.get_key(), record.handle.sequence, {ErrorCode::Corrupt, "injected"}},
                                       callback, network.now);
  }));
  EXPECT_EQ(network.get_status(file).state, TransferState::Failed);
  EXPECT_EQ(network.get_status(network.submit_file(file)).state, TransferState::Paused);
}

TEST(IntakeTest, AcceptanceEndsTheWaitOfAConcurrentRequestForTheSameFile) {
  TransferNetwork network({.spool = {.directory = "spool", .capacity_bytes = 1'500'000}});
  const TestFile file{.priority = Priority::Urgent};
  TestContentReader contents(file.seed, file.size);
  const auto submit_concurrently = [&] {
    if (contents.get_offset() == file.size) {
      EXPECT_FALSE(network.try_submit_file(file));
    }
    return WallClock{}.to_wall_time(network.now);
  };
  const SubmitRequest request{file.tenant, file.file_id, file.name, file.priority, file.size};
  ASSERT_TRUE(network.sources[0].intake->accept_file(request, contents, submit_concurrently));
  network.submit_file({.file_id = "tile", .size = 100});
}

TEST(IntakeTest, AcceptedTimeFollowsTheLastByte) {
  TransferNetwork network;
  TestContentReader contents(1, 500'000);
  const auto read_clock = [&] { return WallTime(std::chrono::seconds(contents.get_offset())); };
  EXPECT_EQ(
      network.sources[0].intake->accept_file({.tenant = "alpha"}, contents, read_clock).value().status.accepted_time,
      WallTime(500'000s));
}

}  // namespace
}  // namespace crossflow
