// Real nodes in a chain (three satellites, a station and a ground node) deliver files and fleet documents, while the
// input alters one layer of their traffic behind the cipher, as an authenticated but faulty peer would.
#include <deque>

#include "base/wire/control_packet.hpp"
#include "base/wire/little_endian.hpp"
#include "base/wire/packet.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "node/ground/ground_node.hpp"
#include "node/ground/station_node.hpp"
#include "node/satellite/satellite_node.hpp"
#include "tests/fuzz/targets/fuzz_host.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

/// The first four have the values of their MessageChannel.
enum class Layer : std::uint8_t {
  ControlMessages,
  GroundMessages,
  FleetMessages,
  BackhaulMessages,
  Packets,
  Feedback,
  StateFiles
};

constexpr std::size_t kSatelliteCount = 3;
constexpr std::size_t kFileSizes[] = {3'000, 80'000};
constexpr double kLossProbability = 0.05;
constexpr TimePoint kRestartTime{500ms};
constexpr TimePoint kMinEndTime{1500ms};  // Includes the slower control messages.
constexpr TimePoint kMaxEndTime{4s};

void mutate_feedback(Feedback& feedback, Bytes& reports, MessageMutator& mutator) {
  FragmentAcknowledgement& channel = feedback.channels[feedback.highest_packet_number % kWireChannelCount];
  mutator.mutate_fields(feedback.highest_packet_number, feedback.missing_packet_count, feedback.gap_count,
                        feedback.arrival_microseconds, feedback.delay_microseconds, feedback.pair_count,
                        feedback.pair_nanoseconds, feedback.released_symbols, feedback.receive_limit,
                        feedback.unrepaired_symbols, feedback.first_handoff_id, channel.next_sequence,
                        channel.received_mask);
  reports = to_bytes(feedback.handoff_reports);
  mutator.mutate_message(reports);
  feedback.handoff_reports = reports;
}

/// Mutates the complete messages at the start of a fragment, and corrects their length prefixes.
Bytes mutate_fragment(ByteView fragment, MessageMutator& mutator) {
  constexpr std::size_t kPrefixBytes = sizeof(std::uint32_t);
  Bytes mutated;
  while (fragment.size() >= kPrefixBytes) {
    const std::size_t size = load_little_endian<std::uint32_t>(fragment.data());
    if (kPrefixBytes + size > fragment.size()) break;
    Bytes message = to_bytes(fragment.subspan(kPrefixBytes, size));
    fragment = fragment.subspan(kPrefixBytes + size);
    mutator.mutate_message(message);
    mutated.resize(mutated.size() + kPrefixBytes);
    store_little_endian<std::uint32_t>(&mutated[mutated.size() - kPrefixBytes], message.size());
    mutated.insert(mutated.end(), message.begin(), message.end());
  }
  mutated.insert(mutated.end(), fragment.begin(), fragment.end());
  return mutated;
}

Bytes mutate_control_packet(ByteView datagram, Layer layer, MessageMutator& mutator) {
  ControlPacket packet =
      parse_control_packet(datagram.subspan(kSealedPrefixBytes, datagram.size() - kSealingOverheadBytes)).value();
  packet.padded_bytes = datagram.size() - kSealingOverheadBytes;  // A probe of the path MTU keeps its size.
  std::deque<Bytes> buffers;
  if (layer == Layer::Feedback && packet.feedback) mutate_feedback(*packet.feedback, buffers.emplace_back(), mutator);
  for (MessageFragment& fragment : std::span(packet.fragments).first(packet.fragment_count)) {
    if (fragment.channel_index != static_cast<unsigned>(layer)) continue;
    fragment.bytes = buffers.emplace_back(mutate_fragment(fragment.bytes, mutator));
  }
  Bytes mutated = to_bytes(datagram);
  for (const Bytes& buffer : buffers) mutated.resize(mutated.size() + buffer.size() + kMaxFeedbackFieldBytes);
  mutated.resize(kSealingOverheadBytes + encode_control_packet(packet, &mutated[kSealedPrefixBytes]));
  return mutated;
}

void mutate_datagram(Bytes& datagram, Layer layer, MessageMutator& mutator) {
  const std::optional<PacketType> type = parse_packet_type(datagram);
  if (layer != Layer::Packets) {
    if (type == PacketType::Control) datagram = mutate_control_packet(datagram, layer, mutator);
  } else if (is_data_packet(datagram)) {  // The symbol is opaque, and any other size is rejected at once.
    Bytes framing = to_bytes(ByteView(datagram).first(kFramingBytes));
    mutator.mutate_message(framing);
    std::copy_n(framing.begin(), std::min(framing.size(), kFramingBytes), datagram.begin());
  } else {
    mutator.mutate_message(datagram);
  }
}

struct MemoryReader final : ContentReader {
  explicit MemoryReader(ByteView contents) : remainder(contents) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    const std::size_t byte_count = std::min(buffer.size(), remainder.size());
    std::copy_n(remainder.begin(), byte_count, buffer.begin());
    remainder = remainder.subspan(byte_count);
    return byte_count;
  }

  ByteView remainder;
};

/// Port 1 of each node leads to port 0 of the next.
class NodeChain {
 public:
  NodeChain(Layer layer, MessageMutator& mutator) : layer_(layer), mutator_(mutator) {
    for (NodeId index = 0; index < kSatelliteCount; ++index) hosts_.emplace_back(index, Role::Satellite);
    hosts_.emplace_back(kSatelliteCount, Role::Station);
    hosts_.emplace_back(kSatelliteCount + 1, Role::Ground);
    hosts_.front().settings.domain = "outer";
    store_ = open_test_store(catalog_, *store_file_system_);
    require_value(open_nodes());
  }

