#include "ground/s3/aws_credential_sources.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <strings.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <set>

#include "base/core/posix.hpp"
#include "base/core/zoned_time.hpp"
#include "base/file_system/file_system.hpp"
#include "ground/s3/curl_pool.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxProcessOutputBytes = 64 << 10;
constexpr int kProcessTimeoutSeconds = 30;
constexpr const char* kContainerHost = "169.254.170.2";
constexpr const char* kInstanceMetadataUrl = "http://169.254.169.254";

bool fits_header(std::string_view value) {
  return std::ranges::all_of(value, [](char character) { return character >= ' ' && character <= '~'; });
}

/// `get_field` returns an empty string for an absent field.
Result<AwsCredentials> make_credentials(const std::function<std::string(const char*)>& get_field) {
  AwsCredentials credentials{get_field("AccessKeyId"), get_field("SecretAccessKey"), get_field("SessionToken")};
  if (credentials.session_token.empty()) credentials.session_token = get_field("Token");
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty() ||
      !fits_header(credentials.access_key_id + credentials.session_token))
    return make_error(ErrorCode::Corrupt, "the source's reply has no valid AccessKeyId and SecretAccessKey");
  if (std::string expiration = get_field("Expiration"); !expiration.empty()) {
    // The AWS tools also accept a space before the time, the zone UTC, and no zone.
    if (const std::size_t offset = expiration.find(' '); offset < expiration.find(':')) expiration[offset] = 'T';
    credentials.expiry_time = parse_zoned_time(expiration);
    if (!credentials.expiry_time)
      credentials.expiry_time = parse_zoned_time(expiration.substr(0, expiration.find("UTC")) + "Z");
    if (!credentials.expiry_time) return make_error(ErrorCode::Corrupt, "Expiration is not an RFC 3339 time");
  }
  return credentials;
}

/// The platform replaces a token file, so each renewal reads it again.
Result<std::string> read_token_file(const std::string& path) {
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(get_posix_file_system(), path));
  const std::string_view text = as_string_view(bytes);
  return std::string(text.substr(0, text.find_last_not_of("\r\n") + 1));
}

Result<std::string> fetch_text(const CurlRequest& request, const AwsSettings& settings = {}) {
  if (!std::ranges::all_of(request.headers, fits_header))
    return make_error(ErrorCode::InvalidArgument, "the token for {} has a control character",
                      describe_request(request));
  CurlPool pool(settings.find_setting("ca_bundle", {"AWS_CA_BUNDLE"}));
  ASSIGN_OR_RETURN(CurlResponse response, Result<CurlResponse>(pool.perform_requests({&request, 1})[0]));
  if (response.status == 200) return std::move(response.body);
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return make_error(ErrorCode::Unavailable, "{} failed with HTTP {} {}", describe_request(request), response.status,
                    document.document_element().child("Error").child_value("Code"));
}

Result<AwsCredentials> read_profile_credentials(const std::optional<std::string>& profile_name) {
  ASSIGN_OR_RETURN(AwsProfile profile, read_aws_profile(profile_name));
  if (!profile.contains("aws_access_key_id") || !profile.contains("aws_secret_access_key"))
    return make_error(ErrorCode::NotFound, "the profile lacks aws_access_key_id or aws_secret_access_key");
  return AwsCredentials{profile["aws_access_key_id"], profile["aws_secret_access_key"], profile["aws_session_token"]};
}

