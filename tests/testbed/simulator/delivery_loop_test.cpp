#include "ground/releases/delivery_loop.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/naming/product_metadata.hpp"
#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/product_events.hpp"
#include "testbed/fault_trials/simulated_tenant.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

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
    const auto open_feed = [this](std::string_view cursor, bool reads_whole_log) {
      std::vector<std::unique_ptr<StoreBackend>> backends;
      for (const std::string& path : store_paths_)
        backends.push_back(require_value(open_directory_backend(*file_system_, path, {.is_read_only = true})));
      auto feed = ReleaseFeed::open(std::move(backends),
                                    {.tenant = "imaging", .tolerates_failed_stores = store_paths_.size() > 1}, cursor);
      if (feed && checks_log_ends_ && !reads_whole_log) feed->enable_log_end_checks();
      return feed;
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

  void release_file(DeliveryStore& ground, const std::string& file_id, Duration time,
                    const std::string& product_id = {}, const std::string& replaced_id = {}) {
    SampleFile file({"imaging", file_id}, ++file_count_, 10);
    file.release.release_time = kStartTime + time;
    if (!product_id.empty()) file.release.metadata = {{kProductIdKey, product_id}, {kProductFileCountKey, "2"}};
    if (!replaced_id.empty()) file.release.metadata["crossflow.replaces"] = replaced_id;
    require_value(file.deliver_file(ground));
  }

  bool is_stored(const std::string& file_id) { return file_system_->has_path("store/imaging/" + file_id) == true; }

  std::vector<std::string> list_records() { return require_value(records_->list_entries("deliveries/imaging")); }

  SimulatedDisk disk_{1};
  const std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
  const std::unique_ptr<StoreBackend> records_ =
      require_value(open_directory_backend(*file_system_, "store", {.seed = 2}));
  GuardedStore ground_{make_directory_location(*file_system_, "store"), {}, {.seed = 1}, /*node=*/0};
  std::unique_ptr<DeliveryStore> store_;
  std::vector<std::string> product_states_;
  std::vector<std::string> store_paths_{"store"};
  bool checks_log_ends_ = false;
  int file_count_ = 1;
  bool expects_failures_ = false;
  Result<> check_result_;
  TrialResult result_;
  bool is_tenant_down_ = false;
  SimulatedTenant tenant_{
      result_, [this] { return is_tenant_down_ ? make_error(ErrorCode::Io, "the tenant is down") : Result<>(); }};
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
      // The event makes the tenant take the file, which it identifies by its content.
      const std::string content(as_string_view(SampleFile({"imaging", "scene"}, 1, 10).content));
      require_value(tenant.receive_event("file.delivered", "imaging/" + content, kStartTime, ""));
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

/// Refuses the first copy, and calls `interrupt` before the first refusal returns.
class RefusingTenant : public Destination {
 public:
  RefusingTenant(Destination& tenant, std::function<void()> interrupt)
      : tenant_(tenant), interrupt_(std::move(interrupt)) {}

  [[nodiscard]] std::string get_location() const override { return tenant_.get_location(); }
  Result<bool> has_path(const std::string& path) override { return tenant_.has_path(path); }
  Result<bool> has_content(const std::string& /*path*/, const ReleaseInfo& /*release*/) override { return false; }
  Result<std::string> start_copy(const std::string& path, const std::string& tag) override {
    return tenant_.start_copy(path, tag);
  }
  Result<std::string> stage_copy(const std::string& path, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override {
    return tenant_.stage_copy(path, handle, content, release);
  }
  Result<> discard_copy(const std::string& path, const std::string& handle) override {
    return tenant_.discard_copy(path, handle);
  }
  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override {
    if (!refused_handle_) {
      refused_handle_ = handle;
      interrupt_();
    }
    if (handle == refused_handle_) return CopyOutcome::Refused;
    published_handles.insert(handle);
    RETURN_IF_ERROR(tenant_.publish_copy(path, handle));
    return make_error(ErrorCode::Unavailable, "the reply is lost");
  }

  std::set<std::string> published_handles;

 private:
  Destination& tenant_;
  std::function<void()> interrupt_;
  std::optional<std::string> refused_handle_;
};

TEST_F(DeliveryLoopTest, LateRefusalKeepsTheCopyRecordOfAnotherProcess) {
  expects_failures_ = true;
  RefusingTenant tenant(tenant_, [&] {
    DeliveryLoop other_loop = make_loop(tenant);
    run_loop(other_loop, 0min, 0h);
  });
  DeliveryLoop loop = make_loop(tenant);
  run_loop(loop, 0min, 0h);
  EXPECT_EQ(tenant.published_handles.size(), 1U);
}

TEST_F(DeliveryLoopTest, LateReplacementLeavesItsProductComplete) {
  for (const char* file_id : {"first", "second"}) release_file(ground_, file_id, 0h, "product");
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 200h);
  release_file(ground_, "replacement", 200h, "product", "first");
  run_loop(loop, 2min, 250h);
  EXPECT_THAT(product_states_, ElementsAre("completed"));
}

TEST_F(DeliveryLoopTest, YoungReleasesOfOneGroundNodeDelayNoRemovalOfAnother) {
  GuardedStore other_ground(make_directory_location(*file_system_, "store"), {}, {.seed = 3}, /*node=*/1);
  other_ground.set_known_stores({}, /*is_urgent=*/true, kStartTime);
  release_file(other_ground, "other", 0h);
  for (int index = 0; index < 1400; ++index) release_file(ground_, std::to_string(index), 1h);
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(loop, 0min, 90min);
  EXPECT_FALSE(is_stored("other"));
  EXPECT_TRUE(is_stored("0"));
}

TEST_F(DeliveryLoopTest, ReleaseWithAFutureTimeDelaysNoLaterRemoval) {
  release_file(ground_, "future", 24h);
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(loop, 0min, 0h);
  release_file(ground_, "later", 1h);
  run_loop(loop, 1min, 3h);
  EXPECT_FALSE(is_stored("later"));
  EXPECT_TRUE(is_stored("future"));
  run_loop(loop, 2min, 25h);
  EXPECT_FALSE(is_stored("future"));
}

TEST_F(DeliveryLoopTest, ProductIsNotIncompleteWhileTheLogHasItsLastFile) {
  release_file(ground_, "first", 0h, "product");
  for (int index = 0; index < 3000; ++index) release_file(ground_, std::to_string(index), 0h);
  release_file(ground_, "last", 0h, "product");
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 48h);
  EXPECT_THAT(product_states_, ElementsAre("completed"));
}

