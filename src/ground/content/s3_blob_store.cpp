// A blob or an upload is the object .crossflow/objects/TENANT/FILE_ID.ATTEMPT, which is also its release.
#include <pugixml.hpp>

#include "base/crypto/sha256.hpp"
#include "ground/content/blob_store.hpp"
#include "ground/s3/s3_multipart.hpp"
#include "ground/s3/s3_object.hpp"
#include "ground/store/release_content.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMinCopyPartBytes = 8 << 20;
constexpr std::size_t kCopyThreadCount = 8;

/// Lists are requested with encoding-type=url, because XML cannot hold every character of a key.
std::string get_listed_key(pugi::xml_node page, const char* text) {
  return std::string_view(page.child_value("EncodingType")) == "url" ? decode_listed_key(text) : text;
}

/// Returns whether `checksum` is that of an object with the parts `segments`. Some stores omit the number of parts.
bool is_composite_checksum(const std::string& checksum, const StoredSegments& segments) {
  Sha256 composite;
  for (const auto& [index, segment] : segments) composite.update(segment.hash.value());
  const std::string expected = encode_s3_checksum(composite.finish());
  return checksum == expected || checksum == fmt::format("{}-{}", expected, segments.size());
}

class S3BlobStore final : public BlobStore {
 public:
  S3BlobStore(S3Settings settings, std::uint64_t seed) : client_(std::move(settings)), names_(seed) {}

  [[nodiscard]] std::string get_location() const override { return client_.get_settings().get_url(); }
  std::string read_volume_id() override { return fmt::format("{}{}", kS3Scheme, client_.get_settings().bucket); }
  [[nodiscard]] bool is_remote() const override { return true; }
  [[nodiscard]] std::size_t get_max_caller_count() const override { return 16; }

