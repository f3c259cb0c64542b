#include "ground/service/policy_publisher.hpp"

#include "base/crypto/secure_random.hpp"
#include "fleet/agent/fleet_agent.hpp"

namespace crossflow {
namespace {

constexpr Duration kReadInterval = 5s;

}  // namespace

PolicyPublisher::PolicyPublisher(FleetAgent& agent, StoreAccess access_store, StoreCaller& store_caller,
                                 TaskQueue& tasks, const OperationsEnvironment& environment)
    : agent_(agent),
      access_store_(std::move(access_store)),
      store_caller_(store_caller),
      tasks_(tasks),
      environment_(environment) {}

Result<> PolicyPublisher::publish_documents(const std::vector<Bytes>& documents) {
  ASSIGN_OR_RETURN(const PolicyReplica replica,
                   tasks_.await_result<PolicyReplica>([&](TimePoint /*now*/) { return agent_.get_policy_replica(); }));
  const auto append_documents = [access_store = access_store_, replica, documents]() -> Result<PolicyLog::Decision> {
    PolicyLog::Decision decision;
    const Result<> result = access_store([&](RecordStore& store) -> Result<> {
      ASSIGN_OR_RETURN(decision, PolicyLog::append_documents(store, replica, documents, draw_secure_seed()));
      return {};
    });
    if (!result) return make_error(ErrorCode::Unavailable, "{}", result.error().message);
    return decision;
  };
  ASSIGN_OR_RETURN(const PolicyLog::Decision decision, store_caller_.run_call(append_documents));
  return tasks_.await_result<void>([&](TimePoint /*now*/) {
    merge_logged_documents(decision.documents);
    return decision.acceptance;
  });
}

void PolicyPublisher::merge_logged_documents(std::vector<Bytes> documents) {
  agent_.merge_policy_documents(documents);
  const PolicyReplica& replica = agent_.get_policy_replica();
  if (!documents.empty()) logged_documents_ = std::move(documents);
  voided_settings_.clear();
  if (!replica.get_revocations().empty()) voided_settings_ = replica.find_voided_settings(logged_documents_);
}

void PolicyPublisher::add_faults(std::vector<ComponentFault>& faults) const {
  if (voided_settings_.empty()) return;
  const auto& [key, value] = voided_settings_.front().setting;
  faults.push_back(
      {"policy", fmt::format("revoking {} has voided {} = {} of tenant {}{} (1 of {} such settings); review it, and "
                             "run 'crossflow policy set' or 'unset' for that field",
                             voided_settings_.front().signer_name, to_string(key.field),
                             value ? fmt::format("{}", *value) : "unset", key.tenant,
                             key.domain.empty() ? "" : " in domain " + key.domain, voided_settings_.size())});
}

std::vector<Bytes> PolicyPublisher::read_documents() {
  PolicyLog log = log_;  // The position advances only if the store has also passed its check after the read.
  std::vector<Bytes> documents;
  const Result<> result = access_store_([&](RecordStore& store) -> Result<> {
    ASSIGN_OR_RETURN(documents, log.read_documents(store));
    return {};
  });
  if (!result) return {};
  log_ = std::move(log);
  return documents;
}

void PolicyPublisher::poll(TimePoint now) {
  if (!read_time_ || now < *read_time_) return;
  read_time_.reset();
  const auto merge_documents = [this](const std::vector<Bytes>& documents, TimePoint completion_time) {
    merge_logged_documents(documents);
    read_time_ = completion_time + kReadInterval;
  };
  environment_.executor.submit_work([this] { return read_documents(); }, merge_documents);
}

}  // namespace crossflow
