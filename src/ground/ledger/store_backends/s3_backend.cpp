// S3 has no rename, so an attempt's object keeps its private key, and the ledger record that points to it is the
// release. The staging entry is an empty record that lets a collector find the object and its upload.
#include "ground/ledger/store_backends/s3_backend.hpp"

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "base/crypto/sha256.hpp"
#include "base/file_system/file_hash.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/ledger/store_backends/bucket_origin.hpp"
#include "ground/s3/s3_multipart.hpp"
#include "ground/s3/s3_object.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kObjectArea = "objects";
constexpr std::size_t kMaxDeletedKeyCount = 1000;
constexpr std::size_t kMaxCachedDigestCount = 10'000;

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

std::string encode_document(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return std::move(text).str();
}

class S3Backend final : public StoreBackend {
 public:
  explicit S3Backend(S3Settings settings) : client_(std::move(settings)) {}

  BatchResults create_records(std::span<const StoreRecord> records) override {
    std::vector<ByteView> bodies(records.size());
    std::vector<S3Request> requests;
    for (std::size_t index = 0; index < records.size(); ++index) {
      bodies[index] = as_byte_view(records[index].text);
      requests.push_back(make_creation_request(records[index].key, {&bodies[index], 1}));
      requests.back().headers.emplace_back("If-None-Match: *");
    }
    return send_commands(requests);
  }

  Result<> replace_record(const std::string& key, const std::string& text) override {
    const ByteView body[] = {as_byte_view(text)};
    return send_command(make_creation_request(key, body));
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

  Result<> visit_entries(const std::string& directory, const EntryVisitor& visit) override {
    const std::string prefix = get_full_key(directory) + "/";
    const auto visit_key = [&](std::string_view key) -> Result<> {
      if (!key.starts_with(prefix) || key.size() == prefix.size()) return {};
      key.remove_prefix(prefix.size());
      return visit(key.substr(0, key.find('/')));
    };
    return visit_pages(
        {.method = "GET",
         .query = {{"list-type", "2"}, {"prefix", prefix}, {"delimiter", "/"}, {"encoding-type", "url"}}},
        {{"continuation-token", "NextContinuationToken"}}, [&](pugi::xml_node page) -> Result<> {
          for (const auto item : page.children("Contents"))
            RETURN_IF_ERROR(visit_key(get_listed_key(page, item.child_value("Key"))));
          for (const auto item : page.children("CommonPrefixes"))
            RETURN_IF_ERROR(visit_key(get_listed_key(page, item.child_value("Prefix"))));
          return {};
        });
  }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    std::vector<std::string> names;
    RETURN_IF_ERROR(visit_entries(directory, [&](std::string_view name) {
      names.emplace_back(name);
      return Result<>();
    }));
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return names;
  }

  Result<> remove_record(const std::string& key) override {
    return ignore_error(ErrorCode::NotFound, send_command({.method = "DELETE", .key = get_full_key(key)}));
  }

  Result<> remove_records(std::span<const std::string> keys) override {
    for (; keys.size() > kMaxDeletedKeyCount; keys = keys.subspan(kMaxDeletedKeyCount))
      RETURN_IF_ERROR(remove_records(keys.first(kMaxDeletedKeyCount)));
    // Some stores lack DeleteObjects, and XML cannot hold every key.
    if (keys.size() > 1 && try_delete_objects(keys)) return {};
    return StoreBackend::remove_records(keys);
  }

  Result<> remove_directory(const std::string& directory) override {
    ASSIGN_OR_RETURN(auto keys, list_entries(directory));
    for (std::string& key : keys) key.insert(0, directory + "/");
    return remove_records(keys);
  }

  [[nodiscard]] bool has_free_reads() const override { return false; }
  [[nodiscard]] bool has_staging_entry(const Attempt& attempt) const override {
    return attempt.is_registered() || store_format_1::has_started_attempt(attempt.id);
  }

  BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files,
                           std::span<ChangeTime> /*verified_change_times*/) override {
    std::vector<S3Request> requests;
    for (std::size_t index = 0; index < files.size(); ++index) {
      requests.push_back(make_creation_request(attempts[index].get_key(kObjectArea), files[index]->content));
      requests.back().body_sha256 = files[index]->release.sha256;
    }
    const auto responses = client_.send_requests(requests);
    const auto is_verified = [&](std::size_t index) {
      return responses[index] && parse_s3_checksum(responses[index]->sha256_header) == files[index]->release.sha256;
    };
    const auto verify_object = [&](std::size_t index) -> Result<> {
      RETURN_IF_ERROR(responses[index]);
      return is_verified(index) ? Result<>() : read_back_object(requests[index].key, files[index]->release.sha256);
    };
    std::size_t unverified_count = 0;
    for (std::size_t index = 0; index < files.size(); ++index) unverified_count += is_verified(index) ? 0 : 1;
    return run_in_parallel(files.size(), verify_object,
                           std::clamp<std::size_t>(unverified_count, 1, get_max_caller_count()));
  }

  Result<std::string> start_upload(const Attempt& attempt, std::uint64_t /*size*/) override {
    RETURN_IF_ERROR(replace_record(attempt.get_key(kStagingArea), ""));
    ASSIGN_OR_RETURN(const auto upload, S3MultipartUpload::create(client_, get_object_key(attempt)));
    if (upload.may_have_duplicates) RETURN_IF_ERROR(abort_uploads(attempt, /*kept_upload_id=*/upload.id));
    return upload.id;
  }

  Result<SegmentWrite> write_segment(const Upload& upload, const StagedFile& /*file*/, std::uint32_t index,
                                     const Digest& hash, ContentPieces content) override {
    const Result<std::string> entity_tag = get_multipart(upload).upload_part(index, hash, content);
    if (!entity_tag && entity_tag.error().code == ErrorCode::NotFound) return SegmentWrite{WriteOutcome::UploadEnded};
    RETURN_IF_ERROR(entity_tag);
    return SegmentWrite{.entity_tag = *entity_tag};
  }

  Result<StoredSegments> list_segments(const Upload& upload, const StagedFile& file,
                                       std::span<const std::string> /*progress_names*/) override {
    StoredSegments segments;
    const Result<> result = visit_parts(upload, [&](pugi::xml_node part) {
      segments[part.child("PartNumber").text().as_uint() - 1] = {
          .hash = parse_s3_checksum(part.child_value("ChecksumSHA256")), .entity_tag = part.child_value("ETag")};
    });
    if (result) return segments;
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, result));
    // The object exists if a node has completed the upload.
    RETURN_IF_ERROR(send_command({.method = "HEAD", .key = get_object_key(upload.attempt)}));
    for (std::uint32_t index = 0; index < file.get_segment_count(); ++index) segments[index] = {};
    return segments;
  }

  Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                const StoredSegments& segments, const std::string& /*name*/) override {
    S3Parts parts;
    for (const auto& [index, segment] : segments) parts[index] = {segment.entity_tag, segment.hash};
    const Result<std::string> checksum = get_multipart(upload).assemble_parts(parts);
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

  std::vector<Result<PublicationState>> publish_attempts(std::span<const CommittedAttempt> attempts) override {
    origin_.prove_early_records(attempts);
    return {attempts.size(), Result<PublicationState>(PublicationState::Complete)};
  }

  /// The ledger record is the publication and its proof, and follows the verification at once.
  Result<Publication> finish_publication(const CommittedAttempt& attempt) override {
    // In a versioned bucket, each DELETE of an absent key would add a delete marker.
    ASSIGN_OR_RETURN(const bool is_staged,
                     has_staging_entry(attempt) ? has_entry(attempt.get_key(kStagingArea)) : false);
    ASSIGN_OR_RETURN(const PublicationState state, infer_state(attempt));
    return Publication{state, {attempt.file, attempt.id}, is_staged && state == PublicationState::Complete};
  }

  Result<> resolve_publication(const Attempt& attempt, bool was_published) override {
    const std::string key = get_resolution_key(attempt);
    const std::string text = was_published ? kPublishedResolution : kLostResolution;
    ASSIGN_OR_RETURN(const std::string resolution, register_record(key, text));
    if (resolution == text) return {};
    return make_error(ErrorCode::Conflict, R"({} holds another resolution, expected "{}")", key, text);
  }

  Result<std::string> read_copy_id() override {
    return origin_.find_copy().map([](const auto& copy) { return copy ? copy->id : ""; });
  }

  Result<> replace_attempt(const Attempt& lost_attempt, const std::optional<std::string>& /*attempt_id*/) override {
    return make_error(ErrorCode::InvalidArgument, "{} is published", lost_attempt.get_key(kObjectArea));
  }

  Result<bool> is_published(const Attempt& attempt) override {
    ASSIGN_OR_RETURN(const auto marker, read_unresolved_marker(*this, attempt));
    if (!marker) return true;
    // A ground node before 0.3.0 acknowledges a present object despite a resolution as lost, and leaves no record.
    const Result<> object = send_command({.method = "HEAD", .key = get_object_key(attempt)});
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, object));
    ASSIGN_OR_RETURN(const auto resolution, read_record(get_resolution_key(attempt)));
    return object || resolution == kPublishedResolution;
  }

  Result<> discard_attempt(const Attempt& attempt) override {
    if (attempt.is_registered()) RETURN_IF_ERROR(abort_uploads(attempt));
    // An attempt that is resolved as lost counts as cancelled, but its returned object may be acknowledged.
    ASSIGN_OR_RETURN(const bool is_resolved, has_entry(get_resolution_key(attempt)));
    if (!is_resolved) RETURN_IF_ERROR(remove_record(attempt.get_key(kObjectArea)));
    return remove_staging_entry(attempt);
  }

  /// Nothing follows the ledger record that could detect a missing object, so a complete object stays.
  Result<> abort_attempt(const Attempt& attempt) override {
    if (!attempt.is_registered()) return {};
    RETURN_IF_ERROR(abort_uploads(attempt));
    const Result<> object = send_command({.method = "HEAD", .key = get_object_key(attempt)});
    if (object) return ignore_error(ErrorCode::AlreadyExists, create_record(attempt.get_key(kStagingArea), ""));
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, object));
    return remove_staging_entry(attempt);
  }

  /// Fails with InvalidArgument unless the store has every kind of request that the release protocol needs.
  Result<> probe_requests(const std::string& name) {
    const std::string key = fmt::format("{}/{}", kTemporaryArea, name);
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, create_record(key, "first")));
    ASSIGN_OR_RETURN(const std::string winner, register_record(key, "second"));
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

  Result<> remove_release(const Attempt& attempt) override {
    // Without the proof, a later query only needs an operator's answer, so a full store can still drain.
    std::ignore = origin_.renew_proof(attempt, get_object_key(attempt));
    return remove_record(attempt.get_key(kObjectArea));
  }

  [[nodiscard]] std::string get_location() const override { return client_.get_settings().get_url(); }

 private:
  [[nodiscard]] std::string get_full_key(const std::string& key) const {
    return fmt::format("{}{}/{}", client_.get_settings().prefix, kStoreStateDirectory, key);
  }
  [[nodiscard]] std::string get_object_key(const Attempt& attempt) const {
    return get_full_key(attempt.get_key(kObjectArea));
  }
  S3MultipartUpload get_multipart(const Upload& upload) {
    return {&client_, get_object_key(upload.attempt), upload.upload_id,
            /*has_checksums=*/!store_format_1::has_started_attempt(upload.attempt.id)};
  }

  /// An absent object was removed by its tenant, unless its record is from a backup, which may never have had it. A
  /// resolution as lost prevents a receipt even if the object returns, because readers may have skipped the release.
  Result<PublicationState> infer_state(const CommittedAttempt& attempt) {
    const auto response = client_.send_request({.method = "HEAD", .key = get_object_key(attempt)});
    if (!response && response.error().code != ErrorCode::NotFound) return tl::make_unexpected(response.error());
    // A restore can leave a damaged object, which proves as little as an absent one.
    ASSIGN_OR_RETURN(const bool has_object, response ? is_intact_object(attempt, *response) : false);
    ASSIGN_OR_RETURN(const auto marker, has_object ? read_unresolved_marker(*this, attempt) : std::nullopt);
    if (has_object && !marker) return PublicationState::Complete;
    ASSIGN_OR_RETURN(const auto resolution, read_record(get_resolution_key(attempt)));
    // Readers take the object's key from the ledger record, so no other attempt can replace it. The source keeps its
    // copy after a cancellation that it has not asked for.
    if (resolution == kLostResolution) return PublicationState::Cancelled;
    // With the marker, a concurrent resolution as lost would hide the release once its object is removed.
    if (has_object)
      return remove_record(get_unresolved_key(attempt.file)).map([] { return PublicationState::Complete; });
    ASSIGN_OR_RETURN(const bool is_proved,
                     resolution == kPublishedResolution ? true : origin_.is_original_record(attempt));
    return is_proved ? PublicationState::Complete : PublicationState::Unknown;
  }

  /// `head` is the reply to a HEAD of the object. Only an object from a backup is hashed, once for each version.
  Result<bool> is_intact_object(const CommittedAttempt& attempt, const S3Response& head) {
    if (head.content_length != attempt.release->size) return false;
    // If is_original_record() fails, as it can in a full store, the hash decides.
    if (!origin_.may_be_copy() || origin_.is_original_record(attempt).value_or(false)) return true;
    const std::string key = get_object_key(attempt);
    const std::string version = fmt::format("{} {} {}", key, head.modification_time_s, head.entity_tag);
    std::unique_lock lock(digest_mutex_);
    if (attempt.may_download_content) hash_completion_.wait(lock, [&] { return !hashed_versions_.contains(version); });
    if (const auto position = digests_.find(version); position != digests_.end())
      return position->second == attempt.release->sha256;
    if (!attempt.may_download_content) return false;
    hashed_versions_.insert(version);
    lock.unlock();
    const Result<Digest> digest =
        compute_file_sha256(*open_s3_object(client_, key, head.content_length), 0, head.content_length);
    lock.lock();
    hashed_versions_.erase(version);
    hash_completion_.notify_all();
    RETURN_IF_ERROR(digest);
    if (digests_.size() >= kMaxCachedDigestCount) digests_.clear();
    digests_.emplace(version, *digest);
    return *digest == attempt.release->sha256;
  }

  /// Returns a PUT with the settings' encryption and retention.
  [[nodiscard]] S3Request make_creation_request(const std::string& key, ContentPieces body) const {
    return {.method = "PUT",
            .key = get_full_key(key),
            .headers = client_.make_protection_headers(key.starts_with(kObjectArea) || key.starts_with(kLedgerArea)),
            .body = body};
  }

  BatchResults send_commands(std::span<const S3Request> requests) {
    const auto responses = client_.send_requests(requests);
    BatchResults results(requests.size());
    results.apply_step([&](std::size_t index) { return responses[index].map([](const S3Response&) {}); });
    return results;
  }

  Result<> send_command(const S3Request& request) {
    RETURN_IF_ERROR(client_.send_request(request));
    return {};
  }

  Result<> read_back_object(const std::string& key, const Digest& sha256) {
    ASSIGN_OR_RETURN(const auto response, client_.send_request({.method = "GET", .key = key}));
    if (compute_sha256(as_byte_view(response.body)) == sha256) return {};
    return make_error(ErrorCode::Corrupt, "{} does not hold the bytes that were just written", key);
  }

  Result<pugi::xml_document> fetch_document(const S3Request& request) {
    ASSIGN_OR_RETURN(const auto response, client_.send_request(request));
    return parse_document(response);
  }

  [[nodiscard]] Result<pugi::xml_document> parse_document(const S3Response& response) const {
    pugi::xml_document document;
    if (const auto result = document.load_buffer(response.body.data(), response.body.size()); !result) {
      return make_error(ErrorCode::Corrupt, "{} returned invalid XML: {}", get_location(), result.description());
    }
    return document;
  }

  /// `markers` maps each query parameter that selects the next page to the element that holds its value.
  Result<> visit_pages(S3Request request, const std::map<std::string, const char*>& markers,
                       const std::function<Result<>(pugi::xml_node)>& visit_page) {
    while (true) {
      ASSIGN_OR_RETURN(const auto document, fetch_document(request));
      const pugi::xml_node page = document.document_element();
      if (!page.child("IsTruncated")) {
        return make_error(ErrorCode::Unavailable, "{} returned <{}> without IsTruncated, expected a list",
                          get_location(), page.name());
      }
      RETURN_IF_ERROR(visit_page(page));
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

  Result<> remove_staging_entry(const Attempt& attempt) override {
    return has_staging_entry(attempt) ? remove_record(attempt.get_key(kStagingArea)) : Result<>();
  }

  Result<> visit_parts(const Upload& upload, const std::function<void(pugi::xml_node)>& visit_part) {
    return visit_pages(get_multipart(upload).make_request("GET"), {{"part-number-marker", "NextPartNumberMarker"}},
                       [&](pugi::xml_node page) {
                         for (const pugi::xml_node part : page.children("Part")) visit_part(part);
                         return Result<>();
                       });
  }

  bool try_delete_objects(std::span<const std::string> keys) {
    pugi::xml_document document;
    pugi::xml_node objects = document.append_child("Delete");
    for (const std::string& key : keys)
      objects.append_child("Object").append_child("Key").text() = get_full_key(key).c_str();
    const std::string text = encode_document(document);
    const ByteView body[] = {as_byte_view(text)};
    const auto reply = fetch_document(
        {.method = "POST", .query = {{"delete", ""}}, .headers = {make_md5_header(body[0])}, .body = body});
    return reply && !reply->document_element().child("Error");
  }

  /// Finds the uploads by key, because a node may have crashed before it recorded the upload ID.
  Result<> abort_uploads(const Attempt& attempt, const std::string& kept_upload_id = {}) {
    const std::string key = get_object_key(attempt);
    std::vector<Upload> uploads;
    RETURN_IF_ERROR(visit_pages(
        {.method = "GET", .query = {{"uploads", ""}, {"prefix", key}, {"encoding-type", "url"}}},
        {{"key-marker", "NextKeyMarker"}, {"upload-id-marker", "NextUploadIdMarker"}}, [&](pugi::xml_node page) {
          for (const pugi::xml_node item : page.children("Upload")) {
            if (get_listed_key(page, item.child_value("Key")) != key) continue;
            uploads.push_back({attempt, item.child_value("UploadId")});
          }
          return Result<>();
        }));
    for (const Upload& upload : uploads) {
      if (upload.upload_id == kept_upload_id) continue;
      RETURN_IF_ERROR(get_multipart(upload).abort_upload());
    }
    return {};
  }

  S3Client client_;
  BucketOrigin origin_{*this, client_};
  std::mutex digest_mutex_;
  std::map<std::string, Digest> digests_;  ///< Of restored objects, by key, Last-Modified and ETag.
  std::set<std::string> hashed_versions_;  ///< Those whose hash is being computed.
  std::condition_variable hash_completion_;
};

}  // namespace

Result<std::unique_ptr<StoreBackend>> open_s3_backend(S3Settings s3_settings, const DeliveryStoreSettings& settings) {
  auto backend = std::make_unique<S3Backend>(std::move(s3_settings));
  if (!settings.is_read_only) RETURN_IF_ERROR(backend->probe_requests(RandomNames(settings.seed).draw_name()));
  return backend;
}

}  // namespace crossflow
