// The readers of text files.
#include <netdb.h>

#include <cmath>
#include <fstream>

#include "base/text/csv_reader.hpp"
#include "daemon/configuration/configuration.hpp"
#include "fleet/contact_plan/calendar_time.hpp"
#include "fleet/contact_plan/plan_import.hpp"
#include "fleet/contact_plan/plan_reader.hpp"
#include "testbed/emulated_network/decode_log.hpp"
#include "testbed/emulated_network/link_emulation.hpp"
#include "testbed/scenario/scenario_reader.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_documents.hpp"

// The linker redirects the product's calls here, so that a mutated address is never looked up in the DNS.
extern "C" decltype(getaddrinfo) __real_getaddrinfo;
extern "C" int __wrap_getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  addrinfo numeric_hints = *hints;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  return __real_getaddrinfo(host, service, &numeric_hints, results);
}

namespace crossflow {
namespace {

constexpr char kSatelliteConfiguration[] = R"(state_directory = "state"
listen = "127.0.0.1:7400"
domain = "plane-1"
time_origin = 2027-03-01T12:00:00Z
worker_threads = 2
keys = { ca_certificate = "ca.crt", certificate = "node.crt", private_key = "node.key" }
api = { socket = "/run/api.sock", allow_group = true, metrics_listen = "[::1]:9100" }
log = { level = "info", format = "json" }
[[ports]]
peer = "127.0.0.1:7401"
rate_mbps = 1000
receive_rate_mbps = 2.5
[[contacts]]
port = 0
peer_name = "node-1"
start = 10
end = 2027-03-01T14:00:00+01:00
rate_mbps = 100
[[tenants]]
name = "imaging"
weight = 2
min_rate_mbps = 1
spool_quota_bytes = 1000000
)";

constexpr char kEmulatedConfiguration[] = R"(state_directory = "/state"
listen = "127.0.0.1:7400"
time_origin = 1800000000
keys = { ca_certificate = "ca.crt", certificate = "node.crt", private_key = "node.key" }
store = { locations = ["store", "s3://bucket/prefix"], lease_hours = 24 }
ports = [{ rate_mbps = 10 }, { rate_mbps = 10 }]
[emulation]
seed = 1
isolations = [{ start = 5, end = 6 }]
links = [{ port = 0, peer = "127.0.0.1:7401", peer_port = 1, start = 0, end = 9, rate_mbps = 10, delay_ms = 5 },
         { port = 1, peer = "127.0.0.1:7402", peer_port = 1, via_port = 0 }]
)";

constexpr char kLinkTable[] =
    "start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps,delay_ms,loss,"
    "planned_start_s,planned_end_s,planned_rate_mbps\n"
    "0,50,far,0,near,1,80,,5,0,,,\n50,100,far,0,near,1,80,,5,0,,,\n2,90,near,4,gs,0,10,1,5,0.2,0,100,20\n";

constexpr const char* kScenarioFileNames[] = {"scenario.toml", "nodes.csv",     "links.csv",
                                              "tenants.csv",   "transfers.csv", "faults.csv"};

std::filesystem::path get_input_directory() {
  static const TemporaryDirectory directory;
  return directory.get_path();
}

std::filesystem::path write_input_file(std::string_view text, std::string_view name = "input") {
  std::filesystem::path path = get_input_directory() / name;
  std::filesystem::remove(path);  // ext4 flushes a file that replaces another by truncation or by a rename.
  CROSSFLOW_CHECK(std::ofstream(path) << text);
  return path;
}

bool run_csv_file(std::string_view text) {
  const auto check_row = [](CsvRow& row) {
    const double rate = row.get_number("rate_mbps", -1e9, 1e9).value_or(0);
    CROSSFLOW_CHECK(std::abs(rate) <= 1e9 && row.get_integer("size", 0, 1 << 30).value_or(0) <= 1 << 30);
    CROSSFLOW_CHECK(row.has_error() || !row.get_text("name").empty());
  };
  return read_csv_file(write_input_file(text), {{"name", "rate_mbps"}, {"size"}}, check_row).has_value();
}

bool run_node_configuration(std::string_view text) {
  return load_node_configuration(write_input_file(text), *make_link_emulation()).has_value();
}

