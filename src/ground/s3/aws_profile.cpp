#include "ground/s3/aws_profile.hpp"

#include <fmt/format.h>
#include <strings.h>
#include <unistd.h>

#include <cctype>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/core/field_parser.hpp"
#include "base/text/text_file.hpp"

namespace crossflow {
namespace {

std::string_view trim_blanks(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r";
  text = text.substr(0, text.find_last_not_of(kBlanks) + 1);
  return text.substr(std::min(text.find_first_not_of(kBlanks), text.size()));
}

/// A service usually cannot read a home directory, so only a file that `variable` names must be readable.
Result<std::string> read_profile_file(const char* variable, const char* default_path) {
  std::string path = get_variable({variable}).value_or(default_path);
  if (path.starts_with("~/")) path.replace(0, 1, get_variable({"HOME"}).value_or(""));
  if (::access(path.c_str(), R_OK) != 0 && (errno == ENOENT || !get_variable({variable}))) return {};
  Result<std::string> text = read_text_file(path);
  if (text) return text;
  return make_error(text.error().code, "{}: {}", variable, text.error().message);
}

}  // namespace

std::optional<std::string> get_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return std::nullopt;
}

std::optional<std::string> AwsSettings::find_setting(const std::string& name,
                                                     std::initializer_list<const char*> variables) const {
  if (auto value = get_variable(variables); value && uses_environment) return value;
  return profile.contains(name) ? std::optional(profile.at(name)) : std::nullopt;
}

std::optional<std::string> AwsSettings::find_endpoint(std::string_view service, const char* variable) const {
  const auto is_ignored = find_setting("ignore_configured_endpoint_urls", {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"});
  if (is_ignored && ::strcasecmp(is_ignored->c_str(), "true") == 0) return std::nullopt;
  const auto url = find_setting(fmt::format("services.{}.endpoint_url", service), {variable, "AWS_ENDPOINT_URL"});
  return url ? url : find_setting("endpoint_url", {});
}

std::string get_default_endpoint(std::string_view service, std::string_view region) {
  const char* domain = region.starts_with("cn-") ? "com.cn" : "com";
  return fmt::format("https://{}.{}.amazonaws.{}", service, region, domain);
}

std::vector<std::string> split_quoted_words(std::string_view text) {
  std::vector<std::string> words;
  bool is_in_word = false;
  char quote = '\0';
  for (; !text.empty(); text.remove_prefix(1)) {
    const bool was_in_word = std::exchange(is_in_word, quote != '\0' || (text[0] != ' ' && text[0] != '\t'));
    if (!is_in_word) continue;
    if (!was_in_word) words.emplace_back();
    if (quote == '\0' ? text[0] == '"' || text[0] == '\'' : text[0] == quote) {
      quote = quote == '\0' ? text[0] : '\0';
      continue;
    }
    if (text[0] == '\\' && text.size() > 1 && (quote == '\0' || (quote == '"' && (text[1] == '"' || text[1] == '\\'))))
      text.remove_prefix(1);
    words.back() += text[0];
  }
  return words;
}

AwsProfile parse_aws_profile(std::string_view text, std::string_view section_name) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);  // A byte order mark.
  AwsProfile profile;
  bool is_selected = false;
  std::string parent_name;
  std::size_t setting_indent = std::string_view::npos;
  while (!text.empty()) {
    const std::string_view indented_line = take_field(text, '\n');
    const std::size_t indent = indented_line.find_first_not_of(" \t");
    std::string_view line = trim_blanks(indented_line);
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    if (line.starts_with('[')) {
      is_selected = fmt::to_string(fmt::join(split_quoted_words(take_field(line, ']').substr(1)), " ")) == section_name;
      setting_indent = std::string_view::npos;
    } else if (is_selected) {
      std::string name(trim_blanks(take_field(line, line.find(':') < line.find('=') ? ':' : '=')));
      for (char& character : name) character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
      if (indent > setting_indent) {
        name.insert(0, parent_name + ".");
      } else {
        setting_indent = indent;
        parent_name = name;
      }
      if (!line.empty()) profile[name] = trim_blanks(line);
    }
  }
  return profile;
}

Result<AwsProfile> read_aws_profile(const std::optional<std::string>& profile_name) {
  const std::string name =
      profile_name.value_or(get_variable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"}).value_or("default"));
  ASSIGN_OR_RETURN(const auto credentials_text, read_profile_file("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"));
  ASSIGN_OR_RETURN(const auto text, read_profile_file("AWS_CONFIG_FILE", "~/.aws/config"));
  AwsProfile profile = parse_aws_profile(credentials_text, name);
  AwsProfile configuration = parse_aws_profile(text, "profile " + name);
  if (name == "default") configuration.merge(parse_aws_profile(text, name));
  // The keys of the configuration file have the lowest precedence, and never mix with others.
  if (profile.contains("aws_access_key_id") || profile.contains("credential_process") ||
      configuration.contains("credential_process")) {
    for (const char* key : {"aws_access_key_id", "aws_secret_access_key", "aws_session_token"})
      configuration.erase(key);
  }
  profile.merge(configuration);
  if (profile.contains("services")) {
    const AwsProfile services = parse_aws_profile(text, "services " + profile["services"]);
    if (services.empty())
      return make_error(ErrorCode::NotFound, "the AWS profile {:?} needs [services {}]", name, profile["services"]);
    for (const auto& [key, value] : services) profile["services." + key] = value;
  }
  if (profile.empty() && name != "default") {
    return make_error(ErrorCode::InvalidArgument,
                      "the profile {:?} is not in AWS_SHARED_CREDENTIALS_FILE, AWS_CONFIG_FILE or ~/.aws", name);
  }
  return profile;
}

}  // namespace crossflow
