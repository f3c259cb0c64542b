// The entry of a file that the spool has refused, if the write error also prevents its removal.
#include <gtest/gtest.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

Result<> fail_pack_commit(std::string_view operation, const std::string& path) {
  const bool is_failing = operation == "sync" || operation == "resize" || operation == "erase" || operation == "remove";
  if (is_failing && path.ends_with(kPackSuffix)) return make_error(ErrorCode::Io, "injected");
  return {};
}

/// The parameter tells whether the pack already has an accepted file.
class RefusedEntryTest : public testing::TestWithParam<bool>, protected SpoolFixture {};

TEST_P(RefusedEntryTest, RefusedFileIsRemovedOnceTheVolumeWorks) {
  const FileKey accepted_key{"acme", "accepted"};
  const FileKey refused_key{"acme", "refused"};
  const FileKey later_key{"acme", "later"};
  const Bytes content = generate_content(1, 100);
  require_value(restart_process());
  if (GetParam()) require_value(spool_file(*spool, accepted_key, content));

  process->set_operation_hook(fail_pack_commit);
  ASSERT_FALSE(spool_file(*spool, refused_key, content));
  require_value(spool->recover_state());  // The probe succeeds, and the truncation fails again.
  process->set_operation_hook({});
  require_value(spool_file(*spool, later_key, content));
  EXPECT_TRUE(spool->needs_check());
  require_value(spool->recover_state());
  EXPECT_FALSE(spool->needs_check());

  require_value(restart_process());
  EXPECT_FALSE(require_value(spool->find_record(refused_key)));
  for (const FileKey& key : {later_key, GetParam() ? accepted_key : later_key})
    EXPECT_EQ(read_spooled_content(*spool, require_value(spool->find_record(key)).value()), content);
}

INSTANTIATE_TEST_SUITE_P(Packs, RefusedEntryTest, testing::Bool());

}  // namespace
}  // namespace crossflow
