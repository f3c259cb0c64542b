#include "ground/service/address_exchange.hpp"

#include <algorithm>
#include <sstream>

namespace crossflow {
namespace {

/// Has a record for each node ID, whose text is the address and its expiry in Unix seconds.
const std::string kDirectory = "ground-addresses.1";  // The suffix is the format version.
constexpr Duration kReadInterval = 2s;
constexpr Duration kWriteInterval = 10min;
/// The record of a removed node is deleted after this time. A node with a wrong clock only causes further writes.
constexpr std::chrono::seconds kRecordLifetime = 1h;

using Addresses = std::map<NodeId, std::string>;

struct ExchangeRequest {
  NodeId id = 0;
  std::string address;
  bool renews_record = false;
  std::set<NodeId> connected_nodes;  ///< Their records are not read.
};

Result<> exchange_addresses(RecordStore& store, const ExchangeRequest& request, Addresses& addresses) {
  const auto get_key = [](NodeId id) { return fmt::format("{}/{}", kDirectory, id); };
  const std::int64_t now_s = WallTime::clock::now().time_since_epoch() / 1s;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, store.list_entries(kDirectory));
  if (request.renews_record || std::ranges::count(names, std::to_string(request.id)) == 0) {
    RETURN_IF_ERROR(
        store.replace_record(get_key(request.id), fmt::format("{} {}", request.address, now_s + kRecordLifetime / 1s)));
  }
  for (const std::string& name : names) {
    NodeId id = 0;
    if (!(std::istringstream(name) >> id) || id == request.id || request.connected_nodes.contains(id)) continue;
    ASSIGN_OR_RETURN(const std::optional<std::string> text, store.read_record(get_key(id)));
    std::string address;
    std::int64_t expiry_s = 0;
    if (std::istringstream(text.value_or("")) >> address >> expiry_s && expiry_s > now_s) {
      addresses[id] = address;
    } else {
      RETURN_IF_ERROR(store.remove_record(get_key(id)));
    }
  }
  return {};
}

}  // namespace

void AddressExchange::poll(const std::string& address, TimePoint now) {
  directory_.set_peer_address(address);
  if (!next_call_time_ || now < *next_call_time_) return;
  next_call_time_.reset();
  if (std::exchange(address_, address) != address) next_write_time_ = TimePoint::min();
  const ExchangeRequest request{id_, address, now >= next_write_time_, directory_.list_connected_nodes()};
  executor_.submit_work(
      [this, request] {
        Addresses addresses;
        return access_store_([&](RecordStore& store) { return exchange_addresses(store, request, addresses); })
            .map([&] { return std::move(addresses); });
      },
      // The store's monitor reports an error.
      [this, has_renewed = request.renews_record](const Result<Addresses>& addresses, TimePoint finish_time) {
        const bool is_starting = next_write_time_ == TimePoint::min();
        next_call_time_ = finish_time + (is_starting ? 0s : kReadInterval);
        if (!addresses) return;
        if (has_renewed) next_write_time_ = finish_time + kWriteInterval;
        for (const auto& [id, peer_address] : *addresses) directory_.add_address(id, peer_address, finish_time);
      });
}

}  // namespace crossflow
