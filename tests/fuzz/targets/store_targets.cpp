// Names, ledger records, and what a delivery store reads back from a directory or from S3.
#include <mutex>

#include "base/core/timestamp.hpp"
#include "ground/ledger/release_protocol/batch_journal.hpp"
#include "ground/ledger/rollback_detection/file_id_marks.hpp"
#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/rollback_detection/store_history.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/record_pack.hpp"
#include "ground/ledger/store_backends/segment_records.hpp"
#include "ground/releases/release_feed.hpp"
#include "ground/releases/tenant_delivery.hpp"
#include "ground/s3/aws_credential_sources.hpp"
#include "ground/s3/aws_profile.hpp"
#include "ground/store/store_identity.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/ground/store/mock_s3_server.hpp"

namespace crossflow {
namespace {

bool run_timestamp(std::string_view text) {
  const Result<WallTime> time = parse_timestamp(std::string(text));
  if (time) CROSSFLOW_CHECK(parse_timestamp(format_timestamp(*time)).value() == *time);
  return time.has_value();
}

bool run_ledger_record(std::string_view text) {
  const Result<LedgerRecord> record = parse_ledger_record(text);
  if (record) CROSSFLOW_CHECK(parse_ledger_record(encode_ledger_record(*record)).value() == *record);
  return record.has_value();
}

bool run_store_record(std::string_view text) {
  const Result<HistoryEntry> entry = parse_history_entry(text);
  if (entry) CROSSFLOW_CHECK(parse_history_entry(encode_history_entry(*entry)).value() == *entry);
  return entry || parse_store_identity(std::string(text));
}

bool run_file_id_mark(std::string_view text) {
  const HistoryHeads heads = parse_mark(text);
  CROSSFLOW_CHECK(parse_mark(encode_mark(heads)) == heads);
  for (const auto& [chain, number] : heads) CROSSFLOW_CHECK(count_earlier_entries(heads, chain) == number);
  return !heads.empty();
}

bool run_record_pack(std::string_view text) { return find_packed_record(text, "log/tenant/second").has_value(); }

bool run_segment_marker(std::string_view text) {
  return !parse_segment_markers(std::vector{std::string(text)}).empty();
}

bool run_s3_field(std::string_view text) {
  CROSSFLOW_CHECK(decode_listed_key(std::string(text)).size() <= text.size());
  const std::optional<Digest> digest = parse_s3_checksum(text);
  if (digest) CROSSFLOW_CHECK(parse_s3_checksum(encode_s3_checksum(*digest)) == digest);
  return digest.has_value();
}

bool run_aws_credentials(std::string_view text) {
  const auto credentials =
      parse_json_credentials(text).or_else([&](const Error&) { return parse_sts_credentials(text); });
  if (credentials)
    CROSSFLOW_CHECK((credentials->access_key_id + credentials->session_token).find('\n') == std::string::npos);
  return credentials || !parse_aws_profile(text, "default").empty();
}

bool run_delivery_record(std::string_view text) {
  const auto entry = parse_release_log_entry(text);
  if (entry) {
    std::string lines;
    for (const LedgerRecord& record : entry->releases) lines += encode_ledger_record(record);
    CROSSFLOW_CHECK(parse_release_log_entry(encode_release_log_entry(entry->latest_release_time, lines)).value() ==
                    *entry);
  }
  const auto copy = parse_copy_record(text);
  if (copy) CROSSFLOW_CHECK(parse_copy_record(encode_copy_record(*copy)).value() == *copy);
  const auto file_system = SimulatedDisk(1).mount_file_system();
  std::vector<std::unique_ptr<StoreBackend>> backends;
  require_value(open_directory_store(*file_system, "store", {}));
  backends.push_back(require_value(open_directory_backend(*file_system, "store", {.is_read_only = true})));
  return entry || copy || ReleaseFeed::open(std::move(backends), {}, /*cursor=*/text);
}

bool run_batch_journal(std::string_view text) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  const auto backend = require_value(open_directory_backend(*file_system, "store", {}));
  require_value(backend->create_record("batches/record", std::string(text)));
  bool has_attempt = false;
  require_value(BatchJournal(*backend, /*seed=*/1).collect_records([&](const Attempt& attempt) {
    const std::filesystem::path key = attempt.get_key(kStagingArea);
    CROSSFLOW_CHECK(key.lexically_normal().parent_path().parent_path() == kStagingArea);
    has_attempt = true;
    return true;
  }));
  return has_attempt;
}

/// Aborts if an operation leaves the store, or enters the directory of a tenant other than `tenant`.
void confine_paths(SimulatedFileSystem& file_system, std::optional<std::string> tenant) {
  file_system.set_operation_hook([tenant = std::move(tenant)](std::string_view, const std::string& path) {
    const std::string normalized = ("/" / std::filesystem::path(path) / "").lexically_normal();
    CROSSFLOW_CHECK(normalized.starts_with("/store/"));
    CROSSFLOW_CHECK(!tenant || normalized == "/store/" || normalized.starts_with(fmt::format("/store/{}/", *tenant)) ||
                    normalized.starts_with(fmt::format("/store/{}/", kStoreStateDirectory)));
    return Result<>();
  });
}

/// The input's lines are a tenant name, a file ID and a file name.
bool run_names(std::string_view text) {
  const auto take_line = [&] {
    std::string line(text.substr(0, text.find('\n')));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    return line;
  };
  SampleFile file({take_line(), take_line()}, /*seed=*/1, /*size=*/10);
  file.release.name = text;
  const FileKey& key = file.key.file;

  const auto file_system = SimulatedDisk(1).mount_file_system();
  const auto store = require_value(open_directory_store(*file_system, "store", {}));
  confine_paths(*file_system, key.tenant);
  if (!file.deliver_file(*store)) return false;
  CROSSFLOW_CHECK(require_value(store->list_tenants()) == std::vector{key.tenant});
  CROSSFLOW_CHECK(require_value(store->list_file_ids(key.tenant)) == std::vector{key.file_id});
  const std::filesystem::path path = fmt::format("store/{}/{}/{}", key.tenant, key.file_id, text);
  CROSSFLOW_CHECK(path.lexically_normal().native() == path.native() && key.tenant != kStoreStateDirectory);
  CROSSFLOW_CHECK(require_value(read_whole_file(*file_system, path)) == file.content);
  return true;
}

/// Leaves files in several states, calls `interrupt`, then finishes and reads them. Returns whether all succeeded.
bool run_store_workload(DeliveryStore& store, const std::function<void()>& interrupt) {
  const SampleFile whole({"tenant", "whole"}, 1, 10);
  const SampleFile staged({"tenant", "staged"}, 2, 20, 10);
  const SampleFile abandoned({"tenant", "abandoned"}, 3, 20, 10);
  std::size_t failure_count = !whole.deliver_file(store);
  failure_count += !staged.write_segment(store, 1);
  failure_count += !abandoned.write_segment(store, 0);
  interrupt();
  for (const SampleFile* file : {&whole, &staged}) {
    const Result<LedgerRecord> record = file->deliver_file(store);
    failure_count += !record || !record->release || read_release(store, *record) != file->content;
  }
  failure_count += !store.collect_staging(kTimeAfterLease);
  failure_count += !store.cancel_file(abandoned.key);
  return failure_count == 0;
}

bool run_directory_script(MessageMutator& mutator) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  const auto store = require_value(open_directory_store(*file_system, "store", {}));
  confine_paths(*file_system, std::nullopt);
  const bool is_complete = run_store_workload(*store, [&] { mutate_tree(*file_system, "store", mutator); });
  file_system->set_operation_hook({});
  return open_directory_store(*file_system, "store", {.seed = 1}) && is_complete;
}

