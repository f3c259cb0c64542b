#include "node/ground/store_supervisor.hpp"

#include <utility>

#include "ground/ledger/release_protocol/product_cancellation.hpp"

namespace crossflow {
namespace {

/// The heads of other running ground nodes advance all the time, so deliveries do not wait for their check.
bool is_routine_progress(const KnownStores& previous, const KnownStores& current, NodeId node) {
  for (const auto& [identity, heads] : subtract_known_stores(current, previous)) {
    if (!previous.contains(identity)) return false;
    for (const auto& [chain, number] : heads) {
      if (chain.node == node || !previous.at(identity).contains(chain)) return false;
    }
  }
  return true;
}

/// Runs `work` under the monitor's deadline, and passes its result or the timeout to `callback`.
void submit_monitored_call(StoreMonitor& monitor, std::size_t store_index, TimePoint now, auto work, auto callback) {
  monitor.submit_call(
      store_index, now, std::move(work), [callback](auto result, TimePoint /*now*/) { callback(std::move(result)); },
      [callback](const Error& error, TimePoint /*now*/) { callback(tl::make_unexpected(error)); });
}

const char* get_advice(const Error& fault) {
  return fault.code != ErrorCode::Conflict ? ""
                                           : ". Mount or repair the fleet's store, or correct store.locations; to "
                                             "continue with this one instead, run 'crossflow store adopt'";
}

}  // namespace

StoreSupervisor::StoreSupervisor(const GroundStores& stores, NodeId node, StoreCheckpointReplica& checkpoints,
                                 TimePoint now, WallTime wall_time, const Credentials* credentials)
    : node_(node), checkpoints_(checkpoints), poll_time_(now) {
  if (stores.catalog) {
    auto store = std::make_unique<CatalogStore>(*stores.catalog, stores.settings, node);
    catalog_ = store.get();
    database_ = stores.catalog->database;
    combined_store_ = std::move(store);
    CatalogGuard& guard = catalog_->get_guard();
    checks_.push_back({"the catalog", 0, [&guard] { return guard.check_catalog(); }, now});
    for (std::size_t index = 0; index < stores.catalog->locations.size(); ++index) {
      checks_.push_back({stores.catalog->locations[index].store->get_location(), 0,
                         [&guard, index] { return guard.check_store(index); }, now});
    }
  } else {
    std::vector<std::unique_ptr<DeliveryStore>> owned_stores;
    for (const StoreLocation& location : stores.locations) {
      auto store = std::make_unique<GuardedStore>(location, StorePosition{stores_.size(), stores.locations.size()},
                                                  stores.settings, node, credentials, stores.locations);
      checks_.push_back({location.name, stores_.size(), std::bind_front(&GuardedStore::check_store, store.get()), now});
      stores_.push_back({store.get()});
      owned_stores.push_back(std::move(store));
    }
    combined_store_ = combine_stores(std::move(owned_stores));
  }
  pass_known_stores(wall_time);  // Another thread can open a store before the first poll.
}

void StoreSupervisor::allow_announcements() {
  if (std::exchange(may_announce_, true)) return;
  catalog_version_.reset();
  for (SupervisedStore& supervised : stores_) supervised.version.reset();
}

void StoreSupervisor::pass_known_stores(WallTime wall_time) {
  if (passed_version_ == checkpoints_.get_version()) return;
  const bool is_urgent = passed_version_ < checkpoints_.get_session_start_version() ||
                         !is_routine_progress(passed_stores_, checkpoints_.get_stores(), node_);
  passed_stores_ = checkpoints_.get_stores();
  passed_version_ = checkpoints_.get_version();
  set_known_stores(is_urgent, wall_time);
}

void StoreSupervisor::set_known_stores(bool is_urgent, WallTime wall_time) {
  if (catalog_ != nullptr) catalog_->get_guard().set_known_stores(passed_stores_, is_urgent, wall_time);
  for (const SupervisedStore& supervised : stores_)
    supervised.store->set_known_stores(passed_stores_, is_urgent, wall_time);
}

void StoreSupervisor::announce_stores(const KnownStores& announcement) {
  if (merge_known_stores(passed_stores_, announcement)) checkpoints_.merge_stores(announcement);
}

void StoreSupervisor::poll(TimePoint now, WallTime wall_time) {
  poll_time_ = now;
  pass_known_stores(wall_time);
  if (get_wake_time().value_or(TimePoint::max()) <= now) set_known_stores(/*is_urgent=*/false, wall_time);
  for (PeriodicCheck& check : checks_) {
    if (check.due_time.value_or(TimePoint::max()) <= now) start_check(check, now);
  }
  if (catalog_ != nullptr) poll_catalog();
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    SupervisedStore& supervised = stores_[index];
    if (may_announce_) supervised.store->record_link();
    const std::uint64_t version = supervised.store->get_version();
    if (std::exchange(supervised.version, version) == version) continue;
    const StoreCondition condition = supervised.store->get_condition();
    monitor_->set_closed(index, condition.fault && !condition.identity);
    if (may_announce_) announce_stores(supervised.store->get_announcement());
  }
  pass_known_stores(wall_time);
}

