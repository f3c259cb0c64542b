// The contract that every kind of delivery store meets.
#include <gmock/gmock.h>

#include <future>

#include "testbed/simulator/omitted_content.hpp"
#include "tests/ground/store/minio_server.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/postgres_server.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

const FileKey kKey{"acme", "scene.1"};

class DeliveryStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam().starts_with("Minio")) {
      if (!MinioServer::is_installed()) GTEST_SKIP() << "MinIO is not installed; run scripts/install-minio.sh";
      s3_settings_ = minio_.emplace().get_settings();
      s3_settings_->prefix = "site 1/deliveries/";
    }
    if (GetParam().starts_with("MockS3")) s3_settings_ = mock_.emplace().get_settings();
    catalog_ = GetParam().ends_with("Postgres") ? postgres_.emplace().get_uri() : directory_.get_path() + "/catalog.db";
    store = require_value(open_store());
    other_store = require_value(open_store());
  }

  void TearDown() override { store = nullptr, other_store = nullptr; }

  /// Each call is another ground node.
  Result<std::unique_ptr<CatalogStore>> open_store() {
    const DeliveryStoreSettings settings{.seed = ++node_count_};
    if (GetParam() == "SimulatedDisk") return open_test_store(simulated_catalog_, *simulated_file_system_, settings);
    CatalogSettings catalog{require_value(open_database(catalog_, DatabaseAccess::Create))};
    for (const char* name : {"a", "b"}) {
      std::optional<S3Settings> s3_settings = s3_settings_;
      if (s3_settings) s3_settings->prefix += fmt::format("{}/", name);
      catalog.locations.push_back({s3_settings
                                       ? open_s3_blob_store(*s3_settings, settings)
                                       : require_value(open_blob_store(directory_.get_path() + "/" + name, settings))});
    }
    auto catalog_store = std::make_unique<CatalogStore>(catalog, settings, static_cast<NodeId>(node_count_));
    RETURN_IF_ERROR(catalog_store->get_guard().check_catalog());
    return catalog_store;
  }

  /// Returns a file of three segments.
  static SampleFile make_large_file(std::uint64_t seed, const FileKey& key = kKey) {
    const std::uint64_t segment_bytes = GetParam().starts_with("Minio") ? kMinS3SegmentBytes : 600'001;
    return {key, seed, 2 * segment_bytes + 1, segment_bytes};
  }

  /// Returns the stored segments after the write. Its own status omits them while the file is incomplete.
  std::vector<std::uint32_t> write_segment(const SampleFile& file, CatalogStore& writer, std::uint32_t index) {
    require_value(file.write_segment(writer, index));
    return require_value(writer.get_status(file.key, kStartTime)).stored_segments;
  }

  void expect_release(const Result<LedgerRecord>& record, const SampleFile& file) {
    ASSERT_EQ(describe_result(record), "ok");
    EXPECT_EQ(record->key, file.key);
    ASSERT_EQ(record->release, file.release);
    EXPECT_TRUE(require_value(other_store->read_proven_record(record->key.file)));
    EXPECT_TRUE(require_value(read_release(*other_store, *record)) == file.content);
    EXPECT_EQ(require_value(other_store->get_status(file.key, kStartTime)).record, *record);
  }

  std::unique_ptr<CatalogStore> store;
  std::unique_ptr<CatalogStore> other_store;

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> simulated_file_system_ = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog simulated_catalog_;
  std::optional<MinioServer> minio_;
  std::optional<MockS3Server> mock_;
  std::optional<S3Settings> s3_settings_;
  std::optional<PostgresServer> postgres_;
  std::string catalog_;
  std::uint64_t node_count_ = 0;
};

class ThreadedDeliveryStoreTest : public DeliveryStoreTest {};

std::string get_test_name(const testing::TestParamInfo<std::string>& parameter) { return parameter.param; }

INSTANTIATE_TEST_SUITE_P(, DeliveryStoreTest,
                         testing::Values("SimulatedDisk", "DirectorySqlite", "DirectoryPostgres", "MockS3Sqlite",
                                         "MinioPostgres"),
                         get_test_name);
INSTANTIATE_TEST_SUITE_P(, ThreadedDeliveryStoreTest, testing::Values("DirectorySqlite", "MinioPostgres"),
                         get_test_name);

