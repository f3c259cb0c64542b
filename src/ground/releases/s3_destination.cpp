// A staged copy is an incomplete multipart upload. Its handle has the upload ID, and a line for each part.
#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/releases/destination.hpp"
#include "ground/s3/s3_multipart.hpp"
#include "ground/s3/s3_object.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMinPartBytes = 16 << 20;
constexpr std::size_t kMaxKeyBytes = 1024;
/// The delays between the tries of a request add up to 1.55 s.
constexpr int kMaxTryCount = 6;

bool has_error_text(const auto& result, std::string_view text) {
  return !result && result.error().message.find(text) != std::string::npos;
}

class S3Destination final : public Destination {
 public:
  explicit S3Destination(S3Settings settings) : client_(std::move(settings)) {}

  [[nodiscard]] std::string get_location() const override { return client_.get_settings().get_url(); }

  Result<bool> has_path(const std::string& path) override {
    if (get_key(path).size() >= kMaxKeyBytes) return true;
    // MinIO accepts a key below an object or a delete marker, and then omits it from lists.
    for (std::string ancestor = path; ancestor != "."; ancestor = get_parent_path(ancestor)) {
      const Result<S3Response> response = client_.send_request({.method = "HEAD", .key = get_key(ancestor)});
      if (response || (has_error_text(response, "HTTP 400") && is_name_refused(ancestor))) return true;
      if (response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
      if (ancestor != path && response.error().message.ends_with(kDeleteMarkerSuffix)) return true;
    }
    return probe_existence(
        {.method = "GET", .query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", get_key(path) + "/"}}}, "<Key>");
  }

  Result<bool> has_content(const std::string& path, const ReleaseInfo& release) override {
    const auto open_object = [&](const S3Response& response) {
      return open_s3_object(client_, get_key(path), response.content_length);
    };
    return matches_release(client_.send_request({.method = "HEAD", .key = get_key(path)}).map(open_object), release);
  }

  Result<std::string> start_copy(const std::string& path, const std::string& /*tag*/) override {
    ASSIGN_OR_RETURN(const auto upload, S3MultipartUpload::create(client_, get_key(path)));
    return upload.id + "\n";
  }

  [[nodiscard]] bool can_resume() const override { return true; }

  Result<std::string> stage_copy(const std::string& path, const std::string& handle, File& content,
                                 const ReleaseInfo& release) override {
    const S3MultipartUpload upload = get_upload(path, handle);
    ASSIGN_OR_RETURN(S3Parts parts, release.size > kMinPartBytes ? upload.list_parts() : S3Parts());
    const std::uint64_t part_bytes = std::max(kMinPartBytes, release.size / kMaxStoredSegmentCount + 1);
    std::string staged_handle = upload.id + "\n";
    Bytes part;
    std::uint32_t part_count = 0;
    const auto upload_part = [&]() -> Result<> {
      const Digest hash = compute_sha256(part);
      const ByteView pieces[] = {part};
      if (parts[part_count].hash != hash) {
        ASSIGN_OR_RETURN(parts[part_count].entity_tag, upload.upload_part(part_count, hash, pieces));
      }
      staged_handle += fmt::format("{} {}\n", to_hex(hash), parts[part_count++].entity_tag);
      part.clear();
      return {};
    };
    const auto write_chunk = [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
      if (part.size() >= part_bytes) RETURN_IF_ERROR(upload_part());
      part.insert(part.end(), chunk.begin(), chunk.end());
      return {};
    };
    Result<> result = verify_content(content, release, write_chunk).and_then(upload_part);
    if (has_error_text(result, "QuotaExceeded:"))
      result.error().code = ErrorCode::Unavailable;  // The parts stay valid.
    RETURN_IF_ERROR(result);
    return staged_handle;
  }

  Result<CopyOutcome> publish_copy(const std::string& path, const std::string& handle) override {
    const S3MultipartUpload upload = get_upload(path, handle);
    std::string_view fields = std::string_view(handle).substr(handle.find('\n') + 1);
    S3Parts parts;
    for (std::uint32_t index = 0; !fields.empty(); ++index) {
      ASSIGN_OR_RETURN(parts[index].hash, parse_hex(take_field(fields, ' ')).and_then(to_digest));
      parts[index].entity_tag = take_field(fields, '\n');
    }
    // Some servers ignore If-None-Match, and it does not cover the keys above and below `path`.
    ASSIGN_OR_RETURN(const bool is_occupied, has_path(path));
    if (!is_occupied) {
      const Result<std::string> checksum = upload.assemble_parts(parts, {"If-None-Match: *"});
      if (checksum) return CopyOutcome::Published;
      const auto& [code, message] = checksum.error();
      // MinIO loses an upload's parts if it is killed during the completion.
      if (code == ErrorCode::Conflict ||
          (code == ErrorCode::Io && message.find("400 InvalidPart:") != std::string::npos))
        return CopyOutcome::Refused;
      if (code == ErrorCode::NotFound) return CopyOutcome::Absent;
      if (code != ErrorCode::AlreadyExists) return tl::make_unexpected(checksum.error());
    }
    // The existing object may be this upload, completed by an earlier try.
    ASSIGN_OR_RETURN(const bool is_staged, probe_existence(upload.make_request("GET")));
    return is_staged ? CopyOutcome::Refused : CopyOutcome::Absent;
  }

  Result<> discard_copy(const std::string& path, const std::string& handle) override {
    return get_upload(path, handle).abort_upload();
  }

 private:
  [[nodiscard]] std::string get_key(const std::string& path) const { return client_.get_settings().prefix + path; }

  S3MultipartUpload get_upload(const std::string& path, const std::string& handle) {
    return {&client_, get_key(path), handle.substr(0, handle.find('\n'))};
  }

  /// Only the response to GET has a body that names the error.
  bool is_name_refused(const std::string& path) {
    const auto response =
        client_.send_request({.method = "GET", .key = get_key(path), .headers = {"Range: bytes=0-0"}});
    return std::ranges::any_of(std::array{"400 XMinioInvalidResourceName:", "400 XMinioInvalidObjectName:",
                                          "400 InvalidURI:", "400 KeyTooLongError:"},
                               [&](const char* text) { return has_error_text(response, text); });
  }

  Result<bool> probe_existence(const S3Request& request, std::string_view expected_text = {}) {
    const Result<S3Response> response = client_.send_request(request);
    if (!response && response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
    return response && response->body.find(expected_text) != std::string::npos;
  }

  S3Client client_;
};

}  // namespace

Result<std::unique_ptr<Destination>> make_s3_destination(const std::string& url,
                                                         const std::optional<std::string>& aws_profile) {
  ASSIGN_OR_RETURN(S3Settings settings, read_s3_settings(url, aws_profile));
  settings.max_try_count = kMaxTryCount;
  return std::make_unique<S3Destination>(std::move(settings));
}

}  // namespace crossflow
