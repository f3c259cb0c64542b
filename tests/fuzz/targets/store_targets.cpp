// Names, ledger records, and what a delivery store reads back from a directory or from S3.
#include <mutex>

#include "base/core/timestamp.hpp"
#include "ground/s3/aws_credential_sources.hpp"
#include "ground/s3/aws_profile.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/ground/store/mock_s3_server.hpp"
#include "tests/support/test_stores.hpp"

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
  SimulatedCatalog catalog;
  const auto store = open_test_store(catalog, *file_system);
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
bool run_store_workload(CatalogStore& store, const std::function<void()>& interrupt) {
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
  SimulatedCatalog catalog;
  const auto store = open_test_store(catalog, *file_system);
  confine_paths(*file_system, std::nullopt);
  const bool is_complete = run_store_workload(*store, [&] { mutate_tree(*file_system, "store", mutator); });
  file_system->set_operation_hook({});
  return is_complete;
}

/// Gives the store releases, a cancellation, a second epoch and an open session.
void fill_store(SimulatedCatalog& catalog, FileSystem& file_system) {
  CROSSFLOW_CHECK(run_store_workload(*open_test_store(catalog, file_system), [&] { catalog.restart_server(); }) ||
                  run_store_workload(*open_test_store(catalog, file_system, {.seed = 1}), [] {}));
}

/// Rebuilds a lost catalog from the store.
bool rebuild_catalog(FileSystem& file_system) {
  SimulatedCatalog catalog;
  const auto store = open_simulated_store(catalog.connect(), file_system, {"store"}, {.seed = 2});
  std::ignore = store->get_guard().check_catalog();
  return store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false) && run_store_workload(*store, [] {});
}

bool run_recovery_script(MessageMutator& mutator) {
  const auto file_system = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog;
  fill_store(catalog, *file_system);
  mutate_tree(*file_system, "store", mutator);
  return rebuild_catalog(*file_system);
}

bool run_s3_script(MessageMutator& mutator) {
  static MockS3Server server;
  server.clear_bucket();
  SimulatedCatalog catalog;
  std::mutex mutex;
  server.set_interceptor([&](MockS3Server::Request&, const auto& execute) {
    MockS3Server::Response response = execute();
    const std::lock_guard lock(mutex);
    if (!response.body.empty()) mutator.mutate_text(response.body);
    return response;
  });
  const auto store = open_s3_store(catalog.connect(), server.get_settings(), /*seed=*/1);
  const auto restart_catalog = [&] {
    catalog.restart_server();
    std::ignore = (*store)->get_guard().check_catalog();
  };
  const bool is_complete = store && run_store_workload(**store, restart_catalog);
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
  targets.push_back(make_text_target("names", {"tenant\nfile\npass/image.tif", "a..\nb..\nc../.../d"}, run_names));
  targets.push_back(make_script_target("store_directory", /*max_skip_count=*/31, run_directory_script));
  targets.push_back(make_script_target("store_recovery", /*max_skip_count=*/31, run_recovery_script));
  targets.push_back(make_text_target(
      "aws_credentials",
      {"[default]\nregion = a\n",
       R"({"AccessKeyId": "a", "SecretAccessKey": "b", "Token": "c", "Expiration": "2027-01-01T00:00:00Z"})",
       "<Response><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>a</AccessKeyId>"
       "<SecretAccessKey>b</SecretAccessKey></Credentials></AssumeRoleWithWebIdentityResult></Response>"},
      run_aws_credentials));
  targets.push_back(make_text_target("s3_field", {encode_s3_checksum(file.release.sha256)}, run_s3_field));
  targets.push_back(make_script_target("s3_replies", /*max_skip_count=*/15, run_s3_script));
}

}  // namespace crossflow