Result<AwsCredentials> run_credential_process(const std::string& command) {
  std::string quoted_command = fmt::format("exec </dev/null timeout -s KILL {}", kProcessTimeoutSeconds);
  for (const std::string& word : split_quoted_words(command)) {
    quoted_command += " '";
    for (const char character : word) quoted_command += character == '\'' ? R"('\'')" : std::string(1, character);
    quoted_command += "'";
  }
  FILE* const pipe = ::popen(quoted_command.c_str(), "re");  // NOLINT(cert-env33-c): every word is quoted.
  if (pipe == nullptr) return make_errno_error(ErrorCode::Io, "cannot start credential_process");
  // The output waits in the pipe until the process has ended, because a background child may never close the pipe.
  const FileDescriptor reader(::fcntl(::fileno(pipe), F_DUPFD_CLOEXEC, 0));
  const int status = ::pclose(pipe);
  if (::fcntl(reader.get(), F_SETFL, O_NONBLOCK) != 0)
    return make_errno_error(ErrorCode::Io, "cannot read the output of credential_process");
  std::string output(kMaxProcessOutputBytes, '\0');
  output.resize(std::max<ssize_t>(::read(reader.get(), output.data(), output.size()), 0));
  if (const auto json = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
      json.contains("Version") && json["Version"] != 1)
    return make_error(ErrorCode::UnsupportedFormat, "credential_process printed a Version other than 1");
  if (status == 0) return parse_json_credentials(output);
  if (WIFEXITED(status))
    return make_error(ErrorCode::Io, "credential_process exited with code {}", WEXITSTATUS(status));
  return make_error(ErrorCode::Io, "credential_process was killed; its timeout is {} s", kProcessTimeoutSeconds);
}

AwsCredentialSource make_web_identity_source(const AwsSettings& settings, const std::string& region,
                                             const std::string& role, const std::string& token_path,
                                             const std::string& session_name) {
  const std::string url =
      settings.find_endpoint("sts", "AWS_ENDPOINT_URL_STS").value_or(get_default_endpoint("sts", region));
  return [=]() -> Result<AwsCredentials> {
    ASSIGN_OR_RETURN(const std::string token, read_token_file(token_path));
    const std::string form = fmt::format(
        "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}&WebIdentityToken={}",
        percent_encode(role), percent_encode(session_name.empty() ? "crossflow" : session_name), percent_encode(token));
    const ByteView body[] = {as_byte_view(form)};
    return fetch_text({.method = "POST", .url = url, .body = body}, settings).and_then(parse_sts_credentials);
  };
}

Result<AwsCredentialSource> make_container_source(const std::string& url) {
  const std::set<std::string> local_hosts{"localhost", "[::1]", kContainerHost, "169.254.170.23", "[fd00:ec2::23]"};
  const std::string host = get_url_host(url);
  in_addr address{};
  const bool is_local =
      local_hosts.contains(host) || (host.starts_with("127.") && ::inet_pton(AF_INET, host.c_str(), &address) == 1);
  if (!is_local && !url.starts_with("https://")) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the container credentials URL {:?} must use HTTPS, or HTTP on loopback or the container agent's address", url);
  }
  return [=]() -> Result<AwsCredentials> {
    CurlRequest request{.url = url, .may_use_proxy = !is_local};
    std::optional<std::string> token = get_variable({"AWS_CONTAINER_AUTHORIZATION_TOKEN"});
    if (const auto path = get_variable({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"})) {
      ASSIGN_OR_RETURN(token, read_token_file(*path));
    }
    if (token) request.headers.push_back("Authorization: " + *token);
    return fetch_text(request).and_then(parse_json_credentials);
  };
}

/// IMDSv2.
Result<AwsCredentials> fetch_instance_credentials(const std::string& endpoint_url) {
  const std::string root = endpoint_url.substr(0, endpoint_url.find_last_not_of('/') + 1) + "/latest";
  ASSIGN_OR_RETURN(const std::string token, fetch_text({.method = "PUT",
                                                        .url = root + "/api/token",
                                                        .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"},
                                                        .may_use_proxy = false}));
  CurlRequest request{.url = root + "/meta-data/iam/security-credentials/",
                      .headers = {"X-aws-ec2-metadata-token: " + token},
                      .may_use_proxy = false};
  ASSIGN_OR_RETURN(const std::string roles, fetch_text(request));
  request.url += roles.substr(0, roles.find_first_of("\r\n"));
  ASSIGN_OR_RETURN(AwsCredentials credentials, fetch_text(request).and_then(parse_json_credentials));
  // While the service cannot renew credentials, it returns expired ones, which AWS still accepts.
  if (credentials.expiry_time <= WallTime::clock::now()) credentials.expiry_time.reset();
  return credentials;
}

}  // namespace

