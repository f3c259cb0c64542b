// A staged copy is an incomplete multipart upload. Its handle has the upload ID, and a line for each part.
#include <tuple>

#include "base/field_parser.hpp"
#include "crypto/sha256.hpp"
#include "releases/destination.hpp"
#include "storage/s3/s3_multipart.hpp"
#include "storage/s3/s3_object.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMinPartBytes = 16 << 20;

class S3Destination final : public Destination {
 public:
  explicit S3Destination(S3Settings settings) : client_(std::move(settings)) {}

  [[nodiscard]] std::string get_location() const override { return client_.get_settings().get_url(); }

  Result<bool> has_path(const std::string& path) override {
    return probe_existence({.method = "HEAD", .key = get_key(path)});
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    ASSIGN_OR_RETURN(const S3Response response, client_.send_request({.method = "HEAD", .key = get_key(path)}));
    return open_s3_object(client_, get_key(path), response.content_length);
  }

  Result<std::string> stage_copy(const std::string& path, File& content, const ReleaseInfo& release) override {
    ASSIGN_OR_RETURN(const auto upload, S3MultipartUpload::create(client_, get_key(path)));
    const std::uint64_t part_bytes = std::max(kMinPartBytes, release.size / kMaxStoredSegmentCount + 1);
    std::string handle = upload.id + "\n";
    Bytes part;
    std::uint32_t part_count = 0;
    const auto upload_part = [&]() -> Result<> {
      const Digest hash = compute_sha256(part);
      const ByteView pieces[] = {part};
      ASSIGN_OR_RETURN(const std::string entity_tag, upload.upload_part(part_count++, hash, pieces));
      handle += fmt::format("{} {}\n", to_hex(hash), entity_tag);
      part.clear();
      return {};
    };
    const auto write_chunk = [&](std::uint64_t /*offset*/, ByteView chunk) -> Result<> {
      if (part.size() >= part_bytes) RETURN_IF_ERROR(upload_part());
      part.insert(part.end(), chunk.begin(), chunk.end());
      return {};
    };
    const Result<> result = verify_content(content, release, write_chunk).and_then(upload_part);
    if (result) return handle;
    std::ignore = upload.abort_upload();
    return tl::make_unexpected(result.error());
  }

  Result<> publish_copy(const std::string& path, const std::string& handle) override {
    std::string_view fields = handle;
    const S3MultipartUpload upload{&client_, get_key(path), std::string(take_field(fields, '\n'))};
    S3Parts parts;
    for (std::uint32_t index = 0; !fields.empty(); ++index) {
      ASSIGN_OR_RETURN(parts[index].hash, parse_hex(take_field(fields, ' ')).and_then(to_digest));
      parts[index].entity_tag = take_field(fields, '\n');
    }
    const Result<std::string> checksum = upload.assemble_parts(parts, {"If-None-Match: *"});
    if (checksum) return {};
    // MinIO loses an upload's parts if it is killed during the completion. The upload is then unpublished and can never
    // complete, as if its path were occupied, so the caller must stage another copy.
    if (checksum.error().code == ErrorCode::Io &&
        checksum.error().message.find("400 InvalidPart:") != std::string::npos)
      return make_error(ErrorCode::AlreadyExists, "{}", checksum.error().message);
    if (checksum.error().code == ErrorCode::AlreadyExists) {
      // The existing object may be this upload, completed by an earlier try.
      ASSIGN_OR_RETURN(const bool is_staged, probe_existence(upload.make_request("GET")));
      if (!is_staged) return make_error(ErrorCode::NotFound, "the upload of {} has ended", upload.key);
    }
    return tl::make_unexpected(checksum.error());
  }

  Result<> discard_copy(const std::string& path, const std::string& handle) override {
    return S3MultipartUpload{&client_, get_key(path), handle.substr(0, handle.find('\n'))}.abort_upload();
  }

 private:
  [[nodiscard]] std::string get_key(const std::string& path) const { return client_.get_settings().prefix + path; }

  Result<bool> probe_existence(const S3Request& request) {
    const Result<S3Response> response = client_.send_request(request);
    if (!response && response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
    return response.has_value();
  }

  S3Client client_;
};

}  // namespace

Result<std::unique_ptr<Destination>> make_s3_destination(const std::string& url,
                                                         const std::optional<std::string>& aws_profile) {
  ASSIGN_OR_RETURN(S3Settings settings, read_s3_settings(url, aws_profile));
  return std::make_unique<S3Destination>(std::move(settings));
}

}  // namespace crossflow
