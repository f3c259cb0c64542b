// The requests of one multipart upload.
#pragma once

#include "ground/s3/s3_client.hpp"

namespace crossflow {

struct S3Part {
  std::string entity_tag;
  std::optional<Digest> hash;  ///< nullopt if the store does not list it.
};
using S3Parts = std::map<std::uint32_t, S3Part>;  ///< By index.

struct S3MultipartUpload {
  static Result<S3MultipartUpload> create(S3Client& s3_client, const std::string& object_key);

  [[nodiscard]] S3Request make_request(std::string method) const;
  /// Returns the part's entity tag. `index` starts at 0.
  [[nodiscard]] Result<std::string> upload_part(std::uint32_t index, const Digest& hash,
                                                std::span<const ByteView> content) const;
  /// Fails with NotFound if the upload has ended.
  [[nodiscard]] Result<S3Parts> list_parts() const;
  /// Returns the object's checksum, if the store reports one. The store refuses a part with another hash than in
  /// `parts`. Fails with NotFound if the upload has ended.
  [[nodiscard]] Result<std::string> assemble_parts(const S3Parts& parts, std::vector<std::string> headers = {}) const;
  /// Succeeds if the upload has ended.
  [[nodiscard]] Result<> abort_upload() const;

  S3Client* client = nullptr;
  std::string key;
  std::string id;
  bool has_checksums = true;  ///< S3 refuses a checksum that the upload has not declared.
};

}  // namespace crossflow
