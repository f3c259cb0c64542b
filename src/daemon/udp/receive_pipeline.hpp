// Reads and decrypts a socket's datagrams on the threads of a pool, and delivers them in the order of their arrival.
#pragma once

#include <deque>
#include <map>

#include "daemon/runtime/cooperative_pool.hpp"
#include "daemon/udp/symbol_slot.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

/// A socket, and the ports that receive from it.
struct Listener {
  UdpSocket socket;
  std::map<SocketAddress, PortIndex> ports;  ///< By the peer's address.
  bool accepts_any_sender = false;
  bool is_shared = false;  ///< More ports may be added.
  /// Datagrams of unknown senders that may be part of an address validation are delivered without a port.
  bool validates_senders = false;
  std::size_t ciphertext_symbol_bytes = 0;                   ///< 0 unless the last decrypted packet had ciphertext.
  std::size_t slot_count = std::tuple_size_v<ReceiveSlots>;  ///< For the next receive call.
  std::size_t drained_bytes = 0;                             ///< By the current or last drain.
  TimePoint empty_time = TimePoint::clock::now();            ///< When a receive call last emptied the socket.
};

/// Consecutive decrypted data packets of one batch, or else one datagram as it arrived.
struct ReceivedRun {
  std::optional<PortIndex> port;
  SocketAddress sender;
  bool is_from_peer = false;
  LocalAddress local_address{};
  TimePoint arrival;
  std::size_t packet_count = 0;
  std::size_t byte_count = 0;
};

class ReceivePipeline {
 public:
  using Lock = CooperativePool::Lock;
  /// Exactly one of `packets` and `datagram` is not empty.
  using RunHandler = std::function<void(const ReceivedRun& run, std::span<DataPacket> packets, ByteView datagram)>;

  /// `keys` has an entry for each port, which must not change during drain_socket().
  ReceivePipeline(CooperativePool& pool, std::size_t thread_count, const std::vector<ReceiveKey>& keys)
      : pool_(pool), keys_(keys), threads_(thread_count) {}

  /// Calls `handler` on the calling thread, which owns the pool, until the socket is empty or `max_batch_count` batches
  /// are read. Returns the number of datagrams from unknown senders. No job runs after it has returned.
  std::size_t drain_socket(Listener& listener, std::size_t max_batch_count, const WallClock& wall_clock,
                           const RunHandler& handler);

  /// A CooperativePool::JobRunner.
  bool run_job(Lock& lock, std::size_t thread_index);

 private:
  /// The datagrams of one system call.
  struct Job {
    std::vector<ReceivedRun> runs;
    std::vector<DataPacket> packets;
    Bytes bytes;
    std::size_t ignored_count = 0;
    bool is_finished = false;
  };
  struct alignas(64) ThreadState {
    ReceiveSlots slots;
    std::array<SymbolSlot, std::tuple_size_v<ReceiveSlots>> symbol_slots;
    DataPacketDecryptor decryptor;
  };

  void decrypt_batch(const ReceivedBatch& batch, SymbolSlot& symbols, TimePoint empty_time,
                     DataPacketDecryptor& decryptor, Job& job) const;
  static void deliver_runs(Job& job, const RunHandler& handler);

  CooperativePool& pool_;
  const std::vector<ReceiveKey>& keys_;
  std::vector<ThreadState> threads_;
  Listener* listener_ = nullptr;  // These two are constant while a job runs.
  WallClock wall_clock_;

  // The pool's lock guards the rest.
  std::size_t remaining_batch_count_ = 0;
  bool is_reading_ = false;  // One thread reads at a time, which defines the order of the jobs.
  std::deque<std::unique_ptr<Job>> jobs_;
  std::vector<std::unique_ptr<Job>> free_jobs_;
};

}  // namespace crossflow
