#include <gmock/gmock.h>

#include "base/core/random.hpp"
#include "base/text/text_file.hpp"
#include "fleet/contact_plan/calendar_time.hpp"
#include "fleet/contact_plan/plan_import.hpp"
#include "fleet/contact_plan/plan_reader.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::int64_t kMarch2027 = 1'803'859'200;

class ContactPlanTest : public testing::Test {
 protected:
  /// Returns the rows after the header, or the error message.
  std::string import_text(std::string_view text) {
    CROSSFLOW_CHECK(write_text_file(options_.input_path, text));
    const Result<PlanImportReport> report = import_plan(options_);
    if (!report) return report.error().message;
    report_ = *report;
    const std::string output = read_text_file(options_.output_path).value();
    return output.substr(output.find('\n') + 1);
  }

  Result<FleetPlan> read_links(const std::string& rows) {
    CROSSFLOW_CHECK(write_text_file(
        options_.input_path,
        "start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps,planned_end_s\n" + rows));
    return read_fleet_plan(options_.input_path, WallTime(1000s));
  }

  TemporaryDirectory temporary_directory_;
  std::string directory_ = temporary_directory_.get_path();
  PlanImportOptions options_{.input_path = directory_ + "/input", .output_path = directory_ + "/links.csv"};
  PlanImportReport report_;
};

TEST_F(ContactPlanTest, IonDirectionsPairUpAndSplitWhereTheirConditionsChange) {
  const std::string plan =
      "1 1 ''\n# a contact +0 +5 8 9 1\n"
      "a range +0 +100 1 2 1\n"
      "a contact +0 +010 1 2 125000\n"  // Octal.
      "add\tcontact +8 +20 1 2 125000\n"
      "a contact +0 +15 2 1 12500\n"
      "@ +100\n@ +100\n"
      "a contact +0 +10 2 1 1250000\n";
  const std::string expected =
      "0,15,node-1,0,node-2,0,1,0.1,1000,0\n"
      "15,20,node-1,0,node-2,0,1,1,1000,0\n"
      "200,210,node-1,0,node-2,0,2,10,0,0\n";
  EXPECT_EQ(import_text(plan), expected);
  EXPECT_THAT(report_.notes,
              ElementsAre(HasSubstr("2 links have a contact in one direction"), HasSubstr("1 contacts have no range"),
                          HasSubstr("2 links have a one-way delay of 1000 ms or more")));
  for (const char* line_end : {"\r\n", "\r", "  \n\n"}) {
    std::string variant = "\xef\xbb\xbf";
    for (const char character : plan) character == '\n' ? variant += line_end : variant += character;
    EXPECT_EQ(import_text(variant), expected);
  }
}

TEST_F(ContactPlanTest, EachSkippedIonContactHasItsLineAndReason) {
  options_.delay_ms = 5;
  EXPECT_EQ(import_text("a contact -1 -1 1 1 0\n"
                        "a contact 0 0 1 2 0 0.0\n"
                        "a contact +0 +10 100.25 100.25 100\n"
                        "a contact +0 +10 1 2 100\n"
                        "a contact +5 +15 1 2 100\n"
                        "a contact +30 +20 1 2 100\n"
                        "a contact +40 +50 1 2 100 # comment\n"
                        "a contact +40 +50 1 2 0\n"
                        "a contact +60 +70 1 2 1e3\n"
                        "a contact +0 +10 1 3 100\n"
                        "d contact * 1 3\n"
                        "c contact +0 1 2 125000 0.5\n"
                        "## begin bpadmin\na contact +0 +10 7 8 100\n## end bpadmin\n"),
            "0,10,node-1,0,node-2,0,1,1,5,0\n");
  EXPECT_EQ(report_.contact_count, 10);
  EXPECT_EQ(report_.skipped_count, 9);
  EXPECT_THAT(
      report_.notes,
      ElementsAre(StartsWith("line 1: skipped: a registration"), StartsWith("line 2: skipped: a hypothetical"),
                  "line 3: skipped: it leads from a node to itself", StartsWith("line 5: skipped: it overlaps line 4"),
                  "line 6: skipped: it does not end after its start", HasSubstr("no comment"),
                  "line 8: skipped: its rate is 0", StartsWith("line 9: skipped: the rate is \"1e3\""),
                  "line 10: skipped: line 11 deletes it", "line 12: warning: confidence 0.5 is treated as 1",
                  HasSubstr("one direction")));
}

