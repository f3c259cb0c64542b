#include "testbed/scenario/scenario_reader.hpp"

#include <cmath>
#include <set>

#include "base/core/enum_names.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "base/text/configuration_table.hpp"
#include "base/text/csv_reader.hpp"
#include "base/wire/symbol.hpp"

namespace crossflow {
namespace {

constexpr double kMaxTimeSeconds = 1e9;
constexpr double kMaxDelayMilliseconds = 1e7;
constexpr std::size_t kDefaultGroundNodeCount = 3;
constexpr double kMinWeight = 1e-6;
constexpr double kMaxWeight = 1e6;
constexpr std::uint64_t kMaxSizeBytes = std::uint64_t{1} << 53;
constexpr std::uint64_t kMinRelayBufferBytes = 64 << 10;
// Packets and control traffic do not shrink with the scale, so these two values stop shrinking.
constexpr Rate kReverseRateFloor = 0.25_mbps;
constexpr std::uint64_t kRelayBufferFloorBytes = 4 << 20;

std::optional<Duration> find_milliseconds(CsvRow& row, std::string_view column) {
  const std::optional<double> milliseconds = row.get_number(column, 0, kMaxDelayMilliseconds);
  return milliseconds ? std::optional(from_seconds(*milliseconds / 1000)) : std::nullopt;
}

Duration get_milliseconds(CsvRow& row, std::string_view column) { return find_milliseconds(row, column).value_or(0s); }

std::optional<double> get_seconds(CsvRow& row, std::string_view column) {
  return row.get_number(column, -kMaxTimeSeconds, kMaxTimeSeconds);
}

/// fmt 9 ignores a precision in its escaping format.
std::string quote_cell(std::string_view text) { return fmt::format("{:?}", fmt::format("{:.80}", text)); }

void check_cell(CsvRow& row, std::string_view column, const Result<>& result) {
  if (!result) row.reject_cell(column, result.error().message);
}

void read_processor_costs(ConfigurationTable& table, ProcessorCosts& costs) {
  costs.core_counts = {table.get_number("satellite_cores", 0.01, 1000), table.get_number("station_cores", 0.01, 1000),
                       table.get_number("ground_cores", 0.01, 1000)};
  costs.step_time = table.get_duration("step_cpu_us", 1us, 0, 1e6).value_or(costs.step_time);
  costs.hop_s_per_gb = table.get_number("hop_cpu_s_per_gb", 0.01, 1e6).value_or(costs.hop_s_per_gb);
  costs.source_s_per_gb = table.get_number("source_cpu_s_per_gb", 0, 1e6).value_or(costs.source_s_per_gb);
  costs.ground_s_per_gb = table.get_number("ground_cpu_s_per_gb", 0.01, 1e6).value_or(costs.ground_s_per_gb);
}

/// The parts of a StorageSpeed that scenario.toml states.
struct StatedSpeed {
  std::optional<Rate> rate;
  std::optional<Duration> sync_latency;

  void replace_defaults(StorageSpeed& speed, double scale) const {
    if (rate) speed.rate = *rate * scale;
    if (sync_latency) speed.sync_latency = *sync_latency;
  }
};

class ScenarioReader {
 public:
  ScenarioReader(std::filesystem::path directory, const ScenarioOverrides& overrides)
      : directory_(std::move(directory)), overrides_(overrides) {}