Result<AwsCredentials> parse_json_credentials(std::string_view text) {
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return make_credentials([&](const char* name) {
    return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
  });
}

Result<AwsCredentials> parse_sts_credentials(std::string_view text) {
  pugi::xml_document document;
  document.load_buffer(text.data(), text.size());
  const pugi::xml_node fields =
      document.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
  return make_credentials([&](const char* name) { return fields.child_value(name); });
}

Result<AwsCredentialSource> select_credential_source(const AwsSettings& settings, const std::string& region,
                                                     const std::optional<std::string>& profile_name) {
  if (!profile_name && get_variable({"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"})) {
    const AwsCredentials credentials{get_variable({"AWS_ACCESS_KEY_ID"}).value_or(""),
                                     get_variable({"AWS_SECRET_ACCESS_KEY"}).value_or(""),
                                     get_variable({"AWS_SESSION_TOKEN"}).value_or("")};
    if (credentials.access_key_id.empty() || credentials.secret_access_key.empty())
      return make_error(ErrorCode::InvalidArgument, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
    return [=] { return credentials; };
  }
  if (const auto token_path = get_variable({"AWS_WEB_IDENTITY_TOKEN_FILE"}); token_path && !profile_name) {
    const auto role = get_variable({"AWS_ROLE_ARN"});
    if (!role) return make_error(ErrorCode::InvalidArgument, "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN");
    return make_web_identity_source(settings, region, *role, *token_path,
                                    get_variable({"AWS_ROLE_SESSION_NAME"}).value_or(""));
  }

  ASSIGN_OR_RETURN(AwsProfile profile, read_aws_profile(profile_name));
  if (profile.contains("role_arn") && profile.contains("web_identity_token_file"))
    return make_web_identity_source(settings, region, profile["role_arn"], profile["web_identity_token_file"],
                                    profile["role_session_name"]);
  // A later source would act under another identity than the profile's.
  for (const char* name : {"role_arn", "sso_session", "sso_start_url"}) {
    if (!profile.contains(name)) continue;
    return make_error(ErrorCode::InvalidArgument,
                      "the AWS profile's {} is not supported; use a second profile with "
                      "'credential_process = aws configure export-credentials --profile NAME'",
                      name);
  }
  if (profile.contains("aws_access_key_id")) return std::bind_front(read_profile_credentials, profile_name);
  if (profile.contains("credential_process"))
    return std::bind_front(run_credential_process, profile["credential_process"]);
  if (profile.contains("aws_secret_access_key"))
    return make_error(ErrorCode::InvalidArgument, "the AWS profile's aws_secret_access_key needs aws_access_key_id");
  if (profile.contains("web_identity_token_file"))
    return make_error(ErrorCode::InvalidArgument, "the AWS profile's web_identity_token_file needs role_arn");
  if (profile_name)
    return make_error(ErrorCode::InvalidArgument, "the AWS profile {:?} has no credentials", *profile_name);

  if (const auto path = get_variable({"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"}))
    return make_container_source(fmt::format("http://{}{}", kContainerHost, *path));
  if (const auto url = get_variable({"AWS_CONTAINER_CREDENTIALS_FULL_URI"})) return make_container_source(*url);

  // This source spares an EC2 instance a stored key, so enable it there. It is off by default, because at a ground
  // site any host of the local network could answer at that address (journal/s3-credentials.md).
  const auto endpoint_url = get_variable({"AWS_EC2_METADATA_SERVICE_ENDPOINT"});
  const std::string is_disabled = get_variable({"AWS_EC2_METADATA_DISABLED"}).value_or("true");
  if (::strcasecmp(is_disabled.c_str(), "false") == 0)
    return std::bind_front(fetch_instance_credentials, endpoint_url.value_or(kInstanceMetadataUrl));
  return make_error(
      ErrorCode::InvalidArgument,
      "an S3 store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or "
      "AWS_EC2_METADATA_DISABLED=false for the role of an EC2 instance");
}

}  // namespace crossflow
