// What the spool has synced when it confirms a file, and what it may delete later.
#include <gmock/gmock.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using testing::StartsWith;

const FileKey kKey{"acme", "scene"};
const std::string kIndexPath = "/state/spool/index";
/// Each seed gives another result of a power loss.
constexpr std::uint64_t kSeedCount = 30;

std::string get_path(const SpoolRecord& record, std::string_view suffix = "") {
  return "/state/spool/content/" + format_spool_name(record.handle.pack, suffix);
}

SpoolRecord accept_before_power_loss(SpoolFixture& machine) {
  require_value(machine.restart_process());
  SpoolRecord record = require_value(spool_file(*machine.spool, kKey, generate_content(1, 40'000))).record;
  machine.disk.lose_power();
  return record;
}

TEST(SpoolConfirmationTest, PowerLossAndAnyTwoMissingFilesLeaveAReportAndTheContent) {
  for (std::uint64_t seed = 0; seed < 3 * kSeedCount; ++seed) {
    SpoolFixture machine(seed);
    const SpoolRecord record = accept_before_power_loss(machine);
    std::vector paths{"/state/spool/content/" + machine.list_content_files().at(0), get_path(record, kPackSuffix),
                      kIndexPath};
    const auto kept_index = static_cast<int>(seed % 3);
    paths.erase(paths.begin() + kept_index);
    for (const std::string& path : paths) require_value(machine.disk.mount_observer()->remove_path(path));
    require_value(machine.restart_process());
    ASSERT_TRUE(machine.spool->has_faults()) << "seed " << seed;
    ASSERT_THAT(machine.list_content_files(), SizeIs(kept_index == 0 ? 1 : 0)) << "seed " << seed;
  }
}

TEST(SpoolConfirmationTest, PowerLossAndAZeroedSectorKeepTheTransfer) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SpoolFixture machine(seed);
    const SpoolRecord record = accept_before_power_loss(machine);
    Bytes pack = machine.read_file(get_path(record, kPackSuffix));
    std::fill_n(pack.begin(), 512, 0);
    machine.write_file(get_path(record, kPackSuffix), pack);
    require_value(machine.restart_process());
    ASSERT_EQ(require_value(machine.spool->find_record(kKey)), record) << "seed " << seed;
  }
}

TEST(SpoolConfirmationTest, PackThatReturnsToARunningSpoolKeepsItsOtherFiles) {
  SpoolFixture machine;
  require_value(machine.restart_process());
  require_value(spool_file(*machine.spool, kKey, generate_content(1, 100)));
  const SpoolRecord other =
      require_value(spool_file(*machine.spool, {"acme", "other"}, generate_content(2, 100))).record;
  require_value(machine.restart_process());
  require_value(machine.process->rename_path(get_path(other, kPackSuffix), "/recovered"));
  require_value(machine.restart_process());
  require_value(machine.process->rename_path("/recovered", get_path(other, kPackSuffix)));
  require_value(set_spool_state(*machine.spool, kKey, SpoolState::Acknowledged));
  require_value(machine.restart_process());
  ASSERT_EQ(require_value(machine.spool->find_record(other.key)), other);
  EXPECT_EQ(read_spooled_content(*machine.spool, other), generate_content(2, 100));
}

TEST(SpoolConfirmationTest, RestoredCopyDoesNotDisplaceItsReplacement) {
  SpoolFixture machine;
  const SpoolRecord old_record = accept_before_power_loss(machine);
  require_value(machine.restart_process());
  require_value(machine.spool->update_records({{SpoolUpdate{kKey, {.priority = 2}}}}));
  const Bytes old_pack = machine.read_file(get_path(old_record, kPackSuffix));
  require_value(machine.process->remove_path(get_path(old_record, kPackSuffix)));
  require_value(machine.restart_process());
  auto writer = require_value(machine.spool->create_writer(kKey.tenant, old_record.size));
  writer->allow_replacement(old_record.handle.sequence);
  require_value(writer->append_bytes(generate_content(1, old_record.size)));
  const SpoolRecord replacement = require_value(writer->commit_file(old_record, {})).record;
  writer.reset();
  machine.write_file(get_path(old_record, kPackSuffix), old_pack);
  machine.write_file(get_path(old_record), Bytes(100));
  require_value(machine.restart_process());
  EXPECT_EQ(require_value(machine.spool->find_record(kKey)), replacement);
}

TEST(SpoolConfirmationTest, FileWithoutADurableIndexRecordIsKeptButNotConfirmed) {
  SpoolFixture machine;
  require_value(machine.restart_process());
  machine.process->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (operation.starts_with("sync") && path == kIndexPath) return make_error(ErrorCode::Io, "injected");
    return {};
  });
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_THAT(describe_result(spool_file(*machine.spool, kKey, Bytes(100))), StartsWith("unavailable"));
  EXPECT_THAT(machine.spool->take_unreported_records(), SizeIs(1));
  machine.process->set_operation_hook({});
  EXPECT_FALSE(require_value(spool_file(*machine.spool, kKey, Bytes(100))).is_new);
  machine.disk.lose_power();
  require_value(remove_tree(*machine.disk.mount_observer(), "/state/spool/content"));
  require_value(machine.restart_process());
  EXPECT_THAT(machine.spool->list_faults(), ElementsAre(HasSubstr("lacks files")));
}

}  // namespace
}  // namespace crossflow
