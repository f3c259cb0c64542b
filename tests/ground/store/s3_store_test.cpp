// The S3 store against the failures that AWS documents.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <atomic>
#include <latch>

#include "ground/s3/s3_multipart.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Request = MockS3Server::Request;
using Response = MockS3Server::Response;

class S3StoreTest : public testing::Test {
 protected:
  /// Answers the next `count` requests of `operation` with `response`.
  void fail_requests(const std::string& operation, int count, const Response& response) {
    remaining_failure_count = count;
    server.set_interceptor([=, this](Request& request, const auto& execute) {
      if (request.operation != operation || remaining_failure_count-- <= 0) return execute();

      return response;
    });
  }

  void expect_delivery() {
    const LedgerRecord record = require_value(file.deliver_file(*store));
    EXPECT_EQ(require_value(read_release(*store, record)), file.content);
    EXPECT_LE(remaining_failure_count, 0);
    require_value(store->collect_staging(kStartTime));
    EXPECT_EQ(server.get_upload_count(), 0U);
    EXPECT_THAT(list_content_keys(), testing::ElementsAre(record.path));
  }

  /// Returns the number of requests that `action` sends, or only of those of `operation`.
  int count_requests(const std::function<void()>& action, std::string_view operation = {}) {
    std::atomic<int> request_count = 0;
    server.set_interceptor([&](Request& request, const auto& execute) {
      if (operation.empty() || request.operation == operation) ++request_count;
      return execute();
    });
    action();
    server.set_interceptor({});
    return request_count;
  }

  /// Each call is another ground node.
  std::unique_ptr<CatalogStore> open_store() {
    return require_value(open_s3_store(catalog.connect(), server.get_settings(), ++node_count));
  }

  Result<> create_other_store() {
    S3Settings settings = server.get_settings();
    settings.prefix = "other/";
    return open_s3_blob_store(settings, {.seed = ++node_count})->create_store();
  }

  /// Omits the records that describe the store, and its journal.
  std::vector<std::string> list_content_keys() const {
    std::vector<std::string> keys = server.list_keys();
    std::erase_if(keys, [](const std::string& key) {
      return key == ".crossflow/format" || key == ".crossflow/catalog" || key.starts_with(".crossflow/epochs/") ||
             key.starts_with(".crossflow/journal/") || key.starts_with(".crossflow/archives/");
    });
    return keys;
  }

  MockS3Server server;
  SimulatedCatalog catalog;
  NodeId node_count = 0;
  const std::unique_ptr<BlobStore> bucket = open_s3_blob_store(server.get_settings(), {});
  std::unique_ptr<CatalogStore> store = open_store();
  SampleFile file{{"acme", "scene"}, 1, /*size=*/1000, /*segment_bytes=*/100};
  std::atomic<int> remaining_failure_count = 0;
};

TEST_F(S3StoreTest, RefusesAStoreThatIgnoresConditionalCreate) {
  server.set_interceptor([](Request& request, const auto& execute) {
    request.is_conditional = false;
    return execute();
  });
  EXPECT_THAT(describe_result(create_other_store()), HasSubstr("ignores conditional create"));
}

TEST_F(S3StoreTest, AbortsTheMultipartUploadOfACreationWhoseReplyWasLost) {
  server.set_interceptor([this](Request& request, const auto& execute) {
    const Response response = execute();
    return request.operation == "CreateMultipartUpload" && remaining_failure_count-- > 0 ? Response{0} : response;
  });
  remaining_failure_count = 1;
  expect_delivery();

  remaining_failure_count = 1;
  const SampleFile original{{"acme", "large"}, 2, 9 << 20};
  const auto source = require_value(bucket->open_release(require_value(original.deliver_file(*store)).path));
  Blob copy{.attempt = {original.key.file, "copy"}, .release = &original.release, .source = source.get()};
  require_value(bucket->store_copies({&copy, 1}));
  EXPECT_LT(remaining_failure_count, 0);
  EXPECT_EQ(server.get_upload_count(), 0U);
}