/// Form feeds separate the scenario's files.
bool run_scenario(std::string_view text) {
  for (const char* name : kScenarioFileNames) {
    const std::string_view contents = text.substr(0, text.find('\f'));
    text.remove_prefix(std::min(contents.size() + 1, text.size()));
    write_input_file(contents, name);
  }
  return read_scenario(get_input_directory()).has_value();
}

bool sign_link_table(const std::filesystem::path& path) {
  Result<FleetPlan> plan = read_fleet_plan(path, kStartTime);
  return plan && sign_plan(*make_operator_credentials(), std::move(*plan), /*version=*/1);
}

bool run_link_table(std::string_view text) { return sign_link_table(write_input_file(text)); }

bool run_plan_import(std::string_view text) {
  const PlanImportOptions options{.input_path = write_input_file(text),
                                  .output_path = get_input_directory() / "imported.csv",
                                  .assumptions = {.stations = {3}}};
  std::filesystem::remove(options.output_path);
  return import_plan(options) && sign_link_table(options.output_path);
}

bool run_calendar_time(std::string_view text) { return parse_iso_time(text) || parse_ion_time(text); }

bool run_decode_log(std::string_view text) {
  std::ptrdiff_t range_count = 0;
  DecodeLogReader reader(write_input_file(text));
  for (int pass = 0; pass < 2; ++pass) require_value(reader.read_new_ranges([&](auto&&...) { ++range_count; }));
  CROSSFLOW_CHECK(range_count <= std::ranges::count(text, '\n'));
  return range_count > 0;
}

std::string encode_utf16(std::string_view ascii_text) {
  std::string encoded = "\xff\xfe";
  for (const char character : ascii_text) encoded += {character, '\0'};
  return encoded;
}

}  // namespace

void add_file_targets(FuzzTargets& targets) {
  targets.push_back(make_text_target(
      "csv_file",
      {"name,rate_mbps,size\n\"a \"\"b\"\"\",1.5e3,\"1,234\"\n# comment\n'=c,5%,\n",
       "\xef\xbb\xbfTitle\r\nName;Rate (Mbps);Size\r\n\r\na;1.234,5;7\r\n", encode_utf16("name\trate_mbps\na\t1\n")},
      run_csv_file));
  targets.push_back(make_text_target("node_configuration", {kSatelliteConfiguration, kEmulatedConfiguration},
                                     run_node_configuration));
  targets.push_back(make_text_target(
      "scenario",
      {fmt::format("duration_s = 100\ndrain_s = 10\nground_nodes = 2\nmust_drain = false\nseed = 1\n\f"
                   "node,role,domain\nfar,satellite,outer\nnear,satellite,inner\ngs,station,\n\f{}\f"
                   "tenant,weight,min_rate_mbps,domain\na,1,0,\na,3,1,outer\n\f"
                   "start_s,node,tenant,size_bytes,priority,duplicate_of\n0,far,a,1000,urgent,\n1,near,a,1000,,\n\f"
                   "at_s,node,action,duration_s\n5,near,kill,2\n",
                   kLinkTable)},
      run_scenario));
  targets.push_back(make_text_target("link_table", {kLinkTable}, run_link_table));
  targets.push_back(make_text_target(
      "ion_plan",
      {"# plan\n1 1 ''\na contact +0 +60 1 2 100000 1.0\na contact +30 +90 2 1 0x100\na contact +5 +9 2 3 1000\n"
       "a range +0 +60 1 2 1\nd contact +5 2 3\n",
       "@ 2027/03/01-12:00:00\na contact 2027/03/01-12:00:00 2027/03/01-13:00:00 1.2 3 5000\n"},
      run_plan_import));
  targets.push_back(make_text_target(
      "hdtn_plan",
      {R"({"contacts": [{"source": 1, "dest": 3, "startTime": 0, "endTime": 60, "rateBitsPerSec": 8000, "owlt": 1},
                        {"source": 3, "dest": 1, "startTime": 9, "endTime": 70, "rateBitsPerSec": 0, "owlt": 1}]})"},
      run_plan_import));
  targets.push_back(
      make_text_target("calendar_time", {"2027-03-01T13:00:00+01:00", "2027/03/01-12:00:00"}, run_calendar_time));
  targets.push_back(
      make_text_target("decode_log", {"\n1800000000000\tnode-0\ttenant\tfile\t0\t1408\n"}, run_decode_log));
}

}  // namespace crossflow
