#include "releases/delivery_loop.hpp"

#include <gmock/gmock.h>

#include "storage/naming/product_metadata.hpp"
#include "storage/rollback_detection/guarded_store.hpp"
#include "storage/store_backends/open_store.hpp"
#include "testbed/fault_trials/simulated_tenant.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/storage/test_support.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A store with one release.
class DeliveryLoopTest : public testing::Test {
 protected:
  DeliveryLoopTest() {
    ground_.set_known_stores({}, /*is_urgent=*/true, kStartTime);
    require_value(SampleFile({"imaging", "scene"}, 1, 10).deliver_file(ground_));
    store_ = require_value(open_directory_store(*file_system_, "store", {.is_read_only = true}));
  }

  DeliveryLoop make_loop(Destination& destination, std::optional<Duration> content_retention = std::nullopt) {
    const auto open_feed = [this](std::string_view cursor, bool /*reads_whole_log*/) {
      std::vector<std::unique_ptr<StoreBackend>> backends;
      backends.push_back(require_value(open_directory_backend(*file_system_, "store", {.is_read_only = true})));
      return ReleaseFeed::open(std::move(backends), {.tenant = "imaging"}, cursor);
    };
    return {
        {"imaging", *store_, *records_, [this] { return check_result_; }, &destination},
        {.open_feed = open_feed,
         .report_delivery = [](const auto&, const auto&) {},
         .report_product = [this](const auto&, std::string_view state) { product_states_.emplace_back(state); },
         .report_failure = [this](const auto&, const Error& error) { EXPECT_TRUE(expects_failures_) << error.message; },
         .thread_count = 1,
         .content_retention = content_retention}};
  }

  /// Runs steps until none is due, also after an error.
  static void run_loop(DeliveryLoop& loop, Duration uptime, Duration release_age) {
    for (int step = 0; loop.run_step(TimePoint(uptime), kStartTime + release_age) != false; ++step) ASSERT_LT(step, 20);
  }

  std::vector<std::string> list_records() { return require_value(records_->list_entries("deliveries/imaging")); }

  SimulatedDisk disk_{1};
  const std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
  const std::unique_ptr<StoreBackend> records_ =
      require_value(open_directory_backend(*file_system_, "store", {.seed = 2}));
  GuardedStore ground_{make_directory_location(*file_system_, "store"), {}, {.seed = 1}, /*node=*/0};
  std::unique_ptr<DeliveryStore> store_;
  std::vector<std::string> product_states_;
  bool expects_failures_ = false;
  Result<> check_result_;
  TrialResult result_;
  SimulatedTenant tenant_{result_, [] { return Result<>(); }};
};

TEST_F(DeliveryLoopTest, RecordExpiresIfTheRemovalFailsAndTheClockThenStepsBack) {
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(loop, 0min, 0h);
  EXPECT_THAT(list_records(), ElementsAre("scene.finished"));
  file_system_->set_operation_hook([](std::string_view /*operation*/, const std::string& path) {
    return path.ends_with("staging/imaging") || path.find(".removed-") != std::string::npos
               ? make_error(ErrorCode::Io, "injected error")
               : Result<>();
  });
  run_loop(loop, 1min, 200h);
  file_system_->set_operation_hook({});
  ASSERT_EQ(file_system_->has_path("store/imaging/scene"), true);
  run_loop(loop, 3min, 2h);
  EXPECT_EQ(file_system_->has_path("store/imaging/scene"), false);
  run_loop(loop, 5min, 200h);
  EXPECT_THAT(list_records(), IsEmpty());
}

TEST_F(DeliveryLoopTest, RecordExpiresIfTheContentRetentionIsSetLater) {
  DeliveryLoop first_loop = make_loop(tenant_);
  run_loop(first_loop, 0min, 200h);
  EXPECT_THAT(list_records(), ElementsAre("scene.finished"));
  DeliveryLoop second_loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(second_loop, 0min, 200h);
  EXPECT_THAT(list_records(), IsEmpty());
}