TEST_F(S3StoreTest, RefusesAStoreThatCannotList) {
  fail_requests("ListObjects", 1, {200, "<Result><IsTruncated>false</IsTruncated></Result>"});
  EXPECT_THAT(describe_result(create_other_store()), HasSubstr("its list omits"));
  fail_requests("ListMultipartUploads", 1, MockS3Server::make_failure(403, "AccessDenied"));
  EXPECT_THAT(describe_result(create_other_store()), StartsWith("invalid_argument"));
}

// Expected to fail: no S3 request forces a sync, or shows that the server has replied before one.
TEST_F(S3StoreTest, ReleaseSurvivesThePowerLossOfAServerThatRepliesBeforeItsSync) {
  const std::vector<std::string> synced_keys = server.list_keys();
  const Result<LedgerRecord> record = file.deliver_file(*store);
  for (const std::string& key : server.list_keys()) {
    if (std::ranges::count(synced_keys, key) == 0) server.remove_object(key);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!record || read_release(*store, *record) == file.content), "read_release");
}

TEST_F(S3StoreTest, SmallFileTakesThreeRequests) {
  require_value(store->cancel_file({{"acme", "other"}}));  // Starts the session.
  file = SampleFile(file.key.file, 1, 10);
  EXPECT_EQ(count_requests([&] { require_value(file.deliver_file(*store)); }), 3);
  expect_delivery();
}

TEST_F(S3StoreTest, SegmentTakesLittleMoreThanOneRequest) {
  file = SampleFile(file.key.file, 1, /*size=*/102, /*segment_bytes=*/1);
  require_value(file.write_segment(*store, 0));
  const int request_count = count_requests([&] {
    for (std::uint32_t index = 1; index <= 100; ++index) require_value(file.write_segment(*store, index));
  });
  EXPECT_LE(request_count, 110);
  EXPECT_EQ(require_value(file.write_segment(*store, 101)).stored_segments.size(), 102U);
}

TEST_F(S3StoreTest, UploadTakesSixRequestsBesidesItsParts) {
  require_value(store->cancel_file({{"acme", "other"}}));  // Starts the session.
  file = SampleFile(file.key.file, 1, 1280, 128);          // Only whole blocks of SHA-256 have hash steps.
  const int request_count = count_requests([&] {
    require_value(store->write_manifest(file.layout, file.key.manifest_hash, kStartTime));
    for (std::uint32_t index = 0; index < 10; ++index) require_value(file.write_segment(*store, index));
    require_value(store->read_manifest(file.key));
    EXPECT_TRUE(require_value(file.commit_file(*store)).record);
  });
  EXPECT_EQ(request_count, 16);
  EXPECT_EQ(list_content_keys().size(), 1U);
}

TEST_F(S3StoreTest, FilesWithEqualSegmentsAreNotReadBack) {
  require_value(store->cancel_file({{"acme", "first"}}));  // Starts the session.
  file = SampleFile(file.key.file, 1, 1280, 128);
  SampleFile other({file.key.file.tenant, "other"}, 1, 1280, 128);
  other.content[0] ^= 1;
  other.release.sha256 = compute_sha256(other.content);
  other.segment_hashes[0] = compute_sha256(ByteView(other.content).first(128));
  for (std::uint32_t index = 0; index < 10; ++index) {
    for (const SampleFile* sample : {&file, &other}) require_value(sample->write_segment(*store, index));
  }
  const int first_count = count_requests([&] { EXPECT_TRUE(require_value(file.commit_file(*store)).record); });
  EXPECT_EQ(first_count, count_requests([&] { EXPECT_TRUE(require_value(other.commit_file(*store)).record); }));
}

TEST_F(S3StoreTest, AnotherNodeCommitsWithoutReadingTheObject) {
  file = SampleFile(file.key.file, 1, std::uint64_t{200} * 64, 64);
  for (std::uint32_t index = 0; index < 200; ++index) require_value(file.write_segment(*store, index));
  const auto restarted = open_store();
  const auto commit_file = [&] { EXPECT_TRUE(require_value(file.commit_file(*restarted)).record); };
  EXPECT_LE(count_requests(commit_file, "GetObject"), 10);
}

