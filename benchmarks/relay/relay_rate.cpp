// The highest rate of a relay's links, event loop and packet threads on loopback, at 5% loss and a 20 ms round trip.
//
// The source and the sink use no disk, hash or proxy, so they are not the limit. Each shard is an independent chain
// with its own sessions, sockets and node thread. The relay's shards share one process and its cores.
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>

#include <charconv>
#include <csignal>
#include <ctime>

#include "base/file_system/file_system.hpp"
#include "daemon/runtime/clock.hpp"
#include "daemon/runtime/event_loop.hpp"
#include "daemon/runtime/resource_limits.hpp"
#include "daemon/runtime/worker_pool.hpp"
#include "daemon/udp/udp_network.hpp"
#include "impaired_network.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/port_set.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

constexpr Duration kWarmUpTime = 3s;
constexpr Duration kMeasuredTime = 3s;
constexpr std::size_t kSymbolBytes = SymbolFormat().get_symbol_bytes();

enum Position : std::uint8_t { kSource, kRelay, kSink };

struct Options {
  std::size_t core_count = 4;
  std::size_t shard_count = 1;
  std::size_t rate_mbps = 25'000;  ///< Of all shards together.
  bool has_ciphertext = false;
  /// Set by veth_rate.sh: the relay's network namespace, behind a router that drops packets.
  const char* relay_namespace = std::getenv("RELAY_NAMESPACE");
};

/// The relay's symbols that the sink has confirmed, and the packets that it has sent for them.
std::atomic<std::uint64_t> confirmed_symbol_count;
std::atomic<std::uint64_t> sent_packet_count;

/// Forwards in the order of arrival to its last port. Each original symbol starts with its stream ID.
class ChainNode final : public Node {
 public:
  ChainNode(Position position, bool has_ciphertext, const NodeSettings& settings, const NodeEnvironment& environment)
      : Node(settings, environment, TimePoint::clock::now()), position_(position), has_ciphertext_(has_ciphertext) {}

  /// The sink's network sends delayed feedback only after a poll, and the others poll to fill their links.
  OptionalTime get_wake_time() const override { return TimePoint(); }

 private:
  void handle_routed_message(RoutedMessage /*message*/, TimePoint /*now*/) override {}
  void route_tunnel_request(RoutedMessage /*request*/, TimePoint /*now*/) override {}
  void on_batch(RelayedBatch entry, TimePoint /*now*/) override { queue_.push_back(std::move(entry)); }

  void poll_role(TimePoint now) override {
    PortSet& ports = get_ports();
    for (; position_ == kSink && !queue_.empty(); queue_.pop_front()) {
      const SymbolBatch& batch = queue_.front().batch;
      CROSSFLOW_CHECK(batch.has_mixtures() ||
                      std::memcmp(batch.symbols.back().data(), &batch.header.block.stream_id, sizeof(stream_id_)) == 0);
      ports.release_credit(queue_.front().credit_source, batch.get_symbol_count(), now);
    }
    const auto port = static_cast<PortIndex>(ports.size() - 1);
    while (position_ == kSource || !queue_.empty()) {
      const std::optional<EgressLink> link = ports.get_egress_link(port);
      if (!link || link->ready_time > now || link->allowed_symbols - link->express_only_symbols < kMaxGenerationSymbols)
        break;
      ports.send_batch(port, queue_.empty() ? make_batch(now) : take_queued_batch(now), now);
    }
    const std::uint64_t confirmed_count = forwarded_count_ - ports.get_status(port).unconfirmed_symbols -
                                          ports.get_link(port).get_counters().returned_symbols;
    confirmed_symbol_count += confirmed_count - std::exchange(confirmed_count_, confirmed_count);
    const std::uint64_t packet_count = ports.get_link(port).get_counters().sent_data_packets;
    sent_packet_count += packet_count - std::exchange(packet_count_, packet_count);
  }

  SymbolBatch take_queued_batch(TimePoint now) {
    RelayedBatch entry = std::move(queue_.front());
    queue_.pop_front();
    get_ports().release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
    forwarded_count_ += entry.batch.get_symbol_count();
    return std::move(entry.batch);
  }

  SymbolBatch make_batch(TimePoint now) {
    SymbolBatch batch{{.block = {++stream_id_, 0, kMaxGenerationSymbols},
                       .row_mask = UINT64_MAX,
                       .deadline = now + 10s,
                       .is_ciphertext = has_ciphertext_}};
    batch.symbols.reserve(kMaxGenerationSymbols);
    while (batch.symbols.size() < kMaxGenerationSymbols)
      std::memcpy(batch.symbols.emplace_back(kSymbolBytes).data(), &stream_id_, sizeof(stream_id_));
    return batch;
  }

  Position position_;
  bool has_ciphertext_;
  std::deque<RelayedBatch> queue_;
  std::uint64_t stream_id_ = 0;
  std::uint64_t forwarded_count_ = 0;
  std::uint64_t confirmed_count_ = 0;
  std::uint64_t packet_count_ = 0;
};