TEST_F(ContactPlanTest, IonEditsApplyOnlyToEarlierLines) {
  options_.delay_ms = 0;
  EXPECT_EQ(import_text("c contact +20 1 2 250000\n"
                        "a contact +20 +30 1 2 125000\n"
                        "a contact +0 +10 1 2 125000\n"
                        "d contact +0 1 2\n"
                        "a contact +0 +5 1 2 125000\n"),
            "0,5,node-1,0,node-2,0,1,1,0,0\n20,30,node-1,0,node-2,0,1,1,0,0\n");
  EXPECT_THAT(report_.notes, ElementsAre("line 1: warning: command ignored: nothing between these nodes starts at +20",
                                         "line 3: skipped: line 4 deletes it", HasSubstr("one direction")));
}

TEST_F(ContactPlanTest, ReadErrorAfterValidContactsWritesNothing) {
  EXPECT_THAT(import_text("a contact +0 +1 1 2 1" + std::string(1'000'000, '\n') + '\0'), HasSubstr("NUL byte"));
  EXPECT_FALSE(exists(options_.output_path));
}

TEST_F(ContactPlanTest, AbsoluteTimesCountFromTheEpoch) {
  const std::string absolute = "a contact 2027/03/01-00:01:00 2027/03/01-00:02:00 1 2 125000\n";
  EXPECT_THAT(import_text(absolute), StartsWith("0,60,"));
  EXPECT_EQ(report_.epoch_s, kMarch2027 + 60);
  const std::string mixed = absolute + "a contact +100 +110 1 2 125000\n";
  EXPECT_THAT(import_text(mixed), HasSubstr("--epoch"));
  options_.epoch_s = parse_iso_time("2027-03-01T01:01:30+01:00").value();
  EXPECT_EQ(import_text(mixed), "0,30,node-1,0,node-2,0,1,1,0,0\n100,110,node-1,0,node-2,0,1,1,0,0\n");
  EXPECT_THAT(import_text("@ 2027/02/30-00:00:00\n" + absolute), HasSubstr("line 1: time"));
  EXPECT_FALSE(parse_iso_time("2027-03-01T00:00:00")) << "the time zone is required";
}

TEST_F(ContactPlanTest, HdtnOverlapsMergeAndStationsGetDownlinks) {
  options_.node_table_path = directory_ + "/nodes.csv";
  ASSERT_TRUE(write_text_file(*options_.node_table_path, "number,node,role\n1,gs-a,station\n2,sat-a,\n"));
  EXPECT_EQ(import_text(R"({"other": [{"source": 5}], "contacts": [
      {"source": 2, "dest": 1, "startTime": 1803859200, "endTime": 1803859230, "rateBitsPerSec": 5e6, "owlt": 1},
      {"source": 2, "dest": 1, "startTime": 1803859210, "endTime": 1803859220, "rateBitsPerSec": 0, "owlt": 1},
      {"source": 1, "dest": "2", "startTime": 1803859200, "endTime": 1803859230, "rate": 3},
      {"source": 1, "dest": 2, "startTime": 1803859300, "endTime": 1803859290},
      {"source": 1, "dest": 2, "startTime": -5}, 7]})"),
            "0,10,sat-a,4,gs-a,0,5,3,1000,0\n10,20,sat-a,4,gs-a,0,1000,3,1000,0\n20,30,sat-a,4,gs-a,0,5,3,1000,0\n");
  EXPECT_EQ(report_.epoch_s, kMarch2027);
  EXPECT_THAT(report_.notes, ElementsAre(StartsWith("contact 2: warning: it overlaps contact 1"),
                                         StartsWith("contact 4: skipped: it does not end"),
                                         StartsWith("contact 5: skipped: startTime is -5"),
                                         StartsWith("contact 6: skipped"), HasSubstr("3 links have a one-way delay")));
}

TEST_F(ContactPlanTest, NodeNumberWithZeroFractionIsRefused) {
  options_.node_table_path = directory_ + "/nodes.csv";
  ASSERT_TRUE(write_text_file(*options_.node_table_path, "number,node\n7.1,sat-a\n1.00,sat-b\n"));
  EXPECT_THAT(import_text("a contact +0 +1 1 2 1\n"), HasSubstr("row 3: column number: a zero fraction"));
}