/// Covers the identity, the history, the marks, and the markers of a lost and replaced attempt.
bool run_guarded_script(MessageMutator& mutator) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  const StoreLocation location = make_directory_location(*file_system, "store");
  const SampleFile file({"tenant", "file"}, 1, 10);
  GuardedStore store(location, {}, {.seed = 1}, /*node=*/1);
  require_value(store.check_store());
  require_value(file_system->open_file("store/tenant", OpenMode::Create));
  CROSSFLOW_CHECK(!file.deliver_file(store));
  for (const char* path : {"store/tenant", "store/.crossflow/staging/tenant"})
    require_value(remove_tree(*file_system, path));
  for (int try_count = 0; !file.deliver_file(store); ++try_count) CROSSFLOW_CHECK(try_count < 4);
  mutate_tree(*file_system, "store", mutator);
  GuardedStore reopened_store(location, {}, {.seed = 2}, /*node=*/1);
  reopened_store.set_known_stores(store.get_announcement(), /*is_urgent=*/true, kStartTime);
  return reopened_store.check_store() && file.deliver_file(reopened_store);
}

bool run_s3_script(MessageMutator& mutator) {
  static MockS3Server server;
  server.clear_bucket();
  const auto store = require_value(open_s3_store(server.get_settings(), /*seed=*/1));
  std::mutex mutex;
  server.set_interceptor([&](MockS3Server::Request&, const auto& execute) {
    MockS3Server::Response response = execute();
    const std::lock_guard lock(mutex);
    if (!response.body.empty()) mutator.mutate_text(response.body);
    return response;
  });
  const bool is_complete = run_store_workload(*store, [] {});
  server.set_interceptor({});
  return is_complete;
}

}  // namespace

