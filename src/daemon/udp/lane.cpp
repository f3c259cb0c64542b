#include "daemon/udp/lane.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/udp/address_validator.hpp"

namespace crossflow {
namespace {

/// Small enough that the kernel copies the datagrams out of the L2 cache.
constexpr std::size_t kBatchesPerSendJob = 2;
/// Each key update fills many receive jobs with packets that no lane could decrypt.
constexpr std::size_t kMaxKeptBytes = 16 << 10;
/// The kernel takes a datagram's timestamp shortly before it queues the datagram.
constexpr Duration kMaxEnqueueDelay = 1s;

/// The kernel's timestamp is of the wall clock. One that is outside the time since `empty_time` predates a clock step.
TimePoint get_arrival_time(const ReceivedBatch& batch, const WallClock& wall_clock, TimePoint empty_time) {
  const TimePoint now = TimePoint::clock::now();
  const TimePoint time = batch.timestamp ? wall_clock.to_time_point(*batch.timestamp) : now;
  return time < empty_time - kMaxEnqueueDelay ? now : std::min(now, time);
}

bool is_data_packet_of_key(ByteView datagram, const NumberedKey* key) {
  return key != nullptr && datagram.size() >= kFramingBytes && is_data_packet(datagram) &&
         key->covers_number(read_packet_number(datagram, key->first_number));
}

class RouteWriter final : public DatagramWriter {
 public:
  RouteWriter(SendBuffer& buffer, const SendRoute& route)
      : buffer_(buffer), route_(route), may_segment_(route.socket->has_segmentation()) {}

  MutableByteView append_datagram(std::size_t size) override {
    return buffer_.append_datagram(route_.peer, size, route_.source, may_segment_);
  }
  void append_block(ByteView datagram) override {
    buffer_.append_view(route_.peer, datagram, route_.source, may_segment_);
  }