  Result<> create_store() override {
    const std::string name = names_.draw_name();
    const std::string key = fmt::format("{}/{}", kTemporaryArea, name);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, create_record(key, "first")));
    const Result<> repetition = create_record(key, "second");
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, repetition));
    Result<> listing = list_entries(std::string(kTemporaryArea)).and_then([&](const auto& names) -> Result<> {
      if (std::ranges::count(names, name) == 0) return make_error(ErrorCode::NotFound, "its list omits {}", key);
      return abort_uploads({{name, name}, name});
    });
    RETURN_IF_ERROR(remove_record(key));
    if (repetition) {
      return make_error(ErrorCode::InvalidArgument,
                        R"({} ignores conditional create ("If-None-Match: *"), so a file could be released twice)",
                        get_location());
    }
    if (ignore_error(ErrorCode::Unavailable, listing)) return listing;
    return make_error(ErrorCode::InvalidArgument,
                      "{} cannot list objects and multipart uploads; check the permissions, and that AWS_ENDPOINT_URL "
                      "does not include the bucket: {}",
                      get_location(), listing.error().message);
  }

  Result<std::string> read_copy_id() override {
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "HEAD", .key = get_full_key(kFormatKey)}));
    return fmt::format("modified {}", response.modification_time_s);
  }

  Result<> create_record(const std::string& key, std::string_view text) override {
    const ByteView body[] = {as_byte_view(text)};
    S3Request request = make_creation_request(key, body);
    request.headers.emplace_back("If-None-Match: *");
    return send_command(request);
  }

  Result<> replace_record(const std::string& key, std::string_view text) override {
    const ByteView body[] = {as_byte_view(text)};
    return send_command(make_creation_request(key, body));
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    auto response = client_.send_request({.method = "GET", .key = get_full_key(key)});
    if (!response && response.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(response);
    return std::move(response->body);
  }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    std::set<std::string> names;
    RETURN_IF_ERROR(visit_entries(directory, [&](const std::vector<std::string>& page) {
      names.insert(page.begin(), page.end());
      return Result<>();
    }));
    return std::vector(names.begin(), names.end());
  }

  Result<> visit_entries(const std::string& directory, const EntryVisitor& visit) override {
    const std::string prefix = get_full_key(directory) + "/";
    return visit_pages(
        {.method = "GET",
         .query = {{"list-type", "2"}, {"prefix", prefix}, {"delimiter", "/"}, {"encoding-type", "url"}}},
        {{"continuation-token", "NextContinuationToken"}}, [&](pugi::xml_node page) {
          std::vector<std::string> names;
          for (const auto& [element, field] : {std::pair("Contents", "Key"), std::pair("CommonPrefixes", "Prefix")}) {
            for (const auto item : page.children(element)) {
              const std::string key = get_listed_key(page, item.child_value(field));
              if (key.starts_with(prefix) && key.size() > prefix.size())
                names.push_back(key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size()));
            }
          }
          return visit(names);
        });
  }

  Result<> remove_record(const std::string& key) override {
    return ignore_error(ErrorCode::NotFound, send_command({.method = "DELETE", .key = get_full_key(key)}));
  }

  Result<> probe_write_access(std::uint64_t byte_count) override {
    const std::string key = fmt::format("{}/{}", kTemporaryArea, names_.draw_name());
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, create_record(key, std::string(byte_count, ' '))));
    return remove_record(key);
  }

  BatchResults stage_blobs(std::span<Blob* const> blobs) override {
    std::vector<S3Request> requests;
    std::vector<std::size_t> blob_indices;
    for (std::size_t index = 0; index < blobs.size(); ++index) {
      if (blobs[index]->upload) continue;
      requests.push_back(make_creation_request(blobs[index]->attempt.get_key(kObjectArea), blobs[index]->content));
      requests.back().body_sha256 = blobs[index]->release->sha256;
      blob_indices.push_back(index);
    }
    const auto responses = client_.send_requests(requests);
    BatchResults results(blobs.size());
    std::vector<std::size_t> unverified_indices;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      results[blob_indices[index]] = responses[index].map([](const S3Response&) {});
      if (responses[index] && parse_s3_checksum(responses[index]->sha256_header) != requests[index].body_sha256)
        unverified_indices.push_back(index);
    }
    const BatchResults read_backs = run_in_parallel(
        unverified_indices.size(),
        [&](std::size_t index) { return read_back_object(requests[unverified_indices[index]]); },
        get_max_caller_count());
    for (std::size_t index = 0; index < unverified_indices.size(); ++index)
      results[blob_indices[unverified_indices[index]]] = read_backs[index];
    return results;
  }

  Result<> store_copies(std::span<Blob> blobs) override {
    std::vector<Blob*> whole_blobs;
    for (Blob& blob : blobs) {
      if (blob.source == nullptr) whole_blobs.push_back(&blob);
    }
    if (!whole_blobs.empty()) RETURN_IF_ERROR(stage_blobs(whole_blobs).get_first_failure());
    const auto copy_blob = [&](std::size_t index) {
      return blobs[index].source ? copy_source(blobs[index]) : Result<>();
    };
    return whole_blobs.size() == blobs.size() ? Result<>()
                                              : run_in_parallel(blobs.size(), copy_blob).get_first_failure();
  }

  Result<std::unique_ptr<File>> open_upload(const Attempt& attempt) override {
    return open_release(get_copy_path(attempt));
  }

  /// All proposals of an upload name its one object, which only remove_upload() may remove.
  Result<> remove_blob(const Attempt& attempt) override {
    return attempt.is_registered() ? Result<>() : remove_release(attempt);
  }

  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t /*size*/,
                                   std::uint64_t /*reserved_bytes*/) override {
    ASSIGN_OR_RETURN(const auto upload, S3MultipartUpload::create(client_, get_object_key(attempt)));
    return upload.id;
  }

  Result<StoredSegment> write_segment(const Upload& upload, const StagedFile& /*file*/, std::uint32_t index,
                                      const Digest& hash, ContentPieces content) override {
    ASSIGN_OR_RETURN(std::string entity_tag, get_multipart(upload).upload_part(index, hash, content));
    return StoredSegment{.hash = hash, .entity_tag = std::move(entity_tag)};
  }

  Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                const StoredSegments& segments) override {
    const Result<std::string> checksum = assemble_parts(get_multipart(upload), segments);
    if (checksum && is_composite_checksum(*checksum, segments)) return nullptr;
    // NotFound is also the answer when another node, or a try whose reply was lost, has completed the upload.
    // Conflict also ends an upload.
    if (!checksum && checksum.error().code != ErrorCode::NotFound && checksum.error().code != ErrorCode::Conflict)
      return tl::make_unexpected(checksum.error());
    const std::string key = get_object_key(upload.attempt);
    ASSIGN_OR_RETURN(const auto response,
                     client_.send_request({.method = "HEAD", .key = key, .headers = {"x-amz-checksum-mode: ENABLED"}}));
    std::unique_ptr<File> object = open_s3_object(client_, key, response.content_length);
    RETURN_IF_ERROR(check_staged_size(*object, upload.attempt, file.size));
    if (is_composite_checksum(response.sha256_header, segments)) return nullptr;
    return object;
  }

  Result<bool> remove_upload(const Attempt& attempt, bool has_lost) override {
    RETURN_IF_ERROR(abort_uploads(attempt));
    // In a versioned bucket, each DELETE of an absent key would add a delete marker.
    const Result<> object = send_command({.method = "HEAD", .key = get_object_key(attempt)});
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, object));
    if (object && has_lost) RETURN_IF_ERROR(remove_release(attempt));
    return !object || has_lost;
  }

  [[nodiscard]] std::string get_release_path(const Attempt& attempt, const std::string& /*name*/) const override {
    return get_copy_path(attempt);
  }

  Result<std::unique_ptr<File>> open_release(const std::string& release_path) override {
    const std::string key = client_.get_settings().prefix + release_path;
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "HEAD", .key = key}));
    return open_s3_object(client_, key, response.content_length);
  }

  Result<std::unique_ptr<File>> open_small_release(const std::string& release_path) override {
    return download_s3_object(client_, client_.get_settings().prefix + release_path);
  }

  Result<> remove_release(const Attempt& attempt) override { return remove_record(attempt.get_key(kObjectArea)); }

  Result<std::vector<std::string>> list_releases(const std::string& tenant) override {
    ASSIGN_OR_RETURN(std::vector<std::string> names, list_entries(fmt::format("{}/{}", kObjectArea, tenant)));
    for (std::string& name : names) name.resize(std::min(name.size(), name.rfind('.')));  // Omits the attempt's ID.
    return names;
  }

 private:
  [[nodiscard]] std::string get_full_key(const std::string& key) const {
    return fmt::format("{}{}/{}", client_.get_settings().prefix, kStoreStateDirectory, key);
  }
  [[nodiscard]] std::string get_object_key(const Attempt& attempt) const {
    return get_full_key(attempt.get_key(kObjectArea));
  }
  S3MultipartUpload get_multipart(const Upload& upload) {
    return {&client_, get_object_key(upload.attempt), upload.upload_id};
  }

  /// Returns a PUT with the settings' encryption and retention.
  [[nodiscard]] S3Request make_creation_request(const std::string& key, ContentPieces body) const {
    return {.method = "PUT",
            .key = get_full_key(key),
            .headers = client_.make_protection_headers(key.starts_with(kObjectArea) || key.starts_with(kJournalArea) ||
                                                       key.starts_with(kArchiveArea)),
            .body = body};
  }

  Result<> send_command(const S3Request& request) {
    return client_.send_request(request).map([](const S3Response&) {});
  }

  Result<> copy_source(Blob blob) {
    const ReleaseInfo& release = *blob.release;
    const StagedFile file{.size = release.size,
                          .segment_bytes = std::max(kMinCopyPartBytes, release.size / kMaxStoredSegmentCount + 1)};
    if (file.size <= file.segment_bytes) {
      return verify_content_in_parallel(*blob.source, release, file.segment_bytes, 1,
                                        [&](std::uint64_t, ByteView chunk) {
                                          blob.content = {&chunk, 1};
                                          return stage_blobs(std::array{&blob})[0];
                                        });
    }
    Upload upload{blob.attempt};
    ASSIGN_OR_RETURN(upload.upload_id, start_upload(blob.attempt, file.size, 0));
    std::mutex mutex;
    StoredSegments segments;
    const auto write_part = [&](std::uint64_t offset, ByteView chunk) -> Result<> {
      const auto index = static_cast<std::uint32_t>(offset / file.segment_bytes);
      ASSIGN_OR_RETURN(StoredSegment segment, write_segment(upload, file, index, compute_sha256(chunk), {&chunk, 1}));
      const std::lock_guard lock(mutex);
      segments[index] = std::move(segment);
      return {};
    };
    RETURN_IF_ERROR(
        verify_content_in_parallel(*blob.source, release, file.segment_bytes, kCopyThreadCount, write_part));
    ASSIGN_OR_RETURN(const auto object, complete_upload(upload, file, segments));
    RETURN_IF_ERROR(abort_uploads(blob.attempt));
    return object ? verify_content(*object, release) : Result<>();
  }

  Result<> read_back_object(const S3Request& creation) {
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "GET", .key = creation.key}));
    if (compute_sha256(as_byte_view(response.body)) == creation.body_sha256) return {};
    return make_error(ErrorCode::Corrupt, "{} does not hold the bytes that were just written", creation.key);
  }

  static Result<std::string> assemble_parts(const S3MultipartUpload& upload, const StoredSegments& segments) {
    S3Parts parts;
    for (const auto& [index, segment] : segments) parts[index] = {segment.entity_tag, segment.hash};
    Result<std::string> checksum = upload.assemble_parts(parts);
    if (checksum || checksum.error().code != ErrorCode::Io) return checksum;
    // An encrypted part gets a new entity tag each time that any node uploads it, and S3 refuses the old one.
    ASSIGN_OR_RETURN(S3Parts listed_parts, upload.list_parts());
    for (auto& [index, part] : parts) {
      const S3Part& listed_part = listed_parts[index];
      if (listed_part.hash && listed_part.hash != part.hash)
        return make_error(ErrorCode::NotFound, "part {} of {} has another hash", index + 1, upload.key);
      part.entity_tag = listed_part.entity_tag;
    }
    return upload.assemble_parts(parts);
  }

  /// `markers` maps each query parameter that selects the next page to the element that holds its value.
  Result<> visit_pages(S3Request request, const std::map<std::string, const char*>& markers,
                       const std::function<Result<>(pugi::xml_node)>& visit_page) {
    while (true) {
      ASSIGN_OR_RETURN(const auto response, client_.send_request(request));
      pugi::xml_document document;
      const bool is_valid = document.load_buffer(response.body.data(), response.body.size());
      const pugi::xml_node page = document.document_element();
      if (!is_valid || !page.child("IsTruncated"))
        return make_error(ErrorCode::Unavailable, "the reply of {} is not a complete list", get_location());
      RETURN_IF_ERROR(visit_page(page));
      if (!page.child("IsTruncated").text().as_bool()) return {};
      const auto previous_query = request.query;
      for (const auto& [parameter, element] : markers) {
        const char* marker = page.child_value(element);
        request.query[parameter] = parameter == "key-marker" ? get_listed_key(page, marker) : marker;
      }
      if (request.query == previous_query)
        return make_error(ErrorCode::Corrupt, "{} returned a truncated list without a new marker", get_location());
    }
  }

  /// Finds the uploads by key, because several nodes may have started one, or a reply may have been lost.
  Result<> abort_uploads(const Attempt& attempt) {
    const std::string key = get_object_key(attempt);
    std::vector<Upload> uploads;
    RETURN_IF_ERROR(visit_pages(
        {.method = "GET", .query = {{"uploads", ""}, {"prefix", key}, {"encoding-type", "url"}}},
        {{"key-marker", "NextKeyMarker"}, {"upload-id-marker", "NextUploadIdMarker"}}, [&](pugi::xml_node page) {
          for (const pugi::xml_node item : page.children("Upload")) {
            if (get_listed_key(page, item.child_value("Key")) == key)
              uploads.push_back({attempt, item.child_value("UploadId")});
          }
          return Result<>();
        }));
    for (const Upload& upload : uploads) RETURN_IF_ERROR(get_multipart(upload).abort_upload());
    return {};
  }

  S3Client client_;
  RandomNames names_;
};

}  // namespace

std::unique_ptr<BlobStore> open_s3_blob_store(S3Settings s3_settings, const DeliveryStoreSettings& settings) {
  return std::make_unique<S3BlobStore>(std::move(s3_settings), settings.seed);
}

}  // namespace crossflow
