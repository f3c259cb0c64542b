#include "node/ground/store_supervisor.hpp"

#include <utility>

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
void submit_monitored_call(StoreMonitor& monitor, TimePoint now, auto work, auto callback) {
  monitor.submit_call(
      now, std::move(work), [callback](auto result, TimePoint /*now*/) { callback(std::move(result)); },
      [callback](const Error& error, TimePoint /*now*/) { callback(tl::make_unexpected(error)); });
}

const char* get_advice(const Error& fault) {
  return fault.code != ErrorCode::Conflict ? ""
                                           : ". Mount or repair the fleet's store, or correct store.locations; to "
                                             "continue with this one instead, run 'crossflow store adopt'";
}

}  // namespace

StoreSupervisor::StoreSupervisor(const GroundStores& stores, NodeId node, StoreCheckpointReplica& checkpoints,
                                 TimePoint now, WallTime wall_time)
    : node_(node),
      checkpoints_(checkpoints),
      database_(stores.catalog.database),
      store_(stores.catalog, stores.settings, node),
      poll_time_(now) {
  checks_.push_back({"the catalog", [this] { return guard_.check_catalog(); }, now});
  add_store_checks(now);
  pass_known_stores(wall_time);  // Another thread can open a store before the first poll.
}

void StoreSupervisor::add_store_checks(TimePoint now) {
  const std::size_t count = guard_.get_locations().size();
  if (count <= store_checks_.size()) return;
  const auto has_period = [](const PeriodicCheck& check) { return check.period.has_value(); };
  for (std::size_t index = 0; index < count; ++index) {
    const std::string name = guard_.get_locations()[index].store->get_location();
    if (index == store_checks_.size()) {
      checks_.push_back({name, [this, index] { return guard_.check_store(index); }, now});
      store_checks_.push_back(&checks_.back());
    }
    if (!guard_.has_shared_checks(index) || store_checks_[index]->period) continue;
    if (std::ranges::none_of(checks_, has_period)) {
      checks_.push_back(
          {"the catalog", [this] { return guard_.read_shared_checks(); }, now, {}, SharedChecks::kReadInterval});
    }
    store_checks_[index]->period = SharedChecks::kRepetitionInterval;
    store_checks_[index]->get_deferral = [this, index] { return guard_.get_check_deferral(index); };
    checks_.push_back({name, [this, index] { return guard_.flush_session(index); }, now,
                       [this, index] { return guard_.needs_flush(index) ? Duration() : kCheckInterval; }});
  }
}

void StoreSupervisor::allow_announcements() {
  if (!std::exchange(may_announce_, true)) catalog_version_.reset();
}

void StoreSupervisor::pass_known_stores(WallTime wall_time) {
  if (passed_version_ == checkpoints_.get_version()) return;
  const bool is_urgent = passed_version_ < checkpoints_.get_session_start_version() ||
                         !is_routine_progress(passed_stores_, checkpoints_.get_stores(), node_);
  passed_stores_ = checkpoints_.get_stores();
  passed_version_ = checkpoints_.get_version();
  guard_.set_known_stores(passed_stores_, is_urgent, wall_time);
}

void StoreSupervisor::poll(TimePoint now, WallTime wall_time) {
  poll_time_ = now;
  add_store_checks(now);
  pass_known_stores(wall_time);
  if (get_wake_time().value_or(TimePoint::max()) <= now)
    guard_.set_known_stores(passed_stores_, /*is_urgent=*/false, wall_time);
  for (PeriodicCheck& check : checks_) {
    if (check.due_time.value_or(TimePoint::max()) <= now) start_check(check, now);
  }
  poll_catalog();
  if (!copy_counts_.empty() && repair_time_.value_or(TimePoint::max()) <= now) start_repair(now, wall_time);
  pass_known_stores(wall_time);
}

void StoreSupervisor::poll_catalog() {
  const std::uint64_t version = guard_.get_version();
  if (std::exchange(catalog_version_, version) == version) return;
  monitor_->set_closed(guard_.is_closed());
  const CatalogReport report = guard_.get_report();
  if (!report.fault) copy_counts_ = report.copy_counts;
  const auto is_open = [](const StoreReport& store) { return store.identity.has_value(); };
  if (report.fault || copy_counts_.empty())
    has_copy_report_ = !report.fault && std::ranges::any_of(report.stores, is_open);
  monitor_->set_failed_store_count(
      std::ranges::count_if(report.stores, [](const StoreReport& store) { return store.fault.has_value(); }),
      poll_time_);
  if (!may_announce_) return;
  const KnownStores announcement = guard_.get_announcement();
  if (merge_known_stores(passed_stores_, announcement)) checkpoints_.merge_stores(announcement);
}

void StoreSupervisor::start_check(PeriodicCheck& check, TimePoint now) {
  if (const Duration deferral = check.get_deferral ? check.get_deferral() : Duration(); deferral > Duration()) {
    check.due_time = now + deferral;
    return;
  }
  check.due_time.reset();
  const auto finish_check = [this, &check, now](const Result<>& result, TimePoint finish_time) {
    if (!result)
      monitor_->record_error({result.error().code, fmt::format("{}: {}", check.name, result.error().message)});
    check.due_time = finish_time + (result ? kCheckInterval : kRetryInterval);
    if (result && check.period) check.due_time = std::max(now + *check.period, finish_time);
  };
  monitor_->submit_call(now, check.run_check, finish_check, [finish_check](const Error& error, TimePoint timeout_time) {
    finish_check(tl::make_unexpected(error), timeout_time);
  });
}