  Result<Scenario> read_files() && {
    RETURN_IF_ERROR(ConfigurationTable::read_file(directory_ / "scenario.toml",
                                                  [this](ConfigurationTable& table) { read_settings(table); }));
    RETURN_IF_ERROR(read_rows("nodes.csv", {{"node", "role"}, {"domain", "region"}}, &ScenarioReader::read_node));
    RETURN_IF_ERROR(add_ground_nodes());
    RETURN_IF_ERROR(read_rows(
        "links.csv",
        {{"start_s", "end_s", "node_a", "terminal_a", "node_b", "terminal_b", "rate_mbps", "delay_ms", "loss"},
         {"reverse_rate_mbps", "burst_ms", "corrupt", "planned_start_s", "planned_end_s", "planned_rate_mbps"}},
        &ScenarioReader::read_link));
    RETURN_IF_ERROR(
        read_rows("tenants.csv", {{"tenant"}, {"weight", "min_rate_mbps", "domain"}}, &ScenarioReader::read_tenant));
    RETURN_IF_ERROR(read_rows("transfers.csv",
                              {{"start_s", "node", "tenant", "size_bytes"}, {"priority", "duplicate_of", "deadline_s"}},
                              &ScenarioReader::read_transfer));
    if (has_file("backhauls.csv")) {
      RETURN_IF_ERROR(read_rows(
          "backhauls.csv", {{"node_a", "node_b"}, {"rate_mbps", "delay_ms", "queue_ms", "loss", "start_s", "end_s"}},
          &ScenarioReader::read_backhaul_rule));
    }
    if (has_file("stores.csv")) RETURN_IF_ERROR(read_stores());
    if (has_file("faults.csv")) {
      RETURN_IF_ERROR(read_rows(
          "faults.csv", {{"at_s", "node", "action", "duration_s"}, {"rate_mbps", "sync_ms", "receive_rate_mbps"}},
          &ScenarioReader::read_fault));
    }
    if (has_file("positions.csv")) scenario_.positions_path = directory_ / "positions.csv";
    set_default_storage_speeds(scenario_);
    stated_spool_speed_.replace_defaults(scenario_.spool_speed.value(), overrides_.scale);
    stated_store_speed_.replace_defaults(scenario_.store_speed.value(), overrides_.scale);
    return std::move(scenario_);
  }

 private:
  struct TerminalUse {
    double end_s;
    std::size_t row_number;
  };

  [[nodiscard]] bool has_file(std::string_view name) const {
    std::error_code error;
    return std::filesystem::exists(directory_ / name, error);
  }

  Result<> read_rows(std::string_view name, const CsvColumns& columns, void (ScenarioReader::*read_row)(CsvRow&)) {
    return read_csv_file(directory_ / name, columns, [&](CsvRow& row) {
      if (row.get_row_number() <= kMaxScenarioRows) return (this->*read_row)(row);
      row.reject_cell(columns.required.front(), fmt::format("the file exceeds the limit of {} rows", kMaxScenarioRows));
    });
  }

  [[nodiscard]] std::uint64_t scale_size(std::uint64_t size) const {
    return static_cast<std::uint64_t>(static_cast<double>(size) * overrides_.scale);
  }

  std::optional<Rate> get_rate(CsvRow& row, std::string_view column, double minimum = kMinRateMbps) const {
    const std::optional<double> rate_mbps = row.get_number(column, minimum, kMaxRateMbps);
    return rate_mbps ? std::optional(*rate_mbps * (1_mbps * overrides_.scale)) : std::nullopt;
  }

  NodeIndex get_node(CsvRow& row, std::string_view column) const {
    const auto entry = node_indices_.find(row.get_text(column));
    if (entry != node_indices_.end()) return entry->second;
    row.reject_cell(column, fmt::format("node {} is not in nodes.csv", quote_cell(row.get_text(column))));
    return 0;
  }

  LinkEnd get_link_end(CsvRow& row, std::string_view node_column, std::string_view terminal_column) const {
    return {get_node(row, node_column),
            static_cast<PortIndex>(row.get_integer(terminal_column, 0, kMaxTerminal).value_or(0))};
  }

