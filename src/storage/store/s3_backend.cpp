// S3 has no rename, so an attempt's object keeps its private key, and the ledger record that points to it is the
// release. The staging entry is an empty record that lets a collector find the object and its upload.
#include "storage/store/s3_backend.hpp"

#include <functional>
#include <pugixml.hpp>
#include <sstream>

#include "storage/file_system/buffer_cursor.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kObjectArea = "objects";
constexpr std::size_t kMaxRangeBytes = 16 << 20;
/// CompleteMultipartUpload can take minutes, during which the store sends only occasional white space.
constexpr std::chrono::seconds kCompletionTimeout = 10min;

class S3Object final : public File {
 public:
  S3Object(S3Client& client, std::string key, std::uint64_t size)
      : client_(client), key_(std::move(key)), size_(size) {}

  Result<std::uint64_t> get_size() override { return size_; }

  Result<> read_vectored(std::uint64_t offset, std::span<const MutableByteView> buffers) override {
    for (BufferCursor cursor(buffers); cursor.get_remaining_bytes() > 0;) {
      const std::size_t size = std::min(cursor.get_remaining_bytes(), kMaxRangeBytes);
      const std::string range = fmt::format("Range: bytes={}-{}", offset, offset + size - 1);
      ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "GET", .key = key_, .headers = {range}}));
      if (response.body.size() != size) {
        return make_error(ErrorCode::Corrupt, R"({} returned {} bytes for "{}")", key_, response.body.size(), range);
      }
      cursor.scatter_bytes(as_byte_view(response.body));
      offset += size;
    }
    return {};
  }

  Result<> write_vectored(std::uint64_t /*offset*/, std::span<const ByteView> /*buffers*/) override {
    return refuse_change();
  }
  Result<> set_size(std::uint64_t /*size*/) override { return refuse_change(); }
  Result<> sync_data() override { return refuse_change(); }

 private:
  Result<> refuse_change() { return make_error(ErrorCode::Io, "{} is open for reading only", key_); }

  S3Client& client_;
  const std::string key_;
  const std::uint64_t size_;
};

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
        visit_pages({.method = "GET", .query = {{"list-type", "2"}, {"prefix", prefix}, {"delimiter", "/"}}},
                    {{"continuation-token", "NextContinuationToken"}}, [&](pugi::xml_node page) {
                      for (const auto item : page.children("Contents")) add_name(item.child_value("Key"));
                      for (const auto item : page.children("CommonPrefixes")) {
                        add_name(item.child_value("Prefix"));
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
    const BatchResults results =
        run_in_parallel(names.size(), [&](std::size_t index) { return remove_record(directory + "/" + names[index]); });
    for (std::size_t index = 0; index < names.size(); ++index) RETURN_IF_ERROR(results[index]);
    return {};
  }

  BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files) override {
    return run_in_parallel(files.size(), [&](std::size_t index) -> Result<> {
      RETURN_IF_ERROR(require_payload(files[index]->content, files[index]->release.size));
      RETURN_IF_ERROR(create_staging_entry(attempts[index]));
      return send_command({.method = "PUT", .key = get_object_key(attempts[index]), .body = files[index]->content});
    });
  }

  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t /*size*/) override {
    RETURN_IF_ERROR(create_staging_entry(attempt));
    ASSIGN_OR_RETURN(const auto document,
                     fetch_document({.method = "POST", .key = get_object_key(attempt), .query = {{"uploads", ""}}}));
    std::string upload_id = document.document_element().child_value("UploadId");
    if (upload_id.empty()) return make_error(ErrorCode::Corrupt, "{} returned no UploadId", get_location());
    return upload_id;
  }

  Result<> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                         ContentPieces content) override {
    RETURN_IF_ERROR(require_payload(content, file.size));
    S3Request request = make_upload_request("PUT", upload);
    request.query["partNumber"] = std::to_string(index + 1);
    request.body = content;
    return send_command(request);
  }

  Result<> complete_upload(const Upload& upload, const StagedFile& file, const std::string& name) override {
    // NotFound is also the answer when another node, or a try whose reply was lost, has completed the upload.
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, assemble_parts(upload, file)));
    ASSIGN_OR_RETURN(const auto object, open_completed_upload(upload.attempt, name));
    RETURN_IF_ERROR(check_staged_size(*object, upload.attempt, file.size, ErrorCode::NotFound));
    return abort_uploads(upload.attempt);  // A retry of start_upload() can have left a second one.
  }

  Result<std::unique_ptr<File>> open_completed_upload(const Attempt& attempt, const std::string& name) override {
    return open_release(get_release_path(attempt, name));
  }

  /// S3 cannot modify a range of a part or of an object.
  Result<bool> has_foreign_write(const Attempt& /*attempt*/, const std::string& /*name*/) override { return false; }

  /// The ledger record is the release, so a committed object is already visible.
  Result<> check_unpublished_content(const Attempt& /*attempt*/, const ReleaseInfo& /*release*/,
                                     const std::string& /*record_key*/) override {
    return {};
  }

  BatchResults publish_attempts(std::span<const Attempt> attempts) override {
    return run_in_parallel(attempts.size(),
                           [&](std::size_t index) { return remove_record(attempts[index].get_key(kStagingArea)); });
  }

  Result<> discard_attempt(const Attempt& attempt) override {
    RETURN_IF_ERROR(abort_uploads(attempt));
    RETURN_IF_ERROR(remove_record(attempt.get_key(kObjectArea)));
    return remove_record(attempt.get_key(kStagingArea));
  }

  [[nodiscard]] std::string get_release_path(const Attempt& attempt, const std::string& /*name*/) const override {
    return fmt::format("{}/{}", kStoreStateDirectory, attempt.get_key(kObjectArea));
  }

  Result<std::unique_ptr<File>> open_release(const std::string& release_path) override {
    const std::string key = client_.get_settings().prefix + release_path;
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "HEAD", .key = key}));
    return std::make_unique<S3Object>(client_, key, response.content_length);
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

  static Result<> require_payload(ContentPieces content, std::uint64_t size) {
    if (!content.empty() || size == 0) return {};
    return make_error(ErrorCode::InvalidArgument, "S3 cannot store a file without its bytes");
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
      for (const auto& [parameter, element] : markers) request.query[parameter] = page.child_value(element);
      if (request.query == previous_query) {
        return make_error(ErrorCode::Corrupt, "{} returned a truncated list without a new marker", get_location());
      }
    }
  }

  Result<> create_staging_entry(const Attempt& attempt) {
    return send_command({.method = "PUT", .key = get_full_key(attempt.get_key(kStagingArea))});
  }

  /// The ETags come from the store, because an encrypted part gets a new one each time that any node uploads it.
  Result<> assemble_parts(const Upload& upload, const StagedFile& file) {
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    std::uint64_t size = 0;
    RETURN_IF_ERROR(visit_pages(make_upload_request("GET", upload), {{"part-number-marker", "NextPartNumberMarker"}},
                                [&](pugi::xml_node page) {
                                  for (const pugi::xml_node listed_part : page.children("Part")) {
                                    pugi::xml_node part = parts.append_child("Part");
                                    part.append_copy(listed_part.child("PartNumber"));
                                    part.append_copy(listed_part.child("ETag"));
                                    size += listed_part.child("Size").text().as_ullong();
                                  }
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
    RETURN_IF_ERROR(visit_pages({.method = "GET", .query = {{"uploads", ""}, {"prefix", key}}},
                                {{"key-marker", "NextKeyMarker"}, {"upload-id-marker", "NextUploadIdMarker"}},
                                [&](pugi::xml_node page) {
                                  for (const pugi::xml_node item : page.children("Upload")) {
                                    if (item.child_value("Key") != key) continue;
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

Result<> probe_conditional_create(StoreBackend& backend, std::uint64_t seed) {
  const std::string key = fmt::format("{}/{}", kTemporaryArea, RandomNames(seed).draw_name());
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend.create_record(key, "first")));
  ASSIGN_OR_RETURN(const std::string winner, backend.elect_record(key, "second"));
  RETURN_IF_ERROR(backend.remove_record(key));
  if (winner == "first") return {};
  return make_error(ErrorCode::InvalidArgument,
                    R"({} ignores conditional create ("If-None-Match: *"), so a file could be released twice)",
                    backend.get_location());
}

}  // namespace

Result<std::unique_ptr<StoreBackend>> open_s3_backend(S3Settings s3_settings, const DeliveryStoreSettings& settings) {
  auto backend = std::make_unique<S3Backend>(std::move(s3_settings));
  if (!settings.is_read_only) RETURN_IF_ERROR(probe_conditional_create(*backend, settings.seed));
  return backend;
}

}  // namespace crossflow
