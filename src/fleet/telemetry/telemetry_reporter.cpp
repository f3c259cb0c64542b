#include "fleet/telemetry/telemetry_reporter.hpp"

#include <cmath>

#include "api/common/node_report.hpp"
#include "base/core/arithmetic.hpp"
#include "fleet/telemetry/telemetry.pb.h"

namespace crossflow {
namespace {

// Together, these keep a summary below the size limit of a link's messages.
constexpr std::size_t kMaxLinkCount = 512;
constexpr std::size_t kMaxTenantListBytes = 16 << 10;
constexpr int kMaxFaultCount = 16;
constexpr std::size_t kMaxTextBytes = 400;

constexpr std::size_t kMinDetailsBytes = 2 << 10;
constexpr std::size_t kMaxDetailsBytes = 16 << 10;
/// Every satellite may answer a partial search.
constexpr std::size_t kMaxPartialAnswerBytes = 2 << 10;
constexpr std::size_t kMaxUnlistedTenantCount = 8;
constexpr Duration kSpoolTrendPeriod = 60s;
constexpr double kNearlyFullFraction = 0.9;

std::uint64_t to_integer(Rate rate) { return rate * 1s; }

ByteCount get_tenant_bytes(const SpoolUsage& usage, const std::string& tenant) {
  const auto entry = usage.tenant_bytes.find(tenant);
  return entry == usage.tenant_bytes.end() ? 0 : entry->second;
}

void add_transfers(std::span<const TransferReport> reports, std::size_t max_bytes, telemetry::Details& details) {
  std::size_t size = details.ByteSizeLong();
  for (const TransferReport& report : reports) {
    if (size >= max_bytes) return;
    const TransferStatus& status = report.status;
    telemetry::TransferEntry& entry = *details.add_transfers();
    entry.set_tenant(status.key.tenant);
    entry.set_file_id(status.key.file_id);
    entry.set_product(status.product.id);
    if (status.name != status.key.file_id) entry.set_name(status.name);
    entry.set_priority(std::string(to_string(status.priority)));
    entry.set_state(std::string(to_string(status.state)));
    entry.set_wait_reason(report.wait_reason);
    entry.set_size_bytes(status.size);
    entry.set_sent_bytes(status.sent_bytes);
    entry.set_confirmed_bytes(status.confirmed_bytes);
    entry.set_accepted_time_s(static_cast<std::uint32_t>(status.accepted_time.time_since_epoch() / 1s));
    if (status.deadline) entry.set_deadline_ms(status.deadline->time_since_epoch() / 1ms);
    entry.set_is_late(status.state == TransferState::Acknowledged && status.deadline &&
                      status.finished_time > status.deadline);
    entry.set_failure_reason(status.failure_reason.substr(0, kMaxTextBytes));
    size += entry.ByteSizeLong();
  }
}

/// Errors and finished transfers together get at most half of `max_bytes`.
telemetry::Details make_details(const NodeStatistics& node, const TelemetryInput& input, std::size_t max_bytes) {
  telemetry::Details details;
  for (const std::string& line : input.errors) {
    if (details.ByteSizeLong() < max_bytes / 4) details.add_errors(line.substr(0, kMaxTextBytes));
  }
  add_transfers(input.finished_transfers, details.ByteSizeLong() + max_bytes / 4, details);
  const int finished_count = details.transfers_size();
  add_transfers(input.open_transfers, max_bytes, details);
  const auto listed = std::span(input.open_transfers).first(details.transfers_size() - finished_count);
  const std::uint64_t listed_open_count =
      std::ranges::count_if(listed, [](const TransferReport& report) { return !is_final(report.status.state); });
  details.set_unlisted_count(subtract_saturating(node.sender.open_transfers, listed_open_count));
  // The spool also has an entry for a tenant whose files are empty.
  if (details.unlisted_count() > 0 && node.spool.tenant_bytes.size() <= kMaxUnlistedTenantCount) {
    for (const auto& [tenant, bytes] : node.spool.tenant_bytes) details.add_unlisted_tenants(tenant);
  }
  return details;
}

telemetry::Summary make_summary(const NodeReport& report, const TelemetryInput& input) {
  const NodeStatistics& node = report.node;
  telemetry::Summary summary;
  summary.set_id(report.identity.id);
  summary.set_role(static_cast<std::uint32_t>(report.identity.role));
  summary.set_version(input.version);
  summary.set_domain(input.domain.substr(0, kMaxTextBytes));
  summary.set_journal_id(input.journal_id);
  summary.set_command_sequence(input.command_sequence);
  summary.set_wall_time_s(static_cast<std::uint32_t>(input.wall_time.time_since_epoch() / 1s));
  summary.set_uptime_s(report.process.uptime / 1s);
  if (node.hop_distance) summary.set_hop_distance(*node.hop_distance);
  summary.set_spool_capacity_bytes(node.spool.capacity_bytes);
  summary.set_spool_used_bytes(node.spool.used_bytes);
  summary.set_open_transfers(node.sender.open_transfers);
  summary.set_undeliverable_transfers(node.sender.undeliverable_transfers);
  summary.set_timed_steps(report.loop.timed_steps);
  summary.set_late_steps(report.loop.late_steps);
  summary.set_policy_version(node.fleet.policy_version);
  summary.set_plan_version(node.fleet.plan_version);
  summary.set_revocations(node.fleet.revocation_count);
  summary.set_stream_key(static_cast<std::uint32_t>(node.fleet.stream_key));
  summary.set_authority_step(static_cast<std::uint32_t>(node.fleet.authority.step));
  if (node.fleet.authority.step != AuthorityStep::Original) summary.set_authority_id(node.fleet.authority.newest_id);
  summary.set_failed_files(node.sender.failed_files);
  summary.set_conflicting_files(node.sender.conflicting_files);
  summary.set_refused_files(report.intake.refused_files);
  summary.set_watch_rejected_entries(report.intake.watch_rejected_entries);
  summary.set_watch_blocked_entries(report.intake.watch_blocked_entries);
  summary.set_is_store_down(node.receiver.is_store_down);
  for (const ComponentFault& fault : node.faults) {
    if (summary.faults_size() == kMaxFaultCount) break;
    telemetry::Summary::Fault& entry = *summary.add_faults();
    entry.set_component(fault.component);
    entry.set_message(fault.message.substr(0, kMaxTextBytes));
  }
  return summary;
}

}  // namespace

void TelemetryReporter::send_report(const NodeReport& report, const TelemetryInput& input, TimePoint now) {
  const std::size_t max_details_bytes =
      std::clamp<std::size_t>(router_.get_periodic_rate() * kInterval / 2, kMinDetailsBytes, kMaxDetailsBytes);
  std::string details = make_details(report.node, input, max_details_bytes).SerializeAsString();
  telemetry::Summary summary = make_summary(report, input);
  summary.set_has_details(!details.empty());
  add_links(report, summary, now);
  add_tenants(report, summary, now);
  add_time_until_full(report.node.spool, summary, now);
  report_time_ = now;
  router_.send_periodic(OperationsTopic::Summary, summary.SerializeAsString(), now);
  if (!details.empty()) router_.send_periodic(OperationsTopic::Details, std::move(details), now);
}

void TelemetryReporter::add_links(const NodeReport& report, telemetry::Summary& summary, TimePoint now) {
  link_bytes_.resize(std::min(report.node.ports.size(), kMaxLinkCount));
  for (std::size_t port = 0; port < link_bytes_.size(); ++port) {
    const LinkStatus& status = report.node.ports[port].status;
    const LinkCounters& counters = report.node.ports[port].counters;
    telemetry::Summary::Link& link = *summary.add_links();
    link.set_send_rate(update_rate(link_bytes_[port], counters.sent_bytes, now));
    link.set_sent_packets(counters.sent_packets);
    link.set_lost_packets(counters.lost_packets);
    link.set_handshakes_failed(counters.handshakes_failed);
    link.set_mtu_mismatches(counters.mtu_mismatches);
    if (report.identity.role == Role::Station)
      summary.set_downlink_bytes(summary.downlink_bytes() +
                                 (counters.received_data_packets > 0 ? counters.received_bytes : 0));
    if (!status.peer) continue;
    link.set_peer_id(status.peer->id);
    link.set_is_usable(status.is_usable);
    link.set_capacity(to_integer(status.capacity));
    link.set_loss_per_mille(static_cast<std::uint32_t>(std::lround(1000 * status.loss)));
    link.set_round_trip_us(static_cast<std::uint32_t>(status.round_trip / 1us));
  }
}

void TelemetryReporter::add_tenants(const NodeReport& report, telemetry::Summary& summary, TimePoint now) {
  std::map<std::string, telemetry::Summary::Tenant> tenants;
  for (const auto& [tenant, bytes] : report.node.spool.tenant_bytes) tenants[tenant].set_spool_bytes(bytes);
  for (const auto& [tenant, limit] : report.node.spool.tenant_limits) {
    telemetry::Summary::Tenant& entry = tenants[tenant];
    if (limit.is_refusing || entry.spool_bytes() >= kNearlyFullFraction * limit.max_bytes)
      entry.set_spool_limit_bytes(limit.max_bytes);
    entry.set_is_refused(limit.is_refusing);
  }
  for (const FlowStatistics& flow : report.node.flows) {
    telemetry::Summary::Tenant& entry = tenants[flow.tenant];
    entry.set_unsent_bytes(flow.unsent_bytes);
    entry.set_share(to_integer(flow.share));
    entry.set_tenant_share(to_integer(flow.tenant_share));
    entry.set_sent_bytes(flow.sent_bytes);
    entry.set_send_rate(update_rate(tenant_bytes_[flow.tenant], flow.sent_bytes, now));
  }
  std::size_t size = 0;
  for (auto& [name, entry] : tenants) {
    if (entry.spool_bytes() == 0 && entry.unsent_bytes() == 0 && entry.send_rate() == 0 && !entry.is_refused())
      continue;
    entry.set_name(name);
    size += entry.ByteSizeLong();
    if (size <= kMaxTenantListBytes) *summary.add_tenants() = std::move(entry);
  }
}

void TelemetryReporter::add_time_until_full(const SpoolUsage& usage, telemetry::Summary& summary, TimePoint now) {
  SpoolSample& sample = spool_samples_.emplace_back(SpoolSample{now});
  sample.free_bytes[""] = subtract_saturating(usage.capacity_bytes, usage.used_bytes);
  for (const auto& [tenant, limit] : usage.tenant_limits) {
    sample.free_bytes[tenant] = subtract_saturating(limit.max_bytes, get_tenant_bytes(usage, tenant));
    if (limit.is_refusing || sample.free_bytes[tenant] == 0) summary.set_seconds_until_full(0);
  }
  while (now - spool_samples_.front().time > kSpoolTrendPeriod) spool_samples_.pop_front();
  const SpoolSample& first = spool_samples_.front();
  if (now <= first.time) return;
  for (const auto& [tenant, free_bytes] : sample.free_bytes) {
    // A tenant that the first sample lacks had no data then.
    const auto first_entry = first.free_bytes.find(tenant);
    const ByteCount lost_bytes = first_entry == first.free_bytes.end()
                                     ? get_tenant_bytes(usage, tenant)
                                     : subtract_saturating(first_entry->second, free_bytes);
    if (lost_bytes == 0) continue;
    // The first two reports can be only milliseconds apart, which would turn one file into an enormous rate.
    const Rate growth = Rate::from_bytes_and_duration(lost_bytes, std::max(now - first.time, kInterval));
    const std::uint64_t seconds = free_bytes / growth / 1s;
    if (!summary.has_seconds_until_full() || seconds < summary.seconds_until_full())
      summary.set_seconds_until_full(seconds);
  }
}

std::uint64_t TelemetryReporter::update_rate(ByteCount& previous_bytes, ByteCount bytes, TimePoint now) const {
  const ByteCount increase = subtract_saturating(bytes, std::exchange(previous_bytes, bytes));
  if (!report_time_ || now <= *report_time_) return 0;
  return to_integer(Rate::from_bytes_and_duration(increase, now - *report_time_));
}

SearchResponder::SearchResponder(OperationsRouter& router, Finder find_transfers)
    : router_(router), find_transfers_(std::move(find_transfers)) {
  router_.add_endpoint(*this);
}

void SearchResponder::handle_message(const OperationsMessage& message, TimePoint now) {
  telemetry::Search search;
  if (message.topic != OperationsTopic::Search || !search.ParseFromString(message.payload)) return;
  const std::vector<TransferReport> reports =
      find_transfers_({search.tenant(), search.file_id()}, search.is_partial(), now);
  if (reports.empty()) return;
  telemetry::SearchAnswer answer;
  answer.set_id(search.id());
  telemetry::Details& details = *answer.mutable_details();
  add_transfers(reports, search.is_partial() ? kMaxPartialAnswerBytes : kMaxDetailsBytes, details);
  details.set_unlisted_count(reports.size() - details.transfers_size());
  router_.send_to_ground(OperationsTopic::SearchAnswer, answer.SerializeAsString(), now);
}

}  // namespace crossflow
