// Operator errors and outages of the stores and the catalog. Only the loss of a store's own data excuses anything.
#include "fleet/agent/fleet_agent.hpp"
#include "ground/catalog/session_closer.hpp"
#include "node/ground/ground_node.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {
namespace {

constexpr char kUnmountedVolume[] = "unmounted";
constexpr char kCoveredMountPoint[] = "covered";
constexpr double kAdoptionIntervalSeconds = 3;

/// Returns the store `store_index` of another fleet, in which every file ID of `scenario` is cancelled.
FileTree make_foreign_store(const Scenario& scenario, std::size_t store_index, std::uint64_t seed) {
  const std::unique_ptr<FileSystem> file_system = SimulatedDisk(seed).mount_observer();
  SimulatedCatalog catalog;
  std::vector<std::string> directories;
  for (std::size_t index = 0; index <= store_index; ++index)
    directories.push_back(get_simulated_store_directory(index));
  const auto store = open_simulated_store(catalog.connect(), *file_system, directories, {.seed = seed});
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row)
    CROSSFLOW_CHECK(store->cancel_file({scenario.get_file_key(row)}));
  return read_tree(*file_system, get_simulated_store_directory(store_index));
}

/// The database server is down for a while, or loses replies, and may restart. No node may raise an alarm.
class CatalogOutage final : public OperatorError {
 public:
  using OperatorError::OperatorError;

  void apply_operator_error() override {
    const auto probability = random_.draw_element<double>({0.05, 0.3, 1});
    catalog_.set_faults({.is_down = probability == 1, .reply_loss_probability = probability});
  }
  void start_recovery() override {
    catalog_.set_faults({});
    if (setup_.is_permanent) catalog_.restart_server();
  }

 private:
  SimulatedCatalog& catalog_ = context_.simulation.get_catalog();
};

class CatalogOperatorError final : public OperatorError {
 public:
  using OperatorError::OperatorError;
  using enum OperatorErrorKind;

  void take_backup() override {
    if (setup_.kind == StoreWrong) backup_ = make_foreign_store(context_.scenario, setup_.store_index, random_());
    if (setup_.kind == StoreRestored || setup_.kind == GroundRestored) backup_ = read_tree(*file_system_, directory_);
    if (setup_.kind == CatalogRestored || setup_.kind == GroundRestored) {
      catalog_backup_ = catalog_.take_snapshot();
      backup_epochs_ = query_catalog(kEpochQuery);
      backup_files_ = query_catalog(kFileQuery);
    }
    if (setup_.kind != GroundRestored) return;
    for (const Role role : {Role::Station, Role::Ground}) {
      for (const NodeIndex node : context_.scenario.list_nodes(role))
        disk_backups_.emplace(node, get_host(node).get_disk().take_snapshot());
    }
  }

  void apply_operator_error() override {
    for (auto& [node, disk] : disk_backups_) get_host(node).replace_disk(std::move(disk));
    for (const NodeIndex node : ground_nodes_) {
      if (setup_.restarts_nodes) get_host(node).kill_process();
    }
    if (changes_store()) replace_store();
    if (changes_catalog()) {
      may_need_adoption_ |= query_catalog(kEpochQuery) != backup_epochs_;
      catalog_.restore_snapshot(std::move(catalog_backup_));
    }
    auditor_.set_release_listener(std::bind_front(&CatalogOperatorError::check_release, this));
    if (random_.draw_event(0.5)) context_.simulation.get_source_auditor().repeat_submissions(setup_.start);
  }

  /// While the catalog recovers, one store's fault is that of all.
  [[nodiscard]] bool explains_alarm(const Alarm& alarm) const override {
    if (alarm.subject == Alarm::Subject::Publication) return changes_store() && alarm.store_index == setup_.store_index;
    if (alarm.subject != Alarm::Subject::Store) return false;
    return may_need_adoption_ || (changes_store() && alarm.message.find(directory_) != std::string::npos) ||
           (changes_store() && alarm.store_index == setup_.store_index);
  }

  /// A node that is down may have the evidence on its disk.
  [[nodiscard]] bool is_detectable() const override {
    if (setup_.kind == CatalogRestored) return false;
    if (setup_.kind == CatalogLost)
      return *file_system_->has_path(directory_ + "/.crossflow/catalog") && may_need_adoption_;
    const auto lacks_entry = [this](const SqlRow& row) {
      return !check_entry(*store_, parse_session_name(row), row[3].get_unsigned());
    };
    return std::ranges::any_of(query_catalog("SELECT node_id, session_id, nonce, last_entry FROM sessions"
                                             " WHERE store_id = $1 AND last_entry > 0"),
                               lacks_entry) ||
           std::ranges::any_of(context_.simulation.get_hosts(), [&](const SimulatedHost& host) {
             return host.get_node() == nullptr || knows_missing_entry(host);
           });
  }

  void start_recovery() override {
    if (is_permanent()) return;
    if (const auto path = find_changed_path(*file_system_, directory_, backup_))
      context_.report_violation(Promise::NoLoss, fmt::format("{} of another fleet was deleted or changed", *path));
    auditor_.change_volume([this] {
      move_volume(*file_system_, directory_, kCoveredMountPoint);
      move_volume(*file_system_, kUnmountedVolume, directory_);
    });
  }

