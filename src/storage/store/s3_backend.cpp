// S3 has no rename, so an attempt's object keeps its private key, and the ledger record that points to it is the
// release. The staging entry is an empty record that lets a collector find the object and its upload.
#include "storage/store/s3_backend.hpp"

#include <functional>
#include <pugixml.hpp>
#include <sstream>

#include "crypto/sha256.hpp"
#include "storage/store/s3_object.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kObjectArea = "objects";
/// CompleteMultipartUpload can take minutes, during which the store sends only occasional white space.
constexpr std::chrono::seconds kCompletionTimeout = 10min;

bool has_staging_entry(const Attempt& attempt) { return attempt.is_elected() || attempt.has_format_1(); }

/// Lists are requested with encoding-type=url, because XML cannot hold every character of a key.
std::string get_listed_key(pugi::xml_node page, const char* text) {
  return std::string_view(page.child_value("EncodingType")) == "url" ? decode_listed_key(text) : text;
}

/// Returns the checksum that S3 reports for an object whose parts have `hashes`.
std::string compute_composite_checksum(std::span<const Digest> hashes) {
  Sha256 composite;
  for (const Digest& hash : hashes) composite.update(hash);
  return fmt::format("{}-{}", encode_s3_checksum(composite.finish()), hashes.size());
}

class S3Backend final : public StoreBackend {
 public:
  explicit S3Backend(S3Settings settings) : client_(std::move(settings)) {}

  BatchResults create_records(std::span<const StoreRecord> records) override {
    return run_in_parallel(records.size(), [&](std::size_t index) {
      const ByteView body[] = {as_byte_view(records[index].text)};
      return send_command(
          {.method = "PUT", .key = get_full_key(records[index].key), .headers = {"If-None-Match: *"}, .body = body});
    });
  }

  Result<> replace_record(const std::string& key, const std::string& text) override {
    const ByteView body[] = {as_byte_view(text)};
    return send_command({.method = "PUT", .key = get_full_key(key), .body = body});
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    auto response = client_.send_request({.method = "GET", .key = get_full_key(key)});
    if (!response && response.error().code == ErrorCode::NotFound) return std::nullopt;
    RETURN_IF_ERROR(response);
    return std::move(response->body);
  }

  /// An object is durable before it is visible.
  Result<> sync_records(const std::string& /*directory*/) override { return {}; }

