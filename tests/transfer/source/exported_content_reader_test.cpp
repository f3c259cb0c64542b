// An operator deletes a copy after its export, so the export must have every byte that the copy has.
#include "transfer/source/exported_content_reader.hpp"

#include <gmock/gmock.h>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

Result<Bytes> read_to_end(ContentReader& reader) {
  Bytes content;
  for (Bytes buffer(30'000);;) {
    ASSIGN_OR_RETURN(const std::size_t byte_count, reader.read_bytes(buffer));
    if (byte_count == 0) return content;
    content.insert(content.end(), buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(byte_count));
  }
}

class DamagedFileReaderTest : public testing::Test {
 protected:
  /// The bytes from `bad_offset` to `bad_end` are unreadable, and those from `file_size` on are absent.
  Result<Bytes> read_damaged_file(std::size_t bad_offset, std::size_t bad_end, std::size_t file_size) {
    DamagedFileReader reader(content_.size(), [&](std::uint64_t offset, MutableByteView buffer) -> Result<> {
      if (offset < bad_end && offset + buffer.size() > bad_offset)
        return make_error(ErrorCode::Corrupt, "{}injected", kPersistentReadErrorText);
      if (offset + buffer.size() > file_size) return make_error(ErrorCode::Corrupt, "truncated");
      std::ranges::copy(ByteView(content_).subspan(offset, buffer.size()), buffer.begin());
      return {};
    });
    return read_to_end(reader);
  }

  const Bytes content_ = generate_content(1, 100'000);
};

TEST_F(DamagedFileReaderTest, ReturnsEveryReadableByteAtItsOffset) {
  for (const std::size_t file_size : {100'000, 77'777}) {
    // The content of a small file does not start at a block.
    for (const auto& [bad_offset, bad_end] : std::vector<std::pair<std::size_t, std::size_t>>{
             {0, 0}, {0, 4096}, {0, 100}, {4096, 8192}, {29'001, 41'289}, {file_size - 50, file_size}}) {
      Bytes expected = to_bytes(ByteView(content_).first(file_size));
      std::ranges::fill(MutableByteView(expected).subspan(bad_offset, bad_end - bad_offset), 0);
      EXPECT_TRUE(read_damaged_file(bad_offset, bad_end, file_size).value_or(Bytes()) == expected)
          << bad_offset << " to " << bad_end << " of " << file_size;
    }
  }
}

TEST_F(DamagedFileReaderTest, FailsIfNoByteIsReadable) {
  EXPECT_THAT(describe_result(read_damaged_file(0, 100'000, 100'000)), HasSubstr("injected"));
  EXPECT_THAT(describe_result(read_damaged_file(0, 0, 0)), HasSubstr("truncated"));
}

TEST(ExportedContentReaderTest, CountsTheBytesThatItReplacesByZeros) {
  SpoolFixture machine;
  require_value(machine.restart_process());
  const SpoolRecord record =
      require_value(spool_file(*machine.spool, {"acme", "scene"}, generate_content(1, 100'000))).record;
  ExportedContentReader reader(*machine.spool, record, [] { return Result<>(); });
  machine.process->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || !path.ends_with(format_spool_name(record.handle.content_file))) return {};
    return make_error(ErrorCode::Io, "injected");
  });
  Bytes buffer(4096);
  require_value(reader.read_bytes(buffer));
  machine.process->set_operation_hook({});
  require_value(read_to_end(reader));
  EXPECT_EQ(reader.describe_losses(),
            "of 100000 bytes, 4096 are unreadable and were replaced by zeros, and the last 0 are missing");
}

TEST(ExportedContentReaderTest, FailsIfTheCopyIsDiscardedDuringTheExport) {
  for (const std::size_t size : {10'000, 100'000}) {
    SpoolFixture machine;
    require_value(machine.restart_process());
    const SpoolRecord record =
        require_value(spool_file(*machine.spool, {"acme", "scene"}, generate_content(1, size))).record;
    ExportedContentReader reader(*machine.spool, record, [] { return Result<>(); });
    Bytes buffer(1000);
    require_value(reader.read_bytes(buffer));
    const SpoolUpdate discard{record.key, {.state = SpoolState::Cancelling, .is_discarded = true}};
    require_value(machine.spool->update_records({&discard, 1}));
    EXPECT_FALSE(read_to_end(reader)) << size;
  }
}

}  // namespace
}  // namespace crossflow