TEST_F(S3StoreTest, CommitsAfterAnotherNodeHasRepeatedAPart) {
  for (std::uint32_t index = 0; index < 10; ++index) require_value(file.write_segment(*store, index));
  require_value(file.write_segment(*open_store(), 3));
  EXPECT_TRUE(require_value(file.commit_file(*store)).record);
  expect_delivery();
}

TEST_F(S3StoreTest, RequestsOfABatchOverlap) {
  std::latch arrivals(CurlPool::kMaxConcurrentRequestCount);
  server.set_interceptor(
      [&](Request& /*request*/, const auto& execute) { return arrivals.arrive_and_wait(), execute(); });
  const std::vector<S3Request> requests(CurlPool::kMaxConcurrentRequestCount, {.method = "PUT", .key = "key"});
  for (const auto& response : S3Client(server.get_settings()).send_requests(requests))
    EXPECT_FALSE(require_value(response).was_repeated);
}

TEST_F(S3StoreTest, EveryPutHasAChecksumSoNothingIsReadBack) {
  server.set_interceptor([](Request& request, const auto& execute) {
    const bool is_put = request.operation == "PutObject" || request.operation == "UploadPart";
    EXPECT_TRUE(!is_put || parse_s3_checksum(request.checksum) == compute_sha256(as_byte_view(request.body)));
    EXPECT_EQ(request.range, "");
    return execute();
  });
  require_value(SampleFile({"acme", "large"}, 1, 1000, 128).deliver_file(*store));
  require_value(SampleFile({"acme", "small"}, 1, 10).deliver_file(*store));
}

TEST_F(S3StoreTest, PartThatTheStoreHasDamagedIsSentAgain) {
  server.set_interceptor([](Request& request, const auto& execute) {
    if (request.operation == "UploadPart" && request.query["partNumber"] == "3") request.body[0] ^= 1;
    return execute();
  });
  EXPECT_THAT(describe_result(file.deliver_file(*store)), StartsWith("corrupt: segment 2 of"));
  EXPECT_FALSE(require_value(store->read_record(file.key.file)));
  server.set_interceptor({});
  expect_delivery();
}

TEST_F(S3StoreTest, RefusedReadBackOfAStoreWithoutChecksumsKeepsTheProgress) {
  server.set_interceptor([](Request& request, const auto& execute) {
    if (!request.range.empty()) return MockS3Server::make_failure(400, "BadRequest");
    request.checksum.clear();
    Response response = execute();
    response.checksum.clear();
    if (request.operation == "CompleteMultipartUpload" && response.status == 200)
      response.body = "<CompleteMultipartUploadResult/>";
    return response;
  });
  for (int count = 0; count < 5; ++count)
    EXPECT_THAT(describe_result(file.deliver_file(*store)), HasSubstr("HTTP 400"));
  EXPECT_EQ(require_value(store->get_status(file.key, kStartTime)).stored_segments.size(), 10U);
  server.set_interceptor({});
  expect_delivery();
}

TEST_F(S3StoreTest, RetriesThrottling) {
  fail_requests("UploadPart", 3, MockS3Server::make_failure(503, "SlowDown"));
  expect_delivery();
}

TEST_F(S3StoreTest, RetriesAConflictOnConditionalCreate) {
  fail_requests("PutObject", 3, MockS3Server::make_failure(409, "ConditionalRequestConflict"));
  expect_delivery();
}

TEST_F(S3StoreTest, ErrorInsideA200IsNotACompletion) {
  for (const Response& response : {MockS3Server::make_failure(200, "InternalError"), Response{200, "  "}}) {
    fail_requests("CompleteMultipartUpload", 4, response);
    EXPECT_THAT(describe_result(file.deliver_file(*store)), StartsWith("unavailable"));
    EXPECT_FALSE(require_value(store->read_record(file.key.file)));
  }
  expect_delivery();
}