  /// Returns whether the files and the documents arrived.
  bool run_workload() {
    for (const std::size_t size : kFileSizes) submit_file(size);
    FleetAgent& publisher = nodes_.back()->get_fleet_agent();
    publisher.publish_policy_documents(sign_sample_policy(), [](const Result<>&) {});
    publisher.publish_plan_chunks(sign_sample_plan(), [](const Result<>&) {});

    for (; now_ < (is_complete() ? kMinEndTime : kMaxEndTime); now_ += FuzzHost::kPollInterval) {
      if (layer_ == Layer::StateFiles && now_ == kRestartTime && !restart_on_mutated_state()) return false;
      for (std::size_t index = 0; index < nodes_.size(); ++index) poll_node(index);
    }
    for (const std::size_t size : kFileSizes) check_release(size);
    return is_complete();
  }

  ~NodeChain() { close_nodes(); }

 private:
  static FileKey make_key(std::size_t size) { return {"tenant", std::to_string(size)}; }

  SatelliteNode& get_source() { return static_cast<SatelliteNode&>(*nodes_.front()); }

  Result<std::unique_ptr<Node>> open_node(FuzzHost& host) {
    const Role role = host.credentials.get_identity().role;
    if (role == Role::Satellite) return SatelliteNode::open(host.settings, host.make_environment(), now_);
    if (role == Role::Station) return StationNode::open(host.settings, host.make_environment(), now_);
    const DeliveryStoreSettings settings{.seed = host.random()};
    const CatalogSettings catalog =
        make_simulated_settings(catalog_.connect(), *store_file_system_, {"store"}, settings, [this] { return now_; });
    return GroundNode::open(host.settings, host.make_environment(), {catalog, settings},
                            /*observer=*/nullptr, now_);
  }

  Result<> open_nodes() {
    for (FuzzHost& host : hosts_) {
      ASSIGN_OR_RETURN(nodes_.emplace_back(), open_node(host));
    }
    return {};
  }

  void close_nodes() {
    for (FuzzHost& host : hosts_) host.executor = VirtualExecutor(host.random(), now_);
    nodes_.clear();
  }

  Result<> restart_on_mutated_state() {
    close_nodes();
    for (FuzzHost& host : hosts_) mutate_tree(*host.file_system, "state", mutator_);
    return open_nodes();
  }

  void submit_file(std::size_t size) {
    const Bytes contents = generate_content(size, size);
    MemoryReader reader(contents);
    const SubmitRequest request{.tenant = make_key(size).tenant, .file_id = make_key(size).file_id, .size = size};
    AcceptedFile file =
        require_value(get_source().get_intake().accept_file(request, reader, [] { return WallTime(); }));
    get_source().get_sender().handle_accepted(std::move(file), now_);
  }

  void poll_node(std::size_t index) {
    FuzzHost& host = hosts_[index];
    host.run_jobs(now_);
    nodes_[index]->poll(now_, host);
    for (auto& [port, datagram] : std::exchange(host.sent_datagrams, {})) {
      const std::size_t peer_index = port == 0 ? index - 1 : index + 1;
      const bool is_lost = is_data_packet(datagram) && random_.draw_fraction() < kLossProbability;
      if (peer_index >= nodes_.size() || is_lost) continue;
      mutate_datagram(datagram, layer_, mutator_);
      datagram.shrink_to_fit();  // AddressSanitizer then detects a read past the end.
      nodes_[peer_index]->handle_datagram(1 - port, datagram, now_, now_);
    }
  }

  bool is_acknowledged(std::size_t size) {
    const std::optional<TransferStatus> status = get_source().get_sender().get_status(make_key(size));
    return status && status->state == TransferState::Acknowledged;
  }

  bool is_complete() {
    const FleetAgent& agent = get_source().get_fleet_agent();
    return agent.get_policy_replica().get_documents().size() == 2 &&
           std::ranges::all_of(kFileSizes, [&](std::size_t size) { return is_acknowledged(size); }) &&
           agent.get_status().plan.active_plan.version == 1;
  }

  /// A faulty peer may delay a file, but causes neither a wrong release nor a receipt without a release.
  void check_release(std::size_t size) {
    const std::optional<LedgerRecord> record = require_value(store_->read_record(make_key(size)));
    if (record && record->release) {
      CROSSFLOW_CHECK(require_value(read_release(*store_, *record)) == generate_content(size, size));
    } else {
      CROSSFLOW_CHECK(!is_acknowledged(size));
    }
  }

  Layer layer_;
  MessageMutator& mutator_;
  Random random_{1};
  TimePoint now_;
  std::deque<FuzzHost> hosts_;
  std::unique_ptr<FileSystem> store_file_system_ = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog_;
  std::unique_ptr<CatalogStore> store_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace

void add_peer_targets(FuzzTargets& targets) {
  const auto add_target = [&](const char* name, Layer layer, unsigned max_skip_count) {
    targets.push_back(make_script_target(
        name, max_skip_count, [layer](MessageMutator& mutator) { return NodeChain(layer, mutator).run_workload(); }));
  };
  add_target("peer_packets", Layer::Packets, 31);
  add_target("peer_feedback", Layer::Feedback, 15);
  add_target("peer_control_messages", Layer::ControlMessages, 7);
  add_target("peer_ground_messages", Layer::GroundMessages, 7);
  add_target("peer_fleet_messages", Layer::FleetMessages, 15);
  add_target("peer_backhaul_messages", Layer::BackhaulMessages, 0);
  add_target("node_state_files", Layer::StateFiles, 15);
}

}  // namespace crossflow
