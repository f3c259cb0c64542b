#include "testbed/emulator/deployment_cleanup.hpp"

#include <fcntl.h>
#include <fnmatch.h>

#include <set>

#include "base/text/text_file.hpp"
#include "ground/store/delivery_store.hpp"
#include "satellite/spool/spool.hpp"
#include "testbed/emulator/spool_audit.hpp"
#include "testbed/run_record/run_directory.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kCopyChunkBytes = 1 << 20;

/// Returns the path of a durable copy of `record`'s content in a new subdirectory of `output_directory`.
Result<fs::path> export_spooled_file(Spool& spool, const SpoolRecord& record, const fs::path& output_directory) {
  std::string directory = output_directory / "undelivered-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) return make_errno_error(ErrorCode::Io, "cannot create {}", directory);
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  const fs::path path = directory / fs::path(record.name).filename();
  Result<> result;
  const Result<> write_result = write_text_chunks(path, [&](const TextSink& append_text) {
    Bytes chunk;
    for (std::uint64_t offset = 0; result && offset < record.size; offset += chunk.size()) {
      chunk.resize(std::min(kCopyChunkBytes, record.size - offset));
      result = spool.read_content(record.handle, offset, std::array{MutableByteView(chunk)});
      append_text({reinterpret_cast<const char*>(chunk.data()), chunk.size()});
    }
  });
  if (result) result = write_result;
  if (result && ::syncfs(descriptor.get()) != 0) result = make_errno_error(ErrorCode::Io, "cannot sync {}", directory);
  if (std::error_code ignored_error; !result) fs::remove_all(directory, ignored_error);
  return result.map([&] { return path; });
}

/// Succeeds only if the spool of `node` holds no data that would be lost with it.
Result<> export_user_files(const Deployment& deployment, NodeIndex node) {
  const Scenario& scenario = deployment.scenario;
  const std::string state_directory = deployment.get_node_directory(node) / kNodeStateName;
  if (std::error_code error; !fs::exists(get_spool_directory(state_directory), error) && !error) return {};
  ASSIGN_OR_RETURN(const std::unique_ptr<Spool> spool, open_spool(scenario, state_directory));
  ASSIGN_OR_RETURN(const std::vector<SpoolRecord> records,
                   spool->list_records(
                       {.states = {SpoolState::Active, SpoolState::Failed, SpoolState::Conflict}, .limit = SIZE_MAX}));
  for (const SpoolRecord& record : records) {
    if (scenario.find_row(record.key.tenant, record.key.file_id)) continue;
    ASSIGN_OR_RETURN(const fs::path path, export_spooled_file(*spool, record, deployment.output_directory));
    fmt::print("Your file {}/{} is unacknowledged. Its copy is {}\n", record.key.tenant, record.key.file_id,
               path.string());
  }
  const std::vector<std::string> faults = spool->list_faults();
  if (!faults.empty()) return make_error(ErrorCode::Corrupt, "{}", faults.front());
  return {};
}

/// Succeeds only if every file that the store at `location` has released is the scenario's.
Result<> check_store_is_generated(const Scenario& scenario, const fs::path& location) {
  if (std::error_code error; !fs::exists(location, error) && !error) return {};
  FileSystem& file_system = get_posix_file_system();
  ASSIGN_OR_RETURN(const std::vector<std::string> tenants, file_system.list_directory(location));
  for (const std::string& tenant : tenants) {
    if (tenant == kStoreStateDirectory) continue;
    ASSIGN_OR_RETURN(const std::vector<std::string> file_ids, file_system.list_directory(location / tenant));
    for (const std::string& file_id : file_ids) {
      if (!scenario.find_row(tenant, file_id))
        return make_error(ErrorCode::Conflict, "it has your file {}/{}", tenant, file_id);
    }
  }
  return {};
}

void print_preserved_path(const fs::path& path, const Error& cause) {
  fmt::print("Keeping {}: {}\n", path.string(), cause.message);
}

/// Returns whether the nodes' directories hold only their configurations, their logs and the default catalog, which a
/// retained store needs.
bool has_only_node_files(const Deployment& deployment) {
  std::set<fs::path> generated_paths;
  for (const NodeIndex node : deployment.local_nodes) {
    const fs::path directory = deployment.get_node_directory(node);
    generated_paths.insert({directory, directory / kNodeConfigurationName, directory / kNodeLogName});
  }
  std::error_code error;
  for (fs::recursive_directory_iterator entry(deployment.output_directory / kNodesDirectoryName, error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    const bool is_catalog = ::fnmatch("catalog-????????.sqlite*", entry->path().filename().c_str(), 0) == 0;
    if (!is_catalog && !generated_paths.contains(entry->path())) return false;
  }
  return !error;
}

void remove_node_states(const Deployment& deployment) {
  std::error_code ignored_error;
  bool has_preserved_spool = false;
  for (const NodeIndex node : deployment.local_nodes) {
    const fs::path directory = deployment.get_node_directory(node);
    if (const Result<> result = export_user_files(deployment, node); !result) {
      print_preserved_path(directory / kNodeStateName, result.error());
      has_preserved_spool = true;
      continue;
    }
    for (const char* name : {kNodeStateName, kNodeBindingName, kNodeStartTimeName, kNodeSocketName, kNodeDecodeLogName,
                             kNodeIntakeLogName})
      fs::remove_all(directory / name, ignored_error);
  }
  if (has_preserved_spool) return;  // Its node needs the keys to start.
  fs::remove_all(deployment.output_directory / kNodesDirectoryName / kRunKeyDirectoryName, ignored_error);
  if (!has_only_node_files(deployment)) return;
  std::ignore = mark_run_entry(deployment.output_directory, kNodesDirectoryName);  // Otherwise the next run refuses.
}

}  // namespace

void remove_deployment_state(const Deployment& deployment, bool keeps_store) {
  remove_node_states(deployment);
  if (!deployment.has_local_store()) return;
  bool is_generated = true;
  std::error_code ignored_error;
  for (const fs::path location : deployment.store_locations) {
    if (const Result<> result = check_store_is_generated(deployment.scenario, location); !result) {
      print_preserved_path(location, result.error());
      is_generated = false;
    } else if (!keeps_store) {
      fs::remove_all(location, ignored_error);
    }
  }
  // Unless --store is given, this directory is the store, or holds the stores.
  const fs::path directory = deployment.output_directory / kStoreDirectoryName;
  const fs::path first_location = deployment.store_locations.front();
  if (!is_generated ||
      (first_location != directory && first_location != directory / deployment.scenario.stores.front().name))
    return;
  if (keeps_store) {
    std::ignore = mark_run_entry(deployment.output_directory, kStoreDirectoryName);
  } else {
    fs::remove(directory, ignored_error);
  }
}

}  // namespace crossflow
