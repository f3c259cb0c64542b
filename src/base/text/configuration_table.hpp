// Reads the tables of a configuration file, and refuses the keys that nobody reads.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "base/core/error.hpp"
#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// The range of a link rate in a configuration or a scenario.
inline constexpr double kMinRateMbps = 1e-6;
inline constexpr double kMaxRateMbps = 1e7;

/// A getter returns nullopt if the key is absent or invalid, and reading continues after an error. read_file() returns
/// the first error, but prefers an unknown key, because a misspelling also causes a missing key.
class ConfigurationTable {
 public:
  using Reader = std::function<void(ConfigurationTable&)>;

  static Result<> read_file(const std::filesystem::path& path, const Reader& reader);
  /// As read_file(), if `path` has the contents `text`. The keys of the TOML text `overrides` replace its own.
  static Result<> read_text(const std::filesystem::path& path, const std::string& text, const Reader& reader,
                            std::string_view overrides);

  /// Returns false if the table is absent.
  bool read_table(std::string_view key, const Reader& reader);
  void read_tables(std::string_view key, const Reader& reader);
  /// Accepts an optional table with any keys.
  void skip_table(std::string_view key);

  [[nodiscard]] bool has_key(std::string_view key) const;
  /// Returns the value of each key, in a form that ignores layout and comments. The keys of a subtable have dotted
  /// names.
  [[nodiscard]] std::map<std::string, std::string> list_values(
      std::initializer_list<std::string_view> omitted_keys) const;
  void require_keys(std::initializer_list<std::string_view> keys);
  /// Records an error that names the file, the line and the key.
  void reject_key(std::string_view key, std::string_view problem);

  std::optional<bool> get_bool(std::string_view key);
  std::optional<std::string> get_string(std::string_view key);
  /// Also accepts a single string.
  std::optional<std::vector<std::string>> get_strings(std::string_view key);
  std::optional<double> get_number(std::string_view key, double minimum, double maximum);
  std::optional<std::uint64_t> get_integer(std::string_view key, std::uint64_t minimum,
                                           std::uint64_t maximum = INT64_MAX);
  /// The file gives a number of `unit`, from `minimum` to `maximum`.
  std::optional<Duration> get_duration(std::string_view key, Duration unit, double minimum, double maximum);
  /// The file gives a positive number of Mbit/s.
  std::optional<Rate> get_rate(std::string_view key, double min_mbps = kMinRateMbps);
  /// The file gives a date-time with an offset, or seconds after `origin`.
  std::optional<WallTime> get_time(std::string_view key, WallTime origin);
  std::optional<std::string> get_path(std::string_view key);

  /// `parse` converts a string to a Result.
  template <typename Parse>
  auto get_parsed(std::string_view key, Parse parse)
      -> std::optional<typename decltype(parse(std::string()))::value_type> {
    const std::optional<std::string> text = get_string(key);
    if (!text) return std::nullopt;
    auto result = parse(*text);
    if (result) return std::move(*result);
    reject_key(key, result.error().message);
    return std::nullopt;
  }

  /// Returns an absolute path; a relative `path` starts at the file's directory.
  [[nodiscard]] std::string resolve_path(const std::string& path) const;

 private:
  struct State;
  explicit ConfigurationTable(State& state) : state_(state) {}

  State& state_;
};

}  // namespace crossflow
