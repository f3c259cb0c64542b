#include "testbed/fault_trials/delivery_trial.hpp"

#include "base/crypto/sha256.hpp"
#include "base/naming/product_metadata.hpp"
#include "ground/delivery/delivery_scheduler.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/simulated_tenant.hpp"
#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"

namespace crossflow {
namespace {

constexpr const char* kTenant = "imaging";
constexpr const char* kStore = "store";
constexpr int kFileCount = 9;
constexpr int kProductFileCount = 3;
constexpr int kFaultyStepCount = 50;
constexpr int kRecoveryStepCount = 12;

struct GroundProcess {
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::unique_ptr<CatalogStore> store;
};

/// A listing with a cursor, or a delivery.
struct CommandProcess {
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::unique_ptr<OpenCatalog> catalog;
  std::unique_ptr<DeliveryTable> table;
  std::unique_ptr<DeliveryScheduler> scheduler;
};

class DeliveryTrial {
 public:
  DeliveryTrial(std::uint64_t seed, TrialResult& result, double pause_probability)
      : result_(result), pause_probability_(pause_probability), random_(derive_seed(seed, 3)), disk_(seed) {}

  void run_trial() {
    SimulatedCatalog other_catalog;
    for (const auto& [catalog, directory] : {std::pair(&other_catalog, "other"), std::pair(&catalog_, kStore)}) {
      const auto store = open_simulated_store(catalog->connect(), *observer_, {directory}, {.seed = random_()});
      CROSSFLOW_CHECK(store->get_guard().check_catalog());
    }
    for (int index = 0; index < kFileCount; ++index) add_file(index);
    for (; step_ < kFaultyStepCount; ++step_) run_faulty_step();
    fault_probability_ = 0;
    if (is_store_swapped_) swap_stores();
    // The files then stay in the retry queue beyond every retention period.
    const int outage_end_step = step_ + (draw_fault("long_tenant_outage", 0.3) ? 3 : 0);
    for (; step_ < outage_end_step + kRecoveryStepCount; ++step_) {
      is_tenant_down_ = step_ < outage_end_step;
      now_ += 1min;
      wall_time_ += std::chrono::days(100);
      release_files(/*node=*/0, unacknowledged_files_.size());
      log_result("the reader", read_log());
      failed_ids_.clear();
      log_result("the delivery", deliver_files());
      if (step_ == outage_end_step + kRecoveryStepCount / 2) resolve_failed_deliveries();
    }
    unacknowledged_files_ = files_;
    release_files(/*node=*/0, files_.size());
    finish_checks();
  }

 private:
  void add_file(int index) {
    const std::string file_id = fmt::format("file-{}", index);
    const std::string product_id = index < kProductFileCount ? "product" : "";
    ReleaseInfo& release = unacknowledged_files_[file_id];
    release = {random_.draw_element<std::string>({file_id, "a", "a/b", "by-id"}), file_id.size(),
               compute_sha256(as_byte_view(file_id))};
    if (!product_id.empty())
      release.metadata = {{kProductIdKey, product_id}, {kProductFileCountKey, std::to_string(kProductFileCount)}};
    files_[file_id] = release;
    tenant_.expect_file(file_id, product_id);
    log_counts_[file_id] = 0;
    max_log_counts_[file_id] = 1;
  }

  bool draw_fault(const char* name, double probability) {
    const bool is_drawn = random_.draw_event(probability);
    result_.counts[fmt::format("delivery_{}", name)] += is_drawn;
    if (is_drawn) result_.log += fmt::format("delivery step {}: {}\n", step_, name);
    return is_drawn;
  }

  void log_result(std::string_view process, const auto& result) {
    if (!result) result_.log += fmt::format("delivery step {}: {} fails: {}\n", step_, process, result.error().message);
  }

  void run_faulty_step() {
    now_ += 1min;
    wall_time_ += 1s;
    if (draw_fault("clock_step", 0.1)) wall_time_ += random_.draw_element<Duration>({-200h, -1h, -5s, 1h, 200h});
    const NodeId node = random_.draw_below(std::size(grounds_));
    if (draw_fault("ground_replaced", 0.1)) {
      grounds_[node].reset();
      known_stores_[node] = {};
    }
    if (may_restore_catalog_) back_up_or_restore_catalog();
    if (is_store_swapped_ && random_.draw_event(0.5)) swap_stores();
    if (!is_store_swapped_ && random_.draw_event(0.3)) release_files(node, random_.draw_integer(1, 3));
    if (random_.draw_event(0.3)) log_result("the reader", read_log());
    if (random_.draw_event(0.5)) log_result("the delivery", deliver_files());
  }

