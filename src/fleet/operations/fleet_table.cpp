#include "fleet/operations/fleet_table.hpp"

#include "base/core/executor.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/operations/operations.pb.h"

namespace crossflow {
namespace {

constexpr const char* kFileName = "/telemetry.1";  // A StoredTelemetry. The suffix is the format version.
constexpr Duration kStoreInterval = 60s;
/// Applies to a new node or journal ID, without which no command can be signed.
constexpr Duration kUrgentStoreInterval = 1s;
constexpr Duration kMinStaleTimeout = 15s;
/// A report that follows sooner is a second copy, from another relaying ground node.
constexpr Duration kMinReportInterval = 1s;
/// An older list of transfers does not replace a search.
constexpr Duration kMaxListAge = 5s;
/// After the first answer, in case that another satellite has the same file ID.
constexpr Duration kFurtherAnswerTimeout = 100ms;
/// A link that fails loses a search or its answer. This exceeds the usual round trip across the mesh.
constexpr Duration kSearchRepeatInterval = 400ms;
constexpr std::size_t kMaxSearchCount = 16;
constexpr std::size_t kMaxCountedTenantCount = 10'000;

std::uint32_t to_unix_seconds(const WallClock& clock, TimePoint time) {
  return time == TimePoint::min() ? 0 : static_cast<std::uint32_t>(clock.to_wall_time(time).time_since_epoch() / 1s);
}

}  // namespace

Bytes encode_fleet_table(const FleetSnapshot& snapshot, const WallClock& clock) {
  operations::StoredTelemetry stored;
  for (const NodeTelemetry& node : snapshot.nodes) {
    operations::StoredTelemetry::Node& entry = *stored.add_nodes();
    entry.set_name(node.name);
    entry.set_summary(node.summary->SerializeAsString());
    entry.set_summary_time_s(to_unix_seconds(clock, node.summary_time));
    entry.set_details(node.details->SerializeAsString());
    entry.set_details_time_s(to_unix_seconds(clock, node.details_time));
  }
  return encode_protobuf(stored);
}

FleetTable::FleetTable(OperationsEnvironment environment, const WallClock& wall_clock, TimePoint now)
    : environment_(std::move(environment)), wall_clock_(wall_clock), random_(environment_.seed) {
  environment_.router.add_endpoint(*this);
  // The nodes replace a missing or damaged table.
  if (const auto encoded = read_whole_file(environment_.file_system, environment_.state_directory + kFileName))
    add_stored_reports(*encoded, now);
  store_time_.reset();
}

void FleetTable::add_stored_reports(ByteView encoded, TimePoint now) {
  const auto stored = parse_protobuf<operations::StoredTelemetry>(encoded);
  if (!stored) return;
  // A clock that was set back must not make the stored reports newer than those to come, or hide that one is older
  // than another. Their ages are then only lower bounds, so they count as stale.
  const std::uint32_t now_s = to_unix_seconds(wall_clock_, now);
  std::uint32_t clock_step_s = 0;
  for (const operations::StoredTelemetry::Node& node : stored->nodes())
    clock_step_s = std::max(clock_step_s, node.summary_time_s() - std::min(node.summary_time_s(), now_s));
  const auto to_time = [&](std::uint32_t unix_seconds) {
    const std::chrono::seconds time(unix_seconds - std::min(unix_seconds, clock_step_s));
    return std::min(now, wall_clock_.to_time_point(WallTime(time)));
  };
  for (const operations::StoredTelemetry::Node& node : stored->nodes()) {
    if (entries_.contains(node.name())) continue;
    update_summary(node.name(), node.summary(), to_time(node.summary_time_s()), to_time(node.summary_time_s()));
    update_details(node.name(), node.details(), to_time(node.details_time_s()));
    if (const auto entry = entries_.find(node.name()); clock_step_s > 0 && entry != entries_.end())
      entry->second.telemetry.stale_time = TimePoint::min();
  }
}

void FleetTable::handle_message(const OperationsMessage& message, TimePoint now) {
  const std::string& name = message.route.node_name;
  if (message.topic == OperationsTopic::Summary)
    update_summary(name, message.payload, message.creation_time, now - message.receive_delay);
  if (message.topic == OperationsTopic::Details) update_details(name, message.payload, message.creation_time);
  if (message.topic == OperationsTopic::SearchAnswer) handle_search_answer(message, now);
}

FleetTable::Entry* FleetTable::find_or_add_entry(const std::string& name) {
  if (entries_.size() >= kMaxPlanNodeCount && !entries_.contains(name)) return nullptr;
  Entry& entry = entries_[name];
  entry.telemetry.name = name;
  return &entry;
}

void FleetTable::update_summary(const std::string& name, const std::string& payload, TimePoint creation_time,
                                TimePoint now) {
  auto summary = std::make_shared<telemetry::Summary>();
  if (!summary->ParseFromString(payload) || summary->role() > static_cast<std::uint32_t>(Role::Ground)) return;
  Entry* entry = find_or_add_entry(name);
  if (entry == nullptr || creation_time < entry->telemetry.summary_time) return;
  NodeTelemetry& node = entry->telemetry;
  const bool is_new = node.summary_time == TimePoint::min();
  const bool is_urgent = is_new || summary->journal_id() != node.summary->journal_id();
  store_time_ = get_earliest(store_time_, now + (is_urgent ? kUrgentStoreInterval : kStoreInterval));

  // One long interval is an outage, and two in a row are the rate that the path allows.
  const Duration interval = is_new ? Duration() : creation_time - node.summary_time;
  if (is_new || interval >= kMinReportInterval) {
    node.stale_time =
        now + std::max(kMinStaleTimeout, 3 * std::min(interval, std::exchange(entry->last_interval, interval)));
  }
  count_sent_bytes(*entry, *summary, is_new);
  node.summary = std::move(summary);
  node.summary_time = creation_time;
  if (!node.summary->has_details()) update_details(name, "", creation_time);
}

EntitlementSample FleetTable::sample_entitlements(TimePoint now) {
  EntitlementSample sample = entitlement_sampler_.sample_bytes(get_snapshot(now));
  for (GroupEntitlements& group : sample) {
    for (const auto& [name, byte_count] : std::exchange(group.bytes, {})) {
      TenantCounters* const counters = find_or_add_counters(name);
      if (counters == nullptr) continue;
      group.bytes[name] = byte_count;
      counters->entitled_bytes += byte_count;
    }
  }
  return sample;
}

TenantCounters* FleetTable::find_or_add_counters(const std::string& tenant) {
  if (!tenant_counters_.contains(tenant) &&
      (tenant_counters_.size() >= kMaxCountedTenantCount || !validate_tenant_name(tenant)))
    return nullptr;
  return &tenant_counters_[tenant];
}

void FleetTable::count_sent_bytes(Entry& entry, const telemetry::Summary& summary, bool is_first_report) {
  for (const telemetry::Summary::Tenant& tenant : summary.tenants()) {
    TenantCounters* const counters = tenant.sent_bytes() > 0 ? find_or_add_counters(tenant.name()) : nullptr;
    if (counters == nullptr) continue;
    const std::uint64_t previous_bytes = std::exchange(entry.sent_bytes[tenant.name()], tenant.sent_bytes());
    // A satellite's counter starts at 0 after a restart.
    if (!is_first_report)
      counters->sent_bytes += tenant.sent_bytes() - (tenant.sent_bytes() < previous_bytes ? 0 : previous_bytes);
  }
}

void FleetTable::update_details(const std::string& name, const std::string& payload, TimePoint creation_time) {
  auto details = std::make_shared<telemetry::Details>();
  Entry* entry = details->ParseFromString(payload) ? find_or_add_entry(name) : nullptr;
  if (entry == nullptr || creation_time < entry->telemetry.details_time) return;
  entry->telemetry.details = std::move(details);
  entry->telemetry.details_time = creation_time;
}

bool FleetTable::is_revoked(const NodeTelemetry& node) const {
  return environment_.credentials.is_revoked(node.summary->id()) && !(has_rotated_key_ && has_rotated_key_(node.name));
}

FleetSnapshot FleetTable::get_snapshot(TimePoint now) const {
  FleetSnapshot snapshot{.time = now, .tenant_counters = tenant_counters_};
  snapshot.nodes.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) {
    const NodeTelemetry& node = entry.telemetry;
    if (node.summary_time != TimePoint::min() && !is_revoked(node)) snapshot.nodes.push_back(node);
  }
  return snapshot;
}

