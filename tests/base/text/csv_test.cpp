#include <gmock/gmock.h>

#include "base/text/csv_reader.hpp"
#include "base/text/csv_writer.hpp"
#include "base/text/number_parser.hpp"
#include "base/text/text_file.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

/// Returns "name|size|weight;" for each row, or the error.
std::string read_table(std::string_view text) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/table.csv";
  require_value(write_text_file(path, text));
  std::string rows;
  const Result<> result = read_csv_file(path, {{"name", "size_bytes"}, {"weight"}}, [&](CsvRow& row) {
    rows += fmt::format("{}|{}|{};", row.get_text("name"), row.get_integer("size_bytes", 0, 1e12).value_or(0),
                        row.get_number("weight", 0, 100).value_or(1));
  });
  return result ? rows : result.error().message;
}

TEST(CsvReaderTest, ReadsEverySavedFormAlike) {
  for (const std::string_view text : {
           "name,size_bytes,weight\na,2500000,0.5\nb,7,\n",
           "\xEF\xBB\xBFname,size_bytes,weight\r\na,2500000,0.5\r\nb,7",
           "name,size_bytes,weight\ra,2.5E+06,50%\rb,7.0\r",
           "sep=;\nName;Size (bytes);WEIGHT\na;2.500.000;0,5\n;;\nb;7;;;\n",
           "Files of March\n\nweight\tname\tsize bytes\tnotes\n.5\t a \t2 500 000\t\"two\nlines\"\n\tb\t7\n",
           "\"name\",\"size_bytes\",\"weight\"\n# comment\na,\"2,500,000\",0.5\nname,size_bytes,weight\nb\u00a0,7\n",
       }) {
    EXPECT_EQ(read_table(text), "a|2500000|0.5;b|7|1;") << text;
  }
  const std::u16string_view utf16 = u"\uFEFFname\tsize_bytes\r\nTroms\u00f8\t7\r\n";
  EXPECT_EQ(read_table({reinterpret_cast<const char*>(utf16.data()), 2 * utf16.size()}), "Troms\u00f8|7|1;");
}

TEST(CsvReaderTest, ErrorsNameTheFileRowAndColumn) {
  const std::pair<std::string_view, const char*> cases[] = {
      {"", "table.csv: the header row lacks these required columns: name, size_bytes"},
      {"name;weight\n", "required columns: size_bytes"},
      {"name,size_bytes,Name\n", "row 1: column name occurs twice"},
      {"name,size_bytes,wieght\n", R"(unknown column "wieght"; rename it to weight)"},
      {"name,size_bytes\r\n\r\na,x\r\n", R"(table.csv: row 3: column size_bytes: "x" is not a number)"},
      {"name,size_bytes\na,\n", "row 2: column size_bytes: a value is required"},
      {"name,size_bytes\na,1.5\n", "is not an integer"},
      {"name,size_bytes\na,-1\n", "-1 is outside the range 0 to"},
      {"name,size_bytes,weight\na,1,nan\n", "is not a number"},
      {"name,size_bytes,weight\na,1,0,5\n", "row 2: 4 cells, but the header has 3"},
      {"name,size_bytes\n\"a,1\nb,2\n", "row 2: a quoted cell has no closing quote"},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(read_table(text), HasSubstr(expected));
}

TEST(NumberParserTest, RefusesToGuess) {
  EXPECT_THAT(read_table("name,size_bytes,weight\na,1,\"1,234\""), HasSubstr(R"(table.csv: "1,234" is ambiguous)"));
  EXPECT_THAT(read_table("name;size_bytes;weight\na;1;1.234"), HasSubstr(R"("1.234" is ambiguous)"));
  EXPECT_EQ(read_table("name;size_bytes;weight\na;1;1.234\nb;1;0.5"), "a|1|1.234;b|1|0.5;");
  EXPECT_FALSE(NumberParser(/*assumes_decimal_point=*/true).parse_integer("1.000"));
  EXPECT_EQ(NumberParser(/*assumes_decimal_point=*/true).parse_integer("1,000"), 1000);
  NumberParser parser(/*assumes_decimal_point=*/false);
  EXPECT_EQ(parser.parse_number("-1,234"), -1.234);
  EXPECT_EQ(parser.parse_number("1.234,5"), 1234.5);
  EXPECT_THAT(describe_result(parser.parse_number("2.500")), HasSubstr("ambiguous"));
}

TEST(NumberParserTest, OnlyCommaSeparatorImpliesADecimalMark) {
  EXPECT_THAT(read_table("name;size_bytes;weight\na;1;1,500"), HasSubstr(R"("1,500" is ambiguous)"));
  EXPECT_THAT(read_table("name\tsize_bytes\tweight\na\t1\t1.500"), HasSubstr(R"("1.500" is ambiguous)"));
  EXPECT_EQ(read_table("name;size_bytes;weight\na;1;1,500\nb;1;0,5"), "a|1|1.5;b|1|0.5;");
  EXPECT_EQ(read_table("name,size_bytes,weight\na,1,1.500"), "a|1|1.5;");
}

TEST(CsvReaderTest, PercentSignInTheHeaderAppliesOnce) {
  EXPECT_EQ(read_table("name,size_bytes,Weight (%)\na,1,0.5\nb,1,0.5%"), "a|1|0.005;b|1|0.005;");
}

TEST(CsvReaderTest, CommentMayContainSeparatorsAndQuotes) {
  EXPECT_EQ(read_table("# name,size_bytes\r\n#a,1\r\n# b,\"c,d\r\n\"#e\",2\r\n#f,3"), "#e|2|1;");
  EXPECT_EQ(read_table("pass,name,size_bytes\n# P1,a,1\nP2,b,2"), "b|2|1;");
  EXPECT_THAT(read_table("pass,name,size_bytes\n# P1,a,1\n#2,b,2"), HasSubstr(R"(row 3: "#2" is ambiguous)"));
  EXPECT_THAT(read_table("size_bytes,name\n#N/A,a"), HasSubstr("is not a number"));
  CsvWriter table{"name", "size_bytes"};
  table.add_row("#a", 1);
  EXPECT_EQ(read_table(table.get_text()), "#a|1|1;");
}

TEST(CsvWriterTest, TextStaysTextAndReadsBackUnchanged) {
  CsvWriter table{"name", "size_bytes", "weight"};
  table.add_row("=1+1", 1, 0.25);
  table.add_row("a \"b\", c", 2, std::optional<double>());
  table.add_row("'@x", 3, 100.0);
  EXPECT_EQ(table.get_text(), "name,size_bytes,weight\n'=1+1,1,0.25\n\"a \"\"b\"\", c\",2,\n''@x,3,100\n");
  EXPECT_EQ(read_table(table.get_text()), "=1+1|1|0.25;a \"b\", c|2|1;'@x|3|100;");
}

}  // namespace
}  // namespace crossflow