void StoreSupervisor::start_repair(TimePoint now, WallTime wall_time) {
  repair_time_.reset();
  const auto finish_repair = [this](const Result<CopyReport>& report, TimePoint finish_time) {
    has_copy_report_ |= report.has_value();
    copy_report_ = report ? *report : CopyReport{copy_report_.degraded_file_count, report.error()};
    repair_time_ = finish_time + (copy_report_.has_more ? 0s : kCheckInterval);
  };
  monitor_->submit_call(
      now, [this, wall_time] { return store_.repair_copies(wall_time); }, finish_repair,
      [finish_repair](const Error& error, TimePoint timeout_time) {
        finish_repair(tl::make_unexpected(error), timeout_time);
      });
}

OptionalTime StoreSupervisor::get_wake_time() const {
  OptionalTime wake_time = copy_counts_.empty() ? std::nullopt : repair_time_;
  for (const PeriodicCheck& check : checks_) wake_time = get_earliest(wake_time, check.due_time);
  return wake_time;
}

void StoreSupervisor::adopt_stores(std::optional<std::size_t> index, bool may_create, AdoptionCallback callback,
                                   std::optional<std::size_t> lost_index) {
  if (const std::size_t count = store_.get_content_store_count(); index >= count)
    return callback(make_error(ErrorCode::InvalidArgument, "index is {}, expected less than {}", *index, count));
  if (!may_announce_) {
    return callback(make_error(ErrorCode::Unavailable,
                               "the node has had no link since its start, so it may not know the fleet's store"));
  }
  submit_monitored_call(
      *monitor_, poll_time_, [=, this] { return guard_.adopt_stores(index, may_create, lost_index); },
      std::move(callback));
}

void StoreSupervisor::skip_failed_stores(AdoptionCallback callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(*monitor_, poll_time_, [this] { return guard_.skip_failed_stores(); }, std::move(callback));
}

void StoreSupervisor::add_store(const std::string& location, std::function<void(Result<std::size_t>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(*monitor_, poll_time_, [=, this] { return guard_.add_store(location); }, std::move(callback));
}

void StoreSupervisor::retire_store(std::size_t index, bool is_lost, std::function<void(Result<Retirement>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(
      *monitor_, poll_time_, [=, this] { return guard_.retire_store(index, is_lost); }, std::move(callback));
}

void StoreSupervisor::set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count,
                                     std::function<void(Result<>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(result);
  submit_monitored_call(
      *monitor_, poll_time_, [=, this] { return guard_.set_copy_count(tenant, count); }, std::move(callback));
}

void StoreSupervisor::resolve_publication(const FileKey& key, bool was_published,
                                          std::function<void(Result<>)> callback) {
  submit_monitored_call(
      *monitor_, poll_time_, [=, this] { return store_.resolve_publication(key, was_published); }, std::move(callback));
}

Result<> StoreSupervisor::check_fleet_knowledge() const {
  if (may_announce_ || !passed_stores_.empty()) return {};
  return make_error(ErrorCode::Unavailable, "the node has never had a link, so it may not know the fleet's store");
}

void StoreSupervisor::cancel_file(const FileKey& key, std::function<void(Result<LedgerRecord>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(tl::make_unexpected(result.error()));
  submit_monitored_call(*monitor_, poll_time_, [this, key] { return store_.cancel_file({key}); }, std::move(callback));
}

void StoreSupervisor::cancel_product(const FileKey& product, std::function<void(Result<>)> callback) {
  if (const Result<> result = check_fleet_knowledge(); !result) return callback(result);
  submit_monitored_call(
      *monitor_, poll_time_, [this, product] { return store_.cancel_product(product); }, std::move(callback));
}

CatalogReport StoreSupervisor::get_catalog_report() const {
  CatalogReport report = guard_.get_report();
  if (!report.fault) report.fault = monitor_->find_fault(poll_time_);
  return report;
}

std::vector<StoreReport> StoreSupervisor::get_reports() const {
  CatalogReport catalog = get_catalog_report();
  for (StoreReport& store : catalog.stores) {
    if (catalog.fault && !(store.fault && store.fault->code == ErrorCode::Conflict)) store.fault = catalog.fault;
  }
  return std::move(catalog.stores);
}

void StoreSupervisor::add_copy_fault(std::span<const StoreReport> reports, std::vector<ComponentFault>& faults) const {
  const auto is_working = [](const StoreReport& store) { return store.use == StoreUse::Active && !store.fault; };
  if (const auto count = std::ranges::count_if(reports, is_working); count < 2 && needs_second_store(copy_counts_)) {
    faults.push_back({"copies", fmt::format("files that need two copies are not acknowledged, because {} of the stores "
                                            "can take files. Repair a store, or run 'crossflow store add' or "
                                            "'crossflow store copies 1'",
                                            count)});
  } else if (copy_report_.degraded_file_count > 0 && copy_report_.error) {
    faults.push_back({"copies", fmt::format("{} files lack a copy: {}", copy_report_.degraded_file_count,
                                            copy_report_.error->message)});
  }
}

void StoreSupervisor::add_faults(std::vector<ComponentFault>& faults) const {
  const std::vector<StoreReport> reports = get_reports();
  add_copy_fault(guard_.get_report().stores, faults);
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
    const std::optional<Error>& fault = reports[index].fault;
    if (!fault || catalog_fault) continue;
    faults.push_back(
        {"store" + suffix, fmt::format("{}: {}{}", reports[index].location, fault->message, get_advice(*fault))});
  }
}

}  // namespace crossflow
