#include "testbed/fault_trials/store_trial.hpp"

#include "base/crypto/sha256.hpp"
#include "ground/catalog/archives.hpp"
#include "ground/catalog/operations_backup.hpp"
#include "ground/queries/release_query.hpp"
#include "ground/store/release_content.hpp"
#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"

namespace crossflow {
namespace {

constexpr int kRoundCount = 3;
constexpr int kActionsPerRound = 16;
constexpr int kIdsPerRound = 5;
constexpr std::size_t kNodeCount = 3;
constexpr std::uint64_t kSegmentBytes = 300;
constexpr char kTenant[] = "acme";

/// Each round has random actions, then a catastrophe that one copy would not survive, and then a period without faults.
/// An action of another node can run between any two operations of an action.
class StoreTrial {
 public:
  StoreTrial(std::uint64_t seed, TrialResult& result) : random_(seed), result_(result), disk_(seed) {
    disk_.set_rename_observer([this](const std::string& path) {
      if (path.find(kStoreStateDirectory) != std::string::npos || std::ranges::count(path, '/') != 2) return;
      // A power loss can undo a rename, which is then repeated.
      std::string& publication = files_[path.substr(path.rfind('/') + 1)].publication;
      if (!publication.empty() && (publication != path || ended_paths_.contains(path)))
        add_violation(Promise::IntactSingleRelease, path + " is a second publication");
      publication = path;
    });
    for (std::uint32_t count = random_.draw_integer(2, 3); count > 0; --count) directories_.push_back(draw_directory());
    for (const char* name : {"stores_added", "stores_retired", "stores_destroyed", "stores_destroyed_with_catalog"})
      result_.counts[name] += 0;
  }

  void run_trial() {
    const std::size_t violation_count = result_.violations.size();
    run_command([](CatalogGuard& guard) { return guard.set_copy_count("", 2); });
    for (round_ = 0; round_ < kRoundCount && result_.violations.size() == violation_count; ++round_) {
      catalog_backup_ = catalog_.take_snapshot();
      fault_probability_ = random_.draw_element<double>({0, 0.002, 0.01});
      for (int index = 0; index < kActionsPerRound; ++index) run_action();
      std::vector<std::size_t> indices = list_active_stores();
      if (random_.draw_event(0.3) || (indices.size() == 2 && random_.draw_event(0.5))) add_store();
      const std::uint64_t event = random_.draw_below(5);
      if (event < 3) destroy_store(random_.draw_element(indices), /*loses_catalog=*/event == 0);
      if (event == 3) retire_store(random_.draw_element(indices));
      if (event == 4) {
        restore_catalog(std::move(catalog_backup_));
        run_command([](CatalogGuard& guard) { return guard.adopt_stores(std::nullopt, /*may_create=*/false); });
      }
      fault_probability_ = 0;
      if (list_active_stores().size() < 2) add_store();
      check_recovery();
    }
  }

 private:
  struct GroundProcess {
    std::unique_ptr<SimulatedFileSystem> file_system;
    std::shared_ptr<Database> database;
    std::unique_ptr<CatalogStore> store;
    bool is_busy = false;
  };
  struct FileHistory {
    std::optional<LedgerRecord> receipt;
    std::string publication;
    bool is_taken = false;
    bool has_lost_store = false;
    bool was_taken_before_catalog_loss = false;
  };

  void add_violation(Promise promise, const std::string& message) {
    result_.violations.push_back({promise, fmt::format("stores, round {}: {}", round_, message)});
  }
  std::string draw_directory() { return fmt::format("store-{}", directory_count_++); }
  std::vector<std::size_t> list_active_stores() {
    std::vector<std::size_t> indices;
    for (const StoreRow& row : read_catalog_state(catalog_.get_database()).value_or(CatalogState()).stores) {
      if (row.use == StoreUse::Active) indices.push_back(row.identity.index);
    }
    return indices;
  }

