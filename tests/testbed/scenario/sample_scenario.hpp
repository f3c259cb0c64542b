// A small scenario in text form, whose files a test can replace.
#pragma once

#include "base/text/text_file.hpp"
#include "testbed/scenario/scenario_reader.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

/// The members hold the rows below each header. By default, far - near - gs is a chain that carries 10^6 bytes a
/// second.
struct SampleScenario {
  std::string settings = "duration_s = 100\ndrain_s = 0\nground_nodes = 2\nmust_drain = false\n";
  std::string nodes = "far,satellite,outer\nnear,satellite,inner\ngs,station,\n";
  std::string links = "0,100,far,0,near,1,80,,5,0\n0,100,near,4,gs,0,10,1,5,0.2\n";
  std::string tenants = "a,1\nb,3\n";
  std::string transfers = "0,far,a,1000\n";
  std::string faults;
  std::string stores;
  std::string backhauls;

  [[nodiscard]] Result<Scenario> read_files(const ScenarioOverrides& overrides = {}) const {
    const std::pair<const char*, std::string> files[] = {
        {"scenario.toml", settings},
        {"nodes.csv", "node,role,domain,region\n" + nodes},
        {"links.csv",
         "start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps,delay_ms,loss,"
         "planned_start_s,planned_end_s,planned_rate_mbps\n" +
             links},
        {"tenants.csv", "tenant,weight,min_rate_mbps,domain\n" + tenants},
        {"transfers.csv", "start_s,node,tenant,size_bytes,priority,duplicate_of\n" + transfers},
        {"faults.csv", "at_s,node,action,duration_s,rate_mbps,sync_ms,receive_rate_mbps\n" + faults},
        {"backhauls.csv", "node_a,node_b,rate_mbps,delay_ms,queue_ms,loss,start_s,end_s\n" + backhauls},
        {"stores.csv", "store,rate_mbps,sync_ms\n" + stores}};
    const TemporaryDirectory directory;
    for (const auto& [name, text] : files) RETURN_IF_ERROR(write_text_file(directory.get_path() + '/' + name, text));
    return read_scenario(directory.get_path(), overrides);
  }
};

inline Scenario load_scenario(const SampleScenario& sample) { return require_value(sample.read_files()); }

}  // namespace crossflow
