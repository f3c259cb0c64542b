#include "ground/queries/acceptance_query.hpp"

#include "base/wire/protobuf_bytes.hpp"
#include "tests/support/test_catalog.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AcceptanceQueryTest : public CatalogTest {
 protected:
  void add_file(const char* satellite, const char* file_id, const char* state = "queued", const char* name = "scene") {
    catalog.run_write(
        {{"INSERT INTO acceptances VALUES ('acme', $1, $2, $3, 'order', 1, 9, 0, -1, 1, $4, '', 1, 1, 0,"
          " 0, 0, 0)",
          {file_id, satellite, name, state}}});
  }
  void add_report(const char* satellite, const std::map<std::string, std::uint64_t>& sent_bytes) {
    acceptances::Progress progress;
    acceptances::Progress::Flow& flow = *progress.add_flows();
    flow.set_tenant("acme");
    for (const auto& [file_id, byte_count] : sent_bytes) {
      acceptances::Progress::File& file = *flow.add_files();
      file.set_file_id(file_id);
      file.set_sent_bytes(byte_count);
    }
    catalog.run_write({{"INSERT INTO satellite_reports VALUES ($1, 1, 1, 1, 0, 1, $2, 0, 0, 0)",
                        {satellite, encode_protobuf(progress)}}});
  }
  AcceptanceList read_list(const AcceptanceFilter& filter) {
    return require_value(list_acceptances(catalog.get_reader(), filter));
  }
  std::vector<std::string> list_file_ids(const AcceptanceFilter& filter) {
    std::vector<std::string> file_ids;
    for (const AcceptanceRow& row : read_list(filter).rows) file_ids.push_back(row.key.file_id);
    return file_ids;
  }
};

TEST_P(AcceptanceQueryTest, FindsTheSendingFilesBehindMoreQueuedOnesThanTheLimit) {
  for (const char* file_id : {"a", "b", "c"}) add_file("sat-1", file_id);
  for (const char* file_id : {"a", "d", "e"}) add_file("sat-2", file_id);
  add_file("sat-2", "f", "paused");
  add_report("sat-1", {{"a", 0}});
  add_report("sat-2", {{"a", 1}, {"d", 5}, {"f", 1}, {"released", 1}, {"\xff", 1}});
  EXPECT_THAT(list_file_ids({.state = "sending", .max_count = 2}), ElementsAre("a", "d"));
  EXPECT_THAT(list_file_ids({.satellite = "sat-1", .state = "sending"}), IsEmpty());
  EXPECT_THAT(list_file_ids({.tenant = "other", .state = "sending"}), IsEmpty());
  const AcceptanceList list = read_list({.state = "sending", .max_count = 1});
  EXPECT_EQ(list.rows.size(), 1);
  EXPECT_EQ(list.match_count, 2);
  EXPECT_EQ(list.reports.at("sat-2").get_sent_bytes({"acme", "d"}), 5);
  EXPECT_EQ(read_list({.max_count = 2}).match_count, 7);
  EXPECT_THAT(list_file_ids({.state = "paused"}), ElementsAre("f"));
}

TEST_P(AcceptanceQueryTest, TextMatchesOneFieldInAnyLetterCase) {
  add_file("sat-1", "Tile_1", "queued", "100%.TIF");
  add_file("sat-1", "tile-1", "queued", "1000.tif");
  EXPECT_THAT(list_file_ids({.text = "tILE_"}), ElementsAre("Tile_1"));
  EXPECT_THAT(list_file_ids({.text = "%.tif"}), ElementsAre("Tile_1"));
  EXPECT_THAT(list_file_ids({.text = "ORDER"}), ElementsAre("Tile_1", "tile-1"));
  EXPECT_THAT(list_file_ids({.text = "tiforder"}), IsEmpty());
}

INSTANTIATE_CATALOG_TESTS(AcceptanceQueryTest);

}  // namespace
}  // namespace crossflow