TEST_P(DeliveryStoreTest, BatchReleasesEachFileIdOnceAndIsolatesFailures) {
  std::vector<SampleFile> files;
  for (int index = 0; index < 70; ++index)
    files.emplace_back(FileKey{"acme", std::to_string(index)}, index, index * 97);
  files.emplace_back(FileKey{"acme", "../escape"}, 70, 1);
  files.emplace_back(FileKey{"other", "0"}, 71, 1);
  files.push_back(files[5]);
  std::vector<ByteView> contents(files.size());
  std::vector<WholeFile> batch;
  for (const SampleFile& file : files) {
    batch.push_back({file.key, file.release, {&(contents[batch.size()] = file.content), 1}});
  }
  const auto records = store->release_files(batch);
  EXPECT_THAT(describe_result(records[70]), StartsWith("invalid_argument"));
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (index != 70) expect_release(records[index], files[index]);
  }
  EXPECT_THAT(require_value(store->list_tenants()), ElementsAre("acme", "other"));
  EXPECT_EQ(require_value(store->list_file_ids("acme")).size(), 70U);
  EXPECT_EQ(require_value(store->collect_staging(kStartTime)), 0U);
}

TEST_P(DeliveryStoreTest, AnyNodeCommitsSegmentsThatSeveralNodesWrote) {
  const SampleFile file = make_large_file(1, {"Société & <Co>", "a+b %2F?#=\"1\"\uffff.json"});
  EXPECT_THAT(write_segment(file, *store, 2), ElementsAre(2));
  EXPECT_THAT(write_segment(file, *other_store, 0), ElementsAre(0, 2));
  EXPECT_THAT(write_segment(file, *store, 0), ElementsAre(0, 2));
  EXPECT_FALSE(require_value(file.commit_file(*store)).record);
  EXPECT_THAT(describe_result(store->read_manifest(file.key)), StartsWith("not_found"));
  EXPECT_TRUE(require_value(other_store->write_manifest(file.layout, Bytes{0, 1}, kStartTime)).has_manifest);
  EXPECT_THAT(require_value(store->read_manifest(file.key)), ElementsAre(0, 1));
  require_value(file.write_segment(*other_store, 1));
  const LedgerRecord record = require_value(file.commit_file(*require_value(open_store()))).record.value();
  expect_release(record, file);
  EXPECT_EQ(require_value(file.write_segment(*store, 1)).record, record);
  EXPECT_EQ(require_value(file.commit_file(*store)).record, record);
  EXPECT_THAT(require_value(store->list_file_ids(file.key.file.tenant)), ElementsAre(file.key.file.file_id));
}

TEST_P(DeliveryStoreTest, CommitsAnOldAttempt) {
  const SampleFile file = make_large_file(1);
  for (const std::uint32_t index : {0, 1, 2}) require_value(file.write_segment(*store, index));
  const auto status = other_store->commit_file(file.layout, file.segment_hashes, file.release, kStartTime + 24h);
  expect_release(require_value(status).record.value(), file);
  EXPECT_EQ(require_value(store->collect_staging(kStartTime)), 0U);
}

TEST_P(DeliveryStoreTest, TwoFilesWithOneIdNeverMix) {
  const SampleFile winner = make_large_file(1);
  const SampleFile loser = make_large_file(2);
  require_value(loser.write_segment(*other_store, 0));
  EXPECT_THAT(require_value(store->get_status(winner.key, kStartTime)).stored_segments, IsEmpty());
  expect_release(winner.deliver_file(*store), winner);
  expect_release(loser.deliver_file(*other_store), winner);
  expect_release(SampleFile(kKey, 3, 10).deliver_file(*other_store), winner);
  expect_release(other_store->cancel_file(winner.key), winner);
  EXPECT_EQ(require_value(store->collect_staging(kStartTime)), 0U);
}

TEST_P(DeliveryStoreTest, CancelFreesTheStagingAndPreventsRelease) {
  const SampleFile file = make_large_file(1);
  require_value(file.write_segment(*store, 0));
  const LedgerRecord record = require_value(other_store->cancel_file(file.key));
  const LedgerRecord expected{.key = file.key, .store_index = record.store_index};
  EXPECT_EQ(record, expected);
  EXPECT_EQ(require_value(store->collect_staging(kStartTime)), 0U);
  EXPECT_EQ(require_value(file.deliver_file(*store)), expected);
}