TEST_F(S3StoreTest, RecognizesItsOwnWritesAfterLostReplies) {
  std::atomic<int> request_count = 0;
  server.set_interceptor([&](Request& request, const auto& execute) {
    const Response response = execute();
    const bool is_write = request.is_conditional || request.operation.ends_with("MultipartUpload");
    return is_write && request_count++ % 2 == 0 ? Response{.status = 0} : response;
  });
  EXPECT_EQ(describe_result(store->probe_write_access(/*byte_count=*/1)), "ok");
  expect_delivery();
}

TEST_F(S3StoreTest, StartsAgainIfAConflictEndsTheUpload) {
  server.set_interceptor([&](Request& request, const auto& execute) {
    if (request.operation != "CompleteMultipartUpload" || server.get_upload_count() == 0) return execute();
    request.operation = "AbortMultipartUpload";
    execute();
    return MockS3Server::make_failure(409, "ConditionalRequestConflict");
  });
  EXPECT_THAT(describe_result(file.deliver_file(*store)), HasSubstr("revoked"));
  server.set_interceptor({});
  expect_delivery();
}

TEST_F(S3StoreTest, StartsAgainIfALifecycleRuleAbortsTheUpload) {
  require_value(file.write_segment(*store, 0));
  fail_requests("UploadPart", 1, MockS3Server::make_failure(404, "NoSuchUpload"));
  EXPECT_THAT(require_value(file.write_segment(*store, 1)).stored_segments, testing::IsEmpty());
  expect_delivery();
}

TEST_F(S3StoreTest, JournalEntryThatTakesEffectAfterItsRefusalLosesNoObject) {
  for (const Response& reply : {MockS3Server::make_failure(504, "Injected"), Response{0}, Response{404, "no route"}}) {
    require_value(store->cancel_file({{"acme", fmt::format("first-{}", reply.status)}}));  // Starts a session.
    file = SampleFile({"acme", std::to_string(reply.status)}, 1, 10);
    Request delayed_request;
    server.set_interceptor([&](Request& request, const auto& execute) {
      if (!request.is_conditional) return execute();
      if (!delayed_request.key.empty()) return MockS3Server::make_failure(403, "Injected");
      delayed_request = request;
      return reply;
    });
    EXPECT_FALSE(file.deliver_file(*store));
    std::ignore = store->collect_staging(kTimeAfterLease);
    server.set_interceptor({});
    require_value(
        bucket->create_record(delayed_request.key.substr(kStoreStateDirectory.size() + 1), delayed_request.body));
    catalog.restart_server();
    store = open_store();
    EXPECT_TRUE(read_release(*store, require_value(file.deliver_file(*store))) == file.content);
  }
}

TEST_F(S3StoreTest, CollectionDuringACommitKeepsItsObject) {
  require_value(store->cancel_file({{"acme", "other"}}));  // Starts the session.
  const auto other_store = open_store();
  std::atomic<bool> has_collected = false;
  server.set_interceptor([&](Request& request, const auto& execute) {
    if (!request.is_conditional || has_collected.exchange(true)) return execute();
    EXPECT_TRUE(other_store->get_status(file.key, kStartTime));
    for (const WallTime now : {kStartTime, kTimeAfterLease}) EXPECT_TRUE(other_store->collect_staging(now));
    return execute();
  });
  std::ignore = file.deliver_file(*store);
  EXPECT_TRUE(has_collected);
  expect_delivery();
}

TEST_F(S3StoreTest, SmallFileIsReadBackFromAStoreWithoutChecksums) {
  file = SampleFile(file.key.file, 1, 10);
  remaining_failure_count = 1;
  server.set_interceptor([&](Request& request, const auto& execute) {
    request.checksum.clear();
    if (request.body.size() == file.content.size() && remaining_failure_count-- > 0) request.body[0] ^= 1;
    return execute();
  });
  EXPECT_THAT(describe_result(file.deliver_file(*store)), StartsWith("corrupt"));
  expect_delivery();
}