  void read_settings(ConfigurationTable& table) {
    const Scenario defaults;
    table.require_keys({"duration_s"});
    scenario_.name = table.get_string("name").value_or("unnamed");
    scenario_.scale = overrides_.scale;
    scenario_.seed = overrides_.seed.value_or(table.get_integer("seed", 0).value_or(defaults.seed));
    scenario_.duration_s =
        overrides_.duration_s.value_or(table.get_number("duration_s", 1, kMaxRunSeconds).value_or(1));
    scenario_.drain_s =
        overrides_.drain_s.value_or(table.get_number("drain_s", 0, kMaxRunSeconds).value_or(defaults.drain_s));
    scenario_.must_drain = table.get_bool("must_drain").value_or(defaults.must_drain);
    scenario_.mtu = table.get_integer("mtu", kMinMtu, kMaxMtu).value_or(defaults.mtu);
    scenario_.spool_bytes = std::max<std::uint64_t>(
        1, scale_size(table.get_integer("spool_bytes", 1, kMaxSizeBytes).value_or(defaults.spool_bytes)));
    const std::uint64_t buffer_bytes = table.get_integer("relay_buffer_bytes", kMinRelayBufferBytes, kMaxSizeBytes)
                                           .value_or(defaults.relay_buffer_bytes);
    scenario_.relay_buffer_bytes = std::max(scale_size(buffer_bytes), std::min(buffer_bytes, kRelayBufferFloorBytes));
    ground_node_count_ = table.get_integer("ground_nodes", 1, kMaxGroundNodes);
    scenario_.has_ground_links = table.get_bool("ground_links").value_or(defaults.has_ground_links);
    scenario_.backhaul_delay =
        table.get_duration("backhaul_delay_ms", 1ms, 0, kMaxDelayMilliseconds).value_or(defaults.backhaul_delay);
    scenario_.backhaul_rate = table.get_rate("backhaul_rate_mbps").value_or(defaults.backhaul_rate) * overrides_.scale;
    scenario_.core_slowdown = table.get_number("core_slowdown", 0, 1000).value_or(defaults.core_slowdown);
    read_processor_costs(table, scenario_.processors);
    scenario_.source_rate = table.get_rate("source_rate_mbps").value_or(Rate()) * overrides_.scale;
    scenario_.refusal_retry_interval =
        table.get_duration("refusal_retry_s", 1s, 0.1, kMaxRunSeconds).value_or(defaults.refusal_retry_interval);
    stated_spool_speed_ = {table.get_rate("intake_rate_mbps"),
                           table.get_duration("spool_sync_ms", 1ms, 0, kMaxDelayMilliseconds)};
    stated_store_speed_ = {table.get_rate("store_rate_mbps"),
                           table.get_duration("store_sync_ms", 1ms, 0, kMaxDelayMilliseconds)};
  }

  bool add_node(ScenarioNode node) {
    if (!node_indices_.emplace(node.name, scenario_.nodes.size()).second) return false;
    scenario_.nodes.push_back(std::move(node));
    return true;
  }

  void read_node(CsvRow& row) {
    ScenarioNode node{std::string(row.get_text("node")), row.get_parsed("role", parse_role).value_or(Role::Station)};
    check_cell(row, "node", check_subject_name(node.name));
    if (node.role != Role::Satellite) node.region = row.get_text("region");
    if (node.role == Role::Ground) {
      if (ground_nodes_.size() == ground_node_count_.value_or(kMaxGroundNodes))
        row.reject_cell("role", fmt::format("the limit of ground_nodes is {}", ground_nodes_.size()));
      ground_nodes_.push_back(std::move(node));
      return;
    }
    if (node.role == Role::Satellite) {
      node.domain = row.get_text("domain").empty() ? "default" : row.get_text("domain");
      if (!validate_tenant_name(node.domain)) {
        row.reject_cell("domain", fmt::format("expected up to {} bytes of UTF-8 without slashes or control characters",
                                              kMaxIdentifierBytes));
      }
      domains_.insert(node.domain);
    } else if (++station_count_ > kMaxScenarioStations) {
      row.reject_cell("role", fmt::format("the limit is {} stations", kMaxScenarioStations));
    }
    if (scenario_.nodes.size() == kMaxScenarioNodes)
      row.reject_cell("node", fmt::format("the limit is {} nodes", kMaxScenarioNodes));
    if (!add_node(std::move(node))) row.reject_cell("node", fmt::format(R"("{}" occurs twice)", row.get_text("node")));
  }