TEST_P(DeliveryStoreTest, SegmentWithAnotherHashThanTheManifestIsNeverReleased) {
  const SampleFile file = make_large_file(1);
  SampleFile damaged_file = make_large_file(2);
  damaged_file.layout = file.layout;
  for (const std::uint32_t index : {0, 1}) require_value(file.write_segment(*store, index));
  require_value(damaged_file.write_segment(*store, 2));
  const DeliveryStatus status = require_value(file.commit_file(*store));
  EXPECT_FALSE(status.record);
  EXPECT_THAT(status.stored_segments, IsEmpty());
  require_value(file.write_segment(*store, 2));
  EXPECT_THAT(require_value(damaged_file.write_segment(*store, 2)).stored_segments, IsEmpty());
  expect_release(file.deliver_file(*store), file);
}

TEST_P(DeliveryStoreTest, CollectsStagingOnlyAfterItsRenewedLease) {
  const SampleFile file = make_large_file(1);
  require_value(file.write_segment(*store, 2));
  const WallTime query_time = kStartTime + std::chrono::days(7);
  EXPECT_EQ(require_value(other_store->collect_staging(query_time)), 0U);
  EXPECT_THAT(require_value(store->get_status(file.key, query_time)).stored_segments, ElementsAre(2));
  EXPECT_EQ(require_value(other_store->collect_staging(query_time + std::chrono::days(7))), 0U);
  EXPECT_EQ(require_value(other_store->collect_staging(query_time + std::chrono::days(8))), 1U);
  EXPECT_THAT(require_value(store->get_status(file.key, kStartTime)).stored_segments, IsEmpty());
  expect_release(file.deliver_file(*store), file);
}

TEST_P(DeliveryStoreTest, AcceptsTheLongestNamesAndRefusesInvalidOnes) {
  const std::string longest_identifier(kMaxIdentifierBytes, 'x');
  SampleFile longest = make_large_file(1, {longest_identifier, longest_identifier});
  longest.release.name = fmt::format("{0}/{0}/{0}/{0}", std::string(kMaxFileNameComponentBytes, 'x'));
  expect_release(longest.deliver_file(*store), longest);

  const auto is_refused = StartsWith("invalid_argument");
  for (const std::string& name : std::vector<std::string>{"",
                                                          ".",
                                                          "..",
                                                          ".crossflow",
                                                          "a/b",
                                                          "/a",
                                                          "a\\b",
                                                          " ..",
                                                          "a ",
                                                          "a\n",
                                                          {'a', '\0'},
                                                          "\xc0\xaf",
                                                          longest_identifier + "x"}) {
    for (const FileKey& key : {FileKey{name, "id"}, FileKey{"acme", name}}) {
      EXPECT_THAT(describe_result(SampleFile(key, 1, 1).deliver_file(*store)), is_refused) << name;
      EXPECT_THAT(describe_result(SampleFile(key, 1, 1).write_segment(*store, 0)), is_refused) << name;
      EXPECT_THAT(describe_result(store->get_status({key}, kStartTime)), is_refused) << name;
      EXPECT_THAT(describe_result(store->cancel_file({key})), is_refused) << name;
    }
  }
  SampleFile file(kKey, 1, 1);
  for (const std::string& name : std::vector<std::string>{"", "..", "../other", "a/../../b", "/etc/a", "a//b", "a/",
                                                          "./a", "\x1b[2J", "\xff", std::string(256, 'x')}) {
    file.release.name = name;
    EXPECT_THAT(describe_result(file.deliver_file(*store)), is_refused) << name;
    EXPECT_THAT(describe_result(file.commit_file(*store)), is_refused) << name;
  }
  EXPECT_THAT(require_value(store->list_tenants()), ElementsAre(longest_identifier));
}

TEST_P(ThreadedDeliveryStoreTest, RacingNodesAgreeOnOneRelease) {
  for (int round = 0; round < 6; ++round) {
    const FileKey key{"acme", std::to_string(round)};
    const SampleFile files[] = {round < 2 ? make_large_file(1, key) : SampleFile(key, 1, 1000),
                                round < 2 ? make_large_file(2, key) : SampleFile(key, 2, 1000)};
    std::vector<std::future<Result<LedgerRecord>>> outcomes;
    for (int index = 0; index < 6; ++index) {
      outcomes.push_back(std::async(std::launch::async, [&, index] {
        Result<LedgerRecord> record;
        // A call that loses a race may fail, and a ground node retries it.
        for (int try_count = 0; try_count < 10; ++try_count) {
          if ((record = files[index / 3].deliver_file(index % 2 == 0 ? *store : *other_store))) break;
          std::this_thread::sleep_for(1ms * (1 << try_count));
        }
        return record;
      }));
    }
    for (auto& outcome : outcomes) {
      const LedgerRecord record = require_value(outcome.get());
      expect_release(record, files[record.key == files[0].key ? 0 : 1]);
    }
  }
}

