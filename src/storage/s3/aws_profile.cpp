#include "storage/s3/aws_profile.hpp"

#include <cctype>
#include <cstdlib>

#include "base/field_parser.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {
namespace {

std::string_view trim_blanks(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r";
  text = text.substr(0, text.find_last_not_of(kBlanks) + 1);
  return text.substr(std::min(text.find_first_not_of(kBlanks), text.size()));
}

/// A service usually cannot read a home directory, so only a file that `variable` names must be readable.
Result<AwsProfile> read_section(const char* variable, const char* default_name, const std::string& section_name) {
  const std::optional<std::string> path = get_variable({variable});
  const Result<Bytes> text =
      read_whole_file(get_posix_file_system(),
                      path.value_or(fmt::format("{}/.aws/{}", get_variable({"HOME"}).value_or(""), default_name)));
  if (text) return parse_aws_profile(as_string_view(*text), section_name);
  if (!path || text.error().code == ErrorCode::NotFound) return {};
  return make_error(text.error().code, "{}: {}", variable, text.error().message);
}

}  // namespace

std::optional<std::string> get_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return std::nullopt;
}

AwsProfile parse_aws_profile(std::string_view text, std::string_view section_name) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);  // A byte order mark.
  AwsProfile profile;
  bool is_selected = false;
  std::size_t setting_indent = std::string_view::npos;
  while (!text.empty()) {
    const std::string_view indented_line = take_field(text, '\n');
    const std::size_t indent = indented_line.find_first_not_of(" \t");
    std::string_view line = trim_blanks(indented_line);
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    if (line.starts_with('[')) {
      is_selected = trim_blanks(take_field(line, ']').substr(1)) == section_name;
      setting_indent = std::string_view::npos;
    } else if (is_selected && indent <= setting_indent) {
      setting_indent = indent;
      std::string name(trim_blanks(take_field(line, '=')));
      for (char& character : name) character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
      if (!line.empty()) profile[name] = trim_blanks(line);
    }
  }
  return profile;
}

Result<AwsProfile> read_aws_profile(const std::optional<std::string>& profile_name) {
  const std::string name = profile_name.value_or(get_variable({"AWS_PROFILE"}).value_or("default"));
  ASSIGN_OR_RETURN(AwsProfile profile, read_section("AWS_SHARED_CREDENTIALS_FILE", "credentials", name));
  ASSIGN_OR_RETURN(AwsProfile configuration,
                   read_section("AWS_CONFIG_FILE", "config", name == "default" ? name : "profile " + name));
  profile.merge(configuration);
  if (profile.empty() && name != "default") {
    return make_error(ErrorCode::InvalidArgument,
                      "the profile {:?} is not in AWS_SHARED_CREDENTIALS_FILE, AWS_CONFIG_FILE or ~/.aws", name);
  }
  return profile;
}

}  // namespace crossflow