  Result<> add_ground_nodes() {
    const std::string path = directory_ / "nodes.csv";
    if (domains_.empty()) return make_error(ErrorCode::InvalidArgument, "{}: at least one satellite is required", path);
    const std::size_t count = ground_node_count_.value_or(ground_nodes_.empty() ? kDefaultGroundNodeCount : 0);
    while (ground_nodes_.size() < count)
      ground_nodes_.push_back({fmt::format("ground-{}", ground_nodes_.size()), Role::Ground});
    for (const ScenarioNode& node : ground_nodes_) {
      if (add_node(node)) continue;
      return make_error(ErrorCode::InvalidArgument, R"({}: the name "{}" is reserved for a ground node)", path,
                        node.name);
    }
    return {};
  }

  void read_backhaul_rule(CsvRow& row) {
    for (const std::string_view column : {"node_a", "node_b"}) {
      const auto is_named = [name = row.get_text(column)](const ScenarioNode& node) {
        return node.role != Role::Satellite && (node.name == name || node.region == name);
      };
      if (std::ranges::none_of(scenario_.nodes, is_named))
        row.reject_cell(column,
                        fmt::format("{} is no station, ground node or region", quote_cell(row.get_text(column))));
    }
    const BackhaulRule& rule = scenario_.backhaul_rules.emplace_back(
        BackhaulRule{std::string(row.get_text("node_a")), std::string(row.get_text("node_b")),
                     get_rate(row, "rate_mbps"), find_milliseconds(row, "delay_ms"), find_milliseconds(row, "queue_ms"),
                     row.get_number("loss", 0, 1), get_seconds(row, "start_s"), get_seconds(row, "end_s")});
    if (rule.start_s && rule.end_s && *rule.end_s < *rule.start_s)
      row.reject_cell("end_s", fmt::format("{} is before start_s {}", *rule.end_s, *rule.start_s));
    if (scenario_.backhaul_rules.size() > kMaxBackhaulRules)
      row.reject_cell("node_a", fmt::format("the limit is {} rows", kMaxBackhaulRules));
  }

  void read_link(CsvRow& row) {
    static constexpr std::string_view kUnplanned[] = {"none"};
    ScenarioLink link{.start_s = get_seconds(row, "start_s").value_or(0),
                      .end_s = get_seconds(row, "end_s").value_or(0),
                      .a = get_link_end(row, "node_a", "terminal_a"),
                      .b = get_link_end(row, "node_b", "terminal_b"),
                      .conditions = {.rate = get_rate(row, "rate_mbps").value_or(Rate()),
                                     .delay = get_milliseconds(row, "delay_ms"),
                                     .loss = row.get_number("loss", 0, 1).value_or(0),
                                     .mean_fade = get_milliseconds(row, "burst_ms"),
                                     .corruption = row.get_number("corrupt", 0, 1).value_or(0)},
                      .reverse_rate = get_rate(row, "reverse_rate_mbps", /*minimum=*/0),
                      .is_planned = !find_name_index("planned_end_s", kUnplanned, row.get_text("planned_end_s")),
                      .planned_start_s = get_seconds(row, "planned_start_s"),
                      .planned_rate = get_rate(row, "planned_rate_mbps")};
    if (link.is_planned) link.planned_end_s = get_seconds(row, "planned_end_s");
    if (link.reverse_rate) link.reverse_rate_floor = std::min(*link.reverse_rate / overrides_.scale, kReverseRateFloor);
    if (link.end_s < link.start_s)
      row.reject_cell("end_s", fmt::format("{} is before start_s {}", link.end_s, link.start_s));
    if (link.reverse_rate == Rate() && scenario_.nodes[link.b.node].role != Role::Station)
      row.reject_cell("reverse_rate_mbps", "only a downlink can have the rate 0");
    if (link.a.node == link.b.node) row.reject_cell("node_b", "a link needs two different nodes");
    if (scenario_.nodes[link.a.node].role != Role::Satellite) {
      row.reject_cell("node_a", "expected a satellite; in a downlink, the station is node_b");
    }
    if (scenario_.nodes[link.b.node].role == Role::Ground)
      row.reject_cell("node_b", "expected a satellite or a station");
    if (row.has_error() || link.end_s == link.start_s) return;
    reserve_terminal(row, "terminal_a", link.a, link);
    reserve_terminal(row, "terminal_b", link.b, link);
    scenario_.links.push_back(link);
  }