  /// The processes keep running. Without a backup, the catalog is lost.
  void back_up_or_restore_catalog() {
    if (random_.draw_event(0.1)) {
      catalog_backup_ = catalog_.take_snapshot();
      tenant_.record_catalog_backup();
      result_.log += fmt::format("delivery step {}: catalog_backup\n", step_);
    }
    if (!draw_fault(catalog_backup_ ? "catalog_restored" : "catalog_lost", 0.05)) return;
    catalog_.restore_snapshot(catalog_backup_ ? catalog_backup_->take_snapshot() : SimulatedDisk(0));
    is_catalog_restored_ = true;
    tenant_.record_catalog_restore();
    // Without an adoption, a listing can repeat only the releases that the backup lacks.
    for (const auto& [file_id, count] : log_counts_) {
      const auto rows = catalog_.get_database().read_rows(
          {"SELECT 1 FROM releases JOIN files USING (file_number) WHERE file_id = $1", {file_id}});
      if (!rows || rows->empty()) max_log_counts_[file_id] = count + 1;
    }
    delivery_.reset();  // It must register its start again.
  }

  /// As the operator after a restore: `--again`, or `--abandon` if retention has removed the delivered file.
  void resolve_failed_deliveries() {
    for (const std::string& file_id : std::set(failed_ids_)) {
      if (!tenant_.has_lost_change(file_id)) continue;
      DeliveryScheduler& scheduler = *delivery_.value().scheduler;
      if (is_stored(file_id)) {
        tenant_.expect_repetition(file_id);
        log_result("--again", scheduler.deliver_named_file(file_id, /*should_repeat=*/true));
      } else {
        tenant_.expect_abandonment(file_id);
        log_result("--abandon", scheduler.abandon_named_file(file_id));
      }
    }
  }

  bool is_stored(const std::string& file_id) {
    return observer_->has_path(fmt::format("{}/{}/{}", is_store_swapped_ ? "original" : kStore, kTenant, file_id)) ==
           true;
  }

  /// Mounts another fleet's store at kStore, or the original again.
  void swap_stores() {
    move_volume(*observer_, kStore, is_store_swapped_ ? "other" : "original");
    move_volume(*observer_, is_store_swapped_ ? "original" : "other", kStore);
    is_store_swapped_ = !is_store_swapped_;
  }

  /// Runs a second delivery process without faults, while the first one is paused in an operation.
  void run_second_delivery() {
    is_paused_ = true;
    std::optional<CommandProcess> process;
    if (start_delivery(process)) {
      while (process->scheduler->run_step(now_, wall_time_) == true) continue;
    }
    is_paused_ = false;
  }

  Result<> inject_fault(SimulatedFileSystem& file_system) {
    if (is_paused_) return {};
    if (is_delivering_ && pause_probability_ > 0 && draw_fault("pause", pause_probability_)) run_second_delivery();
    if (!file_system.is_killed() && random_.draw_event(fault_probability_)) {
      if (is_delivering_ && !is_store_swapped_ && draw_fault("store_swapped", 0.2)) {
        swap_stores();
        return {};
      }
      if (draw_fault("kill", 0.4)) file_system.kill_process();
      if (draw_fault("power_loss", 0.2)) {
        disk_.lose_power();
        catalog_.restart_server();
      }
      return make_error(ErrorCode::Io, "injected error");
    }
    return file_system.is_killed() ? make_error(ErrorCode::Io, "the process is killed") : Result<>();
  }

  std::unique_ptr<SimulatedFileSystem> mount_disk() {
    auto file_system = disk_.mount_file_system();
    file_system->set_operation_hook(
        [this, &mounted = *file_system](auto /*operation*/, const auto& /*path*/) { return inject_fault(mounted); });
    return file_system;
  }

  std::shared_ptr<Database> connect_catalog(SimulatedFileSystem& process) {
    return catalog_.connect([this, &process](std::string_view /*operation*/) {
      return inject_fault(process).map_error([](Error error) { return error.code = ErrorCode::Unavailable, error; });
    });
  }

