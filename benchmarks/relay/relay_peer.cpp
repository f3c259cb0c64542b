// A neighbor of the relay in relay_rate.py: a satellite with an endless backlog, or a station that discards its data.
// Both take part in the rounds. They use no disk, hash or proxy, so they are not the limit.
#include "base/crypto/x509_credentials.hpp"
#include "base/file_system/file_system.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/event_loop.hpp"
#include "daemon/runtime/resource_limits.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "daemon/udp/udp_network.hpp"
#include "impaired_network.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/mesh_node.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kSymbolBytes = SymbolFormat().get_symbol_bytes();
constexpr std::size_t kLaneCount = 6;

/// The last symbol of each generation starts with its stream ID, which the sink checks.
class PeerNode final : public MeshNode {
 public:
  PeerNode(bool is_source, const NodeSettings& settings, const NodeEnvironment& environment)
      : MeshNode(settings, environment, TimePoint::clock::now()),
        is_source_(is_source),
        rate_(settings.ports.front().send_rate) {}

  /// The sink's network sends delayed feedback only after a poll, and the source polls to fill its link.
  OptionalTime get_wake_time() const override { return TimePoint(); }

 private:
  void handle_routed_message(RoutedMessage /*message*/, TimePoint /*now*/) override {}
  Rate get_ground_capacity() override { return rate_; }
  bool has_waiting_data() const override { return is_source_; }
  SatelliteState sample_load(TimePoint /*now*/) override {
    constexpr double kBacklogBytes = 1e12;
    return {.flows = {{.tenant = 1, .classes = {{compute_size_rank(kBacklogBytes), kBacklogBytes}}}}};
  }

  void on_batch(RelayedBatch entry, TimePoint /*now*/) override {
    const SymbolBatch& batch = entry.batch;
    if (!batch.has_mixtures() && std::bit_width(batch.header.row_mask) == kMaxGenerationSymbols)
      CROSSFLOW_CHECK(std::memcmp(batch.symbols.back().data(), &batch.header.block.stream_id, sizeof stream_id_) == 0);
    releases_.emplace_back(entry.credit_source, batch.get_symbol_count());
  }

  void poll_role(TimePoint now) override {
    poll_controller(now);
    PortSet& ports = get_ports();
    for (const auto& [credit_source, symbol_count] : releases_) ports.release_credit(credit_source, symbol_count, now);
    releases_.clear();
    while (is_source_) {
      const std::optional<EgressLink> link = ports.get_egress_link(0);
      if (!link || link->ready_time > now || link->allowed_symbols - link->express_only_symbols < kMaxGenerationSymbols)
        break;
      ports.send_batch(0, make_batch(now), now);
    }
  }

  SymbolBatch make_batch(TimePoint now) {
    SymbolBatch batch{{.block = {++stream_id_, 0, kMaxGenerationSymbols},
                       .row_mask = UINT64_MAX,
                       .deadline = now + 700ms,
                       .hop_count = 1,
                       .is_ciphertext = true}};
    batch.symbols.reserve(kMaxGenerationSymbols);
    while (batch.symbols.size() < kMaxGenerationSymbols) batch.symbols.emplace_back(kSymbolBytes);
    std::memcpy(batch.symbols.back().data(), &stream_id_, sizeof stream_id_);
    return batch;
  }

  bool is_source_;
  Rate rate_;
  std::vector<std::pair<std::optional<CreditSource>, std::size_t>> releases_;
  std::uint64_t stream_id_ = 0;
};

/// Returns only after a failure.
Result<> run_peer(const std::filesystem::path& key_stem, const PortEndpoints& endpoints, Rate rate,
                  std::uint64_t loss_percent) {
  ASSIGN_OR_RETURN(
      const std::unique_ptr<Credentials> credentials,
      load_credentials({key_stem.parent_path() / "ca.crt", key_stem.string() + ".crt", key_stem.string() + ".key"}));
  const bool is_source = credentials->get_identity().role == Role::Satellite;
  const std::unique_ptr<UdpNetwork> network = make_udp_network(
      {&endpoints, 1}, {.buffer_bytes = 64 << 20, .thread_count = std::min(kLaneCount, count_usable_cores())});
  ASSIGN_OR_RETURN(const PortAddresses addresses, endpoints.resolve_addresses());
  RETURN_IF_ERROR(network->connect_port(0, addresses));
  ImpairedNetwork impaired_network(*network, is_source, loss_percent);

  NodeSettings settings{.relay_buffer_bytes = rate * 120ms};
  settings.ports = {{rate, rate}};
  TaskQueue tasks;
  WorkerPool workers(1, tasks);
  const WallClock wall_clock = read_wall_clock();
  PeerNode node(is_source, settings,
                {*credentials, workers, get_posix_file_system(), "/dev/null/state", is_source ? 1U : 2U, wall_clock});
  EventLoop(node, impaired_network, tasks, settings.poll_interval, wall_clock)
      .run([](TimePoint /*now*/) {}, [](TimePoint /*now*/) {});
  return {};
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  using namespace crossflow;
  if (argc != 6) {
    fmt::print(stderr, "usage: relay_peer KEY_PATH_WITHOUT_SUFFIX LISTEN PEER RATE_MBPS LOSS_PERCENT\n");
    return 2;
  }
  const Result<> result =
      run_peer(argv[1], {argv[2], argv[3]}, Rate::from_megabits_per_second(std::stod(argv[4])), std::stoull(argv[5]));
  fmt::print(stderr, "{}\n", result.error().message);
  return 1;
}
