// The replacement of a failed copy.
#include <gmock/gmock.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::IsEmpty;

class CopyReplacementTest : public testing::Test, protected SpoolFixture {};

TEST_F(CopyReplacementTest, ReplacedEntryKeepsNoPackAfterARestart) {
  const FileKey key{"acme", "small"};
  const FileKey other_key{"acme", "other"};
  const Bytes content = generate_content(2, 1000);
  require_value(restart_process());
  const SpoolRecord failed = require_value(spool_file(*spool, key, content)).record;
  require_value(spool_file(*spool, other_key, content));
  require_value(set_spool_state(*spool, key, SpoolState::Failed));
  {
    const auto writer = require_value(spool->create_writer(key.tenant, content.size(), nullptr, key.file_id));
    writer->allow_replacement(failed.handle.sequence);
    require_value(writer->append_bytes(content));
    require_value(writer->commit_file({.key = key, .name = failed.name}, as_byte_view(key.file_id)));
  }
  require_value(restart_process());
  EXPECT_EQ(read_spooled_content(*spool, require_value(spool->find_record(key)).value()), content);
  for (const FileKey& sent_key : {key, other_key})
    require_value(set_spool_state(*spool, sent_key, SpoolState::Acknowledged));
  EXPECT_THAT(list_content_directory(), IsEmpty());
}

}  // namespace
}  // namespace crossflow