TEST_F(DeliveryLoopTest, CursorThatReachesAnotherStoreIsSavedAgain) {
  DeliveryLoop loop = make_loop(tenant_);
  file_system_->set_operation_hook([&](std::string_view /*operation*/, const std::string& path) {
    if (path.ends_with("delivery-cursors/imaging") && !list_records().empty())
      check_result_ = make_error(ErrorCode::Conflict, "another store");
    return Result<>();
  });
  EXPECT_FALSE(loop.run_step(TimePoint(), kStartTime));
  file_system_->set_operation_hook({});
  require_value(records_->remove_record("delivery-cursors/imaging"));
  check_result_ = {};
  run_loop(loop, 2min, 0h);
  EXPECT_EQ(records_->has_entry("delivery-cursors/imaging"), true);
}

TEST_F(DeliveryLoopTest, ProductOutlastsAMemberWhoseLastStepFails) {
  for (const char* file_id : {"first", "second"}) {
    SampleFile file({"imaging", file_id}, file_id[0], 10);
    file.release.metadata = {{kProductIdKey, "product"}, {kProductFileCountKey, "2"}};
    require_value(file.deliver_file(ground_));
  }
  expects_failures_ = true;
  file_system_->set_operation_hook([](std::string_view operation, const std::string& path) {
    const bool fails = operation == "rename" && path.ends_with("second.finished");
    return fails ? make_error(ErrorCode::Io, "injected error") : Result<>();
  });
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(loop, 0min, 200h);
  file_system_->set_operation_hook({});
  run_loop(loop, 2min, 200h);
  EXPECT_THAT(product_states_, ElementsAre("completed"));
  EXPECT_THAT(list_records(), IsEmpty());
}

TEST_F(DeliveryLoopTest, PausedProcessDoesNotRepeatADeliveryThatAnotherHasFinished) {
  int call_count = 0;
  SimulatedTenant tenant(result_, [&] {
    if (++call_count == 1) {
      DeliveryLoop other_loop = make_loop(tenant);
      run_loop(other_loop, 0min, 0h);
      EXPECT_THAT(list_records(), ElementsAre("scene.finished"));
    }
    return Result<>();
  });
  DeliveryLoop loop = make_loop(tenant);
  run_loop(loop, 0min, 0h);
  tenant.finish_checks();
  EXPECT_TRUE(result_.violations.empty()) << result_.violations.front().message;
  EXPECT_THAT(list_records(), ElementsAre("scene.finished"));
}

TEST_F(DeliveryLoopTest, PausedProcessDoesNotRepeatADeliveryThatAnotherHasPurged) {
  int call_count = 0;
  SimulatedTenant tenant(result_, [&] {
    if (++call_count == 2) {  // The content is open.
      DeliveryLoop other_loop = make_loop(tenant, /*content_retention=*/1h);
      run_loop(other_loop, 0min, 200h);
      EXPECT_THAT(list_records(), IsEmpty());
    }
    return Result<>();
  });
  DeliveryLoop loop = make_loop(tenant);
  run_loop(loop, 0min, 0h);
  tenant.finish_checks();
  EXPECT_TRUE(result_.violations.empty()) << result_.violations.front().message;
  EXPECT_EQ(records_->has_entry("delivery-retries/imaging/scene"), false);
}

TEST_F(DeliveryLoopTest, ProcessThatLosesTheCopyRecordDiscardsItsOwnCopy) {
  int call_count = 0;
  SimulatedTenant tenant(result_, [&] {
    // The other process removes the staging record, but does not see this copy.
    if (++call_count == 3) {
      require_value(records_->remove_record("deliveries/imaging/scene.staging"));
      DeliveryLoop other_loop = make_loop(tenant);
      run_loop(other_loop, 0min, 0h);
    }
    return Result<>();
  });
  DeliveryLoop loop = make_loop(tenant);
  run_loop(loop, 0min, 0h);
  tenant.finish_checks();
  EXPECT_TRUE(result_.violations.empty()) << result_.violations.front().message;
}

}  // namespace
}  // namespace crossflow
