#include "fleet/commands/command_journal.hpp"

#include <gtest/gtest.h>

#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {
namespace {

void add_entry(commands::Journal& journal, std::uint64_t issue_time_ms, std::size_t text_bytes) {
  commands::Journal::Entry& entry = *journal.add_entries();
  entry.set_command_id(~issue_time_ms);
  entry.set_issue_time_ms(issue_time_ms);
  entry.mutable_outcome()->set_text(std::string(text_bytes, 'x'));
}

TEST(CommandJournalTest, TrimmedJournalFitsItsFileAndKeepsUnfinishedEntries) {
  constexpr std::uint64_t kStartMs = 1'800'000'000'000;
  commands::Journal journal;
  for (std::uint64_t index = 0; index < 1100; ++index) add_entry(journal, kStartMs + index, 500);
  journal.mutable_entries(0)->clear_outcome();
  trim_journal(journal);
  ASSERT_EQ(journal.entries_size(), 1024);
  EXPECT_EQ(journal.entries(0).issue_time_ms(), kStartMs);
  EXPECT_EQ(journal.forgotten_time_ms(), kStartMs + 76);
  EXPECT_EQ(journal.entries(1023).outcome().text().size(), 500);

  SimulatedDisk disk(1);
  const auto file_system = disk.mount_file_system();
  ASSERT_TRUE(create_directories(*file_system, "state"));
  JournalFile file(*file_system, "state");
  ASSERT_TRUE(file.open_journal(1));
  disk.set_faults({.is_full = true, .allows_overwrites = true});
  EXPECT_TRUE(file.store_journal(journal));
}

TEST(CommandJournalTest, PowerLossKeepsEveryStoredEntry) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SimulatedDisk disk(seed);
    const auto file_system = disk.mount_file_system();
    ASSERT_TRUE(create_directories(*file_system, "state"));
    JournalFile file(*file_system, "state");
    commands::Journal journal = file.open_journal(/*new_id=*/7).value();
    disk.set_faults({.write_failure_probability = 0.3, .sync_failure_probability = 0.3});
    int stored_count = 0;
    for (std::uint64_t index = 1; index <= 8; ++index) {
      add_entry(journal, index, 3000);
      if (file.store_journal(journal)) stored_count = journal.entries_size();
    }
    disk.lose_power();
    disk.set_faults({});
    const auto restarted = disk.mount_file_system();
    const commands::Journal loaded = JournalFile(*restarted, "state").open_journal(/*new_id=*/8).value();
    EXPECT_EQ(loaded.id(), 7) << seed;
    EXPECT_GE(loaded.entries_size(), stored_count) << seed;
  }
}

}  // namespace
}  // namespace crossflow
