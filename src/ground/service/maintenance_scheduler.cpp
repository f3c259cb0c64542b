#include "ground/service/maintenance_scheduler.hpp"

#include <mutex>
#include <set>
#include <thread>

#include "base/crypto/credentials.hpp"
#include "daemon/runtime/log.hpp"
#include "fleet/operations/fleet_table.hpp"
#include "ground/releases/record_maintenance.hpp"
#include "ground/service/catalog_maintenance.hpp"

namespace crossflow {
namespace {

/// The other ground nodes have reported by then.
constexpr Duration kStartDelay = 30s;
constexpr Duration kIndexInterval = 1min;
constexpr Duration kCompactionInterval = 1h;
constexpr Duration kRetryDelay = 10min;

}  // namespace

/// A job can outlive the scheduler and its credentials.
struct MaintenanceScheduler::SharedVerifier {
  explicit SharedVerifier(const SignatureVerifier& credentials) : verifier(&credentials) {}

  /// A SignerLookup, in which the nodes `upgraded_names` count as upgraded.
  std::optional<std::string> find_unseen_signer(const std::set<std::string>& upgraded_names,
                                                const LedgerRecord& record) {
    const std::lock_guard lock(mutex);
    if (verifier == nullptr) return "unknown";
    const ReleaseInfo& release = *record.release;
    const Result<NodeIdentity> signer =
        verifier->verify(SignaturePurpose::Release, encode_release_statement(record.key, release), release.signature,
                         release.certificate);
    if (!signer || upgraded_names.contains(signer->name)) return std::nullopt;
    return signer->name;
  }

  std::mutex mutex;
  const SignatureVerifier* verifier;
};

MaintenanceScheduler::MaintenanceScheduler(std::vector<std::string> stores, const Credentials& credentials,
                                           TimePoint now)
    : stores_(std::move(stores)),
      node_name_(credentials.get_identity().name),
      verifier_(std::make_shared<SharedVerifier>(credentials)),
      index_update_{"usage_index_failed", kIndexInterval, now + kStartDelay},
      compaction_{"compaction_failed", kCompactionInterval, now + kStartDelay} {}

MaintenanceScheduler::~MaintenanceScheduler() {
  const auto is_running = [](const PeriodicJob& job) {
    return job.result.valid() && job.result.wait_for(0s) != std::future_status::ready;
  };
  if (is_running(index_update_) || is_running(compaction_)) skip_exit_handlers();
  const std::lock_guard lock(verifier_->mutex);
  verifier_->verifier = nullptr;
}

void MaintenanceScheduler::poll(const FleetSnapshot& fleet) {
  const NodeTelemetry* first_working_node = nullptr;
  bool may_compact = true;
  std::set<std::string> ground_names;
  for (const NodeTelemetry& node : fleet.nodes) {
    if (node.summary->role() != static_cast<std::uint32_t>(Role::Ground)) continue;
    ground_names.insert(node.name);
    may_compact &= node.summary->reads_packed_records();
    if (first_working_node == nullptr && fleet.time <= node.stale_time && !node.summary->is_store_down())
      first_working_node = &node;
  }
  if (first_working_node == nullptr || first_working_node->name != node_name_) return;
  poll_job(index_update_, std::bind_front(update_usage_index, stores_), fleet.time);
  if (!may_compact) return;
  const SignerLookup lookup = std::bind_front(&SharedVerifier::find_unseen_signer, verifier_, std::move(ground_names));
  poll_job(compaction_, std::bind_front(compact_due_records, stores_, WallTime::clock::now(), lookup), fleet.time);
}

void MaintenanceScheduler::poll_job(PeriodicJob& job, std::function<Result<>()> run_job, TimePoint now) {
  if (job.result.valid()) {
    if (job.result.wait_for(0s) != std::future_status::ready) return;
    if (const Result<> result = job.result.get(); !result) {
      log_event(LogLevel::Error, job.failure_event, {{"error", result.error().message}});
      job.due_time = now + kRetryDelay;
    }
  }
  if (now < job.due_time) return;
  job.due_time = now + job.interval;
  // The destructor of a future from std::async() would wait.
  std::packaged_task<Result<>()> task(std::move(run_job));
  job.result = task.get_future();
  std::thread(std::move(task)).detach();
}

}  // namespace crossflow
