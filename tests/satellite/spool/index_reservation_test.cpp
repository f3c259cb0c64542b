// The index space that is allocated for final records, on a full volume.
#include <gtest/gtest.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

TEST(IndexReservationTest, RepeatedChangesLeaveTheSpaceToResumeDiscardAndAcknowledge) {
  const FileKey discarded_key{"acme", "discarded"};
  const FileKey delivered_key{"acme", "delivered"};
  SpoolFixture fixture;
  require_value(fixture.restart_process());
  Spool& spool = *fixture.spool;
  for (const FileKey& key : {discarded_key, delivered_key}) require_value(spool_file(spool, key, Bytes(40'000)));
  std::vector<FileKey> paused_keys;
  for (int index = 0; index < 2000; ++index) {
    const SpoolUpdate pause{.key = {"acme", fmt::format("paused-{}", index)}, .status = {.is_paused = true}};
    require_value(spool_file(spool, pause.key, Bytes(1)));
    require_value(spool.update_records({&pause, 1}));
    paused_keys.push_back(pause.key);
  }
  fixture.disk.set_faults({.is_full = true, .allows_overwrites = true});

  SpoolUpdate update{.key = discarded_key};
  Result<> result;
  for (int change_count = 0; result && change_count < 10'000; ++change_count) {
    update.status.priority ^= 1U;
    result = spool.update_records({&update, 1});
  }
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::NoSpace);

  for (const FileKey& key : paused_keys)
    ASSERT_EQ(describe_result(set_spool_state(spool, key, SpoolState::Active)), "ok");
  update.status = {.state = SpoolState::Cancelling, .is_discarded = true};
  EXPECT_EQ(describe_result(spool.update_records({&update, 1})), "ok");
  EXPECT_EQ(describe_result(set_spool_state(spool, delivered_key, SpoolState::Acknowledged)), "ok");
  for (const FileKey& key : paused_keys)
    ASSERT_EQ(describe_result(set_spool_state(spool, key, SpoolState::Acknowledged)), "ok");
  EXPECT_TRUE(fixture.list_content_files().empty());
}

}  // namespace
}  // namespace crossflow
