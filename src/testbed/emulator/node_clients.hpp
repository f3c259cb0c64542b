// Asynchronous calls to the APIs of this host's nodes, over reused connections.
#pragma once

#include "api/client/api_client.hpp"
#include "testbed/emulator/run_context.hpp"

namespace crossflow {

/// The time before a client calls a node again that did not answer.
inline constexpr double kReconnectDelaySeconds = 0.2;

class NodeClients {
 public:
  explicit NodeClients(const RunContext& context) : context_(context), idle_clients_(context.scenario.nodes.size()) {}

  /// Runs `request(ApiClient&)` on a worker, then `completion(result)` in the loop.
  template <typename Request, typename Completion>
  void call_node(NodeIndex node, Request request, Completion completion) {
    const std::shared_ptr<ApiClient> client = acquire_client(node);
    context_.loop.get_request_executor().submit_work(
        [client, call = std::move(request)] { return std::invoke(call, *client); },
        [this, node, client, finish = std::move(completion)](auto result, TimePoint /*now*/) {
          release_client(node, client);
          finish(std::move(result));
        });
  }

 private:
  /// Limit on the idle connections beyond one per node. Each costs descriptors here and a thread in its node.
  static constexpr std::size_t kMaxSpareClients = 256;

  std::shared_ptr<ApiClient> acquire_client(NodeIndex node) {
    std::vector<std::shared_ptr<ApiClient>>& clients = idle_clients_[node];
    if (clients.empty()) return std::make_shared<ApiClient>(context_.deployment.get_socket_path(node));
    std::shared_ptr<ApiClient> client = std::move(clients.back());
    clients.pop_back();
    if (!clients.empty()) --spare_count_;
    return client;
  }

  void release_client(NodeIndex node, std::shared_ptr<ApiClient> client) {
    if (!idle_clients_[node].empty()) {
      if (spare_count_ == kMaxSpareClients) return;
      ++spare_count_;
    }
    idle_clients_[node].push_back(std::move(client));
  }

  RunContext context_;
  std::vector<std::vector<std::shared_ptr<ApiClient>>> idle_clients_;
  std::size_t spare_count_ = 0;
};

}  // namespace crossflow
