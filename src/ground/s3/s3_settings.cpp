#include "ground/s3/s3_settings.hpp"

#include "base/core/field_parser.hpp"
#include "base/naming/names.hpp"
#include "ground/s3/aws_credential_sources.hpp"
#include "ground/s3/aws_profile.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kUnreservedCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
constexpr int kMaxRetentionDays = 36'500;

Result<ObjectLock> parse_object_lock(const std::string& text) {
  std::string_view fields = text;
  const std::string mode(take_field(fields, ':'));
  int day_count = 0;
  if ((mode == "GOVERNANCE" || mode == "COMPLIANCE") && take_number(fields, ':', day_count) && day_count > 0 &&
      day_count <= kMaxRetentionDays && text == fmt::format("{}:{}", mode, day_count)) {
    return ObjectLock{mode, std::chrono::days(day_count)};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "CROSSFLOW_S3_OBJECT_LOCK is {:?}, expected GOVERNANCE:DAYS or COMPLIANCE:DAYS, with 1 to {} days",
                    text, kMaxRetentionDays);
}

}  // namespace

std::string get_s3_region(const AwsSettings& aws) {
  return aws.find_setting("region", {"AWS_REGION", "AWS_DEFAULT_REGION"}).value_or(S3Settings().region);
}

std::optional<std::string> find_kms_key_id(const AwsSettings& aws) {
  return aws.find_setting("kms_key_id", {"CROSSFLOW_S3_KMS_KEY_ID"});
}

Result<S3Settings> read_s3_settings(std::string_view url, const std::optional<std::string>& profile_name) {
  const std::string_view path = url.substr(kS3Scheme.size(), url.find_last_not_of('/') + 1 - kS3Scheme.size());
  S3Settings settings{.bucket = std::string(path.substr(0, path.find('/')))};
  if (!validate_file_name(path) || settings.bucket.find_first_not_of(kUnreservedCharacters) != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, R"("{}" is not a store URL, expected s3://BUCKET[/PREFIX])", url);
  }
  if (path.size() > settings.bucket.size())
    settings.prefix = fmt::format("{}/", path.substr(settings.bucket.size() + 1));
  // Even with keys in the environment, the profile may hold the endpoint, the encryption and the retention.
  const Result<AwsProfile> profile = read_aws_profile(profile_name);
  if (!profile) return make_error(ErrorCode::InvalidArgument, "{}", profile.error().message);
  const AwsSettings aws{*profile, /*uses_environment=*/!profile_name};
  settings.endpoint_url = aws.find_endpoint("s3", "AWS_ENDPOINT_URL_S3");
  if (const auto& endpoint = settings.endpoint_url;
      endpoint && !endpoint->starts_with("https://") && !endpoint->starts_with("http://")) {
    return make_error(ErrorCode::InvalidArgument, R"(AWS_ENDPOINT_URL "{}" must start with https:// or http://)",
                      *endpoint);
  }
  if (const std::string endpoint = settings.endpoint_url.value_or("") + "/";
      endpoint.find("/" + settings.bucket + "/", endpoint.find("://") + 3) != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, R"(AWS_ENDPOINT_URL "{}" must not include the bucket "{}")",
                      *settings.endpoint_url, settings.bucket);
  }
  const std::string style = aws.find_setting("addressing_style", {"CROSSFLOW_S3_ADDRESSING_STYLE"})
                                .value_or(aws.find_setting("s3.addressing_style", {}).value_or("auto"));
  if (style != "auto" && style != "path" && style != "virtual")
    return make_error(ErrorCode::InvalidArgument, "CROSSFLOW_S3_ADDRESSING_STYLE is {:?}, expected path or virtual",
                      style);
  settings.is_virtual_hosted = style == "virtual";
  settings.ca_bundle_path = aws.find_setting("ca_bundle", {"AWS_CA_BUNDLE"});
  settings.kms_key_id = find_kms_key_id(aws);
  if (const auto text = aws.find_setting("object_lock", {"CROSSFLOW_S3_OBJECT_LOCK"})) {
    ASSIGN_OR_RETURN(settings.object_lock, parse_object_lock(*text));
  }
  settings.region = get_s3_region(aws);
  ASSIGN_OR_RETURN(AwsCredentialSource source, select_credential_source(aws, settings.region, profile_name));
  settings.credentials = std::make_shared<AwsCredentialCache>(std::move(source));
  return settings;
}

}  // namespace crossflow