void FleetTable::find_transfers(const FileKey& key, Duration timeout, SearchCallback callback, TimePoint now) {
  Search search{.end_time = now + timeout, .callback = std::move(callback)};
  for (const auto& [name, entry] : entries_) {
    telemetry::Details matching;
    for (const telemetry::TransferEntry& transfer : entry.telemetry.details->transfers()) {
      if (transfer.file_id() == key.file_id && (key.tenant.empty() || transfer.tenant() == key.tenant))
        *matching.add_transfers() = transfer;
    }
    if (matching.transfers().empty() || is_revoked(entry.telemetry)) continue;
    NodeTelemetry& match = search.matches.emplace(name, entry.telemetry).first->second;
    match.details = std::make_shared<telemetry::Details>(std::move(matching));
    if (now - match.details_time <= kMaxListAge) search.end_time = now;
  }
  start_search(key, std::move(search), now);
}

void FleetTable::search_transfers(const std::string& tenant, const std::string& text, Duration timeout,
                                  SearchCallback callback, TimePoint now) {
  start_search({tenant, text}, {.end_time = now + timeout, .callback = std::move(callback), .is_partial = true}, now);
}

void FleetTable::start_search(const FileKey& key, Search search, TimePoint now) {
  telemetry::Search request;
  request.set_is_partial(search.is_partial);
  request.set_id(random_());
  request.set_tenant(key.tenant);
  request.set_file_id(key.file_id);
  if (search.end_time > now) {
    if (searches_.size() >= kMaxSearchCount)
      return search.callback(make_error(ErrorCode::Unavailable, "{} searches are already running", kMaxSearchCount));
    search.request = request.SerializeAsString();
    send_search(search, now);
  }
  searches_.emplace(request.id(), std::move(search));
}

