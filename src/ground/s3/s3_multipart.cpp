#include "ground/s3/s3_multipart.hpp"

#include <pugixml.hpp>
#include <sstream>

#include "base/file_system/file_system.hpp"

namespace crossflow {
namespace {

std::string get_reply_field(const S3Response& response, const char* name) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return document.document_element().child_value(name);
}

}  // namespace

Result<S3MultipartUpload> S3MultipartUpload::create(S3Client& s3_client, const std::string& object_key) {
  S3Request request{"POST", object_key, {{"uploads", ""}}, s3_client.make_protection_headers(/*is_permanent=*/true)};
  request.headers.emplace_back("x-amz-checksum-algorithm: SHA256");
  ASSIGN_OR_RETURN(const S3Response response, s3_client.send_request(request));
  S3MultipartUpload upload{.client = &s3_client, .key = object_key, .id = get_reply_field(response, "UploadId")};
  if (upload.id.empty()) return make_error(ErrorCode::Corrupt, "the store returned no UploadId for {}", object_key);
  return upload;
}

S3Request S3MultipartUpload::make_request(std::string method) const {
  return {.method = std::move(method), .key = key, .query = {{"uploadId", id}}};
}

Result<std::string> S3MultipartUpload::upload_part(std::uint32_t index, const Digest& hash,
                                                   std::span<const ByteView> content) const {
  S3Request request = make_request("PUT");
  request.query["partNumber"] = std::to_string(index + 1);
  request.body = content;
  request.body_sha256 = hash;
  request.has_checksum_header = has_checksums;
  ASSIGN_OR_RETURN(S3Response response, client->send_request(request));
  return std::move(response.entity_tag);
}

Result<S3Parts> S3MultipartUpload::list_parts() const {
  S3Parts parts;
  for (S3Request request = make_request("GET");;) {
    ASSIGN_OR_RETURN(const S3Response response, client->send_request(request));
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    const pugi::xml_node root = document.document_element();
    const std::size_t previous_count = parts.size();
    for (const pugi::xml_node part : root.children("Part")) {
      parts[part.child("PartNumber").text().as_uint() - 1] = {part.child_value("ETag"),
                                                              parse_s3_checksum(part.child_value("ChecksumSHA256"))};
    }
    if (!root.child("IsTruncated").text().as_bool() || parts.size() == previous_count) return parts;
    request.query["part-number-marker"] = root.child_value("NextPartNumberMarker");
  }
}

Result<std::string> S3MultipartUpload::assemble_parts(const S3Parts& parts, std::vector<std::string> headers) const {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("CompleteMultipartUpload");
  for (const auto& [index, segment] : parts) {
    if (segment.entity_tag.empty()) return make_error(ErrorCode::NotFound, "the upload has no part {}", index + 1);
    pugi::xml_node part = root.append_child("Part");
    part.append_child("PartNumber").text() = index + 1;
    part.append_child("ETag").text() = segment.entity_tag.c_str();
    if (has_checksums) part.append_child("ChecksumSHA256").text() = encode_s3_checksum(segment.hash.value()).c_str();
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  const ByteView body[] = {as_byte_view(text.view())};
  S3Request request = make_request("POST");
  request.headers = std::move(headers);
  request.body = body;
  request.stall_timeout = 10min;  // The store can take minutes, during which it sends only occasional white space.
  // Some stores copy the parts first, and send nothing meanwhile. This allows for 80 MB/s with parts of 8 MiB.
  request.first_stall_timeout += std::chrono::seconds(parts.size() / 10);
  ASSIGN_OR_RETURN(const S3Response response, client->send_request(request));
  return get_reply_field(response, "ChecksumSHA256");
}

Result<> S3MultipartUpload::abort_upload() const {
  return ignore_error(ErrorCode::NotFound, client->send_request(make_request("DELETE")).map([](const S3Response&) {}));
}

}  // namespace crossflow
