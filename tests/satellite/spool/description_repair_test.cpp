// The recovery of an entry whose two descriptions both have a flipped bit.
#include <gtest/gtest.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

TEST(DescriptionRepairTest, FlippedMagicOrLengthLosesNoFileWhoseOtherDescriptionIsDamaged) {
  constexpr std::uint64_t kMagicAndLengthBytes = 8;
  const FileKey key{"acme", "small"};
  const Bytes content = generate_content(1, 1000);
  SpoolFixture original;
  require_value(original.restart_process());
  const SpoolHandle handle = require_value(spool_file(*original.spool, key, content)).record.handle;
  require_value(original.restart_process());
  const std::string path =
      get_spool_content_directory(original.settings.directory) + "/" + format_spool_name(handle.pack, kPackSuffix);
  const std::uint64_t frames[] = {get_description_offset(handle), get_description_offset(handle) + handle.frame_bytes};
  for (const int copy_index : {0, 1}) {
    for (std::uint64_t offset = 0; offset < kMagicAndLengthBytes; ++offset) {
      for (const std::uint64_t other_offset : {0U, 5U, 40U}) {  // In the magic, the length and the body.
        SCOPED_TRACE(fmt::format("copy_index {}, offset {}, other_offset {}", copy_index, offset, other_offset));
        SpoolFixture machine = original.clone_fixture();
        machine.flip_bit(path, frames[copy_index] + offset);
        machine.flip_bit(path, frames[1 - copy_index] + other_offset);
        require_value(machine.restart_process());
        const SpoolRecord record = require_value(machine.spool->find_record(key)).value();
        ASSERT_EQ(record.status.state, SpoolState::Active);
        ASSERT_EQ(read_spooled_content(*machine.spool, record), content);
        ASSERT_EQ(machine.read_file(path), original.read_file(path));
      }
    }
  }
}

}  // namespace
}  // namespace crossflow
