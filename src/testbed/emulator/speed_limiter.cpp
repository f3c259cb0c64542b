#include "testbed/emulator/speed_limiter.hpp"

#include <sys/mman.h>

#include <cmath>

#include "testbed/scenario/scenario_reader.hpp"
#include "testbed/slow_io/limit_table.hpp"

// The executable contains the library, so that it works wherever it is copied.
asm(".pushsection .rodata\nkSlowIoLibraryBegin: .incbin \"" CROSSFLOW_SLOW_IO_PATH
    "\"\nkSlowIoLibraryEnd:\n.popsection");
extern "C" [[gnu::visibility("hidden")]] const char kSlowIoLibraryBegin[];
extern "C" [[gnu::visibility("hidden")]] const char kSlowIoLibraryEnd[];

namespace crossflow {
namespace {

static_assert(LimitTable::kMaxStoreCount == kMaxScenarioStores);

bool has_store_limit(const Scenario& scenario) {
  return std::ranges::any_of(scenario.slow_faults, &SlowFault::is_store) ||
         !std::ranges::all_of(scenario.stores, &SpeedLimit::is_unlimited, &ScenarioStore::limit);
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
}

void publish_limit(const SpeedLimit& limit, SharedLimit& shared) {
  const auto to_bytes_per_second = [](std::optional<Rate> rate) {
    return rate ? rate->to_bytes_per_second() : HUGE_VAL;
  };
  shared.write_rate.bytes_per_second = to_bytes_per_second(limit.write_rate);
  shared.receive_rate.bytes_per_second = to_bytes_per_second(limit.receive_rate);
  shared.sync_latency_ns = limit.sync_latency / 1ns;
}

}  // namespace

SpeedLimiter::SpeedLimiter(const RunContext& context) : context_(context) {
  const Scenario& scenario = context.scenario;
  if (scenario.slow_faults.empty() && !has_store_limit(scenario)) return;
  const ssize_t library_bytes = kSlowIoLibraryEnd - kSlowIoLibraryBegin;
  library_file_ = FileDescriptor(::memfd_create("slow_io", MFD_CLOEXEC));
  CROSSFLOW_CHECK(::write(library_file_.get(), kSlowIoLibraryBegin, library_bytes) == library_bytes);

  const std::size_t table_bytes = sizeof(LimitTable) + scenario.nodes.size() * sizeof(SharedLimit);
  table_file_ = FileDescriptor(::memfd_create("limit_table", MFD_CLOEXEC));
  CROSSFLOW_CHECK(::ftruncate(table_file_.get(), static_cast<off_t>(table_bytes)) == 0);
  void* const memory = ::mmap(nullptr, table_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, table_file_.get(), 0);
  CROSSFLOW_CHECK(memory != MAP_FAILED);
  table_.reset(static_cast<LimitTable*>(memory), [table_bytes](LimitTable* table) { ::munmap(table, table_bytes); });

  table_->store_count = has_store_limit(scenario) ? scenario.stores.size() : 0;
  for (std::size_t index = 0; index < table_->store_count; ++index) {
    std::error_code ignored_error;  // The ground nodes report a store that they cannot reach.
    const std::string directory =
        std::filesystem::weakly_canonical(context.deployment.store_locations[index], ignored_error) / "";
    directory.copy(table_->stores[index].directory, PATH_MAX - 1);
  }
  apply_limits(-kWarmUpSeconds);
}

Result<> SpeedLimiter::check_limits(const Deployment& deployment) {
  const Scenario& scenario = deployment.scenario;
  const auto slows_ground_writes = [&](const SlowFault& fault) {
    return !fault.is_store && scenario.nodes[fault.index].role == Role::Ground &&
           (fault.limit.write_rate || fault.limit.sync_latency > 0s);
  };
  if (deployment.has_s3_store &&
      (has_store_limit(scenario) || std::ranges::any_of(scenario.slow_faults, slows_ground_writes)))
    return make_error(ErrorCode::InvalidArgument,
                      "rate_mbps and sync_ms of a store or a ground node need a directory as --store");
  if ((scenario.stores.size() > 1 || has_store_limit(scenario)) &&
      deployment.store_locations.size() != scenario.stores.size()) {
    return make_error(ErrorCode::InvalidArgument,
                      "--store occurs {} times, expected once for each of the scenario's {} stores",
                      deployment.store_locations.size(), scenario.stores.size());
  }
  return {};
}

std::vector<std::string> SpeedLimiter::list_environment_entries(NodeIndex node) const {
  const Scenario& scenario = context_.scenario;
  const auto is_of_node = [node](const SlowFault& fault) { return !fault.is_store && fault.index == node; };
  if (std::ranges::none_of(scenario.slow_faults, is_of_node) &&
      (scenario.nodes[node].role != Role::Ground || !has_store_limit(scenario)))
    return {};
  return {"LD_PRELOAD=" + get_descriptor_path(library_file_),
          fmt::format("{}={}", kLimitTableVariable, get_descriptor_path(table_file_)),
          fmt::format("{}={}", kLimitNodeIndexVariable, node)};
}

void SpeedLimiter::schedule_faults() {
  for (const double time_s : context_.scenario.list_limit_transitions())
    context_.loop.schedule_task(time_s, [this, time_s] { apply_limits(time_s); });
}

void SpeedLimiter::apply_limits(double time_s) {
  for (std::size_t index = 0; index < table_->store_count; ++index)
    publish_limit(context_.scenario.get_store_limit(index, time_s), table_->stores[index].limit);
  for (const NodeIndex node : context_.deployment.local_nodes)
    publish_limit(context_.scenario.get_node_limit(node, time_s), table_->get_node_limit(node));
}

}  // namespace crossflow