  void reserve_terminal(CsvRow& row, std::string_view column, LinkEnd end, const ScenarioLink& link) {
    std::map<double, TerminalUse>& uses = terminal_uses_[end];
    auto use = uses.lower_bound(link.end_s);
    if (use != uses.begin() && (--use)->second.end_s > link.start_s) {
      row.reject_cell(
          column, fmt::format("terminal {} of {} is already in the link of row {} from {} s to {} s", end.terminal,
                              scenario_.nodes[end.node].name, use->second.row_number, use->first, use->second.end_s));
    }
    uses.emplace(link.start_s, TerminalUse{link.end_s, row.get_row_number()});
  }

  void read_tenant(CsvRow& row) {
    const std::string tenant(row.get_text("tenant"));
    const std::string domain(row.get_text("domain"));
    check_cell(row, "tenant", validate_tenant_name(tenant));
    if (!domain.empty() && !domains_.contains(domain)) {
      row.reject_cell("domain", fmt::format("no satellite in nodes.csv has the domain {}", quote_cell(domain)));
    }
    if (!tenant_rows_.emplace(tenant, domain).second) {
      row.reject_cell("tenant", fmt::format(R"("{}" occurs twice with the same domain)", tenant));
    }
    TenantPolicy& policy = scenario_.policy[tenant];
    TenantTerms& terms = domain.empty() ? policy.fleet_terms : policy.domain_terms[domain];
    terms.weight = row.get_number("weight", kMinWeight, kMaxWeight).value_or(terms.weight);
    terms.min_rate = get_rate(row, "min_rate_mbps", 0).value_or(terms.min_rate);
  }

  void read_transfer(CsvRow& row) {
    ScenarioTransfer transfer{.start_s = get_seconds(row, "start_s").value_or(0),
                              .node = get_node(row, "node"),
                              .tenant = std::string(row.get_text("tenant")),
                              .size_bytes = scale_size(row.get_integer("size_bytes", 0, kMaxSizeBytes).value_or(0)),
                              .priority = row.get_parsed("priority", parse_priority).value_or(Priority::Normal),
                              .deadline_s = row.get_number("deadline_s", 0, kMaxDeadlineSeconds)};
    if (scenario_.nodes[transfer.node].role != Role::Satellite) row.reject_cell("node", "expected a satellite");
    if (!scenario_.policy.contains(transfer.tenant)) {
      row.reject_cell("tenant", fmt::format("tenant {} is not in tenants.csv", quote_cell(transfer.tenant)));
    }
    if (transfer.size_bytes > kMaxFileBytes) {
      row.reject_cell("size_bytes", fmt::format("{} bytes after scaling exceeds the limit of {}", transfer.size_bytes,
                                                kMaxFileBytes));
    }
    if (const std::optional<std::uint64_t> index = row.get_integer("duplicate_of", 0, kMaxScenarioRows)) {
      if (*index >= scenario_.transfers.size()) {
        return row.reject_cell("duplicate_of",
                               fmt::format("{} is not below this row's index {}", *index, scenario_.transfers.size()));
      }
      const ScenarioTransfer& original = scenario_.transfers[*index];
      if (original.node != transfer.node || original.tenant != transfer.tenant) {
        row.reject_cell("duplicate_of", fmt::format("the row with index {} has another node or tenant", *index));
      }
      transfer.duplicate_of = scenario_.get_original_row(*index);
      transfer.size_bytes = original.size_bytes;
    }
    scenario_.transfers.push_back(std::move(transfer));
  }

  Result<> read_stores() {
    const std::vector<ScenarioStore> default_stores = std::exchange(scenario_.stores, {});
    RETURN_IF_ERROR(read_rows("stores.csv", {{"store"}, {"rate_mbps", "sync_ms"}}, &ScenarioReader::read_store));
    if (scenario_.stores.empty()) scenario_.stores = default_stores;
    return {};
  }

