// Two links joined by an impaired channel in virtual time, for tests and benchmarks.
#pragma once

#include <cstring>
#include <deque>
#include <functional>
#include <unordered_map>
#include <utility>

#include "base/coding/decoder.hpp"
#include "base/coding/recoder.hpp"
#include "base/wire/packet.hpp"
#include "mesh/link/link.hpp"
#include "testbed/link_model/link_model.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "testbed/virtual_fleet/virtual_time_driver.hpp"

namespace crossflow {

inline constexpr TimePoint kStartTime{1000s};
inline constexpr TimePoint kEndOfTime = kStartTime + 24h;

/// One direction of a link.
class ImpairedChannel final : public DatagramSink {
 public:
  ImpairedChannel(std::vector<LinkInterval> intervals, std::uint64_t seed) : model_(std::move(intervals), seed) {}

  /// Sees every datagram before the impairments; false drops it.
  std::function<bool(ByteView)> filter;
  /// A further hop after the impairments. Takes a datagram's size, and returns its earliest arrival, or nullopt to drop
  /// it.
  std::function<OptionalTime(ByteCount, TimePoint)> next_hop;
  /// If set, it takes the datagrams of each poll instead of the link.
  std::function<void(std::vector<Bytes>, TimePoint)> deliver;
  std::size_t overflow_count = 0;
  std::size_t link_down_bytes = 0;

  MutableByteView append_datagram(PortIndex /*port*/, std::size_t size) override {
    if (free_buffers_.empty()) free_buffers_.emplace_back();
    appended_.push_back({std::move(free_buffers_.back()), size, 0});
    free_buffers_.pop_back();
    Bytes& buffer = appended_.back().buffer;
    buffer.resize(std::max(size, buffer.size()));
    return appended_.back().get_bytes();
  }

  /// Without `has_payload`, a data packet occupies the link for its full size, but only its framing arrives.
  void send_appended_datagrams(TimePoint now, bool has_payload = true) {
    for (Datagram& datagram : appended_) {
      if (!has_payload && parse_packet_type(datagram.get_bytes()) == PacketType::Data)
        datagram.omitted_bytes = std::exchange(datagram.size, kFramingBytes) - kFramingBytes;
      if (filter && !filter(datagram.get_bytes())) continue;
      const PacketTransit delivery = model_.send_packet(datagram.size + datagram.omitted_bytes, now);
      if (delivery.outcome == PacketOutcome::QueueFull) ++overflow_count;
      if (delivery.outcome == PacketOutcome::LinkDown) link_down_bytes += datagram.size + datagram.omitted_bytes;
      OptionalTime arrival;
      if (delivery.outcome == PacketOutcome::Delivered)
        arrival = next_hop ? next_hop(datagram.size + datagram.omitted_bytes, now) : now;
      if (!arrival) {
        free_buffers_.push_back(std::move(datagram.buffer));
        continue;
      }
      if (delivery.is_corrupt) model_.corrupt_packet(datagram.get_bytes());
      if (delivery.duplicate_arrival) schedule_arrival(datagram, *delivery.duplicate_arrival);
      schedule_arrival(std::move(datagram), std::max(delivery.arrival, *arrival));
    }
    appended_.clear();
  }

  [[nodiscard]] bool has_arrival(TimePoint now) const {
    return !in_flight_.empty() && in_flight_.front().arrival <= now;
  }

  /// Brings the datagrams that have arrived into the cache, where a socket's receive call would leave them.
  void load_arrived_datagrams(TimePoint now) const {
    for (auto datagram = in_flight_.begin(); datagram != in_flight_.end() && datagram->arrival <= now; ++datagram) {
      const volatile std::uint8_t* bytes = datagram->buffer.data();
      for (std::size_t offset = 0; offset < datagram->size; offset += 32) static_cast<void>(bytes[offset]);
    }
  }

  void deliver_datagrams(Link& link, TimePoint now) {
    std::vector<Bytes> datagrams;
    for (; has_arrival(now); in_flight_.pop_front()) {
      if (deliver) {
        datagrams.push_back(to_bytes(in_flight_.front().get_bytes()));
      } else {
        link.handle_datagram(in_flight_.front().get_bytes(), in_flight_.front().arrival, now);
      }
      free_buffers_.push_back(std::move(in_flight_.front().buffer));
    }
    if (deliver) deliver(std::move(datagrams), now);
    link.deliver_received_rows(now);
  }

 private:
  struct Datagram {
    Bytes buffer;
    std::size_t size;
    std::size_t omitted_bytes;
    TimePoint arrival;

    MutableByteView get_bytes() { return {buffer.data(), size}; }
  };

  void schedule_arrival(Datagram datagram, TimePoint arrival) {
    datagram.arrival = arrival;
    auto position = in_flight_.end();
    while (position != in_flight_.begin() && std::prev(position)->arrival > arrival) --position;
    in_flight_.insert(position, std::move(datagram));
  }