TEST(StoreFormatTest, RefusesAnotherVersionOrOrder) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog;
  const auto check_stores = [&](const std::vector<std::string>& directories) {
    const auto store = open_simulated_store(catalog.connect(), *file_system, directories);
    return store->get_guard().check_catalog().and_then([&] { return store->get_guard().check_store(0); });
  };
  require_value(check_stores({"first", "second"}));
  EXPECT_THAT(describe_result(check_stores({"second", "first"})), StartsWith("conflict"));
  require_value(
      replace_file(*file_system, "first/.crossflow/format", as_byte_view("crossflow delivery store, format 4\n")));
  EXPECT_THAT(describe_result(check_stores({"first", "second"})), StartsWith("unsupported_format"));
}

TEST(StoreFormatTest, LedgerRecordIsDocumentedJson) {
  SampleFile file(kKey, 1, 5);
  file.release.sha256 = {};
  const LedgerRecord record{{kKey}, file.release, "p1", "acme/scene.1/pass 7/image.tif"};
  const std::string text = encode_ledger_record(record);
  EXPECT_EQ(text, fmt::format(R"({{"accept_time":"2027-01-15T07:59:58.500000Z","attempt":"p1","file_id":"scene.1",)"
                              R"("format_version":1,"manifest_hash":"{0}","metadata":{{"band":"red \"4\""}},)"
                              R"("name":"pass 7/image.tif","path":"acme/scene.1/pass 7/image.tif",)"
                              R"("receipt":{{"certificate":"03","signature":"0102"}},)"
                              R"("release_time":"2027-01-15T08:00:00.000000Z","satellite":"sat-001","sha256":"{0}",)"
                              R"("size":5,"state":"released","tenant":"acme"}})"
                              "\n",
                              std::string(64, '0')));
  EXPECT_EQ(require_value(parse_ledger_record(text)), record);
  for (std::size_t size = 0; size < text.size() - 1; ++size) {
    ASSERT_THAT(describe_result(parse_ledger_record(text.substr(0, size))), StartsWith("corrupt"));
  }
  EXPECT_THAT(describe_result(parse_ledger_record(R"({"format_version":2})")), StartsWith("unsupported_format"));
}

TEST(DirectoryStoreTest, WithholdsTheReceiptInsteadOfReplacingAForeignDirectory) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog;
  const auto store = open_test_store(catalog, *file_system);
  require_value(create_directories(*file_system, "store/acme/scene.1/foreign"));
  const SampleFile file(kKey, 1, 5);
  EXPECT_THAT(describe_result(file.deliver_file(*store)),
              HasSubstr("store/acme/scene.1, because that path is occupied"));
  require_value(remove_tree(*file_system, "store/acme"));
  const LedgerRecord record = require_value(file.deliver_file(*store));
  EXPECT_EQ(store->get_location(record), "store/acme/scene.1/pass 7/image.tif");
  EXPECT_EQ(require_value(read_release(*store, record)), file.content);
}

TEST(DirectoryStoreTest, StoresATerabyteWithoutPayload) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog;
  const auto store = open_test_store(
      catalog, *file_system,
      {.read_back_bytes_per_call = UINT64_MAX, .content_handler = &select_content_handler(/*has_payload=*/false)});
  const StagedFile file{{kKey}, 1'000'000'000'000, 10'000'000'000};
  const std::vector<Digest> hashes(file.get_segment_count());
  for (std::uint32_t index = 0; index < hashes.size(); ++index) {
    require_value(store->write_segment(file, index, {}, {}, kStartTime));
  }
  const auto status = require_value(store->commit_file(file, hashes, {.name = "name", .size = file.size}, kStartTime));
  EXPECT_EQ(require_value(require_value(store->open_release(status.record.value()))->get_size()), file.size);
}

}  // namespace
}  // namespace crossflow
