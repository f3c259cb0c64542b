// Links in series, joined by relays that forward whatever arrives.
#pragma once

#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {

struct RelayChain {
  /// Runs until the sessions are up.
  RelayChain(LinkPairOptions options, std::size_t hop_count) : queues(hop_count - 1) {
    for (; hops.size() < hop_count; ++options.seed) hops.emplace_back(options).run_for(3s);
    for (std::size_t index = 0; index < queues.size(); ++index) hops[index].receiver.relay_queue = &queues[index];
  }

  void run_step() {
    hops.front().run_step();
    const TimePoint now = hops.front().now;
    for (std::size_t index = 0; index < queues.size(); ++index) {
      Link& output = *hops[index + 1].sender.link;
      for (std::deque<SymbolBatch>& queue = queues[index]; !queue.empty(); queue.pop_front()) {
        if (queue.front().get_symbol_count() > output.get_status().credit_symbols) break;
        hops[index].receiver.link->release_symbols(queue.front().get_symbol_count(), now);
        output.send_batch(std::move(queue.front()), now);
      }
      hops[index + 1].run_step();
    }
  }
  void run_for(Duration duration) {
    for (const TimePoint end = hops.front().now + duration; hops.front().now < end;) run_step();
  }

  LinkEndpoint& get_source() { return hops.front().sender; }
  LinkEndpoint& get_sink() { return hops.back().receiver; }

  std::vector<std::deque<SymbolBatch>> queues;
  std::deque<LinkPair> hops;
};

}  // namespace crossflow
