#include "satellite/watch/checksum_format.hpp"

#include <charconv>

namespace crossflow {
namespace {

constexpr std::size_t kDigitCount = 2 * sizeof(Digest);

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  if (has_prefix) text.remove_prefix(prefix.size());
  return has_prefix;
}

std::optional<std::string> unescape_name(std::string_view text) {
  std::string name;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool is_escape = text[index] == '\\';
    const std::size_t code = is_escape && ++index < text.size() ? std::string_view("\\nr").find(text[index]) : 3;
    if (is_escape && code > 2) return std::nullopt;
    name += is_escape ? "\\\n\r"[code] : text[index];
  }
  return name;
}

std::optional<ChecksumLine> parse_line(std::string_view line) {
  const bool is_escaped = remove_prefix(line, "\\");
  std::string_view digits = line.substr(0, kDigitCount);
  std::string_view name = line.substr(digits.size());
  if (remove_prefix(line, "SHA256 (") || remove_prefix(line, "SHA256(") || remove_prefix(line, "SHA2-256(")) {
    name = line.substr(0, line.rfind(')'));
    digits = line.substr(name.size());
    if (!remove_prefix(digits, ") = ") && !remove_prefix(digits, ")= ")) return std::nullopt;
    digits = digits.substr(0, digits.find_last_not_of(" \t") + 1);
  } else if (!name.empty()) {
    if (!remove_prefix(name, " ") && !remove_prefix(name, "\t")) return std::nullopt;
    if (!remove_prefix(name, " ")) remove_prefix(name, "*");  // The flag of text or binary mode.
  }
  const std::optional<std::string> plain_name = is_escaped ? unescape_name(name) : std::string(name);
  if (digits.size() != kDigitCount || !plain_name || name.find('\0') != std::string_view::npos) return std::nullopt;
  ChecksumLine result{name == "-" ? "" : *plain_name};
  for (std::size_t index = 0; index < result.hash.size(); ++index) {
    const char* const start = &digits[2 * index];
    if (std::from_chars(start, start + 2, result.hash[index], 16).ptr != start + 2) return std::nullopt;
  }
  return result;
}

}  // namespace

Result<std::vector<ChecksumLine>> parse_checksum_lines(std::string_view text) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))
    return make_error(ErrorCode::InvalidArgument, "its encoding is UTF-16; expected UTF-8");
  std::vector<ChecksumLine> lines;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    const bool has_line_end = line.size() < text.size();
    text.remove_prefix(line.size());
    remove_prefix(text, "\r");
    remove_prefix(text, "\n");
    remove_prefix(line, "\xEF\xBB\xBF");  // `cat` can put a byte order mark on any line.
    line.remove_prefix(std::min(line.find_first_not_of(" \t"), line.size()));
    if (line.empty() || line.starts_with('#')) continue;
    std::optional<ChecksumLine> parsed = parse_line(line);
    if (!parsed && !has_line_end) return make_error(ErrorCode::Unavailable, "line {} is incomplete", line_number);
    if (!parsed) {
      return make_error(ErrorCode::InvalidArgument, "line {} lacks the format of sha256sum: {} hex digits and a name",
                        line_number, kDigitCount);
    }
    lines.push_back(std::move(*parsed));
  }
  if (lines.empty()) return make_error(ErrorCode::Unavailable, "it has no line in the format of sha256sum");
  return lines;
}

}  // namespace crossflow