void StoreSupervisor::poll_catalog() {
  const CatalogGuard& guard = catalog_->get_guard();
  const std::uint64_t version = guard.get_version();
  if (std::exchange(catalog_version_, version) == version) return;
  monitor_->set_closed(0, guard.is_closed());
  monitor_->set_partial_failure(guard.has_store_fault(), poll_time_);
  if (may_announce_) announce_stores(guard.get_announcement());
}

void StoreSupervisor::start_check(PeriodicCheck& check, TimePoint now) {
  check.due_time.reset();
  const auto finish_check = [this, &check](const Result<>& result, TimePoint finish_time) {
    if (!result)
      monitor_->record_error({result.error().code, fmt::format("{}: {}", check.name, result.error().message)});
    check.due_time = finish_time + (result ? kCheckInterval : kRetryInterval);
    if (catalog_ == nullptr) stores_[check.store_index].version.reset();
  };
  monitor_->submit_call(check.store_index, now, check.run_check, finish_check,
                        [finish_check](const Error& error, TimePoint timeout_time) {
                          finish_check(tl::make_unexpected(error), timeout_time);
                        });
}

OptionalTime StoreSupervisor::get_wake_time() const {
  OptionalTime wake_time;
  for (const PeriodicCheck& check : checks_) wake_time = get_earliest(wake_time, check.due_time);
  return wake_time;
}

void StoreSupervisor::adopt_stores(std::optional<std::size_t> index, bool may_create, AdoptionCallback callback) {
  if (const std::size_t count = combined_store_->get_content_store_count(); index >= count)
    return callback(make_error(ErrorCode::InvalidArgument, "index is {}, expected less than {}", *index, count));
  if (!may_announce_) {
    return callback(make_error(ErrorCode::Unavailable,
                               "the node has had no link since its start, so it may not know the fleet's store"));
  }
  if (catalog_ != nullptr) {
    return submit_monitored_call(
        *monitor_, 0, poll_time_, [=, this] { return catalog_->get_guard().adopt_stores(index, may_create); },
        std::move(callback));
  }
  const auto selected = index ? std::span(stores_).subspan(*index, 1) : std::span(stores_);
  submit_monitored_call(
      *monitor_, index.value_or(0), poll_time_,
      [selected, may_create]() -> Result<std::vector<std::string>> {
        std::vector<std::string> locations;
        for (const SupervisedStore& supervised : selected) {
          const std::string& name = supervised.store->get_name();
          const Result<bool> is_adopted = supervised.store->adopt_store(may_create);
          if (!is_adopted) return make_error(is_adopted.error().code, "store {}: {}", name, is_adopted.error().message);
          if (*is_adopted) locations.push_back(name);
        }
        return locations;
      },
      std::move(callback));
}

