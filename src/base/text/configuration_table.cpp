#include "base/text/configuration_table.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <sstream>

#include "base/text/text_file.hpp"
#include "base/text/toml_text.hpp"

namespace crossflow {
namespace {

/// Keeps the sum of an origin and an offset within the range of WallTime.
constexpr double kMaxTimeSeconds = 4.2e9;

struct FileState {
  std::filesystem::path path;
  std::optional<std::string> first_error;
  std::optional<std::string> unknown_key_error;
};

std::optional<std::string> to_text(const toml::node& node) {
  const std::optional<std::string> text = node.value_exact<std::string>();
  return text && !text->empty() && text->find('\0') == std::string::npos ? text : std::nullopt;
}

template <typename Number>
std::optional<Number> to_number(const toml::node& node, Number minimum, Number maximum) {
  // toml++ casts a floating-point value to an integer before it checks the range.
  if (std::integral<Number> && !(std::abs(node.value_exact<double>().value_or(0)) < 0x1p63)) return std::nullopt;
  const std::optional<Number> value = node.is_number() ? node.value<Number>() : std::nullopt;
  return value && *value >= minimum && *value <= maximum ? value : std::nullopt;
}

std::optional<WallTime> to_wall_time(const toml::date_time& value) {
  using namespace std::chrono;
  const auto& [date, time, offset] = value;
  if (!offset || date.year < 1970 || date.year > 2100) return std::nullopt;
  return sys_days(year(date.year) / date.month / date.day) + hours(time.hour) + minutes(time.minute - offset->minutes) +
         seconds(time.second) + nanoseconds(time.nanosecond);
}

void add_values(const std::string& name, const toml::node& node, std::map<std::string, std::string>& values) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, child] : *table) add_values(fmt::format("{}.{}", name, key.str()), child, values);
  } else {
    std::ostringstream text;
    text << toml::json_formatter(node);
    values[name] = text.str();
  }
}

}  // namespace

struct ConfigurationTable::State {
  FileState& file;
  const toml::table& table;
  std::string prefix;
  std::set<std::string_view> known_keys;

  const toml::node* find_node(std::string_view key) {
    known_keys.insert(key);
    return table.get(key);
  }

  std::string describe_problem(std::string_view key, std::string_view problem) const {
    const toml::node* node = table.get(key);
    return fmt::format("{}:{}: {}{}: {}", file.path.string(), (node != nullptr ? node : &table)->source().begin.line,
                       prefix, key, problem);
  }

  void reject_key(std::string_view key, std::string_view problem) const {
    if (!file.first_error) file.first_error = describe_problem(key, problem);
  }

  /// `convert` returns nullopt for a node that is not what `expected` describes.
  template <typename Convert>
  auto get_value(std::string_view key, std::string_view expected, Convert convert) -> decltype(convert(table)) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return std::nullopt;
    auto value = convert(*node);
    if (!value) reject_key(key, fmt::format("expected {}", expected));
    return value;
  }

  void read_keys(const Reader& reader) {
    ConfigurationTable wrapper(*this);
    reader(wrapper);
    for (const auto& [key, node] : table) {
      if (file.unknown_key_error || known_keys.contains(key.str())) continue;
      file.unknown_key_error = describe_problem(
          key.str(), fmt::format("unknown key; the keys of this table are {}", fmt::join(known_keys, ", ")));
    }
  }
};

Result<> ConfigurationTable::read_file(const std::filesystem::path& path, const Reader& reader) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return read_text(path, text, reader, "");
}

Result<> ConfigurationTable::read_text(const std::filesystem::path& path, const std::string& text, const Reader& reader,
                                       std::string_view overrides) {
  ASSIGN_OR_RETURN(toml::table root, parse_toml_text(path.string(), text));
  ASSIGN_OR_RETURN(const toml::table overriding, parse_toml_text("overrides", overrides));
  merge_toml_table(root, overriding);
  FileState file{path};
  State{file, root}.read_keys(reader);
  const std::optional<std::string>& error = file.unknown_key_error ? file.unknown_key_error : file.first_error;
  if (error) return make_error(ErrorCode::InvalidArgument, "{}", *error);
  return {};
}

bool ConfigurationTable::read_table(std::string_view key, const Reader& reader) {
  const toml::node* node = state_.find_node(key);
  if (node == nullptr) return false;
  const std::string name = state_.prefix + std::string(key);
  if (node->is_table()) {
    State{state_.file, *node->as_table(), name + '.'}.read_keys(reader);
  } else {
    reject_key(key, fmt::format("expected a table; write [{}]", name));
  }
  return true;
}

