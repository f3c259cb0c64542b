#include "node/ground/ground_directory.hpp"

#include <fmt/format.h>

#include <utility>

#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"

namespace crossflow {
namespace {

/// A node that restarts within this time is found again, even if its seeds are down.
constexpr Duration kRecordLifetime = 10min;
/// A station dials the other regions after this long without a session in its own.
constexpr Duration kRegionTimeout = 3s;
constexpr std::size_t kMaxRecordCount = 1024;
/// Outlasts the time for which the peers of a failed node still list it.
constexpr Duration kDialTimeout = 10s;

}  // namespace

void GroundDirectory::handle_report(PortIndex port, const backhaul::GroundReport& report) {
  std::map<NodeId, Record>& records = reported_records_[port] = {};
  for (const backhaul::GroundRecord& record : report.records()) {
    if (record.id() != ports_.get_identity().id) records[record.id()] = {record.address(), record.region()};
  }
}

void GroundDirectory::handle_report(PortIndex port, const backhaul::StationReport& report) {
  std::map<NodeId, std::string>& addresses = station_addresses_[port] = {};
  for (const backhaul::GroundRecord& record : report.peer_addresses()) {
    if (record.id() != ports_.get_identity().id) addresses[record.id()] = record.address();
  }
}

void GroundDirectory::write_records(backhaul::GroundReport& report) const {
  const auto add_record = [&](NodeId id, const std::string& address, const std::string& region) {
    if (address.empty()) return;
    backhaul::GroundRecord& record = *report.add_records();
    record.set_id(id);
    record.set_address(address);
    record.set_region(region);
  };
  add_record(ports_.get_identity().id, settings_.advertise, settings_.region);
  for (const auto& [port, records] : reported_records_) {
    const auto entry = records.find(ports_.get_status(port).peer->id);
    if (entry != records.end()) add_record(entry->first, entry->second.address, entry->second.region);
  }
}

void GroundDirectory::add_address(NodeId id, std::string address, TimePoint now) {
  if (records_.size() < kMaxRecordCount || records_.contains(id)) records_[id] = {std::move(address), "", now};
}

std::set<NodeId> GroundDirectory::list_connected_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [port, records] : reported_records_) nodes.insert(ports_.get_status(port).peer->id);
  return nodes;
}

GroundAddresses GroundDirectory::list_addresses(TimePoint now) {
  const std::set<NodeId> connected_nodes = list_connected_nodes();
  // A station's address is more recent than the catalog's.
  for (const auto& [port, addresses] : station_addresses_) {
    for (const auto& [id, address] : addresses) add_address(id, address, now);
  }
  std::set<NodeId> listed_nodes;
  for (const auto& [port, records] : reported_records_) {
    for (const auto& [id, record] : records) {
      listed_nodes.insert(id);
      if (records_.size() < kMaxRecordCount || records_.contains(id))
        records_[id] = {record.address, record.region, now};
    }
  }
  // A node without any session cannot tell whether its records are outdated.
  std::erase_if(records_, [&](const auto& entry) {
    return !connected_nodes.empty() && !connected_nodes.contains(entry.first) &&
           now > entry.second.report_time + kRecordLifetime;
  });

  const bool has_region = ports_.get_identity().role == Role::Station && !settings_.region.empty();
  const auto is_local = [&](const Record& record) { return !has_region || record.region == settings_.region; };
  const bool has_local_session = std::ranges::any_of(
      records_, [&](const auto& entry) { return is_local(entry.second) && connected_nodes.contains(entry.first); });
  if (has_local_session || (!local_session_time_ && !records_.empty())) local_session_time_ = now;
  const bool dials_all_regions = now > local_session_time_.value_or(now) + kRegionTimeout;

  GroundAddresses addresses;
  // Dialing the seeds at all times joins groups of nodes that have started apart.
  if (!has_region || !has_local_session) {
    for (const std::string& seed : settings_.seeds) addresses.try_emplace(seed);
  }
  const auto previous_start_times = std::exchange(dial_start_times_, {});
  list_time_ = now;
  for (const auto& [id, record] : records_) {
    if (!is_local(record) && !dials_all_regions) continue;
    std::optional<NodeId>& connected_node = addresses[record.address];
    if (connected_nodes.contains(id)) connected_node = id;
    if (connected_nodes.contains(id) || !listed_nodes.contains(id)) continue;
    const auto previous = previous_start_times.find(record.address);
    dial_start_times_[record.address] = previous == previous_start_times.end() ? now : previous->second;
  }
  return addresses;
}

void GroundDirectory::add_faults(std::vector<ComponentFault>& faults) const {
  for (const auto& [address, start_time] : dial_start_times_) {
    if (list_time_ < start_time + kDialTimeout) continue;
    faults.push_back({"ground address",
                      fmt::format("a running ground node does not answer at {:.255}; check its backhaul.advertise, "
                                  "the name's resolution and the firewalls",
                                  address)});
  }
}

}  // namespace crossflow