TEST_F(DeliveryLoopTest, NamedFileIsNotPurgedBeforeTheCursorPassesIt) {
  for (int index = 0; index < 1400; ++index) release_file(ground_, std::to_string(index), 0h);
  release_file(ground_, "named", 0h);
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  require_value(loop.deliver_named_files(std::vector<std::string>{"named"}, /*should_repeat=*/false));
  run_loop(loop, 0min, 200h);
  EXPECT_THAT(require_value(records_->list_entries("delivery-retries/imaging")), IsEmpty());
  EXPECT_THAT(list_records(), IsEmpty());
}

TEST_F(DeliveryLoopTest, RetriedFileIsRemovedOnlyAtThePresentRetention) {
  expects_failures_ = is_tenant_down_ = true;
  DeliveryLoop first_loop = make_loop(tenant_, /*content_retention=*/0h);
  run_loop(first_loop, 0min, 1h);
  is_tenant_down_ = false;
  DeliveryLoop second_loop = make_loop(tenant_, /*content_retention=*/72h);
  run_loop(second_loop, 0min, 1h);
  EXPECT_TRUE(is_stored("scene"));
  run_loop(second_loop, 1min, 73h);
  EXPECT_FALSE(is_stored("scene"));
}

TEST_F(DeliveryLoopTest, EveryQueuedFileIsRetriedWithinAMinute) {
  for (int index = 0; index < 40; ++index) {
    release_file(ground_, fmt::format("taken-{}", index), 0h);
    require_value(remove_tree(*file_system_, fmt::format("store/imaging/taken-{}", index)));
  }
  expects_failures_ = is_tenant_down_ = true;
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 0h);
  is_tenant_down_ = false;
  run_loop(loop, 1min, 0h);
  EXPECT_THAT(list_records(), ElementsAre("scene.finished"));
}

TEST_F(DeliveryLoopTest, FileThatIsGivenUpDuringAPassIsNotQueuedAgain) {
  for (int index = 0; index < 20; ++index) release_file(ground_, std::to_string(index), 0h);
  expects_failures_ = is_tenant_down_ = true;
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 0h);
  require_value(loop.run_step(TimePoint(1min), kStartTime));
  for (const std::string& file_id : require_value(records_->list_entries("delivery-retries/imaging")))
    require_value(records_->remove_record("delivery-retries/imaging/" + file_id));
  run_loop(loop, 2min, 0h);
  EXPECT_THAT(require_value(records_->list_entries("delivery-retries/imaging")), IsEmpty());
}

TEST_F(DeliveryLoopTest, FullStoreDoesNotPreventARemoval) {
  DeliveryLoop first_loop = make_loop(tenant_, /*content_retention=*/1h);
  run_loop(first_loop, 0min, 0h);
  release_file(ground_, "later", 0h);
  expects_failures_ = true;
  file_system_->set_operation_hook([](std::string_view /*operation*/, const std::string& path) {
    return path.find("/temporary/") != std::string::npos ? make_error(ErrorCode::NoSpace, "injected error")
                                                         : Result<>();
  });
  DeliveryLoop second_loop = make_loop(tenant_, /*content_retention=*/1h);
  for (int step = 0; step < 3; ++step) EXPECT_FALSE(second_loop.run_step(TimePoint(), kStartTime + 2h));
  EXPECT_FALSE(is_stored("scene"));
}

TEST_F(DeliveryLoopTest, RunningLoopDeliversTheFileOfALostLastEntry) {
  checks_log_ends_ = true;
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 0h);
  release_file(ground_, "later", 0h);
  require_value(records_->remove_record("log/imaging/" + require_value(records_->list_entries("log/imaging")).back()));
  run_loop(loop, 1min, 0h);
  EXPECT_THAT(list_records(), ElementsAre("later.finished", "scene.finished"));
}