/// Returns the address that the node at `position` uses for its neighbor at `peer_position`.
std::string get_address(std::size_t shard_index, int position, int peer_position, const Options& options) {
  const char* routed_host = position == kRelay ? "192.0.2.10" : "192.0.2.6";
  return fmt::format("{}:{}", options.relay_namespace != nullptr ? routed_host : "127.0.0.1",
                     14'000 + 9 * static_cast<int>(shard_index) + 3 * position + peer_position);
}

Result<> run_node(Position position, std::size_t shard_index, const Options& options) {
  std::vector<PortEndpoints> endpoints;
  for (const int peer : {position - 1, position + 1}) {
    if (peer < kSource || peer > kSink) continue;
    endpoints.push_back(
        {get_address(shard_index, position, peer, options), get_address(shard_index, peer, position, options)});
  }
  const std::size_t thread_count =
      std::clamp<std::size_t>(position == kRelay ? options.core_count / options.shard_count
                                                 : (count_usable_cores() + 1) / 2 / options.shard_count,
                              1, 6);
  const std::unique_ptr<UdpNetwork> network =
      make_udp_network(endpoints, {.buffer_bytes = 64 << 20, .thread_count = thread_count});
  for (PortIndex port = 0; port < endpoints.size(); ++port) {
    ASSIGN_OR_RETURN(const PortAddresses addresses, endpoints[port].resolve_addresses());
    RETURN_IF_ERROR(network->connect_port(port, addresses));
  }
  ImpairedNetwork impaired_network(*network, position == kSource, options.relay_namespace != nullptr ? 0 : 5);

  const Rate rate =
      Rate::from_megabits_per_second(static_cast<double>(options.rate_mbps) / static_cast<double>(options.shard_count));
  NodeSettings settings{.relay_buffer_bytes = rate * 120ms};
  settings.ports.assign(endpoints.size(), {rate, rate});
  const std::unique_ptr<Credentials> credentials =
      make_simulated_credentials({position + 1U, Role::Satellite, fmt::format("node-{}", int{position})});
  TaskQueue tasks;
  WorkerPool workers(1, tasks);
  const WallClock wall_clock = read_wall_clock();
  ChainNode node(position, options.has_ciphertext, settings,
                 {*credentials, workers, get_posix_file_system(), "/dev/null/state", position, wall_clock});
  Network& used_network = position == kRelay ? static_cast<Network&>(*network) : impaired_network;
  EventLoop(node, used_network, tasks, settings.poll_interval, wall_clock)
      .run([](TimePoint /*now*/) {}, [](TimePoint /*now*/) {});
  return {};
}

/// Gives the relay the last `core_count` cores, and the other nodes the rest.
void select_cores(Position position, std::size_t core_count) {
  cpu_set_t cores;
  CROSSFLOW_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  for (std::size_t core = CPU_SETSIZE, index = 0; core-- > 0;) {
    if (CPU_ISSET(core, &cores) && (index++ < core_count) != (position == kRelay)) CPU_CLR(core, &cores);
  }
  CROSSFLOW_CHECK(sched_setaffinity(0, sizeof(cores), &cores) == 0);
}

/// Returns in three processes. The caller's is the relay, and the others end with it.
Position fork_nodes() {
  for (const Position position : {kSource, kSink}) {
    const pid_t process_id = fork();
    CROSSFLOW_CHECK(process_id >= 0);
    if (process_id > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return position;
  }
  return kRelay;
}

/// Returns false if no symbol was confirmed.
bool print_figures(const Options& options) {
  std::this_thread::sleep_for(kWarmUpTime);
  confirmed_symbol_count = sent_packet_count = 0;
  const std::clock_t start_clock = std::clock();
  const TimePoint start = TimePoint::clock::now();
  std::this_thread::sleep_for(kMeasuredTime);
  const auto symbol_count = static_cast<double>(confirmed_symbol_count);
  const double gigabytes = symbol_count * kSymbolBytes / 1e9;
  const double seconds = to_seconds(TimePoint::clock::now() - start);
  const double cpu_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  fmt::print("cores={} shards={} gbit_per_s={:.1f} cpu_s_per_gb={:.2f} busy_cores={:.2f} packets_per_symbol={:.2f}\n",
             options.core_count, options.shard_count, 8 * gigabytes / seconds, cpu_seconds / gigabytes,
             cpu_seconds / seconds, static_cast<double>(sent_packet_count) / symbol_count);
  return std::fflush(stdout) == 0 && symbol_count > 0;
}

std::optional<Options> parse_options(std::span<char*> arguments) {
  Options options;
  options.has_ciphertext = !arguments.empty() && arguments.back() == std::string_view("--ciphertext");
  if (options.has_ciphertext) arguments = arguments.first(arguments.size() - 1);
  const std::array fields{&options.core_count, &options.shard_count, &options.rate_mbps};
  if (arguments.size() > fields.size()) return std::nullopt;
  for (std::size_t index = 0; const std::string_view argument : arguments) {
    std::size_t& field = *fields[index++];
    const auto [end, error] = std::from_chars(argument.begin(), argument.end(), field);
    if (error != std::errc() || end != argument.end() || field == 0) return std::nullopt;
  }
  if (options.core_count >= count_usable_cores() || options.shard_count > options.core_count) return std::nullopt;
  return options;
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  using namespace crossflow;
  const std::optional<Options> options = parse_options({argv + 1, argv + argc});
  if (!options) {
    fmt::print(stderr,
               "usage: relay_rate [CORES [SHARDS [RATE_MBPS]]] [--ciphertext], "
               "with 1 <= SHARDS <= CORES < usable cores\n");
    return 2;
  }
  const Position position = fork_nodes();
  if (position == kRelay && options->relay_namespace != nullptr)
    CROSSFLOW_CHECK(setns(open(options->relay_namespace, O_RDONLY), CLONE_NEWNET) == 0);
  select_cores(position, options->core_count);
  std::vector<std::jthread> threads(options->shard_count);
  for (std::size_t shard_index = 0; shard_index < threads.size(); ++shard_index) {
    threads[shard_index] = std::jthread([=] {
      fmt::print(stderr, "{}\n", run_node(position, shard_index, *options).error().message);
      std::_Exit(1);
    });
  }
  if (position == kRelay) std::_Exit(print_figures(*options) ? 0 : 1);
}
