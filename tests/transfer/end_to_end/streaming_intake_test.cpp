// Files whose segments leave while the spool is still accepting them.
#include <gmock/gmock.h>

#include "base/wire/protobuf_bytes.hpp"
#include "tests/transfer/transfer_network.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/source/file_upload.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kSegmentBytes = 256 << 10;
constexpr int kSegmentCount = 8;

class StreamingIntakeTest : public testing::Test {
 protected:
  void start_upload() {
    upload_.emplace(network_.sources[0]
                        .intake
                        ->start_upload({file_.tenant, file_.file_id, file_.name, file_.priority, file_.size}, contents_,
                                       WallTime(), /*may_use_threads=*/false)
                        .value());
  }

  void copy_segments(int count) {
    std::vector<UploadSegment> segments;
    while (count-- > 0) ASSERT_TRUE(upload_.value().copy_segment(segments).has_value());
    for (const UploadSegment& segment : segments) network_.get_sender().add_upload_segment(segment, network_.now);
  }

  /// Leaves an upload of which the ground has stored every segment that it can have.
  void stage_segments(int count) {
    start_upload();
    copy_segments(count);
    network_.run_for(10s);
    ASSERT_EQ(network_.sum_counter(&ReceiverCounters::stored_segments), count - 1);
  }

  void accept_upload() {
    network_.get_sender().handle_accepted(upload_.value().accept_file([] { return WallTime(1s); }).value(),
                                          network_.now);
    end_upload();
  }

  void end_upload() {
    network_.get_sender().end_upload(upload_.value().get_id(), network_.now);
    upload_.reset();
  }

  TransferNetwork network_{{.source_count = 2}};
  TestFile file_{.size = kSegmentCount * kSegmentBytes - 1000};
  TestContentReader contents_{file_.seed, file_.size};
  std::optional<FileUpload> upload_;
};

TEST_F(StreamingIntakeTest, ReleasesNothingBeforeTheAcceptanceAndSendsNothingTwice) {
  stage_segments(kSegmentCount);
  EXPECT_FALSE(network_.is_visible(file_));
  EXPECT_FALSE(network_.get_sender().get_status(file_.get_key()));
  accept_upload();
  EXPECT_TRUE(network_.deliver_file(file_, 1s));
  EXPECT_EQ(network_.decoded_bytes[file_.file_id], file_.size);

  // The ledger has the same manifest hash as without streaming.
  file_.source_index = 1;
  EXPECT_TRUE(network_.deliver_file(network_.submit_file(file_)));
  EXPECT_EQ(network_.release_counts[file_.file_id], 1U);
}

TEST_F(StreamingIntakeTest, FileKeepsItsGroundNodeAtItsAcceptance) {
  for (int index = 0; index < 12; ++index) {
    file_.file_id = fmt::format("file{}", index);
    contents_ = {file_.seed, file_.size};
    start_upload();
    copy_segments(4);
    network_.run_for(2s);
    accept_upload();
    ASSERT_TRUE(network_.deliver_file(file_));
    for (const TransferNetwork::Ground& ground : network_.grounds)
      ASSERT_EQ(ground.receiver->get_counters().stored_segments % kSegmentCount, 0U);
  }
}

TEST_F(StreamingIntakeTest, AbortedUploadLeavesItsFileIdUsableAndItsStagingIsCollected) {
  stage_segments(4);
  copy_segments(2);
  end_upload();
  EXPECT_EQ(network_.sources[0].spool->get_usage().used_bytes, 0U);
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({.seed = 2})));
  network_.restart_all_grounds();
  network_.run_for(1s);
  EXPECT_EQ(measure_tree_bytes(network_.store_disk, "store/.crossflow/staging"), 0U);
}

TEST_F(StreamingIntakeTest, AbortIsSentFourTimesAndIsNoCancellation) {
  stage_segments(4);
  int abort_count = 0;
  network_.request_filter = [&](const GroundRequest& request) {
    const auto query = parse_protobuf<status_format::Query>(request.at(0).payload).value();
    abort_count += query.file().is_aborted() && !query.file().is_cancellation();
    return false;
  };
  end_upload();
  network_.run_for(3min);
  EXPECT_EQ(abort_count, 4);
}

TEST_F(StreamingIntakeTest, AbortOutlastsAStoreOutageAtALateContact) {
  for (const Duration outage_duration : {Duration(8s), Duration(5min)}) {
    contents_ = {file_.seed, file_.size};
    start_upload();
    copy_segments(4);
    network_.run_for(10s);
    ASSERT_GT(measure_tree_bytes(network_.store_disk, "store/.crossflow/staging"), 0U);
    network_.get_sender().set_path_available(false, network_.now);
    end_upload();
    network_.run_for(2min);
    for (TransferNetwork::Ground& ground : network_.grounds) {
      ground.store_file_system->set_operation_hook([](std::string_view, const std::string&) -> Result<> {
        return make_error(ErrorCode::Unavailable, "injected");
      });
    }
    network_.get_sender().set_path_available(true, network_.now);
    network_.run_for(outage_duration);
    for (TransferNetwork::Ground& ground : network_.grounds) ground.store_file_system->set_operation_hook(nullptr);
    network_.run_for(3min);
    EXPECT_EQ(measure_tree_bytes(network_.store_disk, "store/.crossflow/staging"), 0U);
    EXPECT_FALSE(network_.get_sender().has_unsent_aborts());
  }
}

