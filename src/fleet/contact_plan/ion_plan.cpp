#include <algorithm>
#include <charconv>
#include <limits>
#include <span>

#include "fleet/contact_plan/calendar_time.hpp"
#include "fleet/contact_plan/ion_schedule.hpp"

namespace crossflow {
namespace {

using Tokens = std::span<const std::string_view>;

constexpr std::size_t kContactBatchSize = 1024;

/// ION parses integers as C does: 010 is 8, and 0x10 is 16.
template <typename Integer>
Result<Integer> parse_c_integer(std::string_view name, std::string_view text) {
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  const int base = is_hexadecimal ? 16 : (text.starts_with('0') ? 8 : 10);
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin() + (is_hexadecimal ? 2 : 0), text.end(), value, base);
  if (error == std::errc() && end == text.end()) return value;
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}, expected an integer from 0 to {}", name, text,
                    std::numeric_limits<Integer>::max());
}

void split_tokens(std::string_view line, std::vector<std::string_view>& tokens) {
  constexpr std::size_t kMaxTokenCount = 9;  // One more than the longest command.
  const auto is_space = [](char character) { return character == ' ' || character == '\t' || character == '\r'; };
  tokens.clear();
  for (auto end = line.begin(); tokens.size() < kMaxTokenCount;) {
    const auto start = std::find_if_not(end, line.end(), is_space);
    if (start == line.end()) return;
    end = std::find_if(start, line.end(), is_space);
    tokens.emplace_back(start, end);
  }
}

Result<> check_argument_count(Tokens arguments, std::size_t minimum, std::size_t maximum, std::string_view usage) {
  if (arguments.size() >= minimum && arguments.size() <= maximum && !arguments.back().starts_with('#')) return {};
  return make_error(ErrorCode::InvalidArgument, "expected '{}', with no comment after it", usage);
}

Result<DtnNodePair> parse_node_pair(Tokens arguments) {
  ASSIGN_OR_RETURN(const DtnNodeNumber source, parse_node_number(arguments[0]));
  ASSIGN_OR_RETURN(const DtnNodeNumber destination, parse_node_number(arguments[1]));
  return DtnNodePair(source, destination);
}

class IonParser {
 public:
  explicit IonParser(std::optional<std::int64_t> epoch_s)
      : initial_time_{epoch_s.value_or(0), epoch_s.has_value()}, reference_time_(initial_time_) {}

  Result<> parse_line(std::string_view line) {
    ++line_number_;
    split_tokens(line, tokens_);
    const Tokens tokens = tokens_;
    if (tokens.size() < 2) return {};
    if (tokens[0] == "##" && tokens.size() > 2 && tokens[2].ends_with("admin")) {
      is_in_other_section_ = tokens[1] == "begin" && tokens[2] != "ionadmin";
    }
    if (is_in_other_section_) return {};
    const char command = tokens[0].front();  // ION ignores the rest of the token.
    if (command == '@') {
      const Result<Time> time = parse_time(tokens[1]);
      if (!time) return make_error(ErrorCode::InvalidArgument, "line {}: {}", line_number_, time.error().message);
      reference_time_ = *time;
    } else if (command == 'a' && tokens[1] == "contact") {
      ++plan_.contact_count;
      if (const Result<> result = add_contact(tokens.subspan(2)); !result)
        plan_.record_skip(line_number_, result.error().message);
    } else if (const Result<> result = run_other_command(command, tokens[1], tokens.subspan(2)); !result) {
      plan_.record_warning(line_number_, "command ignored: " + result.error().message);
    }
    return {};
  }

  Result<DtnPlan> take_plan() {
    if (has_relative_times_ && plan_.has_unix_times) {
      return make_error(ErrorCode::InvalidArgument,
                        "the plan has both relative and absolute times; give the time that +0 means with --epoch");
    }
    flush_pending_contacts();
    apply_ion_commands(std::move(contacts_), std::move(ranges_), plan_);
    return std::move(plan_);
  }

 private:
  struct Time {
    std::int64_t seconds;
    bool is_unix_time;
  };

  [[nodiscard]] Result<Time> parse_time(std::string_view text) const {
    if (text == "0") return initial_time_;
    if (!text.starts_with('+'))
      return parse_ion_time(text).map([](std::int64_t seconds) { return Time{seconds, true}; });
    ASSIGN_OR_RETURN(const auto offset_s, parse_c_integer<std::uint32_t>("a relative time", text.substr(1)));
    return Time{reference_time_.seconds + offset_s, reference_time_.is_unix_time};
  }

  Result<std::int64_t> read_plan_time(std::string_view text) {
    ASSIGN_OR_RETURN(const Time time, parse_time(text));
    (time.is_unix_time ? plan_.has_unix_times : has_relative_times_) = true;
    return time.seconds;
  }

  Result<> run_other_command(char command, std::string_view object, Tokens arguments) {
    if (command == '#' || (object != "contact" && object != "range")) return {};
    if (command == 'a') return add_range(arguments);
    if (command == 'c' && object == "contact") return change_contact(arguments);
    if (command == 'd') return delete_intervals(object == "contact" ? contacts_ : ranges_, arguments);
    if (command == 'i' || command == 'l' || command == 'b') return {};  // Queries.
    return make_error(ErrorCode::InvalidArgument, "ionadmin has no such {} command", object);
  }

  Result<> add_contact(Tokens arguments) {
    RETURN_IF_ERROR(check_argument_count(arguments, 5, 6, "a contact START STOP FROM TO RATE [CONFIDENCE]"));
    ASSIGN_OR_RETURN(const DtnNodePair nodes, parse_node_pair(arguments.subspan(2)));
    const Result<IonInterval> contact = read_contact(arguments);
    if (!contact) plan_.nodes.insert({nodes.first, nodes.second});
    RETURN_IF_ERROR(contact);
    pending_contacts_.emplace_back(nodes, *contact);
    if (pending_contacts_.size() == kContactBatchSize) flush_pending_contacts();
    return {};
  }

