// A staged copy is an incomplete multipart upload. Its handle has the upload ID, and a line for each part.
#include <fmt/format.h>

#include <future>

#include "base/core/field_parser.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/destinations/destination.hpp"
#include "ground/s3/s3_multipart.hpp"
#include "ground/s3/s3_object.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMinPartBytes = 16 << 20;
/// One connection carries about 1 Gbit/s.
constexpr std::size_t kMaxConcurrentPartCount = 6;
constexpr Duration kPrefixCacheDuration = 2s;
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
    for (std::string ancestor = get_parent_path(path); ancestor != "."; ancestor = get_parent_path(ancestor)) {
      ASSIGN_OR_RETURN(const bool is_usable, is_usable_prefix(ancestor));
      if (!is_usable) return true;
    }
    // Unlike HEAD, this gets a body that names the error. An empty object has no first byte.
    const Result<S3Response> response = read_first_byte(path);
    if (response || has_error_text(response, "HTTP 416") || is_name_refused(response)) return true;
    if (response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
    forget_prefix(path);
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
    ASSIGN_OR_RETURN(const S3Parts parts, release.size > kMinPartBytes ? upload.list_parts() : S3Parts());
    const std::uint64_t part_bytes = std::max(kMinPartBytes, release.size / kMaxStoredSegmentCount + 1);
    std::vector<std::string> lines(std::max<std::uint64_t>((release.size + part_bytes - 1) / part_bytes, 1));
    const auto upload_part = [&](std::uint64_t offset, ByteView part) -> Result<> {
      const auto index = static_cast<std::uint32_t>(offset / part_bytes);
      const Digest hash = compute_sha256(part);
      const auto stored = parts.find(index);
      ASSIGN_OR_RETURN(const std::string entity_tag, stored != parts.end() && stored->second.hash == hash
                                                         ? stored->second.entity_tag
                                                         : upload.upload_part(index, hash, {&part, 1}));
      lines[index] = fmt::format("{} {}\n", to_hex(hash), entity_tag);
      return {};
    };
    Result<> result = verify_content_in_parallel(content, release, part_bytes, kMaxConcurrentPartCount, upload_part);
    if (has_error_text(result, "QuotaExceeded:"))
      result.error().code = ErrorCode::Unavailable;  // The parts stay valid.
    RETURN_IF_ERROR(result);
    return fmt::format("{}\n{}", upload.id, fmt::join(lines, ""));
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

  /// Concurrent files share one probe of their directory, and a positive result is kept briefly.
  Result<bool> is_usable_prefix(const std::string& prefix) {
    std::unique_lock lock(mutex_);
    if (const TimePoint now = TimePoint::clock::now(); now > prefix_expiry_time_) {
      prefix_probes_.clear();
      prefix_expiry_time_ = now + kPrefixCacheDuration;
    }
    std::shared_future<Result<bool>>& entry = prefix_probes_[prefix];
    if (!entry.valid()) entry = std::async(std::launch::deferred, &S3Destination::probe_prefix, this, prefix);
    const std::shared_future<Result<bool>> probe = entry;
    lock.unlock();
    if (probe.get() != true) forget_prefix(prefix);
    return probe.get();
  }

  /// MinIO accepts a key below an object or a delete marker, and then omits it from lists.
  Result<bool> probe_prefix(const std::string& prefix) {
    const Result<S3Response> response = client_.send_request({.method = "HEAD", .key = get_key(prefix)});
    if (response || (has_error_text(response, "HTTP 400") && is_name_refused(read_first_byte(prefix)))) return false;
    if (response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
    return !response.error().message.ends_with(kDeleteMarkerSuffix);
  }

  /// Precedes each write of an object at `path`.
  void forget_prefix(const std::string& path) {
    const std::lock_guard lock(mutex_);
    prefix_probes_.erase(path);
  }

  Result<S3Response> read_first_byte(const std::string& path) {
    return client_.send_request({.method = "GET", .key = get_key(path), .headers = {"Range: bytes=0-0"}});
  }

  static bool is_name_refused(const Result<S3Response>& response) {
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
  std::mutex mutex_;
  std::map<std::string, std::shared_future<Result<bool>>> prefix_probes_;
  TimePoint prefix_expiry_time_;
};

}  // namespace

Result<std::unique_ptr<Destination>> make_s3_destination(const std::string& url,
                                                         const std::optional<std::string>& aws_profile) {
  ASSIGN_OR_RETURN(S3Settings settings, read_s3_settings(url, aws_profile));
  settings.max_try_count = kMaxTryCount;
  return std::make_unique<S3Destination>(std::move(settings));
}

}  // namespace crossflow