void ConfigurationTable::read_tables(std::string_view key, const Reader& reader) {
  const toml::node* node = state_.find_node(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return;
  const std::string name = state_.prefix + std::string(key);
  if (!node->is_array_of_tables()) return reject_key(key, fmt::format("expected a list of tables; write [[{}]]", name));
  std::size_t index = 0;
  for (const toml::node& element : *node->as_array()) {
    State{state_.file, *element.as_table(), fmt::format("{}[{}].", name, index++)}.read_keys(reader);
  }
}

void ConfigurationTable::skip_table(std::string_view key) {
  read_table(key, [](ConfigurationTable& table) {
    for (const auto& [name, node] : table.state_.table) table.state_.known_keys.insert(name.str());
  });
}

bool ConfigurationTable::has_key(std::string_view key) const { return state_.table.contains(key); }

std::map<std::string, std::string> ConfigurationTable::list_values(
    std::initializer_list<std::string_view> omitted_keys) const {
  std::map<std::string, std::string> values;
  for (const auto& [key, node] : state_.table) {
    if (std::ranges::count(omitted_keys, key.str()) == 0) add_values(std::string(key.str()), node, values);
  }
  return values;
}

void ConfigurationTable::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!has_key(key)) reject_key(key, "this key is required; add it");
  }
}

void ConfigurationTable::reject_key(std::string_view key, std::string_view problem) { state_.reject_key(key, problem); }

std::optional<bool> ConfigurationTable::get_bool(std::string_view key) {
  return state_.get_value(key, "true or false, without quotes",
                          [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::optional<std::string> ConfigurationTable::get_string(std::string_view key) {
  return state_.get_value(key, "a string in quotes that is not empty", to_text);
}

std::optional<std::vector<std::string>> ConfigurationTable::get_strings(std::string_view key) {
  return state_.get_value(key, "a list of strings that are not empty",
                          [](const toml::node& node) -> std::optional<std::vector<std::string>> {
                            if (const std::optional<std::string> text = to_text(node)) return std::vector{*text};
                            if (!node.is_array()) return std::nullopt;
                            std::vector<std::string> values;
                            for (const toml::node& element : *node.as_array()) {
                              const std::optional<std::string> text = to_text(element);
                              if (!text) return std::nullopt;
                              values.push_back(*text);
                            }
                            return values;
                          });
}

std::optional<double> ConfigurationTable::get_number(std::string_view key, double minimum, double maximum) {
  return state_.get_value(key, fmt::format("a number from {} to {}, without quotes", minimum, maximum),
                          [&](const toml::node& node) { return to_number(node, minimum, maximum); });
}

std::optional<std::uint64_t> ConfigurationTable::get_integer(std::string_view key, std::uint64_t minimum,
                                                             std::uint64_t maximum) {
  return state_.get_value(key, fmt::format("an integer from {} to {}, without quotes", minimum, maximum),
                          [&](const toml::node& node) { return to_number(node, minimum, maximum); });
}

std::optional<Duration> ConfigurationTable::get_duration(std::string_view key, Duration unit, double minimum,
                                                         double maximum) {
  const std::optional<double> count = get_number(key, minimum, maximum);
  return count ? std::optional(from_seconds(*count * to_seconds(unit))) : std::nullopt;
}

std::optional<Rate> ConfigurationTable::get_rate(std::string_view key, double min_mbps) {
  const std::optional<double> rate = get_number(key, min_mbps, kMaxRateMbps);
  return rate ? std::optional(Rate::from_megabits_per_second(*rate)) : std::nullopt;
}

std::optional<WallTime> ConfigurationTable::get_time(std::string_view key, WallTime origin) {
  constexpr std::string_view kExpected =
      "seconds, or a date-time with an offset such as 2027-03-01T12:00:00Z, without quotes";
  return state_.get_value(key, kExpected, [&](const toml::node& node) {
    if (node.is_date_time()) return to_wall_time(node.as_date_time()->get());
    const std::optional<double> seconds = to_number(node, -kMaxTimeSeconds, kMaxTimeSeconds);
    return seconds ? std::optional(origin + std::chrono::round<Duration>(std::chrono::duration<double>(*seconds)))
                   : std::nullopt;
  });
}

std::optional<std::string> ConfigurationTable::get_path(std::string_view key) {
  const std::optional<std::string> text = get_string(key);
  return text ? std::optional(resolve_path(*text)) : std::nullopt;
}

std::string ConfigurationTable::resolve_path(const std::string& path) const {
  return (std::filesystem::absolute(state_.file.path).parent_path() / path / "").parent_path();  // No trailing slash.
}

}  // namespace crossflow