  void release_files(NodeId node, std::size_t count) {
    std::optional<GroundProcess>& ground = grounds_[node];
    if (!ground || ground->file_system->is_killed()) {
      SimulatedFileSystem& file_system = *ground.emplace(GroundProcess{mount_disk()}).file_system;
      ground->store =
          open_simulated_store(connect_catalog(file_system), file_system, {kStore}, {.seed = random_()}, node);
    }
    CatalogGuard& guard = ground->store->get_guard();
    guard.set_known_stores(known_stores_[node], /*is_urgent=*/true, wall_time_);
    const Result<> check = guard.check_catalog().and_then([&] { return guard.check_store(0); });
    log_result("a ground node", check);
    if (!check && check.error().code == ErrorCode::Conflict && is_catalog_restored_) {
      log_result("the adoption", guard.adopt_stores(std::nullopt, /*may_create=*/false));
      // The catalog lacks an epoch, so a cursor from before that epoch restarts.
      for (const auto& [file_id, log_count] : log_counts_) max_log_counts_[file_id] = log_count + 1;
    }
    std::vector<std::string> file_ids;
    for (const auto& [file_id, release] : unacknowledged_files_)
      file_ids.insert(file_ids.begin() + static_cast<int>(random_.draw_below(file_ids.size() + 1)), file_id);
    file_ids.resize(std::min(count, file_ids.size()));
    std::deque<ByteView> contents;
    std::vector<WholeFile> files;
    for (const std::string& file_id : file_ids) {
      ReleaseInfo& release = unacknowledged_files_.at(file_id);
      release.release_time = wall_time_;
      files.push_back(
          {{{kTenant, file_id}, release.sha256}, release, {&contents.emplace_back(as_byte_view(file_id)), 1}});
    }
    for (const auto& record : ground->store->release_files(files)) {
      log_result("a ground node", record);
      if (record && records_.try_emplace(record->key.file.file_id, *record).first->second != *record)
        result_.violations.push_back({Promise::IntactSingleRelease, record->key.file.file_id + " has two releases"});
      if (record && !draw_fault("receipt_lost", fault_probability_ > 0 ? 0.3 : 0))
        unacknowledged_files_.erase(record->key.file.file_id);
    }
    if (step_ < kFaultyStepCount) race_with_product_cancellation(*ground->store);
    merge_known_stores(known_stores_[node], guard.get_announcement());
  }

  /// Uses another tenant. Each step offers a new file of the product.
  void race_with_product_cancellation(CatalogStore& store) {
    const FileKey product{"radar", "order"};
    if (!is_product_cancelled_ && draw_fault("product_cancellation", 0.3))
      is_product_cancelled_ = store.cancel_product(product).has_value();
    const std::string file_id = fmt::format("member-{}", step_);
    const ByteView content = as_byte_view(file_id);
    ReleaseInfo release{file_id, content.size(), compute_sha256(content)};
    release.metadata[kProductIdKey] = product.file_id;
    const WholeFile file{{{product.tenant, file_id}, release.sha256}, release, {&content, 1}};
    const Result<LedgerRecord> record = store.release_files({&file, 1})[0];
    if (is_product_cancelled_ && record && record->release)
      result_.violations.push_back({Promise::IntactSingleRelease, file_id + " of a cancelled product is released"});
  }

  CommandProcess start_command() {
    CommandProcess process{mount_disk()};
    const auto open_store = [&file_system = *process.file_system, seed = random_()](const std::string& location) {
      return Result<std::unique_ptr<BlobStore>>(open_directory_blob_store(file_system, location, {.seed = seed}));
    };
    process.catalog.reset(
        new OpenCatalog{.database = connect_catalog(*process.file_system), .stores = StoreSet(open_store)});
    return process;
  }

  Result<> read_log() {
    const CommandProcess process = start_command();
    ASSIGN_OR_RETURN(const CatalogReader reader, process.catalog->start_query());
    const ReleaseQuery query{{kTenant}, ReleaseOrder::Log, cursor_, /*max_count=*/random_.draw_integer(1, kFileCount)};
    ASSIGN_OR_RETURN(const ReleasePage page, read_release_page(reader, query));
    for (const ListedRelease& release : page.releases) ++log_counts_[release.record.key.file.file_id];
    cursor_ = page.cursor;
    return {};
  }

