// A tenant's commands on a directory store with many releases.
#include <benchmark/benchmark.h>
#include <fcntl.h>

#include "base/core/posix.hpp"
#include "base/crypto/sha256.hpp"
#include "fleet/authority/key_directory.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/release_commands.hpp"
#include "ground/store/batch_results.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kBatchSize = 50;

void fill_store(const std::string& directory, const Credentials& credentials, std::size_t release_count) {
  const auto store = require_value(open_delivery_store({directory}, {}));
  const Bytes content = generate_content(1, 1000);
  const ByteView pieces[] = {content};
  run_in_parallel(release_count / kBatchSize, [&](std::size_t batch_index) -> Result<> {
    std::vector<WholeFile> batch(kBatchSize, {.content = pieces});
    for (std::size_t index = batch_index * kBatchSize; WholeFile & file : batch) {
      file.key.file = {"acme", std::to_string(index++)};
      file.release = {.name = "image.tif", .size = content.size(), .sha256 = compute_sha256(content)};
      file.release.signature =
          credentials.sign(SignaturePurpose::Release, encode_release_statement(file.key, file.release));
      file.release.certificate = to_bytes(credentials.get_certificate());
    }
    for (const auto& record : store->release_files(batch)) CROSSFLOW_CHECK(record);
    return {};
  });
}

/// Returns the seconds that `command` takes to print `line_count` lines.
double time_command(const std::function<Result<>()>& command, const std::string& output_path, std::int64_t line_count) {
  const FileDescriptor original_output(::dup(STDOUT_FILENO));
  std::fflush(stdout);
  ::dup2(FileDescriptor(::creat(output_path.c_str(), 0600)).get(), STDOUT_FILENO);
  const TimePoint start_time = std::chrono::steady_clock::now();
  require_value(command());
  std::fflush(stdout);
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  ::dup2(original_output.get(), STDOUT_FILENO);
  const Bytes output = require_value(read_whole_file(get_posix_file_system(), output_path));
  CROSSFLOW_CHECK(std::ranges::count(output, '\n') == line_count);
  return to_seconds(duration);
}

/// The reported time includes filling the store; the counters time the commands.
void list_and_verify_releases(benchmark::State& state) {
  const TemporaryDirectory directory;
  const std::string& path = directory.get_path();
  KeyDirectory keys = require_value(KeyDirectory::create(path + "/keys"));
  require_value(keys.issue_credentials(require_value(make_certificate_subject(/*id=*/0, "ground", "ground"))));
  const CredentialFiles files = get_credential_files(path + "/keys", "ground");
  const ReleaseOptions options{
      .stores = {path + "/store"}, .is_json = true, .ca_certificate_path = files.ca_certificate};
  for (auto _ : state) {
    fill_store(options.stores[0], *require_value(load_credentials(files)), state.range(0));
    state.counters["list_s"] = time_command([&] { return list_releases(options); }, path + "/output", state.range(0));
    state.counters["verify_s"] =
        time_command([&] { return verify_releases(options); }, path + "/output", state.range(0));
  }
}
BENCHMARK(list_and_verify_releases)->Arg(10'000)->Arg(100'000)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace crossflow