TEST_F(ContactPlanTest, UnusableInputNamesItsCauseAndWritesNothing) {
  EXPECT_THAT(import_text(""), HasSubstr("no contacts found"));
  EXPECT_THAT(import_text("{\"contacts\": [\n{]}"), HasSubstr("line 2"));
  EXPECT_THAT(import_text("[1]"), HasSubstr("the array \"contacts\""));
  EXPECT_THAT(import_text(std::string(1'000'000, '[')), HasSubstr("nesting exceeds"));
  EXPECT_FALSE(exists(options_.output_path));
  options_.output_path = options_.input_path;
  EXPECT_THAT(import_text("a contact +0 +1 1 2 1\n"), HasSubstr("would overwrite"));
}

TEST_F(ContactPlanTest, ImportThenPublicationPreservesCapacityAndNeverSharesATerminal) {
  Random random(1);
  std::string text;
  std::map<std::string, double> expected_bytes;
  for (int source = 1; source <= 9; ++source) {
    for (int destination = 1; destination <= 9; ++destination) {
      for (std::uint64_t end_s = 0; source != destination && end_s < 500;) {
        const std::uint64_t start_s = end_s + random.draw_below(3) * 15;
        end_s = start_s + 1 + random.draw_below(30);
        const std::uint64_t rate = 125'000 * (2 + random.draw_below(2));
        text += fmt::format("a contact +{} +{} {} {} {}\n", start_s, end_s, source, destination, rate);
        expected_bytes[fmt::format("node-{}", source)] += rate * (end_s - start_s);
      }
    }
  }
  options_.assumptions.return_rate_mbps = 1;
  import_text(text);
  const Result<FleetPlan> plan = read_fleet_plan(options_.output_path, WallTime{});
  ASSERT_TRUE(plan) << plan.error().message;
  std::map<std::string, double> bytes;
  for (const PlannedLink& link : plan->links) {
    for (const PlannedLink::End& end : link.ends) {
      if (Rate::from_bytes_per_second(end.send_rate) > 1_mbps)
        bytes[plan->node_names[end.node_index]] += end.send_rate * to_seconds((link.end_ms - link.start_ms) * 1ms);
    }
  }
  EXPECT_EQ(bytes, expected_bytes);
}

TEST_F(ContactPlanTest, PublishedLinksUsePlannedValuesAndJoinConsecutiveRows) {
  const FleetPlan plan =
      read_links(
          "10,20.5,b,1,a,0,8,16,\n0,10,a,0,b,1,16,8,\n0,5,a,1,c,0,8,,50\n30,40,a,1,b,0,8,,\n0,9,a,2,d,0,8,,None\n")
          .value();
  std::vector<std::string> links;
  for (const PlannedLink& link : plan.links) {
    links.push_back(fmt::format("{} {} {} {} {}", link.start_ms, link.end_ms, plan.node_names[link.ends[1].node_index],
                                link.ends[0].send_rate, link.ends[1].send_rate));
  }
  EXPECT_THAT(links, ElementsAre("1000000 1020500 b 2000000 1000000", "1000000 1030000 c 1000000 1000000",
                                 "1030000 1040000 b 1000000 1000000"));
}

TEST_F(ContactPlanTest, InvalidLinksAreNotPublished) {
  EXPECT_THAT(read_links("0,10,a,0,b,0,8,,\n5,20,c,0,b,0,8,,\n").error().message,
              HasSubstr("terminal 0 of b is in two links at 5.000 s"));
  for (const char* rows :
       {"0,480,a,0,b,0,8,,\n0,10,a,0,b,0,1,,\n900,940,a,0,b,0,8,,948\n", "0,480,a,0,b,0,8,,490\n0,10,a,0,b,0,1,,\n"})
    EXPECT_THAT(describe_result(read_links(rows)), HasSubstr("terminal 0 of a is in two links"));
  EXPECT_THAT(read_links("10,0,a,0,b,0,8,,\n").error().message, HasSubstr("ends before its start"));
  EXPECT_THAT(read_links("0,10,a,0,a,1,8,,\n").error().message, HasSubstr("two different nodes"));
  EXPECT_THAT(read_links("0,10,a/b,0,c,1,8,,\n").error().message, HasSubstr("node_a"));
  EXPECT_THAT(read_links("0,10,a,0,b,1,0,,\n").error().message, HasSubstr("rate_mbps"));
}

}  // namespace
}  // namespace crossflow
