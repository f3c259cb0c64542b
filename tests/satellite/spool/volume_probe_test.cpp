// Read errors on a volume that has no space for a probe file.
#include <gmock/gmock.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::StartsWith;

const FileKey kKey{"acme", "scene"};

Result<> fail_pack_access(std::string_view operation, const std::string& path) {
  if ((operation == "read" || operation == "write") && path.ends_with(kPackSuffix))
    return make_error(ErrorCode::Io, "bad sector");
  return {};
}

class VolumeProbeTest : public testing::Test, protected SpoolFixture {
 protected:
  VolumeProbeTest() {
    require_value(restart_process());
    handle_ = require_value(spool_file(*spool, kKey, Bytes(100))).record.handle;
    disk.set_faults({.is_full = true});
  }

  SpoolHandle handle_;
};

TEST_F(VolumeProbeTest, FailedDeviceIsNotDamage) {
  disk.set_faults({.is_full = true, .read_failure_probability = 1});
  EXPECT_THAT(describe_result(spool->read_manifest(handle_)), StartsWith("io"));
}

TEST_F(VolumeProbeTest, BadBlockIsDamageOnceTheVolumeHasSpace) {
  process->set_operation_hook(fail_pack_access);
  EXPECT_THAT(describe_result(spool->read_manifest(handle_)), StartsWith("io"));
  disk.set_faults({});
  EXPECT_THAT(describe_result(spool->read_manifest(handle_)), StartsWith("corrupt"));
}

TEST_F(VolumeProbeTest, BadBlockPreventsNeitherAStartNorACancellation) {
  require_value(restart_process(fail_pack_access));
  disk.set_faults({});
  // The index has preallocated blocks, so only a new file lacks space.
  process->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (path.ends_with(kPartialSuffix)) return make_error(ErrorCode::NoSpace, "injected");
    return fail_pack_access(operation, path);
  });
  const SpoolUpdate update{.key = kKey, .status = {.state = SpoolState::Cancelling}};
  require_value(spool->update_records({&update, 1}));
}

}  // namespace
}  // namespace crossflow