  Result<> inject_fault(SimulatedFileSystem& file_system, ErrorCode code) {
    if (!file_system.is_killed() && random_.draw_event(fault_probability_)) {
      const std::uint64_t fault = random_.draw_below(6);
      if (fault == 0) return make_error(code, "injected");
      if (fault == 1) file_system.kill_process();
      if (fault == 2) disk_.lose_power();
      if (fault > 2 && !is_in_command_) run_action();
    }
    return file_system.is_killed() ? make_error(code, "the process is dead") : Result<>();
  }

  /// Returns null if the node is in the middle of another action.
  GroundProcess* acquire_node() {
    const std::size_t index = random_.draw_below(kNodeCount);
    GroundProcess& node = nodes_[index];
    if (node.is_busy || (node.store && !node.file_system->is_killed())) return node.is_busy ? nullptr : &node;
    node.store.reset();
    node.file_system = disk_.mount_file_system();
    SimulatedFileSystem& file_system = *node.file_system;
    file_system.set_operation_hook(
        [&, this](std::string_view, const std::string&) { return inject_fault(file_system, ErrorCode::Io); });
    node.database =
        catalog_.connect([&, this](std::string_view) { return inject_fault(file_system, ErrorCode::Unavailable); });
    const DeliveryStoreSettings store_settings{.seed = random_()};
    CatalogSettings settings = make_simulated_settings(node.database, file_system, directories_, store_settings,
                                                       [this] { return clock_time_; });
    settings.takeover_delay = {};
    settings.open_location = [&, store_settings](const std::string& name) -> Result<CatalogLocation> {
      return CatalogLocation{open_directory_blob_store(file_system, name, store_settings)};
    };
    node.store = std::make_unique<CatalogStore>(std::move(settings), store_settings, index + 1);
    node.store->get_guard().set_known_stores({}, /*is_urgent=*/true, get_time());
    return &node;
  }
  [[nodiscard]] WallTime get_time() const { return WallTime(500'000h + clock_time_.time_since_epoch()); }

  /// Repeats an operator's command until it succeeds, at last without faults.
  void run_command(const auto& command) {
    is_in_command_ = true;
    Result<> result;
    for (int count = 0; count < 6; ++count) {
      const double probability = std::exchange(fault_probability_, count < 2 ? fault_probability_ : 0);
      CatalogGuard& guard = acquire_node()->store->get_guard();
      std::ignore = guard.check_catalog();
      result = command(guard).and_then([](auto&&...) { return Result<>(); });
      fault_probability_ = probability;
      if (result) break;
    }
    is_in_command_ = false;
    if (!result) add_violation(Promise::Drain, "a command keeps failing: " + result.error().message);
  }

  void run_action() {
    GroundProcess* const node = acquire_node();
    if (node == nullptr) return;
    node->is_busy = true;
    clock_time_ += 1s * random_.draw_below(8);
    const std::uint64_t action = random_.draw_below(12);
    const std::string file_id = std::to_string(random_.draw_below((round_ + 1) * kIdsPerRound));
    if (action < 6) std::ignore = submit_file(*node->store, file_id, random_.draw_below(9));
    if (action == 6 || action == 7) take_file(file_id);
    if (action == 8) std::ignore = node->store->repair_copies(get_time());
    if (action == 9) std::ignore = node->store->collect_staging(get_time());
    if (action >= 10) std::ignore = check_stores(*node);
    node->is_busy = false;
  }

  Result<> check_stores(GroundProcess& node) {
    CatalogGuard& guard = node.store->get_guard();
    Result<> result = guard.check_catalog();
    for (std::size_t index = 0; index < directories_.size(); ++index) {
      if (Result<> check = guard.check_store(index); result) result = std::move(check);
    }
    return result;
  }

  /// Variant 0 is a cancellation. The others have different contents, and the last ones several segments.
  Result<> submit_file(CatalogStore& store, const std::string& file_id, std::uint64_t variant) {
    Bytes content(variant * 50);
    Random content_random(derive_seed(variant, std::stoul(file_id)));
    for (std::uint8_t& byte : content) byte = static_cast<std::uint8_t>(content_random());
    const ReleaseInfo release{"image", content.size(), compute_sha256(content), "satellite", get_time(), get_time()};
    const DeliveryKey key{{kTenant, file_id}, release.sha256};
    const ByteView pieces[] = {content};
    std::optional<LedgerRecord> record;
    if (variant == 0) {
      ASSIGN_OR_RETURN(record, store.cancel_file(key));
    } else if (content.size() <= kSegmentBytes) {
      ASSIGN_OR_RETURN(record, std::move(store.release_files(std::array{WholeFile{key, release, pieces}})[0]));
    } else {
      const StagedFile file{key, content.size(), kSegmentBytes};
      std::vector<Digest> hashes;
      for (std::uint32_t index = 0; index < file.get_segment_count(); ++index) {
        const ByteView segment = pieces[0].subspan(index * kSegmentBytes, file.get_segment_size(index));
        RETURN_IF_ERROR(
            store.write_segment(file, index, hashes.emplace_back(compute_sha256(segment)), {&segment, 1}, get_time()));
      }
      ASSIGN_OR_RETURN(const DeliveryStatus status, store.commit_file(file, hashes, release, get_time()));
      record = status.record;
    }
    if (!record) return make_error(ErrorCode::Unavailable, "its progress was revoked");
    FileHistory& file = files_[file_id];
    if (file.receipt && (file.receipt->key != record->key || file.receipt->release != record->release))
      add_violation(Promise::IntactSingleRelease, file_id + " has two outcomes");
    // A store that is destroyed after a release was complete can precede that file's first receipt.
    if (record->release && record->key == key && !file.is_taken && !file.receipt && !has_unreported_loss_ &&
        count_copies(*record) < 2)
      add_violation(Promise::VerifiedDelivery, file_id + " is acknowledged without two durable copies");
    file.receipt = record;
    return {};
  }

  /// Returns the number of stores that durably hold the content of `record`.
  std::size_t count_copies(const LedgerRecord& record) {
    const std::string& file_id = record.key.file.file_id;
    return std::ranges::count_if(directories_, [&](const std::string& directory) {
      std::vector<std::string> paths{fmt::format("{}/{}/{}/image", directory, kTenant, file_id)};
      const std::string area = fmt::format("{}/{}/{}/{}", directory, kStoreStateDirectory, kObjectArea, kTenant);
      for (const std::string& name : observer_->list_directory(area).value_or(std::vector<std::string>())) {
        if (name.starts_with(file_id + ".")) paths.push_back(area + "/" + name);
      }
      return std::ranges::any_of(paths, [&](const std::string& path) {
        const auto content = observer_->open_file(path, OpenMode::Read);
        return content && disk_.is_durable(path) && verify_content(**content, *record.release);
      });
    });
  }

  void remove_durably(const std::string& path) {
    CROSSFLOW_CHECK(remove_tree(*observer_, path));
    CROSSFLOW_CHECK(observer_->sync_directory(path.find('/') == std::string::npos ? "." : get_parent_path(path)));
  }

  void take_file(const std::string& file_id) {
    FileHistory& file = files_[file_id];
    if (file.publication.empty() || observer_->has_path(file.publication) != true) return;
    remove_durably(file.publication);
    ended_paths_.insert(file.publication);
    file.is_taken = true;
  }

  void add_store() {
    const std::string directory = draw_directory();
    run_command([&](CatalogGuard& guard) { return guard.add_store(directory); });
    directories_.push_back(directory);
    ++result_.counts["stores_added"];
  }

  void retire_store(std::size_t index) {
    if (list_active_stores().size() == 2) add_store();
    Retirement state;
    for (int count = 0; count < 6 && state.use != StoreUse::Retired; ++count) {
      run_command([&](CatalogGuard& guard) {
        return guard.retire_store(index, /*is_lost=*/false).map([&](const Retirement& answer) { state = answer; });
      });
      for (int action = 0; action < 3; ++action) run_action();
      for (const auto& [file_id, file] : files_) {
        if (file.publication.starts_with(directories_[index] + "/")) take_file(file_id);
      }
      run_maintenance();
    }
    if (state.use != StoreUse::Retired)
      return add_violation(Promise::Drain,
                           fmt::format("{} keeps {} uploads, {} copies and files of {} tenants", directories_[index],
                                       state.upload_count, state.copy_count, state.release_counts.size()));
    remove_durably(directories_[index]);
    ++result_.counts["stores_retired"];
  }

  void destroy_store(std::size_t index, bool loses_catalog) {
    remove_durably(directories_[index]);
    for (auto& [file_id, file] : files_) {
      if (!file.publication.starts_with(directories_[index] + "/")) continue;
      file.has_lost_store = true;
      ended_paths_.insert(file.publication);
    }
    has_unreported_loss_ = true;
    for (std::uint64_t count = random_.draw_below(4); count > 0; --count) run_action();
    ++result_.counts[loses_catalog ? "stores_destroyed_with_catalog" : "stores_destroyed"];
    const bool is_replaced = random_.draw_event(0.4);  // By an empty volume.
    has_replaced_store_ |= is_replaced;
    if (loses_catalog) restore_catalog(random_.draw_event(0.5) ? SimulatedDisk(0) : std::move(catalog_backup_));
    if (loses_catalog || is_replaced) {
      const std::optional<std::size_t> lost_index = is_replaced ? std::nullopt : std::optional(index);
      run_command([&](CatalogGuard& guard) {
        return guard.adopt_stores(std::nullopt, /*may_create=*/is_replaced, lost_index);
      });
    } else {
      run_command([&](CatalogGuard& guard) { return guard.retire_store(index, /*is_lost=*/true); });
    }
    has_unreported_loss_ = false;
  }

  void restore_catalog(SimulatedDisk backup) {
    disk_.lose_power();
    catalog_.restore_snapshot(std::move(backup));
    has_lost_transactions_ = true;
    for (auto& [file_id, file] : files_) file.was_taken_before_catalog_loss = file.is_taken;
  }

  /// Runs the background work of the nodes without faults, until the leases have expired and nothing is due.
  void run_maintenance() {
    const double probability = std::exchange(fault_probability_, 0);
    // Each node's first write into a replaced store can fail, because it remembers the store's directories.
    const std::size_t max_retry_count = has_replaced_store_ ? kNodeCount : 0;
    for (std::size_t pass = 0, failure_count = 0; pass < 3 + std::min(failure_count, max_retry_count); ++pass) {
      clock_time_ += 8 * 24h;
      GroundProcess& node = *acquire_node();
      std::ignore = check_stores(node);
      std::ignore = node.store->collect_staging(get_time());
      for (int count = 0; count < 4; ++count) {
        const Result<CopyReport> report = node.store->repair_copies(get_time());
        const std::optional<Error> error = report ? report->error : report.error();
        failure_count += error ? 1 : 0;
        if (error) result_.log += fmt::format("stores, round {}: a repair fails: {}\n", round_, error->message);
        if (!report || !report->has_more) break;
      }
    }
    fault_probability_ = probability;
  }

  /// Only the catalog records a removal at once, so after its loss the operator asks the tenant.
  void resolve_losses() {
    const LossReport losses = read_losses(catalog_.get_database(), 0, 100).value_or(LossReport());
    for (const LossReport::File& file : losses.files) {
      if (const FileHistory& history = files_[file.key.file_id];
          !history.was_taken_before_catalog_loss || !history.has_lost_store)
        add_violation(Promise::NoLoss, file.key.file_id + " is listed as lost");
      CatalogStore& store = *acquire_node()->store;
      std::ignore = store.get_guard().check_catalog();  // A fault lasts until a check succeeds.
      if (const Result<> result = store.resolve_publication(file.key, /*was_published=*/true); !result)
        add_violation(Promise::Drain, file.key.file_id + " cannot be resolved: " + result.error().message);
    }
  }

  void check_recovery() {
    run_maintenance();
    resolve_losses();
    for (const auto& [file_id, file] : std::map(files_)) {
      if (!file.receipt && file.publication.empty()) continue;
      // The satellite sends the file again, which checks its outcome.
      Result<> result;
      for (int count = 0; count == 0 || (count < 3 && !result); ++count) {
        GroundProcess& node = *acquire_node();
        result = check_stores(node).and_then([&] { return submit_file(*node.store, file_id, 1); });
      }
      if (!result) add_violation(Promise::Drain, file_id + " gets no answer: " + result.error().message);
    }
    run_maintenance();
    if (const Result<> result = check_files().and_then([&] { return check_backup(); }); !result)
      add_violation(Promise::NoLoss, result.error().message);
  }

  Result<> check_files() {
    StoreSet stores([&](const std::string& location) { return open_directory_blob_store(*observer_, location, {}); });
    ASSIGN_OR_RETURN(const CatalogReader reader, CatalogReader::open(catalog_.get_database(), stores));
    for (const auto& [file_id, file] : files_) {
      if (!file.receipt || !file.receipt->release) continue;
      const std::size_t copy_count = count_copies(*file.receipt);
      ASSIGN_OR_RETURN(const ListedRelease release, find_release(reader, {kTenant, file_id}));
      // A loss of the catalog can leave an object without a row (docs/known-issues.md).
      const bool keeps_copy = has_lost_transactions_ ? !release.copies.empty() : copy_count > 0;
      // No node can learn that the tenant has taken a file just before the loss of its store.
      if (file.is_taken && !file.has_lost_store && keeps_copy)
        add_violation(Promise::Drain, file_id + " is taken, but its copy remains");
      if (file.is_taken) continue;
      if (copy_count < 2)
        add_violation(Promise::NoLoss, fmt::format("{} has {} copies after the repair", file_id, copy_count));
      ASSIGN_OR_RETURN(const auto content, stores.open_release(release));
      RETURN_IF_ERROR(verify_content(*content, *file.receipt->release));
    }
    GroundProcess& node = *acquire_node();
    RETURN_IF_ERROR(check_stores(node));
    ASSIGN_OR_RETURN(const CopyReport report, node.store->repair_copies(get_time()));
    if (report.degraded_file_count == 0) return {};
    return make_error(ErrorCode::Corrupt, "{} files are reported as degraded", report.degraded_file_count);
  }

  /// The catalog must have the document and the row of each earlier round. It then gets and saves those of this one.
  Result<> check_backup() {
    GroundProcess& node = *acquire_node();
    ASSIGN_OR_RETURN(const auto counts,
                     node.database->read_rows({"SELECT COUNT(*), (SELECT COUNT(*) FROM entitlements) FROM documents"}));
    if (counts[0] != SqlRow{round_, round_})
      return make_error(ErrorCode::Corrupt, "the catalog's backup has lost a document or a row");
    RETURN_IF_ERROR(node.database->run_write(
        {{"INSERT INTO documents VALUES ($1, $2)", {fmt::format("commands/{}", round_), Bytes(1)}},
         {"INSERT INTO entitlements VALUES ($1, '', 0, '', 0)", {round_}}}));
    const auto call_store = [&](const StoreRow& row, const auto& call) {
      return call(*open_directory_blob_store(*node.file_system, row.location, {.seed = random_()}));
    };
    // The first pass can find that the earlier rows must be saved again.
    for (int pass = 0; pass < 2; ++pass) RETURN_IF_ERROR(save_operations(node.database, call_store, get_time()));
    return {};
  }

  RandomChoices random_;
  TrialResult& result_;
  SimulatedDisk disk_;
  const std::unique_ptr<FileSystem> observer_ = disk_.mount_observer();
  SimulatedCatalog catalog_;
  SimulatedDisk catalog_backup_{0};
  std::array<GroundProcess, kNodeCount> nodes_;
  std::vector<std::string> directories_;  // By store index.
  std::map<std::string, FileHistory> files_;
  std::set<std::string> ended_paths_;  // Of the publications that are taken or destroyed.
  TimePoint clock_time_;
  int round_ = 0;
  int directory_count_ = 0;
  double fault_probability_ = 0;  // For each operation.
  bool is_in_command_ = false;
  bool has_unreported_loss_ = false;
  bool has_lost_transactions_ = false;
  bool has_replaced_store_ = false;
};

}  // namespace

void run_store_trial(std::uint64_t seed, TrialResult& result) { StoreTrial(derive_seed(seed, 41), result).run_trial(); }

}  // namespace crossflow