TEST_F(StreamingIntakeTest, AbortFreesAStoreThatRefusesWrites) {
  stage_segments(4);
  const std::string full_store = "store";
  const std::string staging_path = full_store + "/.crossflow/staging";
  ASSERT_GE(measure_tree_bytes(network_.store_disk, staging_path), kSegmentBytes);
  for (TransferNetwork::Ground& ground : network_.grounds) {
    ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
      return operation == "write" && path.starts_with(full_store) ? make_error(ErrorCode::NoSpace, "injected")
                                                                  : Result<>();
    });
  }
  // Their writes make each ground node classify the store as down.
  for (int index = 0; index < 20; ++index) network_.submit_file({.file_id = std::to_string(index), .size = 1000});
  network_.run_for(2min);
  end_upload();
  network_.run_for(3min);
  EXPECT_LT(measure_tree_bytes(network_.store_disk, staging_path), kSegmentBytes);
  for (TransferNetwork::Ground& ground : network_.grounds) ground.store_file_system->set_operation_hook(nullptr);
  EXPECT_TRUE(network_.deliver_file(network_.submit_file(file_), 20min));
}

TEST_F(StreamingIntakeTest, FailedCommitThatTakesEffectIsDelivered) {
  stage_segments(4);
  copy_segments(kSegmentCount - 4);
  network_.sources[0].file_system->set_operation_hook([](std::string_view operation, const std::string& path) {
    return operation.starts_with("sync") && path.ends_with("index") ? make_error(ErrorCode::Io, "injected")
                                                                    : Result<>();
  });
  ASSERT_FALSE(upload_.value().accept_file([] { return WallTime(1s); }));
  end_upload();
  network_.run_for(5s);
  network_.restart_source();
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST_F(StreamingIntakeTest, WrongOrMissingChainingValuesDoNotPreventTheRelease) {
  start_upload();
  std::vector<UploadSegment> segments;
  while (upload_.value().copy_segment(segments).value()) {
  }
  segments.at(2).chaining_value.value()[0] ^= 1;
  segments.back().chaining_value.reset();
  for (const UploadSegment& segment : segments) network_.get_sender().add_upload_segment(segment, network_.now);
  network_.run_for(10s);
  accept_upload();
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.decoded_bytes[file_.file_id], file_.size);
}

TEST_F(StreamingIntakeTest, PowerLossDuringTheUploadLeavesItsFileIdUsable) {
  stage_segments(kSegmentCount);
  network_.sources[0].disk.lose_power();
  upload_.reset();
  network_.restart_source();
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({.size = file_.size, .seed = 2})));
  EXPECT_EQ(measure_tree_bytes(network_.sources[0].disk, "spool/content"), 0U);
}

TEST_F(StreamingIntakeTest, RestartsAfterTheAcceptanceKeepTheEarlySegments) {
  stage_segments(5);
  accept_upload();
  network_.restart_source();
  network_.restart_all_grounds();
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.decoded_bytes[file_.file_id], file_.size);
}

TEST_F(StreamingIntakeTest, SurvivesTheLossOfTheGroundNodesDuringTheUpload) {
  stage_segments(3);
  copy_segments(3);
  network_.run_for(350ms);
  network_.restart_all_grounds();
  network_.run_for(30s);
  accept_upload();
  EXPECT_TRUE(network_.deliver_file(file_, 2s));
}

TEST_F(StreamingIntakeTest, StalledUploadDelaysNoOtherFile) {
  stage_segments(3);
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({.file_id = "other", .size = file_.size + 1}), 3s));
}

TEST_F(StreamingIntakeTest, StopsEarlyIfTheGroundHasAnotherFileWithItsId) {
  ASSERT_TRUE(network_.deliver_file(network_.submit_file({.size = 0, .source_index = 1})));
  start_upload();
  copy_segments(2);
  network_.run_for(10s);
  copy_segments(kSegmentCount - 2);
  accept_upload();
  EXPECT_EQ(network_.run_until_final(file_), TransferState::Conflict);
  EXPECT_EQ(network_.decoded_bytes[file_.file_id], kSegmentBytes);
}

TEST_F(StreamingIntakeTest, YieldsToAConcurrentSubmissionOfTheSameFile) {
  stage_segments(3);
  network_.submit_file(file_);
  accept_upload();
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.get_sender().get_counters().accepted_files, 1U);
}

TEST_F(StreamingIntakeTest, CancellationRemovesTheEarlySegments) {
  stage_segments(3);
  accept_upload();
  ASSERT_TRUE(network_.cancel_file(file_));
  EXPECT_EQ(network_.run_until_final(file_), TransferState::Cancelled);
  EXPECT_EQ(measure_tree_bytes(network_.store_disk, "store/.crossflow/staging"), 0U);
}

TEST(ContentCopierTest, ThreadsChangeNoHash) {
  const auto compute_manifest = [](std::uint64_t size, bool may_use_threads) {
    TestContentReader contents(1, size);
    const auto copier = make_hashing_copier({contents, size, 4'500'000, nullptr, may_use_threads});
    while (copier->copy_segment().value()) {
    }
    return copier->get_manifest();
  };
  for (const std::uint64_t size : {9'000'000, 9'000'001}) {
    const Manifest manifest = compute_manifest(size, true);
    EXPECT_EQ(manifest, compute_manifest(size, false));
    EXPECT_THAT(manifest.segment_hashes, testing::SizeIs(manifest.segmentation.get_segment_count()));
  }
}

}  // namespace
}  // namespace crossflow