  Result<> start_delivery(std::optional<CommandProcess>& delivery) {
    CommandProcess& process = delivery.emplace(start_command());
    process.table = std::make_unique<DeliveryTable>(*process.catalog, kTenant);
    RETURN_IF_ERROR(process.table->register_start(std::nullopt));
    const auto report_failure = [this](std::string_view /*step*/, const std::string& subject, const Error& error) {
      failed_ids_.insert(subject);
      log_result(subject, Result<>(tl::unexpect, error));
    };
    process.scheduler = std::make_unique<DeliveryScheduler>(
        *process.catalog, *process.table,
        DeliveryTargets{&tenant_, std::bind_front(&SimulatedTenant::receive_event, &tenant_)},
        SchedulerSettings{
            .report_delivery = [this](const auto&, const auto&) { ++result_.counts["files_delivered"]; },
            .report_product = [this](const auto&, auto state) { ++result_.counts[fmt::format("products_{}", state)]; },
            .report_failure = report_failure,
            .content_retention = content_retention_});
    return {};
  }

  Result<> deliver_files() {
    if (!delivery_ || !delivery_->scheduler || delivery_->file_system->is_killed())
      RETURN_IF_ERROR(start_delivery(delivery_));
    for (bool has_more = true; has_more;) {
      is_delivering_ = true;
      const Result<bool> result = delivery_->scheduler->run_step(now_, wall_time_);
      is_delivering_ = false;
      for (const auto& [file_id, record] : records_) {
        if (!tenant_.has_event(file_id) && !is_stored(file_id))
          result_.violations.push_back({Promise::VerifiedDelivery, file_id + " is removed before its delivery"});
      }
      ASSIGN_OR_RETURN(has_more, result);
    }
    return {};
  }

  void finish_checks() {
    for (const auto& [file_id, count] : log_counts_) {
      if (count == 0 || count > max_log_counts_.at(file_id))
        result_.violations.push_back(
            {Promise::IntactSingleRelease, fmt::format("the release log lists {} {} times", file_id, count)});
    }
    for (const auto& [file_id, release] : unacknowledged_files_)
      result_.violations.push_back({Promise::Drain, file_id + " gets no receipt"});
    tenant_.finish_checks();
    for (const std::string& subject : failed_ids_)
      result_.violations.push_back({Promise::Drain, fmt::format("the delivery of {} still fails", subject)});
    for (const auto& [path, content] : read_tree(*observer_, fmt::format("{}/{}", kStore, kTenant)))
      result_.violations.push_back({Promise::Drain, fmt::format("{}{} outlasts its retention", kTenant, path)});
  }

  TrialResult& result_;
  const double pause_probability_;
  RandomChoices random_;
  SimulatedDisk disk_;
  SimulatedCatalog catalog_;
  const std::unique_ptr<FileSystem> observer_ = disk_.mount_observer();
  double fault_probability_ = random_.draw_log_uniform(0.001, 0.03);  // For each operation.
  const Duration content_retention_ = random_.draw_element<Duration>({0s, 1h, 1000h});
  int step_ = 0;
  TimePoint now_;
  WallTime wall_time_ = kSimulatedWallClock.to_wall_time(to_virtual_time(0));
  bool is_delivering_ = false;
  bool is_paused_ = false;
  bool is_store_swapped_ = false;
  bool is_tenant_down_ = false;
  bool is_product_cancelled_ = false;
  const bool may_restore_catalog_ = random_.draw_event(0.3);
  bool is_catalog_restored_ = false;
  std::optional<SimulatedDisk> catalog_backup_;

  std::map<std::string, ReleaseInfo> files_;                 // By file ID.
  std::map<std::string, LedgerRecord> records_;              // Of the first receipt, by file ID.
  std::map<std::string, ReleaseInfo> unacknowledged_files_;  // By file ID.
  std::optional<GroundProcess> grounds_[2];
  KnownStores known_stores_[2];
  std::string cursor_;
  std::map<std::string, int> log_counts_;      // By file ID.
  std::map<std::string, int> max_log_counts_;  // By file ID.
  std::set<std::string> failed_ids_;           // Of files and products, in the latest recovery step.
  SimulatedTenant tenant_{result_, /*is_bucket=*/random_.draw_event(0.5), [this] {
                            return is_tenant_down_ ? make_error(ErrorCode::Io, "the tenant is down")
                                                   : inject_fault(*delivery_.value().file_system);
                          }};
  std::optional<CommandProcess> delivery_;
};

}  // namespace

void run_delivery_trial(std::uint64_t seed, TrialResult& result, double pause_probability) {
  DeliveryTrial(seed, result, pause_probability).run_trial();
}

}  // namespace crossflow