  LinkModel model_;
  std::vector<Datagram> appended_;
  std::deque<Datagram> in_flight_;
  std::vector<Bytes> free_buffers_;
};

/// A link with a traffic source, and an observer that verifies and records what arrives.
class LinkEndpoint final : public LinkObserver {
 public:
  LinkEndpoint(const LinkSettings& settings, const LinkPlan& link_plan, const NodeIdentity& identity)
      : plan(link_plan), settings_(settings) {
    restart_link(identity, kStartTime);
  }
  LinkEndpoint(const LinkEndpoint&) = delete;
  LinkEndpoint& operator=(const LinkEndpoint&) = delete;

  std::unique_ptr<Credentials> credentials;
  std::optional<Link> link;
  LinkPlan plan;

  std::size_t backlog_symbols = 0;
  std::uint64_t batch_row_mask = make_low_mask(64);
  bool is_express = false;
  bool is_ciphertext = false;
  bool releases_symbols = true;
  bool is_paused = false;
  /// If set, received batches are queued there instead of being verified.
  std::deque<SymbolBatch>* relay_queue = nullptr;

  std::size_t sent_symbols = 0;
  std::size_t received_symbols = 0;
  std::size_t returned_symbols = 0;
  std::size_t invalid_symbols = 0;                           ///< Dependent on earlier ones, or with wrong contents.
  std::unordered_map<std::uint64_t, Decoder> received_rows;  ///< By stream ID.
  std::unordered_map<std::uint64_t, Decoder> returned_rows;
  BatchHeader last_header;
  std::array<std::vector<Bytes>, kMessageChannelCount> messages;
  std::size_t up_count = 0;
  std::size_t down_count = 0;
  std::size_t wakeup_count = 0;

  /// Takes effect at the next restart_link().
  void set_mtu(std::size_t mtu) { settings_.symbol_format.mtu = mtu; }

  void restart_link(const NodeIdentity& identity, TimePoint now, std::uint64_t authority_id = 0) {
    link.reset();
    credentials = make_simulated_credentials(identity, {settings_.symbol_format.has_payload, authority_id});
    link.emplace(settings_, *credentials, *this, derive_seed(identity.id, ++restart_count_), now);
    link->set_plan(plan, now);
    link->set_receive_limit((64 << 20) / settings_.symbol_format.get_symbol_bytes());
  }

  /// Each batch has the next stream ID, from 1.
  SymbolBatch make_batch(std::uint64_t row_mask, TimePoint now) {
    SymbolBatch batch{
        {.block = {++stream_count_, 0, 64}, .row_mask = row_mask, .deadline = now, .is_express = is_express}};
    batch.header.is_ciphertext = is_ciphertext;
    for (; settings_.symbol_format.has_payload && row_mask != 0; row_mask &= row_mask - 1) {
      batch.symbols.push_back(make_symbol(stream_count_, std::countr_zero(row_mask)));
    }
    return batch;
  }

  /// Does what a driver does at one multiple of the poll interval: nothing, unless an input or a wake time is due.
  void poll_link(ImpairedChannel& input, ImpairedChannel& output, TimePoint now) {
    if (is_paused || (!input.has_arrival(now) && link->get_wake_time() > now && !can_send_batch(now))) return;
    ++wakeup_count;
    input.deliver_datagrams(*link, now);
    if (releases_symbols) link->release_symbols(std::exchange(unreleased_symbols_, 0), now);
    while (can_send_batch(now)) {
      SymbolBatch batch =
          make_batch(batch_row_mask, now).extract_first_rows(std::min(backlog_symbols, get_status().credit_symbols));
      backlog_symbols -= batch.get_symbol_count();
      sent_symbols += batch.get_symbol_count();
      link->send_batch(std::move(batch), now);
    }
    link->poll_transmit(now, output);
    output.send_appended_datagrams(now, settings_.symbol_format.has_payload);
  }

  [[nodiscard]] const LinkStatus& get_status() const { return link->get_status(); }
  [[nodiscard]] const LinkCounters& get_counters() const { return link->get_counters(); }

  void on_link_up(PortIndex, const NodeIdentity&, TimePoint) override { ++up_count; }
  void on_link_down(PortIndex, TimePoint) override { ++down_count; }
  void on_batch_received(PortIndex, SymbolBatch batch, TimePoint) override {
    received_symbols += batch.get_symbol_count();
    last_header = batch.header;
    if (relay_queue != nullptr) return relay_queue->push_back(std::move(batch));
    unreleased_symbols_ += batch.get_symbol_count();
    verify_batch(batch, received_rows);
  }
  void on_batch_returned(PortIndex, SymbolBatch batch, TimePoint) override {
    returned_symbols += batch.get_symbol_count();
    verify_batch(batch, returned_rows);
  }
  void on_message(PortIndex, MessageChannel channel, Bytes message, TimePoint) override {
    messages[static_cast<std::size_t>(channel)].push_back(std::move(message));
  }

 private:
  [[nodiscard]] bool can_send_batch(TimePoint now) const {
    return backlog_symbols > 0 && get_status().is_usable && get_status().credit_symbols > 0 &&
           link->get_ready_time() <= now;
  }