void FleetTable::send_search(Search& search, TimePoint now) {
  environment_.router.send_to_all(OperationsTopic::Search, search.request, now);
  // Every satellite may answer a partial search.
  if (!search.is_partial) search.repeat_time = now + kSearchRepeatInterval;
}

void FleetTable::handle_search_answer(const OperationsMessage& message, TimePoint now) {
  telemetry::SearchAnswer answer;
  if (!answer.ParseFromString(message.payload) || !searches_.contains(answer.id())) return;
  Search& search = searches_.at(answer.id());
  search.matches[message.route.node_name] = {.name = message.route.node_name,
                                             .details = std::make_shared<telemetry::Details>(answer.details()),
                                             .details_time = message.creation_time};
  if (!search.is_partial) search.end_time = std::min(search.end_time, now + kFurtherAnswerTimeout);
}

void FleetTable::poll(TimePoint now) {
  if (!is_storing_ && store_time_ && now >= *store_time_) store_table(now);
  std::erase_if(searches_, [&](const auto& entry) {
    const Search& search = entry.second;
    if (now < search.end_time) return false;
    FleetSnapshot snapshot{.time = now};
    for (const auto& [name, node] : search.matches) snapshot.nodes.push_back(node);
    search.callback(std::move(snapshot));
    return true;
  });
  for (auto& [id, search] : searches_) {
    if (search.repeat_time && now >= *search.repeat_time) send_search(search, now);
  }
}

OptionalTime FleetTable::get_wake_time() const {
  OptionalTime wake_time = is_storing_ ? std::nullopt : store_time_;
  for (const auto& [id, search] : searches_)
    wake_time = get_earliest(wake_time, get_earliest(search.repeat_time, search.end_time));
  return wake_time;
}

void FleetTable::store_table(TimePoint now) {
  store_time_.reset();
  is_storing_ = true;
  environment_.executor.submit_work(
      [this, snapshot = get_snapshot(now), clock = wall_clock_] {
        return replace_file(environment_.file_system, environment_.state_directory + kFileName,
                            encode_fleet_table(snapshot, clock));
      },
      [this](const Result<>& result, TimePoint /*now*/) {
        is_storing_ = false;
        if (!result) environment_.on_error(result.error());
      });
}

}  // namespace crossflow