TEST_F(S3StoreTest, StaticPageOfAGatewayIsNoRecord) {
  for (const bool has_request_ids : {true, false}) {
    for (const char* type : {"text/html; charset=utf-8", "application/octet-stream"}) {
      for (const char* body : {"maintenance", ""}) {
        SCOPED_TRACE(fmt::format("has_request_ids={}, type={}, body={}", has_request_ids, type, body));
        const Response page{.body = body,
                            .entity_tag = R"("65a1b2c3-2f")",
                            .other_headers = {{"Content-Type", type}},
                            .has_request_id = false};
        const auto intercept_requests = [&](const std::set<std::string>& failed_operations) {
          server.set_interceptor([=](Request& request, const auto& execute) {
            if (failed_operations.contains(request.operation)) return page;
            Response response = execute();
            response.has_request_id = has_request_ids;
            return response;
          });
        };
        intercept_requests({});
        store = open_store();
        const LedgerRecord record = require_value(file.deliver_file(*store));
        intercept_requests({"PutObject"});
        EXPECT_THAT(describe_result(store->cancel_file({{"acme", "other"}})), StartsWith("unavailable"));
        for (const char* operation : {"GetObject", "ListObjects"}) {
          intercept_requests({"GetObject", operation});
          EXPECT_THAT(describe_result(bucket->read_record(kFormatKey)), StartsWith("unavailable"));
          EXPECT_THAT(describe_result(bucket->read_record("other")), StartsWith("unavailable"));
          EXPECT_THAT(describe_result(store->open_release(record)), StartsWith("unavailable"));
          // A new client does not know whether the server sends request IDs.
          EXPECT_THAT(describe_result(S3Client(server.get_settings()).send_request({"GET", record.path})),
                      StartsWith("unavailable"));
        }
      }
    }
  }
}

TEST_F(S3StoreTest, ServerWithoutRequestIdsIsUsableWithAnyContentType) {
  server.set_interceptor([](Request& /*request*/, const auto& execute) {
    Response response = execute();
    response.other_headers = {{"Content-Type", "text/html"}};
    response.has_request_id = false;
    return response;
  });
  store = open_store();
  expect_delivery();
}

TEST_F(S3StoreTest, ServerWithRequestIdsOnOnlySomeRepliesIsUsable) {
  server.set_interceptor([](Request& request, const auto& execute) {
    Response response = execute();
    response.has_request_id = request.operation == "PutObject" || request.operation == "ListObjects";
    return response;
  });
  store = open_store();
  expect_delivery();
}

TEST_F(S3StoreTest, OnlyAWriteNeedsNoListIfItsEntityTagIsTheMd5OfTheContent) {
  server.set_interceptor([](Request& request, const auto& /*execute*/) {
    if (request.operation == "ListObjects") return MockS3Server::make_failure(501, "NotImplemented");
    return Response{.body = request.key.ends_with("intact") ? "abc" : "page",
                    .entity_tag = R"("900150983cd24fb0d6963f7d28e17f72")",
                    .has_request_id = false};
  });
  S3Client client(server.get_settings());
  const auto send_put = [&](std::string_view content) {
    const std::array body{as_byte_view(content)};
    return client.send_request({.method = "PUT", .key = "key", .body = body});
  };
  EXPECT_THAT(describe_result(client.send_request({"GET", "intact"})), StartsWith("unavailable"));
  EXPECT_TRUE(send_put("abc"));
  EXPECT_THAT(describe_result(client.send_request({"GET", "other"})), StartsWith("unavailable"));
  EXPECT_THAT(describe_result(send_put("abd")), StartsWith("unavailable"));
}

