#include "base/text/csv_reader.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/text/csv_header.hpp"
#include "base/text/csv_writer.hpp"
#include "base/text/number_parser.hpp"
#include "base/text/text_file.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxHeaderOffsetBytes = 64 << 10;
constexpr std::size_t kMaxCellCount = 20'000;  // A spreadsheet has up to 16,384 columns.

std::string_view trim_spaces(std::string_view text) {
  for (std::size_t old_size = 0; std::exchange(old_size, text.size()) != text.size();) {
    for (const std::string_view space : {" ", "\t", "\u00a0"}) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

/// Splits text into rows of trimmed cells with libcsv.
class RowSplitter {
 public:
  RowSplitter(std::string_view text, char separator) : text_(text) {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, separator);
  }
  RowSplitter(const RowSplitter&) = delete;
  ~RowSplitter() { csv_free(&parser_); }

  /// Returns false at the end of the text. Empty cells at the end of the row are removed.
  bool read_row() {
    if (text_.empty()) return false;
    cells_.clear();
    ++row_number_;
    for (is_inside_row_ = true; is_inside_row_ && !text_.empty();) {
      const auto line_end = std::ranges::find_if(text_, [](char byte) { return byte == '\n' || byte == '\r'; });
      parse_text({text_.begin(), line_end});
      parse_text("\n");
      text_ = {line_end, text_.end()};
      if (!text_.empty()) text_.remove_prefix(text_.starts_with("\r\n") ? 2 : 1);
    }
    while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
    return !is_inside_row_;
  }

  /// Skips the next line without parsing its quotes if `is_skipped` is true for it, and returns whether it did.
  bool skip_line_if(const std::function<bool(std::string_view)>& is_skipped) {
    const std::string_view line = text_.substr(0, text_.find_first_of("\r\n"));
    if (!is_skipped(line)) return false;
    text_.remove_prefix(line.size());
    return read_row();
  }

  [[nodiscard]] const std::vector<std::string>& get_cells() const { return cells_; }
  [[nodiscard]] std::size_t get_row_number() const { return row_number_; }
  [[nodiscard]] bool has_open_quote() const { return is_inside_row_; }

 private:
  void parse_text(std::string_view text) { csv_parse(&parser_, text.data(), text.size(), add_cell, end_row, this); }

  static void add_cell(void* data, std::size_t size, void* splitter) {
    std::vector<std::string>& cells = static_cast<RowSplitter*>(splitter)->cells_;
    std::string_view cell = trim_spaces({static_cast<const char*>(data), size});
    if (cell.starts_with('\'') && needs_text_prefix(cell.substr(1))) cell.remove_prefix(1);
    if (cells.size() < kMaxCellCount) cells.emplace_back(cell);
  }
  static void end_row(int /*terminator*/, void* splitter) {
    static_cast<RowSplitter*>(splitter)->is_inside_row_ = false;
  }

  std::string_view text_;
  csv_parser parser_{};
  std::vector<std::string> cells_;
  std::size_t row_number_ = 0;
  bool is_inside_row_ = false;
};

/// Spreadsheets translate their error values, so this tests the form: #VALUE!, #NAME? or #N/A.
bool is_error_value(std::string_view cell) {
  constexpr std::string_view kIrregularValues[] = {"#NV", "#YOK", "#HIÁNYZIK", "#NENÍ_K_DISPOZICI", "#GETTING_DATA"};
  if (std::ranges::any_of(cell, [](char character) { return character >= 'a' && character <= 'z'; })) return false;
  return cell.ends_with('!') || cell.ends_with('?') || std::ranges::count(kIrregularValues, cell) != 0 ||
         (cell.find('/') != std::string_view::npos && cell.find_first_of("0123456789") == std::string_view::npos);
}

/// A spreadsheet's error value is no comment. In an ignored column, "#12" may be the label of a data row.
bool is_comment_line(std::string_view line, bool is_first_column_ignored) {
  line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ')));
  return line.starts_with(is_first_column_ignored ? "# " : "#") &&
         !is_error_value(line.substr(0, line.find_first_of(",;| \t\r\n")));
}

struct HeaderLocation {
  CsvHeader header;
  char separator = ',';
  std::size_t row_number = 0;
};

/// Returns the first row, under any separator, that lacks the fewest required columns.
HeaderLocation find_header(std::string_view text, const CsvColumns& columns) {
  HeaderLocation best{CsvHeader(columns, {})};
  for (const char separator : {',', ';', '\t', '|'}) {
    RowSplitter splitter(text.substr(0, kMaxHeaderOffsetBytes), separator);
    while (!best.header.get_missing_columns().empty() && splitter.read_row()) {
      CsvHeader header(columns, splitter.get_cells());
      if (header.get_missing_columns().size() >= best.header.get_missing_columns().size()) continue;
      best = {std::move(header), separator, splitter.get_row_number()};
    }
  }
  return best;
}

}  // namespace