void StoreSupervisor::skip_failed_stores(AdoptionCallback callback) {
  if (catalog_ == nullptr) return callback(make_error(ErrorCode::InvalidArgument, "the stores have no catalog"));
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(
      *monitor_, 0, poll_time_, [this] { return catalog_->get_guard().skip_failed_stores(); }, std::move(callback));
}

void StoreSupervisor::resolve_publication(const FileKey& key, bool was_published,
                                          std::function<void(Result<>)> callback) {
  const std::size_t index = combined_store_->get_store_index(key);
  DeliveryStore* const store = &combined_store_->get_store(index);
  submit_monitored_call(
      *monitor_, index, poll_time_, [=] { return store->resolve_publication(key, was_published); },
      std::move(callback));
}

Result<> StoreSupervisor::check_fleet_knowledge() const {
  if (may_announce_ || !passed_stores_.empty()) return {};
  return make_error(ErrorCode::Unavailable, "the node has never had a link, so it may not know the fleet's store");
}

void StoreSupervisor::cancel_file(const FileKey& key, std::function<void(Result<LedgerRecord>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(
      *monitor_, combined_store_->get_store_index(key), poll_time_,
      [this, key] { return combined_store_->cancel_file({key}); }, std::move(callback));
}

void StoreSupervisor::cancel_product(const FileKey& product, std::function<void(Result<>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(result);
  submit_monitored_call(
      *monitor_, combined_store_->get_store_index(product), poll_time_,
      [this, product] {
        return catalog_ != nullptr ? catalog_->cancel_product(product)
                                   : crossflow::cancel_product(*combined_store_, product);
      },
      std::move(callback));
}

CatalogReport StoreSupervisor::get_catalog_report() const {
  if (catalog_ == nullptr) return {};
  CatalogReport report = catalog_->get_guard().get_report();
  if (!report.fault) report.fault = monitor_->find_fault(0, poll_time_);
  return report;
}

std::vector<StoreReport> StoreSupervisor::get_reports() const {
  std::vector<StoreReport> reports;
  const CatalogReport catalog = get_catalog_report();
  for (const CatalogReport::Store& store : catalog.stores)
    reports.push_back(
        {store.location,
         {store.identity,
          catalog.fault && !(store.fault && store.fault->code == ErrorCode::Conflict) ? catalog.fault : store.fault},
         store.unresolved_files});
  for (const SupervisedStore& supervised : stores_) {
    StoreCondition condition = supervised.store->get_condition();
    if (!condition.fault) condition.fault = monitor_->find_fault(reports.size(), poll_time_);
    reports.push_back({supervised.store->get_name(), std::move(condition), supervised.store->list_unresolved_files()});
  }
  return reports;
}

void StoreSupervisor::add_faults(std::vector<ComponentFault>& faults) const {
  const std::vector<StoreReport> reports = get_reports();
  const std::optional<Error> catalog_fault = get_catalog_report().fault;
  if (catalog_fault) faults.push_back({"store", catalog_fault->message + get_advice(*catalog_fault)});
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const std::string suffix = reports.size() == 1 ? "" : fmt::format(" {}", index);
    if (const std::vector<FileKey>& keys = reports[index].unresolved_files; !keys.empty()) {
      faults.push_back({"publication" + suffix,
                        fmt::format("{} cannot tell whether {}/{} and {} other files reached their tenants. List them "
                                    "with 'crossflow store show', and answer with 'crossflow store resolve'",
                                    reports[index].location, keys[0].tenant, keys[0].file_id, keys.size() - 1)});
    }
    const std::optional<Error>& fault = reports[index].condition.fault;
    if (!fault || catalog_fault) continue;
    faults.push_back(
        {"store" + suffix, fmt::format("{}: {}{}", reports[index].location, fault->message, get_advice(*fault))});
  }
}

}  // namespace crossflow