 private:
  SendBuffer& buffer_;
  const SendRoute& route_;
  bool may_segment_;
};

}  // namespace

ReceivedItem ReceiveJob::take_item() {
  const Item& item = items_[next_.item++];
  const ReceivedItem result{item.origin,
                            *context_,
                            std::span(packets_.runs).subspan(next_.run, item.run_count),
                            std::span(packets_.symbols).subspan(next_.symbol, item.symbol_count),
                            ByteView(bytes_).subspan(next_.byte, item.run_count == 0 ? item.byte_count : 0),
                            item.byte_count};
  next_.run += result.runs.size();
  next_.symbol += result.symbols.size();
  next_.byte += result.datagram.size();
  return result;
}

std::optional<std::size_t> ReceiveJob::get_ciphertext_symbol_bytes() const {
  if (packets_.runs.empty()) return std::nullopt;
  return packets_.runs.back().header.batch.is_ciphertext ? packets_.symbols.back().size() : 0;
}

std::size_t ReceiveJob::clear() {
  items_.clear();
  packets_.runs.clear();
  packets_.symbols.clear();
  bytes_.clear();
  if (bytes_.capacity() > kMaxKeptBytes) bytes_.shrink_to_fit();
  context_.reset();
  next_ = {};
  return std::exchange(ignored_count_, 0);
}

std::size_t SendJob::count_free_datagrams(const SendRoute& route, std::size_t size) const {
  CROSSFLOW_CHECK(size > 0 && size <= kMaxBatchBytes);
  if (!empty() && route.socket != &get_socket()) return 0;
  return subtract_saturating(kBatchesPerSendJob * (kMaxBatchBytes / size * size), total_bytes_) / size;
}

MutableByteView SendJob::append_datagram(const SendRoute& route, std::size_t size) {
  total_bytes_ += size;
  items_.push_back({route, nullptr, size});
  bytes_.resize(bytes_.size() + size);
  return MutableByteView(bytes_).last(size);
}

void SendJob::append_run(const SendRoute& route, const SharedKey& key, const OutgoingRun& run) {
  total_bytes_ += run.get_packet_count() * run.datagram_bytes;
  if (empty() || items_.back().key != key) items_.push_back({route, key});
  ++items_.back().size;
  runs_.push_back(run);
}

void SendJob::clear() {
  items_.clear();
  runs_.clear();
  bytes_.clear();
  total_bytes_ = 0;
}

std::span<const ReceivedBatch> Lane::read_batches(UdpSocket& socket, std::size_t slot_count, std::size_t symbol_bytes) {
  for (std::size_t index = 0; index < slot_count; ++index)
    symbol_slots_[index].prepare_batch(index < kSymbolSlotCount ? symbol_bytes : 0, slots_[index]);
  batch_count_ = socket.receive_batches(std::span(slots_).first(slot_count)).size();
  return std::span(slots_).first(batch_count_);
}

void Lane::decrypt_batches(Listener& listener, std::shared_ptr<const ReceiveContext> context, TimePoint empty_time,
                           ReceiveJob& job) {
  job.context_ = std::move(context);
  for (std::size_t index = 0; index < batch_count_; ++index) {
    symbol_slots_[index].finish_batch(slots_[index]);
    decrypt_batch(slots_[index], symbol_slots_[index], listener,
                  get_arrival_time(slots_[index], job.context_->wall_clock, empty_time), job);
  }
  cipher_.reset();
  cipher_key_ = nullptr;
}

/// Copies each datagram that it cannot decrypt, so that the link decides about it as it would without lanes.
void Lane::decrypt_batch(const ReceivedBatch& batch, SymbolSlot& symbols, Listener& listener, TimePoint arrival,
                         ReceiveJob& job) {
  if (batch.total_bytes == 0) return;
  DatagramOrigin origin{
      .socket = &listener.socket, .sender = batch.sender, .local_address = batch.local_address, .arrival = arrival};
  const auto append_datagram = [&](ByteView datagram) {
    job.items_.push_back({.origin = origin, .byte_count = datagram.size()});
    job.bytes_.insert(job.bytes_.end(), datagram.begin(), datagram.end());
  };
  const auto get_datagram = [&](std::size_t index) {
    const ByteView datagram = batch.get_datagram(index * batch.datagram_bytes);
    const Symbol* holder = symbols.find_holder(index);
    return holder != nullptr ? holder->get_block().first(datagram.size()) : datagram;
  };
  const std::size_t datagram_count = (batch.total_bytes + batch.datagram_bytes - 1) / batch.datagram_bytes;
  const auto port = listener.accepts_any_sender ? listener.ports.begin() : listener.ports.find(batch.sender);
  if (port == listener.ports.end()) {
    const ByteView datagram = get_datagram(0);
    if (listener.validates_senders &&
        (AddressValidator::is_discovery(datagram) || AddressValidator::is_response(datagram)))
      return append_datagram(datagram);
    job.ignored_count_ += datagram_count;
    log_event(LogLevel::Warning, "unknown_sender", {{"address", to_string(batch.sender)}});
    return;
  }
  origin.port = port->second;
  origin.is_from_peer = batch.sender == port->first;
  const auto& [key, format] = job.context_->keys[port->second];
  bool follows_packet = false;
  for (std::size_t index = 0; index < datagram_count; ++index) {
    const ByteView datagram = get_datagram(index);
    const bool has_key = is_data_packet_of_key(datagram, key.get());
    if (has_key && std::exchange(cipher_key_, key.get()) != key.get()) cipher_ = make_packet_cipher(key->key);
    const std::size_t run_count = job.packets_.runs.size();
    if (!has_key || !decryptor_.decrypt_packet(*cipher_, key->first_number, datagram, format, origin.arrival,
                                               job.packets_, follows_packet, symbols.find_holder(index))) {
      append_datagram(datagram);
      follows_packet = false;
      continue;
    }
    if (!std::exchange(follows_packet, true)) job.items_.push_back({origin});
    ReceiveJob::Item& item = job.items_.back();
    item.run_count += job.packets_.runs.size() - run_count;
    ++item.symbol_count;
    item.byte_count += datagram.size();
  }
}

void Lane::seal_datagrams(const SendJob& job, SendBuffer& buffer) {
  std::span<const OutgoingRun> runs = job.runs_;
  ByteView bytes = job.bytes_;
  for (const SendJob::Item& item : job.items_) {
    RouteWriter writer(buffer, item.route);
    if (item.key) {
      seal_deferred_runs(*item.key, runs.first(item.size), mixture_buffers_, writer);
      runs = runs.subspan(item.size);
    } else {
      std::memcpy(writer.append_datagram(item.size).data(), bytes.data(), item.size);
      bytes = bytes.subspan(item.size);
    }
  }
}

}  // namespace crossflow
