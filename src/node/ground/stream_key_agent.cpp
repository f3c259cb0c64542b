#include "node/ground/stream_key_agent.hpp"

#include "base/crypto/credentials.hpp"
#include "base/crypto/installation_key.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_settings.hpp"
#include "node/ground/store_supervisor.hpp"
#include "node/ground/stream_key_store.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {
namespace {

/// A new ground node waits this long for its keys.
constexpr Duration kRefreshInterval = 2s;
static_assert(2 * kRefreshInterval < StreamKeyStore::kCopyTimeout);
/// Applies for kRefreshInterval after a change, because ground nodes often start together.
constexpr Duration kFastRefreshInterval = 200ms;
/// Outlasts the exchange of keys between nodes that start together. Their streams wait meanwhile.
constexpr Duration kMinShortageDuration = 1s;
constexpr Duration kMinFaultDuration = 60s;

bool is_store_open(const StoreReport& report) {
  return report.identity && (!report.fault || report.fault->code != ErrorCode::Conflict);
}

}  // namespace

StreamKeyAgent::StreamKeyAgent(const NodeSettings& settings, const NodeEnvironment& environment,
                               const StoreSupervisor& supervisor, StreamKeyReplica& replica, Receiver& receiver,
                               TimePoint now)
    : credentials_(environment.credentials),
      executor_(environment.executor),
      supervisor_(supervisor),
      replica_(replica),
      receiver_(receiver),
      random_(derive_seed(environment, SeedLabel::StreamKeys)),
      refresh_time_(now) {
  store_ = std::make_unique<StreamKeyStore>(supervisor.get_database(), environment.file_system,
                                            get_stream_key_directory(environment), credentials_,
                                            settings.stream_key_period, random_());
  update_receiver(/*is_complete=*/false, now);
}

StreamKeyAgent::~StreamKeyAgent() = default;

void StreamKeyAgent::poll(TimePoint now, WallTime wall_time) {
  replica_.handle_announcement(receiver_.take_key_announcement());
  const std::optional<AnnouncedKeys>& keys = replica_.get_keys();
  const bool has_keys = !keys || (held_keys_.contains(keys->daily_key) && held_keys_.contains(keys->reserve_key));
  shortage_time_ = has_keys ? std::nullopt : get_earliest(shortage_time_, now);
  lacks_keys_ = now >= shortage_time_.value_or(now) + kMinShortageDuration;
  if (refresh_time_.value_or(TimePoint::max()) > now) return;
  // Until a store is open, the catalog may be that of another fleet.
  if (std::ranges::none_of(supervisor_.get_reports(), is_store_open)) {
    refresh_time_ = now + kFastRefreshInterval;
    return;
  }
  refresh_time_.reset();
  executor_.submit_work(
      [this, now, wall_time] { return store_->refresh_keys(now, wall_time); },
      [this, wall_time, earlier_keys = replica_.get_keys()](const Result<>& result, TimePoint finish_time) {
        finish_refresh(result, earlier_keys, finish_time, wall_time);
      });
}

/// `earlier_keys` are the replica's from before the refresh, which therefore cannot be newer than the store's.
void StreamKeyAgent::finish_refresh(const Result<>& result, const std::optional<AnnouncedKeys>& earlier_keys,
                                    TimePoint now, WallTime wall_time) {
  const std::optional<AnnouncedKeys> keys = result ? store_->find_announced_keys() : std::nullopt;
  const bool is_changing = now < store_->get_change_time() + kRefreshInterval || (result && !keys);
  // The random part separates nodes whose writes have conflicted.
  refresh_time_ =
      now + (is_changing ? Duration(1 + random_.draw_below(kFastRefreshInterval.count())) : kRefreshInterval);
  update_receiver(/*is_complete=*/keys.has_value(), now);
  if (is_saving_) return;
  const auto announce_keys = [=, this](const Result<>& save_result, TimePoint finish_time) {
    is_saving_ = false;
    has_failed_save_ = !save_result;
    if (keys && replica_.get_keys() == earlier_keys && (earlier_keys != keys || !replica_.is_valid()))
      replica_.publish_keys(*keys, wall_time);
    receiver_.set_key_announcement(replica_.get_announcement());
    record_result(result ? save_result : result, finish_time);
  };
  std::optional<Bytes> state = store_->take_changed_state(has_failed_save_);
  if (!state) return announce_keys({}, now);
  // The refreshes go on meanwhile. Otherwise slow syncs would delay the other nodes' keys beyond kMinShortageDuration.
  is_saving_ = true;
  executor_.submit_work([this, content = std::move(*state)]() mutable { return store_->save_file(std::move(content)); },
                        announce_keys);
}

void StreamKeyAgent::record_result(const Result<>& result, TimePoint now) {
  first_error_time_ = result ? std::nullopt : get_earliest(first_error_time_, now);
  fault_.reset();
  if (now >= first_error_time_.value_or(now) + kMinFaultDuration) fault_ = result.error().message;
}

void StreamKeyAgent::update_receiver(bool is_complete, TimePoint now) {
  StreamPrivateKeys keys = store_->get_private_keys();
  const StreamPrivateKeys& installation_keys = credentials_.get_installation_keys().private_keys;
  keys.insert(installation_keys.begin(), installation_keys.end());
  held_keys_.clear();
  for (const auto& entry : keys) held_keys_.insert(entry.first);
  receiver_.set_stream_keys(keys, is_complete, now);
}

void StreamKeyAgent::add_faults(std::vector<ComponentFault>& faults) const {
  if (fault_) faults.push_back({"keys", "cannot rotate or store the stream keys: " + *fault_});
  if (!credentials_.get_installation_keys().has_newest_private_key())
    faults.push_back(
        {"keys", "this node's key file lacks the last 'Installation-Key:' line of ca.key; add it, and restart"});
}

}  // namespace crossflow
