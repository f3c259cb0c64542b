#include "daemon/udp/receive_pipeline.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/udp/address_validator.hpp"

namespace crossflow {
namespace {

/// Small enough that the datagrams of one call are still in the cache when they are decrypted (journal/node-speed.md).
constexpr std::size_t kReceiveCallBytes = 2 * ReceivedBatch::kBufferBytes;
constexpr std::size_t kMaxUndeliveredJobs = 32;
/// The kernel takes a datagram's timestamp shortly before it queues the datagram.
constexpr Duration kMaxEnqueueDelay = 1s;

/// Returns how many batches of the largest size in `batches` fit in kReceiveCallBytes and in a ReceiveSlots.
std::size_t choose_slot_count(std::span<const ReceivedBatch> batches) {
  std::size_t batch_bytes = kReceiveCallBytes / std::tuple_size_v<ReceiveSlots>;
  for (const ReceivedBatch& batch : batches) batch_bytes = std::max(batch_bytes, batch.total_bytes);
  return kReceiveCallBytes / batch_bytes;
}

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

}  // namespace

std::size_t ReceivePipeline::drain_socket(Listener& listener, std::size_t max_batch_count, const WallClock& wall_clock,
                                          const RunHandler& handler) {
  Lock lock = pool_.acquire_lock();
  listener_ = &listener;
  wall_clock_ = wall_clock;
  remaining_batch_count_ = max_batch_count;
  const std::size_t expected_bytes = std::exchange(listener.drained_bytes, 0);
  std::size_t ignored_count = 0;
  while (remaining_batch_count_ > 0 || !jobs_.empty()) {
    if (!jobs_.empty() && jobs_.front()->is_finished) {
      std::unique_ptr<Job> job = std::move(jobs_.front());
      jobs_.pop_front();
      pool_.run_unlocked(lock, [&] { deliver_runs(*job, handler); });
      ignored_count += std::exchange(job->ignored_count, 0);
      job->is_finished = false;
      free_jobs_.push_back(std::move(job));
    } else if (!run_job(lock, 0)) {
      pool_.wait_for_progress(lock);
    } else if (remaining_batch_count_ > 0) {
      // The socket does not say how much it holds. A drain resembles the previous one, or continues as long as it has
      // run.
      const auto [lower_bytes, upper_bytes] = std::minmax(expected_bytes, listener.drained_bytes);
      pool_.request_threads(lock, (upper_bytes - lower_bytes) / kReceiveCallBytes, TimePoint::clock::now());
    }
  }
  return ignored_count;
}

bool ReceivePipeline::run_job(Lock& lock, std::size_t thread_index) {
  if (remaining_batch_count_ == 0 || is_reading_ || jobs_.size() >= kMaxUndeliveredJobs) return false;
  ThreadState& thread = threads_[thread_index];
  const std::span<ReceivedBatch> slots = std::span(thread.slots).first(listener_->slot_count);
  std::span<ReceivedBatch> batches;
  const TimePoint call_time = TimePoint::clock::now();
  const TimePoint empty_time = listener_->empty_time;
  is_reading_ = true;
  pool_.run_unlocked(lock, [&, symbol_bytes = listener_->ciphertext_symbol_bytes] {
    for (std::size_t index = 0; index < slots.size(); ++index)
      thread.symbol_slots[index].prepare_batch(symbol_bytes, slots[index]);
    batches = listener_->socket.receive_batches(slots);
  });
  is_reading_ = false;
  const bool is_full = batches.size() == slots.size();
  if (!is_full) listener_->empty_time = call_time;
  remaining_batch_count_ = is_full ? subtract_saturating(remaining_batch_count_, batches.size()) : 0;
  if (batches.empty()) return true;

  for (const ReceivedBatch& batch : batches) listener_->drained_bytes += batch.total_bytes;
  listener_->slot_count = choose_slot_count(batches);
  Job& job = *jobs_.emplace_back(take_or_create(free_jobs_));
  pool_.run_unlocked(lock, [&] {
    for (std::size_t index = 0; index < batches.size(); ++index) {
      thread.symbol_slots[index].finish_batch(batches[index]);
      decrypt_batch(batches[index], thread.symbol_slots[index], empty_time, thread.decryptor, job);
    }
  });
  if (!job.packets.empty()) {
    const DataPacket& last = job.packets.back();
    listener_->ciphertext_symbol_bytes = last.header.batch.is_ciphertext ? last.symbol.size() : 0;
  }
  job.is_finished = true;
  return true;
}

/// Copies each datagram that it cannot decrypt, so that the link decides about it as it would without this pipeline.
void ReceivePipeline::decrypt_batch(const ReceivedBatch& batch, SymbolSlot& symbols, TimePoint empty_time,
                                    DataPacketDecryptor& decryptor, Job& job) const {
  if (batch.total_bytes == 0) return;
  const auto port = listener_->accepts_any_sender ? listener_->ports.begin() : listener_->ports.find(batch.sender);
  if (port == listener_->ports.end()) {
    if (const ByteView datagram = batch.get_datagram(0);
        listener_->validates_senders &&
        (AddressValidator::is_discovery(datagram) || AddressValidator::is_response(datagram))) {
      job.runs.push_back({.sender = batch.sender, .local_address = batch.local_address, .byte_count = datagram.size()});
      job.bytes.insert(job.bytes.end(), datagram.begin(), datagram.end());
      return;
    }
    job.ignored_count += (batch.total_bytes + batch.datagram_bytes - 1) / batch.datagram_bytes;
    log_event(LogLevel::Warning, "unknown_sender", {{"address", to_string(batch.sender)}});
    return;
  }
  const ReceivedRun empty_run{port->second, batch.sender, batch.sender == port->first, batch.local_address,
                              get_arrival_time(batch, wall_clock_, empty_time)};
  const auto& [key, format] = keys_[port->second];
  std::unique_ptr<PacketCipher> cipher;
  for (std::size_t offset = 0, index = 0; offset < batch.total_bytes; offset += batch.datagram_bytes, ++index) {
    Symbol* holder = symbols.find_holder(index);
    ByteView datagram = batch.get_datagram(offset);
    if (holder != nullptr) datagram = holder->get_block().first(datagram.size());
    const bool has_key = is_data_packet_of_key(datagram, key.get());
    if (has_key && !cipher) cipher = make_packet_cipher(key->key);
    std::optional<DataPacket> packet =
        has_key ? decryptor.decrypt_packet(*cipher, key->first_number, datagram, format, empty_run.arrival, holder)
                : std::nullopt;
    if (!packet || offset == 0 || job.runs.back().packet_count == 0) job.runs.push_back(empty_run);
    job.runs.back().byte_count += datagram.size();
    if (packet) {
      ++job.runs.back().packet_count;
      job.packets.push_back(std::move(*packet));
    } else {
      job.bytes.insert(job.bytes.end(), datagram.begin(), datagram.end());
    }
  }
}

void ReceivePipeline::deliver_runs(Job& job, const RunHandler& handler) {
  std::span<DataPacket> packets = job.packets;
  ByteView bytes = job.bytes;
  for (const ReceivedRun& run : job.runs) {
    const std::size_t datagram_bytes = run.packet_count == 0 ? run.byte_count : 0;
    handler(run, packets.first(run.packet_count), bytes.first(datagram_bytes));
    packets = packets.subspan(run.packet_count);
    bytes = bytes.subspan(datagram_bytes);
  }
  job.runs.clear();
  job.packets.clear();
  job.bytes.clear();
}

}  // namespace crossflow