void add_store_targets(FuzzTargets& targets) {
  const SampleFile file({"tenant", "file"}, 1, 10);
  targets.push_back(make_text_target("timestamp", {format_timestamp(kStartTime)}, run_timestamp));
  targets.push_back(make_text_target(
      "ledger_record",
      {encode_ledger_record({file.key}), encode_ledger_record({file.key, file.release, "e1", "tenant/file/image.tif"})},
      run_ledger_record));
  targets.push_back(make_text_target(
      "store_record",
      {encode_history_entry({.new_file_count = 1, .files = {{file.key.file}}}), encode_store_identity({})},
      run_store_record));
  targets.push_back(make_text_target("names", {"tenant\nfile\npass/image.tif", "a..\nb..\nc../.../d"}, run_names));
  targets.push_back(make_script_target("store_directory", /*max_skip_count=*/31, run_directory_script));
  targets.push_back(make_script_target("guarded_store", /*max_skip_count=*/31, run_guarded_script));
  targets.push_back(
      make_text_target("file_id_mark", {encode_mark({{{1, 2, 3}, 4}, {{5, 6, 7}, 8}})}, run_file_id_mark));
  targets.push_back(make_text_target("segment_marker", {fmt::format("segment_1_{}_2_3", to_hex(file.release.sha256))},
                                     run_segment_marker));
  targets.push_back(make_text_target(
      "aws_credentials",
      {"[default]\nregion = a\n",
       R"({"AccessKeyId": "a", "SecretAccessKey": "b", "Token": "c", "Expiration": "2027-01-01T00:00:00Z"})",
       "<Response><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>a</AccessKeyId>"
       "<SecretAccessKey>b</SecretAccessKey></Credentials></AssumeRoleWithWebIdentityResult></Response>"},
      run_aws_credentials));
  targets.push_back(make_text_target(
      "store_delivery_record",
      {encode_release_log_entry(kStartTime, encode_ledger_record({file.key, file.release, "w1"})),
       encode_copy_record({"a", "b", "c"}), fmt::format(R"({{"0/a":{:?}}})", encode_mark({{{1, 2, 3}, 4}}))},
      run_delivery_record));
  const StoreRecord packed_records[] = {{"log/tenant/first", "text\n"}, {"log/tenant/second", ""}};
  targets.push_back(
      make_text_target("record_pack", {require_value(encode_record_pack(packed_records))}, run_record_pack));
  targets.push_back(make_text_target("batch_journal", {"tenant/file/w1\n"}, run_batch_journal));
  targets.push_back(make_text_target("s3_field", {encode_s3_checksum(file.release.sha256)}, run_s3_field));
  targets.push_back(make_script_target("s3_replies", /*max_skip_count=*/31, run_s3_script));
}

}  // namespace crossflow