TEST_F(S3StoreTest, ListOfPartsNeedsNoIsTruncated) {
  S3Client client(server.get_settings());
  const S3MultipartUpload upload{&client, "key", "id"};
  fail_requests("ListParts", 100, {200, "<ListPartsResult><Part><PartNumber>1</PartNumber></Part></ListPartsResult>"});
  EXPECT_EQ(require_value(upload.list_parts()).size(), 1);
  fail_requests("ListParts", 100, {200, "<html><body>maintenance</body></html>"});
  EXPECT_THAT(describe_result(upload.list_parts()), StartsWith("unavailable"));
}

TEST_F(S3StoreTest, ReplyOfAGatewayIsNeitherAnAbsenceNorASuccess) {
  const LedgerRecord record = require_value(file.deliver_file(*store));
  fail_requests("GetObject", 100, {404, "no route"});
  EXPECT_THAT(describe_result(store->open_release(record)), StartsWith("io"));
  const Response page{200, "<html><body>maintenance</body></html>"};
  fail_requests("ListObjects", 100, page);
  EXPECT_THAT(describe_result(bucket->list_entries("journal")), StartsWith("unavailable"));
  fail_requests("GetObject", 100, page);
  EXPECT_THAT(describe_result(bucket->read_record(kFormatKey)), StartsWith("unavailable"));
  fail_requests("PutObject", 100, page);
  EXPECT_THAT(describe_result(store->cancel_file({{"acme", "other"}})), StartsWith("unavailable"));
  server.remove_object(record.path);
  EXPECT_THAT(describe_result(store->open_release(record)), StartsWith("not_found"));
}

TEST_F(S3StoreTest, MissingBucketOrPermissionIsNotAMissingRecord) {
  fail_requests("GetObject", 1, MockS3Server::make_failure(404, "NoSuchBucket"));
  EXPECT_THAT(describe_result(bucket->read_record(kFormatKey)), HasSubstr("HTTP 404 NoSuchBucket"));
  fail_requests("GetObject", 1, MockS3Server::make_failure(403, "AccessDenied"));
  EXPECT_THAT(describe_result(bucket->read_record(kFormatKey)), StartsWith("unauthenticated"));
}

TEST_F(S3StoreTest, RefusesAListThatNeverEnds) {
  fail_requests("ListObjects", 100, {200, "<Result><IsTruncated>true</IsTruncated></Result>"});
  EXPECT_THAT(describe_result(bucket->list_entries("journal")), HasSubstr("without a new marker"));
}

TEST(S3SettingsTest, ReadsTheUrlAndTheEnvironment) {
  ::setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  ::setenv("AWS_ACCESS_KEY_ID", "test-user", 1);
  ::unsetenv("AWS_SECRET_ACCESS_KEY");
  EXPECT_THAT(describe_result(read_s3_settings("s3://imagery")), HasSubstr("AWS_SECRET_ACCESS_KEY"));
  ::setenv("AWS_SECRET_ACCESS_KEY", "test-password", 1);
  ::setenv("AWS_ENDPOINT_URL_S3", "127.0.0.1:9000", 1);
  EXPECT_THAT(describe_result(read_s3_settings("s3://imagery")), HasSubstr("must start with https://"));
  ::setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:9000/imagery", 1);
  EXPECT_THAT(describe_result(read_s3_settings("s3://imagery")), HasSubstr("must not include the bucket"));
  ::setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:9000", 1);
  const S3Settings settings = require_value(read_s3_settings("s3://imagery/site/1/"));
  EXPECT_EQ(settings.bucket, "imagery");
  EXPECT_EQ(settings.prefix, "site/1/");
  EXPECT_EQ(settings.endpoint_url, "http://127.0.0.1:9000");
  EXPECT_EQ(require_value(read_s3_settings("s3://imagery/")).prefix, "");
  for (const char* url : {"s3://", "s3:///site", "s3://a?b", "s3://imagery/../other"}) {
    EXPECT_THAT(describe_result(read_s3_settings(url)), HasSubstr("expected s3://BUCKET[/PREFIX]"));
  }
}

}  // namespace
}  // namespace crossflow