  [[nodiscard]] std::optional<std::size_t> find_store(std::string_view name) const {
    const auto store = std::ranges::find(scenario_.stores, name, &ScenarioStore::name);
    return store == scenario_.stores.end() ? std::nullopt : std::optional(store - scenario_.stores.begin());
  }

  void read_store(CsvRow& row) {
    const std::string name(row.get_text("store"));
    check_cell(row, "store", check_subject_name(name));
    if (node_indices_.contains(name) || find_store(name))
      row.reject_cell("store", fmt::format("{} is already the name of a node or a store", quote_cell(name)));
    if (scenario_.stores.size() == kMaxScenarioStores)
      row.reject_cell("store", fmt::format("the limit is {} stores", kMaxScenarioStores));
    scenario_.stores.push_back({name, {get_rate(row, "rate_mbps"), get_milliseconds(row, "sync_ms")}});
  }

  void read_slow_fault(CsvRow& row, double at_s, double duration_s, const SpeedLimit& limit) {
    const std::string_view name = row.get_text("node");
    const std::optional<std::size_t> store_index = node_indices_.contains(name) ? std::nullopt : find_store(name);
    if (store_index && limit.receive_rate) row.reject_cell("receive_rate_mbps", "applies only to a node");
    scenario_.slow_faults.push_back(
        {at_s, duration_s, store_index.has_value(), store_index ? *store_index : get_node(row, "node"), limit});
  }

  void read_fault(CsvRow& row) {
    const double at_s = row.get_number("at_s", 0, kMaxTimeSeconds).value_or(0);
    const double duration_s = row.get_number("duration_s", 0, kMaxTimeSeconds).value_or(0);
    const FaultAction action = row.get_parsed("action", parse_fault_action).value_or(FaultAction::Kill);
    const SpeedLimit limit{get_rate(row, "rate_mbps"), get_milliseconds(row, "sync_ms"),
                           get_rate(row, "receive_rate_mbps")};
    if (limit.is_unlimited() == (action == FaultAction::Slow))
      row.reject_cell("action", "slow needs rate_mbps, sync_ms or receive_rate_mbps, and no other action takes them");
    if (action == FaultAction::Slow) return read_slow_fault(row, at_s, duration_s, limit);
    if (!node_indices_.contains(row.get_text("node")) && find_store(row.get_text("node")))
      row.reject_cell("action", "only slow applies to a store");
    const ScenarioFault fault{at_s, get_node(row, "node"), action, duration_s};
    if (fault.action == FaultAction::Wipe && scenario_.nodes[fault.node].role == Role::Satellite) {
      row.reject_cell("action", "wipe applies only to stations and ground nodes");
    }
    scenario_.faults.push_back(fault);
  }

  std::filesystem::path directory_;
  ScenarioOverrides overrides_;
  Scenario scenario_;
  StatedSpeed stated_spool_speed_;
  StatedSpeed stated_store_speed_;
  std::optional<std::size_t> ground_node_count_;
  std::vector<ScenarioNode> ground_nodes_;
  std::size_t station_count_ = 0;
  std::map<std::string, NodeIndex, std::less<>> node_indices_;
  std::set<std::string> domains_;
  std::set<std::pair<std::string, std::string>> tenant_rows_;
  std::map<LinkEnd, std::map<double, TerminalUse>> terminal_uses_;  // The inner key is the start time.
};

}  // namespace

Result<Scenario> read_scenario(const std::filesystem::path& directory, const ScenarioOverrides& overrides) {
  const auto check_range = [](std::string_view name, double value, double minimum, double maximum) -> Result<> {
    if (value >= minimum && value <= maximum) return {};
    return make_error(ErrorCode::InvalidArgument, "{} {} is outside the range {} to {}", name, value, minimum, maximum);
  };
  RETURN_IF_ERROR(check_range("scale", overrides.scale, kMinScale, kMaxScale));
  RETURN_IF_ERROR(check_range("duration", overrides.duration_s.value_or(1), 1, kMaxRunSeconds));
  RETURN_IF_ERROR(check_range("drain", overrides.drain_s.value_or(0), 0, kMaxRunSeconds));
  return ScenarioReader(directory, overrides).read_files();
}

}  // namespace crossflow
