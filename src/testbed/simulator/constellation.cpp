#include "testbed/simulator/constellation.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kHostsPerTask = 16;

}  // namespace

Constellation::Constellation(std::vector<HostSettings> hosts, const HostEnvironment& environment,
                             std::size_t thread_count)
    : store_disk_(environment.store_disk), pools_(thread_count), loop_(thread_count) {
  for (NodeIndex node = 0; node < hosts.size(); ++node) {
    (hosts[node].identity.role == Role::Ground ? ground_hosts_ : mesh_hosts_).push_back(node);
    hosts_.emplace_back(std::move(hosts[node]), environment, derive_seed(mix_bits(environment.scenario.seed), node));
  }
}

std::span<const NodeIndex> Constellation::run_step(TimePoint now) {
  plan_tasks(now);
  loop_.run_tasks(tasks_.size(), [this, now](std::size_t task_index, std::size_t worker_index) {
    // A local pool keeps the threads off one another's cache lines.
    BurstPool pool = std::move(pools_[worker_index]);
    for (const NodeIndex node : tasks_[task_index]) hosts_[node].run_step(now, pool);
    pools_[worker_index] = std::move(pool);
  });

  for (const NodeIndex sender : due_hosts_) {
    auto& bursts = hosts_[sender].get_interface().get_outgoing_bursts();
    for (auto& [burst, node_index, first_arrival] : bursts) {
      hosts_[node_index].get_interface().add_incoming_burst(std::move(burst), first_arrival);
    }
    bursts.clear();
  }
  return due_hosts_;
}

void Constellation::plan_tasks(TimePoint now) {
  const auto is_due = [this, now](NodeIndex node) { return hosts_[node].get_wake_time() <= now; };
  due_hosts_.clear();
  std::ranges::copy_if(ground_hosts_, std::back_inserter(due_hosts_), is_due);
  // The ground nodes share a disk, so they are in one task. It is the longest, so it starts first.
  std::size_t task_size = std::max(due_hosts_.size(), std::size_t{1});
  std::ranges::copy_if(mesh_hosts_, std::back_inserter(due_hosts_), is_due);

  tasks_.clear();
  for (std::span<const NodeIndex> rest = due_hosts_; !rest.empty(); task_size = kHostsPerTask) {
    tasks_.push_back(rest.first(std::min(task_size, rest.size())));
    rest = rest.subspan(tasks_.back().size());
  }
}

}  // namespace crossflow