struct CsvRow::State {
  const CsvHeader& header;
  RowSplitter splitter;
  NumberParser number_parser;
  std::optional<std::string> error;
};

std::size_t CsvRow::get_row_number() const { return state_.splitter.get_row_number(); }

bool CsvRow::has_error() const { return state_.error.has_value(); }

void CsvRow::reject_cell(std::string_view column, std::string_view problem) {
  if (!state_.error) state_.error = fmt::format("column {}: {}", column, problem);
}

std::string_view CsvRow::get_text(std::string_view column) const {
  const std::optional<std::size_t> index = state_.header.find_cell_index(column);
  const std::vector<std::string>& cells = state_.splitter.get_cells();
  return index && *index < cells.size() ? std::string_view(cells[*index]) : std::string_view();
}

std::optional<double> CsvRow::get_number(std::string_view column, double minimum, double maximum) {
  return get_parsed(column, [&](std::string_view text) -> Result<double> {
    ASSIGN_OR_RETURN(double value, state_.number_parser.parse_number(text));
    if (state_.header.is_percentage(column) && !text.ends_with('%')) value /= 100;
    if (value >= minimum && value <= maximum) return value;
    return make_error(ErrorCode::InvalidArgument, "{} is outside the range {} to {}", value, minimum, maximum);
  });
}

std::optional<std::uint64_t> CsvRow::get_integer(std::string_view column, std::uint64_t minimum,
                                                 std::uint64_t maximum) {
  return get_parsed(column, [&](std::string_view text) -> Result<std::uint64_t> {
    ASSIGN_OR_RETURN(const double value, state_.number_parser.parse_integer(text));
    if (value >= minimum && value <= maximum) return static_cast<std::uint64_t>(value);
    return make_error(ErrorCode::InvalidArgument, "{} is outside the range {} to {}", value, minimum, maximum);
  });
}

Result<> read_csv_file(const std::filesystem::path& path, const CsvColumns& columns,
                       const std::function<void(CsvRow&)>& handler) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  const auto make_row_error = [&](std::size_t row_number, std::string_view problem) {
    return make_error(ErrorCode::InvalidArgument, "{}: row {}: {}", path.string(), row_number, problem);
  };
  const auto [header, separator, header_row_number] = find_header(text, columns);
  if (!header.get_missing_columns().empty()) {
    return make_error(ErrorCode::InvalidArgument, "{}: the header row lacks these required columns: {}", path.string(),
                      fmt::join(header.get_missing_columns(), ", "));
  }
  if (const Result<> result = header.check_names(); !result)
    return make_row_error(header_row_number, result.error().message);

  CsvRow::State state{header, {text, separator}, NumberParser(/*assumes_decimal_point=*/separator == ',')};
  CsvRow row(state);
  const bool is_first_column_ignored = header.is_cell_ignored(0);
  while (true) {
    if (state.splitter.skip_line_if(
            [&](std::string_view line) { return is_comment_line(line, is_first_column_ignored); }))
      continue;
    if (!state.splitter.read_row()) break;
    const std::vector<std::string>& cells = state.splitter.get_cells();
    const bool is_comment = cells.size() == 1 && cells.front().starts_with('#');
    if (row.get_row_number() <= header_row_number || cells.empty() || is_comment || cells == header.get_cells())
      continue;
    if (is_first_column_ignored && cells.front().starts_with('#')) {
      return make_row_error(
          row.get_row_number(),
          fmt::format(R"("{:.60}" is ambiguous; start a comment with "# ", or remove the # from a data row)",
                      cells.front()));
    }
    if (cells.size() > header.get_cells().size()) {
      return make_row_error(row.get_row_number(),
                            fmt::format("{} cells, but the header has {}; quote any value that contains the separator",
                                        cells.size(), header.get_cells().size()));
    }
    for (const std::string_view column : columns.required) {
      if (row.get_text(column).empty()) row.reject_cell(column, "a value is required");
    }
    if (!state.error) handler(row);
    if (state.error) return make_row_error(row.get_row_number(), *state.error);
  }
  if (state.splitter.has_open_quote())
    return make_row_error(row.get_row_number(), "a quoted cell has no closing quote");
  return state.number_parser.check_decimal_mark().map_error(
      [&path](const Error& error) { return Error{error.code, path.string() + ": " + error.message}; });
}

}  // namespace crossflow