  [[nodiscard]] Symbol make_symbol(std::uint64_t stream_id, int row) const {
    Symbol symbol(settings_.symbol_format.get_stored_bytes());
    const std::uint64_t step = derive_seed(stream_id, static_cast<std::uint64_t>(row));
    const MutableByteView bytes = symbol.get_bytes();
    for (std::uint64_t offset = 0, word = step; offset < bytes.size(); offset += sizeof(word), word += step) {
      std::memcpy(&bytes[offset], &word, sizeof(word));
    }
    return symbol;
  }

  void verify_batch(const SymbolBatch& batch, std::unordered_map<std::uint64_t, Decoder>& decoders) {
    const std::uint64_t stream_id = batch.header.block.stream_id;
    Decoder& decoder = decoders.try_emplace(stream_id, kMaxGenerationSymbols).first->second;
    if (batch.has_mixtures()) return verify_mixtures(batch, decoder);
    auto symbol = batch.symbols.begin();
    for (std::uint64_t mask = batch.header.row_mask; mask != 0; mask &= mask - 1) {
      const int row = std::countr_zero(mask);
      verify_symbol(decoder.add_original(row).has_value(), *symbol++, make_symbol(stream_id, row));
    }
  }

  void verify_mixtures(const SymbolBatch& batch, Decoder& decoder) {
    const auto rows = expand_vectors({kMaxGenerationSymbols, 0, batch.header.row_mask, batch.mixtures.basis_seed},
                                     batch.mixtures.get_vectors());
    const Symbol expected(settings_.symbol_format.get_stored_bytes());
    std::vector<Symbol> originals;
    std::vector<const std::uint8_t*> inputs;
    for (int row = 0; expected && row < 64; ++row)
      inputs.push_back(originals.emplace_back(make_symbol(batch.header.block.stream_id, row)).data());
    for (std::size_t index = 0; index < batch.symbols.size(); ++index) {
      mix_symbols({&rows[index], 1}, inputs, std::array{expected.data()}, expected.size());
      verify_symbol(decoder.add_mixture(rows[index]).has_value(), batch.symbols[index], expected);
    }
  }

  void verify_symbol(bool is_innovative, const Symbol& actual, const Symbol& expected) {
    if (!is_innovative || std::memcmp(expected.data(), actual.data(), expected.size()) != 0) ++invalid_symbols;
  }

  LinkSettings settings_;
  std::uint64_t restart_count_ = 0;
  std::uint64_t stream_count_ = 0;
  std::size_t unreleased_symbols_ = 0;
};

struct LinkPairOptions {
  LinkSettings settings{.symbol_format = {.has_payload = false}, .poll_interval = 10ms};
  /// Of both directions.
  LinkConditions conditions{.rate = 20_mbps, .delay = 10ms};
  std::optional<Rate> reverse_rate;
  std::optional<Rate> planned_rate;
  TimePoint start = kStartTime;
  TimePoint end = kEndOfTime;
  Role receiver_role = Role::Satellite;
  std::uint64_t seed = 1;
};

struct LinkPair : VirtualTimeDriver {
  explicit LinkPair(const LinkPairOptions& pair_options)
      : options(pair_options),
        forward({{options.start, options.end, 0, options.conditions}}, options.seed),
        reverse({{options.start, options.end, 0, get_reverse_conditions()}}, derive_seed(options.seed, 1)),
        sender(options.settings, {get_planned_rate(), get_reverse_conditions().rate}, {1, Role::Satellite, "sender"}),
        receiver(options.settings, {get_reverse_conditions().rate, get_planned_rate()},
                 {2, options.receiver_role, "receiver"}) {}

  [[nodiscard]] TimePoint get_time() const override { return now; }
  void run_step() override {
    now += options.settings.poll_interval;
    sender.poll_link(reverse, forward, now);
    receiver.poll_link(forward, reverse, now);
  }
  bool run_until_usable(Duration timeout = 5s) {
    return run_until([&] { return sender.get_status().is_usable && receiver.get_status().is_usable; }, timeout);
  }

  /// Runs with an unlimited backlog. Returns the delivered symbols divided by the packets that the channel can deliver.
  double measure_efficiency(Duration duration) {
    sender.backlog_symbols = std::numeric_limits<std::size_t>::max();
    const std::size_t initial_symbols = receiver.received_symbols;
    run_for(duration);
    const std::size_t packet_bytes = options.settings.symbol_format.get_datagram_bytes();
    return static_cast<double>((receiver.received_symbols - initial_symbols) * packet_bytes) /
           (options.conditions.rate.to_bytes_per_second() * (1 - options.conditions.loss) * to_seconds(duration));
  }

  [[nodiscard]] Rate get_planned_rate() const { return options.planned_rate.value_or(options.conditions.rate); }
  [[nodiscard]] LinkConditions get_reverse_conditions() const {
    LinkConditions conditions = options.conditions;
    conditions.rate = options.reverse_rate.value_or(conditions.rate);
    return conditions;
  }

  LinkPairOptions options;
  TimePoint now = kStartTime;
  ImpairedChannel forward;
  ImpairedChannel reverse;
  LinkEndpoint sender;
  LinkEndpoint receiver;
};

}  // namespace crossflow