  /// In one short loop, the cache misses of the lookups overlap.
  void flush_pending_contacts() {
    for (const auto& [nodes, contact] : pending_contacts_) {
      std::vector<IonInterval>& additions = contacts_[nodes].additions;
      if (additions.empty()) plan_.nodes.insert({nodes.first, nodes.second});
      additions.push_back(contact);
    }
    pending_contacts_.clear();
  }

  Result<IonInterval> read_contact(Tokens arguments) {
    if (arguments[0] == "-1") return make_error(ErrorCode::InvalidArgument, "a registration contact has no capacity");
    if (arguments[0] == "0") return make_error(ErrorCode::InvalidArgument, "a hypothetical contact has no capacity");
    ASSIGN_OR_RETURN(const std::int64_t start_s, read_plan_time(arguments[0]));
    ASSIGN_OR_RETURN(const std::int64_t end_s, read_plan_time(arguments[1]));
    ASSIGN_OR_RETURN(const std::uint32_t rate, read_rate(arguments.subspan(4)));
    return IonInterval{start_s, end_s, rate, line_number_};
  }

  /// Reads RATE [CONFIDENCE].
  Result<std::uint32_t> read_rate(Tokens arguments) {
    if (arguments.size() > 1) {
      double confidence = -1;
      const bool is_number =
          std::from_chars(arguments[1].begin(), arguments[1].end(), confidence).ptr == arguments[1].end();
      if (!(is_number && confidence >= 0 && confidence <= 1)) {
        return make_error(ErrorCode::InvalidArgument, "the confidence is {:?}, expected 0 to 1", arguments[1]);
      }
      if (confidence < 1) plan_.record_warning(line_number_, fmt::format("confidence {} is treated as 1", confidence));
    }
    return parse_c_integer<std::uint32_t>("the rate", arguments[0]);
  }

  Result<> add_range(Tokens arguments) {
    RETURN_IF_ERROR(check_argument_count(arguments, 5, 5, "a range START STOP FROM TO SECONDS"));
    ASSIGN_OR_RETURN(const std::int64_t start_s, read_plan_time(arguments[0]));
    ASSIGN_OR_RETURN(const std::int64_t end_s, read_plan_time(arguments[1]));
    ASSIGN_OR_RETURN(const DtnNodePair nodes, parse_node_pair(arguments.subspan(2)));
    ASSIGN_OR_RETURN(const auto light_time_s, parse_c_integer<std::uint32_t>("the light time", arguments[4]));
    ++plan_.range_count;
    ranges_[nodes].additions.push_back({start_s, end_s, light_time_s, line_number_});
    return {};
  }

  Result<> change_contact(Tokens arguments) {
    RETURN_IF_ERROR(check_argument_count(arguments, 4, 5, "c contact START FROM TO RATE [CONFIDENCE]"));
    ASSIGN_OR_RETURN(const DtnNodePair nodes, parse_node_pair(arguments.subspan(1)));
    ASSIGN_OR_RETURN(const std::int64_t start_s, read_plan_time(arguments[0]));
    ASSIGN_OR_RETURN(const std::uint32_t rate, read_rate(arguments.subspan(3)));
    contacts_[nodes].edits.push_back({line_number_, std::string(arguments[0]), start_s, rate});
    return {};
  }

  Result<> delete_intervals(IonCommandTable& table, Tokens arguments) {
    RETURN_IF_ERROR(check_argument_count(arguments, 3, 3, "d contact|range START|* FROM TO"));
    ASSIGN_OR_RETURN(const DtnNodePair nodes, parse_node_pair(arguments.subspan(1)));
    IonEdit edit{line_number_, std::string(arguments[0])};
    if (arguments[0] != "*") {
      ASSIGN_OR_RETURN(edit.start_s, read_plan_time(arguments[0]));
    }
    table[nodes].edits.push_back(std::move(edit));
    return {};
  }

  Time initial_time_;
  Time reference_time_;
  bool has_relative_times_ = false;
  bool is_in_other_section_ = false;  // Of a combined .rc file.
  std::uint32_t line_number_ = 0;
  std::vector<std::string_view> tokens_;
  std::vector<std::pair<DtnNodePair, IonInterval>> pending_contacts_;
  IonCommandTable contacts_;
  IonCommandTable ranges_;
  DtnPlan plan_{.position_name = "line"};
};

}  // namespace

Result<DtnNodeNumber> parse_node_number(std::string_view text) {
  const std::size_t separator = text.find('.');
  if (separator == std::string_view::npos) return parse_c_integer<DtnNodeNumber>("a node number", text);
  ASSIGN_OR_RETURN(const auto allocator, parse_c_integer<std::uint32_t>("an allocator", text.substr(0, separator)));
  ASSIGN_OR_RETURN(const auto node, parse_c_integer<std::uint32_t>("a node number", text.substr(separator + 1)));
  return DtnNodeNumber{allocator} << 32 | node;
}

std::string format_node_number(DtnNodeNumber number) {
  return number >> 32 == 0 ? std::to_string(number) : fmt::format("{}.{}", number >> 32, number & 0xffff'ffff);
}

Result<DtnPlan> parse_ion_plan(std::istream& input, char line_end, std::optional<std::int64_t> epoch_s) {
  IonParser parser(epoch_s);
  for (std::string line; std::getline(input, line, line_end);) RETURN_IF_ERROR(parser.parse_line(line));
  return parser.take_plan();
}

}  // namespace crossflow