TEST_F(DeliveryLoopTest, RemovalsFinishBeforeTheErrorOfAFailedStore) {
  for (int index = 0; index < 3000; ++index) release_file(ground_, std::to_string(index), 0h);
  DeliveryLoop first_loop = make_loop(tenant_);
  run_loop(first_loop, 0min, 0h);
  store_paths_.emplace_back("unmounted");
  DeliveryLoop loop = make_loop(tenant_, /*content_retention=*/1h);
  Result<bool> has_more = true;
  while (has_more == true) has_more = loop.run_step(TimePoint(), kStartTime + 2h);
  EXPECT_FALSE(has_more.has_value());
  EXPECT_EQ(require_value(file_system_->list_directory("store/imaging")).size(), 0U);
}

TEST_F(DeliveryLoopTest, ExpiryDiscardsTheCopyOfAFileThatIsGivenUp) {
  expects_failures_ = true;
  SimulatedTenant tenant(result_, [&] {
    const bool fails = expects_failures_ && records_->has_entry("deliveries/imaging/scene.copy") == true;
    return fails ? make_error(ErrorCode::Io, "injected error") : Result<>();
  });
  DeliveryLoop loop = make_loop(tenant);
  run_loop(loop, 0min, 0h);
  ASSERT_THAT(list_records(), ElementsAre("scene.copy"));
  expects_failures_ = false;
  require_value(records_->remove_record("delivery-retries/imaging/scene"));
  run_loop(loop, 1min, 200h);
  tenant.finish_checks();
  EXPECT_TRUE(result_.violations.empty()) << result_.violations.front().message;
  EXPECT_THAT(list_records(), IsEmpty());
}

TEST_F(DeliveryLoopTest, DeliveryWaitsWhileARestoreLacksItsRecords) {
  DeliveryLoop loop = make_loop(tenant_);
  run_loop(loop, 0min, 0h);
  require_value(file_system_->rename_path("store", "backup"));
  EXPECT_FALSE(loop.run_step(TimePoint(1min), kStartTime));
  for (const std::string area : {"deliveries", "delivery-cursors"})
    require_value(file_system_->rename_path("backup/.crossflow/" + area, area));
  require_value(file_system_->rename_path("backup", "store"));
  ASSERT_FALSE(loop.run_step(TimePoint(2min), kStartTime));
  for (const std::string area : {"deliveries", "delivery-cursors"})
    require_value(file_system_->rename_path(area, "store/.crossflow/" + area));
  release_file(ground_, "later", 0h);
  run_loop(loop, 3min, 0h);
  EXPECT_THAT(list_records(), ElementsAre("later.finished", "scene.finished"));
  EXPECT_TRUE(result_.violations.empty());
}

/// A product whose members are all delivered, the second one under a fallback name.
class ProductLocationTest : public DeliveryLoopTest {
 protected:
  ProductLocationTest() {
    for (const char* file_id : {"first", "second"}) release_file(ground_, file_id, 0h, "product");
    write_member_record("first", "bucket/product/a");
    write_member_record("second", kFallbackLocation);
  }

  void write_member_record(const std::string& file_id, const std::string& location) {
    require_value(records_->replace_record(kMemberDirectory + file_id, location + "\n"));
  }

  /// `inject_fault` runs after the first store check, which follows the listing of the members.
  Result<bool> complete_product(std::function<void()> inject_fault = {}) {
    const auto check_store = [&] {
      Result<> result = check_result_;
      if (inject_fault) std::exchange(inject_fault, {})();
      return result;
    };
    const auto send_event = [this](auto /*type*/, auto /*subject*/, WallTime /*time*/, std::string_view data) {
      events_.emplace_back(data);
      return Result<>();
    };
    const DeliveryContext context{"imaging", *store_, *records_, check_store, &tenant_, send_event};
    return ProductEvents(context).complete_product({"product", 2});
  }

  void expect_single_event_after_recovery() {
    check_result_ = {};
    write_member_record("second", kFallbackLocation);
    EXPECT_EQ(complete_product(), true);
    EXPECT_THAT(events_, ElementsAre(testing::Not(testing::HasSubstr("location"))));
  }

  static constexpr const char* kMemberDirectory = "deliveries/imaging/product.members/";
  static constexpr const char* kFallbackLocation = "bucket/by-id/second/product/a";
  std::vector<std::string> events_;
};

TEST_F(ProductLocationTest, NoEventIsSentIfAListedMemberRecordDisappears) {
  EXPECT_FALSE(
      complete_product([&] { require_value(records_->remove_record(kMemberDirectory + std::string("second"))); }));
  expect_single_event_after_recovery();
}

TEST_F(ProductLocationTest, NoEventIsSentIfTheLocationsComeFromAnotherStore) {
  EXPECT_FALSE(complete_product([&] {
    write_member_record("second", "bucket/product/b");
    check_result_ = make_error(ErrorCode::Conflict, "another store");
  }));
  expect_single_event_after_recovery();
}

}  // namespace
}  // namespace crossflow