  Result<bool> has_entry(const std::string& key) override {
    ASSIGN_OR_RETURN(const auto text, read_record(key));
    return text.has_value();
  }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    const std::string prefix = get_full_key(directory) + "/";
    std::vector<std::string> names;
    const auto add_name = [&](std::string_view key) {
      if (!key.starts_with(prefix) || key.size() == prefix.size()) return;
      key.remove_prefix(prefix.size());
      names.emplace_back(key.substr(0, key.find('/')));
    };
    RETURN_IF_ERROR(
        visit_pages({.method = "GET",
                     .query = {{"list-type", "2"}, {"prefix", prefix}, {"delimiter", "/"}, {"encoding-type", "url"}}},
                    {{"continuation-token", "NextContinuationToken"}}, [&](pugi::xml_node page) {
                      for (const auto item : page.children("Contents"))
                        add_name(get_listed_key(page, item.child_value("Key")));
                      for (const auto item : page.children("CommonPrefixes")) {
                        add_name(get_listed_key(page, item.child_value("Prefix")));
                      }
                    }));
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return names;
  }

  Result<> remove_record(const std::string& key) override {
    return ignore_error(ErrorCode::NotFound, send_command({.method = "DELETE", .key = get_full_key(key)}));
  }

  Result<> remove_directory(const std::string& directory) override {
    ASSIGN_OR_RETURN(const auto names, list_entries(directory));
    return run_in_parallel(names.size(),
                           [&](std::size_t index) { return remove_record(directory + "/" + names[index]); })
        .get_first_failure();
  }

  [[nodiscard]] bool is_remote() const override { return true; }

  BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files,
                           std::span<ChangeTime> /*verified_change_times*/) override {
    return run_in_parallel(files.size(), [&](std::size_t index) {
      return send_command({.method = "PUT",
                           .key = get_object_key(attempts[index]),
                           .body = files[index]->content,
                           .body_sha256 = files[index]->release.sha256});
    });
  }

  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t /*size*/) override {
    RETURN_IF_ERROR(replace_record(attempt.get_key(kStagingArea), ""));
    ASSIGN_OR_RETURN(const auto document, fetch_document({.method = "POST",
                                                          .key = get_object_key(attempt),
                                                          .query = {{"uploads", ""}},
                                                          .headers = {"x-amz-checksum-algorithm: SHA256"}}));
    std::string upload_id = document.document_element().child_value("UploadId");
    if (upload_id.empty()) return make_error(ErrorCode::Corrupt, "{} returned no UploadId", get_location());
    return upload_id;
  }

  Result<> write_segment(const Upload& upload, const StagedFile& /*file*/, std::uint32_t index, const Digest& hash,
                         ContentPieces content) override {
    S3Request request = make_upload_request("PUT", upload);
    request.query["partNumber"] = std::to_string(index + 1);
    request.body = content;
    request.body_sha256 = hash;
    request.has_checksum_header = !upload.attempt.has_format_1();  // S3 refuses one that the upload has not declared.
    return send_command(request);
  }

  Result<StoredSegments> list_segments(const Upload& upload, const StagedFile& file,
                                       std::span<const std::string> /*progress_names*/) override {
    StoredSegments segments;
    const Result<> result = visit_parts(upload, [&](pugi::xml_node part) {
      segments[part.child("PartNumber").text().as_uint() - 1].hash =
          parse_s3_checksum(part.child_value("ChecksumSHA256"));
    });
    if (result) return segments;
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, result));
    // The object exists if a node has completed the upload.
    RETURN_IF_ERROR(send_command({.method = "HEAD", .key = get_object_key(upload.attempt)}));
    for (std::uint32_t index = 0; index < file.get_segment_count(); ++index) segments[index] = {};
    return segments;
  }

  Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                std::span<const Digest> segment_hashes,
                                                const std::string& /*name*/) override {
    // NotFound is also the answer when another node, or a try whose reply was lost, has completed the upload.
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, assemble_parts(upload, file, segment_hashes)));
    const std::string key = get_object_key(upload.attempt);
    ASSIGN_OR_RETURN(const auto response,
                     client_.send_request({.method = "HEAD", .key = key, .headers = {"x-amz-checksum-mode: ENABLED"}}));
    std::unique_ptr<File> object = open_s3_object(client_, key, response.content_length);
    RETURN_IF_ERROR(check_staged_size(*object, upload.attempt, file.size));
    RETURN_IF_ERROR(abort_uploads(upload.attempt));  // A retry of start_upload() can have left a second one.
    if (response.sha256_header == compute_composite_checksum(segment_hashes)) return nullptr;
    return object;
  }

  BatchResults publish_attempts(std::span<const CommittedAttempt> attempts) override {
    BatchResults results(attempts.size());
    results.apply_step([&](std::size_t index) { return remove_staging_entry(attempts[index]); });
    return results;
  }

  /// The ledger record is the publication and its proof, and follows the verification at once.
  Result<Publication> finish_publication(const CommittedAttempt& attempt) override {
    // In a versioned bucket, each DELETE of an absent key would add a delete marker.
    ASSIGN_OR_RETURN(const bool is_staged,
                     has_staging_entry(attempt) ? has_entry(attempt.get_key(kStagingArea)) : false);
    if (is_staged) RETURN_IF_ERROR(remove_staging_entry(attempt));
    return Publication{PublicationState::Complete, {attempt.file, attempt.id}};
  }

  Result<> replace_attempt(const Attempt& lost_attempt, const std::optional<std::string>& /*attempt_id*/) override {
    return make_error(ErrorCode::InvalidArgument, "{} is published", lost_attempt.get_key(kObjectArea));
  }

  Result<bool> is_published(const Attempt& /*attempt*/) override { return true; }

  Result<> discard_attempt(const Attempt& attempt) override {
    if (attempt.is_elected()) RETURN_IF_ERROR(abort_uploads(attempt));
    RETURN_IF_ERROR(remove_record(attempt.get_key(kObjectArea)));
    return remove_staging_entry(attempt);
  }

  /// Fails with InvalidArgument unless the store has every kind of request that the release protocol needs.
  Result<> probe_requests(const std::string& name) {
    const std::string key = fmt::format("{}/{}", kTemporaryArea, name);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, create_record(key, "first")));
    ASSIGN_OR_RETURN(const std::string winner, elect_record(key, "second"));
    Result<> listing = list_entries(std::string(kTemporaryArea)).and_then([&](const auto& names) -> Result<> {
      if (!std::ranges::binary_search(names, name)) return make_error(ErrorCode::NotFound, "its list omits {}", key);
      return abort_uploads({{name, name}, name});
    });
    RETURN_IF_ERROR(remove_record(key));
    if (winner != "first") {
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

  [[nodiscard]] std::string get_release_path(const Attempt& attempt, const std::string& /*name*/) const override {
    return fmt::format("{}/{}", kStoreStateDirectory, attempt.get_key(kObjectArea));
  }

  Result<std::unique_ptr<File>> open_release(const std::string& release_path) override {
    const std::string key = client_.get_settings().prefix + release_path;
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "HEAD", .key = key}));
    return open_s3_object(client_, key, response.content_length);
  }

  [[nodiscard]] std::string get_location() const override {
    std::string url = fmt::format("{}{}/{}", kS3Scheme, client_.get_settings().bucket, client_.get_settings().prefix);
    url.pop_back();
    return url;
  }

 private:
  [[nodiscard]] std::string get_full_key(const std::string& key) const {
    return fmt::format("{}{}/{}", client_.get_settings().prefix, kStoreStateDirectory, key);
  }
  [[nodiscard]] std::string get_object_key(const Attempt& attempt) const {
    return get_full_key(attempt.get_key(kObjectArea));
  }
  [[nodiscard]] S3Request make_upload_request(std::string method, const Upload& upload) const {
    return {
        .method = std::move(method), .key = get_object_key(upload.attempt), .query = {{"uploadId", upload.upload_id}}};
  }

  Result<> send_command(const S3Request& request) {
    RETURN_IF_ERROR(client_.send_request(request));
    return {};
  }

  Result<pugi::xml_document> fetch_document(const S3Request& request) {
    ASSIGN_OR_RETURN(const auto response, client_.send_request(request));
    pugi::xml_document document;
    if (const auto result = document.load_buffer(response.body.data(), response.body.size()); !result) {
      return make_error(ErrorCode::Corrupt, "{} returned invalid XML: {}", get_location(), result.description());
    }
    return document;
  }

  /// `markers` maps each query parameter that selects the next page to the element that holds its value.
  Result<> visit_pages(S3Request request, const std::map<std::string, const char*>& markers,
                       const std::function<void(pugi::xml_node)>& visit_page) {
    while (true) {
      ASSIGN_OR_RETURN(const auto document, fetch_document(request));
      const pugi::xml_node page = document.document_element();
      visit_page(page);
      if (!page.child("IsTruncated").text().as_bool()) return {};
      const auto previous_query = request.query;
      for (const auto& [parameter, element] : markers) {
        const char* marker = page.child_value(element);
        request.query[parameter] = parameter == "key-marker" ? get_listed_key(page, marker) : marker;
      }
      if (request.query == previous_query) {
        return make_error(ErrorCode::Corrupt, "{} returned a truncated list without a new marker", get_location());
      }
    }
  }

  Result<> remove_staging_entry(const Attempt& attempt) {
    return has_staging_entry(attempt) ? remove_record(attempt.get_key(kStagingArea)) : Result<>();
  }

  Result<> visit_parts(const Upload& upload, const std::function<void(pugi::xml_node)>& visit_part) {
    return visit_pages(make_upload_request("GET", upload), {{"part-number-marker", "NextPartNumberMarker"}},
                       [&](pugi::xml_node page) {
                         for (const pugi::xml_node part : page.children("Part")) visit_part(part);
                       });
  }

  /// The ETags come from the store, because an encrypted part gets a new one each time that any node uploads it. The
  /// checksums come from the manifest, so the store refuses any other part.
  Result<> assemble_parts(const Upload& upload, const StagedFile& file, std::span<const Digest> segment_hashes) {
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    std::uint64_t size = 0;
    RETURN_IF_ERROR(visit_parts(upload, [&](pugi::xml_node listed_part) {
      const std::uint32_t index = listed_part.child("PartNumber").text().as_uint() - 1;
      if (index >= segment_hashes.size()) return;
      pugi::xml_node part = parts.append_child("Part");
      part.append_copy(listed_part.child("PartNumber"));
      part.append_copy(listed_part.child("ETag"));
      if (!upload.attempt.has_format_1())
        part.append_child("ChecksumSHA256").text() = encode_s3_checksum(segment_hashes[index]).c_str();
      size += listed_part.child("Size").text().as_ullong();
    }));
    if (size != file.size) return make_error(ErrorCode::NotFound, "the parts have {} of {} bytes", size, file.size);
    std::ostringstream text;
    document.save(text, "", pugi::format_raw);
    const ByteView body[] = {as_byte_view(text.view())};
    S3Request request = make_upload_request("POST", upload);
    request.body = body;
    request.stall_timeout = kCompletionTimeout;
    return send_command(request);
  }

  /// Finds the uploads by key, because a node may have crashed before it recorded the upload ID.
  Result<> abort_uploads(const Attempt& attempt) {
    const std::string key = get_object_key(attempt);
    std::vector<Upload> uploads;
    RETURN_IF_ERROR(visit_pages(
        {.method = "GET", .query = {{"uploads", ""}, {"prefix", key}, {"encoding-type", "url"}}},
        {{"key-marker", "NextKeyMarker"}, {"upload-id-marker", "NextUploadIdMarker"}}, [&](pugi::xml_node page) {
          for (const pugi::xml_node item : page.children("Upload")) {
            if (get_listed_key(page, item.child_value("Key")) != key) continue;
            uploads.push_back({attempt, item.child_value("UploadId")});
          }
        }));
    for (const Upload& upload : uploads) {
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, send_command(make_upload_request("DELETE", upload))));
    }
    return {};
  }

  S3Client client_;
};

}  // namespace

Result<std::unique_ptr<StoreBackend>> open_s3_backend(S3Settings s3_settings, const DeliveryStoreSettings& settings) {
  auto backend = std::make_unique<S3Backend>(std::move(s3_settings));
  if (!settings.is_read_only) RETURN_IF_ERROR(backend->probe_requests(RandomNames(settings.seed).draw_name()));
  return backend;
}

}  // namespace crossflow