  /// After a repair, the nodes must resume by themselves.
  void resolve_alarm(const Alarm& alarm) override {
    const double time_s = context_.simulation.get_time_s();
    if (!is_permanent() || adoption_time_s_ > time_s - kAdoptionIntervalSeconds) return;
    if (!std::exchange(adoption_time_s_, time_s)) ++context_.record.counts["mistakes_with_store_adoption"];
    context_.log_event("adopts the stores on " + context_.scenario.nodes[alarm.node].name);
    get_host(alarm.node)
        .get_ground_node()
        ->get_store_supervisor()
        .adopt_stores(std::nullopt, /*may_create=*/changes_store(), [context = context_](const auto& locations) {
          if (!locations) context.log_event("the adoption fails: " + locations.error().message);
        });
  }

  void finish_checks() override { auditor_.set_release_listener(nullptr); }

 private:
  static constexpr char kEpochQuery[] = "SELECT epoch FROM epochs WHERE $1 >= 0 ORDER BY epoch";
  static constexpr char kFileQuery[] = "SELECT tenant, file_id FROM files WHERE store_id = $1";

  [[nodiscard]] bool changes_store() const { return setup_.kind <= GroundRestored; }
  [[nodiscard]] bool changes_catalog() const { return setup_.kind >= GroundRestored; }
  [[nodiscard]] bool is_permanent() const {
    return setup_.kind != StoreWrong && (setup_.kind != StoreEmpty || setup_.is_permanent);
  }

  /// The parameter of `sql` is the index of the store. A catalog without tables has no rows.
  [[nodiscard]] std::vector<SqlRow> query_catalog(const char* sql) const {
    return catalog_.get_database().read_rows({sql, {setup_.store_index}}).value_or(std::vector<SqlRow>());
  }

  void replace_store() {
    sync_tree(*file_system_, directory_);
    auditor_.change_volume([this] {
      move_volume(*file_system_, directory_, kUnmountedVolume);
      write_tree(*file_system_, directory_, backup_);
    });
    if (!is_permanent()) return;
    // An operator answers "lost" for a file that its tenant had not taken. Nothing records one that was in progress.
    for (const SqlRow& row : query_catalog(kFileQuery)) {
      const FileKey key{row[0].get_text(), row[1].get_text()};
      const bool is_forgotten = changes_catalog() && std::ranges::count(backup_files_, row) == 0;
      if (is_forgotten || (auditor_.is_released(key) && !auditor_.has_reached_tenant(key)))
        auditor_.set_record_lost(key, /*is_lost=*/true);
    }
    for (const SqlRow& row : query_catalog("SELECT tenant, file_id FROM claims JOIN sessions USING (session_id)"
                                           " WHERE store_id = $1 AND claims.state = 'pinned'"))
      auditor_.set_record_lost({row[0].get_text(), row[1].get_text()}, /*is_lost=*/true);
  }

  [[nodiscard]] bool knows_missing_entry(const SimulatedHost& host) const {
    for (const auto& [identity, heads] :
         host.get_node()->get_fleet_agent().get_store_checkpoint_replica().get_stores()) {
      if (identity.index == setup_.store_index && std::ranges::any_of(heads, [this](const auto& head) {
            return !check_batch_entry(*store_, head.first, head.second);
          }))
        return true;
    }
    return false;
  }

  /// The catalog has lost file IDs together with the store, so no store is safe. The publishing node is a running one.
  void check_release(std::string_view /*store_directory*/, const FileKey& key) const {
    if (setup_.kind != GroundRestored || adoption_time_s_) return;
    for (const NodeIndex node : ground_nodes_) {
      if (get_host(node).get_node() != nullptr && !knows_missing_entry(get_host(node))) return;
    }
    context_.report_violation(
        Promise::IntactSingleRelease,
        fmt::format("{}/{} was released by a node that knows a journal entry which the store lacks", key.tenant,
                    key.file_id));
  }

  StoreAuditor& auditor_ = context_.simulation.get_store_auditor();
  SimulatedCatalog& catalog_ = context_.simulation.get_catalog();
  const std::unique_ptr<FileSystem> file_system_ = context_.simulation.get_store_disk().mount_observer();
  const std::vector<NodeIndex> ground_nodes_ = context_.scenario.list_nodes(Role::Ground);
  const std::string directory_ = get_simulated_store_directory(setup_.store_index);
  const std::unique_ptr<BlobStore> store_ = open_directory_blob_store(*file_system_, directory_, {});
  FileTree backup_;
  SimulatedDisk catalog_backup_{0};
  std::vector<SqlRow> backup_epochs_;
  std::vector<SqlRow> backup_files_;
  std::map<NodeIndex, SimulatedDisk> disk_backups_;
  bool may_need_adoption_ = false;         // The catalog lacks an epoch that the stores may have.
  std::optional<double> adoption_time_s_;  // Of the latest command.
};

}  // namespace

std::unique_ptr<OperatorError> make_catalog_operator_error(const OperatorErrorSetup& setup,
                                                           const OperatorErrorContext& context) {
  if (setup.kind == OperatorErrorKind::CatalogOutage) return std::make_unique<CatalogOutage>(setup, context);
  return std::make_unique<CatalogOperatorError>(setup, context);
}

}  // namespace crossflow
